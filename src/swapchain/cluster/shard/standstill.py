"""Brings all shards to a stand at one simulated time, for a restart.

Each shard names the first time that it has not used, the census tells them the latest, and they go on to that.
"""

from typing import Final

from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.control.census import Stand
from swapchain.cluster.control.membership import Membership
from swapchain.cluster.shard_context import ShardContext
from swapchain.protocol.interfaces import NEVER

_PATIENCE: Final = 1.0  # wall seconds in which time gets no further, as when a client in lockstep holds it


class Standstill:
    def __init__(self, context: ShardContext, time: Timekeeper, membership: Membership) -> None:
        self._context, self._time, self._membership = context, time, membership
        self._at = NEVER
        self._reached, self._still = 0, AwakeClock()

    def next_stop(self) -> int:
        """The time before which the nodes must stay. It tells the leader once they are there."""
        context, own, map = self._context, self._membership.state, self._context.feed.map()
        if map.restart.stage == "answering" or not map.restart.ends(context.shard) or own.closing:
            self._at, context.report.stands_at = NEVER, None
            return NEVER
        at = max(self._time.unused() if self._at == NEVER else self._at, self._membership.most.at)
        reached = self._time.reached()
        if (at, reached) != (self._at, self._reached):
            self._at, self._reached, self._still = at, reached, AwakeClock()
        if own.stand.at != at:
            own.stand = Stand(at)
            self._membership.send_now()
        gives_up = self._still() > _PATIENCE * map.patience
        context.report.stands_at = at if reached >= at else 0 if gives_up else None
        return at
