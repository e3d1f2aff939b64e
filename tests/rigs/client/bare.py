import json
import socket
from select import select

from rigs.cluster.rig import HANG_TIMEOUT

from swapchain.client_protocol.address import read_address


class Bare:
    """Speaks the protocol by hand to a real site, and keeps all that it hears."""

    def __init__(self, folder, site, *commands, wait=True):
        address = read_address(folder, site)
        self.sock = socket.create_connection((address.host, address.port), HANG_TIMEOUT)
        self.heard, self._partial = [], b""
        self.send({"type": "hello", "token": address.token}, *commands)
        if wait:
            assert self.find(type="welcome"), self.heard

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.sock.close()

    def send(self, *commands):
        self.sock.sendall("".join(f"{json.dumps(each)}\n" for each in commands).encode())

    def call(self, type, **fields):
        ref = 1000 + len(self.heard)
        self.send({"type": type, "ref": ref, **fields})
        return self.find(ref=ref)

    def find(self, **fields):
        """Wait for such a message. None if the connection ends first."""
        while not (found := self.seen(**fields)) and self._read():
            pass
        return found

    def seen(self, **fields):
        return next((each for each in self.heard if fields.items() <= each.items()), None)

    def drain(self):
        while select([self.sock], [], [], 0)[0] and self._read():
            pass
        return self

    def _read(self):
        try:
            data = self.sock.recv(1 << 20)
        except ConnectionResetError:
            return False
        *lines, self._partial = (self._partial + data).split(b"\n")
        self.heard += map(json.loads, lines)
        return bool(data)
