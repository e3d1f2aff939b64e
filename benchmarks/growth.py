"""How the cost of a run grows with its network, from audited runs of the installed `swapchain` command.

    python benchmarks/growth.py run --scales 1 3 10
    python benchmarks/growth.py sim hub wiped

Prints one line for each run. `machine_gb` is how far the whole machine's available memory fell, so it includes page
tables and the kernel's own objects, and it needs a machine that runs nothing else.
"""

import argparse
import shutil
import subprocess
import sys
from pathlib import Path
from random import Random
from tempfile import mkdtemp
from threading import Event, Thread

import psutil
from figures import compact, fault_option, measure


def continental(args, scale):
    """With `--networks`, the one in that folder for this scale."""
    if args.networks:
        return args.networks.format(scale)
    network = args.scratch / "network"
    command = [args.swapchain, "generate", "continental", f"--scale={scale}", f"--out={network}"]
    subprocess.run(command, check=True, capture_output=True)
    return network


def star(args, sites):
    """One relay, and sites that each have one client."""
    random, network = Random(1), args.scratch / "network"
    files = {
        "nodes.csv": ["name,role,memories", "hub,relay,1000", *(f"s{n},endpoint," for n in range(sites))],
        "links.csv": ["a,b,delay_ab_ms,delay_ba_ms"]
        + [f"hub,s{n},{random.uniform(1, 3):.2f},{random.uniform(1, 3):.2f}" for n in range(sites)],
        "demand.csv": ["src,dst,clients,kind"]
        + [f"s{n},s{(n + random.randrange(1, sites)) % sites},1,keep" for n in range(sites)],
        "scenario.toml": [
            'network = {nodes = "nodes.csv", links = "links.csv"}',
            'load.demand = "demand.csv"',
        ],
    }
    network.mkdir()
    for name, lines in files.items():
        (network / name).write_text("\n".join(lines) + "\n")
    return [network, "--set=duration_ms=1000", "--set=warmup_ms=200"]


def window(args):
    return [f"--set=duration_ms={args.duration_ms}", f"--set=warmup_ms={args.warmup_ms}"]


def run(args, scale):
    """Real processes, on so many times the size of `continental`."""
    arguments = ["run", continental(args, scale), *window(args)]
    available, over = [psutil.virtual_memory().available], Event()

    def sample():
        while not over.wait(0.5):
            available.append(psutil.virtual_memory().available)

    Thread(target=sample, daemon=True).start()
    figures = measure(args, arguments)[0]
    over.set()
    return {"machine_gb": (available[0] - min(available)) / 1e9} | figures


def sim(args, scale):
    """The same in one process."""
    return measure(args, ["sim", continental(args, scale), *window(args)])[0]


def hub(args, scale):
    """`sim` of so many times 300 sites on one relay."""
    return measure(args, ["sim", *star(args, 300 * scale)])[0]


def wiped(args, scale):
    """`sim` of so many times 20 sites on one relay, of which half are wiped at once."""
    wipe = {"do": "wipe", "nodes": [f"s{n}" for n in range(0, 20 * scale, 2)], "at_ms": 300, "for_ms": 200}
    return measure(args, ["sim", *star(args, 20 * scale), fault_option([wipe])])[0]


PARTS = {part.__name__: part for part in (run, sim, hub, wiped)}
SHOWN = ("status", "per_wall_s", "per_sim_s", "cpu_us_per_request", "startup_s", "audit_s", "wall_s", "memory_mb",
         "machine_gb", "delivered", "unsettled", "violations", "output")  # fmt: skip


def read_arguments():
    listing = "parts:\n" + "\n".join(f"  {name:6} {part.__doc__}" for name, part in PARTS.items())
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, epilog=listing, formatter_class=formatter)
    parser.add_argument("parts", nargs="+", choices=PARTS)
    parser.add_argument("--scales", type=int, nargs="+", default=[1, 3, 10])
    parser.add_argument("--networks", help="scenario folders, with {} for the scale; default: new ones")
    parser.add_argument("--duration-ms", type=int, default=4000)
    parser.add_argument("--warmup-ms", type=int, default=2000)
    parser.add_argument(
        "--swapchain", default=str(Path(sys.executable).with_name("swapchain")), help="the command"
    )
    parser.add_argument("--timeout", type=float, default=1800, help="wall seconds for each run")
    return parser.parse_args()


def main():
    args, failed = read_arguments(), False
    for name in args.parts:
        for scale in args.scales:
            args.scratch = Path(mkdtemp(prefix=f"swapchain-{name}-"))
            figures = PARTS[name](args, scale)
            shutil.rmtree(args.scratch)
            failed |= figures["status"] != 0 or bool(figures.get("unsettled"))
            print(
                name, scale, compact({key: figures[key] for key in SHOWN if key in figures})[1:-1], flush=True
            )
    return failed


if __name__ == "__main__":
    sys.exit(main())
