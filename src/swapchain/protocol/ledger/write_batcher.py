"""Group commit: gathers what all of an endpoint's ledgers have to store into one write at a time."""

from typing import Final

from librt.strings import BytesWriter
from librt.vecs import append, pop, vec
from msgspec import msgpack
from mypy_extensions import i64

from swapchain.formats import records
from swapchain.formats.entries import SUMMARIES
from swapchain.planning.network import WRITE_GAP
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import Timer
from swapchain.protocol.ledger.peer_state import PeerState
from swapchain.protocol.packed_entry import write_array_head, write_frame_head

_LARGE_GROUP: Final = 3  # ledgers. So many are worth a write, which then starts one write's time sooner


class WriteBatcher(Timer):
    def __init__(self, context: NodeContext) -> None:
        super().__init__()
        self._context: Final = context
        self._waiting = vec[PeerState]()
        self._in_flight = vec[PeerState]()
        self._next_write = 0
        self._disk: Final = context.network.disks[context.me]

    def add(self, peer_state: PeerState) -> None:
        if peer_state.ledger.unwritten_frames() or peer_state.summary_owed:
            if not peer_state.unwritten:
                peer_state.unwritten = True
                self._waiting = append(self._waiting, peer_state)
            # It may have one copy only, or requests wait for it, so it waits for no group.
            if peer_state.ledger.reconciling() or not peer_state.ready:
                self._next_write = 0

    def on_timer(self, now: i64) -> None:
        """The endpoint flushes after every event, and this was one."""

    def flush(self, now: int) -> None:
        if not len(self._waiting) or len(self._in_flight):
            return
        due = self._next_write - (self._disk if len(self._waiting) >= _LARGE_GROUP else 0)
        if now < due:
            self._context.runtime.set_timer_by(self, due)
            return
        self._in_flight, self._waiting = self._waiting, self._in_flight
        frames, count = BytesWriter(), 0
        summaries: list[PeerState] = []
        for peer_state in self._in_flight:
            count += peer_state.ledger.unwritten_frames()
            if peer_state.summary_owed or peer_state.summary_due():
                summaries.append(peer_state)
        write_array_head(frames, count + len(summaries))
        for peer_state in summaries:
            write_frame_head(frames, peer_state.peer, SUMMARIES, 0, 1)
            frames.write(msgpack.encode(peer_state.summarise()))
        for peer_state in self._in_flight:
            ledger = peer_state.ledger
            ledger.write_frames(frames)
            peer_state.unwritten, peer_state.writing = False, (ledger.own.length, ledger.copy.length)
        self._next_write = now + WRITE_GAP * self._disk
        self._context.runtime.write(frames.getvalue())

    def on_stored(self, now: int) -> None:
        for peer_state in self._in_flight:
            self._context.trace.record(
                records.SYNC, peer_state.writing[0], peer_state.writing[1], 0, peer_state.peer
            )
        for peer_state in self._in_flight:
            peer_state.on_stored(now)
        while len(self._in_flight):
            self._in_flight, _ = pop(self._in_flight)
