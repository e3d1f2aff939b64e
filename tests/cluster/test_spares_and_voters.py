"""A machine that has no nodes, or that cannot vote, decides nothing for the others."""

import signal

import pytest
from rigs.cluster.fleet import deliver_five, lose, pairs_of
from rigs.cluster.holders import holders_of
from rigs.cluster.rig import HOLDERS_STAY_UNTIL_LOST
from rigs.cluster.takeovers import UP, all_run, bring_up

ANSWERS_ONLY_HEARTBEATS = """
import os, threading
from swapchain.cluster.copies.holder import Holder
from swapchain.cluster.council.store import Store

def unless_mute(usual):
    def call(*arguments):
        if os.path.exists("mute-" + os.environ["SLURM_PROCID"]):
            threading.Event().wait()
        return usual(*arguments)
    return call

Store.save, Holder._tips = unless_mute(Store.save), unless_mute(Holder._tips)
"""


def test_a_voter_that_answers_only_heartbeats_prevents_no_takeover(rig):
    rig.run_first(HOLDERS_STAY_UNTIL_LOST)
    rig.run_first(ANSWERS_ONLY_HEARTBEATS)
    fleet, _, a, b, lost, _ = bring_up(rig, 5)
    told = deliver_five(fleet.folder(lost), a, b, "precious")
    mute, holder = holders_of(fleet, lost)
    (rig.path / f"mute-{mute}").touch()
    lose(fleet, lost, "whole", None)
    all_run(fleet, holder, but=[lost])
    assert pairs_of(fleet, holder, b, a) == told


def with_a_spare(rig):
    fleet, _, _, _, spare, other = bring_up(rig, 3)
    lose(fleet, spare, "whole", None)
    all_run(fleet, other, but=[spare])
    fleet.start(spare, *UP)
    all_run(fleet, other)
    return fleet, spare, other


def test_a_signal_to_one_host_stops_no_other_while_only_a_spare_is_there(rig):
    fleet, spare, signalled = with_a_spare(rig)
    rig.signal_all(signal.SIGSTOP, SLURM_PROCID=str(3 - spare - signalled))
    fleet.hosts[signalled].terminate()
    assert "told to stop" in rig.finish(fleet.hosts[signalled], status=3)
    assert fleet.hosts[spare].poll() is None


@pytest.mark.parametrize("options", [[], ["--now"]])
def test_down_at_a_spare_gives_the_summary_of_those_with_nodes(rig, options):
    fleet, spare, other = with_a_spare(rig)
    rig.do("down", fleet.folder(spare), *options, status=None)
    assert rig.summary(fleet.folder(spare))["delivered"] == rig.summary(fleet.folder(other))["delivered"] > 0
    rig.expect_no_processes()
