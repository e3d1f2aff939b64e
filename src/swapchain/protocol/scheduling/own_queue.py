"""Lets a researcher's own `queue` choose the request that gets a site's next pair, in place of the least turn."""

from operator import attrgetter
from typing import Final

from mypy_extensions import i64

from swapchain.policies.custom_queue import CustomQueue
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import Runtime
from swapchain.protocol.scheduling.fair_queue import FairQueue
from swapchain.protocol.scheduling.flow import Booking, Flow
from swapchain.protocol.scheduling.lane import Lane
from swapchain.protocol.scheduling.ready_pairs import ReadyPairs
from swapchain.protocol.scheduling.route_set import RouteSet
from swapchain.protocol.scheduling.seen import seen_job


class QueueRule:
    """One for all of a site's queues: that of its chains, and those of its circuits."""

    def __init__(self, context: NodeContext, rule: CustomQueue) -> None:
        self._context: Final = context
        self._rule: Final = rule
        self._state: Final = context.new_state("queue")

    def first(self, now: i64, bookings: list[Booking]) -> Booking:
        """Takes them in the built-in rule's order."""
        by_request: dict[int, Booking] = {}
        for booking in bookings:
            by_request.setdefault(booking.job.id, booking)
        firsts, context = list(by_request.values()), self._context
        waiting = [seen_job(booking.job, context.network.names, context.me) for booking in firsts]
        return firsts[self._rule.first(self._state, now, waiting)]


class OwnQueue(FairQueue):
    """A lane whose route is full is still held back, and a retry still goes first."""

    def __init__(self, rule: QueueRule, base_timeout: i64) -> None:
        super().__init__(base_timeout)
        self._rule: Final = rule
        self._chosen: Lane | None = None  # with the chosen booking first. It stands until the queue changes
        self._least = 0.0  # less than any turn

    def ready_pairs(self, runtime: Runtime) -> ReadyPairs:
        return OwnReadyPairs(self._rule, runtime)

    def most_chains(self, route_set: RouteSet, flow: Flow) -> i64:
        return route_set.most_waiting()

    def open(self, flow: Flow, window: i64, pressed: bool) -> None:
        super().open(flow, window, False)

    def push(self, booking: Booking) -> None:
        self._chosen = None
        super().push(booking)

    def take(self, now: i64, lane: Lane, booking: Booking, cost: float) -> None:
        self._chosen = None
        super().take(now, lane, booking, cost)

    def hold(self, lane: Lane, until: i64) -> None:
        self._chosen = None
        super().hold(lane, until)

    def _make_ready(self, lane: Lane) -> None:
        self._chosen = None
        super()._make_ready(lane)

    def _choose(self, now: i64) -> Lane:
        if self._chosen is None:
            lanes = sorted([lane for lane in self._lanes.values() if lane.ready], key=attrgetter("turn"))
            bookings = [booking for lane in lanes for booking in _in_turn(lane.all())]
            ended = [booking for booking in bookings if not booking.job.wants_pairs()]
            first = ended[0] if ended else self._rule.first(now, bookings)
            lane = self._chosen = self.lane(first.job.peer)
            lane.replace_all([first] + [booking for booking in lane.all() if booking is not first])
        self._least -= 1
        self._advance(self._chosen, self._least)
        return self._chosen


class OwnReadyPairs(ReadyPairs):
    def __init__(self, rule: QueueRule, runtime: Runtime) -> None:
        super().__init__()
        self._rule: Final = rule
        self._runtime: Final = runtime
        self._chosen: Booking | None = None  # it stands until the queue changes

    def push(self, booking: Booking) -> None:
        self._chosen = None
        self._add(booking)

    def first(self) -> Booking | None:
        if self._chosen is None or not self._chosen.job.wants_pairs():
            self.prune()
            bookings = _in_turn(self.all())
            self._chosen = self._rule.first(self._runtime.clock(), bookings) if bookings else None
        return self._chosen

    def take(self) -> None:
        for number in self._bookings.keys():  # noqa: SIM118
            if self._bookings[number] is self._chosen:
                self._remove(number)
        self._chosen = None

    def prune(self) -> None:
        for number in self._bookings.keys():  # noqa: SIM118
            if not self._bookings[number].job.wants_pairs():
                self._remove(number)


def _in_turn(bookings: list[Booking]) -> list[Booking]:
    return sorted(bookings, key=attrgetter("turn", "job.id"))
