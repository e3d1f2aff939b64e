"""One client's connection, as commands in and messages out. It never blocks, and both of its buffers are bounded."""

from collections import deque
from collections.abc import Callable
from itertools import count
from time import monotonic
from typing import Final

import msgspec
from msgspec import UNSET, UnsetType

from swapchain.client_protocol.address import Address
from swapchain.client_protocol.messages import LONGEST_LINE, MOST_UNREAD, Limits, Message, Refusal, Refused
from swapchain.gateway.lines import commands_in

WIRE_BUFFER: Final = 1 << 16  # bytes of output that a wire takes before its client reads any
_LEAST_READ: Final = 64  # bytes that a read counts for, so that a trickle too soon meets the limit
_PER_LINE: Final = 32  # bytes that a waiting command counts for, besides its own
_MOST_RESTING: Final = 64  # commands that wait, up to which more are read
_END_FOLLOWS_S: Final = 0.5  # wall seconds, within which a forwarded connection's end follows its last line
MOST_OVERTAKEN: Final = 1 << 18  # requests; past that, all count as overtaken
_PER_DIGEST: Final = 4096  # of those, which then take four bytes each

RequestName = tuple[str, str, bool, str]  # the application, the peer, `incoming` and the key

encode: Final = msgspec.json.Encoder().encode
_numbers: Final = count()


def _digest(request: RequestName) -> bytes:
    return (hash(request) & 0xFFFF_FFFF).to_bytes(4, "big")


class Wire:
    """What carries a connection's bytes. A `forwarded` one comes through a tunnel or a proxy."""

    def __init__(self, forwarded: bool) -> None:
        self.forwarded = forwarded
        self.connection: Connection | None = None  # from when it is admitted

    def read(self) -> bytes | None:
        """None if nothing has come, and no bytes once the client has closed its end."""
        raise NotImplementedError

    def write(self, data: bytes) -> int:
        """How many bytes it has taken, or -1 if it is broken."""
        raise NotImplementedError

    def has_hung_up(self) -> bool:
        """Whether the client has closed its end, though what it sent before may be unread."""
        raise NotImplementedError

    def watch(self, for_input: bool, for_room: bool) -> None:
        """Says what the site is to be woken for. At first that is input."""
        raise NotImplementedError

    def close(self) -> None:
        raise NotImplementedError


class Port:
    """Where a site's wires come from. It takes the `most` at once."""

    def __init__(self, address: Address, most: int) -> None:
        self.address, self.most = address, most
        self.is_called = False  # the last `poll` found a client that waits to be accepted

    def is_ready(self) -> bool:
        """Whether `poll` would find something."""
        raise NotImplementedError

    def poll(self) -> "list[Connection]":
        """Flushes the connections that have waited for room, and returns those that have input."""
        raise NotImplementedError

    def accept(self) -> Wire | None:
        raise NotImplementedError

    def close(self) -> None:
        raise NotImplementedError


class Agenda:
    """The connections that need something of the site, so that the others cost it nothing."""

    def __init__(self) -> None:
        self.busy: dict[Connection, None] = {}  # these have commands to carry out, or history to be sent
        self.unflushed: dict[Connection, None] = {}
        self.closed: list[Connection] = []  # and not yet forgotten
        self.stirred: dict[
            Connection, None
        ] = {}  # in lockstep, and their turn or next command may have changed
        self.answered: set[str] = set()  # applications that have had a command about a request carried out
        self.gathers = False  # somebody will `flush`, so that many events can share one packet
        # Whether the site may say anything now. Another may have taken its place.
        self.may_speak: Callable[[], bool] = lambda: True
        # The `has_turn` of a connection in lockstep may have become true.
        self.on_turn: Callable[[], None] = lambda: None

    def put_last(self, connections: "list[Connection]") -> None:
        for connection in connections:
            if connection in self.busy:
                self.busy[connection] = self.busy.pop(connection)

    def flush(self) -> None:
        while self.unflushed:
            self.unflushed.popitem()[0].flush()


