"""Places the nodes of a new generation."""

from functools import cached_property
from threading import Thread
from typing import TYPE_CHECKING

from swapchain.cluster.config import HostConfig
from swapchain.cluster.recovery.messages import Report
from swapchain.planning.network import Network

if TYPE_CHECKING:
    from swapchain.cluster.placement.partition import Weights


class Placer:
    def __init__(self, config: HostConfig) -> None:
        self._config = config
        self._prepared = False

    def prepare(self) -> None:
        """Weighing a large network takes seconds, which a recovery does not have."""
        if not self._prepared:
            self._prepared = True
            Thread(target=lambda: self._weights, daemon=True).start()

    def place(self, reports: dict[int, Report], before: list[int], factors: dict[int, float]) -> list[int]:
        """The machines keep their shares from `before`. One that had none gets the mean for each of its cores."""
        from swapchain.cluster.placement.partition import divide  # with NumPy
        from swapchain.cluster.placement.shifting import loads_of, shift

        ranks, machines = sorted(reports), self._config.machines
        if set(before) == set(ranks) and not factors:
            return before
        given = any(machine.cores != 1 for machine in machines)
        cores = {rank: machines[rank].cores if given else float(reports[rank].cores) for rank in ranks}
        if staying := set(before).intersection(ranks):
            loads = loads_of(self._weights, before)
            mean = sum(loads[rank] for rank in staying) / sum(cores[rank] for rank in staying)
            shares = {rank: (loads[rank] or mean * cores[rank]) * factors.get(rank, 1) for rank in ranks}
            return shift(self._weights, before, shares)
        return [ranks[part] for part in divide(self._weights, list(cores.values()))]

    @cached_property
    def _weights(self) -> "Weights":
        from swapchain.cluster.placement.partition import weigh

        return weigh(Network(self._config.scenario))
