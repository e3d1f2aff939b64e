"""The routes that serve one kind of request to one peer, and how crowded each has lately been."""

from math import exp
from typing import Final

from mypy_extensions import i64

from swapchain.formats.entries import CONFIRMED
from swapchain.planning import timetable
from swapchain.planning.plan import Plan
from swapchain.planning.planner import Need, Planner
from swapchain.planning.routes import Avoid, Path, Router, touches
from swapchain.planning.stays import chains_to_fill, least_spacing
from swapchain.protocol.kit import Kit
from swapchain.protocol.pricing import HeardPrices
from swapchain.protocol.row import Row, spare_loop
from swapchain.protocol.spares import with_spares

_LEARNING: Final = 0.3  # one decline may be bad luck, so a lane believes only this much of its hint
_REPRICE: Final = 4  # beats between two looks at the nodes' prices
_FIRST_REPLAN: Final = 16  # choices of a lane before a flow is planned again; then twice as many
_RAREST_REPLAN: Final = 256
_DRIFT: Final = 1.2  # a lane is planned again only once its cost has moved by this factor
_GAIN: Final = 0.97  # a new timetable must cost less than this share of the one that it replaces
_MORE_LANES: Final = 2  # than the first plans have
_FILL: Final = 1.2  # declines and retries make a chain take longer than its timetable says
_GREEDY_CHAINS: Final = 16  # a request may have so many under `greedy`, however small the nodes
_PRICE: Final = 30.0  # waiting that is worth as much as all of one node's memories for the same time
_HEAVY: Final = 0.15  # a flow that alone takes this share of a relay heeds prices by half
_HEAVY_PRICE: Final = 0.3  # of every node, to a flow that heeds none


class Lane:
    """One route. A node that declines a booking names a start that would do; the lane then books further ahead."""

    def __init__(self, kit: Kit, router: Router, plan: Plan) -> None:
        self.plan = plan
        self.lead = plan.lead
        self.usable_from = 0  # a node on it has restarted, and takes no chain that starts sooner
        self.price = 0.0  # as waiting: its memory time for a pair as good as its flow's first lane's
        self.cost = 0.0  # for the utility that it gives, at the nodes' prices
        self.planned_cost = 0.0  # when the planner last looked for a better timetable
        self.quickest: int = plan.lead + plan.table.hold + (0 if kit.network.greedy else plan.table.opens)
        # No route gives pairs faster than its share of a node's memories allows.
        self.least_gap = plan.cost_per_pair / len(plan.table.nodes)
        self._network = kit.network
        self._router = router
        self._wire = plan.wire
        self.table_id = 0  # the first chain that was booked with this `wire`, if any
        self._spares_wanted: bool = kit.network.scenario.protocol.second_route != "never"
        self._spares: tuple[Path, ...] = ()
        self._avoided: Avoid = frozenset()  # when they were found
        self._avoid: Avoid | None = None  # when they were last checked
        self.row: Final = Row(kit, plan.table)
        self._memory = 6.0 * kit.network.beat
        self._crowding = 0.0
        self._noted = 0
        self._gap = -1.0  # between chains that keep the fullest relay busy; found on first use
        self._busy_until = 0.0
        self._load = 0.0

    def wire(self, avoid: Avoid) -> bytes:
        """The timetable to send. Its second routes are found on first use, and again when they are out of date."""
        if avoid is not self._avoid and self._spares_wanted:
            if self._avoid is None or self._outdated(avoid):
                table = with_spares(self._network, self._router, self.plan.table, avoid)
                self._wire, self._spares, self._avoided = timetable.encode(table), table.spares, avoid
                self.table_id = 0
                self.row.spare_loop = spare_loop(table, False)
            self._avoid = avoid
        return self._wire

    def _outdated(self, avoid: Avoid) -> bool:
        """Whether a second route is broken, or a link that the second routes had to avoid works again."""
        return not avoid >= self._avoided or any([touches(spare, avoid) for spare in self._spares])

    def succeed(self, old: "Lane") -> None:
        """Take over from a lane on the same route."""
        self._crowding, self._noted = old._crowding, old._noted
        self.usable_from, self._busy_until = old.usable_from, old._busy_until

    def crowding(self, now: int) -> int:
        """How much further ahead than the soonest possible a booking should start, to judge by recent declines."""
        return int(self._crowding * exp((self._noted - now) / self._memory)) if self._crowding else 0

    def wait(self, now: int) -> int:
        """The crowding, and the time that the route's relays still need for this lane's own bookings."""
        return self.crowding(now) + max(int(self._busy_until) - now, 0)

    def on_booked(self, now: int, chains: int) -> None:
        """So many chains have been booked or, if the number is negative, declined."""
        if self._gap < 0:
            self._gap = least_spacing(self._network, self.row.nodes, self.plan.booked_times())
        self._busy_until = max(self._busy_until, float(now)) + chains * self._gap
        self._load += chains * self._gap

    def take_load(self) -> float:
        """For how long its bookings since the last call would fill its fullest relay."""
        load, self._load = self._load, 0.0
        return load

    def on_declined(self, now: int, wanted: int) -> None:
        """A booking would have been taken with this much crowding."""
        known = self.crowding(now)
        self._crowding, self._noted = known + _LEARNING * max(0, wanted - known), now


