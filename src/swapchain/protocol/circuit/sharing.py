"""How a node shares its memories among the circuits that are trying.

Each has what it has booked. What nobody has booked is dealt out among them, a memory for each link at a time, and is
taken back when a chain books it. Under `greedy` nothing is booked, and there may be too few to go round. Then those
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
        shares = {role: role.plan.booked for role in roles}
        self._spare, hungry = spare, roles
        while hungry:
            fed: list[CircuitRole] = []
            for role in hungry:
                more = min(len(role.sides), role.plan.memories - shares[role])
                if 0 < more <= spare:
                    shares[role] += more
                    spare -= more
                    fed.append(role)
            hungry = fed
        changed = [role for role in shares if shares[role] != self._shares[role]]
        changed.sort(key=lambda role: shares[role] > self._shares[role])  # those that give memories go first
        self._shares.update(shares)
        for role in changed:
            if role in self._shares:  # an end may have closed its circuit meanwhile
                role.set_share(now, self._shares[role])
