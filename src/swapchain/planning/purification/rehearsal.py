"""Plays a scheme through with drawn tries, swaps and purification steps.

The formula cannot tell how long segments wait for each other, and so what fidelity they keep. This follows whole
segments, and not their messages. It takes every pair to be wanted. Link i has the sides 2i and 2i + 1.
"""

from math import exp, log
from typing import Final

from swapchain.formats.entries import MEASURED
from swapchain.formats.scenario_model import micros
from swapchain.noise import PairState, fidelity_of, purified
from swapchain.planning.circuits.timing import FOREVER
from swapchain.planning.draws import Draws
from swapchain.planning.emitters import RehearsedEmitters
from swapchain.planning.heap import Heap
from swapchain.planning.purification.schemes import MARGIN, Scheme
from swapchain.planning.purification.tree import Tree

_TICK: Final = 0
_FREE: Final = 1
_ARRIVE: Final = 2
_EXPIRE: Final = 3
_GOLDEN: Final = 0.618  # its multiples spread evenly over the fractions


class _End:
    """An outer half of a segment."""

    def __init__(self, side: int, loaded: int, knows: int) -> None:
        self.side: Final = side
        self.loaded: Final = loaded
        self.knows = knows  # when its node does, of all that the segment is
        self.since = loaded  # the segment's state has its storage until then
        self.held = True
        self.leased = -1  # when, at an end of the route


class _Piece:
    """A segment that is on its way up the tree."""

    def __init__(self, at: int, state: PairState, left: _End, right: _End, oldest: int) -> None:
        self.at: Final = at
        self.state = state
        self.left: Final = left
        self.right: Final = right
        self.oldest: Final = oldest
        self.rounds = 0
        self.real = True  # the real memories would have lasted for it and for all that went into it


class _Patience:
    """For how long the nodes keep their halves, if their memories have these lifetimes."""

    def __init__(self, tree: Tree, lifetimes: list[int], margin: float) -> None:
        requirements, error, cutoff = (
            tree.requirements,
            tree.network.clock_error,
            tree.network.scenario.protocol.cutoff_ms,
        )
        self._cutoff: Final = FOREVER if cutoff is None else micros(cutoff)
        swaps = [0, *[hop.swap_time for hop in tree.hops[1:]], 0]
        self._lasts: Final = [int((1 - margin) * each) - swaps[at] for at, each in enumerate(lifetimes)]
        self._last_side: Final = 2 * len(tree.hops) - 1
        self.longest_lease: Final = (
            FOREVER if requirements.grade == MEASURED else min(self._lasts[0], self._lasts[-1]) - 3 * error
        )
        # The age of an end's half beyond which a lease would come too late from each node.
        out, back = requirements.confirms
        self._last_lease: Final = [
            self.longest_lease - requirements.hold - 3 * error - max(home + out, onward + back) - swaps[at]
            for at, (home, onward) in enumerate(tree.to_ends())
        ]

    def last_use(self, piece: _Piece, end: _End) -> int:
        """Even a segment that would only be spent on another is given up once it is too old for a lease."""
        if end.leased >= 0:
            return FOREVER
        place, at_relay = (end.side + 1) // 2, 0 < end.side < self._last_side
        last = min(piece.oldest + self._cutoff, end.loaded + self._lasts[place])
        if piece.left.side == 0 and (at_relay or end is piece.left):
            last = min(last, piece.left.loaded + self._last_lease[place])
        if piece.right.side == self._last_side and (at_relay or end is piece.right):
            last = min(last, piece.right.loaded + self._last_lease[place])
        return last

    def last_wait(self, piece: _Piece) -> int:
        return min(self.last_use(piece, piece.left), self.last_use(piece, piece.right))


