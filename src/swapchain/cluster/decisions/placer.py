"""Places the nodes of a new generation."""

from collections.abc import Callable, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from threading import Event
from typing import TYPE_CHECKING, Final

from swapchain.cluster.config import HostConfig
from swapchain.cluster.decisions.takeover import Terms
from swapchain.cluster.map import Map, Report
from swapchain.cluster.placement.heirs import split
from swapchain.cluster.placement.machine_speed import WORTH_MEASURING, Measured, measure_speed
from swapchain.cluster.placement.partition import Weights, shares, weigh
from swapchain.cluster.roster import founders
from swapchain.planning.network import Network
from swapchain.runtime.faults import asking_ends

if TYPE_CHECKING:
    from swapchain.cluster.placement.borders import Borders

# In wall seconds.
_PATIENCE: Final = 0.05
_PUT_OFF_FOR: Final = 6.0

# Each node's rank, from the machines that are to have work, the last placement, and factors for their shares.
# It raises `TimeoutError` while it is still at work, since a leader that is silent for so long is replaced.
Place = Callable[[Mapping[int, Report], list[int], dict[int, float]], list[int]]


def speed_if_it_matters(config: HostConfig, known: Map) -> Measured:
    """Only a run's first placement goes by it. Call it with no other thread running."""
    many = len(config.scenario.nodes) >= WORTH_MEASURING * len(config.machines)
    return measure_speed(len(config.machines)) if many and not known.generation else Measured()


class Placer:
    """Weighing a large network takes a second, which a recovery does not have. So each host does it as it starts.

    Only a successor puts that off, since clients are waiting for it.
    """

    def __init__(self, config: HostConfig) -> None:
        self._given = [machine.cores for machine in founders(config.machines)]
        self._thread, self._is_needed = ThreadPoolExecutor(1), Event()
        self._weighing = self._thread.submit(self._weigh, config)
        self._drawing: tuple[object, Future[list[int]]] = None, Future()  # with what it was given
        after = config.options.take_over_after
        self.terms = Terms(after, self._given, self._split, self._load, asking_ends(config.scenario))
        if not config.is_successor:
            self._weighed()

    def _weigh(self, config: HostConfig) -> tuple[Weights, "Borders"]:
        self._is_needed.wait(_PUT_OFF_FOR)
        from swapchain.cluster.placement.borders import (
            Borders,
            delays_of,
        )  # with NumPy, which is slow to load

        weights = weigh(network := Network(config.scenario))
        return weights, Borders(weights, delays_of(network), self._given)

    def _weighed(self) -> tuple[Weights, "Borders"]:
        self._is_needed.set()
        return self._weighing.result()

    def _split(self, nodes: tuple[int, ...], fraction: float) -> list[tuple[int, ...]]:
        return split(self._weighed()[0], nodes, fraction)

    def _load(self, nodes: tuple[int, ...]) -> int:
        loads = self._weighed()[0].loads
        return sum(loads[node] for node in nodes)

    def place(self, reports: Mapping[int, Report], before: list[int], factors: dict[int, float]) -> list[int]:
        """The machines keep their shares from `before`. One that had none gets the mean for each of its cores."""
        ranks = sorted(reports)
        if set(before) == set(ranks) and not factors:
            return before
        given = set(self._given) != {1.0}
        cores = {rank: self._given[rank] if given else float(reports[rank].cores) for rank in ranks}
        if staying := set(before).intersection(ranks):
            from swapchain.cluster.placement.shifting import loads_of

            loads = loads_of(self._weighed()[0], before)
            mean = sum(loads[rank] for rank in staying) / sum(cores[rank] for rank in staying)
            wanted = {rank: (loads[rank] or mean * cores[rank]) * factors.get(rank, 1) for rank in ranks}
            return self._draw(wanted, before)
        offers = [reports[rank] for rank in ranks]
        return self._draw(dict(zip(ranks, shares(list(cores.values()), offers), strict=True)), [])

    def _draw(self, wanted: dict[int, float], before: list[int]) -> list[int]:
        if is_new := self._drawing[0] != (wanted, before):
            self._drawing[1].cancel()
            self._drawing = (wanted, before), self._thread.submit(self._weighed()[1].draw, wanted, before)
        return self._drawing[1].result(_PATIENCE * is_new)
