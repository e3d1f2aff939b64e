"""The process at a host's `--listen` address. It does the TLS handshakes, and gives each hello to a `Session`."""

import asyncio
import os
import socket
import ssl
import sys
from contextlib import suppress
from pathlib import Path
from typing import Final

from swapchain.client_protocol.remote import pin_of
from swapchain.client_protocol.stream import Stream
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.net.rpc import DEAD_AFTER, keep_alive
from swapchain.cluster.net.strangers import most_strangers
from swapchain.cluster.net.tls import load_identity
from swapchain.failures import describe
from swapchain.files.descriptors import allow_most_files
from swapchain.files.held_folder import reach
from swapchain.files.space import log
from swapchain.own_process import ignore_stop_signals
from swapchain.teams.session import BROKEN, Cluster, Session

_HELLO_WITHIN: Final = 30.0  # wall seconds


class Proxy:
    def __init__(self, path: Path, feed: MapFeed) -> None:
        self._tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self._tls.minimum_version, self._tls.num_tickets = ssl.TLSVersion.TLSv1_3, 0
        certificate = load_identity(self._tls, feed.map().access.key)
        self._cluster = Cluster(path, feed, pin_of(ssl.PEM_cert_to_DER_cert(certificate)))
        self._tasks: set[asyncio.Task[None]] = set()
        self._strangers: dict[socket.socket, None] = {}  # that have yet to say hello, oldest first

    async def serve(self, listener: socket.socket) -> None:
        """The oldest stranger makes room for a new one, so silent ones lock nobody out."""
        loop = asyncio.get_running_loop()
        listener.setblocking(False)
        while True:
            try:
                plain, _ = await loop.sock_accept(listener)
            except OSError as error:
                log(f"a team's client has to wait: {describe(error)}")
                await asyncio.sleep(1)
                continue
            try:
                client = self._tls.wrap_socket(plain, server_side=True, do_handshake_on_connect=False)
            except OSError:  # it has gone already
                plain.close()
                continue
            if len(self._strangers) >= most_strangers():
                del self._strangers[oldest := next(iter(self._strangers))]
                with suppress(OSError):
                    socket.socket.shutdown(oldest, socket.SHUT_RDWR)  # its own would go on without encryption
            self._strangers[client] = None
            self._tasks.add(task := asyncio.create_task(self._serve_client(client)))
            task.add_done_callback(self._tasks.discard)
            await asyncio.sleep(0)  # or a flood of calls would starve the open connections

    async def _serve_client(self, client: socket.socket) -> None:
        try:
            async with asyncio.timeout(_HELLO_WITHIN):
                keep_alive(client)
                client.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * DEAD_AFTER)
                await (stream := Stream(client)).shake_hands()
                hello = await stream.read_line(self._cluster.longest_hello)
            self._strangers.pop(client, None)
            await Session(self._cluster, stream).run(hello)
        except BROKEN:
            pass
        finally:
            self._strangers.pop(client, None)
            client.close()


async def _serve_for_host(path: Path, folder: int, feed: int, listener: int) -> None:
    """Until standard input closes."""
    asyncio.get_running_loop().add_reader(0, os._exit, 0)
    await Proxy(reach(folder, path), MapFeed(feed)).serve(socket.socket(fileno=listener))


if __name__ == "__main__":
    allow_most_files()
    ignore_stop_signals()  # they are the host's
    asyncio.run(_serve_for_host(Path(sys.argv[1]), *map(int, sys.argv[2:])))
