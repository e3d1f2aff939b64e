"""SeQUeNCe's topologies of quantum routers (`RouterNetTopo`), whose units are metres, dB/m and picoseconds.

Fields mean what they do in its version 1.3.1. Forms that it has dropped mean what they last did.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import Any, Final, NamedTuple

import networkx as nx
from msgspec.structs import replace

from swapchain.formats.scenario_model import Hardware, Load
from swapchain.networks.attributes import checked
from swapchain.networks.topology import WHOLE_FILE, WholeFile
from swapchain.scenario.rules import Number, shown
from swapchain.scenario.schema import DECAY_TIME, SPAN, SUCCESS

_ROUTER, _STATION = "QuantumRouter", "BSMNode"
_ROUTERS: Final = (_ROUTER, "DQCNode")  # the second also has memories for computing
_QUANTUM: Final = ("qconnections", "qchannels")
_CLASSICAL: Final = ("cchannels", "cconnections", "cchannels_table", "cconnections_table")
_READ: Final = ("nodes", "templates", "formalism", *_QUANTUM, *_CLASSICAL)
_AMOUNT: Final = Number(0, 10**19)
_TIME: Final = Number(-(10**19), 10**19)  # 0 and below stand for none
_CHANCE: Final = Number(0, 1)
_FIDELITIES: Final = {
    "gate_fidelity": ("swap_error", _CHANCE),
    "measurement_fidelity": ("readout_error", Number(0.5, 1)),
}
_PS_PER_METRE: Final = 5000
_USUAL_METRES: Final = 1000  # of a classical channel
_USUAL_MEMORIES: Final = 50  # when files could still leave `memo_size` out
_LASTING_MS: Final = Load().deadline_ms  # the lifetime of a memory that never expires
_COHERENCE: Final = "MemoryArray.coherence_time"
_SWAP_SUCCESS: Final = "EntanglementSwapping.swapping_success_prob"

Item = Mapping[str, Any]


class _Fibre(NamedTuple):
    metres: float
    db: float


def is_sequence(data: object) -> bool:
    return isinstance(data, dict) and any(key in data for key in _QUANTUM)


def sequence_graph(data: Item) -> nx.Graph[Any]:
    """The routers, with one edge for each Bell-measurement station. Raises as the other readers do."""
    nodes = _nodes(data)
    routers = {name: node for name, node in nodes.items() if node["type"] in _ROUTERS}
    settings = {name: _template(data, node) for name, node in routers.items()}
    fidelities = {name: own.pop("MemoryArray.fidelity", None) for name, own in settings.items()}
    decays = _is_bell_diagonal(data)
    timed = decays or any(_COHERENCE in own for own in settings.values())
    own_hardware = {
        name: _gates(node, settings[name])
        | (_memory(f"node {name!r}", settings[name], decays) if timed else {})
        for name, node in routers.items()
    }
    shared = _shared(list(own_hardware.values()))
    if any("memo_size" not in node for node in routers.values()):
        shared |= dict.fromkeys(("relay_memories", "endpoint_memories"), _USUAL_MEMORIES)
    defaults = ["fade_ms", "coherence_ms"] * (not timed)
    defaults += ["swap_success"] * any("swap_success" not in own for own in own_hardware.values())
    graph: nx.Graph[Any] = nx.MultiDiGraph(directed=False)
    ignored = [key if key.isidentifier() else shown(key) for key in data if key not in _READ]
    graph.graph[WHOLE_FILE] = WholeFile(replace(Hardware(), **shared), ignored, True, tuple(defaults))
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
        if node["type"] not in (*_ROUTERS, _STATION):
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
    if name and name not in templates:
        raise ValueError(f"there is no template {shown(name)}")
    settings: dict[str, Any] = {}
    for part, values in templates.get(name, {}).items():
        settings |= (
            {f"{part}.{key}": each for key, each in values.items()}
            if isinstance(values, dict)
            else {part: values}
        )
    return settings


def _is_bell_diagonal(data: Item) -> bool:
    """Only then do stored pairs decay. A script may choose that in place of the file, whose templates then need it."""
    users = [_template(data, item) for item in (*data["nodes"], *data.get("qconnections", ()))]
    return data.get("formalism") == "bell_diagonal" or any(
        own.get("encoding_type") == "single_heralded" or own.get("MemoryArray.decoherence_errors")
        for own in users
    )


def _gates(node: Item, settings: dict[str, Any]) -> dict[str, float]:
    """A router's values for keys of `Hardware`. Here and below, the settings that give them are taken out."""
    place = f"node {node['name']!r}"
    own = {
        key: round(1 - checked(f"{place}: {given}", node[given], rule), 12)
        for given, (key, rule) in _FIDELITIES.items()
        if given in node
    }
    if _SWAP_SUCCESS in settings:
        own["swap_success"] = checked(f"{place}: swapping_success_prob", settings.pop(_SWAP_SUCCESS), SUCCESS)
    return own


