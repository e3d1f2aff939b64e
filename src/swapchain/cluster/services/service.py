"""The hooks of a service, and which services a host has."""

import socket

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.config import HostConfig
from swapchain.cluster.control.api import HostStatus
from swapchain.cluster.map import Map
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


def kinds_of_service(config: HostConfig) -> list[type[Service]]:
    """They are imported here, so that a host loads only those that it needs."""
    kinds: list[type[Service]] = []
    if len(config.machines) > 1:
        from swapchain.cluster.services.census_service import CensusService

        kinds.append(CensusService)
    if len(config.machines) > 1 and not config.options.recovers:
        from swapchain.cluster.services.copy_service import CopyService
        from swapchain.cluster.services.trace_service import TraceService

        kinds += [CopyService, TraceService]
    if config.options.stay_up and not config.alone:
        from swapchain.cluster.services.tunnel_service import TunnelService

        kinds.append(TunnelService)
    return kinds
