"""A node's calendar: how many of its memories are booked in each coming slot of time.

It serves efficiency only. Safety rests on the memory pool alone. A chain starts on the edge of a slot.
"""

from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i32, i64, mypyc_attr

from swapchain.planning.network import Network
from swapchain.planning.timetables.stays import Stay

_FEWEST_SLOTS: Final = 1 << 10  # the ring buffer doubles whenever a booking lies beyond it
_MOST_SLOTS: Final = 1 << 22
_WHOLE: Final = 16  # memories are booked in sixteenths

Segment = tuple[i64, i64, i64]  # its first slot, its end slot, and the count that it books in each


def slot_of(network: Network) -> int:
    """A slot that is finer than the clocks would only cost time."""
    return network.on_tick(max(network.slot, network.clock_error // 2))


@final
@mypyc_attr(acyclic=True)
class MemoryDemand:
    """What a chain needs of one node, rounded outwards to whole slots, but never to more than the `most`."""

    def __init__(self, slot: int, stays: list[Stay], most: int = 1 << 20) -> None:
        self.emitters: MemoryDemand | None = None  # what it needs of those, if the node has few
        changes: dict[int, int] = {}
        for since, until, memories in stays:
            changes[since] = changes.get(since, 0) + round(memories * _WHOLE)
            changes[until] = changes.get(until, 0) - round(memories * _WHOLE)
        steps: dict[int, int] = {}
        for time, change in changes.items():
            edge = time // slot if change > 0 else time // slot + 1
            steps[edge] = steps.get(edge, 0) + change
        edges = sorted([edge for edge, step in steps.items() if step])
        segments: list[int] = []
        count = peak = 0
        for i in range(len(edges) - 1):
            count += steps[edges[i]]
            peak = max(peak, count)
            segments += [edges[i], edges[i + 1], min(count, most * _WHOLE)]
        # The segments do not overlap. Most chains have two, and those are kept in this object, to save a cache miss.
        self.segments: Final[i64] = len(segments) // 3
        segments += [0] * 6
        self._first: Final[Segment] = (segments[0], segments[1], segments[2])
        self._second: Final[Segment] = (segments[3], segments[4], segments[5])
        self._others: Final = vec[i64](segments[6:-6])
        self.surplus: i64 = max(peak - 2 * _WHOLE, 0)  # at its widest, beyond one memory for each link
        self.length: i64 = (edges[-1] - 1) * slot if edges else 0  # until its last slot
        self._one_throughout: MemoryDemand | None = None

    def one_throughout(self, slot: int) -> "MemoryDemand":
        """The demand for one memory, from the start for as long as this demand lasts."""
        if self._one_throughout is None:
            self._one_throughout = MemoryDemand(slot, [(0, self.length, 1.0)] if self.length else [])
        return self._one_throughout

    def segment(self, number: i64) -> Segment:
        if number < 2:
            return self._second if number else self._first
        at = 3 * (number - 2)
        return self._others[at], self._others[at + 1], self._others[at + 2]


def demand_of(network: Network, node: int, stays: list[Stay], emitter_stays: list[Stay]) -> MemoryDemand:
    demand = MemoryDemand(slot_of(network), stays)
    if emitter_stays:
        demand.emitters = MemoryDemand(slot_of(network), emitter_stays, network.emitters[node])
    return demand


@final
class Calendar:
    """A relay with eight or more keeps about a sixteenth of its memories unbooked, for extra tries and late rounds.

    A site overbooks by as much. Its bookings are rounded outwards, and what aborts give back comes too late to be used.
    A node with few `emitters` books them in a second calendar.
    """

    def __init__(self, memories: int, slot: int, relay: bool, site: bool = False, emitters: int = 0) -> None:
        self._emitters: Calendar | None = Calendar(emitters, slot, False) if emitters else None
        self.reach: i64 = min(_MOST_SLOTS * slot, 1 << 60)  # how far ahead it can go
        self._used: i64 = 0
        self._memories: i64 = memories * _WHOLE
        self._unbooked: i64 = memories // 8 * _WHOLE // 2 if relay else 0
        self._overbooked: i64 = memories // 16 * _WHOLE if site else 0
        self._leeway: i64 = memories * _WHOLE // 16
        self._slot: i64 = slot
        self._tolerance: i64 = memories // 8 * _WHOLE
        self._booked = vec[i32]([0] * _FEWEST_SLOTS)
        self._size: i64 = _FEWEST_SLOTS
        self._current: i64 = 0  # the ring buffer holds the slots from this one on

    def earliest(self, now: i64, demand: MemoryDemand, soonest: i64, urgent: bool) -> i64:
        """The first start, from `soonest` on, at which the demand fits. Beyond its reach, everything does.

        An `urgent` chain may overbook a little. Some of the chains before it will have aborted by then.
        """
        start = self._first_gap(now, demand, soonest, urgent)
        if self._emitters is not None and demand.emitters is not None:
            while (later := self._emitters.earliest(now, demand.emitters, start, False)) != start:
                start = self._first_gap(now, demand, later, urgent)
        return start

    def _first_gap(self, now: i64, demand: MemoryDemand, soonest: i64, urgent: bool) -> i64:
        self._advance_to(now // self._slot)
        start = (soonest + self._slot - 1) // self._slot
        # Wide bookings leave gaps enough by themselves.
        unbooked = max(self._unbooked - demand.surplus, 0) - (i64(0) if demand.surplus else self._overbooked)
        spare = unbooked - self._leeway if urgent else unbooked
        number: i64 = 0
        while number < demand.segments:
            first, end, count = demand.segment(number)
            full = self._last_full(start + first, start + end, count + spare)
            if full < 0:
                number += 1
            else:
                start, number = full + 1 - first, 0
        return start * self._slot

    def book(self, demand: MemoryDemand, start: i64, sign: i64 = 1) -> None:
        """Enter the demand or, with a negative sign, give back what is left of it."""
        slot = start // self._slot
        for number in range(demand.segments):
            first, end, count = demand.segment(number)
            self._add(slot + first, slot + end, sign * count)
        if self._emitters is not None and demand.emitters is not None:
            self._emitters._advance_to(self._current)  # noqa: SLF001
            self._emitters.book(demand.emitters, start, sign)

    def try_book(self, since: i64, until: i64) -> bool:
        """Book one more try, if there is room."""
        first, end = since // self._slot, until // self._slot + 1
        if self._last_full(first, end, _WHOLE) >= 0:
            return False
        if self._emitters is not None and not self._emitters.try_book(since, until):
            return False
        self._add(first, end, _WHOLE)
        return True

    def add_late(self, since: i64, until: i64, memories: i64) -> None:
        """Enter a late round's memories, so that extra tries keep out of their way."""
        self._add(since // self._slot, until // self._slot + 1, memories * _WHOLE)

    def bears_late(self, since: i64, until: i64, memories: i64, demand: MemoryDemand) -> bool:
        """A late round may overbook, but not far: chains that it leaves no memory would then run late too."""
        first, end = since // self._slot, until // self._slot + 1
        tolerance = self._tolerance + demand.surplus  # wide bookings are seldom all in use at once
        return self._last_full(first, end, memories * _WHOLE - tolerance) < 0

    def booked_share(self, since: i64, until: i64) -> float:
        """Of all the memory time between two times that are not past."""
        self._advance_to(since // self._slot)
        slots, booked = min((until - since) // self._slot + 1, self._size), 0.0
        for slot in range(self._current, self._current + slots):
            booked += float(self._booked[slot & self._size - 1])
        return booked / float(slots * self._memories)

    def unbooked(self, now: i64, until: i64) -> i64:
        """The whole memories that stay free of bookings for so long, and are not kept for extra tries."""
        self._advance_to(now // self._slot)
        most: i64 = 0
        for slot in range(self._current, min(until // self._slot + 1, self._current + self._size)):
            most = max(most, i64(self._booked[slot & self._size - 1]))
        return max(self._memories - self._unbooked - most, 0) // _WHOLE

    def used(self) -> int:
        """The memory time that was booked in all the slots that are past."""
        return int(self._used) * int(self._slot) // _WHOLE

    def _advance_to(self, current: i64) -> None:
        booked, mask = self._booked, self._size - 1
        for past in range(max(self._current, current - self._size), current):
            self._used += i64(booked[past & mask])
            booked[past & mask] = 0
        self._current = max(self._current, current)

    def _last_full(self, first: i64, end: i64, count: i64) -> i64:
        booked, mask, most = self._booked, self._size - 1, self._memories - count
        for slot in range(min(end, self._current + self._size) - 1, max(first, self._current) - 1, -1):
            if i64(booked[slot & mask]) > most:
                return slot
        return -1

    def _add(self, first: i64, end: i64, count: i64) -> None:
        while end > self._current + self._size and self._size < _MOST_SLOTS:
            self._grow()
        booked, mask, change = self._booked, self._size - 1, i32(count)
        for slot in range(max(first, self._current), min(end, self._current + self._size)):
            booked[slot & mask] = max(booked[slot & mask] + change, i32(0))

    def _grow(self) -> None:
        old, size = self._booked, self._size
        self._booked, self._size = vec[i32]([0] * (2 * size)), 2 * size
        for slot in range(self._current, self._current + size):
            self._booked[slot & 2 * size - 1] = old[slot & size - 1]
