"""Finds the machines that hold a ledger's copies."""

from rigs.cluster.fleet import pairs_of
from rigs.cluster.takeovers import attach

from swapchain.cluster.host.folders import read_map

STAYS = ("--take-over-after", "1000")
LOSS = "may have lost confirmed requests"


def holders_of(fleet, rank):
    return sorted({*read_map(fleet.folder(rank)).shard(rank).copies} - {rank})


def assert_kept(fleet, rank, a, b, told):
    with attach(fleet.folder(rank), a) as site:
        assert site.ask(b, "precious").delivered == 5
    assert pairs_of(fleet, rank, b, a) == told
    assert not any(LOSS in text for text in fleet.rig.status(fleet.folder(rank))["warnings"])
