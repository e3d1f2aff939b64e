"""Plays a circuit's table through with drawn tries, swaps and clocks, to see what it really gives.

A formula cannot tell whether segments meet in time where little is to spare, because that depends on how the links'
ticks fall. The rehearsal has no ledger, booking or lost message, and it takes every pair to be wanted.

Link i has the sides 2i, at its left node, and 2i + 1. A side's halves look along the link.
"""

from math import exp, log
from typing import Final, final

from librt.vecs import append, pop, vec
from mypy_extensions import i64, mypyc_attr

from swapchain.formats.entries import CONFIRMED, MEASURED
from swapchain.noise import unweighed, weighed
from swapchain.planning.circuits.limits import Limits
from swapchain.planning.circuits.pooling import claimer, claims_to_swap
from swapchain.planning.circuits.table import CircuitTable
from swapchain.planning.draws import Draws
from swapchain.planning.emitters import RehearsedEmitters
from swapchain.planning.heap import Heap
from swapchain.planning.network import DirectedLink, Network

_TICK: Final = 0
_HERALD: Final = 1
_RESULT: Final = 2
_LOST: Final = 3
_DUE: Final = 4
_UNLOAD: Final = 5
_NO_LEASE: Final = 1 << 60

# Events of one instant come in this order, as fractions of a microsecond.
_BEFORE_TICKS: Final = 0.0
_AT_TICKS: Final = 0.25
_AFTER_TICKS: Final = 0.5  # messages that were sent in that instant, and what they cause


@final
@mypyc_attr(acyclic=True)
class _Segment:
    """What a node knows of the segment that one of its halves ends."""

    def __init__(self, far: i64, loaded: int) -> None:
        self.far = far
        self.far_loaded = loaded
        self.oldest = loaded
        self.stored = 0  # by the halves that were swapped or measured
        self.expiry = _NO_LEASE  # of the far end's lease
        self.at_first = 0  # by when the ends can have heard of all its swaps
        self.at_last = 0


@final
@mypyc_attr(acyclic=True)
class _Half:
    """Halves name each other by number, so that they make no cycle. A link's two differ only in the lowest bit."""

    def __init__(self, number: i64, side: i64, loaded: int, far: i64) -> None:
        self.number: Final = number
        self.side: Final = side
        self.loaded: Final = loaded
        self.known = _Segment(far, loaded)
        self.joined: i64 = -1  # what it was swapped with
        self.swapped = 0  # when that swap ends
        self.lease: _Segment | None = None  # at an end
        self.heard = False  # of its herald or, if the other side claims it, of that
        self.held = False
        self.in_memory = True
        self.due = 0  # when it is given up


@final
@mypyc_attr(acyclic=True)
class _Event:
    def __init__(
        self, time: int, stage: float, kind: i64, side: i64, half: _Half | None, segment: _Segment | None
    ) -> None:
        self.time: Final = time
        self.stage: Final = stage
        self.kind: Final = kind
        self.side: Final = side
        self.half: Final = half
        self.segment: Final = segment


def _without(halves: vec[_Half], gone: _Half) -> vec[_Half]:
    """The others keep their order."""
    kept: i64 = 0
    for half in halves:
        if half is not gone:
            halves[kept] = half
            kept += 1
    return pop(halves)[0]


