"""How a node shares its memories among the circuits that are trying.

They have what they have booked, and what nobody has booked until a chain books it. Each gets a memory for each link,
and the rest goes by their weights. Under `greedy` nothing is booked, and there may be too few to go round. Then those
that serve the oldest requests come first. All nodes agree on that order, so the oldest request's circuit has memories
all along its route.
"""

from typing import Final

from swapchain.protocol.circuit.role import CircuitRole, MemorySharing
from swapchain.protocol.context import NodeContext


class NodeSharing(MemorySharing):
    def __init__(self, context: NodeContext) -> None:
        super().__init__()
        self._context: Final = context
        self._shares: Final[dict[CircuitRole, int]] = {}
        self._spare = 0

    def join(self, now: int, role: CircuitRole) -> None:
        self._shares[role] = 0
        self._share(now, self._unbooked(now))

    def leave(self, now: int, role: CircuitRole) -> None:
        del self._shares[role]
        self._share(now, self._unbooked(now))

    def on_timer(self, now: int) -> None:
        """A chain has been booked, or time has moved on while chains come."""
        spare = self._unbooked(now)
        if spare != self._spare:
            self._share(now, spare)

    def _unbooked(self, now: int) -> int:
        """Also arranges for the next look."""
        context, calendar = self._context, self._context.circuit_calendar
        calendar.watcher = self if self._shares else None
        spare = context.network.memories[context.me] - sum([role.plan.booked for role in self._shares])
        if not self._shares or not calendar.serves_chains(now):
            return spare
        notice = context.network.base_timeout // 4  # in which a circuit can give memories back
        context.runtime.set_timer(self, now + notice // 2)
        return min(spare, context.calendar.unbooked(now, now + notice))

    def _share(self, now: int, spare: int) -> None:
        roles = sorted(self._shares, key=lambda role: (role.seniority, role.circuit))
        self._spare, free = spare, spare + sum([role.plan.booked for role in roles])
        shares, hungry = dict.fromkeys(roles, 0), roles.copy()
        while hungry:
            role = min(hungry, key=lambda role: _claim(role, shares[role]))
            more = min(
                len(role.sides) if shares[role] else role.plan.fewest, role.plan.memories - shares[role]
            )
            if 0 < more <= free or (role.plan.booked and not shares[role]):
                shares[role] += more
                free -= more
            else:
                hungry.remove(role)
        changed = [role for role in shares if shares[role] != self._shares[role]]
        changed.sort(key=lambda role: shares[role] > self._shares[role])  # those that give memories go first
        self._shares.update(shares)
        for role in changed:
            if role in self._shares:  # an end may have closed its circuit meanwhile
                role.set_share(now, self._shares[role])


def _claim(role: CircuitRole, share: int) -> float:
    """The least is next. This is Sainte-Laguë's method, after a first round for all."""
    if share < role.plan.booked:
        return share / role.plan.booked - 1
    return (share + len(role.sides) / 2) / role.plan.weight if share else 0.0
