"""Several hosts, each on a loopback address of its own, as if on as many machines."""

import secrets
import shutil

from msgspec import msgpack
from rigs.cluster.rig import FOREVER, HANG_TIMEOUT, until

from swapchain.client import Delivered, Refusal, connect
from swapchain.cluster.council.store import Store
from swapchain.cluster.decisions.decide import FOLLOWING
from swapchain.cluster.host.folders import read_map


class Fleet:
    def __init__(self, rig, count=3):
        self.rig = rig
        self.addresses = rig.write_hosts(count)
        self.hosts = {}
        (rig.path / "key").write_text(secrets.token_hex(32))

    def start(self, rank, *arguments, key="key"):
        """The rank comes as it does under Slurm, and also tells this machine's processes from the others.

        Unless the test says otherwise, no takeover comes between a machine's loss and its return, however slow that is.
        """
        arguments = ("--take-over-after", "1000", *arguments)
        command = ("host", "--hosts", "hosts", "--key", key, "--out", self.rig.out, *arguments)
        self.hosts[rank] = self.rig.start(*command, SLURM_PROCID=str(rank))
        return self.hosts[rank]

    def up(self, *ranks):
        for rank in ranks or range(len(self.addresses)):
            self.start(rank, "--up", "--wait", "240", *FOREVER)
        return self.rig.wait_for(
            lambda s: set(s["machines"].values()) == {"running"}, "all run", self.folder(0)
        )

    def folder(self, rank):
        return self.rig.out / f"host-{rank}"


def lose(fleet, rank, comes_back, old):
    fleet.rig.kill_all(SLURM_PROCID=str(rank))
    if comes_back != "whole":
        shutil.rmtree(fleet.folder(rank))
    if comes_back == "old":
        old.rename(fleet.folder(rank))


def pairs_of(fleet, rank, site, peer):
    with connect(fleet.folder(rank), site, timeout_s=HANG_TIMEOUT) as client:
        request = client.accept(peer, "precious")
        return [event.pair for event in client.follow(request) if isinstance(event, Delivered)]


def voters_of(fleet, asking):
    (folder,) = fleet.folder(asking).glob("council/*")
    seats = Store(FOLLOWING, folder).found.snapshot.seats
    return {*seats.voters, *seats.former}


def mirror_of(fleet, rank, asking=None):
    folder = fleet.folder(rank if asking is None else asking)
    return min({*read_map(folder).shard(rank).copies} - {rank})


def two_sites_on_one_machine(nodes):
    sites = [name for name, node in nodes.items() if node["endpoint"]]
    return next((a, b) for a in sites for b in sites if a < b and nodes[a]["machine"] == nodes[b]["machine"])


def deliver_five(folder, site, peer, key):
    def submit():
        try:
            return client.submit(peer, key=key, kind="measure", pairs=5)
        except Refusal as refusal:
            assert (
                refusal.reason == "unreachable"
            )  # until the probes have found that a restarted node is back

    with connect(folder, site, timeout_s=HANG_TIMEOUT) as client:
        request = until(submit, "the request is accepted")
        return [event.pair for event in client.follow(request) if isinstance(event, Delivered)]


def audited(folder):
    file = folder / "audit" / "checkpoint"
    return msgpack.decode(file.read_bytes()) if file.exists() else {}


def rounds(folder):
    return audited(folder).get("rounds", 0)