class Connection:
    """Output is held back unless the site `may_speak`, however long ago it was asked for."""

    def __init__(self, wire: Wire, agenda: Agenda, longest_hello: int) -> None:
        self.wire = wire
        self.forwarded = wire.forwarded
        self.app = ""  # until it has said hello
        self.owner = ""  # of the application
        self.number: int = next(_numbers)  # a later connection has a higher one
        self.limits: Limits | None = None  # as in the hello of a team's client
        self.client = ""  # its name, if it has given one
        self.has_spoken = False  # since its hello
        self.replaces: Connection | None = None  # once it speaks, since its team is at the limit
        self.has_sent = False  # a message
        self.may_be_left = False  # a later connection of its application has begun to send messages
        self._end_due: float | None = None  # if it was left
        self.closed = False
        self.last_lines: list[bytes] = []  # those that it closed on, which are never carried out
        self.lines: deque[bytes] = deque()  # one for each command
        self.lines_read = 0
        self.due = 0  # of the lines, those that were read before the gateway's present turn began
        self.busy = False  # there is work to do for it besides its lines
        self.lockstep = False
        self.held_back = False  # its next command waits for another program's turn
        self.paused = False  # or until its owner has a share of the site's time again
        self.awaiting_room: dict[Callable[[int], None], None] = {}  # calls that have more answers for it
        self.batches = False  # its messages are sent as arrays
        self.unsent = 0  # bytes
        self.lines_sent = 0  # each message counts as one, also in an array
        self.lines_heard = 0  # as its last `Wait` said
        self._agenda = agenda
        self._overtaken: dict[RequestName | None, int] = {}  # with `lines_sent` then. None stands for all
        self._digests: list[tuple[int, bytes]] = []  # of earlier ones, with `lines_sent` at the last of them
        self._longest_hello = longest_hello
        self._partial = b""
        self._unread = 0  # what the `lines` count for
        self._unseen = 0  # the last so many `lines` have not been looked through for what may go ahead
        self._messages: list[bytes] = []  # since the last flush
        self._left_over = b""  # what the wire has not taken
        self._has_ended = False  # its client has closed its end, behind the `lines`
        self._for_input, self._for_room = True, False  # as the wire is watched

    def on_input(self) -> None:
        """Reads, unless the client is far enough ahead. Then its wire rests until those commands are done."""
        if self._takes_input():
            self.receive()
        else:
            self._watch(False, self._for_room)

    def _takes_input(self) -> bool:
        lines = self.lines
        if not lines:
            return True
        if self.held_back or self.paused:  # its pings must still be found
            return self._unread < MOST_UNREAD and not self._has_ended
        return len(lines) < _MOST_RESTING and self._unread < LONGEST_LINE and not self._has_ended

    def receive(self) -> int:
        """How many bytes there were. The connection's end takes its turn after the lines before it."""
        if self.closed or (data := self.wire.read()) is None:
            return 0
        lines = (self._partial + data).split(b"\n")
        longest = LONGEST_LINE if self.lines_read else self._longest_hello
        if len(lines[0]) > longest:
            self.dismiss(Refusal("line_too_long", f"this line may have {longest} bytes"))
        elif data:
            self._partial = lines.pop()
            for line in commands_in(lines):
                self.lines.append(line)
                self._unread += len(line) + _PER_LINE
                self._unseen += 1
                self.lines_read += 1
            self.review()
        elif self.lines:
            self._has_ended = True
        else:
            self.close()
        return 0 if self.closed else len(data)

    def receive_all(self) -> bool:
        """False if it met its limit, which keeps a flood from taking all the memory or all the time."""
        room = MOST_UNREAD - self._unread
        while min(room, MOST_UNREAD - self._unread) >= LONGEST_LINE:
            if not (received := self.receive()):
                return True
            room -= max(received, _LEAST_READ)
        return False

    def take_line(self) -> bytes:
        self.due, self._end_due = self.due - 1, None
        line = self.lines.popleft()
        self._unread -= len(line) + _PER_LINE
        return line

    def take_ahead(self, goes_ahead: Callable[[bytes], bool]) -> list[bytes]:
        """Out of the `lines`. Each line is looked at only once, however long it waits."""
        lines, ahead = self.lines, []
        unseen = [lines.pop() for _ in range(min(self._unseen, len(lines)))]
        for line in reversed(unseen):
            if goes_ahead(line):
                ahead.append(line)
                self._unread -= len(line) + _PER_LINE
            else:
                lines.append(line)
        self._unseen = 0
        return ahead

    def has_room(self) -> bool:
        """For another answer. A command waits until there is, so only events can fill the buffer."""
        if self.unsent > WIRE_BUFFER and not self._for_room:
            self.flush()
        return not (self._for_room or self.closed)

    def await_room(self, then: Callable[[int], None]) -> None:
        self.awaiting_room[then] = None
        self.ask_for_turn()

    def overtake(self, request: RequestName) -> None:
        """Another connection has had a command about this request, perhaps from a client that has left this one."""
        if self.app in ("", request[0]):
            has_room = len(self._overtaken) + _PER_DIGEST * len(self._digests) < MOST_OVERTAKEN - 1
            if has_room and len(self._overtaken) >= _PER_DIGEST:
                self._digests.append(
                    (self.lines_sent, b"".join([_digest(each) for each in self._overtaken if each]))
                )
                self._overtaken = {None: self._overtaken[None]} if None in self._overtaken else {}
            self._overtaken[request if has_room else None] = self.lines_sent

    def has_heard(self, lines: int) -> None:
        """Its later commands were sent after all that overtook it before the last of those lines."""
        if self._overtaken:
            self._overtaken = {name: sent for name, sent in self._overtaken.items() if sent >= lines}
            self._digests = [each for each in self._digests if each[0] >= lines]

    def _is_overtaken(self, request: RequestName) -> bool:
        """Now and then it is wrongly true, which only makes a client call again."""
        if request in self._overtaken or None in self._overtaken:
            return True
        return any(_digest(request) in digests for _, digests in self._digests)

    def speaker(self) -> "tuple[str, str] | Connection":
        """It is equal for all connections of one client."""
        return (self.app, self.client) if self.client else self

    def close_if_given_up(self, request: RequestName) -> bool:
        """Before a command takes effect: its client may have left, and been answered on a later connection.

        A connection's end comes behind its commands, so it is known to be open only if all that was sent has been read.
        A client that is still there reconnects.
        """
        overtaken = len(self._overtaken) > 0 and self._is_overtaken(request)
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
        return not self.closed and not self.wire.has_hung_up()

    def send(self, message: Message) -> None:
        self.send_line(encode(message))

    def send_line(self, line: bytes) -> None:
        if not self.closed:
            self._messages.append(line)
            self.unsent += len(line) + 1
            self.lines_sent += 1
            if self.lockstep:
                self._agenda.stirred[self] = None
                self._agenda.on_turn()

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
            self._agenda.on_turn()
        self.review()

    def flush_soon(self) -> None:
        if self._agenda.gathers and self.unsent <= WIRE_BUFFER // 4:
            self._agenda.unflushed[self] = None
        else:
            self.flush()

    def flush(self) -> None:
        """Sends what the wire takes."""
        if self.unsent and not self.closed:
            data = self._left_over + self._as_lines()
            taken = self.wire.write(data) if self._agenda.may_speak() else 0
            self._left_over = data[taken:]
            self.unsent = len(self._left_over)
            if taken < 0 or self.unsent > MOST_UNREAD + 2 * (self._longest_hello - LONGEST_LINE):
                return self.close()
            self._watch(self._for_input, self.unsent > 0)
        self.review()

    def _as_lines(self) -> bytes:
        messages = self._messages
        if not messages:
            return b""
        lines = b"[" + b",".join(messages) + b"]\n" if self.batches else b"\n".join(messages) + b"\n"
        messages.clear()
        return lines

    def review(self) -> None:
        """Puts it on the agenda or takes it off. A client that does not read has nothing more done for it."""
        if self.lockstep:
            self._agenda.stirred[self] = None
        if self.closed:
            return
        rests = self._for_room or ((self.held_back or self.paused) and not (self._unseen and self.lines))
        if (self.lines or self.busy) and not rests:
            self._agenda.busy[self] = None
        else:
            self._leave_agenda()
        if not self._for_input and self._takes_input():
            self._watch(True, self._for_room)

    def _leave_agenda(self) -> None:
        if self in self._agenda.busy:
            del self._agenda.busy[self]

    def _watch(self, for_input: bool, for_room: bool) -> None:
        if not self.closed and (for_input != self._for_input or for_room != self._for_room):
            self._for_input, self._for_room = for_input, for_room
            self.wire.watch(for_input, for_room)

    def close(self) -> None:
        if not self.closed:
            self.closed = True
            last = self._partial + (self.wire.read() or b"")
            self.last_lines = [*self.lines, *commands_in(last.split(b"\n")[:-1])]
            self.lines.clear()
            self.wire.close()
            self._leave_agenda()
            self.review()
            self._agenda.closed.append(self)
