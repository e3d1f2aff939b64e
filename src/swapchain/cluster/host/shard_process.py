"""A shard's process, as its host starts and ends it."""

import asyncio
import os
import signal
import socket
import subprocess
import sys
from contextlib import suppress
from queue import SimpleQueue
from threading import Thread

from msgspec import json
from msgspec.structs import replace

from swapchain.cluster.config import HostConfig, Link
from swapchain.cluster.control.api import Close
from swapchain.cluster.host.switchboard import Switchboard
from swapchain.cluster.map import Shard, ShardEvent
from swapchain.cluster.map_feed import MapFeed


class ShardProcess:
    """Make it in the main thread. It loads its modules, and waits for `begin`.

    It and its children inherit the `descriptors`. Its `events` end with None, once they have all ended.
    """

    def __init__(self, descriptors: tuple[int, ...]) -> None:
        self.events: SimpleQueue[ShardEvent | None] = SimpleQueue()
        self.line, theirs = socket.socketpair(type=socket.SOCK_DGRAM)  # for calls
        self.line.setblocking(False)
        self.calls = theirs.fileno()  # as its process has it
        reading, writing = os.pipe()
        command = [sys.executable, "-P", "-m", "swapchain.cluster.shard", str(writing)]
        self._process = subprocess.Popen(
            command, stdin=subprocess.PIPE, pass_fds=(*descriptors, self.calls, writing)
        )
        os.close(writing)
        theirs.close()
        self._reader = Thread(target=self._read, args=(reading,), daemon=True)
        self._reader.start()

    def begin(self, config: HostConfig) -> None:
        Thread(target=lambda: self._send(config.encode()), daemon=True).start()

    def tell(self, request: Close | None) -> None:
        self._send(json.encode(request) + b"\n")

    def signal(self, number: int) -> None:
        self._process.send_signal(number)

    async def kill(self) -> None:
        self.signal(signal.SIGKILL)
        while not self.is_gone():
            await asyncio.sleep(0.005)

    def is_gone(self) -> bool:
        """Then no process of it can touch a file any more."""
        return not self._reader.is_alive()

    def _send(self, line: bytes) -> None:
        assert self._process.stdin is not None
        with suppress(OSError, ValueError):
            self._process.stdin.write(line)
            self._process.stdin.flush()

    def _read(self, file: int) -> None:
        with open(file, "rb") as events, suppress(BrokenPipeError), self._process:
            for line in events:
                if line.endswith(b"\n"):
                    self.events.put(json.decode(line, type=ShardEvent))
        self.events.put(None)


class Nursery:
    """Makes a host's shard processes. The next loads its modules ahead of time, and logs where the host does now."""

    def __init__(self, held: tuple[int, ...], feed: MapFeed, switchboard: Switchboard) -> None:
        self._held, self._feed, self._switchboard = held, feed.descriptor, switchboard
        self._hosts = switchboard.hosts.descriptor
        self._next: ShardProcess | None = None

    def prepare(self) -> ShardProcess:
        if self._next is None or self._next.is_gone():
            self._next = ShardProcess((*self._held, self._feed, self._hosts))
        return self._next

    def take(self) -> ShardProcess:
        process, self._next = self.prepare(), None
        return process

    def begin(self, process: ShardProcess, shard: Shard, config: HostConfig) -> None:
        self._switchboard.lines[shard.number] = process.line
        link = Link(shard.number, shard.epoch, self._feed, process.calls, self._hosts)
        process.begin(replace(config, link=link))

    async def close(self) -> None:
        if self._next:
            await self._next.kill()
