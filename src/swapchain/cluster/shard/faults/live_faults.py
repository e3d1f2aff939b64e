"""The faults and heals that a live cluster is given. A shard puts in the time, and the map has them before any acts."""

from collections.abc import Callable
from threading import Lock
from typing import Final

from msgspec.structs import replace

from swapchain.cluster.map import FaultSet
from swapchain.cluster.shard_context import ShardContext
from swapchain.formats.scenario_model import Fault
from swapchain.runtime.faults import span_of

NOTICE: Final = 0.4  # wall seconds, for every shard to hear of one before its time


class LiveFaults:
    def __init__(self, context: ShardContext) -> None:
        self._context = context
        self._one_at_a_time = Lock()

    def known(self) -> FaultSet:
        return self._context.feed.map().faults

    def over_by(self, time: int) -> list[int]:
        """Of those that touch this shard's nodes."""
        return [
            number
            for number, fault in self.known().faults.items()
            if not fault.when and span_of(fault)[1] <= time and self._touches(fault)
        ]

    def elsewhere(self) -> list[int]:
        """Those that touch none of them."""
        return [number for number, fault in self.known().faults.items() if not self._touches(fault)]

    def _touches(self, fault: Fault) -> bool:
        return not self._context.places.keys().isdisjoint(set(fault.nodes).union(*fault.links))

    def enter(self, new: FaultSet, pause: Callable[[], None]) -> None:
        """Returns once the map has these."""
        context = self._context
        with self._one_at_a_time:
            if not context.config.link:
                context.feed.publish(replace(context.feed.map(), faults=self.known().merged(new)))
            while self.known().merged(new).count() > self.known().count():
                context.report.faults = new
                pause()
            context.report.faults = FaultSet()

    def inject(self, fault: Fault, first_free: int, pause: Callable[[], None]) -> int:
        """Returns its number."""
        number = max([first_free, *(number + 1 for number in self.known().faults)])
        self.enter(FaultSet({number: fault}), pause)
        return max(number for number, its in self.known().faults.items() if its == fault)
