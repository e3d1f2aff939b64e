"""How a node shares its memories among the circuits that are trying, and with chains.

Circuits book nothing. In the order of their ranks, each gets the least that it can use well, unless another node of
its route has no room for it. Those that run divide the rest by their weights. All nodes agree on the order, so the
first circuit has room along its whole route, and none can stall.

Chains keep what they have booked. A circuit whose turn is due enters its least memories in the calendar for a little
while ahead, so that further chains wait. journal/circuits-take-turns.md has the measurements.
"""

from typing import Final

from swapchain.knobs import K
from swapchain.protocol.circuit.role import CircuitRole, MemorySharing
from swapchain.protocol.context import NodeContext

_REMEMBERED: Final = 20  # base timeouts for which a chain's booking shows that the node serves chains
_MOST_CLAIMED: Final = K("CLAIM", 0.75)  # of a node's memories, which circuits keep from chains
_NOTICE: Final = K("NOTICE", 0.25)
_UNMET: Final = K("UNMET", 1)
_DUE: Final = K("DUE", 0)


class NodeSharing(MemorySharing):
    def __init__(self, context: NodeContext) -> None:
        super().__init__()
        self.crowding = 0.0  # so many circuits' worth of memories are wanted here in vain
        self._blocked = 0  # circuits that have no room here
        self._context: Final = context
        self._memories: Final[int] = context.network.memories[context.me]
        self._shares: Final[dict[CircuitRole, int]] = {}
        self._running: list[CircuitRole] = []  # by rank
        self._changed = False
        self._dividing = False
        self._spare = 0  # that chains have not booked
        self._claimed = 0  # in the calendar
        self._claimed_until = 0

    def join(self, now: int, role: CircuitRole) -> None:
        self._shares[role] = 0
        self._changed = True
        self.on_timer(now)

    def leave(self, now: int, role: CircuitRole) -> None:
        del self._shares[role]
        self._changed = True
        self.on_timer(now)

    def review(self, now: int) -> None:
        self._changed = True
        self._context.runtime.set_timer_by(self, now)

    def on_timer(self, now: int) -> None:
        """A circuit has changed, a chain has been booked, or time has moved on while chains come."""
        if self._dividing:  # an end has closed its circuit on being told its share
            self.review(now)
            return
        self._dividing = True
        changed, self._changed = self._changed, False
        if changed:
            self._admit(now)
        spare = self._unbooked(now)
        if changed or spare != self._spare:
            self._spare = spare
            self._divide(now)
        self._dividing = False

    def _admit(self, now: int) -> None:
        free, self._running, self._blocked = self._memories, [], 0
        for role in sorted(self._shares, key=lambda role: (role.rank, role.circuit)):
            role.set_room(now, role.plan.least <= free)
            if role.runs:
                self._running.append(role)
                free -= role.plan.least
            elif role.plan.least > free:
                self._blocked += 1

    def _unbooked(self, now: int) -> int:
        """The memories that chains leave. Also renews the circuits' claim, and arranges for the next look."""
        context, base_timeout = self._context, self._context.network.base_timeout
        context.chain_watcher = self if self._shares else None
        chains = bool(self._shares) and now <= context.last_chain + _REMEMBERED * base_timeout
        due = (
            sum([role.plan.least for role in self._running if role.rank <= now + _DUE * base_timeout])
            if chains
            else 0
        )
        claim = min(due, int(_MOST_CLAIMED * self._memories))
        if claim != self._claimed or (claim and now > self._claimed_until - base_timeout // 2):
            context.calendar.add(now, self._claimed_until, -self._claimed)
            self._claimed, self._claimed_until = claim, now + base_timeout
            context.calendar.add(now, self._claimed_until, claim)
        if not chains:
            return self._memories
        notice = int(base_timeout * _NOTICE)  # in which a circuit can give memories back
        context.runtime.set_timer_by(self, now + notice // 2)
        return context.calendar.unbooked(now, now + notice, claim)

    def _divide(self, now: int) -> None:
        shares, free = dict.fromkeys(self._shares, 0), self._spare
        for role in self._running:
            if role in shares and free >= len(role.sides):
                shares[role] = min(role.plan.least, free)
                free -= shares[role]
        hungry = [role for role in self._running if shares.get(role)]
        while hungry:
            role = min(hungry, key=lambda role: _claim(role, shares[role]))
            more = min(len(role.sides), role.plan.memories - shares[role])
            if 0 < more <= free:
                shares[role] += more
                free -= more
            else:
                hungry.remove(role)
        unmet = [1 - shares[role] / role.plan.memories for role in self._running if role in shares]
        self.crowding = self._blocked + _UNMET * sum(unmet)
        changed = [role for role in shares if shares[role] != self._shares[role]]
        changed.sort(key=lambda role: shares[role] > self._shares[role])  # those that give memories go first
        self._shares.update(shares)
        for role in changed:
            if role in self._shares:
                role.set_share(now, self._shares[role])


def _claim(role: CircuitRole, share: int) -> float:
    """The least is next. This is Sainte-Laguë's method."""
    return (share + len(role.sides) / 2) / role.plan.weight