@final
class Rehearsal:
    """`in_turn` says that a link tries only once the segment before it is there. Each `take` has its own draws."""

    def __init__(self, network: Network, table: CircuitTable, in_turn: bool, take: int) -> None:
        self.pairs = 0
        self.werners = 0.0  # of the pairs, added up
        self.now = 0
        self.events = 0
        self._network: Final = network
        self._table: Final = table
        self._in_turn: Final = in_turn
        self._draws: Final = Draws(take)
        self._hops: Final[i64] = len(table.links)
        self._measured: Final[bool] = table.grade == MEASURED
        spans = network.along(table.nodes)
        self._spans: Final = vec[DirectedLink](spans)
        self._limits: Final = vec[Limits](
            [Limits(network, table, place) for place in range(len(table.nodes))]
        )
        self._noise: Final = self._limits[0].noise
        self._periods: Final[list[int]] = [link.period for link in table.links]
        self._emitters: Final = RehearsedEmitters(network, table.nodes, self._periods)
        self._starts: Final[list[int]] = [link.start for link in table.links]
        self._widths: Final = vec[i64]([link.width for link in table.links])
        # By side: how far a relay's segment must reach before it is swapped.
        self._reaches: Final = vec[i64]([far for reach in table.reaches for far in reach][1:])
        self._swap_chances: Final = vec[float]([network.noise[node].swap_success for node in table.nodes])
        self._cutoff: Final[int] = table.cutoff
        self._lending: Final[i64] = table.lending
        self._contested: Final = [
            self._emitters.is_contested(i, span.gain * table.links[i].width) for i, span in enumerate(spans)
        ]
        self._quotas: Final = vec[i64]([each for link in table.links for each in (link.left, link.right)])
        sides = range(2 * len(table.links))
        self._borrowed: Final = vec[i64]([0 for _ in sides])
        self._busy: Final = vec[i64]([0 for _ in sides])  # memories that are loaded
        self._held: Final = vec[vec[_Half]]([vec[_Half]() for _ in sides])
        self._halves = vec[_Half]()
        self._ticking: Final = vec[bool]([False for _ in table.links])
        self._delays: Final[list[int]] = []  # of a message from each side, by the two nodes' clocks
        clocks = [int((2 * self._draws.next() - 1) * network.clock_error) for _ in table.nodes]
        for i, span in enumerate(spans):
            ahead = max(min(clocks[i + 1] - clocks[i], span.back), -span.out)
            self._delays.append(span.out + network.jitter // 2 + ahead)
            self._delays.append(span.back + network.jitter // 2 - ahead)
        nodes, pooling = table.nodes, table.pooling
        # By side: whether it hears of a pair only from the other's claim.
        self._follows: Final = [
            pooling is not None
            and claimer(network, nodes[side // 2], nodes[side // 2 + 1]) != nodes[(side + 1) // 2]
            for side in sides
        ]
        self._claims_to_swap: Final = pooling is not None and claims_to_swap(network, nodes)
        self._longest: Final[int] = (
            pooling.longest if pooling is not None and self._claims_to_swap else _NO_LEASE
        )
        self._stage = _BEFORE_TICKS
        self._order: Final = Heap()
        self._coming = vec[_Event | None]()  # by number, until they have happened
        for link in range(self._hops):
            self._wake(link)

    def play(self, pairs: int, most_events: int) -> None:
        """Go on until there are so many pairs, or so many events."""
        while self.pairs < pairs and self.events < most_events and self._order.size:
            number = self._order.pop()
            event, self._coming[number] = self._coming[number], None
            assert event is not None
            self.now, self._stage, half = event.time, event.stage, event.half
            self.events += 1
            if half is not None and not half.heard and (event.kind == _HERALD or self._follows[half.side]):
                self._on_herald(half)
            if event.kind == _TICK:
                self._tick(event.side // 2)
            elif half is None:
                self._unload(event.side)
            elif event.segment is not None:
                self._on_result(half, event.segment)
            elif event.kind == _LOST:
                self._on_lost(half)
            elif event.kind == _DUE and half.held and half.due == self.now:
                self._give_up(half)

    def finish_instant(self) -> None:
        """Many pairs can come in one instant. A rate that counted only some of them would be wrong."""
        while self._order.size and (event := self._coming[self._order.first()]) and event.time == self.now:
            self.play(self.pairs + 1, self.events + 1)

    def _at(self, time: int, kind: i64, side: i64, half: _Half | None, segment: _Segment | None) -> None:
        stage = _AT_TICKS if kind == _TICK else _BEFORE_TICKS
        if time == self.now and kind != _TICK:
            stage = self._stage if kind == _DUE else _AFTER_TICKS
        self._order.push(float(time) + stage, len(self._coming))
        self._coming = append(self._coming, _Event(time, stage, kind, side, half, segment))

    def _send(self, half: _Half, kind: i64, segment: _Segment | None) -> None:
        self._at(
            max(self.now, half.swapped) + self._delays[half.side],
            kind,
            half.side ^ 1,
            self._halves[half.number ^ 1],
            segment,
        )

    def _slots(self, side: i64) -> i64:
        """On how many the side can try."""
        if self._in_turn and side and side % 2 == 0 and not self._waits_for_link(side):
            return 0
        return min(self._quotas[side] + self._borrowed[side] - self._busy[side], self._widths[side // 2])

    def _waits_for_link(self, side: i64) -> bool:
        return any([half.known.far == 0 for half in self._held[side - 1]])

    def _wake(self, link: i64) -> None:
        """Sleep until the next tick at which one of the link's slots works, unless its emitters are contested."""
        if not self._ticking[link] and min(self._slots(2 * link), self._slots(2 * link + 1)) > 0:
            self._ticking[link] = True
            start, period = self._starts[link], self._periods[link]
            failed = int(
                min(-log(self._draws.next()) / self._spans[link].gain / float(self._widths[link]), 1e12)
            )
            failed = 0 if self._contested[link] else failed
            passed = self.now - int(self._stage == _BEFORE_TICKS)  # the last time whose tick is over
            ticks = max((passed - start) // period + 1, 0) + failed
            self._at(start + ticks * period, _TICK, 2 * link, None, None)

    def _tries(self, side: i64) -> i64:
        rival: i64 = self._emitters.rival(side)
        if rival < 0:
            return self._slots(side)
        surplus = len(self._held[side]) - len(self._held[rival])
        return self._emitters.take(self.now, side, self._slots(side), self._slots(rival), surplus)

    def _tick(self, link: i64) -> None:
        left, right, gain = self._tries(2 * link), self._tries(2 * link + 1), self._spans[link].gain
        some = 1.0 if self._contested[link] else 1 - exp(-gain * float(self._widths[link]))
        slot: i64 = int(min(-log(1 - self._draws.next() * some) / gain, 1e12))
        while slot < max(left, right):
            if slot < min(left, right):
                for side in range(2 * link, 2 * link + 2):
                    half = _Half(len(self._halves), side, self.now, link + 1 - side % 2)
                    self._halves = append(self._halves, half)
                for number in range(len(self._halves) - 2, len(self._halves)):
                    half = self._halves[number]
                    self._busy[half.side] += 1
                    if not self._follows[half.side ^ 1]:
                        known = self.now + max(self._delays[half.side], self._spans[link].try_time)
                        self._at(known, _HERALD, half.side ^ 1, self._halves[half.number ^ 1], None)
            else:  # it waits in vain for a herald
                side = 2 * link if slot < left else 2 * link + 1
                if (wait := self._delays[side ^ 1]) > self._periods[link]:
                    self._busy[side] += 1
                    self._at(self.now + wait, _UNLOAD, side, None, None)
            slot += 1 + int(min(-log(self._draws.next()) / gain, 1e12))
        self._ticking[link] = False
        self._wake(link)

    def _unload(self, side: i64) -> None:
        self._busy[side] -= 1
        self._wake(side // 2)

    def _is_end(self, side: i64) -> bool:
        return side == 0 or side == 2 * self._hops - 1

    def _on_herald(self, half: _Half) -> None:
        half.heard = half.held = True
        if self._follows[half.side ^ 1] and not self._claims_to_swap:
            self._send(half, _HERALD, None)
        place = (half.side + 1) // 2
        if not self._is_end(half.side):
            self._held[half.side] = append(self._held[half.side], half)
            self._set_due(half)
            self._act(place)
            return
        limits, lease = self._limits[place], _Segment(place, half.loaded)
        lease.at_first, lease.at_last = self.now + limits.to_sequencer, self.now + limits.to_follower
        if self._measured:
            lease.stored, lease.expiry = self._weighed(half, self.now - half.loaded), _NO_LEASE - 1
            half.in_memory = False
            self._unload(half.side)
        else:
            lease.expiry = half.loaded + limits.longest_lease
            half.due = max(lease.expiry + self._network.clock_error, self.now)
            self._at(half.due, _DUE, half.side, half, None)
        half.lease = lease
        self._send(half, _RESULT, lease)

    def _on_result(self, half: _Half, segment: _Segment) -> None:
        half.known = segment
        if half.joined >= 0:
            self._pass_on(half, self._halves[half.joined])
        elif half.held and half.lease is None:
            self._set_due(half)
            self._act((half.side + 1) // 2)
        elif half.held and half.lease is not None and segment.expiry != _NO_LEASE:
            self._commit(half, half.lease, segment)

    def _on_lost(self, half: _Half) -> None:
        if half.joined >= 0:
            other = self._halves[half.joined]
            half.joined = other.joined = -1
            self._send(other, _LOST, None)
        elif half.held:
            self._free(half)
            self._act((half.side + 1) // 2)

    def _give_up(self, half: _Half) -> None:
        if half.lease is None:
            self._send(half, _LOST, None)
        self._free(half)
        self._act((half.side + 1) // 2)

    def _free(self, half: _Half) -> None:
        half.held = False
        if half.lease is None:
            self._held[half.side] = _without(self._held[half.side], half)
        if half.in_memory:
            self._unload(half.side)

    def _set_due(self, half: _Half) -> None:
        """A relay keeps a half until the cut-off, unless it could fade or no pair could come of it in time."""
        limits, known = self._limits[(half.side + 1) // 2], half.known
        at_end = known.far == 0 or known.far == self._hops
        spare, far = limits.most_stored - known.stored, -1 if at_end and self._measured else known.far
        last = min(
            known.oldest + self._cutoff,
            half.loaded + min(limits.lifetime - limits.swap_time - 1, self._longest),
        )
        last = min(
            last,
            self._noise.last_use(spare, (half.side + 1) // 2, half.loaded, far, known.far_loaded)
            - limits.swap_time,
        )
        if at_end and not self._measured:
            last = min(last, known.far_loaded + limits.longest_lease - limits.notice)
        if half.due != last + 1:
            half.due = last + 1
            if last >= self.now:
                self._at(half.due, _DUE, half.side, half, None)
        if last < self.now:
            self._send(half, _LOST, None)
            self._free(half)

    def _act(self, place: i64) -> None:
        if place == 0 or place == self._hops:
            return
        left, right = 2 * place - 1, 2 * place
        while (first := self._oldest_ready(left)) and (second := self._oldest_ready(right)):
            self._swap(first, second)
        if self._lending:
            more: i64 = len(self._held[left]) - len(self._held[right])
            fuller, other = (left, right) if more > 0 else (right, left)
            lent = min(
                min(self._lending, 2 * max(more, -more)), self._quotas[fuller] - len(self._held[fuller])
            )
            self._borrowed[fuller], self._borrowed[other] = -lent, lent
            self._wake(place - 1)
        self._wake(place)

    def _oldest_ready(self, side: i64) -> _Half | None:
        reach = self._reaches[side]
        for half in self._held[side]:
            if half.known.far <= reach if side % 2 else half.known.far >= reach:
                return half
        return None

    def _swap(self, left: _Half, right: _Half) -> None:
        worked = self._draws.next() < self._swap_chances[right.side // 2]
        left.swapped = right.swapped = self.now + self._limits[right.side // 2].swap_time
        for half in vec[_Half]([left, right]):
            other = right if half is left else left
            if half.swapped > self.now:
                half.in_memory = False
                self._at(half.swapped, _UNLOAD, half.side, None, None)
            self._free(half)
            if worked:
                half.joined = other.number
                self._pass_on(half, other)
            else:
                self._send(half, _LOST, None)

    def _pass_on(self, half: _Half, other: _Half) -> None:
        known, limits = half.known, self._limits[(half.side + 1) // 2]
        longer = _Segment(known.far, known.far_loaded)
        longer.oldest, longer.expiry = min(known.oldest, other.loaded), known.expiry
        longer.stored = known.stored + self._weighed(half, 2 * half.swapped - half.loaded - other.loaded)
        longer.at_first = max(known.at_first, half.swapped + limits.to_sequencer)
        longer.at_last = max(known.at_last, half.swapped + limits.to_follower)
        self._send(other, _RESULT, longer)

    def _weighed(self, half: _Half, time: int) -> int:
        return weighed(time, self._noise.weights[(half.side + 1) // 2])

    def _commit(self, half: _Half, own: _Segment, far: _Segment) -> None:
        """An end has both leases. If they are in time, its client uses the pair as soon as it opens."""
        table, limits, error = self._table, self._limits[0], self._network.clock_error
        at_first, at_last = max(own.at_first, far.at_first), max(own.at_last, far.at_last)
        stored, in_time, used = own.stored + far.stored, True, self.now
        if not self._measured:
            first, last = (far, own) if half.side else (own, far)
            stored += self._noise.ends_loaded(first.far_loaded, last.far_loaded)
            clean = unweighed(limits.most_stored - stored, self._noise.ends)
            expiry = min(min(own.expiry, far.expiry), clean - 2 * error - 1)
            latest = expiry - limits.hold - 3 * error  # for the opening
            confirmed = (at_last + table.confirms[1], at_first + table.confirms[0])
            if table.grade == CONFIRMED:
                at_first, at_last = max(at_first, confirmed[0]), max(at_last, confirmed[1])
            in_time = max(at_first, at_last) <= latest
            stored += self._noise.ends_loaded(-at_first, -at_last)
            used = max(at_last if half.side else at_first, self.now)
        half.due = used if in_time else self.now
        self._at(half.due, _DUE, half.side, half, None)
        if in_time and stored <= limits.most_stored and not half.side:
            self.pairs += 1
            self.werners += self._noise.werner(float(stored))
