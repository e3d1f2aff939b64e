"""A host's holder of copies, as one of its services."""

import asyncio

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.config import HostConfig
from swapchain.cluster.copies.holder import REQUESTS, Holder
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.cluster.services.service import Service
from swapchain.formats.folder import RunFolder


class CopyService(Service):
    requests = REQUESTS

    def __init__(self, config: HostConfig, home: RunFolder, feed: MapFeed, hosts: AddressBook) -> None:
        self._holder = Holder(config.rank, home.path, feed, hosts, config.key)

    @property
    def failing(self) -> bool:
        return bool(self._holder.keeper.failure)

    def answer(self, connection: RpcConnection, request: object) -> None:
        self._holder.answer(connection, request)

    async def close(self) -> None:
        await asyncio.to_thread(self._holder.keeper.close)
