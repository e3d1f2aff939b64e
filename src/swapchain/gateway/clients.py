"""A client outlasts its connections. Its first command on a new one ends the earlier ones, with all that they hold.

A hello does not, since a client may try several ways to its site at once, and keep its old connection after all.
"""

from collections import OrderedDict, defaultdict
from collections.abc import Iterable
from typing import Final

from swapchain.client_protocol.messages import team_of
from swapchain.gateway.connection import Connection

_REMEMBERED: Final = 1 << 14  # clients of each team


class Clients:
    def __init__(self) -> None:
        # By team, and then by application and name: the number of the client's latest connection.
        self._latest = defaultdict[str, OrderedDict[tuple[str, str], int]](OrderedDict)
        self._forgotten: dict[str, int] = {}  # by team, the highest of those numbers that is no longer there

    def on_command(self, connection: Connection, others: Iterable[Connection]) -> None:
        """Before its first command, and when it is named. It is closed if its client may have a later one."""
        connection.has_spoken = True
        if connection.client:
            team, name = team_of(connection.app), (connection.app, connection.client)
            known = self._latest[team]
            if known.get(name, self._forgotten.get(team, -1)) > connection.number:
                return connection.close()
            known[name] = connection.number
            known.move_to_end(name)
            if len(known) > _REMEMBERED:
                self._forgotten[team] = max(self._forgotten.get(team, -1), known.popitem(last=False)[1])
            for other in others:
                if other.client == connection.client and other.number < connection.number:
                    other.close()
        if connection.replaces:
            connection.replaces.close()
            connection.replaces = None
