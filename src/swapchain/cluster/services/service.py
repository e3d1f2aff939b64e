"""The hooks of a service."""

import socket

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.config import HostConfig
from swapchain.cluster.control.api import HostStatus
from swapchain.cluster.map import Map, ServingReport
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.formats.folder import RunFolder


class Service:
    """`hosts` has each machine's first port."""

    requests: tuple[type, ...] = ()

    def __init__(self, config: HostConfig, home: RunFolder, feed: MapFeed, hosts: AddressBook) -> None:
        self.config, self.home, self.feed, self.hosts = config, home, feed, hosts

    @property
    def failing(self) -> bool:
        """For want of a sound disk."""
        return False

    def report(self, report: ServingReport) -> ServingReport:
        """With what it has to tell the council."""
        return report

    async def match(self, map: Map) -> None:
        """At each turn of the host's loop, which it must not hold up. The map may be blank."""

    def divert(self, call: socket.socket) -> bool:
        """As for `rpc.serve`, on both ports."""
        return False

    def answer(self, connection: RpcConnection, request: object) -> None:
        """To one of its `requests`. Each caller has a thread of its own."""

    def status(self, status: HostStatus) -> None:
        """Add to the machine's. For any thread."""

    async def close(self) -> None:
        """The host is about to end."""
