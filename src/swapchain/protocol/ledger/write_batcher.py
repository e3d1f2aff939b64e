"""Group commit: gathers what all of an endpoint's ledgers have to store into one write at a time."""

from typing import Final, final

from librt.strings import BytesWriter
from msgspec import msgpack
from mypy_extensions import i64

from swapchain.formats import records
from swapchain.formats.entries import SUMMARIES
from swapchain.planning.network import WRITE_GAP
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import Timer
from swapchain.protocol.ledger.peer_state import PeerState
from swapchain.protocol.messagepack import write_array_head
from swapchain.protocol.packed_entry import write_frame_head

_LARGE_GROUP: Final = 3  # ledgers. So many are worth a write, which then starts one write's time sooner


@final
class WriteBatcher(Timer):
    """The ledgers that wait for the next write are a linked list, and so are those in the write under way."""

    def __init__(self, context: NodeContext) -> None:
        super().__init__()
        self._waiting: i64 = 0
        self._first_waiting: PeerState | None = None
        self._last_waiting: PeerState | None = None
        self._first_writing: PeerState | None = None
        self._next_write: i64 = 0
        self._disk: Final[i64] = context.network.disks[context.me]
        self._runtime: Final = context.runtime
        self._trace: Final = context.trace

    def add(self, peer_state: PeerState) -> None:
        if peer_state.ledger.unwritten_frames() or peer_state.summary_owed:
            if not peer_state.unwritten:
                if self._last_waiting is None:
                    self._first_waiting = peer_state
                else:
                    self._last_waiting.next_unwritten = peer_state
                self._last_waiting, peer_state.unwritten = peer_state, True
                self._waiting += 1
            # It may have one copy only, or requests wait for it, so it waits for no group.
            if peer_state.ledger.reconciling() or not peer_state.ready:
                self._next_write = 0

    def on_timer(self, now: i64) -> None:
        """The endpoint flushes after every event, and this was one."""

    def flush(self, now: i64) -> None:
        if not self._waiting or self._first_writing is not None:
            return
        due = self._next_write - (self._disk if self._waiting >= _LARGE_GROUP else i64(0))
        if now < due:
            self._runtime.set_timer_by(self, due)
        else:
            self._write(now)

    def _write(self, now: i64) -> None:
        frames = BytesWriter()
        write_array_head(frames, self._take_waiting())
        self._write_summaries(frames)
        peer_state = self._first_writing
        while peer_state is not None:
            ledger = peer_state.ledger
            ledger.write_frames(frames)
            peer_state.unwritten, peer_state.writing = False, (ledger.own.length, ledger.copy.length)
            peer_state = peer_state.next_writing
        self._next_write = now + WRITE_GAP * self._disk
        self._runtime.write(frames.getvalue())

    def _take_waiting(self) -> i64:
        """The waiting ledgers become those of the write. Returns how many frames they have."""
        frames: i64 = 0
        peer_state = self._first_writing = self._first_waiting
        self._first_waiting, self._last_waiting, self._waiting = None, None, 0
        while peer_state is not None:
            peer_state.writing_summary = peer_state.summary_owed or peer_state.summary_due()
            frames += peer_state.ledger.unwritten_frames() + i64(peer_state.writing_summary)
            peer_state.next_writing, peer_state.next_unwritten = peer_state.next_unwritten, None
            peer_state = peer_state.next_writing
        return frames

    def _write_summaries(self, frames: BytesWriter) -> None:
        peer_state = self._first_writing
        while peer_state is not None:
            if peer_state.writing_summary:
                write_frame_head(frames, peer_state.peer, SUMMARIES, 0, 1)
                frames.write(msgpack.encode(peer_state.summarise()))
            peer_state = peer_state.next_writing

    def on_stored(self, now: i64) -> None:
        peer_state = self._first_writing
        while peer_state is not None:
            self._trace.record(records.SYNC, peer_state.writing[0], peer_state.writing[1], 0, peer_state.peer)
            peer_state = peer_state.next_writing
        while (peer_state := self._first_writing) is not None:
            peer_state.on_stored(now)
            self._first_writing, peer_state.next_writing = peer_state.next_writing, None
