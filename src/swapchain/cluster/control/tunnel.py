"""Lets outside clients on the launcher's machine reach sites on other machines.

A site listens only on its own machine's loopback. `up --hosts` leaves this process behind: it listens on loopback
for every site, as if the site were here, and carries each connection over an authenticated line to the site's host.
"""

import fcntl
import socket
import subprocess
import sys
from contextlib import closing, suppress
from pathlib import Path
from subprocess import DEVNULL, PIPE
from threading import Thread
from time import sleep
from typing import Final

from msgspec import DecodeError

from swapchain.client_protocol.address import listen, read_address
from swapchain.cluster.control.api import Tunnel
from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.formats.folder import RunFolder

_LONGEST_HELLO: Final = 1 << 16


def lead_to_site(line: RpcConnection, folder: Path, site: str) -> None:
    """At the host: tell the far end the site's token, and carry bytes both ways until either side closes."""
    address = read_address(folder, site)
    with socket.create_connection((address.host, address.port)) as gateway:
        line.send(address.token)
        _carry(gateway, line)
    raise ConnectionAbortedError


def _carry(plain: socket.socket, line: RpcConnection) -> None:
    def outward() -> None:
        with suppress(OSError):
            while data := plain.recv(1 << 16):
                line.send(data)
            line.send(b"")

    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    Thread(target=outward, daemon=True).start()
    with suppress(OSError, DecodeError):
        while data := line.receive(bytes):
            plain.sendall(data)
    with suppress(OSError):
        plain.shutdown(socket.SHUT_RDWR)


def _attend(path: Path, rank: int, site: int, token: str, client: socket.socket) -> None:
    with client, suppress(OSError):
        remote = ControlClient(path)  # the cluster may have been brought up again, with a new key
        machine = remote.info.machines[rank]
        client.settimeout(10)
        hello = b""
        while b"\n" not in hello and len(hello) < _LONGEST_HELLO and (more := client.recv(_LONGEST_HELLO)):
            hello += more
        client.settimeout(None)
        with closing(RpcConnection.call((machine.address, machine.port), remote.key, None)) as line:
            # The site judges the hello. Only a client that showed our token is given the site's in its place.
            line.send(hello.replace(token.encode(), line.ask(Tunnel(site), str).encode(), 1))
            _carry(client, line)


def _admit(path: Path, rank: int, site: int, server: socket.socket, token: str) -> None:
    while True:
        with suppress(OSError):
            Thread(target=_attend, args=(path, rank, site, token, server.accept()[0]), daemon=True).start()


def start_tunnel(path: Path) -> None:
    command = [sys.executable, "-P", "-m", __name__, str(path.absolute())]
    process = subprocess.Popen(command, stdin=DEVNULL, stdout=PIPE, stderr=DEVNULL, start_new_session=True)
    assert process.stdout is not None
    process.stdout.readline()


def main(path: Path) -> None:
    """Prints a line once every site has its file, and ends when no host answers any more."""
    with (path / "scenario.json").open("r+b") as lock, suppress(BlockingIOError):  # one is there already
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        _forward(path)


def _forward(path: Path) -> None:
    remote, nodes = ControlClient(path), RunFolder(path).scenario().nodes
    for rank, status in remote.fetch_statuses(in_detail=True).items():
        for site in (node for node in status.pids if nodes[node].endpoint):
            Thread(
                target=_admit, args=(path, rank, site, *listen(path, nodes[site].name)), daemon=True
            ).start()
    print(flush=True)
    while ControlClient(path).fetch_statuses():
        sleep(2)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
