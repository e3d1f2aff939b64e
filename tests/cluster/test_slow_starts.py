"""A shard that still fetches and cuts its files sends no heartbeat, and must not be taken for lost."""

from queue import SimpleQueue
from types import SimpleNamespace as Fake

import pytest
from rigs.cluster.rig import HANG_TIMEOUT

from swapchain.cluster.control.census import ShardState
from swapchain.cluster.map import Map, Shard
from swapchain.cluster.shard.watchdog import watch_for_losses


@pytest.mark.parametrize(
    ("phase", "wait_s", "borne_s"),
    [("gathering", 60, 30), ("gathering", 240, 30), ("gathering", 30, 15), ("gathering", 5, 10), ("running", 60, 10)],
)  # fmt: skip
def test_a_shard_is_waited_for_longer_until_all_have_been_heard(phase, wait_s, borne_s):
    asked, events = [], SimpleQueue()
    context = Fake(config=Fake(name=str, join_timeout=wait_s), feed=Fake(map=Map))
    membership = Fake(state=ShardState(phase), silent_for=lambda s: asked.append(s) or [Shard(1, 1, (), 1)])
    watch_for_losses(context, membership, None, events.put)
    assert events.get(timeout=HANG_TIMEOUT).lost and asked == [borne_s]