class SchemeRehearsal:
    """`memories` are by side, and `lifetimes` by node. `hasty` is as in a table. Each `take` has its own luck."""

    def __init__(
        self, scheme: Scheme, memories: list[int], lifetimes: list[int], hasty: bool, take: int = 0,
        margin: float = MARGIN,
    ) -> None:  # fmt: skip
        self.times: Final[list[int]] = []  # at which the pairs open
        self.fidelities: Final[list[float]] = []  # at that time
        self.lowest: Final[
            list[float]
        ] = []  # at the end of the hold, which is what `min_fidelity` is held against
        self.real: Final[list[bool]] = []  # whether the real memories would have lasted for each
        self.age = scheme.latency  # the greatest age of a segment's oldest link, at a step or a swap
        self._scheme: Final = scheme
        self._margin: Final = margin
        self._tree: Final = scheme.tree
        self._free: Final = memories.copy()
        self._memories: Final = memories
        network, hops = scheme.tree.network, scheme.tree.hops
        self._widths: Final = [
            network.within_emitters(hop.span, min(memories[2 * i : 2 * i + 2])) for i, hop in enumerate(hops)
        ]
        self._emitters: Final = RehearsedEmitters(network, scheme.tree.path, [hop.period for hop in hops])
        self._contested: Final = [
            self._emitters.is_contested(i, hop.span.gain * self._widths[i]) for i, hop in enumerate(hops)
        ]
        self._failed_ticks = 0
        self._ticking: Final = [False] * len(self._widths)
        self._links: Final = [i for i, segment in enumerate(self._tree.segments) if not segment.parts]
        self._queues: Final = [[list[_Piece]() for _ in range(rounds + 1)] for rounds in scheme.rounds]
        tree, requirements, route = scheme.tree, scheme.tree.requirements, scheme.tree.segments[-1]
        self._patience: Final = _Patience(tree, lifetimes, margin)
        self._real: Final = _Patience(tree, tree.lifetimes, margin)
        handshake, error = route.out + route.back + requirements.hold, tree.network.clock_error
        self._has_time: Final = not hasty and self._patience.longest_lease >= handshake + max(
            handshake, 2 * scheme.latency
        )
        # How late each node's clock makes it load. Neighbours differ by about the error, and all by twice that.
        self._lags: Final = [
            int(2 * error * ((place + take) * _GOLDEN % 1)) for place in range(len(tree.path))
        ]
        self._draws: Final = Draws(take)
        self._order: Final = Heap()
        self._events: Final[list[tuple[int, int, int, _Piece | None]]] = []
        self.now = -1
        self._ticked = -1  # when a link last did
        for link in range(len(self._widths)):
            self._wake(link)

    @property
    def oldest(self) -> int:
        """The greatest age to expect in a run. There a segment may miss more ticks, and is timed by two clocks."""
        network, period = self._tree.network, max([hop.period for hop in self._tree.hops])
        # A link's repair of a lost message needs time too.
        return max(self.age + 2 * period + 4 * network.clock_error, network.base_timeout)

    @property
    def events(self) -> int:
        return len(self._events) - self._failed_ticks

    def play(self, pairs: int, most_events: int, until: int = FOREVER) -> None:
        while len(self.times) < pairs and self.events < most_events and self._order.size and self.now < until:
            self.now, kind, which, piece = self._events[self._order.pop()]
            if kind == _TICK:
                self._ticked = self.now
                self._tick(which)
            elif piece is None:
                self._free[which] += 1
                self._wake(which // 2)
            elif kind == _ARRIVE:
                self._arrive(piece)
            elif piece in self._queues[piece.at][which]:
                self._queues[piece.at][which].remove(piece)
                self._lose(piece, self.now, self.now)

    def _at(self, time: int, kind: int, which: int, piece: _Piece | None = None) -> None:
        """A memory that comes free at a tick tries at it, unless a tick of that very instant has freed it."""
        time = max(time, self.now)
        stage = 0.25 if kind == _TICK else 0.5 * (time == self._ticked)
        self._order.push(time + stage, len(self._events))
        self._events.append((time, kind, which, piece))

    def _slots(self, link: int) -> int:
        return min(self._free[2 * link], self._free[2 * link + 1])

    def _wake(self, link: int) -> None:
        """Sleep until the next tick at which one of the link's slots would work, unless its emitters are contested."""
        if not self._ticking[link] and self._slots(link):
            self._ticking[link], hop = True, self._tree.hops[link]
            failed = 0 if self._contested[link] else self._failures(hop.span.gain * self._widths[link])
            passed = max(self.now - 1, self._ticked)
            self._at((passed // hop.period + 1 + failed) * hop.period, _TICK, link)

    def _failures(self, gain: float) -> int:
        return int(min(-log(self._draws.next()) / gain, 1e12))

    def _tries(self, side: int) -> int:
        if (rival := self._emitters.rival(side)) < 0:
            return min(self._free[side], self._widths[side // 2])
        own, other = [min(self._free[each], self._widths[each // 2]) for each in (side, rival)]
        sets = [
            (self._memories[each] - self._free[each]) // self._scheme.fewest[each] for each in (side, rival)
        ]
        return self._emitters.take(self.now, side, own, other, sets[0] - sets[1])

    def _tick(self, link: int) -> None:
        hop, now, slots = (
            self._tree.hops[link],
            self.now,
            min(self._tries(2 * link), self._tries(2 * link + 1)),
        )
        some = 1.0 if self._contested[link] else 1 - exp(-hop.span.gain * self._widths[link])
        slot = int(-log(1 - self._draws.next() * some) / hop.span.gain)
        self._failed_ticks += int(slot >= self._widths[link])
        first, second = now + self._lags[link], now + self._lags[link + 1]
        while slot < slots:
            left = _End(2 * link, first, max(first + hop.span.try_time, second + hop.backward))
            right = _End(2 * link + 1, second, max(second + hop.span.try_time, first + hop.forward))
            self._free[left.side] -= 1
            self._free[right.side] -= 1
            self._send(_Piece(self._links[link], hop.span.state, left, right, min(first, second)))
            slot += 1 + self._failures(hop.span.gain)
        self._ticking[link] = False
        self._wake(link)

    def _send(self, piece: _Piece) -> None:
        """To the node that makes its next step or swap."""
        segments = self._tree.segments
        segment, done = segments[piece.at], piece.rounds == self._scheme.rounds[piece.at]
        if self._gives_up(piece, piece.left, piece.left.knows) or self._gives_up(
            piece, piece.right, piece.right.knows
        ):
            heard = max(piece.left.knows, piece.right.knows)
            self._lose(piece, heard, heard)
            return
        if done:
            for end in (piece.left, piece.right):
                self._lease(piece, end)
        on_left = done and segment.parent >= 0 and segments[segment.parent].low == segment.low
        self._at(piece.right.knows if on_left else piece.left.knows, _ARRIVE, 0, piece)

    def _gives_up(self, piece: _Piece, end: _End, time: int) -> bool:
        """Whether the half's node has discarded it by the time that it hears of a step or a swap."""
        piece.real = piece.real and time < self._real.last_use(piece, end)
        return time >= self._patience.last_use(piece, end)

    def _lease(self, piece: _Piece, end: _End) -> None:
        """An end of the route leases or measures its half once that has made all its steps."""
        if end.leased >= 0 or 0 < end.side < len(self._free) - 1:
            return
        if not self._scheme.purified_from(self._tree.segments[piece.at].parent):
            end.leased = end.knows
            if self._tree.requirements.grade == MEASURED:
                self._store(piece, end, end.knows)
                self._release(end, end.knows)

    def _arrive(self, piece: _Piece) -> None:
        segments, queue = self._tree.segments, self._queues[piece.at][piece.rounds]
        last = self._patience.last_wait(piece)
        parent, done = segments[piece.at].parent, piece.rounds == self._scheme.rounds[piece.at]
        if done and parent < 0:
            self._open(piece)
            return
        others = self._queues[sum(segments[parent].parts) - piece.at][-1] if done else queue
        if self.now >= last:
            self._lose(piece, self.now, self.now)
        elif not others:
            queue.append(piece)
            self._at(last, _EXPIRE, piece.rounds, piece)
        elif not done:
            self._purify(piece, others.pop(0))
        elif segments[parent].parts[0] == piece.at:
            self._swap(parent, piece, others.pop(0))
        else:
            self._swap(parent, others.pop(0), piece)

    def _purify(self, kept: _Piece, spent: _Piece) -> None:
        segment, noise = self._tree.segments[kept.at], self._tree.noise
        there = self.now + segment.out
        self.age = max(self.age, there + segment.back - min(kept.oldest, spent.oldest))
        for piece in (kept, spent):
            piece.real = piece.real and self.now < self._real.last_wait(piece)
            self._store(piece, piece.left, self.now)
            self._store(piece, piece.right, there)
        self._lose(spent, self.now, there)
        rotation = self._scheme.rotations[kept.at][kept.rounds]
        kept.state, chance = purified(
            kept.state, spent.state, noise[segment.low], noise[segment.high], rotation
        )
        if self._draws.next() < chance and not self._gives_up(spent, spent.right, there):
            kept.real = kept.real and spent.real
            kept.rounds, kept.left.knows, kept.right.knows = kept.rounds + 1, there + segment.back, there
            self._send(kept)
        else:
            self._lose(kept, there + segment.back, there)

    def _swap(self, parent: int, left: _Piece, right: _Piece) -> None:
        segments = self._tree.segments
        now = self.now + self._tree.swap_time(segments[parent])
        relay = self._tree.noise[segments[left.at].high]
        for piece, end in ((left, left.right), (right, right.left)):
            piece.real = piece.real and self.now < self._real.last_wait(piece)
            self._store(piece, end, now)
            self._release(end, now)
        state = left.state.times(right.state).times(relay.swap)
        joined = _Piece(parent, state, left.left, right.right, min(left.oldest, right.oldest))
        joined.real = left.real and right.real
        self.age = max(self.age, now - joined.oldest)
        joined.left.knows = max(joined.left.knows, now + segments[left.at].back)
        joined.right.knows = max(joined.right.knows, now + segments[right.at].out)
        if self._draws.next() < relay.swap_success:
            self._send(joined)
        else:
            self._lose(joined, joined.left.knows, joined.right.knows)

    def _open(self, piece: _Piece) -> None:
        network, requirements, route = self._tree.network, self._tree.requirements, self._tree.segments[-1]
        left, right, error = piece.left, piece.right, network.clock_error
        at_first = max(left.knows, right.leased + route.back)
        # Where there is time, the first end leases only a half whose far lease has come.
        heard = (
            max(max(at_first, right.knows), (at_first if self._has_time else left.leased) + route.out)
            + 2 * error
        )
        opens = heard + max(requirements.confirms)
        needed = opens + requirements.hold + 3 * error
        lease = needed - min(left.loaded, right.loaded)
        if lease < self._patience.longest_lease:
            self.real.append(piece.real and lease < self._real.longest_lease)
            self.times.append(opens)
            self.fidelities.append(self._state_at(piece, opens).fidelity())
            # For the last crossing and the hold, the ends reckon with the fastest decay that either has.
            sure = heard - max(route.out, route.back) - 4 * error
            rest = self._margin * (needed - piece.oldest) + (needed - sure if left.held else 0)
            fastest = self._tree.fastest_decay
            self.lowest.append(fidelity_of(self._state_at(piece, sure).werner() * exp(-2 * rest / fastest)))
        self._lose(piece, opens, opens)

    def _state_at(self, piece: _Piece, time: int) -> PairState:
        self._store(piece, piece.left, time)
        self._store(piece, piece.right, time)
        return piece.state

    def _store(self, piece: _Piece, end: _End, until: int) -> None:
        if end.held:
            noise = self._tree.noise[(end.side + 1) // 2]
            piece.state, end.since = (
                piece.state.times(noise.storage(max(until - end.since, -100 * noise.t2))),
                until,
            )

    def _lose(self, piece: _Piece, left: int, right: int) -> None:
        self._release(piece.left, left)
        self._release(piece.right, right)

    def _release(self, end: _End, time: int) -> None:
        if end.held:
            end.held = False
            self._at(time - self._lags[(end.side + 1) // 2], _FREE, end.side)  # as the ticks count time
