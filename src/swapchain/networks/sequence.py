"""SeQUeNCe's topologies of quantum routers (`RouterNetTopo`), whose units are metres, dB/m and picoseconds."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import Any, Final, NamedTuple

import networkx as nx

from swapchain.formats.scenario_model import Hardware
from swapchain.networks.attributes import checked
from swapchain.networks.topology import WHOLE_FILE, WholeFile
from swapchain.scenario.rules import Number, shown
from swapchain.scenario.schema import SPAN

_ROUTER, _STATION = "QuantumRouter", "BSMNode"
_QUANTUM: Final = ("qconnections", "qchannels")
_READ: Final = ("nodes", "templates", "cchannels", "cconnections", "cchannels_table", *_QUANTUM)
_AMOUNT: Final = Number(0, 10**19)
_PS_PER_METRE: Final = 5000
_PS_PER_MESSAGE: Final = 10**7  # what SeQUeNCe adds to a delay that it works out from a distance

Item = Mapping[str, Any]


class _Fibre(NamedTuple):
    metres: float
    db: float


def is_sequence(data: object) -> bool:
    return isinstance(data, dict) and any(key in data for key in _QUANTUM)


def sequence_graph(data: Item) -> nx.Graph[Any]:
    """The routers, with one edge for each Bell-measurement station. Raises as the other readers do."""
    nodes = _nodes(data)
    routers = {name: node for name, node in nodes.items() if node["type"] == _ROUTER}
    settings = {name: _template(data, node) for name, node in routers.items()}
    fidelities = {name: own.pop("MemoryArray.fidelity", None) for name, own in settings.items()}
    lifetimes = [_lifetime_ms(name, own) for name, own in settings.items()]
    graph: nx.Graph[Any] = nx.MultiDiGraph(directed=False)
    ignored = [key if key.isidentifier() else shown(key) for key in data if key not in _READ]
    ignored += ["all but the shortest of the memories' lifetimes"] * (len(set(lifetimes)) > 1)
    lifetime = min(filter(None, lifetimes), default=None)
    hardware = Hardware(fade_ms=lifetime, fade_spread_ms=0) if lifetime else Hardware()
    graph.graph[WHOLE_FILE] = WholeFile(hardware, ignored)
    for name, node in routers.items():
        graph.add_node(name)
        graph.nodes[name].update(_others(node, "name", "type", "template") | settings[name])
    delays = dict(_delays_ps(data))
    for a, b, fibres, station in _links(data, nodes):
        if stray := [name for name in (a, b) if name not in routers]:
            raise ValueError(f"{shown(stray[0])} is the end of a link, but no {_ROUTER}")
        metres, db = map(sum, zip(*fibres, strict=True))
        own = [
            checked(f"node {end!r}: fidelity", fidelities[end], _AMOUNT)
            for end in (a, b)
            if fidelities[end] is not None
        ]
        edge = {
            "distance_m": metres,
            "attenuation_db_per_km": float(f"{1000 * db / (metres or 1):.12g}"),
            "delay_ab_ps": delays.get((a, b)),
            "delay_ba_ps": delays.get((b, a)),
            "fidelity": min(own, default=None),
        }
        graph.add_edges_from([(a, b, _template(data, station) | edge)])
    return graph


def _nodes(data: Item) -> dict[str, Item]:
    nodes: dict[str, Item] = {}
    for node in data["nodes"]:
        if node["type"] not in (_ROUTER, _STATION):
            raise ValueError(
                f"node {shown(node['name'])} is a {shown(node['type'])}, not a {_ROUTER} or {_STATION}"
            )
        if nodes.setdefault(node["name"], node) is not node:
            raise ValueError(f"two nodes have the same name, {shown(node['name'])}")
    return nodes


def _others(item: Item, *read: str) -> dict[str, Any]:
    return {key: value for key, value in item.items() if key not in read}


def _template(data: Item, item: Item) -> dict[str, Any]:
    """Its template's settings under dotted names, so that those which are not used are named as ignored."""
    name, templates = item.get("template"), data.get("templates", {})
    if name is not None and name not in templates:
        raise ValueError(f"there is no template {shown(name)}")
    settings: dict[str, Any] = {}
    for part, values in templates.get(name, {}).items():
        settings |= (
            {f"{part}.{key}": each for key, each in values.items()}
            if isinstance(values, dict)
            else {part: values}
        )
    return settings


def _lifetime_ms(name: str, settings: dict[str, Any]) -> float | None:
    """When a router's memories expire, if ever. The settings that say so are taken out."""
    place = f"node {name!r}: coherence_time"
    seconds = checked(place, settings.get("MemoryArray.coherence_time", -1), Number(-(10**19), 10**19))
    if seconds <= 0 or not settings.get("MemoryArray.cutoff_flag", True):
        return None
    del settings["MemoryArray.coherence_time"]
    ratio = checked(f"node {name!r}: cutoff_ratio", settings.pop("MemoryArray.cutoff_ratio", 1), _AMOUNT)
    return checked(f"{place}, in ms", min(seconds * ratio, SPAN.high / 1000), SPAN, 1000)


def _links(data: Item, nodes: Mapping[str, Item]) -> Iterator[tuple[str, str, list[_Fibre], Item]]:
    """Each link's ends, its fibres, and whatever names its station's template."""
    for each in data.get("qconnections", ()):
        a, b = each["node1"], each["node2"]
        yield a, b, [_fibre(a, b, each)], each
    arms: dict[str, list[Item]] = defaultdict(list)
    for each in data.get("qchannels", ()):
        arms[each["destination"]].append(each)
    for station, channels in arms.items():
        if station not in nodes or nodes[station]["type"] != _STATION:
            raise ValueError(f"a quantum channel leads to {shown(station)}, which is no {_STATION}")
        if len(channels) != 2:
            raise ValueError(f"{shown(station)} needs two quantum channels, and has {len(channels)}")
        a, b = (each["source"] for each in channels)
        yield a, b, [_fibre(each["source"], station, each) for each in channels], nodes[station]


def _fibre(a: str, b: str, channel: Item) -> _Fibre:
    metres, loss = (
        checked(f"link {a!r} to {b!r}: {key}", channel[key], _AMOUNT) for key in ("distance", "attenuation")
    )
    return _Fibre(metres, metres * loss)


def _delays_ps(data: Item) -> Iterator[tuple[tuple[str, str], float]]:
    """Of the classical channels, by their source and destination."""
    if table := data.get("cchannels_table"):  # the older form, of round trips
        if table.get("type", "RT") != "RT":
            raise ValueError('the type of "cchannels_table" must be "RT"')
        for a, row in zip(table["labels"], table["table"], strict=True):
            for b, cell in zip(table["labels"], row, strict=True):
                yield (a, b), checked(f"cchannels_table: {a!r} to {b!r}", cell, _AMOUNT) / 2
    ways = [(each["source"], each["destination"], each) for each in data.get("cchannels", ())]
    for each in data.get("cconnections", ()):
        ways += [(each["node1"], each["node2"], each), (each["node2"], each["node1"], each)]
    for a, b, each in ways:
        place = f"channel {a!r} to {b!r}"
        if each.get("delay", -1) != -1:
            yield (a, b), checked(f"{place}: delay", each["delay"], _AMOUNT)
        elif "distance" in each:
            yield (
                (a, b),
                checked(f"{place}: distance", each["distance"], _AMOUNT) * _PS_PER_METRE + _PS_PER_MESSAGE,
            )
