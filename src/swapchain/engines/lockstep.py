"""All the stations of a network in one process, in exact virtual time."""

from typing import Final

from librt.vecs import vec
from mypy_extensions import i64

from swapchain.engines.agenda import Agenda
from swapchain.engines.station import Station, Wire
from swapchain.engines.traps import Died
from swapchain.hardware.trace import Trace
from swapchain.planning.planner import Planner
from swapchain.protocol.messages import Message
from swapchain.protocol.ports import NEVER


class Lockstep:
    """Gives the station with the earliest event a turn.

    No message can reach a station sooner than its shortest incoming delay, so a turn may run that far.
    """

    def __init__(self, planner: Planner) -> None:
        spans = planner.network.spans
        self.stations: list[LocalStation | None] = [None] * len(spans)  # None while a node is dead
        self.paused = [False] * len(spans)
        self._lookahead: Final = vec[i64](
            [min([span.back for span in near.values()], default=1) for near in spans]
        )
        self._next_turn: Final = vec[i64]([NEVER] * len(spans))
        self._turns: Final = Agenda()

    def wake(self, node: i64, due: i64) -> None:
        if due < self._next_turn[node]:
            self._next_turn[node] = due
            self._turns.add(due, node, None)

    def run(self, until: i64) -> int:
        """Handle every event before this time. Returns early with the number of a node that `Died`, else -1."""
        turns = self._turns
        while (due := turns.next_due) < until:
            turns.take()
            node = turns.sender
            if due != self._next_turn[node]:
                continue
            self._next_turn[node] = NEVER
            station = self.stations[node]
            if station is None or self.paused[node]:
                continue
            try:
                station.advance(min(due + self._lookahead[node], until) - 1)
            except Died:
                return node
            self.wake(node, station.next_due())
        return -1


class LocalStation(Station):
    def __init__(self, lockstep: Lockstep, planner: Planner, me: int, boot: int, trace: Trace) -> None:
        self._lockstep: Final = lockstep
        super().__init__(planner, me, boot, trace)

    def transmit(self, wire: Wire, due: i64, message: Message) -> None:
        far = self._lockstep.stations[wire.neighbour]
        if far is not None:
            far.deliver(self.me, due, message)
            self._lockstep.wake(wire.neighbour, due)
