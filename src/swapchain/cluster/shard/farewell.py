"""Built-in clients end with their shard, so a handover or a restart waits until the sites have answered them."""

from typing import Final

from swapchain.cluster import counter_layout
from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.shard.children.node_processes import NodeProcesses
from swapchain.cluster.shard_context import ShardContext

_PATIENCE: Final = 15.0  # wall seconds, since an answer needs simulated time, and that may stand still


class Farewell:
    def __init__(self, context: ShardContext, processes: NodeProcesses) -> None:
        self._context, self._processes = context, processes
        self._sites = {site for site, clients in context.clients.items() if clients}
        self._clock = AwakeClock()
        self._tries = 0  # at a handover, which may be called off
        self._until: float | None = None
        context.report.owes_answers = bool(self._sites)

    def check(self) -> None:
        context = self._context
        shard = (map := context.feed.map()).shard(context.number) if self._sites else None
        if shard is None:
            return
        due = bool(shard.heirs) and shard.whole and all(rank in shard.copies for rank, _ in shard.heirs)
        due |= map.restart.ends(shard)
        if due != (self._until is not None):
            self._tries, self._until = self._tries + 1, self._clock() + _PATIENCE if due else None
            for site in self._sites:
                context.slot(site)[counter_layout.MOVING] = self._tries * due
                if site in self._processes.present:
                    context.bounds.wake(context.places[site])
        answers = (
            context.slot(site)[counter_layout.ANSWERED] for site in self._sites & self._processes.present
        )
        context.report.owes_answers = self._until is None or (
            self._clock() < self._until and any(answer != self._tries for answer in answers)
        )
