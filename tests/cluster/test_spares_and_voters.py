"""A machine that has no nodes decides nothing for the others."""

import signal

import pytest
from cluster.test_machines import lose
from cluster.test_takeover import UP, all_run, bring_up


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
