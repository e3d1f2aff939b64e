"""Lets outside clients reach sites on other machines.

A site listens only on its own machine's loopback. A tunnel listens on loopback for every other site, as if the site
were here, and forwards each client over a TLS connection to the shard that has the site just now. Each host has one,
and `up --hosts` leaves one behind on the launcher's machine.
"""

import os
import select
import socket
import subprocess
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from subprocess import DEVNULL, PIPE
from threading import Lock, Thread
from time import sleep
from typing import Final, get_args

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
from swapchain.client_protocol.messages import LONGEST_GREETING, LONGEST_LINE, room_for_cursors
from swapchain.cluster.control.api import FollowShards, GetLauncher, Tunnel
from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.control.own_hosts import are_own_hosts
from swapchain.cluster.map import Shard, State
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.net.rpc import RpcConnection, WrongKey
from swapchain.cluster.roster import members
from swapchain.cluster.run_dir import read_cluster_info
from swapchain.errors import BadInput, RunFailed
from swapchain.failures import describe
from swapchain.files.descriptors import allow_most_files
from swapchain.files.held_folder import hold, reach
from swapchain.files.presence import exists, is_symlink
from swapchain.files.space import log
from swapchain.formats.folder import RunFolder
from swapchain.logout import outlast_the_login
from swapchain.own_process import ignore_stop_signals
from swapchain.running_copy import run_from_a_copy
from swapchain.storage.write_log import try_lock

# All in wall seconds.
_FOLLOW_EVERY: Final = 0.02
_CALL_EVERY: Final = 1.0
_LOOK_EVERY: Final = 2.0
_STANDING_BY: Final = 40
_GONE: Final = 20.0  # in which the hosts may all be started again


def connect_to_site(connection: RpcConnection, folder: Path, site: str) -> None:
    """At the shard: tell the far end the site's secrets, and carry bytes both ways until either side closes."""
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


def _with_first_line(receive: Callable[[], bytes], longest: int) -> bytes:
    data = b""
    while b"\n" not in data and len(data) <= longest and (more := receive()):
        data += more
    return data


def _forward_client(
    path: Path, shard: Shard, site: int, ours: Address, client: socket.socket, longest_hello: int
) -> None:
    with _logging_errors():
        control = ControlClient(path)  # the cluster may have been brought up again, with a new key
        if shard.rank >= len(control.info.machines):  # it has just joined, and the client calls again
            control.fetch_statuses()
            return
        others = {*members(control.info.machines)} - {shard.rank}
        if control.info.rank is None and not are_own_hosts(
            path, control.info, [shard.rank, *others], control.ask
        ):
            return  # this tunnel has outlived its cluster, and a copy of that is up
        client.settimeout(10)
        hello, newline, commands = (
            _with_first_line(lambda: client.recv(1 << 16), longest_hello).lstrip().partition(b"\n")
        )
        if not newline:
            return
        client.settimeout(None)
        with closing(control.call(shard.rank, shard.number, None)) as connection:
            # The site judges the hello. Only a client that showed our token is given the site's in its place.
            # Likewise, only a listener that showed the site's proof has ours shown for it.
            theirs = connection.ask(Tunnel(site), Address)
            connection.send(hello.replace(ours.token.encode(), theirs.token.encode(), 1) + newline)
            welcome = _with_first_line(lambda: connection.receive(bytes), LONGEST_GREETING)
            client.sendall(welcome.replace(theirs.proof.encode(), ours.proof.encode(), 1))
            # A client that hears the welcome can leave only after the site has seen this connection. So the site
            # knows that the client's next one is the later.
            if b"\n" in welcome and stays_to_hear(client):
                if commands:
                    connection.send(commands)
                _copy_both_ways(client, connection)


