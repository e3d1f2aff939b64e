"""All that a host prepares once, and that every node of its machine inherits."""

import hmac
import mmap
import os
import resource
import secrets
import socket
from collections import defaultdict
from typing import Final

from swapchain.cluster import board
from swapchain.cluster.brief import Brief
from swapchain.cluster.clock import Clock
from swapchain.cluster.datagrams import Address
from swapchain.cluster.machines import resolve
from swapchain.engines.load import clients_by_site
from swapchain.errors import BadInput, RunFailed
from swapchain.formats.folder import RunFolder
from swapchain.gateway.address import LOOPBACK
from swapchain.planning.network import Network
from swapchain.planning.planner import Need, Planner, need_of
from swapchain.scenario.model import Scenario

_BUFFER: Final = 4 << 20  # bytes, or as many as the system allows


class Premises:
    def __init__(self, folder: RunFolder, brief: Brief) -> None:
        scenario = brief.scenario
        self.folder = folder
        self.brief = brief
        self.planner = Planner(Network(scenario))
        self.clock = Clock(folder.path / "clock")
        self.hosts = [resolve(machine) for machine in brief.machines] or [(LOOPBACK, 0)]
        self.placement = _place(self.planner.network, brief)
        mine = [node for node, rank in enumerate(self.placement) if rank == brief.rank]
        self.places = {node: place for place, node in enumerate(mine)}  # the slots of the nodes here
        self.clients = {site: c for site, c in clients_by_site(scenario).items() if site in self.places}
        self.needs = _needs(scenario)
        self.password = secrets.randbits(62) + 1
        self.cells = memoryview(mmap.mmap(-1, 8 * board.SLOT * max(len(mine), 1))).cast("q")
        most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        self.addresses = self._addresses()
        # A port stays bound while its node is dead, so the node comes back at the same address.
        self._ports: dict[int, int] = {}
        for node in mine:
            port = self.bind(socket.SOCK_DGRAM, self.addresses[node][1])
            address, number = port.getsockname()
            self.addresses[node] = address if address.startswith("127.") else LOOPBACK, number
            self._ports[node] = port.detach()

    def bind(self, kind: socket.SocketKind, number: int) -> socket.socket:
        """On loopback if all hosts are. Otherwise on every address: a machine may not know which the others use."""
        private = all(address.startswith("127.") for address, _ in self.hosts)
        address = self.hosts[self.brief.rank][0] if private else "0.0.0.0", number
        try:
            if kind == socket.SOCK_STREAM:
                return socket.create_server(address, backlog=1024)
            port = socket.socket(type=kind)
            port.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _BUFFER)
            port.bind(address)
        except OSError as error:
            raise RunFailed(f"cannot take port {number}: {os.strerror(error.errno or 0)}") from None
        return port

    def key_for(self, purpose: str) -> bytes:
        return hmac.digest(self.brief.key, purpose.encode(), "sha256")

    def vaults(self) -> list[Address]:
        """The other machines', starting with the next in the list."""
        ring = self.hosts[self.brief.rank + 1 :] + self.hosts[: self.brief.rank]
        return [(address, port + 1) for address, port in ring]

    def slot(self, node: int) -> memoryview:
        start = board.SLOT * self.places[node]
        return self.cells[start : start + board.SLOT]

    def notes(self, site: int) -> memoryview:
        """Where a site's built-in clients note their open requests."""
        size = 8 * max(len(self.clients[site]), 1)
        file = os.open(self.folder.clients(site), os.O_RDWR | os.O_CREAT, 0o644)
        try:
            os.posix_fallocate(file, 0, size)
            return memoryview(mmap.mmap(file, size)).cast("q")
        finally:
            os.close(file)

    def take_port(self, node: int) -> socket.socket:
        """In a node's process: its own port, under a number low enough for `select`. The others are closed."""
        mine = self._ports.pop(node)
        self.close_ports()
        port = socket.socket(fileno=os.dup(mine))
        os.close(mine)
        port.setblocking(False)
        return port

    def close_ports(self) -> None:
        while self._ports:
            os.close(self._ports.popitem()[1])

    def _addresses(self) -> list[Address]:
        """A machine's nodes have the ports after its host's, in the order of their numbers."""
        taken, addresses = [port for _, port in self.hosts], []
        for rank in self.placement:
            taken[rank] += bool(self.brief.machines)
            addresses.append((self.hosts[rank][0], taken[rank]))
            if taken[rank] > 65535:
                raise BadInput(
                    f"{self.brief.machines[rank]}: its nodes need ports above 65535; choose a lower port"
                )
        return addresses


def _place(network: Network, brief: Brief) -> list[int]:
    if not brief.machines:
        return [0] * len(network.names)
    from swapchain.cluster.placement import place

    return place(network, [machine.cores for machine in brief.machines])


def _needs(scenario: Scenario) -> dict[int, list[tuple[int, Need]]]:
    """For each site, the peers and needs that the built-in load will ask it to plan for."""
    needs: dict[int, list[tuple[int, Need]]] = defaultdict(list)
    for ask in dict.fromkeys(row.ask for rows in (scenario.demand, scenario.arrivals) for row in rows):
        need = need_of(ask)
        needs[ask.src].append((ask.dst, need))
        needs[ask.dst].append((ask.src, need))
    return needs
