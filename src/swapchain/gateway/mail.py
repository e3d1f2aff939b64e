"""Messages between the programs of one application at two sites. They cross the network like any peer message.

A *stream* numbers them, and repeats them until they are acknowledged. It is in memory only, so it ends when either site
restarts. The reader is then told, at that place among the messages, that some may be missing. Only the sender can know
that, so it keeps a note of each stream that may have unread messages, and begins the next with a *gap*.
"""

from collections import Counter, deque
from collections.abc import Iterable
from itertools import islice
from typing import Final

from msgspec import Struct, msgpack

from swapchain.client_protocol.messages import (
    MOST_HELD,
    MOST_MAIL,
    MOST_TEAM_MAIL,
    Done,
    Receive,
    Refusal,
    Withdraw,
    owner_of,
)
from swapchain.gateway.connection import Connection
from swapchain.gateway.mail_notes import MailNotes
from swapchain.gateway.unread import Unread, size_of
from swapchain.protocol.interfaces import Runtime
from swapchain.protocol.nodes.endpoint import Endpoint
from swapchain.protocol.peer_messages import ForPrograms
from swapchain.runtime.callback_timer import CallbackTimer

_REPEATED: Final = 64  # messages at once
_QUIET: Final = (
    2  # base timeouts for which a stream stays noted after all was read, so a dialogue needs one note
)
_MOST_DOUBLINGS: Final = 3  # of the wait for an acknowledgement
_FULL: Final = (
    f"{MOST_MAIL} bytes of an application, and {MOST_TEAM_MAIL} of a team, may be on their way to a peer, "
    "which is out of reach or does not read"
)


class _Packet(Struct, array_like=True):
    app: str
    boots: tuple[int, int]  # of its sender and its receiver
    number: int  # of the message or, in an acknowledgement, of the first that is missing
    acknowledges: bool
    data: bytes | None = None  # None stands for the messages that the last stream may have lost
    read: int = 0  # programs at its sender have been given at least so many messages


_decode: Final = msgpack.Decoder(_Packet).decode


