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

from swapchain.cluster.config import HostConfig
from swapchain.cluster.control.api import Close
from swapchain.cluster.map import ShardEvent


class ShardProcess:
    """Make it in the main thread. It loads its modules, and waits for `begin`.

    It and its children inherit the `held` descriptors. Its `events` end with None, once they have all ended.
    """

    def __init__(self, held: tuple[int, ...]) -> None:
        self.events: SimpleQueue[ShardEvent | None] = SimpleQueue()
        self.line, theirs = socket.socketpair(type=socket.SOCK_DGRAM)  # for calls
        self.line.setblocking(False)
        self.calls = theirs.fileno()  # as its process has it
        reading, writing = os.pipe()
        command = [sys.executable, "-P", "-m", "swapchain.cluster.shard", str(writing), str(os.getpid())]
        self._process = subprocess.Popen(
            command, stdin=subprocess.PIPE, pass_fds=(*held, self.calls, writing)
        )
        os.close(writing)
        theirs.close()
        self._reader = Thread(target=self._read, args=(reading,), daemon=True)
        self._reader.start()

    def share(self, feed: int, hosts: int) -> None:
        """Gives it these descriptors of its `Link`, before any call is put through."""
        with suppress(OSError):  # if it has died, its events say so
            socket.send_fds(self.line, [b"."], [feed, hosts])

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
