"""Lets outside clients reach sites on other machines.

A site listens only on its own machine's loopback. A tunnel listens on loopback for every other site, as if the site
were here, and forwards each client over a TLS connection to the site's host. Each host has one, and `up --hosts` leaves
one behind on the launcher's machine.
"""

import os
import socket
import subprocess
import sys
from collections.abc import Callable, Container, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from subprocess import DEVNULL, PIPE
from threading import Lock, Thread
from time import sleep
from typing import Final

from msgspec import DecodeError

from swapchain.client_protocol.address import (
    FORWARDED,
    FROM_TUNNEL,
    Address,
    address_file,
    keep_published,
    listen,
    read_address,
    stays_to_hear,
)
from swapchain.client_protocol.messages import MOST_UNREAD
from swapchain.cluster.control.api import GetPlacement, Tunnel
from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.control.own_hosts import are_own_hosts
from swapchain.cluster.net.rpc import RpcConnection, WrongKey
from swapchain.errors import BadInput, RunFailed
from swapchain.failures import describe
from swapchain.files.descriptors import allow_most_files
from swapchain.files.held_folder import hold, reach
from swapchain.files.presence import exists
from swapchain.files.space import log
from swapchain.formats.folder import RunFolder
from swapchain.storage.write_log import try_lock

_FOLLOW_EVERY: Final = 1.0  # wall seconds
_LOOK_EVERY: Final = 2.0
_STANDING_BY: Final = 40
_GONE: Final = 20.0  # no host listens while they all start again, after a takeover
_Placement = tuple[int, list[int]]


def connect_to_site(connection: RpcConnection, folder: Path, site: str) -> None:
    """At the host: tell the far end the site's secrets, and carry bytes both ways until either side closes."""
    address = read_address(folder, site)
    with socket.create_connection((address.host, address.port), None, (FROM_TUNNEL, 0)) as gateway:
        connection.send(address)
        _copy_both_ways(gateway, connection, to_site=True)
    raise ConnectionAbortedError


def _copy_both_ways(plain: socket.socket, connection: RpcConnection, to_site: bool = False) -> None:
    """A client that has sent its last command may still read. So the site's side lasts until the site closes it."""

    def outward() -> None:
        with suppress(OSError):
            while data := plain.recv(1 << 16):
                connection.send(data)
        with suppress(OSError):  # a socket that is closed with unread data ends in a reset
            connection.send(b"")

    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    (answering := Thread(target=outward, daemon=True)).start()
    with suppress(OSError, DecodeError):
        while data := connection.receive(bytes):
            plain.sendall(data)
        if to_site:
            plain.shutdown(socket.SHUT_WR)
            answering.join()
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
    with _logging_errors():
        control = ControlClient(path)  # the cluster may have been brought up again, with a new key
        machine, others = control.info.machines[rank], {*range(len(control.info.machines))} - {rank}
        if control.info.rank is None and not are_own_hosts(path, control.info, [rank, *others], control.ask):
            return  # this tunnel has outlived its cluster, and a copy of that is up
        client.settimeout(10)
        hello, newline, commands = _with_first_line(lambda: client.recv(1 << 16)).lstrip().partition(b"\n")
        if not newline:
            return
        client.settimeout(None)
        with closing(RpcConnection.call((machine.address, machine.port), control.key, None)) as connection:
            # The site judges the hello. Only a client that showed our token is given the site's in its place.
            # Likewise, only a listener that showed the site's proof has ours shown for it.
            theirs = connection.ask(Tunnel(site), Address)
            connection.send(hello.replace(ours.token.encode(), theirs.token.encode(), 1) + newline)
            welcome = _with_first_line(lambda: connection.receive(bytes))
            client.sendall(welcome.replace(theirs.proof.encode(), ours.proof.encode(), 1))
            # A client that hears the welcome can leave only after the site has seen this connection. So the site
            # knows that the client's next one is the later.
            if b"\n" in welcome and stays_to_hear(client):
                if commands:
                    connection.send(commands)
                _copy_both_ways(client, connection)


