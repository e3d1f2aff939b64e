"""A switch's choice between pooled circuits and circuits that make their own tries.

Only the relay sees which pairs of sites compete for its links, so it chooses. It closes each circuit that is of the
wrong kind, and the abort's cause tells the sequencer which kind to book next. To close a circuit is always safe.
"""

from typing import Final

from mypy_extensions import i64

from swapchain.formats import records
from swapchain.planning.circuits.pooling import competing, crowds_rates
from swapchain.planning.circuits.switch_rehearsal import SitePair
from swapchain.protocol.circuit.role import CircuitRole
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import CLAIMING, NEVER, Timer

_RECALL: Final = 8  # base timeouts for which a pair of sites still counts, and for which an answer stands
_GROWTH: Final = 1.5  # of the crowd, for which the relay rehearses again sooner


class Crowd(Timer):
    """The pairs of sites whose circuits could be of either kind, and which have lately crossed this relay."""

    def __init__(self, context: NodeContext) -> None:
        super().__init__()
        self._context: Final = context
        self._recall: Final = _RECALL * context.network.base_timeout
        self._running: Final[list[CircuitRole]] = []
        self._counts_until: Final[dict[SitePair, int]] = {}  # of the pairs whose circuits have ended
        self._rehearsed = 0  # the size of the crowd that `_pools` is the answer for
        self._stands_until = -NEVER
        self._pools = False

    def join(self, now: i64, role: CircuitRole) -> None:
        if role.plan.switchable:
            self._running.append(role)
            self._context.runtime.set_late_timer(self, now, CLAIMING)

    def leave(self, now: i64, role: CircuitRole) -> None:
        """The longer a circuit has run, the longer its sites may take to book the next."""
        if role.plan.switchable:
            self._running.remove(role)
            self._counts_until[_sites(role)] = now + self._recall + now - role.start

    def on_timer(self, now: i64) -> None:
        for pair in [pair for pair, until in self._counts_until.items() if until < now]:
            del self._counts_until[pair]
        pairs = sorted({*self._counts_until, *[_sites(role) for role in self._running]})
        crowd = competing(pairs)
        if crowd and self._running and (now >= self._stands_until or len(crowd) >= _GROWTH * self._rehearsed):
            grade = self._running[-1].plan.grade
            unpooled, pooled = crowds_rates(self._context.network, self._context.me, pairs, grade)
            self._pools = pooled > unpooled
            self._rehearsed, self._stands_until = len(crowd), now + self._recall
        pooling = set(crowd if self._pools else [])
        for role in self._running.copy():
            if (pools := _sites(role) in pooling) != bool(role.pooled):
                role.fail(now, records.POOL if pools else records.STOP_POOLING)


def _sites(role: CircuitRole) -> SitePair:
    return role.plan.nodes[0], role.plan.nodes[-1]
