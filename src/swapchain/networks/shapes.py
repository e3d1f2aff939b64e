"""Made-up networks, as graphs that mark their own sites, and as scenarios."""

from __future__ import annotations

import inspect
import math
from collections.abc import Callable
from itertools import pairwise
from random import Random
from typing import Any

import networkx as nx

from swapchain.errors import BadInput
from swapchain.formats.scenario_model import Scenario
from swapchain.networks.geometry import LENGTH
from swapchain.networks.graphs import from_networkx
from swapchain.networks.topology import check_size
from swapchain.scenario.rules import Number, suggest

COUNT = Number(1, 10**9, whole=True)
RELAYS, SITES, CLIENTS = 800, 120, 5000  # of a continent at scale 1
SPACING_KM = 110
LINKS_PER_RELAY = 2.2

_COMMON = ("physical", "lopsided", "hop_ms", "clients")  # options of every shape

Cell = tuple[int, int]


def chain(hops: int = 4, km: float | None = None, total_km: float | None = None) -> nx.Graph[str]:
    """Two sites, west and east, with a line of relays between them. A link is 100 km unless a length is given."""
    hops = COUNT.at("hops", hops)
    check_size(hops + 1, hops)
    if total_km is None:
        km = LENGTH.at("km", 100 if km is None else km)
    elif km is None:
        km = LENGTH.at("total_km", total_km) / hops
    else:
        raise BadInput("give the length of each link or of the whole chain, not both")
    names = ["west", *_names("r", hops - 1), "east"]
    graph: nx.Graph[str] = nx.Graph(pairwise(names), name=f"chain{hops}")
    for at, name in enumerate(names):
        graph.add_node(name, role="relay" if 0 < at < hops else "endpoint", x_km=at * km, y_km=0)
    return graph


def grid(rows: int = 4, columns: int = 4, km: float = 100) -> nx.Graph[str]:
    """A grid of relays, with a site at both ends of each row."""
    rows, columns = COUNT.at("rows", rows), COUNT.at("columns", columns)
    check_size(rows * (columns + 2), 0)
    LENGTH.at("km", km)
    graph: nx.Graph[str] = nx.Graph(name=f"grid{rows}x{columns}")
    above: list[str] = []
    for y, row in enumerate(_names("", rows)):
        line = [f"west{row}", *_names(f"r{row}-", columns), f"east{row}"]
        for x, name in enumerate(line):
            graph.add_node(name, role="relay" if 0 < x <= columns else "endpoint", x_km=x * km, y_km=-y * km)
        graph.add_edges_from([*pairwise(line), *zip(above, line[1:-1], strict=False)])
        above = line[1:-1]
    return graph


def continental(scale: float = 1, seed: int = 1) -> nx.Graph[str]:
    """An irregular, connected mesh of 800 relays and 120 sites, times `scale`. Each site has two relays."""
    Number(0.01, 10**6).at("scale", scale)
    relays, sites = round(RELAYS * scale), max(round(SITES * scale), 2)
    check_size(relays + sites, 0)
    rng, width = Random(seed), math.ceil(math.sqrt(1.5 * relays))
    cells = {divmod(at, width): name for at, name in enumerate(_names("r", relays))}
    places = {
        name: tuple(SPACING_KM * (index + rng.uniform(0.1, 0.9)) for index in (column, row))
        for (row, column), name in cells.items()
    }
    graph = _mesh(cells, places, rng)
    for site, home in zip(_names("e", sites), rng.sample(list(places), sites), strict=True):
        second = rng.choice([name for name in graph[home] if name.startswith("r")])
        graph.add_node(site, role="endpoint")
        graph.add_edges_from([(site, home), (site, second)])
        ends = zip(places[home], places[second], strict=True)
        places[site] = tuple(0.7 * near + 0.3 * far + rng.uniform(-20, 20) for near, far in ends)
    for name, (x, y) in places.items():
        graph.add_node(name, x_km=x, y_km=y)
    return graph


SHAPES: dict[str, Callable[..., nx.Graph[str]]] = {"chain": chain, "grid": grid, "continental": continental}


def options(shape: str) -> list[str]:
    """What `generate` takes for this shape, the seed aside."""
    if shape not in SHAPES:
        raise BadInput(f"there is no network {shape!r} to generate{suggest(shape, SHAPES)}")
    own = [name for name in inspect.signature(SHAPES[shape]).parameters if name != "seed"]
    return [*own, *_COMMON]


def generate(shape: str, *, seed: int = 1, **chosen: Any) -> Scenario:
    """The scenario that `swapchain generate` writes. An option that is None has its default."""
    given = {name: value for name, value in chosen.items() if value is not None}
    common = {name: given.pop(name) for name in _COMMON if name in given}
    if shape != "continental":
        return from_networkx(SHAPES[shape](**given), seed=seed, **common)
    graph = continental(**given, seed=seed)
    usual: dict[str, Any] = {"lopsided": 10, "clients": round(CLIENTS * given.get("scale", 1))}
    return from_networkx(graph, seed=seed, **({} if common.get("physical") else usual) | common)


def _mesh(cells: dict[Cell, str], places: dict[str, tuple[float, ...]], rng: Random) -> nx.Graph[str]:
    """A spanning tree over neighbouring cells, which keeps the mesh in one piece, plus mostly short links."""
    nearby: nx.Graph[str] = nx.Graph()
    for (row, column), name in cells.items():
        for step in ((row, column + 1), (row + 1, column - 1), (row + 1, column), (row + 1, column + 1)):
            if other := cells.get(step):
                nearby.add_edge(
                    name, other, weight=math.dist(places[name], places[other]) * rng.uniform(1, 2)
                )
    graph: nx.Graph[str] = nx.Graph(name="continent")
    graph.add_edges_from((a, b) for a, b, _ in nx.minimum_spanning_edges(nearby))
    shortest = sorted(nearby.edges, key=lambda edge: nearby.edges[edge]["weight"])
    graph.add_edges_from(shortest[: round(LINKS_PER_RELAY * len(cells))])
    return graph


def _names(prefix: str, count: int) -> list[str]:
    return [f"{prefix}{number:0{len(str(count))}}" for number in range(1, count + 1)]
