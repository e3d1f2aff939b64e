"""All that a host prepares once, and that every node of its machine inherits."""

import mmap
import os
from collections import defaultdict
from collections.abc import Container
from pathlib import Path

from swapchain.checkpoints.shared import shared_by
from swapchain.client_protocol.address import LOOPBACK
from swapchain.cluster import counter_layout
from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.bridge.state import BridgeState
from swapchain.cluster.clock.bounds import Bounds
from swapchain.cluster.clock.hold_budgets import HoldBudgets
from swapchain.cluster.clock.right_to_serve import RightToServe
from swapchain.cluster.clock.same_pace import group_of
from swapchain.cluster.clock.shared import SharedCells
from swapchain.cluster.config import HostConfig
from swapchain.cluster.hosts_file import resolve_all
from swapchain.cluster.map import Map, Shard, ShardReport
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.net.inboxes import make_inbox
from swapchain.cluster.net.rpc import ShardAddress
from swapchain.cluster.own_code import planner_for_a_host
from swapchain.cluster.placement.cores import arrange_cores, home_cores
from swapchain.cluster.writes.slots import Slots
from swapchain.cores import usable_cores
from swapchain.errors import RunFailed
from swapchain.files.descriptors import allow_most_files
from swapchain.files.durable import sync, write_durably
from swapchain.files.presence import exists
from swapchain.files.space import extend
from swapchain.formats.folder import RunFolder
from swapchain.formats.lineage import Lineage
from swapchain.formats.scenario_model import Scenario
from swapchain.formats.trace_ends import End
from swapchain.planning.need import Need, need_of
from swapchain.runtime.trace_files import trace_window
from swapchain.runtime.workload import clients_by_site, state_cells


class ShardContext:
    """`home` is the machine's folder, and `folder` the shard's."""

    def __init__(self, home: RunFolder, config: HostConfig) -> None:
        scenario = config.scenario
        self.config = config
        self.feed = MapFeed(config.link.feed if config.link else None)
        if not config.link:
            self.feed.publish(Map(machines=1, shards=(Shard(0, 1, tuple(range(len(scenario.nodes))), 0),)))
        self.number = config.link.number if config.link else 0
        map = self._placed = self.feed.map()
        if (shard := map.shard(self.number)) is None or (config.link and shard.epoch != config.link.epoch):
            raise RunFailed("this shard was given up before it had begun")
        self.shard, self.report = shard, ShardReport(shard.number, shard.epoch)
        self.serves = not map.rewinds  # it is a `ServingShard`, so it starts again from its ledgers
        # It had these nodes until `swapchain restart`, and its host has held the folder throughout. It is no heir.
        self.follows_a_restart = (
            config.is_successor and 0 < shard.served <= map.restart.epoch == shard.epoch - 1
        )
        self.has_holders = self.serves and map.machines > 1
        self.home, self.folder = home, _with_all_parts(RunFolder(shard.folder(home.path)), home)
        self.lineage = map.lineage if self.serves else Lineage()  # for the stamps of this epoch
        self.planner = planner_for_a_host(scenario)
        self.shared = shared_by(self.planner)
        self.hosts = AddressBook(
            config.link.hosts if config.link else resolve_all(config.machines, home.path) or [(LOOPBACK, 0)]
        )
        self._placement = map.placement()
        self._group: tuple[object, int] = None, 0  # with the placement that it is of
        self.sites = [node for node, is_site in enumerate(self.planner.network.is_endpoint) if is_site]
        mine = list(homes := home_cores(self.planner.network, shard.nodes, usable_cores()))
        places = {node: place for place, node in enumerate(mine)}
        self.places = {node: places[node] for node in shard.nodes}  # the slots of the nodes here
        self.clients = {site: c for site, c in clients_by_site(scenario).items() if site in self.places}
        self.needs = _needs(scenario, self.places)
        self.counters = SharedCells(counter_layout.SLOT * max(len(mine), 1))
        self.cells = self.counters.view()[: counter_layout.SLOT * max(len(mine), 1)]
        allow_most_files()
        self.bounds = Bounds(self.planner.network, mine)
        arrange_cores(self.planner.network, homes)
        self.slots = Slots(list(self.clients))
        self.bridge_state = BridgeState(len(self.bounds.leaving))
        self.right_to_serve = RightToServe(self.feed.right, self.places, map.machines)
        self.hold_budgets, self.plan_budgets = HoldBudgets(), HoldBudgets()
        self.trace_window = trace_window()
        self._inboxes: list[int] = []  # by place; the last is the bridge's

    @property
    def audits_alone(self) -> bool:
        """A run that rewinds keeps its audit in shares even on one machine, since it may go on with more."""
        return len(self.hosts) == 1 and not self.config.rewinds

    @property
    def placement(self) -> list[int]:
        """The number of each node's shard just now."""
        if (map := self.feed.map()) is not self._placed:
            self._placement, self._placed = map.placement(), map
        return self._placement

    @property
    def ranks(self) -> list[int]:
        """The numbers of all shards just now."""
        return sorted(shard.number for shard in self.feed.map().shards)

    def machine_of(self, number: int) -> int:
        """The rank that has this shard, or had it until it was taken over."""
        shards = self.feed.map().shards
        ranks = {e.number: e.rank for s in shards for e in s.earlier} | {s.number: s.rank for s in shards}
        return ranks.get(number, number)

    def address(self, number: int) -> ShardAddress:
        return *self.hosts[self.machine_of(number)], number

    def group(self) -> int:
        """See `same_pace`."""
        if (placement := self.placement) is not self._group[0]:
            self._group = placement, group_of(self.planner.network, placement, self.number)
        return self._group[1]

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


def _with_all_parts(folder: RunFolder, home: RunFolder) -> RunFolder:
    """What a missing part held counts as lost, just as if it had been emptied."""
    for name in ("traces", "disks", "faults"):
        if not exists(part := folder.path / name):
            part.mkdir(parents=True)
            sync(folder.path)
    if not exists(folder.path / "run.json"):
        for name in ("scenario.json", "run.json"):
            write_durably(folder.path / name, (home.path / name).read_bytes())
        folder.sync_header()
    return folder


def _needs(scenario: Scenario, here: Container[int]) -> dict[int, list[tuple[int, Need]]]:
    """For each site that is `here`, the peers and needs that the built-in load will ask it to plan for."""
    needs: dict[int, list[tuple[int, Need]]] = defaultdict(list)
    asks = (row.ask for rows in (scenario.demand, scenario.arrivals) for row in rows)
    for ask in dict.fromkeys(ask for ask in asks if ask.src in here or ask.dst in here):
        need = need_of(ask)
        needs[ask.src].append((ask.dst, need))
        needs[ask.dst].append((ask.src, need))
    return needs
