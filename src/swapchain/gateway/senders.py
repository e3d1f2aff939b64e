"""What a site knows of each named client's numbered messages, so that none that is repeated is sent twice.

A client may come back after any time, so none is forgotten until the site restarts, which its clients hear of. Those
that have not sent lately go into a temporary database, which SQLite moves into a file that has no name.
"""

import sqlite3
from collections import OrderedDict
from collections.abc import Callable
from contextlib import suppress
from typing import Final

from msgspec import Struct, msgpack

from swapchain.client_protocol.messages import Refusal
from swapchain.gateway.connection import Connection

_IN_MEMORY: Final = 1 << 12  # clients
_REFUSALS: Final = 256  # of each client's sends


class _Sender(Struct, array_like=True, gc=False):
    sent: int = 0  # the highest number of a `Send` so far
    refusals: dict[int, tuple[str, str, float | None]] = {}  # by that number
    forgotten: int = 0  # the highest number whose refusal is no longer known


class Senders:
    def __init__(self) -> None:
        self._latest: OrderedDict[str, _Sender] = OrderedDict()
        self._earlier: sqlite3.Connection | None = None

    def send_once(self, connection: Connection, number: int, send: Callable[[], None]) -> None:
        """A number that the client has used before has the outcome of that time."""
        if not number:
            return send()
        if not connection.client:
            raise Refusal("bad_command", "only a `client` with a name can number its messages")
        if (sender := self._find(connection)) and number in sender.refusals:
            raise Refusal(*sender.refusals[number])
        if sender is None or number <= sender.forgotten:
            raise Refusal("disconnected", "the site no longer knows whether it took this message")
        if number > sender.sent:
            sender.sent = number
            try:
                send()
            except Refusal as refusal:
                sender.refusals[number] = refusal.reason, refusal.message, refusal.retry_ms
                if len(sender.refusals) > _REFUSALS:
                    del sender.refusals[(oldest := next(iter(sender.refusals)))]
                    sender.forgotten = oldest
                raise

    def has_sent(self, connection: Connection, number: int) -> bool:
        sender = self._find(connection)
        return bool(sender and sender.forgotten < number <= sender.sent and number not in sender.refusals)

    def close(self) -> None:
        if self._earlier:
            self._earlier.close()

    def _find(self, connection: Connection) -> _Sender | None:
        """None if the file cannot be read."""
        latest, name = self._latest, f"{connection.app}/{connection.client}"
        if name not in latest:
            query = "SELECT state FROM senders WHERE name = ?"
            try:
                row = self._earlier and self._earlier.execute(query, (name,)).fetchone()
            except sqlite3.Error:
                return None
            with suppress(sqlite3.Error):  # on a full disk they stay in memory
                while len(latest) >= _IN_MEMORY:
                    self._put_away(next(iter(latest)))
            latest[name] = msgpack.decode(row[0], type=_Sender) if row else _Sender()
        latest.move_to_end(name)
        return latest[name]

    def _put_away(self, name: str) -> None:
        if self._earlier is None:
            database = sqlite3.connect("", isolation_level=None)
            database.execute("CREATE TABLE senders (name TEXT PRIMARY KEY, state BLOB) WITHOUT ROWID")
            self._earlier = database
        self._earlier.execute(
            "REPLACE INTO senders VALUES (?, ?)", (name, msgpack.encode(self._latest[name]))
        )
        del self._latest[name]
