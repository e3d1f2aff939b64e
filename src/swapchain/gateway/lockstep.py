"""Which programs in lockstep have the turn, and which of them goes first, so that wall time decides nothing.

Applications go by their names, each until it waits. Programs of one application go a command at a time, in an order
that depends only on what they have asked so far. Keys are often random, so they only break ties, and those that are
marked as drawn do not even do that. A program takes part from its first `sleep`: what it does before that happens
whenever it attaches.

Only the connections that the agenda has as `stirred` are looked at again, so a command costs the same in any crowd.
"""

from heapq import heapify, heappop, heappush
from time import monotonic
from typing import Final
from zlib import crc32

from msgspec.structs import replace

from swapchain.client_protocol.messages import (
    DRAWN_KEY,
    Ask,
    Command,
    Ping,
    Receive,
    Sleep,
    Submit,
    Wait,
    Withdraw,
)
from swapchain.gateway.connection import Agenda, Connection, encode
from swapchain.gateway.lines import parsed
from swapchain.gateway.subscription import Subscription
from swapchain.protocol.identities import Identities

_UNORDERED: Final = Ping, Wait  # the client sends these by itself, at no fixed place among the others

_UNKNOWN: Final = -1  # the digests of a command that has not come yet. It may be any, so it is first

_Place = tuple[
    str, int, int, int
]  # the application, the digests with its next command, the connection's number


class Lockstep:
    def __init__(self, identities: Identities, agenda: Agenda) -> None:
        self.subscriptions: dict[Connection, Subscription] = {}  # of the connections in lockstep
        self._identities, self._stirred = identities, agenda.stirred
        self._digests: dict[
            Connection, tuple[int, int]
        ] = {}  # of each that takes part: its commands, its keys
        self._holders: dict[Connection, None] = {}
        self._places: dict[
            int, tuple[_Place, Connection]
        ] = {}  # by number, of those that have or want the turn
        self._queue: list[_Place] = []  # a heap of those places, and of earlier ones
        self._unstamped: dict[
            Connection, None
        ] = {}  # their next command is a submit that has waited for time
        self._is_early = False  # for another identity

    def is_held(self, now: int) -> bool:
        self.review(now)
        return len(self._holders) > 0

    def holders(self, now: int) -> list[Connection]:
        """Time must wait for these, unless a submit must wait for time."""
        self.review(now)
        return list(self._holders)

    def debtors(self, now: int) -> list[Connection]:
        """The holders whose own time has been passing since this was last asked: not another's, nor their history's."""
        wall = monotonic()
        return [c for c in self.holders(now) if not self.subscriptions[c].was_fed(wall) and self._is_next(c)]

    def lets(self, now: int, connection: Connection) -> bool:
        """Whether its next line may be carried out."""
        self._stirred[connection] = None
        self.review(now)
        return self._is_next(connection)

    def review(self, now: int) -> None:
        """Brings the order up to date, and wakes the connection that is first in it."""
        if self.subscriptions and (now < self._identities.available_at()) != self._is_early:
            self._is_early = not self._is_early
            self._stirred.update(self._unstamped)
        while self._stirred:
            self._look_at(self._stirred.popitem()[0])
        queue, places = self._queue, self._places
        if len(queue) > 2 * len(places) + 16:
            queue[:] = [place for place, _ in places.values()]
            heapify(queue)
        while queue:
            if (first := places.get(queue[0][3])) is not None and first[0] == queue[0]:
                return _wake(first[1])
            heappop(queue)

    def _is_next(self, connection: Connection) -> bool:
        its = self._places.get(connection.number)
        return its is None or its[0][1] == _UNKNOWN or its[0] == self._queue[0]

    def _look_at(self, connection: Connection) -> None:
        before = self._places.pop(connection.number, None)
        self._holders.pop(connection, None)
        self._unstamped.pop(connection, None)
        if connection.closed or (subscription := self.subscriptions.get(connection)) is None:
            return
        retries = subscription.retries
        if retries and isinstance(retries[0].command, Submit) and not retries[0].identity:
            self._unstamped[connection] = None
            if self._is_early:
                return _wake(connection)
        if has_turn := connection.has_turn():
            self._holders[connection] = None
            if connection.paused:
                connection.paused = False
                connection.review()
        if connection in self._digests and not connection.paused:
            place = self._place(connection)
            if place[1] == _UNKNOWN:
                _wake(connection)
            if has_turn or place[1] != _UNKNOWN:
                self._places[connection.number] = place, connection
                if before is None or before[0] != place:
                    heappush(self._queue, place)

    def on_command(self, connection: Connection, command: Command) -> None:
        if connection.lockstep and isinstance(command, Sleep):
            self._digests.setdefault(connection, (0, 0))
        if connection in self._digests and not isinstance(command, _UNORDERED):
            self._digests[connection] = self._digest(connection, command)

    def forget(self, connection: Connection) -> None:
        self.subscriptions.pop(connection, None)
        self._digests.pop(connection, None)
        self._look_at(connection)

    def _place(self, connection: Connection) -> _Place:
        retries, lines = self.subscriptions[connection].retries, connection.lines
        command = retries[0].command if retries else parsed(lines[0]) if lines else None
        if command is None or isinstance(command, _UNORDERED):
            return connection.app, _UNKNOWN, _UNKNOWN, connection.number
        of_commands, of_keys = self._digest(connection, command)
        return connection.app, of_commands, of_keys, connection.number

    def _digest(self, connection: Connection, command: Command) -> tuple[int, int]:
        of_commands, of_keys = self._digests[connection]
        if isinstance(command, Receive | Withdraw):
            command = replace(command, reader="")  # which is random
        elif isinstance(command, Submit | Ask):
            if not command.key.startswith(DRAWN_KEY):
                of_keys = crc32(command.key.encode(), of_keys)
            command = replace(command, key="")
        return crc32(encode(command), of_commands), of_keys


def _wake(connection: Connection) -> None:
    if connection.held_back:
        connection.held_back = False
        connection.review()
