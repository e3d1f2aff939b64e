"""One client's place in its application's events.

With each peer, a subscription is either *behind*, and fed from the index as fast as it reads, or *live*, and
sent each event as it happens. Either way a request is introduced, with `accepted`, before its other events.
A client may *defer* a long history. It is then live at once, and asks for the rest page by page.
None of this begins until the client's cursor is known to lie in this history.
"""

from collections import deque
from typing import Any, Final

from msgspec import Raw

from swapchain.client_protocol.messages import (
    Accepted,
    Ask,
    Deferred,
    Hello,
    History,
    Page,
    Pong,
    Refusal,
    Status,
    Submit,
    subject,
)
from swapchain.gateway.connection import Connection, encode
from swapchain.gateway.ledgers import Ledgers
from swapchain.gateway.request_index import RequestIndex, Topic, Unfinished

_PER_TURN: Final = 128  # verdicts of one peer, or introductions
_ENOUGH: Final = 1 << 15  # bytes of output, after which the other peers wait for the next turn
_PAGE: Final = 3 << 14  # bytes, after which a page is full
_RETRY_MS: Final = 50.0
_MISSED_PER_TURN: Final = (
    32  # so many new events earn a turn, so that the history is sent faster than it grows
)
_READING_S: Final = 1e-4  # wall seconds that a client may need for each verdict of its history
_MOST_READING_S: Final = 3.0  # for all that the buffers hold
# The kinds of events, as bits.
ACCEPTED: Final = 1
OPENED: Final = 2
DELIVERED: Final = 4
VOID: Final = 8
ENDED: Final = 16
_EVENTS: Final = {
    "accepted": ACCEPTED,
    "opened": OPENED,
    "delivered": DELIVERED,
    "void": VOID,
    "ended": ENDED,
}


class Call:
    """A command that may have to wait."""

    def __init__(self, command: Submit | Ask) -> None:
        self.command = command
        self.identity = (
            0  # of the request that a submit would make. Its deadline runs from this identity's stamp
        )