class _Stream:
    """Of one application with one peer, both ways."""

    def __init__(
        self,
        endpoint: Endpoint,
        runtime: Runtime,
        notes: MailNotes,
        peer: int,
        app: str,
        shared: Counter[str],
    ) -> None:
        """`shared` has the sizes of the `outbox` and the `unread` messages of its owner's streams with this peer."""
        self.unread = Unread(shared, self.review)
        self._notes, self._shared = notes, shared
        self._quiet = CallbackTimer(self.drop_note)
        self.is_closing = False
        self._endpoint, self._runtime, self._peer, self._app = endpoint, runtime, peer, app
        self._timer = CallbackTimer(self._repeat)
        self._outbox: deque[bytes | None] = deque()
        self._outbox_size = 0
        self._read = self._acknowledged = self._sent = self._repeated = 0  # the numbers after the last such
        self._retries = 0
        self._look_again = CallbackTimer(self.review)  # whether a borrower's connection has closed
        self._early: dict[int, bytes | None] = {}
        self._received = self._said_read = 0

    def send(self, now: int, data: bytes, in_lockstep: bool) -> None:
        size = size_of(data)
        if self._outbox_size + size > MOST_MAIL or self._shared["outbox"] + size > MOST_TEAM_MAIL:
            raise Refusal("too_many_requests", _FULL, self._patience() / 1000)
        self._notes.add(now, self._peer, self._app, at_once=in_lockstep)
        self._outbox.append(data)
        self._outbox_size += size
        self._shared["outbox"] += size
        self.transmit(now)

    def begin_with_gap(self) -> None:
        self._outbox.appendleft(None)

    def add_gap(self) -> None:
        if not self._outbox or self._outbox[-1] is not None:
            self._outbox.append(None)

    def drop_note(self, now: int) -> None:
        if self._read >= self._acknowledged + len(self._outbox):
            self._notes.remove(now, self._peer, self._app)

    def transmit(self, now: int) -> None:
        """What has never been sent. A restarted site must first learn its peer's incarnation."""
        peer_state = self._endpoint.peer_states.get(self._peer)
        while (peer_state is None or peer_state.ready) and self._sent < self._acknowledged + len(
            self._outbox
        ):
            self._post(now, self._sent, False, self._outbox[self._sent - self._acknowledged])
            self._sent += 1
            self._runtime.set_timer_by(self._timer, now + self._patience())

    def on_packet(self, now: int, packet: _Packet) -> None:
        if packet.boots[::-1] != self._boots():
            return
        if packet.read > self._read:
            self._read = packet.read
            quiet = 0 if self.is_closing else _QUIET * self._endpoint.network.base_timeout
            self._runtime.set_timer(self._quiet, now + quiet)
        if packet.acknowledges:
            return self._on_acknowledged(now, packet.number)
        is_new = packet.number >= self._received and packet.number not in self._early
        if is_new and self.unread.size < MOST_MAIL and self._shared["unread"] < MOST_TEAM_MAIL:
            self._early[packet.number] = packet.data
        while self._received in self._early:
            self.unread.add(self._early.pop(self._received))
            self._received += 1
        self._hand_over(now)
        self._post(now, self._received, True, suspect=not is_new)

    def read(self, now: int, connection: Connection, command: Receive | Withdraw) -> None:
        self.unread.carry_out(connection, command)
        self.review(now)

    def review(self, now: int) -> None:
        self._hand_over(now)
        if not self.unread and self._said_read < self._received:
            self._post(now, self._received, True)

    def _hand_over(self, now: int) -> None:
        if self.unread.hand_over(now):
            self._runtime.set_timer_by(self._look_again, now + self._endpoint.network.base_timeout)

    def start_again(self, now: int, attached: list[Connection]) -> None:
        """The peer has restarted. What it has not said was read may be lost or read, so it is not sent again."""
        self._drop(self._sent - self._acknowledged)
        if self._read < self._sent:
            self.begin_with_gap()
        self._read = self._acknowledged = self._sent = self._repeated = self._retries = 0
        self._received = self._said_read = 0
        self._early.clear()
        self.unread.add_gap(attached)
        self._hand_over(now)
        self._runtime.set_timer(self._timer, now)

    def _on_acknowledged(self, now: int, number: int) -> None:
        if number > self._acknowledged:
            self._drop(number - self._acknowledged)
            self._acknowledged, was_repeated, self._retries = number, number <= self._repeated, 0
            self._runtime.cancel(self._timer)
            if number < self._sent:
                self._runtime.set_timer(self._timer, now + self._patience())
            if was_repeated:
                self._repeat_from(now, self._repeated)

    def _drop(self, count: int) -> None:
        size = sum(size_of(self._outbox.popleft()) for _ in range(count))
        self._outbox_size -= size
        self._shared["outbox"] -= size

    def _repeat(self, now: int) -> None:
        if self._acknowledged < self._sent:
            self._repeat_from(now, self._acknowledged)
            self._retries = min(self._retries + 1, _MOST_DOUBLINGS)
            self._runtime.set_timer(self._timer, now + self._patience())
        self.transmit(now)

    def _repeat_from(self, now: int, first: int) -> None:
        self._repeated = min(self._sent, self._acknowledged + _REPEATED)
        again = islice(self._outbox, first - self._acknowledged, self._repeated - self._acknowledged)
        for number, data in enumerate(again, first):
            self._post(now, number, False, data, suspect=True)

    def _post(
        self, now: int, number: int, acknowledges: bool, data: bytes | None = None, suspect: bool = False
    ) -> None:
        if not self.unread:
            self._said_read = self._received
        packet = _Packet(self._app, self._boots(), number, acknowledges, data, self._said_read)
        message = ForPrograms(msgpack.encode(packet))
        self._endpoint.forward(now, self._endpoint.failover.quickest(self._peer).routed(message, suspect))

    def _boots(self) -> tuple[int, int]:
        peer_state = self._endpoint.peer_states.get(self._peer)
        return self._endpoint.boot, peer_state.ledger.peer_boot if peer_state else 0

    def _patience(self) -> int:
        failover = self._endpoint.failover
        round_trip = failover.quickest(self._peer).delay + failover.way_back(self._peer)
        return round_trip + 2 * self._endpoint.network.late_after << self._retries


