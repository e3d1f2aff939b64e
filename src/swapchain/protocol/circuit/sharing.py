"""How a node shares its memories among the circuits that are trying.

They have what they have booked, and what nobody has booked until a chain books it. Each gets a memory for each link,
and the rest goes by their weights. For those that have booked nothing there may be too few to go round. Then those
that serve the oldest requests come first. All nodes agree on that order, so the oldest request's circuit has memories
all along its route.

A pooled circuit's memories go to its links. Circuits whose claimed halves never wait share the first memory of each
link, so any number of them can cross it. A stock comes after all that the circuits' waiting pairs need.
"""

from math import inf
from typing import Final, final

from mypy_extensions import i64

from swapchain.protocol.circuit.crowd import Crowd
from swapchain.protocol.circuit.link_pairs import LinkPairs
from swapchain.protocol.circuit.role import CircuitRole, MemorySharing
from swapchain.protocol.circuit.switch import NodeSwitch
from swapchain.protocol.context import NodeContext


@final
class _Member:
    """A circuit that is trying."""

    def __init__(self, role: CircuitRole) -> None:
        self.role: Final = role
        self.share: i64 = 0  # or -1, once it has left
        self.offer: i64 = 0  # its share in the `_Division` that is being made
        self.claim = inf  # to more in that. The least is next, and an infinite one gets nothing
        self.booked: Final = role.plan.booked
        self.sides: Final[i64] = len(role.sides)
        self._weight: Final = role.plan.weight

    def claim_more(self) -> None:
        """This is Sainte-Laguë's method, after the bookings and a first round for all."""
        if self.offer < self.booked:
            self.claim = float(self.offer) / float(self.booked) - 1
        else:
            self.claim = (float(self.offer) + float(self.sides) / 2) / self._weight if self.offer else 0.0

    def is_senior_to(self, role: CircuitRole) -> bool:
        own = self.role
        return own.seniority < role.seniority or (
            own.seniority == role.seniority and own.circuit < role.circuit
        )


