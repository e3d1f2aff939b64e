"""Estimates how fast a circuit makes pairs.

Each link gives pairs as fast as its memories come free. Where two streams of segments meet, some are lost or held up
because the other side has none: more so with few memories, and with little time to wait. The constants are fitted;
journal/circuit-plans.md says to what, and how well.
"""

from math import log, sqrt
from typing import Final

from swapchain.formats.entries import MEASURED
from swapchain.planning.circuits.nesting import Nest
from swapchain.planning.circuits.timing import FOREVER, CircuitTiming
from swapchain.planning.emitters import emitter_gaps

_HELD_UP: Final = 0.04  # weighs the loss from memories that wait
_FADED: Final = 0.12  # and that from segments that wait in vain
_LUMPY: Final = 0.25  # a link's pairs come once a period at most, which counts like a gap of this share of it
_SHARED: Final = 0.4  # a half that waits through n joins has n to this power less time for each


class _Stream:
    def __init__(self, rate: float, chance: float, memories: float, period: int, waited: float) -> None:
        self.rate: Final = rate  # of segments, also those whose failure is not yet known
        self.chance: Final = chance  # that one of its slots gives a segment at a tick
        self.memories: Final = memories  # at its narrowest
        self.period: Final = period  # of its slowest link
        self.waited: Final = waited  # by all the halves of one segment, added up


class CircuitRate:
    """`memories` are what each half may take. `cutoff` is the age at which a segment is discarded."""

    def __init__(self, timing: CircuitTiming, memories: list[int], cutoff: int) -> None:
        self._timing: Final = timing
        self._memories: Final = memories
        self._longest: Final = min(float(cutoff - timing.oldest), timing.spare_storage / 2)
        self._gap: Final = max(emitter_gaps(timing.network, timing.hops, timing.used))
        stream = self._stream(timing.nest)
        self.rate: Final = max(stream.rate, 1e-30)  # pairs a microsecond
        self.werner: Final = timing.noise.werner(timing.stored + stream.waited * timing.noise.mean_weight())

    def _stream(self, nest: Nest) -> _Stream:
        timing = self._timing
        if not nest.parts:
            hop, left, right = timing.hops[nest.low], 2 * nest.low, 2 * nest.low + 1
            width = min(self._memories[left], self._memories[right])
            rate = min(
                self._memories[left] / timing.cycles[left], self._memories[right] / timing.cycles[right]
            )
            if self._gap:
                rate = min(rate, timing.used[nest.low] / self._gap)
            return _Stream(min(rate, width * hop.chance / hop.period), hop.chance, width, hop.period, 0.0)
        joined = self._join(nest.parts)
        chance = timing.swap_chance(nest)
        return _Stream(
            joined.rate * chance, joined.chance * chance, joined.memories, joined.period, joined.waited
        )

    def _join(self, parts: list[Nest]) -> _Stream:
        if len(parts) == 1:
            return self._stream(parts[0])
        middle = len(parts) // 2
        left, right = self._join(parts[:middle]), self._join(parts[middle:])
        slower, faster = max(min(left.rate, right.rate), 1e-30), max(left.rate, right.rate, 1e-30)
        relay = parts[middle].low
        window = self._patience(2 * parts[0].low, 2 * relay - 1) + self._patience(
            2 * parts[-1].high - 1, 2 * relay
        )
        gap = 1 / sqrt(slower * faster)
        period, memories = max(left.period, right.period), min(left.memories, right.memories)
        chance = min(left.chance, right.chance)
        missed = (gap + _LUMPY * period) / (window + min(left.period, right.period) / 2)
        loss = sqrt(_HELD_UP * (1 - chance) / memories + _FADED * missed + missed * missed)
        # A soft minimum, which takes `loss` from two equal streams.
        softness = log(1 + loss) / log(2) + 1e-9
        rate: float = slower / (1 + (slower / faster) ** (1 / softness)) ** softness
        wait = 1 / (1 / (gap * sqrt(memories * (1 - chance)) / 2 + period / 2) + 4 / (window + 1))
        return _Stream(rate, chance, memories, period, left.waited + right.waited + 2 * wait)

    def _patience(self, outer: int, inner: int) -> float:
        """How long a segment with these two halves may wait for one join."""
        timing, patience = self._timing, self._longest
        for half in (outer, inner):
            measured = timing.requirements.grade == MEASURED and half in (0, len(timing.needs) - 1)
            spare = FOREVER if measured else timing.spares[half]
            patience = min(patience, spare / max(timing.joins[half], 1) ** _SHARED)
        return max(patience, 0.0)
