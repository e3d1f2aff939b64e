"""The figures of docs/performance.md, from audited runs of the installed `swapchain` command.

    python benchmarks/figures.py run sim --repeats 3
    python benchmarks/figures.py run peer --peer "python benchmarks/simqn.py continental"

Prints one line for each run, and takes the parts in turn. Exits 1 if a run broke a promise, left a request
unsettled or timed out; that run's folder is kept. Needs a quiet machine and the compiled package with `[dev]`.
"""

import argparse
import csv
import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
from collections import Counter
from pathlib import Path
from random import Random, randrange
from tempfile import mkdtemp

import numpy as np
from watched import Watched, disk_mb

from swapchain.audit.rows import RECORD
from swapchain.formats import records
from swapchain.formats.folder import RunFolder
from swapchain.scenario.load import load_scenario

HEADLINE = {
    "per_wall_s": "delivered_per_wall_s",
    "per_sim_s": "delivered_per_sim_s",
    "speed": "speed",
    "late": "late_share",
    "one_sided": "pairs_one_sided",
    "slowest": "slowest_client_per_sim_s",
    "startup_s": "startup_wall_s",
    "audit_s": "audit_wall_s",
    "memory_mb": "peak_memory_mb",
    **{key: key for key in ("submitted", "delivered", "refused", "expired", "failed", "unsettled")},
}


def measure(args, arguments, cores=None, **watching):
    """Run `swapchain ARGUMENTS`, and give its figures and the watch on it."""
    folder = args.scratch / "run"
    pinning = ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[:cores]))] if cores else []
    command = [*pinning, args.swapchain, *map(str, arguments), "--out", str(folder)]
    watch = Watched(command, args.timeout, folder if watching.pop("follow", False) else None, **watching)
    figures = {"status": watch.status, "wall_s": watch.wall_s}
    if not (folder / "summary.json").exists():
        return figures | {"output": watch.output[-500:]}, watch
    summary = json.loads((folder / "summary.json").read_text())
    figures |= {name: summary[key] for name, key in HEADLINE.items()}
    figures["p99_ms"] = summary["wait_ms"]["p99"]
    figures["cpu_us_per_request"] = summary["cpu_s"] * 1e6 / max(summary["delivered"], 1)
    figures["violations"] = sum(summary["violations"].values())
    if watch.status:
        figures |= {key: summary[key] for key in ("findings", "unchecked")}
    return figures, watch


def run(args):
    """The scenario with real processes and default settings."""
    return measure(args, ["run", args.scenario])[0]


def sim(args):
    """The scenario in one process, on one core."""
    return measure(args, ["sim", args.scenario], cores=1)[0]


def fresh(args):
    """`run` on a continental network with a new seed, or on --network."""
    if args.network:
        return measure(args, ["run", args.network])[0]
    return {"seed": args.seed} | measure(args, ["run", new_network(args)])[0]


def new_network(args):
    network = args.scratch / "network"
    settings = ["--set=duration_ms=12000", "--set=warmup_ms=2000", f"--seed={args.seed}", f"--out={network}"]
    subprocess.run([args.swapchain, "generate", "continental", *settings], check=True, capture_output=True)
    return network


def busy(args):
    """`run` on a new network in which one site is an end of a quarter of all clients."""
    network = new_network(args)
    with (network / "demand.csv").open() as file:
        rows = list(csv.DictReader(file))
    site = Counter(row[end] for row in rows for end in ("src", "dst")).most_common(1)[0][0]
    its = [row for row in rows if site in (row["src"], row["dst"])]
    its_clients, all_clients = (sum(int(row["clients"]) for row in some) for some in (its, rows))
    for row in its:
        row["clients"] = max(round(int(row["clients"]) * (all_clients - its_clients) / 3 / its_clients), 1)
    with (network / "demand.csv").open("w", newline="") as file:
        table = csv.DictWriter(file, rows[0].keys())
        table.writeheader()
        table.writerows(rows)
    return {"seed": args.seed} | measure(args, ["run", network])[0]