class Flow:
    def __init__(self, kit: Kit, planner: Planner, prices: HeardPrices, peer: int, need: Need) -> None:
        self.offer = planner.offer(kit.me, peer, need)
        self.reason = self.offer.reason  # why no route will do, or 0
        self._kit = kit
        self._planner = planner
        self._peer = peer
        self._prices: Final = prices
        self._repriced = 0
        self._reprice_at: i64 = 0
        self._choices: i64 = 0  # since it was last planned
        self._patience: i64 = _FIRST_REPLAN
        self.need = need
        self._most_chains = 0
        self.service = 0  # how long its pairs have lately taken, from their first booking
        self.usual = [Lane(kit, planner.router, plan) for plan in self.offer.plans]
        self._lanes = self.usual
        self._avoid: Avoid | None = None  # for which they were chosen

    def lanes(self, avoid: Avoid) -> list[Lane]:
        """The usual routes that are whole or, if none is, routes round the damage."""
        if avoid is not self._avoid:
            mended = self._avoid is not None and not avoid >= self._avoid
            self._avoid = avoid
            lanes = self._whole(self.usual, avoid) or ([] if mended else self._whole(self._lanes, avoid))
            if not lanes and self.usual:
                plans = self._planner.detour(self._kit.me, self._peer, self.need, avoid).plans
                lanes = [Lane(self._kit, self._planner.router, plan) for plan in plans]
            for lane in lanes:
                lane.price = lane.plan.cost_per_utility * lanes[0].plan.utility * _PRICE
            self._lanes, self._reprice_at = lanes, 0
        return self._lanes

    def most_chains(self) -> int:
        """Of one request at a time: enough to keep all its routes busy, so that more could only delay others."""
        if not self._most_chains:
            network, tables = self._kit.network, [plan.table for plan in self.offer.plans]
            if network.greedy:  # no calendar keeps its chains apart, so more would jam the smallest node
                self._most_chains = max(
                    min([network.memories[node] for node in tables[0].nodes]), _GREEDY_CHAINS
                )
            else:
                self._most_chains = int(_FILL * sum([chains_to_fill(network, table) for table in tables])) + 1
        return self._most_chains

    def choose(self, now: int, avoid: Avoid) -> Lane | None:
        """The lane that promises a pair soonest, counting what its memory time costs others, and its fidelity."""
        best: Lane | None = None
        least = 0.0
        if self.lanes(avoid) and now >= self._reprice_at and self._prices.any_heard:
            self._reprice_at = now + _REPRICE * self._kit.network.beat
            self._reprice(now, avoid)
        self._choices += 1
        for lane in self._lanes:
            price = max(lane.wait(now), lane.usable_from - lane.lead - now) + lane.price
            if best is None or price < least:
                best, least = lane, price
        return best

    def _reprice(self, now: int, avoid: Avoid) -> None:
        """A flow that fills relays by itself is the cause of their prices, and would only run from one to the next.

        So the heavier its own load, the more it goes by its lanes' waits.
        """
        load = sum([lane.take_load() for lane in self._lanes]) / max(now - self._repriced, 1)
        self._repriced = now
        best = self._lanes[0]
        for lane in self._lanes:
            lane.cost = lane.plan.cost_per_utility_at(self._prices)
            best = lane if lane.cost < best.cost else best
        steady = best.planned_cost / _DRIFT < best.cost < best.planned_cost * _DRIFT
        if self._choices >= self._patience and not steady and best in self.usual:
            self._replan(best, avoid)
        heed = 1 / (1 + (load / _HEAVY) ** 2)
        for lane in self._lanes:
            cost = heed * lane.cost + (1 - heed) * _HEAVY_PRICE * lane.plan.cost_per_utility
            lane.price = cost * self.offer.plans[0].utility * _PRICE

    def _replan(self, best: Lane, avoid: Avoid) -> None:
        self._choices, self._patience = 0, min(2 * self._patience, _RAREST_REPLAN)
        best.planned_cost = best.cost
        for plan in self._planner.replan(best.plan, self._prices, avoid):
            self._consider(plan, best.cost)
        self._lanes = self._whole(self.usual, avoid) or self._lanes

    def _consider(self, plan: Plan, cheapest: float) -> None:
        """A new plan replaces a dearer one on the same route, or adds a route. The first plans' routes all stay."""
        lanes, cost = self.usual, plan.cost_per_utility_at(self._prices)
        same = [lane for lane in lanes if lane.row.nodes == plan.table.nodes]
        if cost >= (_GAIN * same[0].cost if same else _DRIFT * cheapest):
            return
        new = Lane(self._kit, self._planner.router, plan)
        new.cost = new.planned_cost = cost
        if same:
            new.succeed(same[0])
            lanes[lanes.index(same[0])] = new
            return
        added = lanes[len(self.offer.plans) :]
        if len(added) >= _MORE_LANES:
            lanes.remove(max(added, key=lambda lane: lane.cost))
        lanes.append(new)

    def _whole(self, lanes: list[Lane], avoid: Avoid) -> list[Lane]:
        whole = [lane for lane in lanes if not touches(lane.row.nodes, avoid)]
        if not avoid or not whole or whole[0].row.grade != CONFIRMED:
            return whole
        # Confirms go round the damage too, and may then take longer than a timetable has to spare.
        router, me = self._planner.router, self._kit.me
        usual, now = router.round_trip(me, self._peer, frozenset()), router.round_trip(me, self._peer, avoid)
        return [lane for lane in whole if max(now[0] - usual[0], now[1] - usual[1]) <= lane.plan.slack]