@final
class NodeSharing(MemorySharing):
    def __init__(self, context: NodeContext) -> None:
        super().__init__()
        self._context: Final = context
        self._members: Final[list[_Member]] = []  # in order of seniority
        self._booked: i64 = 0  # by all of them
        self._memories: Final[i64] = context.network.memories[context.me]
        self._notice: Final[i64] = (
            context.network.base_timeout // 4
        )  # in which a circuit can give memories back
        self._spare: i64 = -1
        self.switch: Final = NodeSwitch(context)
        self._crowd: Final = Crowd(context)
        self._stocked: Final = [link for link in self.switch.links.values() if link.stock]

    def fill_stocks(self) -> None:
        if self._stocked:
            self._context.runtime.set_timer(self, self._context.runtime.clock())

    def link(self, neighbour: i64) -> LinkPairs:
        return self.switch.link(neighbour)

    def join(self, now: i64, role: CircuitRole) -> None:
        self._members.insert(self._place_of(role), _Member(role))
        self._booked += role.plan.booked
        self.switch.join(role)
        self._crowd.join(now, role)
        self._share(now, self._unbooked(now))

    def leave(self, now: i64, role: CircuitRole) -> None:
        self._members.pop(self._place_of(role)).share = -1
        self._booked -= role.plan.booked
        self.switch.leave(role)
        self._crowd.leave(now, role)
        self._share(now, self._unbooked(now))

    def on_timer(self, now: i64) -> None:
        """A chain has been booked, or time has moved on while chains come."""
        spare = self._unbooked(now)
        if spare != self._spare:
            self._share(now, spare)

    def _place_of(self, role: CircuitRole) -> i64:
        place: i64 = 0
        while place < len(self._members) and self._members[place].is_senior_to(role):
            place += 1
        return place

    def _unbooked(self, now: i64) -> i64:
        """Also arranges for the next look."""
        context, calendar = self._context, self._context.circuit_calendar
        calendar.watcher = self if self._members or self._stocked else None
        spare = self._memories - self._booked
        if calendar.watcher is None or not calendar.serves_chains(now):
            return spare
        context.runtime.set_timer(self, now + self._notice // 2)
        return min(spare, context.calendar.unbooked(now, now + self._notice))

    def _share(self, now: i64, spare: i64) -> None:
        self._spare, division = spare, _Division(self._members, spare + self._booked)
        if self._stocked:
            division.give_circuits(True)
            division.give_stocks({link: link.stock for link in self._stocked})
        division.give_circuits(False)
        if self._stocked:
            division.give_stocks({link: link.restocking for link in self._stocked})
        # Those that give memories go first.
        changed = [member for member in self._members if member.offer < member.share]
        changed += [member for member in self._members if member.offer > member.share]
        for member in changed:
            member.share = member.offer
        if len(self.switch.links):
            division.apply_to_links(now, list(self.switch.links.values()))
        for member in changed:
            if member.share >= 0:  # an end may have closed its circuit meanwhile
                member.role.set_share(now, member.share)


@final
class _Division:
    """Hands out so many `free` memories, as the members' offers. They are in order of seniority."""

    def __init__(self, members: list[_Member], free: i64) -> None:
        self._members: Final = members
        self._free = free
        self._for_circuits: Final[dict[LinkPairs, int]] = {}
        self._for_stock: Final[dict[LinkPairs, int]] = {}  # the same memories serve both
        self._shared: Final[list[LinkPairs]] = []
        for member in members:
            member.offer = 0

    def give_circuits(self, only_needs: bool) -> None:
        for each in self._members:
            each.claim_more()
        while (member := self._next_in_turn()) is not None:
            plan = member.role.plan
            most = plan.memories
            if only_needs and plan.pooling is not None:
                most = min(most, max(i64(plan.pooling.pairs) * member.sides, plan.booked))
            more = min(member.sides if member.offer else plan.first_share, most - member.offer)
            if more > 0 and self._give(member, more):
                member.claim_more()
            else:
                member.claim = inf

    def give_stocks(self, most: dict[LinkPairs, int]) -> None:
        for level in range(1, max(most.values()) + 1):
            for link in most:
                if self._free > 0 and self._quota(link) < level <= most[link]:
                    self._for_stock[link] = level
                    self._free -= 1

    def apply_to_links(self, now: i64, links: list[LinkPairs]) -> None:
        """Those that give memories go first."""
        links.sort(key=lambda link: self._quota(link) >= link.quota)
        for link in links:
            link.quota = self._quota(link)
            link.decide(now)

    def _quota(self, link: LinkPairs) -> int:
        return max(self._for_circuits.get(link, 0), self._for_stock.get(link, 0))

    def _next_in_turn(self) -> _Member | None:
        first: _Member | None = None
        least = inf
        for member in self._members:
            if member.claim < least:
                first, least = member, member.claim
        return first

    def _give(self, member: _Member, more: i64) -> bool:
        if member.role.plan.pooling is None:
            return self._pay(member, more, more)
        role, share, quotas = member.role, member.offer, dict[LinkPairs, int]()
        shares_links = not share and role.plan.claims_to_swap
        for at, side in enumerate(role.pooled):
            added: int = role.quota_of(at, share + more) - role.quota_of(at, share)
            added -= int(shares_links and side.link in self._shared)
            quotas[side.link] = self._for_circuits.get(side.link, 0) + added
        if not self._pay(
            member, more, sum([max(quota - self._quota(link), 0) for link, quota in quotas.items()])
        ):
            return False
        self._for_circuits.update(quotas)
        self._shared.extend(quotas if shares_links else ())
        return True

    def _pay(self, member: _Member, more: i64, cost: i64) -> bool:
        """A circuit that has booked memories gets its first share even if that is not free."""
        if cost > max(self._free, i64(0)) and (member.offer or not member.booked):
            return False
        member.offer += more
        self._free -= cost
        return True
