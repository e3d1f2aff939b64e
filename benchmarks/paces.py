"""The pace of `run` and of `up --speed auto` with the built-in clients, and where the cores' time goes meanwhile.

    python benchmarks/paces.py continental run up run:4 up:4

A number after the colon shares this machine's cores among so many hosts. The cases are taken in turn, and each is
audited. Each is measured from the end of its warm-up until a simulated second before its load ends.
It needs a machine that runs nothing else.
"""

import argparse
import json
import os
import secrets
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from time import monotonic, sleep

import numpy as np
import psutil

from swapchain.cluster.control.client import ControlClient
from swapchain.errors import BadInput, RunFailed
from swapchain.scenario.load import load_scenario

SWAPCHAIN = str(Path(sys.executable).with_name("swapchain"))


def start(engine, count, scenario, settings, scratch):
    """Returns the hosts' processes, and the first one's folder."""
    cores, prefix = sorted(os.sched_getaffinity(0)), f"127.{1 + secrets.randbelow(250)}.1"
    (scratch / "key").write_text(secrets.token_hex(32))
    (scratch / "hosts").write_text("".join(f"{prefix}.{rank + 1}\n" for rank in range(count)))
    options = [scenario, *[f"--set={each}" for each in settings], f"--out={scratch}/out"]
    if (engine, count) == ("run", 1):
        return [psutil.Popen([SWAPCHAIN, "run", *options], stdout=subprocess.DEVNULL)], scratch / "out"
    options += [f"--hosts={scratch}/hosts", f"--key={scratch}/key"]
    options += ["--up", "--speed=auto"] if engine == "up" else []
    hosts = []
    for rank, share in enumerate(np.array_split(cores, count)):
        pinned = ["taskset", "-c", ",".join(map(str, share)), SWAPCHAIN, "host", *options, f"--rank={rank}"]
        hosts.append(psutil.Popen(pinned, stdout=subprocess.DEVNULL))
    return hosts, scratch / "out/host-0"


def await_time(folder, hosts, ms):
    while all(host.poll() is None for host in hosts):
        with suppress(OSError, BadInput, RunFailed):  # it has yet to start
            statuses = ControlClient(folder).fetch_statuses().values()
            if statuses and all(each.phase == "running" and each.now >= 1000 * ms for each in statuses):
                return
        sleep(0.1)
    sys.exit("a host has ended too soon")


def sample(folder, groups):
    statuses, times = ControlClient(folder).fetch_statuses().values(), psutil.cpu_times()
    counts = {
        "wall": monotonic(),
        "simulated": min(each.now for each in statuses) / 1e6,
        "delivered": sum(each.delivered for each in statuses),
        "switches": psutil.cpu_stats().ctx_switches,
        "idle": times.idle + times.iowait,
        "stolen": times.steal,
    }
    return counts | {name: sum(map(cpu_s, pids)) for name, pids in groups.items()}


def cpu_s(pid):
    with suppress(psutil.NoSuchProcess):
        return sum(psutil.Process(pid).cpu_times()[:2])
    return 0.0


def groups_of(folder, hosts):
    statuses = ControlClient(folder).fetch_statuses(in_detail=True).values()
    sites = {each.pids[site] for each in statuses for site in each.tallies}
    nodes = {pid for each in statuses for pid in each.pids.values()}
    everybody = {each.pid for host in hosts for each in [host, *host.children(recursive=True)]}
    return {"sites": sites, "relays": nodes - sites, "others": everybody - nodes}


def measure(case, scenario, settings):
    engine, _, count = case.partition(":")
    times = load_scenario(scenario, settings)
    with TemporaryDirectory() as scratch:
        hosts, folder = start(engine, int(count or 1), scenario, settings, Path(scratch))
        try:
            await_time(folder, hosts, 1)
            groups = groups_of(folder, hosts)
            await_time(folder, hosts, times.warmup_ms)
            first = sample(folder, groups)
            await_time(folder, hosts, times.duration_ms - 1000)
            spent = {name: value - first[name] for name, value in sample(folder, groups).items()}
            if engine == "up":
                subprocess.run([SWAPCHAIN, "down", folder], stdout=subprocess.DEVNULL, check=True)
            psutil.wait_procs(hosts)
        finally:
            for host in hosts:
                with suppress(psutil.NoSuchProcess):
                    host.kill()
        violations = sum(json.loads((folder / "summary.json").read_text())["violations"].values())
    wall, requests = spent["wall"], spent["delivered"]
    cores = ", ".join(f"{name} {spent[name] / wall:.1f}" for name in [*groups, "idle", "stolen"])
    print(
        f"{case}: {requests / wall:.0f} a wall second at speed {spent['simulated'] / wall:.2f}, "
        f"{spent['switches'] / requests:.1f} switches each; cores: {cores}; {violations} violations",
        flush=True,
    )
    return violations


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario")
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--set", action="append", default=[], dest="settings", metavar="KEY=VALUE")
    args = parser.parse_args()
    return int(sum(measure(case, args.scenario, args.settings) for case in args.cases) > 0)


if __name__ == "__main__":
    sys.exit(main())
