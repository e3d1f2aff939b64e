"""A machine's loss restarts only its own nodes. How long anybody is silent is for `benchmarks/takeover.py`."""

import signal
import time

import pytest
from rigs.cluster.fleet import deliver_five, lose
from rigs.cluster.rig import until
from rigs.cluster.takeovers import UP, all_run, assert_audited, attach, bring_up

from swapchain.client import Refusal, connect
from swapchain.cluster.host.folders import read_map
from swapchain.formats.hosts_folders import open_run


def answers(site, peer):
    with pytest.raises(Refusal) as refusal:
        site.ask(peer, "never submitted")
    return refusal.value.reason == "unknown_request"


def assert_untouched(before, after, *lost):
    def places(nodes):
        staying = (name for name, node in before.items() if node["machine"] not in lost)
        return {name: (nodes[name]["machine"], nodes[name]["pid"]) for name in staying}

    assert places(before) == places(after)


@pytest.mark.parametrize("fate", ["destroyed", "paused", "restarted in time"])
def test_no_process_of_another_machine_ends_and_none_of_their_clients_is_cut_off(rig, fate):
    patient = ("--take-over-after", "1000") * (fate == "restarted in time")
    fleet, before, a, b, lost, other = bring_up(rig, 5, *patient)
    far = next(name for name, node in before.items() if node["endpoint"] and node["machine"] != lost)
    processes = set(rig.processes()) - set(rig.processes(SLURM_PROCID=str(lost)))
    with connect(fleet.folder(other), far, reconnect_s=0) as site:
        if fate == "paused":
            rig.signal_all(signal.SIGSTOP, SLURM_PROCID=str(lost))
        else:
            lose(fleet, lost, "whole" if patient else "empty", None)
        if patient:
            fleet.start(lost, *UP, *patient)
        after = all_run(fleet, other, but=[lost] * (not patient))
        assert len(deliver_five(fleet.folder(other), a, far, "across the new border")) == 5
        assert answers(site, b)
    assert_untouched(before, after, lost)
    assert processes <= set(rig.processes())
    if fate == "paused":
        rig.signal_all(signal.SIGCONT, SLURM_PROCID=str(lost))
        assert_untouched(after, all_run(fleet, other))
    assert_audited(fleet, other, *[lost] * (fate == "destroyed"))


def test_an_heir_is_lost_too_and_its_neighbours_follow_the_nodes_again(rig):
    fleet, before, a, b, first, other = bring_up(rig, 5)
    lose(fleet, first, "whole", None)
    second = all_run(fleet, other, but=[first])[a]["machine"]
    other = min({*range(5)} - {first, second})
    with attach(fleet.folder(other), a) as site:
        until(lambda: answers(site, b), "the heir answers")
        rig.signal_all(signal.SIGSTOP, SLURM_PROCID=str(second))
        assert_untouched(before, all_run(fleet, other, but=[first, second]), first, second)
        until(lambda: answers(site, b), "the next heir answers")
    rig.signal_all(signal.SIGCONT, SLURM_PROCID=str(second))
    fleet.start(first, *UP)
    all_run(fleet, other)
    assert_audited(fleet, other)
    names = list(before)
    disturbed = {names[node] for event in open_run(rig.out).faults() for node in event.nodes}
    assert disturbed == {name for name, node in before.items() if node["machine"] in (first, second)}


def test_the_given_speed_holds_while_a_machine_is_away_and_once_another_has_two_shards(rig):
    fleet, _, _, _, lost, other = bring_up(rig, 3, "--speed", "0.05", "--take-over-after", "8")
    lose(fleet, lost, "empty", None)
    rig.wait_for(lambda status: "silent" in status["machines"].values(), "it is missed", fleet.folder(other))
    for _ in range(2):
        rig.wait_for(lambda status: abs(status["speed"] / 0.05 - 1) < 0.02, "it holds", fleet.folder(other))
        all_run(fleet, other, but=[lost])


_SLOW_BRIDGE = """
import os, time
from swapchain.cluster.shard.children.bridge_service import BridgeService

if os.environ.get("SLURM_PROCID") == "1":
    BridgeService.start = lambda self, start=BridgeService.start: time.sleep(4) or start(self)
"""


def test_a_machine_whose_bridge_is_slow_to_start_is_not_sent_away(rig):
    rig.run_first(_SLOW_BRIDGE)
    fleet, *_ = bring_up(rig, 3)
    rig.deliver(20, fleet.folder(0))
    assert read_map(fleet.folder(0)).generation == 1


_STALLING_COPIES = """
import os, time
from swapchain.cluster.copies.keeper import Keeper

def append(self, batches, usual=Keeper.append):
    while os.path.exists({file!r}):
        time.sleep(0.05)
    usual(self, batches)

Keeper.append = append
"""


def test_no_machine_is_sent_away_for_a_stall_of_the_disk_that_all_share(rig):
    rig.run_first(_STALLING_COPIES.format(file=str(stall := rig.path / "stall")))
    fleet, before, a, b, *_ = bring_up(rig, 3)
    stall.touch()
    time.sleep(11)  # by then a host would have noticed that its own disk hangs
    stall.unlink()
    assert not any(its.evictions for its in read_map(fleet.folder(0)).health.values())
    assert len(deliver_five(fleet.folder(0), a, b, "after the stall")) == 5
    assert_untouched(before, all_run(fleet))
