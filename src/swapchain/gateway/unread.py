"""The messages from one peer that no program of an application has got yet.

An answer to `receive` may never reach the program, so the site only *lends* a message, and keeps it until its
reader says whether the program got it. Other readers wait meanwhile, which keeps the messages in order.

A `receive` without `got` says that the program has all earlier messages. One that was sent before those is *hasty*,
and cannot know. So if such a reader vanishes, the next is told that messages may be missing.
"""

from collections import Counter, OrderedDict, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Final, NamedTuple

import msgspec

from swapchain.client_protocol.messages import MALFORMED, MOST_WAITING, Receive, Received, Refusal, Withdraw
from swapchain.gateway.connection import Connection

_OVERHEAD: Final = 64  # bytes that a message counts for, besides its own

_decode: Final = msgspec.json.Decoder(Receive | Withdraw).decode


_GAP: Final = "message_lost", "messages may be missing here, as after a site's restart"
_UNHEARD: Final = (
    "message_lost",
    "an earlier connection asked for many messages at once, and may not have got all",
)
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
    line: int  # its place among the connection's commands


def size_of(data: object) -> int:
    return _OVERHEAD + len(data) if isinstance(data, bytes) else 0


class Unread:
    def __init__(self, shared: Counter[str], on_room: Callable[[int], None]) -> None:
        """It also adds its size to what `shared` has as `unread`. `on_room` must have it `hand_over` again."""
        self.size = 0
        self._shared, self._on_room = shared, on_room
        self._items: deque[bytes | _Notice] = deque()
        self._waiting: OrderedDict[int, _Reader] = OrderedDict()  # by `id`, oldest first
        self._by_name: dict[str | Connection, deque[_Reader]] = {}  # the same. A name's have one connection
        self._borrower: _Reader | None = None
        self._lent: list[int | None] = []  # the `ref` under which it has each of the first items
        self._lent_at = 0  # the lines that had been read from it by the last of those
        self._hasty: dict[str | Connection, _Reader] = {}  # by name, until they withdraw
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
        name, withdraws = command.reader or connection, isinstance(command, Withdraw)
        reader = _Reader(connection, command, name, connection.lines_read - len(connection.lines))
        if not withdraws and max(len(self._waiting), len(self._lent) - 1) >= MOST_WAITING:
            raise Refusal("too_many_requests", f"{MOST_WAITING} commands may wait for one peer's messages")
        borrower = self._borrower if self._borrower and self._borrower.name == name else None
        its = {each.connection for each in (borrower, self._first_of(name)) if each}
        if any(each.number > connection.number and not _has_left(each, connection) for each in its):
            raise Refusal("withdrawn", "this reader has a later connection")
        starts_again = withdraws or bool(its - {connection})
        if borrower:
            if command.got is None and borrower.connection is connection and reader.line <= self._lent_at:
                self._hasty[name] = reader
            self._confirm(command.got)
            if starts_again:
                self._take_back()
        if (hasty := self._hasty.get(name)) and hasty.connection is not connection:
            self._distrust(name)
        elif withdraws:
            self._hasty.pop(name, None)
        if starts_again:
            for each in self._stop_waiting(name):
                refusal = Refusal("withdrawn", "the program no longer waits for this message")
                each.connection.refuse(refusal, each.command.ref)
        if not withdraws:
            self._waiting[id(reader)] = reader
            self._by_name.setdefault(name, deque()).append(reader)

    def forget(self, connection: Connection) -> None:
        for name in [name for name, its in self._by_name.items() if its[0].connection is connection]:
            self._stop_waiting(name)
        if self._borrower and self._borrower.connection is connection:
            self._hear_last_words(self._borrower)
        for name, hasty in list(self._hasty.items()):
            if hasty.connection is connection:
                if any(isinstance(each, Withdraw) for each in _last_words(hasty)):
                    del self._hasty[name]
                else:
                    self._distrust(name)

    def hand_over(self, now: int) -> bool:
        """Returns whether a reader has to wait for another's word."""
        for closed in {each.connection for each in self._hasty.values() if each.connection.closed}:
            self.forget(closed)
        while self._waiting and self._items:
            borrower = self._borrower
            if borrower and borrower.connection.closed:
                self._settle_closed(borrower)
                continue
            reader = self._first_of(borrower.name) if borrower else next(iter(self._waiting.values()))
            if reader is None:
                return True
            if reader.connection.closed:
                self._stop_waiting(reader.name)
            elif not reader.connection.has_room():
                reader.connection.await_room(self._on_room)
                break
            elif self._lent and reader.command.got is None:
                self._hasty[reader.name] = reader
                self._confirm(None)
            elif len(self._items) > len(self._lent):
                self._lend(now, reader)
            else:
                return len(self._by_name) > 1
        return False

    def _first_of(self, name: str | Connection) -> _Reader | None:
        return self._by_name[name][0] if name in self._by_name else None

    def _stop_waiting(self, name: str | Connection) -> list[_Reader]:
        return [self._waiting.pop(id(each)) for each in self._by_name.pop(name, ())]

    def _lend(self, now: int, reader: _Reader) -> None:
        (connection, command, name, _), item = reader, self._items[len(self._lent)]
        if isinstance(item, bytes):
            connection.send(Received(item, now / 1000, command.ref))
        elif _concerns(item, reader):
            connection.refuse(Refusal(item.reason, item.message), command.ref)
        else:
            del self._items[len(self._lent)]
            if item is self._gap and item.clients is not None:  # nobody has been told
                self._gap = None
            return
        del self._waiting[id(self._by_name[name].popleft())]
        if not self._by_name[name]:
            del self._by_name[name]
        self._borrower, self._lent_at = reader, connection.lines_read
        self._lent.append(command.ref)
        connection.flush()

    def _confirm(self, got: int | None) -> None:
        """The borrower's program has all answers up to that one."""
        count = len(self._lent) if got is None else self._lent.index(got) + 1 if got in self._lent else 0
        self._resize(-sum(size_of(self._items.popleft()) for _ in range(count)))
        del self._lent[:count]
        if not self._lent:
            self._borrower = None

    def _distrust(self, name: str | Connection) -> None:
        del self._hasty[name]
        if self._borrower and self._borrower.connection.closed:
            self._settle_closed(self._borrower)
        self._items.insert(len(self._lent), _Notice(*_UNHEARD))

    def _take_back(self) -> None:
        self._borrower, self._lent = None, []

    def _resize(self, more: int) -> None:
        self.size += more
        self._shared["unread"] += more

    def _hear_last_words(self, borrower: _Reader) -> None:
        for command in _last_words(borrower):
            self._confirm(command.got)
            if isinstance(command, Withdraw):
                self._take_back()

    def _settle_closed(self, borrower: _Reader) -> None:
        self._hear_last_words(borrower)
        for place in reversed(range(len(self._lent))):
            if isinstance(self._items[place], bytes):
                self._items.insert(place, _Notice(*_DOUBT))
        self._take_back()


def _last_words(reader: _Reader) -> Iterator[Receive | Withdraw]:
    """A program that leaves at once has its word among the lines that the close cut off."""
    for line in reader.connection.last_lines:
        try:
            command = _decode(line)
        except MALFORMED:
            continue
        if command.peer == reader.command.peer:
            if isinstance(command, Receive) and command.got is None:
                return  # it was never answered, so a word behind it was hasty
            yield command


def _has_left(later: Connection, earlier: Connection) -> bool:
    """Whether it was another program with the same reader's name, whose place the earlier one may take again."""
    return bool(later.closed and later.client and earlier.client and later.client != earlier.client)


def _concerns(notice: _Notice, reader: _Reader) -> bool:
    if notice.of_own_restart and isinstance(reader.command, Receive) and reader.command.told:
        return False
    return notice.clients is None or reader.connection.speaker() in notice.clients
