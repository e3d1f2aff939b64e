"""The messages from one peer that no program of an application has got yet.

An answer to `receive` may never reach the program, so the site only *lends* the first message, and keeps it until its
reader says whether the program got it. Other readers wait meanwhile, which keeps the messages in order.
"""

from collections import deque
from contextlib import suppress
from typing import Final, NamedTuple

import msgspec

from swapchain.client_protocol.messages import MALFORMED, MOST_WAITING, Receive, Received, Refusal, Withdraw
from swapchain.gateway.connection import Connection

_OVERHEAD: Final = 64  # bytes that a message counts for, besides its own

_decode: Final = msgspec.json.Decoder(Receive | Withdraw).decode


class _Notice(NamedTuple):
    """A refusal, at its place among the messages."""

    reason: str
    message: str
    readers: list[Connection] | None = None  # if it concerns only these


_GAP: Final = _Notice("message_lost", "a site has restarted, so messages may be missing here")
_DOUBT: Final = _Notice(
    "message_in_doubt", "an earlier connection closed without saying whether its program got the next message"
)


class _Reader(NamedTuple):
    connection: Connection
    command: Receive | Withdraw
    name: str | Connection


def size_of(data: object) -> int:
    return _OVERHEAD + len(data) if isinstance(data, bytes) else 0


class Unread:
    def __init__(self) -> None:
        self.size = 0
        self._items: deque[bytes | _Notice] = deque()
        self._waiting: deque[_Reader] = deque()
        self._borrower: _Reader | None = None  # of the first item

    def __bool__(self) -> bool:
        return bool(self._items)

    def add(self, data: bytes | None) -> None:
        """None stands for messages that may be missing."""
        self._items.append(_GAP if data is None else data)
        self.size += size_of(data)

    def add_gap(self, attached: list[Connection]) -> None:
        """The peer has restarted. If all was read, that concerns only the programs that are attached now."""
        last = self._items[-1] if len(self._items) > bool(self._borrower) else None
        if not self._items or (isinstance(last, _Notice) and last.readers is not None):
            self._items = deque([_GAP._replace(readers=attached)])
        elif last != _GAP:
            self._items.append(_GAP)

    def carry_out(self, connection: Connection, command: Receive | Withdraw) -> None:
        """A reader's latest connection replaces its others, which may be dead without the site's knowing."""
        reader, withdraws = (
            _Reader(connection, command, command.reader or connection),
            isinstance(command, Withdraw),
        )
        if not withdraws and len(self._waiting) >= MOST_WAITING:
            raise Refusal("too_many_requests", f"{MOST_WAITING} commands may wait for one peer's messages")
        its = {
            each.connection for each in (self._borrower, *self._waiting) if each and each.name == reader.name
        }
        if any(each.number > connection.number for each in its):
            raise Refusal("withdrawn", "this reader has a later connection")
        self._settle(reader)
        if withdraws or its - {connection}:
            for each in self._waiting:
                if each.name == reader.name:
                    refusal = Refusal("withdrawn", "the program no longer waits for this message")
                    each.connection.refuse(refusal, each.command.ref)
            self._waiting = deque(each for each in self._waiting if each.name != reader.name)
        if not withdraws:
            self._waiting.append(reader)

    def forget(self, connection: Connection) -> None:
        if self._waiting:
            self._waiting = deque(each for each in self._waiting if each.connection is not connection)

    def hand_over(self, now: int) -> bool:
        """Returns whether a reader has to wait for another's word."""
        while self._waiting and self._items:
            if borrower := self._borrower:
                if borrower.connection.closed:
                    self._settle_closed(borrower)
                elif next_up := next((each for each in self._waiting if each.name == borrower.name), None):
                    self._settle(next_up)
                else:
                    return True
            elif self._waiting[0].connection.closed:
                self._waiting.popleft()
            else:
                self._lend(now)
        return False

    def _lend(self, now: int) -> None:
        (connection, command, _), first = self._waiting[0], self._items[0]
        if isinstance(first, bytes):
            connection.send(Received(first, now / 1000, command.ref))
        elif first.readers is None or connection in first.readers:
            connection.refuse(Refusal(first.reason, first.message), command.ref)
        else:
            self._items.popleft()
            return
        self._borrower = self._waiting.popleft()
        connection.flush()

    def _settle(self, reader: _Reader) -> None:
        if self._borrower and self._borrower.name == reader.name:
            if reader.command.got in (None, self._borrower.command.ref):
                self.size -= size_of(self._items.popleft())
            self._borrower = None

    def _settle_closed(self, borrower: _Reader) -> None:
        """A program that leaves at once has its word among the lines that the close cut off."""
        for line in borrower.connection.last_lines:
            with suppress(*MALFORMED):
                if (command := _decode(line)).peer == borrower.command.peer and (
                    isinstance(command, Withdraw) or command.got is not None
                ):
                    self._settle(borrower._replace(command=command))
        if self._borrower and isinstance(self._items[0], bytes):
            self._items.appendleft(_DOUBT)
        self._borrower = None
