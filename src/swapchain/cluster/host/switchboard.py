"""A machine's port, which its host shares with its shards."""

import socket
from collections.abc import Callable
from contextlib import closing, suppress

from swapchain.client_protocol.address import LOOPBACK
from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.config import HostConfig, Machine
from swapchain.cluster.hosts_file import resolve_all, take_port
from swapchain.cluster.net.rpc import SHARD_GREETING, TO_SHARD, RpcConnection, serve
from swapchain.formats.folder import RunFolder


class Switchboard:
    """A `config` without machines is given this one, on a port that the system picks."""

    def __init__(self, config: HostConfig, home: RunFolder) -> None:
        self.lines: dict[int, socket.socket] = {}  # to the shards' processes, by number
        self._key = config.key
        addresses = resolve_all(config.machines, home.path) or [(LOOPBACK, 0)]
        inherited = config.inherited_port
        self.listener = (
            take_port(addresses, config.rank) if inherited is None else socket.socket(fileno=inherited)
        )
        if not config.machines:
            addresses = [self.listener.getsockname()]
            config.machines, config.alone = (Machine(*addresses[0]),), True
        self.hosts = AddressBook(addresses)

    def open(self, answer: Callable[[RpcConnection], None], divert: Callable[[socket.socket], bool]) -> None:
        """These are as for `rpc.serve`, and get the calls that are for the host itself."""
        serve(self.listener, self._key, answer, lambda call: self._put_through(call) or divert(call))

    def _put_through(self, call: socket.socket) -> bool:
        if call.recv(1, socket.MSG_PEEK) != SHARD_GREETING:
            return False
        with closing(call), suppress(OSError):
            head = b"".join(call.recv(1) for _ in range(TO_SHARD.size))
            if len(head) == TO_SHARD.size and (line := self.lines.get(TO_SHARD.unpack(head)[1])):
                socket.send_fds(line, [head], [call.fileno()])
        return True
