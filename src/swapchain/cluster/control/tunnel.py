"""Lets outside clients on the launcher's machine reach sites on other machines.

A site listens only on its own machine's loopback. `up --hosts` leaves this process behind: it listens on loopback
for every site, as if the site were here, and forwards each client over a TLS connection to the site's host.
"""

import fcntl
import socket
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from subprocess import DEVNULL, PIPE
from threading import Thread
from time import sleep

from msgspec import DecodeError

from swapchain.client_protocol.address import Address, listen, read_address
from swapchain.client_protocol.messages import MOST_UNREAD
from swapchain.cluster.control.api import Tunnel
from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.errors import RunFailed
from swapchain.failures import describe
from swapchain.files.descriptors import allow_most_files
from swapchain.files.space import log
from swapchain.formats.folder import RunFolder


def connect_to_site(connection: RpcConnection, folder: Path, site: str) -> None:
    """At the host: tell the far end the site's secrets, and carry bytes both ways until either side closes."""
    address = read_address(folder, site)
    with socket.create_connection((address.host, address.port)) as gateway:
        connection.send(address)
        _copy_both_ways(gateway, connection)
    raise ConnectionAbortedError


def _copy_both_ways(plain: socket.socket, connection: RpcConnection) -> None:
    def outward() -> None:
        with suppress(OSError):
            while data := plain.recv(1 << 16):
                connection.send(data)
            connection.send(b"")

    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    Thread(target=outward, daemon=True).start()
    with suppress(OSError, DecodeError):
        while data := connection.receive(bytes):
            plain.sendall(data)
    with suppress(OSError):
        plain.shutdown(socket.SHUT_RDWR)


@contextmanager
def _logging_errors() -> Iterator[None]:
    try:
        yield
    except (ConnectionError, TimeoutError):  # the site or the client is gone, as the other can tell
        pass
    except OSError as error:
        log(f"a client was turned away: {describe(error)}")


def _with_first_line(receive: Callable[[], bytes]) -> bytes:
    data = b""
    while b"\n" not in data and len(data) < MOST_UNREAD and (more := receive()):
        data += more
    return data


def _forward_client(path: Path, rank: int, site: int, ours: Address, client: socket.socket) -> None:
    with client, _logging_errors():
        control = ControlClient(path)  # the cluster may have been brought up again, with a new key
        machine = control.info.machines[rank]
        client.settimeout(10)
        hello = _with_first_line(lambda: client.recv(1 << 16)).lstrip()
        if b"\n" not in hello:
            return
        client.settimeout(None)
        with closing(RpcConnection.call((machine.address, machine.port), control.key, None)) as connection:
            # The site judges the hello. Only a client that showed our token is given the site's in its place.
            # Likewise, only a listener that showed the site's proof has ours shown for it.
            theirs = connection.ask(Tunnel(site), Address)
            connection.send(hello.replace(ours.token.encode(), theirs.token.encode(), 1))
            welcome = _with_first_line(lambda: connection.receive(bytes))
            client.sendall(welcome.replace(theirs.proof.encode(), ours.proof.encode(), 1))
            if b"\n" in welcome:
                _copy_both_ways(client, connection)


def _accept_clients(path: Path, rank: int, site: int, server: socket.socket, ours: Address) -> None:
    while True:
        try:
            client = server.accept()[0]
            Thread(target=_forward_client, args=(path, rank, site, ours, client), daemon=True).start()
        except (OSError, RuntimeError) as error:
            log(f"a client has to wait: {describe(error)}")
            sleep(1)


def start_tunnel(path: Path) -> None:
    command = [sys.executable, "-P", "-m", __name__, str(path.absolute())]
    with (path / "tunnel.log").open("ab") as errors:
        process = subprocess.Popen(command, stdin=DEVNULL, stdout=PIPE, stderr=errors, start_new_session=True)
    assert process.stdout is not None
    if failure := process.stdout.readline().decode().strip():
        raise RunFailed(f"the cluster is up, but clients on this machine cannot reach it: {failure}")


def main(path: Path) -> None:
    """Prints a line once every site has its file, or says why not. It ends when no host answers any more."""
    allow_most_files()
    with (path / "scenario.json").open("r+b") as lock, suppress(BlockingIOError):  # one is there already
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        _forward(path)


def _forward(path: Path) -> None:
    control, nodes = ControlClient(path), RunFolder(path).scenario().nodes
    try:
        for rank, status in control.fetch_statuses(in_detail=True).items():
            for site in (node for node in status.pids if nodes[node].endpoint):
                listener = listen(path, nodes[site].name)
                Thread(target=_accept_clients, args=(path, rank, site, *listener), daemon=True).start()
    except (OSError, RuntimeError) as error:
        print(describe(error), flush=True)
        return
    print(flush=True)
    while ControlClient(path).fetch_statuses():
        sleep(2)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
