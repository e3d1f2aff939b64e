"""A machine that has no nodes, or that cannot vote, decides nothing for the others."""

import signal
from unittest.mock import Mock

import pytest
from cluster.test_machines import deliver_five, lose, pairs_of
from cluster.test_takeover import UP, all_run, bring_up

from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.control.reservations import Reservations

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
    control.info = Mock(machines=range(3))
    control.fetch_statuses = Mock(side_effect=[{0: spare}, {0: spare}, {0: spare, 1: worker}])
    control.ask = lambda rank, *_: f"the answer of {rank}".encode()
    assert control.close(at_once) == b"the answer of 1"
