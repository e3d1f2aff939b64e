"""The scheduler's record of an open request, and of each pair that it books for one."""

from typing import Final, cast, final

from librt.vecs import append, pop, vec
from mypy_extensions import i64

from swapchain.formats.entries import ID_NODES
from swapchain.planning.booking.route import Route
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identities import stamp_of
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.job import Job, Record
from swapchain.protocol.scheduling.route_set import RouteSet
from swapchain.protocol.scheduling.turns import TurnClock

_URGENT_TURNS: Final = -1e15  # before all others
_LONG_QUEUE: Final = 1024  # bookings


def spaced(period: i64, bookings: i64) -> i64:
    """The time between two looks through a whole queue. A long one costs no more in all than one of `_LONG_QUEUE`."""
    return period * (1 + bookings // _LONG_QUEUE)


@final
class Flow(Record):
    """A request's place in the fair queue, and its bookings. A site that does not book the request has none."""

    def __init__(self, job: Job, lane: "Bookings") -> None:
        self.job: Final = job
        self.lane: Final = lane  # its peer's
        self.route_set: RouteSet | None = None
        # Admission sets the next three. A light request has a far lower priority than the others of its peer. It also
        # stands for the light ones that wait for admission, and so has more weight than its own priority.
        self.weight = job.priority
        self.light = False
        self.pressing = False  # It was submitted here with far less time than the requests that it found.
        self.urgent = False
        self.counts = False  # Its priority is a part of its lane's weight.
        self.chains: i64 = 0  # that are queued, or booked and without a verdict
        self.window: i64 = 0  # the most chains that it may have at once, or 0 until it is in the queue
        self.turn = 0.0  # of its latest pair
        self.clock: TurnClock | None = None  # of the queue in which that pair had its turn
        self._booked: Booking | None = None  # Most requests have one booking at a time, and need no map.
        self._more_booked: IdentityMap[Booking] | None = None

    def add_booking(self, chain: i64, booking: "Booking") -> None:
        """Keep a chain's booking until the chain is settled."""
        booking.chain = chain
        if self._booked is None:
            self._booked = booking
            return
        if self._more_booked is None:
            self._more_booked = IdentityMap[Booking]()
        self._more_booked[chain] = booking

    def take_booking(self, chain: i64) -> "Booking | None":
        booking = self._booked
        if booking is not None and booking.chain == chain:
            self._booked = None
            return booking
        return None if self._more_booked is None else self._more_booked.pop(chain)

    def end(self) -> None:
        """Its request and its bookings refer to it, so none of them would ever be freed."""
        self.job.record = self._booked = self._more_booked = None


def flow_of(job: Job) -> Flow | None:
    """A request has one until it has its outcome."""
    return cast("Flow | None", job.record)


def flows_of(jobs: list[Job]) -> list[Flow]:
    return [flow for job in jobs if (flow := flow_of(job)) is not None]


class Booking:
    """One wanted chain, or one pair of a circuit: first in the queue, then on its way."""

    def __init__(self, flow: Flow, route_set: RouteSet, queued: i64) -> None:
        self.flow = flow
        self.route_set: Final = route_set
        self.queued = queued
        self.turn = 0.0
        self.clock: TurnClock | None = None  # of the queue in which it has its turn
        self.front = 0.0  # of that clock, when it left the queue
        self.first_booked: i64 = NEVER
        self.urgent = False
        self.skips_lanes = False  # It goes before all lanes, and takes a start however far ahead that is.
        self.delay: i64 = 0  # how much later the last decline asked it to start
        self.route_state: Route | None = None
        self.soonest: i64 = 0  # the start that it would have had in an empty network
        self.start: i64 = 0
        self.chain: i64 = 0
        self.declines: i64 = 0  # in a row
        self.not_before: i64 = 0

    @property
    def job(self) -> Job:
        return self.flow.job

    def take_turn(self, clock: TurnClock) -> None:
        """It joins a queue. If it has been in that one before, it keeps its turn."""
        flow, job = self.flow, self.job
        if flow.urgent:
            self.turn = _URGENT_TURNS + float(job.deadline)
        elif clock is not self.clock:
            start = flow.turn if clock is flow.clock else clock.first_turn(stamp_of(job.id), job.priority)
            step = self.route_set.usual_route.pair_cost / flow.weight
            self.turn = flow.turn = clock.next_turn(start, step, job.pairs)
            self.clock = flow.clock = clock

    def on_served(self) -> None:
        """It has left its queue as the first."""
        if self.clock is not None:
            self.front = self.clock.serve(self.turn)

    def on_delivered(self, now: i64) -> None:
        """A request that could not use its share cannot save it up."""
        flow, job, route = self.flow, self.job, self.route_set.usual_route
        if self.clock is not None and self.clock is flow.clock:
            flow.turn = max(flow.turn, self.front)
            self.clock.on_delivered(now, self.front, route.lead + route.takes)
            if job.delivered == job.pairs > 1:
                self.clock.on_completed(now, flow.turn, job.priority, route.lead + route.takes)

    def before(self, other: "Booking") -> bool:
        return self.turn < other.turn or (self.turn == other.turn and self.job.id < other.job.id)

    def wanted(self, now: i64) -> bool:
        return self.job.wants_pairs()

    def fit(self, route: Route) -> None:
        """It is about to be placed on this route."""

    def earliest(self, context: NodeContext, now: i64, route: Route, soonest: i64, urgent: bool) -> i64:
        """The first start, from `soonest` on, at which it fits into this site's calendar."""
        return context.earliest(now, route.demand, soonest, urgent, False)

    def since(self) -> i64:
        """Orders bookings as identities do: by when their pairs were first waited for."""
        return max(self.queued, 0) * ID_NODES if self.job.delivered else self.job.id


class Bookings:
    """A binary heap, with the least turn first, and of equal turns the one that was made first.

    Most hold one booking at a time, so the root is a field and only the others are in an array.
    """

    def __init__(self) -> None:
        self.first: Booking | None = None
        self._others = vec[Booking]()

    def all(self) -> list[Booking]:
        """In the heap's order."""
        return [] if self.first is None else [self.first] + list(self._others)  # noqa: RUF005 - `*` is slow

    def replace_all(self, bookings: list[Booking]) -> None:
        """They are taken to be in a heap's order."""
        self.first, self._others = bookings[0] if bookings else None, vec[Booking](bookings[1:])

    def push(self, booking: Booking) -> None:
        first = self.first
        if first is None:
            self.first = booking
            return
        at: i64 = len(self._others)
        others = self._others = append(self._others, booking)
        while at > 1 and booking.before(others[parent := (at >> 1) - 1]):
            others[at], at = others[parent], parent
        if at <= 1 and booking.before(first):
            self.first, booking = booking, first
        others[at] = booking

    def pop(self) -> None:
        if not len(self._others):
            self.first = None
            return
        others, last = pop(self._others)
        self._others = others
        at: i64 = -1  # the root
        while (child := 2 * at + 2) < len(others):
            if child + 1 < len(others) and others[child + 1].before(others[child]):
                child += 1
            if last.before(others[child]):
                break
            self._put(at, others[child])
            at = child
        self._put(at, last)

    def _put(self, at: i64, booking: Booking) -> None:
        if at < 0:
            self.first = booking
        else:
            self._others[at] = booking
