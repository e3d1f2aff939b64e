"""`--listen`: a host holds the port, tells the council of it, and runs the proxy of `swapchain.teams` on it."""

import asyncio
import socket
from contextlib import suppress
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
from swapchain.files.space import log
from swapchain.formats.folder import RunFolder

_BACKLOG: Final = 1024
_AGAIN_AFTER: Final = 1.0  # wall seconds


class ListenService(Service):
    def __init__(self, config: HostConfig, home: RunFolder, feed: MapFeed, hosts: AddressBook) -> None:
        super().__init__(config, home, feed, hosts)
        _, name, port = own_address(config)
        self._address, self._first_key = join_address(name, port), Access(new_key())
        self._listener: socket.socket | None = None
        self._proxy: SideProcess | None = None
        self._trying: asyncio.Task[None] | None = None
        try:
            self._listen()
        except BadInput as error:
            if not config.is_successor:
                raise
            log(f"{error}. This host goes on, and listens as soon as it can.")

    def _listen(self) -> None:
        bound, _, port = own_address(self.config)
        try:
            family = socket.AF_INET6 if ":" in bound else socket.AF_INET
            self._listener = socket.create_server((bound, port), family=family, backlog=_BACKLOG)
        except OSError as error:
            raise BadInput(
                f"--listen: cannot listen at {join_address(bound, port)}: {error.strerror}"
            ) from None
        files = self.feed.descriptor, self._listener.fileno()
        self._proxy = SideProcess("swapchain.teams.proxy", self.config, *files)

    async def _keep_trying(self) -> None:
        """An address may have gone for a while, which a predecessor's socket would have outlasted."""
        while self._proxy is None:
            await asyncio.sleep(_AGAIN_AFTER)
            with suppress(BadInput):
                await asyncio.to_thread(self._listen)

    def report(self, report: ServingReport) -> ServingReport:
        offer = () if self.feed.map().access.key else (self._first_key,)
        return replace(report, listening=self._address, access=(*report.access, *offer))

    async def match(self, map: Map) -> None:
        if self._proxy is None:
            self._trying = self._trying or asyncio.create_task(self._keep_trying())
        elif map.access.key:
            self._proxy.keep_running()

    async def close(self) -> None:
        if self._trying:
            self._trying.cancel()
        if self._proxy:
            self._proxy.kill()
        if self._listener:
            self._listener.close()
