"""Brings several hosts up with clients attached, so that a test can lose one."""

from rigs.cluster.fleet import Fleet, lose, two_sites_on_one_machine
from rigs.cluster.rig import FOREVER, HANG_TIMEOUT, until
from rigs.cluster.wires import Wires

from swapchain.client import Refusal, connect

UP = ("--up", "--wait", "240", "--take-over-after", "4", "--speed", "0.5", *FOREVER)


def lose_and_return(fleet, lost, other):
    lose(fleet, lost, "whole", None)
    all_run(fleet, other, but=[lost])
    fleet.start(lost, *UP)
    return all_run(fleet, other)


def attach(folder, site):
    return connect(folder, site, timeout_s=HANG_TIMEOUT, reconnect_s=HANG_TIMEOUT)


def all_run(fleet, rank=0, but=()):
    """The nodes, once every one is up on some other machine than these."""

    def ready(status):
        phases = [phase for other, phase in enumerate(status["machines"].values()) if other not in but]
        up = [
            node for node in status["nodes"].values() if node["state"] == "up" and node["machine"] not in but
        ]
        return set(phases) == {"running"} and len(up) == status["nodes_in_all"]

    return fleet.rig.wait_for(ready, "every node is up", fleet.folder(rank))["nodes"]


def bring_up(rig, count, *options):
    """With two sites of one machine, its rank, and another machine's."""
    fleet = Fleet(rig, count)
    for rank in range(count):
        fleet.start(rank, *UP, *options)
    nodes = all_run(fleet)
    a, b = two_sites_on_one_machine(nodes)
    return fleet, nodes, a, b, nodes[a]["machine"], (nodes[a]["machine"] + 1) % count


def endless(site, peer):
    def submit():
        try:
            return site.submit(peer, "endless", kind="measure", pairs=10**6, deadline_ms=86_400_000)
        except Refusal as refusal:
            assert refusal.retry_ms is not None

    return until(submit, "the request is accepted")


def assert_audited(fleet, rank, *lost):
    """The traces of the `lost` machines are gone."""
    fleet.rig.do("down", fleet.folder(rank), status=int(bool(lost)))
    summary = fleet.rig.summary(fleet.folder(rank))
    assert not any(summary["violations"].values()), summary["findings"]
    assert summary["accepted"] == summary["delivered"] + summary["expired"] + summary["failed"]
    assert not summary["node_errors"] and not summary["unsettled"]
    for each in lost:
        assert any(text.startswith(f"what machine {each}, ") for text in summary["unchecked"])
    return summary


def with_wires(rig, count, *options):
    wires = Wires(fleet := Fleet(rig, count))
    for rank in range(count):
        fleet.start(rank, *UP, *options)
    return fleet, wires, all_run(fleet)
