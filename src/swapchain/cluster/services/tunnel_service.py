"""A host's tunnel, and what it tells a launcher's. No client's bytes pass through the host, or hold its council up."""

import subprocess
import sys
from time import monotonic, sleep
from typing import Final

from swapchain.cluster.control.api import FollowShards
from swapchain.cluster.map import Map
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.cluster.services.service import Service
from swapchain.failures import describe
from swapchain.files.space import log

# In wall seconds.
_AGAIN_AFTER: Final = 1.0
_LOOK_EVERY: Final = 0.02


class TunnelService(Service):
    requests = (FollowShards,)
    _process: subprocess.Popen[bytes] | None = None
    _again_at = 0.0

    async def match(self, map: Map) -> None:
        needed = map.machines > 1 and (self._process is None or self._process.poll() is not None)
        if needed and self.config.held and monotonic() > self._again_at:
            self._again_at, files = monotonic() + _AGAIN_AFTER, (self.config.held[0], self.feed.descriptor)
            command = sys.executable, "-P", "-m", "swapchain.cluster.control.tunnel", self.config.folder
            try:
                self._process = subprocess.Popen(
                    [*command, *(str(file) for file in files)], stdin=subprocess.PIPE, pass_fds=files
                )
            except OSError as error:
                log(f"the tunnel cannot start just now: {describe(error)}")

    def answer(self, connection: RpcConnection, request: object) -> None:
        told = None
        while not connection.has_message():
            if (map := self.feed.map()) is not told:
                connection.send((told := map).shards)
            sleep(_LOOK_EVERY)

    async def close(self) -> None:
        if self._process:
            self._process.kill()
