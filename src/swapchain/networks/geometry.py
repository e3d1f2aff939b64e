"""Where a graph's nodes are, and how far apart, in kilometres."""

import math
from collections.abc import Collection, Iterable, Mapping
from statistics import fmean, median

import networkx as nx
import numpy as np

from swapchain.networks.attributes import DEGREES, KM, Attributes, Quantity, checked
from swapchain.scenario.rules import Choice, Number
from swapchain.scenario.schema import PLACE

EARTH_KM = 6371.0
LENGTH = Number(0, 40_000)  # once round the Earth; more than that is in another unit
_FLAT = tuple(Quantity([axis, f"pos_{axis}"], PLACE, KM, unit_needed=True) for axis in "xy")
GLOBE = (
    Quantity(["longitude", "lon", "long", "lng"], PLACE, DEGREES),
    Quantity(["latitude", "lat"], PLACE, DEGREES),
)
_SKETCH = tuple(Quantity([axis, f"pos_{axis}"], PLACE) for axis in "xy")

Point = tuple[float, float]
Ends = tuple[str, str]


def great_circle_km(a: Point, b: Point) -> float:
    (lon_a, lat_a), (lon_b, lat_b) = map(math.radians, a), map(math.radians, b)
    across = math.cos(lat_a) * math.cos(lat_b) * math.sin((lon_b - lon_a) / 2) ** 2
    return 2 * EARTH_KM * math.asin(math.sqrt(min(max(math.sin((lat_b - lat_a) / 2) ** 2 + across, 0), 1)))


class Geometry:
    """Positions in km (`flat`) or in degrees (`globe`) give lengths. A `sketch` has no unit, and is only drawn."""

    def __init__(self, nodes: Mapping[str, Attributes], sketch_unit: str | None) -> None:
        self.flat, self.globe = _points(nodes, _FLAT), _points(nodes, GLOBE)
        self.sketch = {} if self.flat or self.globe else _sketch(nodes)
        if sketch_unit is not None:
            unit = Choice(("degrees", "km", "m")).at("positions", sketch_unit)
            if unit == "degrees":
                self.globe |= self.sketch
            else:
                self.flat |= {name: (x * KM[unit], y * KM[unit]) for name, (x, y) in self.sketch.items()}
            self.sketch = {}
        # A node whose "degrees" are none. Then nobody's are, or else that one is a mistake.
        self.off_globe = next((name for name, at in self.globe.items() if not on_globe(at)), None)
        if self.off_globe is not None:
            self.sketch, self.globe = self.globe, {}

    def distance_km(self, a: str, b: str) -> float | None:
        if a in self.flat and b in self.flat:
            return math.dist(self.flat[a], self.flat[b])
        if a in self.globe and b in self.globe:
            return great_circle_km(self.globe[a], self.globe[b])
        return None

    def sketch_may_be_degrees(self) -> bool:
        """Pixels and grids are whole numbers, and layout programs draw within a square of side 2."""
        values = [value for point in self.sketch.values() for value in point]
        drawn = all(value == int(value) for value in values) or all(abs(value) <= 1 for value in values)
        return not drawn and all(map(on_globe, self.sketch.values()))

    def are_misread_sketch(self, lengths: Mapping[Ends, float]) -> bool:
        """Whether these lengths come from taking a drawing for degrees, as TopoHub does with part of SNDlib."""
        spans = _between(self.sketch, lengths)
        alike = all(math.isclose(great_circle_km(a, b), km, rel_tol=0.01) for a, b, km in spans)
        return bool(spans) and alike and not self.sketch_may_be_degrees()

    def look_like_metres(self, lengths: Mapping[Ends, float]) -> bool:
        """Whether most are about a thousand times the distance between their ends, as in a street map."""
        points = self.globe or (self.sketch if self.sketch_may_be_degrees() else {})
        ratios = [km / max(great_circle_km(a, b), 1e-9) for a, b, km in _between(points, lengths)]
        return bool(ratios) and 900 < median(ratios) < 2500

    def place_the_rest(self, links: Iterable[Ends]) -> int:
        """Puts each node with no position at the mean of its neighbours. Returns how many it placed."""
        points, graph = self.flat or self.globe, nx.Graph(list(links))
        parts = (part for part in nx.connected_components(graph) if not part.isdisjoint(points))
        rest = sorted(name for part in parts for name in part if name not in points)
        if not rest:
            return 0
        from scipy.sparse.linalg import splu

        placed = [name for name in points if name in graph]
        known = np.array([points[name] for name in placed])
        laplacian = nx.laplacian_matrix(graph.subgraph(rest + placed), rest + placed).astype(float)[
            : len(rest)
        ]
        pull = -laplacian[:, len(rest) :] @ (known if self.flat else to_vectors(known))
        found = splu(laplacian[:, : len(rest)].tocsc()).solve(pull)
        points.update(
            zip(rest, map(tuple, (found if self.flat else _to_degrees(found)).tolist()), strict=True)
        )
        return len(rest)

    def drawing(self, lengths: Mapping[Ends, float]) -> dict[str, Point]:
        """Positions on a flat map whose scale agrees with the links' lengths."""
        if self.flat or self.globe:
            return self.flat or _projected(self.globe)
        if not (spans := _between(self.sketch, lengths)):
            return {}
        if (
            self.sketch_may_be_degrees()
            and 0.5 < median(great_circle_km(a, b) / km for a, b, km in spans) < 1.1
        ):
            return _projected(self.sketch)
        scale = median(km / math.dist(a, b) for a, b, km in spans)
        return {name: (x * scale, y * scale) for name, (x, y) in self.sketch.items()}


