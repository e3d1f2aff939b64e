"""SeQUeNCe's topologies of quantum routers (`RouterNetTopo`), whose units are metres, dB/m and picoseconds."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import Any, Final, NamedTuple

import networkx as nx
from msgspec.structs import replace

from swapchain.formats.scenario_model import Hardware
from swapchain.networks.attributes import checked
from swapchain.networks.topology import WHOLE_FILE, WholeFile
from swapchain.scenario.rules import Number, shown
from swapchain.scenario.schema import DECAY_TIME, SPAN

_ROUTER, _STATION = "QuantumRouter", "BSMNode"
_QUANTUM: Final = ("qconnections", "qchannels")
_READ: Final = ("nodes", "templates", "cchannels", "cconnections", "cchannels_table", "formalism", *_QUANTUM)
_AMOUNT: Final = Number(0, 10**19)
_CHANCE: Final = Number(0, 1)
_FIDELITIES: Final = {
    "gate_fidelity": ("swap_error", _CHANCE),
    "measurement_fidelity": ("readout_error", Number(0.5, 1)),
}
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
    decays = data.get("formalism") == "bell_diagonal"
    own_hardware = {name: _hardware(node, settings[name], decays) for name, node in routers.items()}
    shared = _shared(list(own_hardware.values()))
    graph: nx.Graph[Any] = nx.MultiDiGraph(directed=False)
    ignored = [key if key.isidentifier() else shown(key) for key in data if key not in _READ]
    graph.graph[WHOLE_FILE] = WholeFile(replace(Hardware(), **shared), ignored, routers=True)
    for name, node in routers.items():
        graph.add_node(name)
        graph.nodes[name].update(_others(node, "name", "type", "template", *_FIDELITIES) | settings[name])
        graph.nodes[name].update(own_hardware[name].items() - shared.items())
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


def _hardware(node: Item, settings: dict[str, Any], decays: bool) -> dict[str, float]:
    """A router's values for keys of `Hardware`. The settings that give them are taken out."""
    place = f"node {node['name']!r}"
    own = {
        key: round(1 - checked(f"{place}: {given}", node[given], rule), 12)
        for given, (key, rule) in _FIDELITIES.items()
        if given in node
    }
    given = settings.get("MemoryArray.coherence_time", -1)
    seconds = checked(f"{place}: coherence_time", given, Number(-(10**19), 10**19))
    expires = seconds > 0 and settings.get("MemoryArray.cutoff_flag", True)
    if expires:
        ratio = checked(f"{place}: cutoff_ratio", settings.pop("MemoryArray.cutoff_ratio", 1), _AMOUNT)
        lifetime = min(seconds * ratio, SPAN.high / 1000)
        own["fade_ms"] = checked(f"{place}: coherence_time, in ms", lifetime, SPAN, 1000)
    if expires or decays:
        settings.pop("MemoryArray.coherence_time", None)
    return own | (_decay(place, seconds, settings) if decays else {})


def _decay(place: str, seconds: float, settings: dict[str, Any]) -> dict[str, float]:
    """X, Y and Z errors each strike at their share of one in `seconds`. Here X and Y get the mean of their two."""
    shares = settings.pop("MemoryArray.decoherence_errors", None) or [1 / 3] * 3
    if not isinstance(shares, list) or len(shares) != 3:
        raise ValueError(f"{place}: decoherence_errors must be three shares, of X, Y and Z errors")
    x, y, z = (checked(f"{place}: decoherence_errors", share, _CHANCE) for share in shares)
    return {
        key: float(f"{min(1000 * seconds / rate, DECAY_TIME.high):.12g}")
        if seconds > 0 < rate
        else DECAY_TIME.high
        for key, rate in (("t1_ms", 2 * (x + y)), ("t2_ms", x + y + 2 * z))
    }


def _shared(routers: list[dict[str, float]]) -> dict[str, float]:
    """The values that all routers have, and the longest lifetime, which those with none get too."""
    shared = {
        key: value
        for own in routers[:1]
        for key, value in own.items()
        if all(o.get(key) == value for o in routers)
    }
    if lifetimes := [own["fade_ms"] for own in routers if "fade_ms" in own]:
        shared |= {"fade_ms": max(lifetimes), "fade_spread_ms": 0}
    return shared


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
