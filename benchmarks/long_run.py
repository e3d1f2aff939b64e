"""A long `run` with a fault every few seconds, on one machine or as one host of several.

    python benchmarks/long_run.py lab
    python benchmarks/long_run.py lab --rank 0 -- --hosts hosts.txt --key run.key

Prints a line for each simulated minute, and one for the end. The rates are of the whole run; the memory, disk and files
are this machine's. What follows `--` goes to `swapchain`, whose output is in OUT.log. The folder is kept.
"""

import argparse
import json
import os
import shutil
import sys
from contextlib import suppress
from importlib.resources import files
from pathlib import Path
from random import Random
from statistics import median
from tempfile import TemporaryDirectory
from time import monotonic

import psutil
from figures import compact
from watched import disk_mb, family, memory_mb

from swapchain.cluster.control.client import ControlClient
from swapchain.errors import BadInput
from swapchain.scenario.load import load_scenario

POLL_EVERY, SAMPLE_EVERY = 0.5, 10  # wall seconds
SHOWN = ("delivered", "delivered_per_wall_s", "audit_wall_s", "faults_fired", "real_faults", "recoveries",
         "unsettled", "starved_clients", "violations", "unchecked")  # fmt: skip


def draw_faults(scenario, until_ms, every_ms):
    """The same on every machine. Each is over before the next, so that no ledger loses both its disks."""
    random, nodes = Random(1), scenario.nodes
    relays, sites = ([node.name for node in nodes if node.endpoint == wanted] for wanted in (False, True))
    links = [[nodes[link.a].name, nodes[link.b].name] for link in scenario.links]
    blows = [("kill", relays)] * 4 + [("pause", relays), ("kill", sites), ("kill", sites), ("pause", sites)]
    for at_ms in range(every_ms, until_ms - every_ms, every_ms):
        do, targets = random.choice([*blows, ("cut", links), ("slow", links)])
        fault = {"at_ms": at_ms, "do": do, "for_ms": random.randrange(10, every_ms // 3)}
        fault["links" if targets is links else "nodes"] = [random.choice(targets)]
        yield fault | ({"by_ms": 5} if do == "slow" else {})


def write_scenario(args, folder):
    source = Path(args.network or files("swapchain") / "scenarios" / "continental")
    shutil.copytree(source, folder)
    faults = draw_faults(load_scenario(str(source)), args.seconds * 1000, args.fault_every_ms)
    with (folder / "scenario.toml").open("a") as file:
        for fault in faults:
            file.write("\n[[fault]]\n" + "".join(f"{key} = {json.dumps(v)}\n" for key, v in fault.items()))


def progress(folder):
    """The simulated seconds and the delivered requests, while every host runs."""
    with suppress(BadInput, OSError):
        statuses = ControlClient(folder).fetch_statuses().values()
        if statuses and all(status.phase == "running" for status in statuses):
            return min(status.now for status in statuses) / 1e6, sum(status.delivered for status in statuses)


def follow(process, folder, every_s):
    """Returns the wall time at which the hosts were last seen to run."""
    began = seen = monotonic()
    last, samples, next_sample = (began, 0.0, 0), [], began
    while True:
        with suppress(psutil.TimeoutExpired):
            process.wait(POLL_EVERY)
            return seen
        if not (reached := progress(folder)):
            continue
        if monotonic() >= next_sample or not samples:
            samples.append((memory_mb(family(process)), disk_mb(folder)))
            next_sample = monotonic() + SAMPLE_EVERY
        seen, (sim_s, delivered) = monotonic(), reached
        if sim_s // every_s > last[1] // every_s:
            memory, disk = zip(*samples, strict=True)
            figures = {
                "sim_s": sim_s,
                "wall_s": seen - began,
                "per_wall_s": (delivered - last[2]) / (seen - last[0]),
                "per_sim_s": (delivered - last[2]) / (sim_s - last[1]),
                "median_memory_mb": median(memory),
                "least_memory_mb": min(memory),
                "most_memory_mb": max(memory),
                "least_disk_mb": min(disk),
                "most_disk_mb": max(disk),
                "files": sum(len(names) for *_, names in os.walk(folder)),
            }
            print(compact(figures)[1:-1], flush=True)
            last, samples = (seen, sim_s, delivered), []


def read_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("out", type=Path)
    parser.add_argument("--rank", type=int, help="be this host, with `swapchain host`")
    parser.add_argument("--network", help="a scenario's folder; default: continental")
    parser.add_argument("--seconds", type=int, default=3600, help="simulated")
    parser.add_argument("--every-s", type=int, default=60, help="simulated seconds for each line")
    parser.add_argument("--fault-every-ms", type=int, default=3000)
    parser.add_argument("--swapchain", default=str(Path(sys.executable).with_name("swapchain")))
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    return parser.parse_args(sys.argv[1:split]), sys.argv[split + 1 :]


def main():
    args, options = read_arguments()
    engine = ["run"] if args.rank is None else ["host", f"--rank={args.rank}"]
    folder = args.out if args.rank is None else args.out / f"host-{args.rank}"
    args.out.parent.mkdir(parents=True, exist_ok=True)
    with TemporaryDirectory() as scratch, open(f"{args.out}.log", "a") as log:
        write_scenario(args, scenario := Path(scratch) / "long-run")
        options = [f"--set=duration_ms={args.seconds * 1000}", f"--out={args.out}", *options]
        process = psutil.Popen([args.swapchain, *engine, scenario, *options], stdout=log, stderr=log)
        seen = follow(process, folder, args.every_s)
    figures = {"status": process.wait(), "drain_and_audit_s": monotonic() - seen, "disk_mb": disk_mb(folder)}
    if (folder / "summary.json").exists():
        summary = json.loads((folder / "summary.json").read_text())
        figures |= {key: summary[key] for key in SHOWN}
        figures["bytes_a_request"] = figures["disk_mb"] * 1e6 / max(summary["submitted"], 1)
    print(compact(figures)[1:-1])
    return figures["status"]


if __name__ == "__main__":
    sys.exit(main())
