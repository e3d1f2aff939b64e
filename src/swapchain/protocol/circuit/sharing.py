"""How a node shares its memories among the circuits that are trying.

They have what they have booked, and what nobody has booked until a chain books it. Each gets a memory for each link,
and the rest goes by their weights. For those that have booked nothing there may be too few to go round. Then those
that serve the oldest requests come first. All nodes agree on that order, so the oldest request's circuit has memories
all along its route.

A pooled circuit's memories go to its links. Circuits whose claimed halves never wait share the first memory of each
link, so any number of them can cross it. A stock comes after all that the circuits' waiting pairs need.
"""

from typing import Final

from mypy_extensions import i64

from swapchain.protocol.circuit.crowd import Crowd
from swapchain.protocol.circuit.link_pairs import LinkPairs
from swapchain.protocol.circuit.role import CircuitRole, MemorySharing
from swapchain.protocol.circuit.switch import NodeSwitch
from swapchain.protocol.context import NodeContext


class NodeSharing(MemorySharing):
    def __init__(self, context: NodeContext) -> None:
        super().__init__()
        self._context: Final = context
        self._shares: Final[dict[CircuitRole, int]] = {}
        self._spare = -1
        self.switch: Final = NodeSwitch(context)
        self._crowd: Final = Crowd(context)
        self._stocked: Final = [link for link in self.switch.links.values() if link.stock]

    def fill_stocks(self) -> None:
        if self._stocked:
            self._context.runtime.set_timer(self, self._context.runtime.clock())

    def link(self, neighbour: int) -> LinkPairs:
        return self.switch.link(neighbour)

    def join(self, now: int, role: CircuitRole) -> None:
        self._shares[role] = 0
        self.switch.join(role)
        self._crowd.join(now, role)
        self._share(now, self._unbooked(now))

    def leave(self, now: int, role: CircuitRole) -> None:
        del self._shares[role]
        self.switch.leave(role)
        self._crowd.leave(now, role)
        self._share(now, self._unbooked(now))

    def on_timer(self, now: i64) -> None:
        """A chain has been booked, or time has moved on while chains come."""
        spare = self._unbooked(now)
        if spare != self._spare:
            self._share(now, spare)

    def _unbooked(self, now: int) -> int:
        """Also arranges for the next look."""
        context, calendar = self._context, self._context.circuit_calendar
        calendar.watcher = self if self._shares or self._stocked else None
        spare = context.network.memories[context.me] - sum([role.plan.booked for role in self._shares])
        if calendar.watcher is None or not calendar.serves_chains(now):
            return spare
        notice = context.network.base_timeout // 4  # in which a circuit can give memories back
        context.runtime.set_timer(self, now + notice // 2)
        return min(spare, context.calendar.unbooked(now, now + notice))

    def _share(self, now: int, spare: int) -> None:
        roles = sorted(self._shares, key=lambda role: (role.seniority, role.circuit))
        self._spare, division = spare, _Division(roles, spare + sum([role.plan.booked for role in roles]))
        if self._stocked:
            division.give_circuits(True)
            division.give_stocks({link: link.stock for link in self._stocked})
        division.give_circuits(False)
        division.give_stocks({link: link.restocking for link in self._stocked})
        shares, links = division.shares, list(self.switch.links.values())
        changed = [role for role in shares if shares[role] != self._shares[role]]
        changed.sort(key=lambda role: shares[role] > self._shares[role])  # those that give memories go first
        links.sort(key=lambda link: division.quota(link) >= link.quota)
        self._shares.update(shares)
        for link in links:
            link.quota = division.quota(link)
            link.decide(now)
        for role in changed:
            if role in self._shares:  # an end may have closed its circuit meanwhile
                role.set_share(now, self._shares[role])


class _Division:
    """Hands out so many `free` memories. The `roles` are in order of seniority."""

    def __init__(self, roles: list[CircuitRole], free: int) -> None:
        self.shares: Final = dict.fromkeys(roles, 0)
        self._free = free
        self._for_circuits: Final[dict[LinkPairs, int]] = {}
        self._for_stock: Final[dict[LinkPairs, int]] = {}  # the same memories serve both
        self._shared: Final[list[LinkPairs]] = []

    def quota(self, link: LinkPairs) -> int:
        return max(self._for_circuits.get(link, 0), self._for_stock.get(link, 0))

    def give_circuits(self, only_needs: bool) -> None:
        shares, hungry = self.shares, list(self.shares)
        while hungry:
            role = min(hungry, key=lambda role: _claim(role, shares[role]))
            plan, most = role.plan, role.plan.memories
            if only_needs and plan.pooling is not None:
                most = min(most, max(plan.pooling.pairs * len(role.sides), plan.booked))
            more = min(len(role.sides) if shares[role] else plan.first_share, most - shares[role])
            if more <= 0 or not self._give(role, more):
                hungry.remove(role)

    def give_stocks(self, most: dict[LinkPairs, int]) -> None:
        for level in range(1, max(most.values(), default=0) + 1):
            for link in most:
                if self._free > 0 and self.quota(link) < level <= most[link]:
                    self._for_stock[link] = level
                    self._free -= 1

    def _give(self, role: CircuitRole, more: int) -> bool:
        share, cost, quotas = self.shares[role], more, dict[LinkPairs, int]()
        shares_links = not share and role.plan.claims_to_swap
        if role.pooled:
            before, after = role.split(share), role.split(share + more)
            for at, side in enumerate(role.pooled):
                added = after[at] - before[at] - int(shares_links and side.link in self._shared)
                quotas[side.link] = self._for_circuits.get(side.link, 0) + added
            cost = sum([max(quota - self.quota(link), 0) for link, quota in quotas.items()])
        if cost > max(self._free, 0) and (share or not role.plan.booked):
            return False
        self.shares[role] += more
        self._free -= cost
        self._for_circuits.update(quotas)
        self._shared.extend(quotas if shares_links else ())
        return True


def _claim(role: CircuitRole, share: int) -> float:
    """The least is next. This is Sainte-Laguë's method, after the bookings and a first round for all."""
    if share < role.plan.booked:
        return share / role.plan.booked - 1
    return (share + len(role.sides) / 2) / role.plan.weight if share else 0.0
