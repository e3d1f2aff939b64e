"""Under `up`, takes six hosts in three zones through lost zones, slow machines and restarts, also at the same time.

python benchmarks/mixed_failures.py SEED STEPS SCENARIO [OPTIONS OF host]

The hosts are on this machine. A team's clients keep asking through `--listen`. After each step the cluster must become
sound by itself, both ends must know all that a client was told, and a revoked token must stay so. A run that fails
keeps its folder in TMPDIR.
"""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory
from time import monotonic, sleep

from hosts import SWAPCHAIN
from lost_zone import await_spread
from random_losses import send
from slow_machine import SLOW_SYNCS, SlowedCluster
from three_losses import LOSSES, STALL_S

from swapchain.client import Refusal, connect
from swapchain.cluster.host.folders import read_map

ZONES, PORT = "AABBCC", 26500


class Mixed(SlowedCluster):
    def __init__(self, arguments, flags, draw):
        self.flags, self.draw = flags, draw
        super().__init__(arguments, through=0, count=len(ZONES), zones=ZONES)

    def start(self, rank):
        self.arguments = [*self.arguments, "--listen", f"{self.address(rank, rank)}:{PORT}"]
        super().start(rank)
        del self.arguments[-2:]

    def command(self, *words):
        done = subprocess.run([*SWAPCHAIN, *map(str, words)], capture_output=True, text=True)
        assert not done.returncode, done.stdout + done.stderr
        return done.stdout

    def site(self, name, token=None):
        hosts = ",".join(f"{self.address(rank, rank)}:{PORT}" for rank in self.ranks)
        return connect(
            hosts, name, "mixed", token=token or self.token, timeout_s=STALL_S, reconnect_s=STALL_S
        )

    def lose_a_zone(self):
        """Its machines come back one by one, some with empty folders, and perhaps before any takeover."""
        zone = self.draw.choice([zone for zone in "ABC" if self.through not in self._homes(zone)])
        ranks = [rank for rank in self.ranks if ZONES[rank] == zone]
        send([process for rank in ranks for process in self.freeze(rank)], signal.SIGKILL)
        if self.draw.random() < 0.7:
            self.lost = {*ranks}
            self.await_sites(whole=False)
            self.lost = set()
        for rank in self.draw.sample(ranks, len(ranks)):
            self.hosts.pop(rank).wait()
            if self.draw.random() < 0.5:
                shutil.rmtree(self.home(rank))
            sleep(self.draw.uniform(0, 3))
            self.start(rank)

    def restart(self):
        self.command("restart", self.through, "--wait", STALL_S)

    def lose_a_zone_in_a_restart(self):
        before = read_map(self.through).restart
        with subprocess.Popen([*SWAPCHAIN, "restart", self.through], stdout=subprocess.DEVNULL) as command:
            while read_map(self.through).restart == before:
                assert command.poll() is None
                sleep(0.02)
            command.kill()
        sleep(self.draw.uniform(0, 5))
        self.lose_a_zone()

    def lose_a_zone_beside_a_slow_machine(self):
        (flag := self.flags / str(self.draw.choice(self.ranks))).touch()
        sleep(self.draw.uniform(4, 12))
        await_spread_or_slowness(self)
        self.lose_a_zone()
        flag.unlink()

    def stop_one_host(self):
        rank = self.draw.choice([rank for rank in self.ranks if self.home(rank) != self.through])
        self.hosts[rank].terminate()
        self.hosts.pop(rank).wait(STALL_S)
        self.start(rank)

    def _homes(self, zone):
        return [self.home(rank) for rank in self.ranks if ZONES[rank] == zone]


def await_spread_or_slowness(cluster):
    """Until `status` says that any zone may be lost, although its check may fail."""
    deadline = monotonic() + STALL_S
    while len(json.loads(cluster.command("status", cluster.through, "--json"))["can_lose"]["zones"]) < 3:
        assert monotonic() < deadline, "it cannot lose every zone"


def assert_is_revoked(cluster, site, token):
    try:
        with cluster.site(site, token):
            raise AssertionError("a revoked token works")
    except Refusal as refusal:
        assert refusal.reason == "revoked", refusal


def check(cluster, steps, pool):
    await_spread(cluster)
    sites = sorted(cluster.await_sites(whole=True))
    cluster.token = cluster.command("token", "add", cluster.through, "team").split()[0]
    clients = [
        pool.submit(cluster.keep_asking, *ends) for ends in zip(sites, sites[1:] + sites[:1], strict=True)
    ]
    kinds = [
        cluster.lose_a_zone, cluster.restart, cluster.lose_a_zone_in_a_restart, cluster.lose_a_zone_in_a_restart,
        cluster.lose_a_zone_beside_a_slow_machine, cluster.stop_one_host,
    ]  # fmt: skip
    for number, step in enumerate(cluster.draw.choices(kinds, k=steps)):
        cluster.through, began = cluster.home(cluster.draw.choice(cluster.ranks)), monotonic()
        revoked = cluster.command("token", "add", cluster.through, f"guest{number}").split()[0]
        cluster.command("token", "revoke", cluster.through, f"guest{number}")
        print(step.__name__.replace("_", " "), end=": ", flush=True)
        step()
        await_spread(cluster)
        told = {key: list(its) for key, its in cluster.told.copy().items()}
        list(pool.map(lambda name, told=told: cluster.assert_knows(name, told), sites))
        assert_is_revoked(cluster, sites[0], revoked)
        assert not [client.result() for client in clients if client.done()]
        print(f"{len(told)} requests kept, after {monotonic() - began:.0f} s", flush=True)
    cluster.over.set()
    for client in clients:
        client.result()
    subprocess.run([*SWAPCHAIN, "down", cluster.through], capture_output=True, timeout=STALL_S)
    summary = json.loads((cluster.through / "summary.json").read_text())
    logs = "".join(file.read_text() for file in cluster.folder.glob("log-*"))
    assert not any(summary["violations"].values()) and not summary["node_errors"], summary["violations"]
    assert not any(words in logs for words in (*LOSSES, "Traceback"))


if __name__ == "__main__":
    with TemporaryDirectory() as patches:
        Path(patches, "sitecustomize.py").write_text(SLOW_SYNCS)
        os.environ["PYTHONPATH"] = patches
        cluster = Mixed(sys.argv[3:], Path(patches), random.Random(int(sys.argv[1])))
        print(f"In {cluster.folder}", flush=True)
        try:
            check(cluster, int(sys.argv[2]), ThreadPoolExecutor(64))
        finally:
            cluster.over.set()
            cluster.close()
        shutil.rmtree(cluster.folder)
