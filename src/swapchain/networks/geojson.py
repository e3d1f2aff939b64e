"""A map of fibres in GeoJSON, read into a graph. Lines become links, and points name the places on them.

Lines that all name their ends are joined by those names. Otherwise they are joined where they meet: a line is cut
where it passes a point or another line's end. Lines that only cross are not joined.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from typing import Any, Final, NamedTuple

import networkx as nx
import numpy as np

from swapchain.formats.scenario_model import Hardware
from swapchain.networks.attributes import fold
from swapchain.networks.edges import DrawnLength
from swapchain.networks.end_names import end_columns
from swapchain.networks.geometry import EARTH_KM, great_circle_km, on_globe, to_vectors
from swapchain.networks.places import End, Places, plain_id
from swapchain.networks.provenance import counted
from swapchain.networks.readers import word
from swapchain.networks.topology import WHOLE_FILE, WholeFile, check_size
from swapchain.scenario.rules import shown

_REACH: Final = 0.01  # of its length: a line meets what is so near to it, as nobody draws exactly
_LONGEST_REACH_KM: Final = 1.0
_MOST_STEPS: Final = 5000  # along one line, in looking for what it passes


class _Feature(NamedTuple):
    parts: list[np.ndarray]  # each with a row of longitude and latitude for each corner
    properties: dict[str, Any]


def is_geojson(data: Any) -> bool:
    return isinstance(data, dict) and data.get("type") in ("FeatureCollection", "Feature")


def geojson_graph(data: Any) -> nx.Graph[Any]:
    if not is_geojson(data):
        raise ValueError("it must be a FeatureCollection")
    points: list[_Feature] = []
    lines: list[_Feature] = []
    features = data.get("features", [data])
    for feature in features:
        check_size(len(points), len(lines))
        properties = {"id": feature.get("id"), **(feature.get("properties") or {})}
        parts = list(_parts(feature.get("geometry") or {}))
        if strokes := [part for part in parts if len(part) > 1]:
            lines.append(_Feature(strokes, properties))
        elif parts:
            points.append(_Feature(parts, properties))
    if not lines:
        raise ValueError("it holds no LineString or MultiLineString")
    check_size(len(points), len(lines))
    graph: nx.Graph[Any] = nx.MultiDiGraph()
    graph.add_nodes_from(
        (at, each.properties | _position(each.parts[0][0])) for at, each in enumerate(points)
    )
    cut = 0
    if all(_named_ends(line.properties)[0] for line in lines):
        _join_by_name(graph, lines)
    else:
        cut = _join_by_place(graph, points, lines)
    graph.remove_nodes_from(apart := list(nx.isolates(graph)))
    left_out = {
        "{} with no line or point": (len(features) - len(lines) - len(points), "feature"),
        "{} on no line": (len(apart), "point"),
        "the properties of {} that became several links": (cut, "line"),
    }
    ignored = [text.format(counted(*count)) for text, count in left_out.items() if count[0]]
    graph.graph.update({"directed": False, WHOLE_FILE: WholeFile(Hardware(), ignored)})
    return graph


def _parts(geometry: dict[str, Any]) -> Iterator[np.ndarray]:
    for inner in geometry.get("geometries", ()):
        yield from _parts(inner)
    given = geometry.get("coordinates") or []
    shapes = {"Point": [[given]], "MultiPoint": [given[:1]], "LineString": [given], "MultiLineString": given}
    for part in filter(None, shapes.get(geometry.get("type", ""), ()) if given else ()):
        corners = [(float(x), float(y)) for x, y, *_ in part]
        if off := next((corner for corner in corners if not on_globe(corner)), None):
            raise ValueError(
                f"{off[0]:g}, {off[1]:g} is no longitude and latitude; export it in WGS 84 (EPSG:4326)"
            )
        yield np.array(corners)


def _position(corner: np.ndarray) -> dict[str, Any]:
    return {"longitude": float(corner[0]), "latitude": float(corner[1])}


def _along(part: np.ndarray) -> np.ndarray:
    """The kilometres from its start to each corner."""
    return np.cumsum([0, *(great_circle_km(a, b) for a, b in pairwise(part.tolist()))])


def _word(value: Any) -> str:
    return "" if value is None else word(value)


def _named_ends(properties: dict[str, Any]) -> tuple[list[End], list[str]]:
    """Its two ends if it names both, and the properties that do.

    The Open Fibre Data Standard has a whole node in place of its name.
    """
    if not (columns := end_columns(properties)):
        return [], []
    ids = [_word(properties[key]) for key in columns.ids] if columns.ids else ["", ""]
    ends = [
        End.of(_word(end.get("name")), _word(end.get("id")) or id_)
        if isinstance(end, dict)
        else End.of(_word(end), id_)
        for end, id_ in zip(map(properties.get, columns.names), ids, strict=True)
    ]
    return (ends, [*columns.names, *(columns.ids or ())]) if all(map(any, ends)) else ([], [])


class _Points:
    """Finds the point at a named end."""

    def __init__(self, graph: nx.Graph[Any]) -> None:
        self._with: dict[tuple[str, str], list[int]] = {}
        self._named: set[int] = set()
        self._spots = {node: (its["longitude"], its["latitude"]) for node, its in graph.nodes(data=True)}
        for node, properties in graph.nodes(data=True):
            for key, value in properties.items():
                if (kind := fold(key)) in ("id", "label", "name") and (text := _word(value)):
                    self._with.setdefault((kind, _key(kind, text)), []).append(node)
                    self._named.update([node] if kind != "id" else [])

    def at(self, place: End, name_is_shared: bool, heading: str) -> int | None:
        """`heading` is of the property that gave the place's name, which may be `from_id`."""
        kinds = ("id", "name", "label") if fold(heading).endswith("id") else ("name", "label", "id")
        keys = [(kind, _key(kind, place.name)) for kind in kinds]
        by_name = next((self._with[key] for key in keys if key in self._with), [])
        by_id = self._with.get(("id", _key("id", place.id)), [])
        # A point's id may be a mere count of features, so one with another name is not this place.
        if fitting := [n for n in by_id if n in by_name or n not in self._named or not place.name]:
            return fitting[0]
        spots = {self._spots[node] for node in by_name}  # a point may be given twice
        if len(spots) > 1 and not place.id:
            raise ValueError(f"several points are called {shown(place.name)}; give the lines' ends their ids")
        return by_name[0] if len(spots) == 1 and not name_is_shared else None


