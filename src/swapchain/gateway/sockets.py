"""A site's sockets for clients. Nothing else in the gateway touches one, and none of these calls blocks."""

import resource
import select
import socket
from typing import Final

from swapchain.client_protocol.address import FROM_TUNNEL, Address, has_hung_up
from swapchain.client_protocol.messages import LONGEST_LINE
from swapchain.gateway.connection import WIRE_BUFFER, Connection, Port, Wire

_OWN_FILES: Final = 256  # descriptors that clients must leave to the site
_ROOM: Final = select.EPOLLOUT | select.EPOLLERR | select.EPOLLHUP
_INPUT: Final = select.EPOLLIN | select.EPOLLERR | select.EPOLLHUP


class Sockets(Port):
    def __init__(self, server: socket.socket, address: Address) -> None:
        super().__init__(address, max(resource.getrlimit(resource.RLIMIT_NOFILE)[0] - _OWN_FILES, _OWN_FILES))
        server.setblocking(False)
        self._server = server
        self._epoll = select.epoll()
        self._epoll.register(server, select.EPOLLIN)
        self._wires: dict[int, SocketWire] = {}  # by descriptor

    def fileno(self) -> int:
        """Readable when `poll` would find something."""
        return self._epoll.fileno()

    def is_ready(self) -> bool:
        return bool(self._epoll.poll(0, 1))

    def poll(self) -> list[Connection]:
        readable: list[Connection] = []
        self.is_called = False
        for descriptor, events in self._epoll.poll(0, len(self._wires) + 1):
            if (wire := self._wires.get(descriptor)) is None:
                self.is_called = True
            elif (connection := wire.connection) is not None:
                if events & _ROOM:
                    connection.flush()
                if events & _INPUT:
                    readable.append(connection)
        return readable

    def accept(self) -> "SocketWire | None":
        try:
            return SocketWire(self._server.accept()[0], self._epoll, self._wires)
        except OSError:  # nobody else waits, or the client has gone already
            return None

    def close(self) -> None:
        self._server.close()
        self._epoll.close()


class SocketWire(Wire):
    def __init__(self, sock: socket.socket, epoll: select.epoll, wires: "dict[int, SocketWire]") -> None:
        super().__init__(sock.family != socket.AF_UNIX and sock.getpeername()[0] == FROM_TUNNEL)
        sock.setblocking(False)
        if sock.family != socket.AF_UNIX:
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, WIRE_BUFFER)
        self.sock = sock
        self._recv, self._send = sock.recv, sock.send
        self._epoll, self._wires = epoll, wires
        self._is_watched = False
        self.watch(True, False)
        wires[sock.fileno()] = self

    def read(self) -> bytes | None:
        try:
            return self._recv(LONGEST_LINE)
        except BlockingIOError:
            return None
        except OSError:
            return b""

    def write(self, data: bytes) -> int:
        try:
            return self._send(data)
        except BlockingIOError:
            return 0
        except OSError:
            return -1

    def has_hung_up(self) -> bool:
        return has_hung_up(self.sock)

    def watch(self, for_input: bool, for_room: bool) -> None:
        """A broken socket is always reported, so one that is watched for nothing must leave the set."""
        events = (select.EPOLLIN if for_input else 0) | (select.EPOLLOUT if for_room else 0)
        if events:
            (self._epoll.modify if self._is_watched else self._epoll.register)(self.sock, events)
        elif self._is_watched:
            self._epoll.unregister(self.sock)
        self._is_watched = events != 0

    def close(self) -> None:
        self.watch(False, False)
        del self._wires[self.sock.fileno()]
        self.connection = None
        self.sock.close()
