"""A node's switch, which gives the pairs of its links to the pooled circuits that cross them.

Its rule only chooses among acts that are safe. It is shown no half that the other side claims, or may have faded.
"""

from typing import Final

from mypy_extensions import i64

from swapchain.noise import RouteNoise, weighed
from swapchain.planning.circuits.pooling import stock_of
from swapchain.planning.tries import MOST_TRIES
from swapchain.policies import fair_switch
from swapchain.policies.actions import Action, Discard, Wait
from swapchain.policies.switch_view import Claim, Demand, SwitchView
from swapchain.policies.view import Segment
from swapchain.protocol.circuit.link_pairs import LinkPairs, PooledSide
from swapchain.protocol.circuit.role import CircuitRole
from swapchain.protocol.circuit.side import Try
from swapchain.protocol.circuit.waits import Waits
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identities import stamp_of
from swapchain.protocol.interfaces import NEVER, Timer


class _Claimant:
    """What stands behind a `Demand`."""

    def __init__(self, role: CircuitRole, sides: list[PooledSide]) -> None:
        self.role: Final = role
        self.sides: Final = sides
        self.key: Final = role.plan.nodes[0], role.plan.nodes[-1], int(sides[0].port.neighbour)

    def room(self, now: i64) -> int:
        """It gets no more than its waiting pairs should take, so that the rest stay in stock."""
        role, room = self.role, MOST_TRIES
        for side in self.sides:
            side.claimed = [attempt for attempt in side.claimed if role.under_way_until(side, attempt) > now]
            room = min(room, role.wanted * side.pooling.link_pairs - len(side.claimed))
            room = min(room, MOST_TRIES - int(side.linked))
            if side.waits or not side.quota:
                room = min(room, int(side.quota - side.held))
        return 0 if role.closed else max(room, 0)

    def gains_room_at(self) -> int:
        times = [self.role.under_way_until(side, attempt) for side in self.sides for attempt in side.claimed]
        return min(times or [NEVER])


class NodeSwitch(Timer):
    def __init__(self, context: NodeContext) -> None:
        super().__init__()
        self.links: Final[dict[int, LinkPairs]] = {}  # by neighbour: those that have had a stock or a circuit
        self._context: Final = context
        self._claimants: list[_Claimant] = []
        self._served: Final[
            dict[tuple[int, int, int], int]
        ] = {}  # by a claimant's key, which outlasts circuits
        self._state: Final = context.new_state("switch")
        self._waits: Final = Waits(context.network.margin)
        for neighbour in context.network.spans[context.me] if context.network.has_stock else ():
            if stock_of(context.network, context.me, neighbour):
                self.link(neighbour)

    def link(self, neighbour: i64) -> LinkPairs:
        if neighbour not in self.links:
            self.links[neighbour] = LinkPairs(self._context, neighbour, self)
        return self.links[neighbour]

    def join(self, role: CircuitRole) -> None:
        if role.plan.pooling is None:
            return
        for side in role.pooled:
            side.link.join(side)
        own = [side for side in role.pooled if side.link.claims]
        together = bool(own) and not own[0].waits
        self._claimants += [_Claimant(role, own)] if together else [_Claimant(role, [side]) for side in own]

    def leave(self, role: CircuitRole) -> None:
        if role.plan.pooling is None:
            return
        for side in role.pooled:
            side.link.users.remove(side)
        self._claimants = [each for each in self._claimants if each.role is not role]

    def on_timer(self, now: i64) -> None:
        """Do as the rule says, until that leaves its view as it is."""
        due, changed = NEVER, True
        while changed:
            claimants = [each for each in self._claimants if each.role.wanted and each.sides[0].quota]
            links = list(dict.fromkeys([side.link for each in claimants for side in each.sides]))
            for link in links:
                link.drop_old(now)
            if not any([link.halves for link in links]):
                return
            view, own = self._view(now, claimants, links), self._context.own_switch
            full = [claimants[demand.key].gains_room_at() for demand in view.demands if not demand.room]
            due, changed = min(full or [NEVER]), False
            for action in fair_switch.switch(view) if own is None else own(view, self._state):
                if isinstance(action, Wait):
                    due = min(due, now + int(action.time))
                else:
                    changed = self._carry_out(now, action, claimants) or changed
        self._context.runtime.cancel(self)
        if due != NEVER:
            self._context.runtime.set_timer(self, self._waits.until(now, due))

    def _view(self, now: i64, claimants: list[_Claimant], links: list[LinkPairs]) -> SwitchView:
        names, demands = self._context.network.names, list[Demand]()
        for key, each in enumerate(claimants):
            role = each.role
            demands.append(
                Demand(
                    key, (names[each.key[0]], names[each.key[1]]),
                    tuple([names[side.port.neighbour] for side in each.sides]), role.wanted, each.room(now),
                    role.priority, role.plan.weight, max(now - stamp_of(role.seniority), 0),
                    now - self._served.get(each.key, 0), each.sides[0].pooling.pair_time,
                )
            )  # fmt: skip
        halves = {names[link.plan.port.neighbour]: self._segments(now, link) for link in links}
        return SwitchView(halves, demands, now, self._state.next_seed())

    def _segments(self, now: i64, link: LinkPairs) -> list[Segment]:
        if not link.halves:
            return []
        neighbour, segments = int(link.plan.port.neighbour), list[Segment]()
        noise: RouteNoise = self._context.network.route_noise((self._context.me, neighbour))
        for half in link.halves:
            age = now - int(half.loaded)
            fidelity = noise.fidelity(float(weighed(age, noise.ends)))
            segments.append(Segment(half.attempt, neighbour, 0, 1, age, age, fidelity))
        return segments

    def _carry_out(self, now: i64, action: Action, claimants: list[_Claimant]) -> bool:
        """False for an action whose halves or room an earlier one has used up."""
        if isinstance(action, Discard):
            link = self.links[action.segment.side]
            if (half := _chosen(link, (action.segment,))) is not None:
                link.discard(half)
                link.decide(now)
            return half is not None
        assert isinstance(action, Claim)
        claimant = claimants[action.demand.key]
        halves = [half for side in claimant.sides if (half := _chosen(side.link, action.halves)) is not None]
        if len(halves) < len(claimant.sides) or not claimant.room(now):
            return False
        for at, side in enumerate(claimant.sides):
            side.claim(now, halves[at])
        self._served[claimant.key] = now
        claimant.role.decide(now)
        return True


def _chosen(link: LinkPairs, named: tuple[Segment, ...]) -> Try | None:
    """The half that is named on this link, or else its oldest."""
    keys = [segment.key for segment in named if segment.side == link.plan.port.neighbour]
    return next((half for half in link.halves if not keys or half.attempt in keys), None)
