"""A host's record of the wall time: what its shards have told it, for the next one to carry on."""

from time import monotonic

from msgspec.structs import replace

from swapchain.cluster.config import Beat, Past
from swapchain.cluster.learnt import Learnt
from swapchain.cluster.map import Map
from swapchain.formats.folder import SeenSetback


class Timeline:
    def __init__(self) -> None:
        self._past = Past()
        self._generation = 0
        self._readings: list[tuple[int, float]] = []  # each time that was reached, and when first

    def take(self, generation: int, beat: Beat) -> None:
        if generation != self._generation:
            self._generation, self._readings = generation, []
        if not self._readings or beat.reached > self._readings[-1][0]:
            self._readings.append((beat.reached, monotonic()))
        self._past = beat.past

    def learnt(self) -> Learnt:
        return Learnt(setbacks=self._past.setbacks)

    def advanced_at(self) -> float:
        return self._readings[-1][1] if self._readings else float("-inf")

    def forget(self, kept: int) -> None:
        """The run will not go back beyond this time."""
        self._readings[:-1] = [reading for reading in self._readings[:-1] if reading[0] >= kept]

    def before(self, map: Map) -> Past:
        if not self._readings:
            return self._past
        reached, stopped_at = self._readings[-1]
        if map.generation > self._generation + 1 and map.time > reached:
            return replace(self._past, pending=None)  # the others went on meanwhile
        passed = min((wall for time, wall in self._readings if time > map.time), default=stopped_at)
        setback = SeenSetback(
            "move" if map.rewinding.moved else "recovery", 0.0, round(stopped_at - passed, 1), self._generation,
            map.generation,
        )  # fmt: skip
        return replace(self._past, pending=setback, stopped_at=stopped_at)
