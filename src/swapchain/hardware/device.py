"""One node's quantum memories.

The device carries out every command, right or wrong, and records it first. A half is two hidden bits that
both sides of its link drew alike: the result of measuring X, and of measuring Z. Noise flips them, and a
half that has faded, or never was one, gives bits of its own.
"""

from math import log, log1p
from typing import Final

from librt.vecs import vec
from mypy_extensions import i64, mypyc_attr

from swapchain.formats import records
from swapchain.formats.link_timeline import LinkTimeline, at_its_best
from swapchain.formats.scenario_model import Hardware, Link, Scenario, micros
from swapchain.hardware.rng import RANGE, hash32, hash_wide, offset, seed_hash, threshold
from swapchain.hardware.trace import Trace
from swapchain.noise import PairState, link_pair, noise_of

# Each use of chance has its own salt.
_BITS: Final = 1
_NOISE: Final = 2
_PAULI: Final = 3
_FADE: Final = 4
_SWAP: Final = 6
_BASIS: Final = 7
_INPUT: Final = 8
_GAP: Final = 9
_PHASE: Final = 20
_GATE: Final = 21
_READOUT: Final = 22
_STEP: Final = 23
_RARE: Final = 24

_LONGEST_GAP: Final = float(1 << 44)
_ALWAYS: Final = 1 << 61
_BELOW_ONE: Final = 0.999999999  # by more than any error of rounding
_FEW_HASHES: Final = 1 << 16  # with which a try works. So few would not do for drawing its noise too
_BLANK: Final = -1  # as a fade time

_Y: Final = 3


def parity(bits: i64) -> i64:
    return (bits ^ bits >> 1) & 1


def _rotated_bits(bits: i64, rotation: i64) -> i64:
    if rotation == records.ABOUT_X:
        return bits & 1 | parity(bits) << 1
    return bits >> 1 | (bits & 1) << 1 if rotation == records.ABOUT_Y else bits


def purified_bits(kept: i64, spent: i64, rotation: i64) -> i64:
    """What a step of purification leaves in the kept half. It rotates both halves, and then applies a CNOT."""
    return _rotated_bits(kept, rotation) ^ _rotated_bits(spent, rotation) & 1


def tested_bit(kept: i64, spent: i64, rotation: i64) -> i64:
    """What that step measures. Both functions are linear, so they hold for two pairs' corrections too."""
    return _rotated_bits(kept ^ spent, rotation) >> 1


def _gain(link: Link) -> float:
    return -log1p(-link.success) if link.success < 1 else _LONGEST_GAP


@mypyc_attr(acyclic=True)
class QuantumLink:
    def __init__(self, link: Link, hardware: Hardware, me: i64) -> None:
        low, high = min(link.a, link.b), max(link.a, link.b)
        self.neighbour: i64 = low + high - me
        self.name: i64 = low << 16 | high
        self.success: i64 = threshold(link.success)
        self.gain: float = _gain(link)
        self.emitter_time: i64 = at_its_best(link).least_period(hardware)
        self.changes: LinkChanges | None = None
        state = link_pair(link, hardware) if me == low else PairState(1.0, 1.0, 1.0)  # noise strikes one side
        self.x, self.y, self.z = state.x, state.y, state.z


@mypyc_attr(acyclic=True)
class LinkChanges:
    """A link's chance goes by the node's clock, since both its sides load at one reading, and must draw alike."""

    def __init__(self, timeline: LinkTimeline, hardware: Hardware, me: i64, skew: i64) -> None:
        self.timeline: Final = timeline
        self._hardware: Final = hardware
        self._me: Final = me
        self._skew: Final = skew
        self._clock_error: Final[i64] = micros(hardware.clock_error_ms)
        self._holds_until: i64 = -_ALWAYS  # what was last applied

    def apply(self, quantum_link: QuantumLink, now: i64) -> None:
        """The fidelity is the lowest of any time that the clock may show, so the auditor need not know the clock."""
        if now < self._holds_until:
            return
        timeline, self._holds_until = self.timeline, _ALWAYS
        for shift in (self._skew, -self._clock_error, self._clock_error):
            if (row := timeline.row(now + shift) + 1) < len(timeline.times):
                self._holds_until = min(self._holds_until, i64(timeline.times[row]) - shift)
        quantum_link.success = threshold(timeline.links[timeline.row(now + self._skew)].success)
        if self._me < quantum_link.neighbour and not timeline.changes_only_chance:
            state = link_pair(
                timeline.during(now - self._clock_error, now + self._clock_error), self._hardware
            )
            quantum_link.x, quantum_link.y, quantum_link.z = state.x, state.y, state.z