def _memory(place: str, settings: dict[str, Any], decays: bool) -> dict[str, float]:
    seconds = checked(f"{place}: coherence_time", settings.pop(_COHERENCE, -1), _TIME)
    own = _decay(place, seconds, settings) if decays else {"coherence_ms": DECAY_TIME.high}
    if settings.pop("MemoryArray.cutoff_flag", True) and seconds > 0:
        ratio = checked(f"{place}: cutoff_ratio", settings.pop("MemoryArray.cutoff_ratio", 1), _AMOUNT)
        lifetime = min(seconds * ratio, SPAN.high / 1000)
        return own | {"fade_ms": checked(f"{place}: coherence_time, in ms", lifetime, SPAN, 1000)}
    return own | {"fade_ms": max(_LASTING_MS, min(1000 * seconds, SPAN.high))}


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
    """The values that all routers have, and the longest lifetime."""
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
        arms[_ends(each)[1]].append(each)
    for station, channels in arms.items():
        if station not in nodes or nodes[station]["type"] != _STATION:
            raise ValueError(f"a quantum channel leads to {shown(station)}, which is no {_STATION}")
        if len(channels) != 2:
            raise ValueError(f"{shown(station)} needs two quantum channels, and has {len(channels)}")
        a, b = (_ends(each)[0] for each in channels)
        yield a, b, [_fibre(_ends(each)[0], station, each) for each in channels], nodes[station]


def _ends(channel: Item) -> tuple[str, str]:
    """Of a channel that leads one way. Older files name them as those of a connection."""
    first, second = ("node1", "node2") if "node1" in channel else ("source", "destination")
    return channel[first], channel[second]


def _fibre(a: str, b: str, channel: Item) -> _Fibre:
    metres, loss = (
        checked(f"link {a!r} to {b!r}: {key}", channel[key], _AMOUNT) for key in ("distance", "attenuation")
    )
    return _Fibre(metres, metres * loss)


def _delays_ps(data: Item) -> Iterator[tuple[tuple[str, str], float]]:
    """Of the classical channels, by their source and destination. A later one replaces an earlier one."""
    trips = _round_trips_ps(data, "cconnections_table")
    yield from (((a, b), (trip + trips[b, a]) / 4) for (a, b), trip in trips.items() if (b, a) in trips)
    ways = [(*_ends(each), each) for each in data.get("cchannels", ())]
    for each in data.get("cconnections", ()):
        ways += [(each["node1"], each["node2"], each), (each["node2"], each["node1"], each)]
    for a, b, each in ways:
        place = f"channel {a!r} to {b!r}"
        delay = checked(f"{place}: delay", each.get("delay", 0), _TIME)
        if delay <= 0:
            delay = (
                checked(f"{place}: distance", each.get("distance", _USUAL_METRES), _AMOUNT) * _PS_PER_METRE
            )
        yield (a, b), delay
    yield from ((ends, trip / 2) for ends, trip in _round_trips_ps(data, "cchannels_table").items())


def _round_trips_ps(data: Item, key: str) -> dict[tuple[str, str], float]:
    """From one of the older tables, in which 0 stands for no channel."""
    if not (table := data.get(key)):
        return {}
    labels, rows = table["labels"], table["table"]
    if table.get("type", "RT") != "RT":
        raise ValueError(f'the type of "{key}" must be "RT"')
    if {len(rows), *map(len, rows)} != {len(labels)}:
        raise ValueError(f'"{key}" must have a row and a column for each of its {len(labels)} labels')
    return {
        (a, b): trip
        for a, row in zip(labels, rows, strict=True)
        for b, cell in zip(labels, row, strict=True)
        if (trip := checked(f"{key}: {a!r} to {b!r}", cell, _AMOUNT))
    }
