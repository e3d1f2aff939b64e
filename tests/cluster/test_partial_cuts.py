"""Takeovers when some wires are broken and others are not, and when losses overlap."""

import pytest
from rigs.cluster.fleet import deliver_five, lose, mirror_of, pairs_of, voters_of
from rigs.cluster.rig import open_files, until
from rigs.cluster.takeovers import UP, all_run, assert_audited, bring_up, with_wires

from swapchain.cluster.control.api import GetStatus, HostStatus
from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.host.folders import read_map


def test_a_machine_that_only_a_minority_hears_is_taken_over(rig):
    fleet, wires, _ = with_wires(rig, 4)
    wires.cut((3, 1), (3, 2))
    all_run(fleet, 1, but=[3])
    rig.deliver(50, fleet.folder(1))


@pytest.mark.parametrize("deaf", [(1, 2), (0, 1, 2)], ids=["two", "all"])
def test_without_takeovers_the_others_go_on_without_a_machine_that_has_no_majority(rig, deaf):
    fleet, wires, _ = with_wires(rig, 4, "--take-over-after", "never")
    wires.cut(*((3, rank) for rank in deaf))
    control = ControlClient(fleet.folder(0))

    def has_stopped():
        status = control.ask(3, GetStatus(), HostStatus, None)
        return "a majority" in status.waiting_for or (0 not in deaf and not status.up)

    until(has_stopped, "it stops")
    rig.deliver(50, fleet.folder(0))
    wires.mend()
    all_run(fleet)
    assert_audited(fleet, 0)


@pytest.mark.parametrize("after", ["4", "never"])
@pytest.mark.parametrize("wire", [(0, 1), (1, 2), (2, 0)])
def test_three_machines_go_on_with_one_wire_broken_and_have_three_copies_once_it_is_mended(rig, wire, after):
    fleet, wires, _ = with_wires(rig, 3, "--take-over-after", after)
    third = fleet.folder(3 - sum(wire))

    def copies():
        return {len(shard.copies) for shard in read_map(third).shards if shard.is_live}

    def names_it(status):
        """As silent, if the leader is at the wire's other end."""
        return "is cut off" in str(status["warnings"]) or "silent" in status["machines"].values()

    wires.cut(wire, wire[::-1])
    until(lambda: copies() == {2}, "one of the two is left out")
    rig.deliver(50, third)
    rig.wait_for(names_it, "status says why", third)
    assert "Not sound: " in rig.do("status", third, "--check", status=1)
    wires.mend()
    until(lambda: copies() == {3}, "it holds copies again")
    all_run(fleet)
    assert_audited(fleet, 0)


def test_one_broken_wire_does_not_block_the_takeover_of_a_third_machine(rig):
    fleet, wires, before = with_wires(rig, 5)
    wires.cut((0, 1))
    lose(fleet, 2, "whole", None)

    def all_are_up(status):
        return sum(node["state"] == "up" for node in status["nodes"].values()) == status["nodes_in_all"]

    rig.wait_for(all_are_up, "it is taken over", fleet.folder(3))
    after = rig.deliver(200, fleet.folder(3))["nodes"]
    assert all(after[name]["pid"] == node["pid"] for name, node in before.items() if node["machine"] > 2)


def test_takeovers_leave_no_files_open_in_a_host(rig):
    fleet, *_ = bring_up(rig, 3)
    counts = []
    for lost in (1, 2, 1, 2):
        lose(fleet, lost, "whole", None)
        all_run(fleet, but=[lost])
        fleet.start(lost, *UP)
        all_run(fleet)
        counts.append(len(until(lambda: open_files(fleet.hosts[0].pid), "its files are read")))
    until(lambda: 0 < len(open_files(fleet.hosts[0].pid)) <= counts[1], "it has no more than before")


def test_a_machine_is_taken_over_though_a_holder_of_its_copies_has_restarted(rig):
    fleet, _, a, b, lost, _ = bring_up(rig, 5)
    told, holder = deliver_five(fleet.folder(lost), a, b, "precious"), mirror_of(fleet, lost)
    lose(fleet, lost, "empty", None)
    lose(fleet, holder, "whole", None)
    fleet.start(holder, *UP)
    all_run(fleet, holder, but=[lost])
    assert pairs_of(fleet, holder, b, a) == told


def test_a_machine_that_dies_during_anothers_takeover_is_taken_over_too(rig):
    fleet, *_ = bring_up(rig, 5)
    lose(fleet, 1, "whole", None)
    heirs = until(lambda: [s.rank for s in read_map(fleet.folder(0)).shards if s.earlier], "it has an heir")
    lose(fleet, heirs[0], "whole", None)
    all_run(fleet, min({0, 2} - {heirs[0]}), but=[1, heirs[0]])


def test_hosts_that_were_stopped_one_by_one_start_again_without_the_last(rig):
    fleet, _, a, b, rank, _ = bring_up(rig, 5)
    told = deliver_five(fleet.folder(rank), a, b, "precious")
    for stopped in range(5):
        fleet.hosts[stopped].terminate()
        rig.finish(fleet.hosts[stopped], 3)
        if stopped < 2:
            all_run(fleet, 4, but=range(stopped + 1))
    assert voters_of(fleet, 4) == set(range(5))
    for started in range(4):
        fleet.start(started, *UP)
    all_run(fleet, but=[4])
    assert pairs_of(fleet, 0, b, a) == told


def test_three_machines_start_again_with_one_wire_broken(rig):
    fleet, wires, _ = with_wires(rig, 3)
    rig.kill_all()
    wires.cut((1, 2), (2, 1))
    for rank in range(3):
        fleet.start(rank, *UP)
    until(lambda: read_map(fleet.folder(0)).cut_off, "one of the two is left out")
    rig.deliver(5, fleet.folder(0))
