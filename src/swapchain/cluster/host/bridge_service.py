"""A host's side of its *bridge*, the process that carries the links between this machine and the others."""

import socket
from contextlib import closing, suppress
from threading import Event, Thread
from time import sleep
from typing import Final

from swapchain.cluster.bridge.connector import GREETING
from swapchain.cluster.bridge.state import (
    BREAKS,
    FLUSH,
    FLUSHED,
    SILENT,
    SKIP_TO,
    TICK,
    TICKS,
    TICKS_SEEN,
    UNHEARD,
)
from swapchain.cluster.control.child_messages import CarryLinks
from swapchain.cluster.control.fork_server import ForkServer
from swapchain.cluster.host.supervisor import Supervisor
from swapchain.cluster.host_context import HostContext

_SPARE_TICKS: Final = 4  # a machine that others go on without has its last grant from each a little later


class BridgeService:
    def __init__(self, context: HostContext, fork_server: ForkServer) -> None:
        self._bounds, self._state = context.bounds, context.bridge_state
        self._process = Supervisor(fork_server, CarryLinks(), "the bridge", context.bridge_inboxes())
        self._stall_timeout = context.config.options.stall_timeout
        self._goes_back = context.config.generation is not None
        self.errors = self._process.errors
        self.stranded = False  # its time cannot go on without a majority, so no machine should wait for it
        self._links: dict[int, set[tuple[int, int]]] = {}  # by the other machine's rank
        for span in self._bounds.leaving:
            both_ways = (span.near, span.far), (span.far, span.near)
            self._links.setdefault(context.placement[span.far], set()).update(both_ways)
        self._breaks = dict.fromkeys(self._links, 0)

    def start(self, working: Event) -> None:
        """Once this machine's nodes are up. The bridge is silent while the host is not `working`."""
        if self._links:
            self._process.start()
            Thread(target=self._tick, args=(working,), daemon=True).start()

    def divert(self, connection: socket.socket) -> bool:
        """If this call to the host's port comes from another bridge, pass it on and return True."""
        if connection.recv(1, socket.MSG_PEEK) != GREETING:
            return False
        with closing(connection), suppress(BlockingIOError):  # it will call again
            socket.send_fds(self._state.handing, [connection.recv(1)], [connection.fileno()])
        return True

    def skip_to(self) -> int:
        """Another machine went on without this one until then."""
        return self._state.cells[self._state.head + SKIP_TO]

    def flush(self, time: int) -> None:
        """The nodes here have done all that comes before this time. Pass on what they have sent, and say so."""
        self._state.cells[self._state.head + FLUSH] = time
        self._bounds.wake(self._bounds.bridge)

    def flushed(self, time: int) -> bool:
        """Whether every other machine's `flush` has come through."""
        return all(self._state.cells[self._state.row(rank) + FLUSHED] == time for rank in self._links)

    def silent(self) -> list[int]:
        return [rank for rank in self._links if self._state.cells[self._state.row(rank) + SILENT]]

    def broken(self) -> list[int]:
        """The machines to or from which a message may ever have been lost."""
        return [rank for rank in self._links if self._state.cells[self._state.row(rank) + BREAKS]]

    def spoils_the_run(self) -> bool:
        """Whether the run must go back to its checkpoint. Nothing since then may be saved or called its end."""
        return self._goes_back and bool(self.broken() or self.silent())

    def patience(self, rank: int) -> float:
        """The wall seconds for which this machine will certainly not go on without that one."""
        cells, row = self._state.cells, self._state.row(rank)
        left = self._stall_timeout - TICK * (int(cells[row + UNHEARD]) + _SPARE_TICKS)
        return 0.0 if cells[row + SILENT] else max(left, 0.0)

    def take_outages(self) -> set[tuple[int, int]]:
        """The directed links on which messages are being lost, or may have been since the last call."""
        ranks = self.silent()
        for rank, before in self._breaks.items():
            self._breaks[rank] = self._state.cells[self._state.row(rank) + BREAKS]
            if self._breaks[rank] != before:
                ranks.append(rank)
        return {link for rank in ranks for link in self._links[rank]}

    def _tick(self, working: Event) -> None:
        """The bridge's heartbeats and timeouts go by these ticks, so a host that is stopped falls silent."""
        cells, head = self._state.cells, self._state.head
        while working.wait():
            if cells[head + TICKS_SEEN] != cells[head + TICKS]:
                self._process.resume()
            cells[head + TICKS] += not self.stranded
            self._bounds.wake(self._bounds.bridge)
            sleep(TICK)
