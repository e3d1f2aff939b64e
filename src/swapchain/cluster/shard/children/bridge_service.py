"""A shard's side of its *bridge*, the process that carries the links between this shard and the others."""

import socket
from contextlib import closing, suppress
from threading import Thread
from time import sleep
from typing import Final

from swapchain.cluster.bridge.connector import GREETING
from swapchain.cluster.bridge.state import (
    BREAKS,
    CUT,
    FLUSH,
    FLUSHED,
    SKIP_TO,
    TICK,
    TICKS,
    TICKS_SEEN,
    UNHEARD,
)
from swapchain.cluster.control.child_messages import CarryLinks
from swapchain.cluster.control.fork_server import ForkServer
from swapchain.cluster.shard.children.supervisor import Supervisor
from swapchain.cluster.shard_context import ShardContext

# In wall seconds. Only a broken wire takes this long to be noticed, since the council sees a lost machine by itself.
# Busy machines need seconds for a new shard's bridge and its handshakes.
_MISSED_AFTER: Final = 6.0


class BridgeService:
    def __init__(self, context: ShardContext, fork_server: ForkServer) -> None:
        self._context, self._bounds, self._state = context, context.bounds, context.bridge_state
        self._process = Supervisor(fork_server, CarryLinks(), "the bridge", context.bridge_inboxes())
        self.errors = self._process.errors
        self._breaks = self._state.column(BREAKS)

    def start(self) -> None:
        """Once the map has this shard as serving."""
        if self._bounds.leaving:
            self._process.start()
            Thread(target=self._tick, daemon=True).start()

    def divert(self, connection: socket.socket) -> bool:
        """If this call comes from another bridge, pass it on and return True."""
        if connection.recv(1, socket.MSG_PEEK) != GREETING:
            return False
        with closing(connection), suppress(BlockingIOError):  # it will call again
            socket.send_fds(self._state.handing, [connection.recv(1)], [connection.fileno()])
        return True

    def skip_to(self) -> int:
        """Another shard went on without this one until then."""
        return self._state.cells[self._state.head + SKIP_TO]

    def flush(self, time: int) -> None:
        """The nodes here have done all that comes before this time. Pass on what they have sent, and say so."""
        self._state.cells[self._state.head + FLUSH] = time
        self._bounds.wake(self._bounds.bridge)

    def flushed(self, time: int) -> bool:
        """Whether every neighbour's `flush` has come through."""
        return set(self._state.column(FLUSHED)) <= {time}

    def silent(self) -> list[int]:
        """The shards that this one goes on without."""
        return self._beyond(self._state.column(CUT))

    def broken(self) -> list[int]:
        """The shards to or from whose nodes a message may ever have been lost."""
        return self._beyond(self._state.column(BREAKS))

    def missed(self) -> list[int]:
        """The machines of the live shards that have been waited for in vain. Only the council can end that."""
        map = self._context.feed.map()
        unheard = self._beyond(
            [TICK * ticks > _MISSED_AFTER * map.patience for ticks in self._state.column(UNHEARD)]
        )
        return sorted({shard.rank for shard in map.shards if shard.is_live and shard.number in unheard})

    def spoils_the_run(self) -> bool:
        """Whether the run must go back to its checkpoint. Nothing since then may be saved or called its end."""
        return not self._context.serves and any(self._state.column(BREAKS))

    def take_outages(self) -> set[tuple[int, int]]:
        """The directed links on which messages are being lost, or may have been since the last call."""
        cuts, before = self._state.column(CUT), self._breaks
        self._breaks = self._state.column(BREAKS)
        if self._breaks == before and not any(cuts):
            return set()
        rows = zip(self._bounds.leaving, cuts, before, self._breaks, strict=True)
        lossy = [span for span, cut, then, now in rows if cut or then != now]
        return {link for span in lossy for link in ((span.near, span.far), (span.far, span.near))}

    def _beyond(self, marks: list[int]) -> list[int]:
        """The shards at the far ends of the marked links."""
        if not any(marks):
            return []
        far = {span.far for span, mark in zip(self._bounds.leaving, marks, strict=True) if mark}
        return [shard.number for shard in self._context.feed.map().shards if not far.isdisjoint(shard.nodes)]

    def _tick(self) -> None:
        """The bridge reads the map and sends heartbeats at these ticks, so a shard that is stopped falls silent."""
        cells, head = self._state.cells, self._state.head
        while True:
            if cells[head + TICKS_SEEN] != cells[head + TICKS]:
                self._process.resume()
            cells[head + TICKS] += 1
            self._bounds.wake(self._bounds.bridge)
            sleep(TICK)
