"""`--listen`: a host holds the port, tells the council of it, and runs the proxy of `swapchain.teams` on it."""

import socket
from typing import Final

from msgspec.structs import replace

from swapchain.client_protocol.remote import join_address
from swapchain.cluster.access import Access
from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.config import HostConfig
from swapchain.cluster.listening import own_address
from swapchain.cluster.map import Map, ServingReport
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.run_dir import new_key
from swapchain.cluster.services.service import Service
from swapchain.cluster.services.side_process import SideProcess
from swapchain.errors import BadInput
from swapchain.formats.folder import RunFolder

_BACKLOG: Final = 1024


class ListenService(Service):
    def __init__(self, config: HostConfig, home: RunFolder, feed: MapFeed, hosts: AddressBook) -> None:
        super().__init__(config, home, feed, hosts)
        bound, name, port = own_address(config)
        try:
            family = socket.AF_INET6 if ":" in bound else socket.AF_INET
            self._listener = socket.create_server((bound, port), family=family, backlog=_BACKLOG)
        except OSError as error:
            raise BadInput(
                f"--listen: cannot listen at {join_address(bound, port)}: {error.strerror}"
            ) from None
        self._address, self._first_key = join_address(name, port), Access(new_key())
        self._proxy = SideProcess("swapchain.teams.proxy", config, feed.descriptor, self._listener.fileno())

    def report(self, report: ServingReport) -> ServingReport:
        offer = () if self.feed.map().access.key else (self._first_key,)
        return replace(report, listening=self._address, access=(*report.access, *offer))

    async def match(self, map: Map) -> None:
        if map.access.key:
            self._proxy.keep_running()

    async def close(self) -> None:
        self._proxy.kill()
        self._listener.close()
