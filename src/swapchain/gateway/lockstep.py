"""Which programs in lockstep have the turn, and which of them goes first, so that wall time decides nothing.

Applications go by their names, each until it waits. Programs of one application go a command at a time, in an order
that depends only on what they have asked so far. Keys are often random, so they only break ties, and those that are
marked as drawn do not even do that. A program takes part from its first `sleep`: what it does before that happens
whenever it attaches.
"""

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
from swapchain.gateway.connection import Connection, encode
from swapchain.gateway.lines import parsed
from swapchain.gateway.subscription import Subscription
from swapchain.protocol.identities import Identities

_UNORDERED: Final = Ping, Wait  # the client sends these by itself, at no fixed place among the others


class Lockstep:
    def __init__(self, identities: Identities) -> None:
        self.subscriptions: dict[Connection, Subscription] = {}  # of the connections in lockstep
        self._identities = identities
        self._digests: dict[
            Connection, tuple[int, int]
        ] = {}  # of each that takes part: its commands, its keys

    def holders(self, now: int) -> list[Connection]:
        """Time must wait for these, unless a submit must wait for time."""
        early = now < self._identities.available_at()
        return [c for c, its in self.subscriptions.items() if c.has_turn() and not (early and its.retries)]

    def debtors(self, now: int) -> list[Connection]:
        """The holders whose own time has been passing since this was last asked: not another's, nor their history's."""
        wall = monotonic()
        return [
            each
            for each in self.holders(now)
            if not self.subscriptions[each].was_fed(wall) and self.lets(now, each)
        ]

    def lets(self, now: int, connection: Connection) -> bool:
        """Whether its next line may be carried out."""
        if (
            len(self._digests) < 2
            or connection not in self._digests
            or not (place := self._place(connection))
        ):
            return True
        return not any(
            (other.app, self._place(other)) < (connection.app, place)
            for other in self.holders(now)
            if other is not connection and other in self._digests
        )

    def on_command(self, connection: Connection, command: Command) -> None:
        if connection.lockstep and isinstance(command, Sleep):
            self._digests.setdefault(connection, (0, 0))
        if connection in self._digests and not isinstance(command, _UNORDERED):
            self._digests[connection] = self._digest(connection, command)

    def forget(self, connection: Connection) -> None:
        self.subscriptions.pop(connection, None)
        self._digests.pop(connection, None)

    def _place(self, connection: Connection) -> tuple[int, ...]:
        """Empty while its next command is not known."""
        retries, lines = self.subscriptions[connection].retries, connection.lines
        command = retries[0].command if retries else parsed(lines[0]) if lines else None
        if command is None or isinstance(command, _UNORDERED):
            return ()
        return *self._digest(connection, command), connection.number

    def _digest(self, connection: Connection, command: Command) -> tuple[int, int]:
        of_commands, of_keys = self._digests[connection]
        if isinstance(command, Receive | Withdraw):
            command = replace(command, reader="")  # which is random
        elif isinstance(command, Submit | Ask):
            if not command.key.startswith(DRAWN_KEY):
                of_keys = crc32(command.key.encode(), of_keys)
            command = replace(command, key="")
        return crc32(encode(command), of_commands), of_keys
