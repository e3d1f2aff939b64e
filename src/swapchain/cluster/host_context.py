"""All that a host prepares once, and that every node of its machine inherits."""

import mmap
import os
import socket
from collections import defaultdict
from collections.abc import Callable, Container
from functools import partial
from pathlib import Path

from swapchain.checkpoints.shared import shared_by
from swapchain.client_protocol.address import LOOPBACK
from swapchain.cluster import counter_layout
from swapchain.cluster.address_book import AddressBook, MirrorServers
from swapchain.cluster.bridge.state import BridgeState
from swapchain.cluster.clock.bounds import Bounds
from swapchain.cluster.clock.right_to_serve import RightToServe
from swapchain.cluster.clock.shared import SharedCells
from swapchain.cluster.config import HostConfig
from swapchain.cluster.control.takeovers import Takeovers
from swapchain.cluster.hosts_file import resolve_all, take_port
from swapchain.cluster.mirror.copies import Copies
from swapchain.cluster.mirror.state import MirrorState
from swapchain.cluster.net.inboxes import make_inbox
from swapchain.cluster.own_code import planner_for_a_host
from swapchain.cluster.placement.cores import arrange_cores
from swapchain.cluster.placement.exchange import find_placement
from swapchain.cluster.placement.heirs import inherit
from swapchain.cluster.writes.slots import Slots
from swapchain.cores import usable_cores
from swapchain.files.descriptors import allow_most_files
from swapchain.files.durable import sync
from swapchain.files.presence import exists
from swapchain.files.space import extend
from swapchain.formats.folder import RunFolder
from swapchain.formats.scenario_model import Scenario
from swapchain.formats.trace_ends import End
from swapchain.planning.planner import Need, need_of
from swapchain.runtime.trace_files import trace_window
from swapchain.runtime.workload import clients_by_site, state_cells