class _Tunnel:
    def __init__(self, path: Path, takeovers: int, placement: list[int]) -> None:
        self.addresses: dict[str, Address] = {}  # by the sites' names
        self._path = path
        self._lock = Lock()  # for the next three
        self._takeovers = takeovers
        self._placement = placement
        self._clients: set[socket.socket] = set()

    def open(self, site: int, folder: Path, name: str) -> None:
        server, ours = listen(folder, name)
        self.addresses[name] = ours
        Thread(target=self._accept_clients, args=(site, server, ours), daemon=True).start()

    def follow(self, rank: int) -> None:
        """After a takeover every site starts again. A connection to the lost machine would only hang."""
        while True:
            sleep(_FOLLOW_EVERY)
            with suppress(OSError, BadInput):
                takeovers, placement = ControlClient(self._path).ask(rank, GetPlacement(), _Placement)
                with self._lock:
                    if takeovers > self._takeovers:
                        self._takeovers, self._placement = takeovers, placement
                        for client in self._clients:
                            with suppress(OSError):
                                client.shutdown(socket.SHUT_RDWR)

    def _accept_clients(self, site: int, server: socket.socket, ours: Address) -> None:
        while True:
            try:
                Thread(target=self._serve, args=(site, ours, server.accept()[0]), daemon=True).start()
            except (OSError, RuntimeError) as error:
                log(f"a client has to wait: {describe(error)}")
                sleep(1)

    def _serve(self, site: int, ours: Address, client: socket.socket) -> None:
        with self._lock:
            self._clients.add(client)
            rank = self._placement[site]
        with client:
            try:
                _forward_client(self._path, rank, site, ours, client)
            finally:
                with self._lock:
                    self._clients.remove(client)


def forward_from_host(path: Path, sites: dict[int, str], placement: list[int], moved: Container[int]) -> None:
    """For these sites of other machines. The usual file of one that has `moved` away from here leads to it too."""
    tunnel, home = _Tunnel(path, 0, placement), path / FORWARDED
    home.mkdir(exist_ok=True)
    with _logging_errors():
        for site, name in sites.items():
            tunnel.open(site, home, name)
            if exists(usual := address_file(path, name)) or site in moved:
                usual.parent.mkdir(mode=0o700, exist_ok=True)
                usual.unlink(missing_ok=True)
                usual.symlink_to(address_file(Path("..", FORWARDED), name))
    keep_published(path, tunnel.addresses, FORWARDED)


def start_tunnel(path: Path) -> None:
    command = [sys.executable, "-P", "-m", __name__, str(path.absolute())]
    with (path / "tunnel.log").open("ab") as errors:
        process = subprocess.Popen(command, stdin=DEVNULL, stdout=PIPE, stderr=errors, start_new_session=True)
    assert process.stdout is not None
    if failure := process.stdout.readline().decode().strip():
        raise RunFailed(f"the cluster is up, but clients on this machine cannot reach it: {failure}")


def main(path: Path) -> None:
    """Prints a line once every site has its file, or says why not. It ends with the cluster."""
    allow_most_files()
    with (path / "scenario.json").open("r+b") as lock:
        if try_lock(lock.fileno()) or _stand_by(path, lock.fileno()):
            _forward(path)


def _stand_by(path: Path, lock: int) -> bool:
    """Another tunnel is there. It may be that of the folder's last cluster, which has yet to notice its end."""
    print(flush=True)
    os.dup2(2, 1)  # nobody reads a second line
    for _ in range(_STANDING_BY):
        sleep(1)
        if exists(path / "summary.json"):
            break
        if try_lock(lock):
            return True
    return False


def _forward(path: Path) -> None:
    control, nodes = ControlClient(path), RunFolder(path).scenario().nodes
    try:
        tunnel = _Tunnel(path, *control.ask_any(GetPlacement(), _Placement))
        for site, node in enumerate(nodes):
            if node.endpoint:
                tunnel.open(site, path, node.name)
        keep_published(reach(hold(path), path), tunnel.addresses)
        for rank in range(len(control.info.machines)):
            Thread(target=tunnel.follow, args=(rank,), daemon=True).start()
    except (OSError, RuntimeError, RunFailed) as error:
        print(describe(error), flush=True)
        return
    print(flush=True)
    _await_end(path)


def _await_end(path: Path) -> None:
    """Silence says nothing, since it may be this machine that is cut off. The cluster needs most of its hosts."""
    gone_for = 0.0
    while not exists(path / "summary.json") and gone_for < _GONE:
        sleep(_LOOK_EVERY)
        control = ControlClient(path)
        ranks = range(len(control.info.machines))
        gone = not control.fetch_statuses() and 2 * sum(_is_gone(control, rank) for rank in ranks) > len(
            ranks
        )
        gone_for = gone_for + _LOOK_EVERY if gone else 0.0


def _is_gone(control: ControlClient, rank: int) -> bool:
    """Whether the machine says that it has no host of this run."""
    try:
        control.ask(rank, GetPlacement(), _Placement)
    except OSError as error:
        return isinstance(error, ConnectionRefusedError | WrongKey)
    return False


if __name__ == "__main__":
    main(Path(sys.argv[1]))
