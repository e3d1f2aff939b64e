"""Puts `host --join` and `drain` to the council, and answers once the map has them."""

from collections.abc import Callable
from time import sleep
from typing import Final

from msgspec import json
from msgspec.structs import replace

from swapchain import __version__
from swapchain.cluster import roster
from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.config import HostConfig
from swapchain.cluster.control.api import Drain, GetInvitation, HostStatus, Invitation, Join
from swapchain.cluster.map import Map, ServingReport
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.cluster.services.service import Service
from swapchain.formats.folder import RunFolder

_LOOK_EVERY: Final = 0.02  # wall seconds


class RosterService(Service):
    requests = GetInvitation, Join, Drain

    def __init__(self, config: HostConfig, home: RunFolder, feed: MapFeed, hosts: AddressBook) -> None:
        super().__init__(config, home, feed, hosts)
        self._asked: list[object] = []

    def report(self, report: ServingReport) -> ServingReport:
        joining = tuple(request.machine for request in self._asked.copy() if isinstance(request, Join))
        draining = tuple(request.rank for request in self._asked.copy() if isinstance(request, Drain))
        return replace(report, joining=joining, draining=draining)

    def status(self, status: HostStatus) -> None:
        if any(machine.joined_in or machine.drained for machine in self.config.machines):
            status.machines = self.config.machines

    def answer(self, connection: RpcConnection, request: object) -> None:
        if isinstance(request, Join):
            self._ask(connection, request, lambda map: map.rank_at(request.machine) is not None)
        elif isinstance(request, Drain):
            self._ask(connection, request, lambda map: request.rank in (*map.draining, *map.drained))
        else:
            config = self.config
            connection.send(
                Invitation(__version__, json.encode(config.scenario), config.options, config.machines)
            )

    def _map(self, request: object) -> Map:
        """A machine that had joined, and has lost its folder, needs its rank before it can help to elect a leader."""
        map = self.feed.map()
        return (
            roster.put_into(map, self.config.machines)
            if isinstance(request, Join) and not map.council
            else map
        )

    def _ask(self, connection: RpcConnection, request: object, is_done: Callable[[Map], bool]) -> None:
        self._asked.append(request)
        while not (is_done(map := self._map(request)) or connection.has_message()):
            sleep(_LOOK_EVERY)
        self._asked.remove(request)
        connection.send(map)