def idle(args):
    """`run` with a single client, that of the scenario's first row."""
    scenario, demand = load_scenario(args.scenario), args.scratch / "demand.csv"
    ask = scenario.demand[0].ask
    demand.write_text(
        f"src,dst,clients,kind\n{scenario.nodes[ask.src].name},{scenario.nodes[ask.dst].name},1,{ask.kind}\n"
    )
    return measure(args, ["run", args.scenario, f"--set=load.demand={demand}"])[0]


def demo(args):
    """The default scenario on two cores."""
    return measure(args, ["run"], cores=2)[0]


def kill(args):
    """SIGKILL to the busiest relay: the wall rate of the next two seconds, as a share of that before."""
    return disturb(args, [signal.SIGKILL])


def kill_site(args):
    """The same with the site that has the most clients."""
    return disturb(args, [signal.SIGKILL], busiest_site)


def pause(args):
    """The same for the relay with SIGSTOP, and SIGCONT a wall second later."""
    return disturb(args, [signal.SIGSTOP, signal.SIGCONT])


def disturb(args, signals, victim=None):
    name, node = (victim or busiest_relay)(args)
    times = []

    def interfere(progress, pids):
        if len(times) < len(signals) and (progress.wall_s > times[0] + 1 if times else progress.sim_s > 6):
            os.kill(pids()[node], signals[len(times)])
            times.append(progress.wall_s)

    arguments = ["run", args.scenario, "--set=duration_ms=16000"]
    figures, watch = measure(args, arguments, follow=True, interfere=interfere)
    wall, _, delivered = np.array(watch.progress).T
    before, at, after = np.interp([times[0] - 1.5, times[0], times[0] + 2], wall, delivered)
    return {"node": name, "share_of_rate": (after - at) / 2 / ((at - before) / 1.5)} | figures


def busiest_relay(args):
    """The one with the most swaps in a simulated second and a half."""
    folder = RunFolder(args.scratch / "trial")
    settings = ["--set=duration_ms=1500", "--set=warmup_ms=0", f"--out={args.scratch / 'trial'}"]
    command = [args.swapchain, "sim", args.scenario, *settings]
    subprocess.run(command, check=True, capture_output=True, timeout=args.timeout)
    nodes = folder.scenario().nodes
    swaps = [np.sum(np.fromfile(folder.trace(n), RECORD)["kind"] == records.SWAP) for n in range(len(nodes))]
    return nodes[np.argmax(swaps)].name, int(np.argmax(swaps))


def busiest_site(args):
    scenario, clients = load_scenario(args.scenario), Counter()
    for row in scenario.demand:
        clients.update({row.ask.src: row.clients, row.ask.dst: row.clients})
    ((node, _),) = clients.most_common(1)
    return scenario.nodes[node].name, node


def storm(args):
    """5% of the relays and 5 endpoints are killed, paused or wiped, the map is cut in two, and 1% is lost."""
    faults = storm_faults(load_scenario(args.scenario), Random(args.seed))
    arguments = ["run", args.scenario, "--set=channel.loss=0.01", fault_option(faults)]
    return {"seed": args.seed} | measure(args, arguments)[0]


