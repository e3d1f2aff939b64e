"""Puts `token add` and `token revoke` to the council."""

from msgspec.structs import replace

from swapchain.cluster.access import Access, ChangeAccess
from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.config import HostConfig
from swapchain.cluster.map import ServingReport
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.cluster.services.service import Service
from swapchain.formats.folder import RunFolder


class AccessService(Service):
    requests = (ChangeAccess,)

    def __init__(self, config: HostConfig, home: RunFolder, feed: MapFeed, hosts: AddressBook) -> None:
        super().__init__(config, home, feed, hosts)
        self._asked: list[Access] = []

    def report(self, report: ServingReport) -> ServingReport:
        for change in filter(self.feed.map().access.includes, self._asked.copy()):
            self._asked.remove(change)
        return replace(report, access=(*report.access, *self._asked.copy()))

    def answer(self, connection: RpcConnection, request: object) -> None:
        assert isinstance(request, ChangeAccess)
        if request.change not in self._asked.copy():
            self._asked.append(request.change)
        connection.send(replace(self.feed.current(), access=self.feed.map().access))
