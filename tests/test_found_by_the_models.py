"""Ledger bugs that turned up in writing and checking models/ledger.pml, replayed on the real code."""

from contextlib import closing

import pytest

from swapchain.audit.check import audit
from swapchain.formats.entries import Delivered
from swapchain.formats.scenario_model import Arrival, Ask, Fault, Link, Node, Scenario
from swapchain.sim.simulation import simulate
from swapchain.storage.store import Store, fold

NODES = (Node("a", True, 64), Node("b", True, 64), Node("relay", False, 64))
LINKS = (Link(0, 2, 2, 2, 1, 0.99), Link(2, 1, 2, 2, 1, 0.99))


def streams(folder, site):
    with closing(Store(folder.disk(site))) as store:
        return fold(store.frames())[1 - site]


@pytest.mark.parametrize("restored", [0, 1])
def test_a_backup_from_before_both_disks_were_lost_does_not_split_the_ledger(tmp_path, restored):
    """The backup's copy is of a stream that no longer exists. Its author took its length for an acknowledgement."""
    times = [0, 10, 20, 30, 40, 1000, 2000, 2010]
    arrivals = tuple(Arrival(Ask(end, 1 - end, deadline_ms=300), at) for at in times for end in (0, 1))
    faults = (
        Fault(600, "wipe", (0, 1), for_ms=10),
        Fault(1500, "rollback", (restored,), for_ms=10, to_ms=500),
    )
    folder = simulate(Scenario(NODES, LINKS, duration_ms=2100, arrivals=arrivals, faults=faults), tmp_path)
    assert streams(folder, 0) == streams(folder, 1)
    assert sum(isinstance(entry, Delivered) for entry in streams(folder, 0)[0]) == 6


def test_a_restarted_end_catches_up_with_a_peer_that_never_stops_writing(tmp_path):
    """Each update moved the target past what was on disk, until the backlog made the peer refuse requests."""
    arrivals = tuple(Arrival(Ask(0, 1), at) for at in range(1500))
    kill = Fault(100, "kill", (1,), for_ms=10)
    folder = simulate(Scenario(NODES, LINKS, duration_ms=1500, arrivals=arrivals, faults=(kill,)), tmp_path)
    summary = audit(folder)
    assert (summary.findings, summary.refused, summary.delivered) == ({}, 0, 1500)