def _key(kind: str, text: str) -> str:
    return (plain_id(text) if kind == "id" else text).casefold()


def _join_by_name(graph: nx.Graph[Any], lines: list[_Feature]) -> None:
    """An end is the point with that name or id, if there is one."""
    named = [_named_ends(line.properties) for line in lines]
    places, points = Places(end for ends, _ in named for end in ends), _Points(graph)
    for (parts, properties), (ends, keys) in zip(lines, named, strict=True):
        nodes = []
        for place, corner in zip(map(places.whole, ends), (parts[0][0], parts[-1][-1]), strict=True):
            # A line may be drawn from either end, and its parts in any order.
            places.locate(place, [(part[at][0], part[at][1]) for part in parts for at in (0, -1)])
            point = points.at(place, places.is_shared(place.name), keys[0])
            nodes.append(node := places.key(place) if point is None else point)
            if node not in graph:
                graph.add_node(node, **_position(corner), **places.label(place))
        rest = {key: value for key, value in properties.items() if key not in keys}
        length = DrawnLength(sum(_along(part)[-1] for part in parts))
        graph.add_edges_from([(nodes[0], nodes[1], rest | {"geometry": length})])


def _join_by_place(graph: nx.Graph[Any], points: list[_Feature], lines: list[_Feature]) -> int:
    """Returns how many lines became several links."""
    from scipy.spatial import KDTree

    parts = [(number, part, _along(part)) for number, line in enumerate(lines) for part in line.parts]
    lengths = np.bincount([number for number, *_ in parts], [along[-1] for *_, along in parts])
    line_reach = np.clip(_REACH * lengths, 1e-6, _LONGEST_REACH_KM)
    # The points, and then each part's two ends.
    spots = np.array([each.parts[0][0] for each in points] + [p[at] for _, p, _ in parts for at in (0, -1)])
    reach = np.append([np.inf] * len(points), line_reach[[number for number, *_ in parts]].repeat(2))
    tree: Any = KDTree(EARTH_KM * to_vectors(spots))
    place = _places(tree, reach, len(points))

    pieces: list[nx.MultiGraph[int]] = [nx.MultiGraph() for _ in lines]
    for at, (number, part, along) in enumerate(parts):
        first, last = place[len(points) + 2 * at : len(points) + 2 * at + 2]
        steps = np.linspace(0, along[-1], int(min(4 * along[-1] / line_reach[number], _MOST_STEPS)))
        kms = np.append(along, steps)
        track = np.column_stack(
            [np.interp(kms, along, axis) for axis in np.unwrap(part, period=360, axis=0).T]
        )
        gaps, nearest = tree.query(EARTH_KM * to_vectors(track), distance_upper_bound=line_reach[number])
        passed: dict[int, float] = {}
        for step in np.argsort(gaps)[: np.isfinite(gaps).sum()]:
            if gaps[step] <= reach[nearest[step]] and place[nearest[step]] not in (first, last):
                passed.setdefault(place[nearest[step]], kms[step])
        stops = [(first, 0.0), *sorted(passed.items(), key=lambda stop: stop[1]), (last, along[-1])]
        pieces[number].add_edges_from(
            (a, b, {"km": stop - start}) for (a, start), (b, stop) in pairwise(stops) if a != b
        )
    _mend(pieces, len(points))

    for piece, line in zip(pieces, lines, strict=True):
        kept = line.properties if piece.number_of_edges() == 1 else {}
        graph.add_edges_from(
            (a, b, kept | {"geometry": DrawnLength(edge["km"])}) for a, b, edge in piece.edges(data=True)
        )
    bare = sorted((node for node in graph if node >= len(points)), key=lambda node: tuple(spots[node]))
    named = len(bare) + 1 < len(graph) - nx.number_of_isolates(graph)  # then only points get sites
    graph.add_nodes_from((node, _position(spots[node]) | {"junction": named or None}) for node in bare)
    nx.relabel_nodes(graph, {node: f"n{count}" for count, node in enumerate(bare, 1)}, copy=False)
    return sum(piece.number_of_edges() > 1 for piece in pieces)