def storm_faults(scenario, random):
    """They overlap, and are over by two thirds of the run. One endpoint is wiped, so each ledger keeps a disk."""
    tenth = scenario.duration_ms / 10
    relays = [node.name for node in scenario.nodes if not node.endpoint]
    endpoints = [node.name for node in scenario.nodes if node.endpoint]
    blows = [(random.choice(("kill", "pause", "wipe")), r) for r in random.sample(relays, len(relays) // 20)]
    blows += zip(("wipe", "kill", "pause", "kill", "pause"), random.sample(endpoints, 5), strict=True)
    faults = [
        {"do": do, "nodes": [name], "at_ms": round(random.uniform(3, 4) * tenth), "for_ms": 2 * tenth}
        for do, name in blows
    ]
    from_west = [node.name for node in sorted(scenario.nodes, key=lambda node: node.x_km or 0)]
    west = from_west[: len(from_west) // 2]
    return [*faults, {"do": "partition", "nodes": west, "at_ms": 4.5 * tenth, "for_ms": 2 * tenth}]


def fault_option(faults):
    tables = (",".join(f"{key}={json.dumps(value)}" for key, value in fault.items()) for fault in faults)
    return "--set=fault=[" + ",".join(f"{{{table}}}" for table in tables) + "]"


def soak(args):
    """A long run in real time with --drop-traces: memory, disk and rate for each fifth of it."""
    arguments = [
        "run",
        args.scenario,
        f"--set=duration_ms={args.soak_s * 1000}",
        "--drop-traces",
        "--speed=1",
    ]
    figures, watch = measure(args, arguments, follow=True, sample=True)
    fifth = args.soak_s / 5
    for n in range(5):
        samples = [w for w in watch.samples if w.running and n * fifth <= w.sim_s < (n + 1) * fifth]
        if samples:
            speed, rate = watch.between(n * fifth, (n + 1) * fifth)
            figures[f"until_{(n + 1) * fifth:g}_s"] = {
                "speed": speed,
                "per_sim_s": rate,
                "median_memory_mb": np.median([w.memory_mb for w in samples]),
                "most_memory_mb": max(w.memory_mb for w in samples),
                "disk_mb": samples[-1].disk_mb,
            }
    figures["peak_memory_mb"] = max(w.memory_mb for w in watch.samples)
    figures["peak_disk_mb"] = max(w.disk_mb for w in watch.samples)
    figures["final_disk_mb"] = disk_mb(args.scratch / "run")
    if figures.get("delivered"):
        figures["disk_bytes_per_request"] = figures["final_disk_mb"] * 1e6 / figures["delivered"]
    return figures


def peer(args):
    """Another simulator's driver, given by --peer. Its last line of output is passed on."""
    watch = Watched(shlex.split(args.peer), args.timeout)
    return {
        "status": watch.status,
        "wall_s": watch.wall_s,
        "output": watch.output.strip().rpartition("\n")[2],
    }


PARTS = {
    part.__name__: part
    for part in (run, sim, fresh, busy, idle, kill, kill_site, pause, storm, demo, soak, peer)
}


def compact(value):
    if isinstance(value, dict):
        return "(" + " ".join(f"{key}={compact(item)}" for key, item in value.items()) + ")"
    if isinstance(value, float):
        return f"{value:.0f}" if value >= 100 else f"{value:.3g}"
    return str(value)


def read_arguments():
    listing = "parts:\n" + "\n".join(f"  {name:9} {part.__doc__}" for name, part in PARTS.items())
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, epilog=listing, formatter_class=formatter)
    parser.add_argument("parts", nargs="+", choices=PARTS)
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--scenario", default="continental")
    parser.add_argument(
        "--swapchain", default=str(Path(sys.executable).with_name("swapchain")), help="the command"
    )
    parser.add_argument("--network", help="for fresh: a scenario's folder")
    parser.add_argument("--seed", type=int, help="for fresh, busy and storm; default: a new one for each run")
    parser.add_argument("--soak-s", type=int, default=300, help="for soak: simulated seconds")
    parser.add_argument("--peer", metavar="COMMAND")
    parser.add_argument("--timeout", type=float, default=1800, help="wall seconds for each run")
    parser.add_argument("--json", action="store_true", help="print each line as JSON")
    args = parser.parse_args()
    if "peer" in args.parts and not args.peer:
        parser.error("peer needs --peer")
    return args


def main():
    args, failed = read_arguments(), False
    seed = args.seed
    for name in args.parts * args.repeats:
        args.scratch = Path(mkdtemp(prefix=f"swapchain-{name}-"))
        args.seed = randrange(2, 10**6) if seed is None else seed
        figures = PARTS[name](args)
        if figures["status"] != 0 or figures.get("unsettled"):
            figures["kept"], failed = str(args.scratch), True
        else:
            shutil.rmtree(args.scratch)
        line = json.dumps({"part": name} | figures) if args.json else f"{name} {compact(figures)[1:-1]}"
        print(line, flush=True)
    return failed


if __name__ == "__main__":
    sys.exit(main())
