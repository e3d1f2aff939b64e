"""The commands that may pass a connection's others, while those wait: pings, and the uses of open pairs.

No flood can make that much work. A pair is used once, and only so many pings go ahead. The rest keep their places.
"""

from time import monotonic
from typing import Final

from msgspec.structs import replace

from swapchain.client_protocol.messages import Ping
from swapchain.gateway.commands import Commands
from swapchain.gateway.connection import Connection, encode
from swapchain.gateway.lines import is_ping, pair_used_by, parsed
from swapchain.gateway.pairs import OpenPairs
from swapchain.gateway.subscription import Subscription

_PINGS: Final = 64  # of one connection in a wall second


class Ahead:
    def __init__(self, commands: Commands, pairs: OpenPairs) -> None:
        self._commands, self._pairs = commands, pairs
        self._second = 0
        self._pings: dict[Connection, int] = {}  # in that second

    def serve(self, now: int, subscription: Subscription) -> None:
        """In lockstep the order decides the results, and time waits, so there the uses stay."""
        connection, used = subscription.connection, {""}
        if (second := int(monotonic())) != self._second:
            self._second, self._pings = second, {}

        def goes_ahead(line: bytes) -> bool:
            if is_ping(line):
                self._pings[connection] = self._pings.get(connection, 0) + 1
                return self._pings[connection] <= _PINGS
            if connection.lockstep or (pair := pair_used_by(line)) in used:
                return False
            used.add(pair)
            return self._pairs.is_open(now, connection.app, pair)

        for line in (ahead := connection.take_ahead(goes_ahead)):
            if isinstance(
                ping := parsed(line), Ping
            ):  # it says nothing of when the commands before it were sent
                line = encode(replace(ping, heard=0))
            if not connection.closed:
                self._commands.handle(now, subscription, line)
        if ahead:
            connection.flush()
        connection.review()
