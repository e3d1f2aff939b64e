"""A machine that has no nodes, or that cannot vote, decides nothing for the others."""

import signal
from unittest.mock import Mock

import pytest
from cluster.test_machines import deliver_five, lose, pairs_of
from cluster.test_takeover import UP, all_run, bring_up
from cluster.test_takeover_rules import Host, talk

from swapchain.cluster.clock.right_to_serve import uptime
from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.control.heartbeat import HostState
from swapchain.cluster.control.reservations import Reservations
from swapchain.cluster.host.leaving import Leaving
from swapchain.cluster.host.proposal import lost_and_absent

ANSWERS_ONLY_HEARTBEATS = """
import os, threading
from swapchain.cluster.host import control_server, takeover

def unless_mute(usual):
    def call(*arguments):
        if os.path.exists("mute-" + os.environ["SLURM_PROCID"]):
            threading.Event().wait()
        return usual(*arguments)
    return call

takeover.TakeoverService.vote = unless_mute(takeover.TakeoverService.vote)
control_server.records_of = unless_mute(control_server.records_of)
"""


def test_a_voter_that_answers_only_heartbeats_prevents_no_takeover(rig):
    rig.run_first(ANSWERS_ONLY_HEARTBEATS)
    fleet, _, a, b, lost, _ = bring_up(rig, 5)
    told = deliver_five(fleet.folder(lost), a, b, "precious")
    holder = Reservations(fleet.folder(lost), 5).by_rank[lost].mirror
    mute = min({*range(5)} - {lost, holder})
    (rig.path / f"mute-{mute}").touch()
    lose(fleet, lost, "whole", None)
    nodes = all_run(fleet, holder, but=[lost])
    assert mute not in (nodes[a]["machine"], nodes[b]["machine"])
    assert pairs_of(fleet, holder, b, a) == told


def test_a_signal_to_one_host_stops_no_other_while_only_a_spare_is_there(rig):
    rig.run_first(ANSWERS_ONLY_HEARTBEATS)  # so that the one that is away is not taken over meanwhile
    fleet, _, a, b, spare, signalled = bring_up(rig, 3)
    deliver_five(fleet.folder(spare), a, b, "so that it has a mirror")
    lose(fleet, spare, "whole", None)
    all_run(fleet, signalled, but=[spare])
    fleet.start(spare, *UP)
    all_run(fleet, signalled)
    away = 3 - spare - signalled
    (rig.path / f"mute-{spare}").touch()
    rig.signal_all(signal.SIGSTOP, SLURM_PROCID=str(away))
    fleet.hosts[signalled].terminate()
    assert "told to stop" in rig.finish(fleet.hosts[signalled], status=3)
    assert fleet.hosts[spare].poll() is None


@pytest.mark.parametrize("at_once", [False, True])
def test_down_waits_for_a_host_with_nodes_though_a_spare_answers_first(at_once):
    spare, worker = Mock(nodes=0, stuck=False), Mock(nodes=7, stuck=False)
    control = ControlClient.__new__(ControlClient)
    control.info, control._proved = Mock(machines=range(3)), True
    control.fetch_statuses = Mock(side_effect=[{0: spare}, {0: spare}, {0: spare, 1: worker}])
    control.ask = lambda rank, *_: f"the answer of {rank}".encode()
    assert control.close(at_once) == b"the answer of 1"


def one_is_lost(ailing, holder=2):
    """Of five machines, 1 is lost and 4 is a spare."""
    usual = {"mirrored": True, "silent": [1], "vouches": [1]}
    present = {rank: HostState("running", **usual, ailing=rank in ailing) for rank in (0, 2, 3, 4)}
    return lost_and_absent(present, [2, holder, 3, 0, 0], [0, 1, 2, 3], [0, 1, 2, 3])


@pytest.mark.parametrize(
    ("ailing", "absent"), [([], (1,)), ([4], (1, 4)), ([3], (1, 3)), ([0, 2, 3, 4], (1, 4))]
)
def test_a_machine_with_a_full_disk_inherits_nothing_while_another_can(ailing, absent):
    assert one_is_lost(ailing) == ((1,), absent)


def test_no_heir_stops_its_own_nodes_to_wait_for_the_mirror_on_such_a_spare():
    assert one_is_lost([], holder=4) and not one_is_lost([4], holder=4)


@pytest.mark.parametrize("other", ["has left", "is leaving alone", "waits"])
def test_a_signal_stops_the_cluster_only_while_the_others_wait_with_theirs(tmp_path, monkeypatch, other):
    """Machine 2 is a spare, and machine 0's last heartbeat is fresh when machine 1 gets SIGTERM."""
    wall = Mock(now=uptime())
    monkeypatch.setattr("swapchain.cluster.control.heartbeat.monotonic", lambda: 0.0)
    for module in ("control.heartbeat", "host.leaving"):
        monkeypatch.setattr(f"swapchain.cluster.{module}.uptime", lambda: wall.now)
    first, host, spare = hosts = [Host(tmp_path, rank) for rank in range(3)]
    for each in hosts:
        each.members.state.phase = "running"
        each.members._spare, each.members._time = True, Mock(origin=0)  # so none needs a clock
    first.members.state.leaving = True
    talk(first, host, wall)
    stop_run = Mock()
    leaving = Leaving(Mock(config=Mock(rank=1), spares={2}), host.members, stop_run)
    wall.now += 1
    leaving.terminate()
    talk(spare, host, wall)
    first.members.state.interrupted = other == "is leaving alone"
    if other != "has left":
        talk(first, host, wall)
    leaving.check()
    assert stop_run.called == (other == "waits")
