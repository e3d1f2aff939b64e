"""From a NetworkX graph to a scenario that is ready to run."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Hashable, Iterable
from numbers import Integral
from random import Random
from typing import Any, cast

import networkx as nx
from msgspec.structs import asdict, replace

from swapchain.errors import BadInput
from swapchain.formats.scenario_model import Hardware, Link, Node, Scenario, micros
from swapchain.networks.attributes import Attributes, Quantity
from swapchain.networks.demand import uneven_demand
from swapchain.networks.edges import FIBRE_MS_PER_KM, EdgeValues
from swapchain.networks.physical import LOAD, NO_TIME, with_full_routes
from swapchain.networks.provenance import counted
from swapchain.networks.topology import Topology, is_junction
from swapchain.scenario.load import with_overrides
from swapchain.scenario.optics import optics_of
from swapchain.scenario.rules import Flag, NodeName, Number, shown, tidy
from swapchain.scenario.schema import LAYOUTS, MEMORIES, NODE_KEYS, SEED, TIME

ACCESS_KM = 5.0  # from a site to the relay in its town
USUAL_SITES = 10
CLIENTS_PER_SITE = 4
_MEMORIES = Quantity(["memories", "num_memories", "n_memories", "memory_count", "memo_size"], MEMORIES)
_OWN_HARDWARE = {key: Quantity([key], cast(Number, LAYOUTS["nodes"].rules[key])) for key in NODE_KEYS}

Sites = int | str | Iterable[Hashable] | None


def from_networkx(
    graph: nx.Graph[Any],
    *,
    name: str | None = None,
    sites: Sites = None,
    clients: int | None = None,
    physical: bool = False,
    lopsided: float | None = None,
    hop_ms: float | None = None,
    length: str | None = None,
    unit: str = "km",
    delay_unit: str | None = None,
    positions: str | None = None,
    km: float | None = None,
    seed: int = 1,
    log: Callable[[str], object] | None = None,
) -> Scenario:
    """Makes a scenario, with closed-loop demand, from a graph of any NetworkX class.

    Args:
        sites: The nodes that get a site: a count (the best connected), "all", "leaves", or a list of
            nodes. The site takes the node's name and hangs off its relay, NAME-relay. By default, the nodes
            whose `role` is "endpoint" are the sites; if there are none, ten nodes get one.
        clients: Closed-loop clients in all; by default four for each site.
        physical: Only the hardware limits the rate. A link with a length has the delay of its fibre alone, clocks
            are exact, disks take no time, and there are enough clients to fill every route.
        lopsided: One direction of each link, drawn at random, is slower by a factor of up to this. By default 3,
            or 1 if `physical`.
        hop_ms: Each link's delay on top of its time in fibre. By default 1, or 0 if `physical`.
        length: The edge attribute that holds lengths, if not `km`, `dist`, `distance` or `length`.
        unit: That of lengths that state none: "km", "m" or "mi".
        delay_unit: That of delays that state none: "ms", "us", "ns", "ps" or "s".
        positions: The unit of `pos`, or of `x` and `y`: "degrees", "km" or "m". Without it they are only drawn.
        km: The length of links that have none, and whose ends have no position.
        log: Gets two lines that say what was used, ignored and made up; `print` will do.
    """
    rng = Random(SEED.at("seed", seed))
    topology = Topology(graph, length, unit, delay_unit, positions, km)
    if not topology.link_values:
        raise BadInput("the network has no links")
    physical = Flag().at("physical", physical)
    lopsided = (1 if physical else 3) if lopsided is None else Number(1, 1000).at("lopsided", lopsided)
    hop_ms = (0 if physical else 1) if hop_ms is None else TIME.at("hop_ms", hop_ms)
    builder = _Builder(topology, physical, lopsided, hop_ms, rng)
    hosts = _hosts(topology, sites)
    for host in hosts:
        (builder.make_site if topology.routers else builder.attach_site)(host)
    nodes, links = tuple(builder.nodes.values()), tuple(builder.links)
    if clients is not None:
        clients = LAYOUTS["demand"].rules["clients"].at("clients", clients)
    scenario = Scenario(
        nodes,
        links,
        name=name or str(graph.graph.get("name") or "network"),
        seed=seed,
        duration_ms=3000,
        warmup_ms=500,
        hardware=topology.hardware,
        pinned=tuple((column, tuple(rows)) for column, rows in builder.given.items()),
    )
    if physical:
        bare = replace(scenario, hardware=replace(scenario.hardware, **NO_TIME), load=LOAD)
        scenario = with_full_routes(bare, clients, rng)
    else:
        clients = CLIENTS_PER_SITE * sum(node.endpoint for node in nodes) if clients is None else clients
        scenario = replace(scenario, demand=uneven_demand(nodes, links, clients, rng))
    if log:
        log("\n".join(_describe_import(builder, 0 if topology.routers else len(hosts))))
    return with_overrides(scenario)


def _describe_import(builder: _Builder, added_sites: int) -> list[str]:
    topology = builder.topology
    provenance, link_values = topology.provenance, topology.link_values.values()
    if changed := sorted(asdict(topology.hardware).items() - asdict(Hardware()).items()):
        values = ", ".join(f"{key} = {value:g}" for key, value in changed)
        provenance.nodes.used["the routers' hardware"] = f" ({values})"
    roles = sorted({_role(node) for node in topology.nodes.values()} - {"endpoint", "relay", "both"})
    provenance.dropped += [f"the role {shown(role)} (taken as relay)" for role in roles[:3]]
    if replaced := sum(values.timed and not builder.keeps_delays(values) for values in link_values):
        provenance.dropped.append(
            f"the delays of {counted(replaced, 'link')} (--physical goes by the length)"
        )
    if untimed := sum(not builder.keeps_delays(values) for values in link_values):
        which = "every link" if untimed == len(link_values) else counted(untimed, "link")
        skew = f", one way up to {builder.lopsided:g} times that" * (builder.lopsided > 1)
        how = f"{builder.hop_ms:g} ms plus fibre" if builder.hop_ms else "fibre alone"
        provenance.made_up.append(f"the delays of {which} ({how}{skew})")
    if added_sites:
        provenance.made_up.append(f"{counted(added_sites, 'site')}, each {ACCESS_KM:g} km from its relay")
    defaults = [
        column.partition(".")[2]
        for column, rows in builder.given.items()
        if len(rows) < len(topology.nodes if column.startswith("nodes") else link_values)
    ] + list(topology.defaults)
    provenance.made_up += ["the demand", *([f"{', '.join(defaults)} where not given"] if defaults else [])]
    return provenance.lines()


def _role(node: Attributes) -> str:
    return str(node.value("role") or "relay").strip().casefold()


def _hosts(topology: Topology, sites: Sites) -> list[str]:
    """The relays that get a site."""
    nodes = topology.nodes
    relays = [name for name in nodes if _role(nodes[name]) not in ("endpoint", "both")]
    own = len(nodes) - len(relays)
    degree = Counter(name for ends in topology.link_values for name in ends)
    places = [name for name in relays if not is_junction(nodes[name])]
    if sites is None:
        sites = 0 if own else min(USUAL_SITES, sum(degree[name] > 0 for name in places))
    if isinstance(sites, int | Integral):
        count = Number(0, len(places), whole=True).at("sites", int(sites))
        # The Topology Zoo marks the other networks that this one connects to with Internal 0.
        foreign = {name for name in places if str(nodes[name].value("internal")) == "0"}
        hosts = sorted(places, key=lambda name: (not degree[name], name in foreign, -degree[name]))[:count]
    elif isinstance(sites, str) and sites in ("all", "leaves"):
        hosts = [name for name in places if sites == "all" or degree[name] == 1]
    else:
        names, rule = list(nodes), NodeName(nodes)
        asked = [sites] if isinstance(sites, str) else sites
        chosen = {names[rule.at("sites", _name_of(topology, site))] for site in asked}
        hosts = [name for name in relays if name in chosen]
    if own + len(hosts) < 2:
        raise BadInput(f"sites: a pair needs two sites, and this choice gives {own + len(hosts)}")
    return sorted(hosts)


def _name_of(topology: Topology, site: Hashable) -> Hashable:
    """A word is a node's name, or else its key. Any other value is a key."""
    if isinstance(site, str):
        alike = sorted(topology.names[node] for node, label in topology.labels.items() if label == tidy(site))
        if len(alike) > 1:
            raise BadInput(f"sites: {shown(site)} could be {' or '.join(alike[:4])}")
        if tidy(site) in topology.nodes:
            return site
    return topology.names.get(site, site)


