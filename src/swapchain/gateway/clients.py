"""A client outlasts its connections. Its first command on a new one ends the earlier ones, with all that they hold.

A hello does not, since a client may try several ways to its site at once, and keep its old connection after all.
"""

from collections import OrderedDict, defaultdict
from collections.abc import Callable, Iterable
from typing import Final

from swapchain.client_protocol.messages import Refusal, team_of
from swapchain.gateway.connection import Connection

_REMEMBERED: Final = 1 << 14  # clients of each team
_REFUSALS: Final = 256  # of each client's sends


class _Client:
    __slots__ = ("connection", "forgotten", "refusals", "sent")

    def __init__(self) -> None:
        self.connection = -1  # the number of its latest
        self.sent = 0  # the highest number of a `Send` so far
        self.refusals: dict[int, tuple[str, str, float | None]] = {}  # by that number
        self.forgotten = 0  # the highest number whose refusal is no longer known


class Clients:
    def __init__(self) -> None:
        self._by_team = defaultdict[str, OrderedDict[tuple[str, str], _Client]](OrderedDict)

    def on_command(self, connection: Connection, others: Iterable[Connection]) -> None:
        """Before its first command, and when it is named. It is closed if its client has gone on to a later one."""
        connection.has_spoken = True
        if connection.client and (client := self._find(connection)).connection != connection.number:
            if client.connection > connection.number:
                return connection.close()
            client.connection = connection.number
            for other in others:
                if other.speaker() == connection.speaker() and other.number < connection.number:
                    other.close()
        if connection.replaces:
            connection.replaces.close()
            connection.replaces = None

    def send_once(self, connection: Connection, number: int, send: Callable[[], None]) -> None:
        """A number that the client has used before has the outcome of that time."""
        if not number:
            return send()
        if not connection.client:
            raise Refusal("bad_command", "only a `client` with a name can number its messages")
        client = self._find(connection)
        if number in client.refusals:
            raise Refusal(*client.refusals[number])
        if number <= client.forgotten:
            raise Refusal("disconnected", "the site no longer knows whether it took this message")
        if number > client.sent:
            client.sent = number
            try:
                send()
            except Refusal as refusal:
                client.refusals[number] = refusal.reason, refusal.message, refusal.retry_ms
                if len(client.refusals) > _REFUSALS:
                    del client.refusals[(oldest := next(iter(client.refusals)))]
                    client.forgotten = oldest
                raise

    def has_sent(self, connection: Connection, number: int) -> bool:
        client = self._find(connection)
        return client.forgotten < number <= client.sent and number not in client.refusals

    def _find(self, connection: Connection) -> _Client:
        known, name = self._by_team[team_of(connection.app)], (connection.app, connection.client)
        if name not in known:
            known[name] = _Client()
            if len(known) > _REMEMBERED:
                known.popitem(last=False)
        known.move_to_end(name)
        return known[name]
