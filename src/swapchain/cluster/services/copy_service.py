"""A host's holder of copies, as one of its services."""

import asyncio

from msgspec.structs import replace

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.config import HostConfig
from swapchain.cluster.control.api import HostStatus
from swapchain.cluster.copies.holder import REQUESTS, Holder
from swapchain.cluster.health import Health
from swapchain.cluster.lag_record import NEGLIGIBLE
from swapchain.cluster.map import ServingReport
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.cluster.services.service import Service
from swapchain.formats.folder import RunFolder


class CopyService(Service):
    requests = REQUESTS

    def __init__(self, config: HostConfig, home: RunFolder, feed: MapFeed, hosts: AddressBook) -> None:
        super().__init__(config, home, feed, hosts)
        self._holder = Holder(config.rank, home.path, feed, hosts, config.key)

    @property
    def failing(self) -> bool:
        return bool(self._holder.keeper.failure) or self._holder.keeper.hangs()

    def report(self, report: ServingReport) -> ServingReport:
        """A machine that fetches copies is busy, and not slow. If it is on trial, the map does not show that."""
        if report.lag and self._holder.keeper.holdings.gaps:
            return replace(report, lag=replace(report.lag, least=NEGLIGIBLE))
        return report

    def status(self, status: HostStatus) -> None:
        map, rank, holdings = self.feed.map(), self.config.rank, self._holder.keeper.holdings
        if status.stake:
            status.stake.ledgers = holdings.enough_for_an_heir(map)
        if status.phase == "running" and not status.disk_full:  # which is shown as such
            status.filling |= not holdings.does_its_part(map)
        if rank == min(map.fit(), default=None):  # the machines that are not fit may not know it
            status.warnings += [
                f"No copies are kept on {self.config.name([other])}, since {reason}."
                for other, health in map.health.items()
                if (reason := _why_unfit(health))
            ]

    def answer(self, connection: RpcConnection, request: object) -> None:
        self._holder.answer(connection, request)

    async def close(self) -> None:
        await asyncio.to_thread(self._holder.keeper.close)


def _why_unfit(health: Health) -> str:
    """A machine with a bad disk says so itself."""
    if health.flapping:
        return (
            f"it keeps falling silent. It must first answer steadily for {health.probation_s:g} wall seconds"
        )
    return "it is cut off from another machine" if health.cut_off else ""
