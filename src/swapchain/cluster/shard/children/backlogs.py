"""Keeps the messages for nodes that are dead or stopped, since their inboxes have only so much room."""

from collections import defaultdict
from collections.abc import Container
from time import monotonic
from typing import Final

from swapchain.cluster import _native
from swapchain.cluster.shard_context import ShardContext

_EVERY: Final = 0.05  # wall seconds, for which a sender may have to wait for room
# A dead node loses what is sent to it. But the last batches may be from a machine that is already past its restart.
_MOST_FOR_THE_DEAD: Final = 1000


class Backlogs:
    def __init__(self, context: ShardContext) -> None:
        self._context = context
        self._batches: dict[int, list[bytes]] = defaultdict(list)
        self._due = 0.0

    def collect(self, present: set[int], alive: Container[int]) -> None:
        if monotonic() > self._due:
            self._due = monotonic() + _EVERY
            for node in self._context.places.keys() - present:
                self._batches[node] += self._read(node)
                if node not in alive:
                    del self._batches[node][:-_MOST_FOR_THE_DEAD]

    def take(self, node: int) -> list[bytes]:
        """What the node must be given before it goes on, or is saved."""
        return self._batches.pop(node, [])

    def _read(self, node: int) -> list[bytes]:
        batches: list[bytes] = _native.receive(self._context.inboxes_for(node)[0])
        return batches
