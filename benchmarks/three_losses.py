"""Under `up`, loses each pair of five hosts with their disks, and then a third once the copies are whole again.

python benchmarks/three_losses.py SECONDS_APART[,...] SCENARIO [OPTIONS OF host]

The hosts are on this machine. A lost one falls silent, as in a power cut. Clients keep asking, within each machine
and between those that are to be lost, so that no ledger can come back from its other site. After each step, every site
must answer, and both ends must know all that a client was told. A run that fails keeps its folder in TMPDIR.
"""

import json
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import combinations, count
from pathlib import Path
from tempfile import mkdtemp
from threading import Event

from hosts import SWAPCHAIN
from random_losses import Run

from swapchain.client import Delivered, Refusal, connect
from swapchain.cluster.host.folders import read_map
from swapchain.formats.folder import RunFolder

STALL_S = 120
LOSSES = "Data was lost", "restores its ledgers"  # as a host's log puts it


class Cluster(Run):
    """`through` is a machine that stays."""

    def __init__(self, arguments, through, count=5, zones=()):
        arguments = ["--up", "--set", "duration_ms=1e7", *arguments]
        super().__init__(Path(mkdtemp()), count, arguments, relayed=False, zones=zones)
        self.through, self.lost, self.told, self.over = self.home(through), set(), {}, Event()

    def await_sites(self, whole):
        """Until all shards serve on machines that are left. Returns each site's rank."""
        deadline = time.monotonic() + STALL_S
        while time.monotonic() < deadline:
            time.sleep(0.05)
            shards = read_map(self.through).shards
            serving = all(s.state == "serving" and not self.lost & {s.rank, *s.copies} for s in shards)
            if shards and serving and all(shard.whole or not whole for shard in shards):
                nodes = RunFolder(self.through).scenario().nodes
                return {nodes[n].name: s.rank for s in shards for n in s.nodes if nodes[n].endpoint}
        raise AssertionError(f"it stalls; see {self.folder}")

    def site(self, name):
        return connect(self.through, name, app="losses", timeout_s=STALL_S, reconnect_s=STALL_S)

    def keep_asking(self, near, far):
        with self.site(near) as site:
            for key in map(str, count()):
                if self.over.is_set():
                    return
                try:
                    request = site.submit(far, key, kind="measure", pairs=2)
                except Refusal as refusal:
                    assert refusal.retry_ms is not None, refusal
                    time.sleep(0.2)
                    continue
                told = self.told[near, far, key] = [request.request]
                for event in site.follow(request):
                    told += [(event.position, event.pair)] if isinstance(event, Delivered) else []

    def assert_knows(self, name, told):
        with self.site(name) as site:
            for (near, far, key), (request, *pairs) in told.items():
                if name in (near, far):
                    found = site.ask(far if name == near else near, key, name == far)
                    now = [(e.position, e.pair) for e in site.follow(found) if isinstance(e, Delivered)]
                    assert (found.request, now[: len(pairs)]) == (request, pairs), f"see {self.folder}"

    def lose(self, ranks, apart):
        """Returns the wall seconds from the last loss until all nodes were up, and until all copies were whole."""
        for rank, delay in zip(ranks, (2, apart), strict=False):
            time.sleep(delay)
            self.freeze(rank)
            self.lost.add(rank)
        began, told = time.monotonic(), {key: list(its) for key, its in self.told.copy().items()}
        for rank in ranks:
            shutil.rmtree(self.home(rank))
        self.await_sites(whole=False)
        served = time.monotonic() - began
        sites, whole = self.await_sites(whole=True), time.monotonic() - began
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda name: self.assert_knows(name, told), sites))
        return f"up after {served:.1f} s, whole after {whole:.1f} s, {len(told)} requests kept"


def check(pair, third, apart, arguments):
    cluster = Cluster(arguments, through=min({*range(5)} - {*pair, third}))
    pool = ThreadPoolExecutor(8)
    try:
        sites = cluster.await_sites(whole=True)
        on = [[name for name in sites if sites[name] == rank] for rank in range(5)]
        ends = [its[:2] for its in on if len(its) > 1] + [
            (on[a][0], on[b][-1]) for a, b in combinations((*pair, third), 2)
        ]
        clients = [pool.submit(cluster.keep_asking, *each) for each in ends]
        while {*map(tuple, ends)} - {key[:2] for key, its in cluster.told.copy().items() if its[1:]}:
            assert not any(client.done() for client in clients), f"a client failed; see {cluster.folder}"
            time.sleep(0.1)
        first, second = cluster.lose(pair, apart), cluster.lose([third], 0)
        cluster.over.set()
        for client in clients:
            client.result()
        subprocess.run([*SWAPCHAIN, "down", cluster.through], capture_output=True, timeout=STALL_S)
        summary = json.loads((cluster.through / "summary.json").read_text())
        logs = "".join(file.read_text() for file in cluster.folder.glob("log-*"))
        faults = [*filter(None, summary["violations"].values()), *(summary["node_errors"] or ())]
        assert not faults and not any(words in logs for words in LOSSES), f"see {cluster.folder}"
    finally:
        cluster.over.set()
        cluster.close()
    print(f"{pair[0]} and {pair[1]}, {apart:g} s apart: {first}. Then {third}: {second}.", flush=True)
    shutil.rmtree(cluster.folder)


if __name__ == "__main__":
    for turn, apart in enumerate(map(float, sys.argv[1].split(","))):
        for number, pair in enumerate(combinations(range(5), 2)):
            third = sorted({*range(5)} - {*pair})[(turn + number) % 3]
            check(pair[:: (-1) ** turn], third, apart, sys.argv[2:])