def _between(points: Mapping[str, Point], lengths: Mapping[Ends, float]) -> list[tuple[Point, Point, float]]:
    """The links whose ends have two different positions."""
    return [
        (points[a], points[b], km)
        for (a, b), km in lengths.items()
        if km and a in points and b in points and points[a] != points[b]
    ]


def on_globe(point: Point) -> bool:
    return -180 <= point[0] <= 360 and abs(point[1]) <= 90


def _points(nodes: Mapping[str, Attributes], axes: Collection[Quantity]) -> dict[str, Point]:
    points = {}
    for name, attributes in nodes.items():
        x, y = map(attributes.number, axes)
        if x is not None and y is not None:
            points[name] = (x, y)
    return points


def _sketch(nodes: Mapping[str, Attributes]) -> dict[str, Point]:
    """From x and y, from `pos` as NetworkX has it, or from `graphics` as GML does."""
    points = _points(nodes, _SKETCH)
    for name, attributes in nodes.items():
        position = attributes.value("pos", "position", "graphics")
        if isinstance(position, Mapping):
            position = [position[axis] for axis in "xy" if axis in position]
        elif isinstance(position, str):
            position = position.strip("()[]!").replace(",", " ").split()
        if isinstance(position, Collection) and len(position) in (2, 3):
            x, y, *_ = (checked(f"{attributes.place}: its position", value, PLACE) for value in position)
            points[name] = (x, y)
    return points


def to_vectors(degrees: np.ndarray) -> np.ndarray:
    """Unit vectors have a mean on both sides of the date line, and longitudes do not."""
    lon, lat = np.radians(degrees).T
    return np.column_stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)])


def _to_degrees(vectors: np.ndarray) -> np.ndarray:
    x, y, z = vectors.T
    degrees: np.ndarray = np.degrees(np.column_stack([np.arctan2(y, x), np.arctan2(z, np.hypot(x, y))]))
    return degrees


def _projected(degrees: Mapping[str, Point]) -> dict[str, Point]:
    west, south = min(x for x, _ in degrees.values()), min(y for _, y in degrees.values())
    north_km = math.radians(EARTH_KM)
    east_km = north_km * math.cos(math.radians(fmean(y for _, y in degrees.values())))
    return {name: ((x - west) * east_km, (y - south) * north_km) for name, (x, y) in degrees.items()}