def _places(tree: Any, reach: np.ndarray, points: int) -> list[int]:
    """For each spot, the first at its place. An end goes with the nearest point in reach, or else with other ends."""
    same = nx.utils.UnionFind(range(len(reach)))
    for end, near in enumerate(tree.query_ball_point(tree.data[points:], reach[points:]), points):
        gaps = dict(zip(near, np.linalg.norm(tree.data[near] - tree.data[end], axis=1), strict=True))
        nearest_point = sorted((spot for spot in near if spot < points), key=gaps.__getitem__)[:1]
        same.union(end, *(nearest_point or [spot for spot in near if gaps[spot] <= reach[spot]]))
    first = {spot: least for spots in same.to_sets() for least in [min(spots)] for spot in spots}
    return [first[spot] for spot in range(len(reach))]


def _mend(pieces: list[nx.MultiGraph[int]], points: int) -> None:
    """Where one line merely goes on in another of its parts, as at the date line, there is no node."""
    lines_at = Counter(node for piece in pieces for node in piece)
    for piece in pieces:
        for node in [node for node in piece if node >= points and lines_at[node] == 1]:
            if piece.degree(node) == 2 and len(piece[node]) == 2:
                piece.add_edge(*piece[node], km=piece.degree(node, weight="km"))
                piece.remove_node(node)
