"""Clients' waits under `up` while one of five hosts on this machine is slow, and after it has recovered.

python benchmarks/slow_machine.py HOW SCENARIO [OPTIONS OF host]

With `syncs`, each sync that the host's Python makes takes 200 ms longer. With `quota`, all its processes run for only
10 ms in every 100. With `all`, every host has those slow syncs, and with `none` no host is slowed: then nothing should
move. The clients are those of `takeover.py`. The exit status is 1 if two sites differ, or the audit fails.
"""

import asyncio
import os
import random
import shutil
import signal
import subprocess
import sys
from contextlib import AsyncExitStack, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from threading import Thread
from time import monotonic, sleep

from hosts import SWAPCHAIN
from takeover import percentiles, request_a_pair
from three_losses import Cluster

from swapchain.client.aio import connect
from swapchain.cluster.host.folders import read_map
from swapchain.formats.folder import RunFolder

VICTIM, COUPLES = 2, 10
CALM_S, SLOW_S, AFTER_S, SETTLING_S = 25, 30, 30, 15
LONGEST_WAIT_S = 10  # later requests of the calm might last into the slow spell

SLOW_SYNCS = """
import os, time

def slowed(sync):
    def slowly(file):
        if os.path.exists(os.path.join(os.path.dirname(__file__), os.environ["BENCHMARK_RANK"])):
            time.sleep(0.2)
        sync(file)
    return slowly

os.fsync, os.fdatasync = slowed(os.fsync), slowed(os.fdatasync)
"""


class SlowedCluster(Cluster):
    def start(self, rank):
        os.environ["BENCHMARK_RANK"] = str(rank)
        super().start(rank)


def throttle(host, until):
    """It signals whole groups, since a signal to each of hundreds of processes would take longer than their turn."""
    groups = set()

    def find_groups():
        while monotonic() < until:
            for process in host, *host.children(recursive=True):
                with suppress(ProcessLookupError):
                    groups.add(os.getpgid(process.pid))
            sleep(1)

    Thread(target=find_groups, daemon=True).start()
    while monotonic() < until:
        for number, seconds in (signal.SIGSTOP, 0.09), (signal.SIGCONT, 0.01):
            for group in groups.copy():
                with suppress(ProcessLookupError):
                    os.killpg(group, number)
            sleep(seconds)


def slow_down(cluster, how, flags):
    sleep(CALM_S)
    until = monotonic() + SLOW_S
    slowed = [flags / str(rank) for rank in {"syncs": [VICTIM], "all": cluster.ranks}.get(how, ())]
    for flag in slowed:
        flag.touch()
    if how == "quota":
        throttle(cluster.hosts[VICTIM], until)
    sleep(max(until - monotonic(), 0))
    for flag in slowed:
        flag.unlink()


def tell_of_changes(cluster, began):
    before = None
    while monotonic() < began + SLOW_S + AFTER_S:
        map = read_map(cluster.through)
        nodes = [sum(len(s.nodes) for s in map.shards if s.rank == r and s.is_live) for r in cluster.ranks]
        if before != (before := (nodes, sorted(map.fit()))):
            print(f"{monotonic() - began:5.1f} s: nodes {nodes}, fit machines {before[1]}", flush=True)
        sleep(0.1)


async def measure(cluster, how, flags):
    scenario = RunFolder(cluster.through).scenario()
    names = [node.name for node in scenario.nodes]
    couples = sorted({(row.ask.src, row.ask.dst) for row in scenario.demand})
    couples = random.Random(1).sample(couples, min(COUPLES, len(couples)))
    async with AsyncExitStack() as stack:
        nodes = {node for couple in couples for node in couple}
        sites = {
            n: await stack.enter_async_context(connect(cluster.through, names[n], "slow")) for n in nodes
        }
        began = monotonic() + CALM_S
        Thread(target=slow_down, args=(cluster, how, flags), daemon=True).start()
        Thread(target=tell_of_changes, args=(cluster, began), daemon=True).start()
        plan = [
            (at + random.random(), couple) for at in range(CALM_S + SLOW_S + AFTER_S) for couple in couples
        ]
        results = await asyncio.gather(*(request_a_pair(at, sites, names, *couple) for at, couple in plan))
    for what, first, last in (
        ("before", -CALM_S, -LONGEST_WAIT_S),
        (f"in the first {SETTLING_S} s", 0, SETTLING_S),
        ("in the rest of the slow spell", SETTLING_S, SLOW_S),
        ("afterwards", SLOW_S, SLOW_S + AFTER_S),
    ):
        print(f"Waits {what}:", percentiles(w for at, w, *_ in results if first <= at - began < last))
    return any(here != there for *_, here, there in results)


if __name__ == "__main__":
    if sys.argv[1] not in ("syncs", "quota", "all", "none"):
        sys.exit(__doc__)
    with TemporaryDirectory() as patches:
        Path(patches, "sitecustomize.py").write_text(SLOW_SYNCS)
        os.environ["PYTHONPATH"] = patches
        cluster = SlowedCluster(sys.argv[2:], through=0)
        try:
            cluster.await_sites(whole=True)
            differ = asyncio.run(measure(cluster, sys.argv[1], Path(patches)))
            audit = subprocess.run([*SWAPCHAIN, "down", cluster.through], capture_output=True, text=True)
            print(audit.stdout.partition("\n")[0])
            sys.exit(differ or audit.returncode)
        finally:
            cluster.close()
            shutil.rmtree(cluster.folder)