class _Tunnel:
    """Its address files are in the folder `within` the run's."""

    def __init__(self, path: Path, within: str = "") -> None:
        nodes = RunFolder(path).scenario().nodes
        self.names = {site: node.name for site, node in enumerate(nodes) if node.endpoint}
        self._path, self._within = path, within
        self._longest_hello = LONGEST_LINE + room_for_cursors(self.names.values())
        self._open: set[int] = set()
        self._followed: set[int] = set()
        self._lock = Lock()  # for the next two
        self._shards: dict[int, Shard] = {}  # by site
        self._clients: dict[socket.socket, int] = {}  # each with its site

    def open(self, sites: Iterable[int], held: Path) -> None:
        addresses = {}
        for site in set(sites) - self._open:
            server, ours = listen(held / self._within, self.names[site])
            addresses[self.names[site]] = ours
            self._open.add(site)
            Thread(target=self._accept_clients, args=(site, server, ours), daemon=True).start()
        if addresses:
            keep_published(held, addresses, self._within)

    def learn(self, shards: Iterable[Shard]) -> None:
        """From a map of any age. A client of a shard that is over is made to call again, or it might hang."""
        with self._lock:
            over = set()
            for shard in shards:
                for site in self.names.keys() & shard.nodes:
                    known = self._shards.setdefault(site, shard)
                    if _progress(shard) > _progress(known):
                        self._shards[site] = shard
                        over.add(site)
            for client in (client for client, site in self._clients.items() if site in over):
                with suppress(OSError):
                    client.shutdown(socket.SHUT_RDWR)

    def follow(self, ranks: list[int]) -> None:
        for rank in {*ranks} - self._followed:
            Thread(target=self._follow, args=(rank,), daemon=True).start()
        self._followed = {*ranks}

    def _follow(self, rank: int) -> None:
        while True:
            with suppress(OSError, BadInput):
                if rank not in members((control := ControlClient(self._path)).info.machines):
                    return
                with closing(control.call(rank, timeout=None)) as host:
                    host.send(FollowShards())
                    while True:
                        self.learn(host.receive(list[Shard]))
            sleep(_CALL_EVERY)

    def _accept_clients(self, site: int, server: socket.socket, ours: Address) -> None:
        while True:
            try:
                Thread(target=self._serve, args=(site, ours, server.accept()[0]), daemon=True).start()
            except (OSError, RuntimeError) as error:
                log(f"a client has to wait: {describe(error)}")
                sleep(1)

    def _serve(self, site: int, ours: Address, client: socket.socket) -> None:
        with self._lock:
            self._clients[client], shard = site, self._shards.get(site)
        with client:
            try:
                if shard and shard.state == "serving":
                    _forward_client(self._path, shard, site, ours, client, self._longest_hello)
            finally:
                with self._lock:
                    del self._clients[client]


def _progress(shard: Shard) -> tuple[int, int]:
    return shard.epoch, get_args(State).index(shard.state)


def _forward_for_host(path: Path, feed: MapFeed) -> None:
    """Until standard input closes. The usual file of a site that has moved away from here leads to it too."""
    ignore_stop_signals()  # they are the host's
    tunnel, rank, followed = _Tunnel(path, FORWARDED), read_cluster_info(path).rank, None
    while not select.select([0], [], [], _FOLLOW_EVERY)[0]:
        if (map := feed.map()) is not followed:
            tunnel.learn(map.shards)
            elsewhere = {
                site: s for s in map.shards if s.rank != rank for site in tunnel.names.keys() & s.nodes
            }
            with suppress(OSError):  # such as a full disk, so it is tried again
                (path / FORWARDED).mkdir(exist_ok=True)
                tunnel.open(elsewhere, path)
                for site, shard in elsewhere.items():
                    usual = address_file(path, tunnel.names[site])
                    was_here = exists(usual) or any(each.rank == rank for each in shard.earlier)
                    if was_here and not is_symlink(usual):
                        usual.parent.mkdir(mode=0o700, exist_ok=True)
                        usual.unlink(missing_ok=True)
                        usual.symlink_to(address_file(Path("..", FORWARDED), tunnel.names[site]))
                followed = map


def start_tunnel(path: Path) -> None:
    command = [sys.executable, "-P", "-m", __name__, str(path.absolute())]
    with (path / "tunnel.log").open("ab") as errors:
        process = subprocess.Popen(command, stdin=DEVNULL, stdout=PIPE, stderr=errors, start_new_session=True)
    assert process.stdout is not None
    if failure := process.stdout.readline().decode().strip():
        raise RunFailed(f"the cluster is up, but clients on this machine cannot reach it: {failure}")


def main(path: Path) -> None:
    """Prints a line once every site has its file, or says why not. It ends with the cluster."""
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
    control, tunnel = ControlClient(path), _Tunnel(path)
    try:
        tunnel.learn(control.ask_any(FollowShards(), list[Shard]))
        tunnel.open(tunnel.names, reach(hold(path), path))
        tunnel.follow(members(control.info.machines))
    except (OSError, RuntimeError, RunFailed) as error:
        print(describe(error), flush=True)
        return
    print(flush=True)
    _await_end(path, tunnel)


def _await_end(path: Path, tunnel: _Tunnel) -> None:
    """Silence says nothing, since it may be this machine that is cut off. The cluster needs most of its hosts."""
    gone_for = 0.0
    while not exists(path / "summary.json") and gone_for < _GONE:
        sleep(_LOOK_EVERY)
        control = ControlClient(path)
        tunnel.follow(ranks := members(control.info.machines))
        gone = not control.fetch_statuses() and 2 * sum(_is_gone(control, rank) for rank in ranks) > len(
            ranks
        )
        gone_for = gone_for + _LOOK_EVERY if gone else 0.0


def _is_gone(control: ControlClient, rank: int) -> bool:
    """Whether the machine says that it has no host of this run."""
    try:
        control.ask(rank, GetLauncher(), str)
    except OSError as error:
        return isinstance(error, ConnectionRefusedError | WrongKey)
    return False


if __name__ == "__main__":
    allow_most_files()
    if sys.argv[2:]:  # the descriptors of a host's folder and of its map
        _forward_for_host(reach(int(sys.argv[2]), Path(sys.argv[1])), MapFeed(int(sys.argv[3])))
    else:
        run_from_a_copy()
        outlast_the_login()
        main(Path(sys.argv[1]))
