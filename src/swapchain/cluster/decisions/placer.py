"""Places the nodes of a new generation."""

from collections.abc import Callable, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from typing import Final

from swapchain.cluster.config import HostConfig
from swapchain.cluster.decisions.takeover import Terms
from swapchain.cluster.map import Map, Report
from swapchain.cluster.placement.borders import Borders, delays_of
from swapchain.cluster.placement.heirs import split
from swapchain.cluster.placement.machine_speed import WORTH_MEASURING, measure_speed
from swapchain.cluster.placement.partition import shares, weigh
from swapchain.cluster.placement.shifting import loads_of
from swapchain.cluster.roster import founders
from swapchain.planning.network import Network
from swapchain.runtime.faults import asking_ends

_PATIENCE: Final = 0.05  # wall seconds

# Each node's rank, from the machines that are to have work, the last placement, and factors for their shares.
# It raises `TimeoutError` while it is still at work, since a leader that is silent for so long is replaced.
Place = Callable[[Mapping[int, Report], list[int], dict[int, float]], list[int]]


def speed_if_it_matters(config: HostConfig, known: Map) -> float:
    """Only a run's first placement goes by it. Call it with no other thread running."""
    many = len(config.scenario.nodes) >= WORTH_MEASURING * len(config.machines)
    return measure_speed() if many and not known.generation else 0.0


class Placer:
    """Weighing a large network takes a second, which a recovery does not have. So each host does it as it starts."""

    def __init__(self, config: HostConfig) -> None:
        self._given = [machine.cores for machine in founders(config.machines)]
        self._weights = weigh(network := Network(config.scenario))
        self._borders = Borders(self._weights, delays_of(network), self._given)
        self._thread = ThreadPoolExecutor(1)
        self._drawing: tuple[object, Future[list[int]]] = None, Future()  # with what it was given
        after = config.options.take_over_after
        self.terms = Terms(
            after, self._given, partial(split, self._weights), self._load, asking_ends(config.scenario)
        )

    def _load(self, nodes: tuple[int, ...]) -> int:
        return sum(self._weights.loads[node] for node in nodes)

    def place(self, reports: Mapping[int, Report], before: list[int], factors: dict[int, float]) -> list[int]:
        """The machines keep their shares from `before`. One that had none gets the mean for each of its cores."""
        ranks = sorted(reports)
        if set(before) == set(ranks) and not factors:
            return before
        given = set(self._given) != {1.0}
        cores = {rank: self._given[rank] if given else float(reports[rank].cores) for rank in ranks}
        if staying := set(before).intersection(ranks):
            loads = loads_of(self._weights, before)
            mean = sum(loads[rank] for rank in staying) / sum(cores[rank] for rank in staying)
            wanted = {rank: (loads[rank] or mean * cores[rank]) * factors.get(rank, 1) for rank in ranks}
            return self._draw(wanted, before)
        offers = [reports[rank] for rank in ranks]
        return self._draw(dict(zip(ranks, shares(list(cores.values()), offers), strict=True)), [])

    def _draw(self, wanted: dict[int, float], before: list[int]) -> list[int]:
        if is_new := self._drawing[0] != (wanted, before):
            self._drawing[1].cancel()
            self._drawing = (wanted, before), self._thread.submit(self._borders.draw, wanted, before)
        return self._drawing[1].result(_PATIENCE * is_new)