class Subscription:
    def __init__(self, connection: Connection, index: RequestIndex, ledgers: Ledgers, hello: Hello) -> None:
        self.connection = connection
        self.retries: deque[Call] = deque()  # commands that had to wait, and can now be tried again
        self.waiting = 0  # commands that still wait
        self.held: dict[str, list[Call]] = {}  # by peer: those that wait until it is `ready`
        self._index = index
        self._ledgers = ledgers
        self._behind = dict.fromkeys(ledgers.peers, 0) | hello.after  # whose turn is next comes first
        self._unchecked = {peer: hello.last.get(peer) for peer in self._behind}
        # The events that the client has not asked for, and how their lines begin.
        unwanted = [] if hello.events is None else [name for name in _EVENTS if name not in hello.events]
        self._unwanted = sum(_EVENTS[name] for name in unwanted)
        self._unwanted_lines = tuple(b'{"type":"%b"' % name.encode() for name in unwanted)
        self._to_introduce: deque[Status] = deque()
        self._introduced: dict[str, Status] = {}  # and not ended yet
        self._most_unasked: int | None = None  # verdicts of a peer, once the client has said so
        self._missed = 0
        self._resent = 0  # verdicts since `was_fed` was last asked
        self._read_by = 0.0  # the wall time by which the client can have read the earlier ones

    def ready(self, peer: str) -> bool:
        """Whether the site knows as much of this peer's ledger as the client does."""
        if peer in self._unchecked and self._ledgers.reconciled(peer) and self._cursor_is_reached(peer):
            del self._unchecked[peer]
            for call in self.held.pop(peer, ()):
                self.release(call)
        return peer not in self._unchecked

    def release(self, call: Call) -> None:
        self.waiting -= 1
        self.retries.append(call)
        self.connection.ask_for_turn()

    def is_behind(self) -> bool:
        return len(self._behind) > 0 or bool(self._to_introduce)

    def on_event(self, its: Unfinished, kind: int, line: bytes) -> None:
        """An event has just happened to this request. Its acceptance comes without a line."""
        if its.topic.peer in self._behind:
            if not self.ready(its.topic.peer):
                return
            if kind != OPENED:
                self._missed += 1
                if not self._missed % _MISSED_PER_TURN:
                    self.connection.flush()
                    self.catch_up()
                self.connection.ask_for_turn()
                self.connection.flush_soon()
                return
        if its.request not in self._introduced:
            self._introduce(its.status)
        if kind != ACCEPTED and not kind & self._unwanted:
            self.connection.send_line(line)
        if kind == ENDED:
            del self._introduced[its.request]
        if kind == OPENED:  # its lease is running
            self.connection.flush()
        else:
            self.connection.flush_soon()

    def expect(self, status: Status) -> None:
        """Introduce a request now if any of its events are still to come, so that the client can tell."""
        if status.outcome == "open" or self._behind.get(status.peer, status.cursor) < status.cursor:
            self._introduce(status)

    def catch_up(self) -> bool:
        """Send a little of what the client has missed. Returns whether more could be sent."""
        peers = [peer for peer in self._behind if self.ready(peer)]
        if self.connection.unsent:
            return bool(peers or self._to_introduce)
        for _ in range(min(len(self._to_introduce), _PER_TURN)):
            if (status := self._to_introduce.popleft()).outcome == "open":
                self._introduce(status)
        for peer in peers:
            self._resend(Topic(self.connection.app, peer))
            if self.connection.unsent > _ENOUGH:
                break
        return bool(self._to_introduce) or any(peer in self._behind for peer in peers)

    def was_fed(self, wall: float) -> bool:
        """Whether the site has sent it history since this was last asked, or it may still be reading that."""
        resent, self._resent = self._resent, 0
        self._read_by = min(max(self._read_by, wall) + resent * _READING_S, wall + _MOST_READING_S)
        return wall < self._read_by

    def progress(self, ref: int | None) -> Pong:
        if not self.is_behind():
            return Pong([], [], ref)
        behind = {*self._behind, *(status.peer for status in self._to_introduce)}
        waiting = {peer for peer in self._behind if not self.ready(peer)}
        ledgers = self._ledgers
        unused = [peer for peer in waiting if not ledgers.reconciled(peer) and ledgers.is_unused(peer)]
        return Pong(sorted(behind - waiting), sorted(waiting), ref, sorted(unused))

    def defer(self, most: int) -> None:
        self._most_unasked = most

    def page(self, command: History) -> Page:
        peer, index = command.peer, self._index
        self._ledgers.number(peer)
        if not self.ready(peer):
            raise Refusal("unreachable", f"the history has yet to be agreed with {peer}", _RETRY_MS)
        lines: list[bytes] = []
        introduced, size = set[str](), 0
        most = min(max(command.until - command.after, 0), 2 * _PER_TURN)
        for cursor, request, line in index.verdicts(Topic(self.connection.app, peer), command.after, most):
            if cursor > command.until:  # after a jump
                break
            if request not in introduced:
                introduced.add(request)
                lines.append(encode(_accepted(index.status(peer, request))))
                size += len(lines[-1])
            lines.append(line)
            if (size := size + len(line)) > _PAGE:
                break
        events: list[Any] = [Raw(line) for line in lines]
        return Page(peer, command.after, events, command.ref)

    def _skip_if_long(self, topic: Topic, most: int) -> None:
        peer, after = topic.peer, self._behind[topic.peer]
        cursor, history = self._index.latest(topic)
        if self._index.has_more(topic, after, most):
            known = {each.request: each for each in self._index.unfinished_of(topic)} | self._introduced
            spanning = [each for each in known.values() if each.peer == peer and each.cursor > after]
            self.connection.send(Deferred(peer, cursor, history, [each.request for each in spanning]))
            self._behind[peer] = cursor
            for status in spanning:
                if status.outcome != "open":
                    del self._introduced[status.request]

    def _resend(self, topic: Topic) -> None:
        index, peer = self._index, topic.peer
        if self._most_unasked is not None:
            self._skip_if_long(topic, self._most_unasked)
        rows = index.verdicts(topic, self._behind.pop(peer), _PER_TURN)
        self._resent += len(rows)
        for cursor, request, line in rows:
            status = index.status(peer, request)
            self._introduce(status)
            if not line.startswith(self._unwanted_lines):
                self.connection.send_line(line)
            if status.outcome != "open" and cursor == status.cursor:
                self._introduced.pop(request, None)
        if len(rows) == _PER_TURN:
            self._behind[peer] = rows[-1][0]
        else:
            self._to_introduce.extend(index.unfinished_of(topic))

    def _cursor_is_reached(self, peer: str) -> bool:
        """Closes the connection if the cursor is of another history."""
        topic, cursor, last = Topic(self.connection.app, peer), self._behind[peer], self._unchecked[peer]
        if not cursor:
            return True
        if verdict := self._index.verdict_at(topic, cursor):
            if last in (None, verdict.history, subject(verdict)):
                return True
            why = "the ledger has other events up to there"
        elif not last and self._index.verdict_at(topic, cursor + 1):  # just before a jump
            return True
        elif self._index.may_come(topic, cursor, self._ledgers.most_untold(topic), self._ledgers.jumps(peer)):
            return False
        else:
            end = self._index.latest(topic)[0]
            why = f"the ledger ends at {end}" if cursor > end else "the ledger's cursors jump over it"
        message = (
            f"the cursor for {peer} is {cursor}, but {why}: it is from another run or application, or from "
            "a history that a restore gave up, or both sites have lost their disks"
        )
        self.connection.dismiss(Refusal("history_lost", message))
        return False

    def _introduce(self, status: Status) -> None:
        if status.request not in self._introduced:
            self._introduced[status.request] = status
            if not ACCEPTED & self._unwanted:
                self.connection.send(_accepted(status))


def _accepted(status: Status) -> Accepted:
    return Accepted(
        status.request, status.peer, status.key, status.incoming, status.kind, status.pairs, status.deadline_ms,
        status.hold_ms, status.confirmed, status.min_fidelity, status.bases, status.priority,
    )  # fmt: skip
