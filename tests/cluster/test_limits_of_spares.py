"""What a cluster with a spare still gets wrong. Each test says what a user would want, and is expected to fail."""

from types import SimpleNamespace

import pytest

from swapchain.cluster.control.heartbeat import HostState
from swapchain.cluster.host.leaving import Leaving
from swapchain.cluster.host.proposal import lost_and_absent

pytestmark = pytest.mark.xfail(raises=AssertionError, strict=True)


def test_a_spare_with_a_full_disk_inherits_nothing():
    present = {rank: HostState("running", sure=True, silent=[1], ailing=rank == 4) for rank in (0, 2, 3, 4)}
    _, absent = lost_and_absent(present, [2, 2, 3, 0, 0], [0, 1, 2, 3], [])
    assert 4 in absent


def test_a_host_that_has_just_left_alone_does_not_stop_the_others_with_the_next():
    """Machine 0's last heartbeat is still fresh when machine 1 gets SIGTERM. Machine 2 is a spare."""
    present = {
        0: HostState("running", leaving=True, interrupted=True),
        1: HostState("running"),
        2: HostState("running"),
    }
    membership = SimpleNamespace(
        state=present[1],
        peers={0: None, 2: None},
        present=lambda: present,
        is_majority=lambda others: len(others) > 0,
    )
    stops = []
    context = SimpleNamespace(config=SimpleNamespace(rank=1), spares={2})
    leaving = Leaving(context, membership, lambda: stops.append("all"))
    leaving.terminate()
    leaving.check()
    assert stops == []
