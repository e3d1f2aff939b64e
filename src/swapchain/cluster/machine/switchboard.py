"""A machine's port, which its host shares with its shards."""

import socket
from collections.abc import Callable
from contextlib import closing, suppress
from threading import Thread

from swapchain.client_protocol.address import LOOPBACK
from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.config import HostConfig, Machine
from swapchain.cluster.hosts_file import resolve_all, take_port
from swapchain.cluster.net.rpc import SHARD_GREETING, TO_SHARD, RpcConnection, serve
from swapchain.formats.folder import RunFolder


class Line:
    """To one shard's process. Each pair has the host's end first."""

    def __init__(self) -> None:
        self.calls = socket.socketpair(type=socket.SOCK_DGRAM)
        self.datagrams = socket.socketpair(type=socket.SOCK_DGRAM)
        self.calls[0].setblocking(False)
        self.datagrams[0].setblocking(False)


class Switchboard:
    """A `config` without machines is given this one, on a port that the system picks."""

    def __init__(self, config: HostConfig, home: RunFolder) -> None:
        self.lines: dict[int, Line] = {}  # by the shards' numbers
        self._key = config.key
        addresses = resolve_all(config.machines, home.path) or [(LOOPBACK, 0)]
        port = addresses[config.rank][1]
        self._listener = take_port(addresses, config.rank, socket.SOCK_STREAM, port)
        self.datagrams = take_port(addresses, config.rank, socket.SOCK_DGRAM, port)
        if not config.machines:
            addresses = [self._listener.getsockname()]
            config.machines, config.alone = (Machine(*addresses[0]),), True
        self.hosts = AddressBook(addresses)

    def open(self, answer: Callable[[RpcConnection], None], divert: Callable[[socket.socket], bool]) -> None:
        """These are as for `rpc.serve`, and get the calls that are for the host itself."""
        serve(self._listener, self._key, answer, lambda call: self._put_through(call) or divert(call))
        Thread(target=self._pass_on_datagrams, daemon=True).start()

    def _put_through(self, call: socket.socket) -> bool:
        if call.recv(1, socket.MSG_PEEK) != SHARD_GREETING:
            return False
        with closing(call), suppress(OSError):
            head = b"".join(call.recv(1) for _ in range(TO_SHARD.size))
            if line := self._line(head):
                socket.send_fds(line.calls[0], [head], [call.fileno()])
        return True

    def _pass_on_datagrams(self) -> None:
        while True:
            with suppress(OSError):
                if line := self._line(datagram := self.datagrams.recv(1 << 16)):
                    line.datagrams[0].send(datagram[TO_SHARD.size :])

    def _line(self, head: bytes) -> Line | None:
        return self.lines.get(TO_SHARD.unpack_from(head)[1]) if len(head) >= TO_SHARD.size else None