class HostContext:
    def __init__(self, folder: RunFolder, config: HostConfig, stopped: Callable[[], bool]) -> None:
        scenario = config.scenario
        _make_missing_parts(folder)
        self.folder = folder
        self.config = config
        self.planner = planner_for_a_host(scenario)
        self.shared = shared_by(self.planner)
        self.hosts = AddressBook(resolve_all(config.machines, folder.path) or [(LOOPBACK, 0)])
        self._first_hosts = list(self.hosts)
        self.mirrored = (
            len(self.hosts) > 1 and config.generation is None
        )  # a generation has checkpoints instead
        self.takes_over = config.options.takes_over(len(self.hosts))
        self.takeovers = Takeovers(folder.path)
        # The second is from before the last takeover.
        self.first_placement = self.last_placement = self.placement = self._place(stopped)
        for takeover in self.takeovers.past:
            cores, self.last_placement = [machine.cores for machine in config.machines], self.placement
            self.placement = inherit(self.planner.network, self.placement, takeover, cores)
        # Those that have lost their nodes. They only vote, and hold mirrors.
        self.spares = {rank for each in self.takeovers.past for rank in each.lost} - set(self.placement)
        ranks = config.generation.ranks if config.generation else range(len(self.hosts))
        self.ranks = [rank for rank in ranks if rank not in self.spares]  # in the run
        self.sites = [node for node, is_site in enumerate(self.planner.network.is_endpoint) if is_site]
        mine = [node for node, rank in enumerate(self.placement) if rank == config.rank]
        self.places = {node: place for place, node in enumerate(mine)}  # the slots of the nodes here
        self.clients = {site: c for site, c in clients_by_site(scenario).items() if site in self.places}
        self.needs = _needs(scenario, self.places)
        self.counters = SharedCells(counter_layout.SLOT * max(len(mine), 1))
        self.cells = self.counters.view()[: counter_layout.SLOT * max(len(mine), 1)]
        allow_most_files()
        self.bounds = Bounds(self.planner.network, mine)
        arrange_cores(self.planner.network, self.places, usable_cores())
        self.slots = Slots(list(self.clients))
        self.bridge_state = BridgeState(len(self.hosts))
        self.mirror = MirrorState(len(self.clients), len(self.hosts))
        self.copies = Copies(
            folder.path, len(self.hosts), list(self.mirror_servers(config.rank in self.spares))
        )
        if config.handover:
            self.copies.last_write = config.handover.last_mirrored
            for rank in config.handover.vouches:
                self.copies.hold(rank)
        self.right_to_serve = RightToServe(config.rank, self.placement, len(self.hosts))
        self.trace_window = trace_window()
        self._inboxes: list[int] = []  # by place; the last is the bridge's

    def open_inboxes(self) -> None:
        """Once the fork server is forked, so that no child inherits them."""
        self._inboxes = [make_inbox() for _ in range(len(self.places) + 1)]

    def places_near(self, node: int) -> list[int]:
        """For each of a node's links, the place that it leads to."""
        return [self.places.get(far, self.bounds.bridge) for far in self.planner.network.spans[node]]

    def inboxes_for(self, node: int) -> list[int]:
        """Its own, and then one for each link."""
        return [self._inboxes[place] for place in (self.places[node], *self.places_near(node))]

    def bridge_inboxes(self) -> list[int]:
        """The same for the bridge."""
        near = [self.places[span.near] for span in self.bounds.leaving]
        return [self._inboxes[place] for place in (self.bounds.bridge, *near)]

    def _place(self, stopped: Callable[[], bool]) -> list[int]:
        network, hosts = self.planner.network, list(self.hosts)
        if len(hosts) == 1:
            return [0] * len(network.names)
        if self.config.generation:
            return self.config.generation.placement
        if self.takeovers.placed:
            return self.takeovers.placed.first
        listen = partial(self.bind, socket.SOCK_STREAM, hosts[self.config.rank][1])
        return find_placement(network, self.folder, self.config, hosts, listen, stopped)

    def bind(self, kind: socket.SocketKind, number: int) -> socket.socket:
        return take_port(self._first_hosts, self.config.rank, kind, number)

    def mirror_servers(self, own: bool = False) -> MirrorServers:
        """The other machines', by rank, starting with the next in the list. This machine's `own` comes last."""
        ring = [*range(self.config.rank + 1, len(self.hosts)), *range(self.config.rank + own)]
        return MirrorServers(self.hosts, ring)

    def disks(self) -> dict[int, Path]:
        return {site: self.folder.disk(site) for site in self.clients}

    def slot(self, node: int) -> memoryview:
        start = counter_layout.SLOT * self.places[node]
        return self.cells[start : start + counter_layout.SLOT]

    def trace_end(self, node: int) -> End:
        """As of the node's last turn, or of its death."""
        slot = self.slot(node)
        return End(slot[counter_layout.TRACE_TIME], slot[counter_layout.TRACE_LENGTH])

    def set_trace_end(self, node: int, end: End) -> None:
        slot = self.slot(node)
        slot[counter_layout.TRACE_LENGTH], slot[counter_layout.TRACE_TIME] = end.length, end.time

    def notes(self, site: int) -> memoryview:
        """Where a site's built-in clients note their open requests."""
        size = 8 * max(state_cells(self.clients[site]), 1)
        file = os.open(self.folder.clients(site), os.O_RDWR | os.O_CREAT, 0o644)
        try:
            extend(file, size)
            return memoryview(mmap.mmap(file, size)).cast("q")
        finally:
            os.close(file)


def _make_missing_parts(folder: RunFolder) -> None:
    """What they held counts as lost, just as if they had been emptied."""
    for name in ("traces", "disks", "faults"):
        if not exists(part := folder.path / name):
            part.mkdir()
            sync(folder.path)


def _needs(scenario: Scenario, here: Container[int]) -> dict[int, list[tuple[int, Need]]]:
    """For each site that is `here`, the peers and needs that the built-in load will ask it to plan for."""
    needs: dict[int, list[tuple[int, Need]]] = defaultdict(list)
    asks = (row.ask for rows in (scenario.demand, scenario.arrivals) for row in rows)
    for ask in dict.fromkeys(ask for ask in asks if ask.src in here or ask.dst in here):
        need = need_of(ask)
        needs[ask.src].append((ask.dst, need))
        needs[ask.dst].append((ask.src, need))
    return needs