class _Builder:
    def __init__(
        self, topology: Topology, physical: bool, lopsided: float, hop_ms: float, rng: Random
    ) -> None:
        self.topology, self.lopsided, self.hop_ms, self.rng = topology, lopsided, hop_ms, rng
        self.physical, self.hardware = physical, topology.hardware
        self.numbers = {name: at for at, name in enumerate(topology.nodes)}
        memories = [node.number(_MEMORIES) for node in topology.nodes.values()]
        self.nodes = {at: self._node(name, memories[at]) for name, at in self.numbers.items()}
        self.links = [
            self._link(self.numbers[a], self.numbers[b], values)
            for (a, b), values in topology.link_values.items()
        ]
        columns = {
            "links.link_success": [values.success for values in topology.link_values.values()],
            "links.link_fidelity": [values.fidelity for values in topology.link_values.values()],
            "nodes.memories": memories,
        }
        optics = {
            "links.attenuation_db_per_km": [values.attenuation for values in topology.link_values.values()],
            "links.modes": [values.modes for values in topology.link_values.values()],
        }
        columns |= {name: cells for name, cells in optics.items() if set(cells) != {None}}
        # The rows with a value of the graph's own, which stays put when its default is overridden.
        self.given = {
            name: [row for row, value in enumerate(cells) if value is not None]
            for name, cells in columns.items()
        }

    def make_site(self, name: str) -> None:
        """It goes on relaying, unless it has only one memory."""
        node = self.nodes[self.numbers[name]]
        given = self.numbers[name] in self.given["nodes.memories"]
        memories = node.memories if given else self.hardware.endpoint_memories
        self.nodes[self.numbers[name]] = replace(node, endpoint=True, memories=memories, transit=memories > 1)

    def attach_site(self, name: str) -> None:
        """The node stays a relay, and its site is a new node beside it."""
        at, site = self.numbers[name], len(self.nodes)
        relay, renamed = self.nodes[at], f"{name}-relay"
        while renamed in self.numbers:
            renamed += "_"
        self.numbers |= {name: site, renamed: at}
        self.nodes[at] = replace(relay, name=renamed)
        north = None if relay.y_km is None else round(relay.y_km + ACCESS_KM, 1)
        self.nodes[site] = Node(
            name, True, self.hardware.endpoint_memories, relay.x_km, north, relay.hardware
        )
        self.links.append(self._link(at, site, EdgeValues(ACCESS_KM)))

    def keeps_delays(self, values: EdgeValues) -> bool:
        """Whether a link has the delays that the graph gives it."""
        return values.timed and not (self.physical and values.km is not None)

    def _node(self, name: str, memories: float | None) -> Node:
        role = _role(self.topology.nodes[name])
        endpoint = role in ("endpoint", "both")
        usual = self.hardware.endpoint_memories if endpoint else self.hardware.relay_memories
        x_km, y_km = [round(km, 1) for km in self.topology.places.get(name, ())] or (None, None)
        keys = [key for key in NODE_KEYS if not (self.physical and key in NO_TIME)]
        given = {key: self.topology.nodes[name].number(_OWN_HARDWARE[key]) for key in keys}
        own = tuple((key, value) for key, value in given.items() if value is not None)
        return Node(name, endpoint, int(memories or usual), x_km, y_km, own, role == "both")

    def _link(self, a: int, b: int, values: EdgeValues) -> Link:
        success = self.hardware.link_success if values.success is None else values.success
        fidelity = values.fidelity or self.hardware.link_fidelity
        km = values.km and float(f"{values.km:.5g}")
        optics = optics_of(success, values.attenuation or 0, int(values.modes or 1), km or 0)
        return Link(a, b, *self._delays(values), optics.success, fidelity, km, optics, noise=values.noise)

    def _delays(self, values: EdgeValues) -> tuple[float, float]:
        if self.keeps_delays(values):
            given = [delay for delay in (values.there_ms, values.back_ms) if delay is not None]
            return given[0], given[-1]
        quick = self.hop_ms + FIBRE_MS_PER_KM * (values.km or 0)
        slow = quick * self.lopsided ** (self.rng.random() ** 3)  # mostly mild, now and then near the limit
        # A fibre's own delay is no guess, so it keeps all that the simulation can count.
        quick, slow = (float(f"{ms:.3g}") if self.hop_ms else micros(ms) / 1000 for ms in (quick, slow))
        return (quick, slow) if self.rng.random() < 0.5 else (slow, quick)