class Mail:
    def __init__(self, endpoint: Endpoint, runtime: Runtime, notes: MailNotes) -> None:
        self._endpoint, self._runtime, self._notes = endpoint, runtime, notes
        self._streams: dict[tuple[int, str], _Stream] = {}  # by peer and application
        self._shared: dict[tuple[int, str], Counter[str]] = {}  # by peer and owner
        self._read_by: dict[Connection, dict[_Stream, None]] = {}
        self._left: list[_Stream] = []
        self._gaps: deque[tuple[Connection, int, int | None]] = (
            deque()
        )  # yet to be noted: the peer and the `ref`
        self._unnoted = self._gaps.copy()  # those for which that has failed
        self._retry = CallbackTimer(self._note_again)
        for peer, mailing in notes.by_peer.items():
            for app in mailing.apps:
                self._stream(peer, app).begin_with_gap()

    def send(self, now: int, connection: Connection, peer: int, data: bytes) -> None:
        self._stream(peer, connection.app).send(now, data, connection.lockstep)

    def add_gap(self, connection: Connection, peer: int, ref: int | None) -> None:
        """It takes its place at once, even while time stands still. It leaves, and is noted, with the next `review`."""
        self._stream(peer, connection.app).add_gap()
        if len(self._gaps) + len(self._unnoted) >= MOST_HELD:
            raise Refusal("too_many_requests", f"{MOST_HELD} such commands wait for the disk")
        self._gaps.append((connection, peer, ref))

    def confirm(self, now: int, connection: Connection, peer: int, ref: int | None) -> None:
        """Answers a `send` once the note of it is durable, which in lockstep it already is."""

        def answer() -> None:
            connection.send(Done(now / 1000, ref))
            connection.flush_soon()

        if connection.lockstep:
            answer()
        else:
            self._notes.when_stored(peer, answer)

    def close(self, now: int) -> None:
        """The cluster is going down. Streams that were read to their end should bring no warning after that."""
        for stream in self._streams.values():
            stream.is_closing = True
            stream.drop_note(now)

    def read(self, now: int, connection: Connection, peer: int, command: Receive | Withdraw) -> None:
        stream = self._stream(peer, connection.app)
        self._read_by.setdefault(connection, {})[stream] = None
        stream.read(now, connection, command)

    def on_packet(self, now: int, peer: int, data: bytes) -> None:
        packet = _decode(data)
        self._stream(peer, packet.app).on_packet(now, packet)

    def on_peer_restarted(self, now: int, peer: int, connections: Iterable[Connection]) -> None:
        attached: dict[str, list[Connection]] = {app: [] for other, app in self._streams if other == peer}
        for connection in connections:
            attached.setdefault(connection.app, []).append(connection)
        for app, readers in attached.items():
            self._stream(peer, app).start_again(now, readers)

    def on_reconciled(self, now: int) -> None:
        for stream in self._streams.values():
            stream.transmit(now)

    def forget(self, connection: Connection) -> None:
        for stream in self._read_by.pop(connection, ()):
            stream.unread.forget(connection)
            self._left.append(stream)

    def review(self, now: int) -> None:
        """Pass on what the readers that have left said last, and the new gaps."""
        if self._gaps:
            self._note_gaps(now)
        while self._left:
            self._left.pop().review(now)

    def _note_gaps(self, now: int) -> None:
        """A `doubt` whose note cannot be written stays unanswered, so that its client says it again after a restart."""
        gaps, self._gaps = self._gaps, deque()
        for connection, peer, ref in gaps:
            try:
                self._notes.add(now, peer, connection.app, at_once=connection.lockstep)
                self.confirm(now, connection, peer, ref)
            except Refusal:
                if not connection.closed:
                    self._unnoted.append((connection, peer, ref))
                    self._runtime.set_timer_by(self._retry, now + self._endpoint.network.base_timeout)
            self._stream(peer, connection.app).transmit(now)

    def _note_again(self, now: int) -> None:
        self._gaps += self._unnoted
        self._unnoted.clear()
        self._note_gaps(now)

    def _stream(self, peer: int, app: str) -> _Stream:
        if (peer, app) not in self._streams:
            if not self._endpoint.failover.quickest(peer).path:
                raise Refusal("no_route", "no path leads to that site")
            shared = self._shared.setdefault((peer, owner_of(app)), Counter())
            self._streams[peer, app] = _Stream(self._endpoint, self._runtime, self._notes, peer, app, shared)
        return self._streams[peer, app]