@mypyc_attr(acyclic=True)
class GoodTries:
    """Goes through those of a circuit's tries on one link that work if both sides make them.

    Both sides draw the same gaps between them, so a run of failed tries costs one draw. `attempt` numbers the
    tries that work, and `index` is this one's place among all tries.
    """

    def __init__(self, seed: i64, gain: float) -> None:
        self.attempt: i64 = -1
        self.index: i64 = -1
        self._seed: Final = seed
        self._gain: Final = max(gain, 1e-30)
        self.advance()

    def advance(self) -> None:
        self.attempt += 1
        chance = (float(hash32(self._seed, self.attempt)) + 0.5) / RANGE
        self.index += 1
        self.skip(-log(chance))

    def skip(self, gains: float) -> None:
        """Pass the tries whose gains add up to no more than this."""
        self.index += i64(min(gains / self._gain, _LONGEST_GAP))


@mypyc_attr(acyclic=True)
class _ChangingTries(GoodTries):
    """Each tick's tries have the chance that the schedule gives for it."""

    def __init__(self, seed: i64, timeline: LinkTimeline, start: i64, period: i64, width: i64) -> None:
        self._timeline: Final = timeline
        self._start: Final = start
        self._period: Final = period
        self._width: Final = width
        super().__init__(seed, 0.0)

    def skip(self, gains: float) -> None:
        timeline = self._timeline
        first = timeline.row(self._start + self.index // self._width * self._period)
        for row in range(first, len(timeline.times) - 1):
            ticks: i64 = -((self._start - timeline.times[row + 1]) // self._period)
            tries, gain = ticks * self._width - self.index, _gain(timeline.links[row])
            if float(tries) * gain > gains:
                self.index += min(i64(gains / gain), tries - 1)
                return
            self.index, gains = self.index + tries, gains - float(tries) * gain
        self.index += i64(min(gains / max(_gain(timeline.links[-1]), 1e-300), _LONGEST_GAP))


@mypyc_attr(acyclic=True)
class _Memory:
    def __init__(self) -> None:
        self.good = False
        self.attempt: i64 = 0
        self.shared: i64 = 0  # a hash that the other side of the link has too
        self.own: i64 = 0  # a hash that it has not
        self.x = self.y = self.z = 1.0  # the eigenvalues of the noise that it was loaded with
        self.flips: i64 = 0  # what purification has done to its hidden bits
        self.steps: i64 = 0  # of purification. Each counts as a load, for the noise
        self.loaded: i64 = 0
        self.fades: i64 = 0


class Device:
    def __init__(self, scenario: Scenario, me: i64, links: list[Link], trace: Trace) -> None:
        hardware = scenario.hardware.at(scenario.nodes[me])
        self.swaps: i64 = 0
        self._me: Final = me
        self._trace: Final = trace
        self._seed = seed_hash(scenario.seed)
        self._fade: i64 = micros(hardware.fade_ms)
        self._spread: i64 = micros(hardware.fade_spread_ms)
        self._noise: Final = noise_of(hardware)
        self._swap_error: i64 = threshold(hardware.swap_error)
        self._readout_error: i64 = threshold(hardware.readout_error)
        self._swap_success: i64 = threshold(hardware.swap_success)
        self.quantum_links = {link.a + link.b - me: QuantumLink(link, hardware, me) for link in links}
        self._memories: Final = vec[_Memory]([_Memory() for _ in range(scenario.nodes[me].memories)])
        emitters = int(hardware.emitters or 0)
        self._emitters: i64 = emitters if emitters < scenario.nodes[me].memories else 0
        self._under_way: list[int] = []  # when each try is over, if the emitters are few

    def tries(
        self, circuit: i64, quantum_link: QuantumLink, start: i64, period: i64, width: i64
    ) -> GoodTries:
        seed = hash32(hash32(hash_wide(self._seed, circuit), _GAP), quantum_link.name)
        if quantum_link.changes is None:
            return GoodTries(seed, quantum_link.gain)
        return _ChangingTries(seed, quantum_link.changes.timeline, start, period, width)

    def load(self, memory: i64, chain: i64, quantum_link: QuantumLink, attempt: i64, flags: i64 = 0) -> None:
        """A circuit loads only its `GoodTries`."""
        half, now = self._memories[memory], self._trace.now
        if quantum_link.changes is not None:
            quantum_link.changes.apply(quantum_link, now)
        shared = self._shared(chain, quantum_link, attempt)
        good = shared < quantum_link.success or flags == records.IN_CIRCUIT
        if quantum_link.success < _FEW_HASHES and flags != records.IN_CIRCUIT:
            shared = self._shared(hash_wide(_RARE, chain), quantum_link, attempt)
        own = hash32(shared, self._me + 256)
        fades = now + self._fade + offset(hash32(own, _FADE), self._spread)
        if self._emitters:
            self._take_emitter(chain, quantum_link)
        self._trace.record(
            records.LOAD, chain, fades, memory, quantum_link.neighbour, attempt, flags | i64(good)
        )
        half.good, half.attempt, half.shared, half.own = good, attempt, shared, own
        half.x, half.y, half.z = quantum_link.x, quantum_link.y, quantum_link.z
        half.loaded, half.fades = now, fades
        half.flips = half.steps = 0

    def try_rarely(self, memory: i64, chain: i64, quantum_link: QuantumLink, attempt: i64) -> None:
        """As `load`, but a try that fails and overwrites no half leaves the memory *blank*, and no record."""
        half = self._memories[memory]
        if quantum_link.changes is not None:
            quantum_link.changes.apply(quantum_link, self._trace.now)
        if half.good or self._shared(chain, quantum_link, attempt) < quantum_link.success:
            self.load(memory, chain, quantum_link, attempt)
        else:
            half.attempt, half.fades = attempt, _BLANK
            if self._emitters:
                self._take_emitter(chain, quantum_link)

    def _take_emitter(self, chain: i64, quantum_link: QuantumLink) -> None:
        """The auditor cannot count tries that leave no record, so it is told if there are too many."""
        now: int = self._trace.now
        self._under_way = [end for end in self._under_way if end > now]
        self._under_way.append(now + int(quantum_link.emitter_time))
        if (count := len(self._under_way)) > self._emitters:
            self._trace.record(records.FAILED, chain, 0, count, quantum_link.neighbour, 0)

    def is_blank(self, memory: i64) -> bool:
        return self._memories[memory].fades == _BLANK

    def attempt(self, memory: i64) -> i64:
        return self._memories[memory].attempt

    def succeeded(self, memory: i64) -> bool:
        """Whether the try in this memory worked. Ask only once the other side's herald has come."""
        return self._memories[memory].good

    def swap(self, left: i64, right: i64, chain: i64) -> i64:
        """A Bell measurement of two halves. Returns its outcome, or -1 if it failed."""
        own = self._memories[left].own
        worked = hash32(own, _SWAP) < self._swap_success
        outcome = self._consume(left) ^ self._consume(right) ^ self._gate(own) ^ self._misread(own, 3)
        self._trace.record(records.SWAP, chain, 0, left, right, 1 if worked else 0, outcome)
        self.swaps += 1
        return outcome if worked else i64(-1)

    def purify(self, kept: i64, spent: i64, circuit: i64, rotation: i64) -> i64:
        """This node's side of a step of purification. Returns the bit that it measures in the spent half."""
        half, other = self._memories[kept], self._memories[spent].own
        alive = half.good
        first, second = self._consume(kept), self._consume(spent)
        # A gate that fails depolarises both halves.
        failed = hash32(half.own, _GATE) < self._swap_error
        noise = hash32(other, _GATE) & 7 if failed else i64(0)
        bit = tested_bit(first, second, rotation) ^ noise >> 2 ^ self._misread(other, 1)
        self._trace.record(records.PURIFY, circuit, rotation, kept, spent, half.steps, bit)
        half.flips = purified_bits(first, second, rotation) ^ noise & 3 ^ hash32(half.shared, _BITS) & 3
        half.good, half.own, half.loaded = alive, hash32(half.own, _STEP), self._trace.now
        half.x = half.y = half.z = 1.0
        half.steps += 1
        return bit

    def measure(self, memory: i64, chain: i64, basis: i64, follower: bool) -> i64:
        bit = parity(self._consume(memory) & basis) ^ (1 if follower and basis == _Y else 0)
        bit ^= self._misread(self._memories[memory].own, 1)
        self._trace.record(records.MEASURE, chain, 0, memory, basis, 0, bit)
        return bit

    def teleport(self, memory: i64, chain: i64, basis: i64, bit: i64, follower: bool) -> i64:
        """Bell-measure a half with a fresh eigenstate of `basis`. The far end corrects by the outcome."""
        wanted = bit ^ (1 if basis == _Y and not follower else 0)
        state = hash32(self._memories[memory].own, _INPUT) & 3
        if parity(state & basis) != wanted:
            state ^= basis & -basis
        outcome = self._consume(memory) ^ state ^ self._misread(self._memories[memory].own, 3)
        self._trace.record(records.TELEPORT, chain, bit, memory, basis, 0, outcome)
        return outcome

    def take(self, memory: i64, chain: i64) -> i64:
        """Move a half into the site's processor, with no readout. Returns its hidden bits."""
        bits = self._consume(memory)
        self._trace.record(records.TELEPORT, chain, 0, memory, 0, 0, bits)
        return bits

    def release(self, memory: i64, chain: i64) -> None:
        self._trace.record(records.RELEASE, chain, 0, memory)
        self._memories[memory].good = False

    def pick(self, memory: i64, choices: i64) -> i64:
        """A private random choice, for the basis in which to measure this half."""
        return hash32(self._memories[memory].own, _BASIS) % choices

    def _shared(self, chain: i64, quantum_link: QuantumLink, attempt: i64) -> i64:
        return hash32(hash32(hash_wide(self._seed, chain), quantum_link.name), attempt)

    def _consume(self, memory: i64) -> i64:
        """Empty a memory, and return its hidden bits as noise and time have left them."""
        half, now = self._memories[memory], self._trace.now
        alive = half.good and now < half.fades
        half.good = False
        bits = hash32(half.shared, _BITS) & 3 ^ half.flips
        if not alive:
            return bits ^ _error(half.own, 0.0, 0.0, 0.0)
        stored = float(now - half.loaded)
        if self._surely_unharmed(half, stored):
            return bits
        storage = self._noise.storage(stored)
        return bits ^ _error(half.own, half.x * storage.x, half.y * storage.y, half.z * storage.z)

    def _surely_unharmed(self, half: _Memory, stored: float) -> bool:
        """For most halves a lower bound on the exponential decay shows that `_error` would flip nothing."""
        noise = self._noise
        least = half.z * (_BELOW_ONE - stored / noise.t2) * RANGE - 1
        alike = noise.t1 == noise.t2 and half.x == half.y and half.x == half.z
        return alike and float(hash32(half.own, _NOISE)) < least

    def _gate(self, own: i64) -> i64:
        """The hidden bits that a swap flips in the half with this hash."""
        if not self._swap_error:
            return 0
        draw = hash32(own, _GATE)
        return hash32(draw, _PAULI) & 3 if draw < self._swap_error else i64(0)

    def _misread(self, own: i64, bits: i64) -> i64:
        """Those of the measured bits, 1 or 3, that are read wrongly."""
        if not self._readout_error:
            return 0
        draw = hash32(own, _READOUT)
        return bits & (
            i64(draw < self._readout_error) | i64(hash32(draw, _READOUT) < self._readout_error) << 1
        )


def _error(own: i64, x: float, y: float, z: float) -> i64:
    """The hidden bits that are flipped by noise with these eigenvalues, none of which is negative."""
    flips: i64 = 0 if hash32(own, _NOISE) < i64(z * RANGE) else hash32(own, _PAULI) & 3
    if x == y and (x == z or flips & 2):
        return flips
    # The result in Z is now flipped as often as it should be. That in X is drawn anew, given that.
    chance = (1 - z - (x - y)) / (2 - 2 * z) if flips & 2 else (1 + z - (x + y)) / (2 + 2 * z)
    return flips & 2 | i64(hash32(own, _PHASE) < i64(chance * RANGE))
