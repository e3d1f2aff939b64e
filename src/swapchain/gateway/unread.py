"""The messages from one peer that no program of an application has got yet.

An answer to `receive` may never reach the program, so the site only *lends* a message, and keeps it until its
reader says whether the program got it. Other readers wait meanwhile, which keeps the messages in order.
"""

from collections import Counter, deque
from contextlib import suppress
from dataclasses import dataclass
from typing import Final, NamedTuple

import msgspec

from swapchain.client_protocol.messages import MALFORMED, MOST_WAITING, Receive, Received, Refusal, Withdraw
from swapchain.gateway.connection import Connection

_OVERHEAD: Final = 64  # bytes that a message counts for, besides its own

_decode: Final = msgspec.json.Decoder(Receive | Withdraw).decode


_GAP: Final = "message_lost", "messages may be missing here, as after a site's restart"
_DOUBT: Final = (
    "message_in_doubt",
    "an earlier connection closed without saying whether its program got the next message",
)


@dataclass(eq=False)
class _Notice:
    """A refusal, at its place among the messages."""

    reason: str
    message: str
    clients: set[object] | None = None  # if it concerns only these
    of_own_restart: bool = False  # it comes before all else that this incarnation has had


class _Reader(NamedTuple):
    connection: Connection
    command: Receive | Withdraw
    name: str | Connection


def size_of(data: object) -> int:
    return _OVERHEAD + len(data) if isinstance(data, bytes) else 0


class Unread:
    def __init__(self, shared: Counter[str]) -> None:
        """It also adds its size to what `shared` has as `unread`."""
        self.size = 0
        self._shared = shared
        self._items: deque[bytes | _Notice] = deque()
        self._waiting: deque[_Reader] = deque()
        self._borrower: _Reader | None = None
        self._lent: list[int | None] = []  # the `ref` under which it has each of the first items
        self._gap: _Notice | None = None  # the notice, read or not, that nothing has come after
        self._is_new = True

    def __bool__(self) -> bool:
        return bool(self._items)

    def add(self, data: bytes | None) -> None:
        """None stands for messages that may be missing. One restart has one notice, whoever finds it."""
        if data is not None:
            self._items.append(data)
            self._resize(size_of(data))
            self._gap = None
        elif self._gap:
            self._gap.clients = None
        else:
            self._gap = _Notice(*_GAP, of_own_restart=self._is_new)
            self._items.append(self._gap)
        self._is_new = False

    def add_gap(self, attached: list[Connection]) -> None:
        """The peer has restarted. Unless it finds a loss, that concerns only the programs that are attached now."""
        clients: set[object] = {each.speaker() for each in attached}
        if self._gap and len(self._items) > len(self._lent):
            if self._gap.clients is not None:
                self._gap.clients = clients
            self._gap.of_own_restart &= not clients
        elif clients:
            self._gap, self._is_new = _Notice(*_GAP, clients), False
            self._items.append(self._gap)
        else:
            self._gap = None

    def carry_out(self, connection: Connection, command: Receive | Withdraw) -> None:
        """A reader's latest connection replaces its others, which may be dead without the site's knowing."""
        reader, withdraws = (
            _Reader(connection, command, command.reader or connection),
            isinstance(command, Withdraw),
        )
        if not withdraws and max(len(self._waiting), len(self._lent) - 1) >= MOST_WAITING:
            raise Refusal("too_many_requests", f"{MOST_WAITING} commands may wait for one peer's messages")
        its = {
            each.connection for each in (self._borrower, *self._waiting) if each and each.name == reader.name
        }
        if any(each.number > connection.number and not _has_left(each, connection) for each in its):
            raise Refusal("withdrawn", "this reader has a later connection")
        starts_again = withdraws or bool(its - {connection})
        if self._borrower and self._borrower.name == reader.name:
            self._confirm(command.got)
            if starts_again:
                self._take_back()
        if starts_again:
            for each in self._waiting:
                if each.name == reader.name:
                    refusal = Refusal("withdrawn", "the program no longer waits for this message")
                    each.connection.refuse(refusal, each.command.ref)
            self._waiting = deque(each for each in self._waiting if each.name != reader.name)
        if not withdraws:
            self._waiting.append(reader)

    def forget(self, connection: Connection) -> bool:
        """Returns whether it had borrowed something."""
        if self._waiting:
            self._waiting = deque(each for each in self._waiting if each.connection is not connection)
        if not self._borrower or self._borrower.connection is not connection:
            return False
        self._hear_last_words(self._borrower)
        return True

    def hand_over(self, now: int) -> bool:
        """Returns whether a reader has to wait for another's word."""
        while self._waiting and self._items:
            borrower = self._borrower
            if borrower and borrower.connection.closed:
                self._settle_closed(borrower)
                continue
            reader = next(
                (each for each in self._waiting if not borrower or each.name == borrower.name), None
            )
            if reader is None:
                return True
            if reader.connection.closed:
                self._waiting.remove(reader)
            elif borrower and reader.command.got is None:
                self._confirm(None)
            elif len(self._items) > len(self._lent):
                self._lend(now, reader)
            else:
                return any(each.name != reader.name for each in self._waiting)
        return False

    def _lend(self, now: int, reader: _Reader) -> None:
        (connection, command, _), item = reader, self._items[len(self._lent)]
        if isinstance(item, bytes):
            connection.send(Received(item, now / 1000, command.ref))
        elif _concerns(item, reader):
            connection.refuse(Refusal(item.reason, item.message), command.ref)
        else:
            del self._items[len(self._lent)]
            if item is self._gap and item.clients is not None:  # nobody has been told
                self._gap = None
            return
        self._waiting.remove(reader)
        self._borrower = reader
        self._lent.append(command.ref)
        connection.flush()

    def _confirm(self, got: int | None) -> None:
        """The borrower's program has all answers up to that one."""
        count = len(self._lent) if got is None else self._lent.index(got) + 1 if got in self._lent else 0
        self._resize(-sum(size_of(self._items.popleft()) for _ in range(count)))
        del self._lent[:count]
        if not self._lent:
            self._borrower = None

    def _take_back(self) -> None:
        self._borrower, self._lent = None, []

    def _resize(self, more: int) -> None:
        self.size += more
        self._shared["unread"] += more

    def _hear_last_words(self, borrower: _Reader) -> None:
        """A program that leaves at once has its word among the lines that the close cut off."""
        for line in borrower.connection.last_lines:
            with suppress(*MALFORMED):
                if (command := _decode(line)).peer == borrower.command.peer and (
                    isinstance(command, Withdraw) or command.got is not None
                ):
                    self._confirm(command.got)
                    if isinstance(command, Withdraw):
                        self._take_back()

    def _settle_closed(self, borrower: _Reader) -> None:
        self._hear_last_words(borrower)
        for place in reversed(range(len(self._lent))):
            if isinstance(self._items[place], bytes):
                self._items.insert(place, _Notice(*_DOUBT))
        self._take_back()


def _has_left(later: Connection, earlier: Connection) -> bool:
    """Whether it was another program with the same reader's name, whose place the earlier one may take again."""
    return bool(later.closed and later.client and earlier.client and later.client != earlier.client)


def _concerns(notice: _Notice, reader: _Reader) -> bool:
    if notice.of_own_restart and isinstance(reader.command, Receive) and reader.command.told:
        return False
    return notice.clients is None or reader.connection.speaker() in notice.clients
