"""One client's socket, as lines in and lines out. It never blocks, and both of its buffers are bounded."""

import socket
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from itertools import count
from selectors import EVENT_READ, EVENT_WRITE, BaseSelector
from time import monotonic
from typing import Final

import msgspec
from msgspec import UNSET, UnsetType

from swapchain.client_protocol.address import FROM_TUNNEL, has_hung_up
from swapchain.client_protocol.messages import LONGEST_LINE, MOST_UNREAD, Limits, Message, Refusal, Refused

_KERNEL_BUFFER: Final = 1 << 16
_LEAST_READ: Final = 64  # bytes that a read counts for, so that a trickle too soon meets the limit
_MOST_RESTING: Final = 64  # lines of a connection that is held back, up to which more are read
_END_FOLLOWS_S: Final = 0.5  # wall seconds, within which a forwarded connection's end follows its last line
MOST_OVERTAKEN: Final = 4096  # requests; past that, all count as overtaken

RequestName = tuple[str, str, bool, str]  # the application, the peer, `incoming` and the key

encode: Final = msgspec.json.Encoder().encode
_numbers: Final = count()


class Connection:
    """Output is held back unless `may_speak`, however long ago it was asked for."""

    def __init__(
        self, sock: socket.socket, selector: BaseSelector, may_speak: Callable[[], bool],
        unflushed: "dict[Connection, None] | None",
    ) -> None:  # fmt: skip
        self.forwarded = sock.family != socket.AF_UNIX and sock.getpeername()[0] == FROM_TUNNEL
        sock.setblocking(False)
        if sock.family != socket.AF_UNIX:
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _KERNEL_BUFFER)
        self.app = ""  # until it has said hello
        self.number = next(_numbers)  # a later connection has a higher one
        self.limits: Limits | None = None  # as in the hello of a team's client
        self.client = ""  # its name, if it has given one
        self.has_spoken = False  # since its hello
        self.replaces: Connection | None = None  # once it speaks, since its team is at the limit
        self.has_sent = False  # a message
        self.may_be_left = False  # a later connection of its application has begun to send messages
        self._end_due: float | None = None  # if it was left
        self.closed = False
        self.last_lines: list[bytes] = []  # those that it closed on, which are never carried out
        self.lines: deque[bytes] = deque()
        self.due = 0  # of the lines, those that were read before the gateway's present turn began
        self.unsent = bytearray()
        self.busy = False  # there is work to do for it besides its lines
        self.lockstep = False
        self.held_back = False  # its next command waits for another program's turn
        self.lines_sent = 0
        self.lines_heard = 0  # as its last `Wait` said
        self.on_turn: Callable[[], None] = lambda: (
            None
        )  # it is in lockstep, and `has_turn` may have become true
        self._unflushed = unflushed
        self._sock = sock
        self._selector = selector
        self._may_speak = may_speak
        self._overtaken: dict[RequestName | None, int] = {}  # with `lines_sent` then. None stands for all
        self._partial = b""
        self._interest = EVENT_READ
        selector.register(sock, EVENT_READ, self)

    def receive(self) -> int:
        """How many bytes there were. The connection's end takes its turn after the lines before it."""
        try:
            data = self._sock.recv(LONGEST_LINE)
        except BlockingIOError:
            return 0
        except OSError:
            data = b""
        lines = (self._partial + data).split(b"\n")
        if len(lines[0]) > LONGEST_LINE:
            self.dismiss(Refusal("line_too_long", f"a line may have {LONGEST_LINE} bytes"))
        elif data:
            self._partial = lines.pop()
            self.lines.extend(filter(bytes.strip, lines))
        elif not self.lines:
            self.close()
        return 0 if self.closed else len(data)

    def receive_all(self) -> bool:
        """False if it met its limit, which keeps a flood from taking all the memory or all the time."""
        room = MOST_UNREAD - sum(map(len, self.lines))
        while room >= LONGEST_LINE:
            if self.closed or not (received := self.receive()):
                return True
            room -= max(received, _LEAST_READ)
        return False

    def take_line(self) -> bytes:
        self.due, self._end_due = self.due - 1, None
        return self.lines.popleft()

    def overtake(self, request: RequestName) -> None:
        """Another connection has had a command about this request, perhaps from a client that has left this one."""
        if self.app in ("", request[0]):
            self._overtaken[request if len(self._overtaken) < MOST_OVERTAKEN - 1 else None] = self.lines_sent

    def has_heard(self, lines: int) -> None:
        """Its later commands were sent after all that overtook it before the last of those lines."""
        self._overtaken = {name: sent for name, sent in self._overtaken.items() if sent >= lines}

    def speaker(self) -> "tuple[str, str] | Connection":
        """It is equal for all connections of one client."""
        return (self.app, self.client) if self.client else self

    def close_if_given_up(self, request: RequestName) -> bool:
        """Before a command takes effect: its client may have left, and been answered on a later connection.

        A connection's end comes behind its commands, so it is known to be open only if all that was sent has been read.
        A client that is still there reconnects.
        """
        overtaken = request in self._overtaken or None in self._overtaken
        if overtaken and (self.forwarded or not self._seems_open()):
            self.flush()
            self.close()
        return self.closed

    def may_send(self) -> bool:
        """Before a message that may be older than a later connection's. Ask until it is true, or this closes."""
        is_due = self.await_end() <= monotonic()
        if not self._seems_open():
            self.flush()
            self.close()
        elif is_due:
            self.may_be_left, self._end_due = False, None
        return not self.may_be_left

    def await_end(self) -> float:
        """The wall time by which its end has come, if its client left just after the first of the `lines`."""
        if self._end_due is None:
            self._end_due = monotonic() + _END_FOLLOWS_S * self.forwarded
        return self._end_due

    def _seems_open(self) -> bool:
        if self.receive() and not self.receive_all():
            return False
        return not self.closed and not has_hung_up(self._sock)

    def send(self, message: Message) -> None:
        self.send_line(encode(message))

    def send_line(self, line: bytes) -> None:
        if not self.closed:
            self.unsent += line + b"\n"
            self.lines_sent += 1
            if self.lockstep:
                self.on_turn()

    def has_turn(self) -> bool:
        """Whether simulated time must wait, for its program or for what the site owes it."""
        return self.lockstep and not self.closed and (self.busy or self.lines_heard != self.lines_sent)

    def refuse(self, refusal: Refusal, ref: int | None) -> None:
        answer = Refused(refusal.reason, refusal.message, refusal.retry_ms, ref)
        if refusal.fidelity_bound is not None:
            answer.fidelity_bound, answer.ruled_out = refusal.fidelity_bound, bool(refusal.ruled_out)
        self.send(answer)

    def dismiss(self, refusal: Refusal, ref: int | None = None, proof: str | UnsetType = UNSET) -> None:
        self.send(Refused(refusal.reason, refusal.message, refusal.retry_ms, ref, proof))
        self.flush()
        self.close()

    def ask_for_turn(self) -> None:
        self.busy = True
        if self.lockstep:
            self.on_turn()
        self.flush_soon()

    def flush_soon(self) -> None:
        """At the end of the node's turn, if the gateway gathers its output, so that many events share one packet."""
        if self._unflushed is None or len(self.unsent) > _KERNEL_BUFFER // 4:
            self.flush()
        else:
            self._unflushed[self] = None

    def flush(self) -> None:
        """Send what the socket takes, and say what to wake the node for."""
        if self.closed:
            return
        try:
            if self.unsent and self._may_speak():
                del self.unsent[: self._sock.send(self.unsent)]
        except BlockingIOError:
            pass
        except OSError:
            self.close()
            return
        if len(self.unsent) > MOST_UNREAD:
            self.close()
            return
        # A socket is nearly always writable, so asking for that is how leftover work gets another turn.
        rests = self.held_back and len(self.lines) < _MOST_RESTING
        wants_turn = self.unsent or (not rests and (self.lines or self.busy))
        interest = (0 if self.lines and not rests else EVENT_READ) | (EVENT_WRITE if wants_turn else 0)
        if interest != self._interest:
            self._interest = interest
            self._selector.modify(self._sock, interest, self)

    def close(self) -> None:
        if not self.closed:
            self.closed = True
            with suppress(OSError):
                self._partial += self._sock.recv(LONGEST_LINE)
            self.last_lines = [*self.lines, *self._partial.split(b"\n")[:-1]]
            self.lines.clear()
            self._selector.unregister(self._sock)
            self._sock.close()
