"""A host's tunnel, and what it tells a launcher's."""

from time import sleep
from typing import Final

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.config import HostConfig
from swapchain.cluster.control.api import FollowShards
from swapchain.cluster.map import Map
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.cluster.services.service import Service
from swapchain.cluster.services.side_process import SideProcess
from swapchain.formats.folder import RunFolder

_LOOK_EVERY: Final = 0.02  # wall seconds


class TunnelService(Service):
    requests = (FollowShards,)

    def __init__(self, config: HostConfig, home: RunFolder, feed: MapFeed, hosts: AddressBook) -> None:
        super().__init__(config, home, feed, hosts)
        self._tunnel = SideProcess("swapchain.cluster.control.tunnel", config, feed.descriptor)

    async def match(self, map: Map) -> None:
        if map.machines > 1:
            self._tunnel.keep_running()

    def answer(self, connection: RpcConnection, request: object) -> None:
        told = None
        while not connection.has_message():
            if (map := self.feed.map()) is not told:
                connection.send((told := map).shards)
            sleep(_LOOK_EVERY)

    async def close(self) -> None:
        self._tunnel.kill()
