"""A NetworkX graph in one regular form: a name for each node, and one edge with a length for each linked pair."""

from __future__ import annotations

import re
from collections import Counter
from collections.abc import Hashable, Mapping
from statistics import median
from typing import Any, NamedTuple

import networkx as nx

from swapchain.errors import BadInput
from swapchain.formats.scenario_model import Hardware
from swapchain.networks.attributes import Attributes, fold
from swapchain.networks.edges import DrawnLength, EdgeReader, EdgeValues
from swapchain.networks.geometry import LENGTH, Ends, Geometry
from swapchain.networks.provenance import Provenance, counted
from swapchain.scenario.rules import FORMULA_OR_COMMENT, shown, suggest, tidy
from swapchain.scenario.schema import MAX_LINKS, MAX_NODES, SECTIONS

USUAL_KM = 100.0
_MAY_BE_LENGTH = re.compile("weight|cost|metric|len|dist|km")
_NAMES_A_LENGTH = re.compile(
    r"(?<!wave)length|distance|(route|span|fibre|fiber|cable|link|path|total)[\W_]*km", re.I
)
_SAME_PLACE_KM = 0.001
WHOLE_FILE: Any = object()  # the key of a graph's `WholeFile`, which no file can spell


class WholeFile(NamedTuple):
    """What a reader found that belongs to no node or edge."""

    hardware: Hardware
    ignored: list[str]
    routers: bool = False  # its nodes can be sites and relays at once
    defaults: tuple[str, ...] = ()  # keys of `Hardware` that such a file could have given, and did not


def _is_amount(value: object) -> bool:
    return bool(re.match(r"[0.,\s]*[1-9]", str(value)))


def check_size(nodes: int, links: int) -> None:
    for count, limit, things in ((nodes, MAX_NODES, "nodes"), (links, MAX_LINKS, "links")):
        if count > limit:
            raise BadInput(f"the network has {count:,} {things}, and the limit is {limit:,}")


def is_junction(node: Attributes) -> bool:
    """The Topology Zoo's "hyperedge" nodes stand for a fork in a cable, not for a place."""
    return str(node.value("hyperedge", "junction")).casefold() in ("1", "true")


class Topology:
    """Everything is sorted by name, so the order of a file's nodes and edges has no effect.

    A graph from a file is always directed, so that it keeps which end of an edge came first. Its own
    `directed` attribute says whether the file meant that.
    """

    def __init__(
        self,
        graph: nx.Graph[Any],
        length: str | None,
        unit: str,
        delay_unit: str | None,
        positions: str | None,
        km: float | None,
    ) -> None:
        check_size(graph.number_of_nodes(), graph.number_of_edges())
        whole: WholeFile = graph.graph.get(WHOLE_FILE, WholeFile(Hardware(), []))
        self.hardware, ignored, self.routers, self.defaults = whole
        self.provenance = Provenance(dropped=[*ignored])
        nodes = {node: Attributes("", data, self.provenance.nodes) for node, data in graph.nodes(data=True)}
        self.labels = {node: _label(node, each) for node, each in nodes.items()}
        self.names = _names(self.labels)
        self.nodes = {self.names[node]: nodes[node] for node in sorted(nodes, key=self.names.__getitem__)}
        for name, attributes in self.nodes.items():
            attributes.place = f"node {shown(name)}"
        self._geometry = Geometry(self.nodes, positions)
        self._unread: dict[Ends, list[str]] = {}  # attributes that may hold a link's length
        self._surely_unread: list[Ends] = []  # links with a number that is called a length
        self.link_values = self._read_links(graph, length, EdgeReader(length, unit, delay_unit))
        self._fill_lengths(None if km is None else LENGTH.at("km", km))
        self.places = self._geometry.drawing(
            {ends: values.km or USUAL_KM for ends, values in self.link_values.items()}
        )
        settings = {fold(key) for section in ("hardware", "channel") for key in SECTIONS[section]}
        self.provenance.dropped += [
            f"the graph's {name}"
            for name, value in graph.graph.items()
            if fold(str(name)) in settings or (name == "demands" and value)
        ]

    def _read_links(
        self, graph: nx.Graph[Any], length: str | None, reader: EdgeReader
    ) -> dict[Ends, EdgeValues]:
        directed = graph.is_directed() and bool(graph.graph.get("directed", True))
        kept: dict[Ends, EdgeValues] = {}  # by its ends, which are in sorted order unless it leads only back
        given = set[str]()
        for source, target, data in graph.edges(data=True):
            a, b = self.names[source], self.names[target]
            if a == b:
                continue
            ends = min(a, b), max(a, b)
            edge = Attributes(f"link {a!r} to {b!r}", data, self.provenance.edges)
            drawn = line if isinstance(line := data.get("geometry"), DrawnLength) else None
            values = reader.read(
                edge, drawn or self._geometry.distance_km(a, b), drawn, a < b, directed, graph.is_directed()
            )
            way = (a, b) if directed else ends[::-1] if values.one_way and values.there_ms is None else ends
            kept[way] = min(kept[way], values, key=EdgeValues.rank) if way in kept else values
            given.update(edge.names.values())
            if values.km is None and (
                names := [n for key, n in edge.names.items() if _MAY_BE_LENGTH.search(key)]
            ):
                self._unread[ends] = names
                if drawn is None and any(
                    _NAMES_A_LENGTH.search(n) and _is_amount(data[n]) for n in names if n in data
                ):
                    self._surely_unread.append(ends)
        if length is not None and not reader.length_names:
            raise BadInput(f"length: no link has the attribute {length!r}{suggest(length, sorted(given))}")
        link_values = _join_ways(kept, directed)
        loops = nx.number_of_selfloops(graph)
        surplus = (loops, "loop"), (graph.number_of_edges() - loops - len(kept), "parallel link")
        self.provenance.dropped += [counted(count, thing) for count, thing in surplus if count]
        if (parts := nx.number_connected_components(nx.Graph(list(link_values)))) > 1:
            self.provenance.remarks.append(f"The network is in {parts:,} parts, which no link joins.")
        lengths = {ends: values.km or 0 for ends, values in link_values.items()}
        if reader.assumed_km and self._geometry.look_like_metres(lengths):
            raise BadInput(
                "its lengths are a thousand times what its positions give; if they are in metres, add --unit m"
            )
        if length is None and self._geometry.are_misread_sketch(lengths):
            why = "it was worked out as if the positions were degrees, which they cannot be"
            self.provenance.edges.rejected |= dict.fromkeys(sorted(reader.length_names), why)
            for values in link_values.values():
                values.km = None
        return dict(sorted(link_values.items()))

    def _fill_lengths(self, km: float | None) -> None:
        """From positions where there are any. A link with a delay of its own needs no length."""
        if km is None:
            unread = [ends for ends in self._surely_unread if self.link_values[ends].km is None]
            self._refuse_unread(
                unread, "or give --km, the length of such links if their ends have no positions"
            )
        self._measure(list(self.link_values), 0)
        missing = [
            ends for ends, values in self.link_values.items() if values.km is None and not values.timed
        ]
        if km is None and missing:
            self._refuse_to_guess(missing)
        known = [values.km for values in self.link_values.values() if values.km]
        made_up = self.provenance.made_up
        if placed := self._geometry.place_the_rest(self.link_values):
            measured = self._measure(missing, _SAME_PLACE_KM) if km is None else 0
            lengths = f", and so the length of {counted(measured, 'link')}" * bool(measured)
            made_up.append(f"the position of {counted(placed, 'node')}, among their neighbours{lengths}")
        rest = [
            values
            for values in self.link_values.values()
            if values.km is None and (km is not None or not values.timed)
        ]
        usual = km if km is not None else float(f"{median(known):.3g}") if known else USUAL_KM
        for values in rest:
            values.km = usual
        if rest:
            which = "every link" if len(rest) == len(self.link_values) else counted(len(rest), "link")
            made_up.append(f"a length of {usual:,g} km for {which} (--km)")

    def _measure(self, links: list[Ends], least_km: float) -> int:
        """Gives those that lack a length the distance between their ends. Returns how many got one."""
        distances = {
            ends: self._geometry.distance_km(*ends) for ends in links if self.link_values[ends].km is None
        }
        found = {ends: km for ends, km in distances.items() if km is not None and km >= least_km}
        for ends, km in found.items():
            self.link_values[ends].km = km
        return len(found)

    def _refuse_unread(self, links: list[Ends], otherwise: str) -> None:
        for a, b in links:
            if names := self._unread.get((a, b)):
                raise BadInput(
                    f"link {a!r} to {b!r}: has no length; name its attribute with --length "
                    f"(there are {', '.join(names)}), {otherwise}"
                )

    def _refuse_to_guess(self, missing: list[Ends]) -> None:
        """No length is made up while the graph may hold the real one."""
        otherwise = "or give such links a length with --km"
        self._refuse_unread(missing, otherwise)
        place = "link {!r} to {!r}: has no length".format(*missing[0])
        if (name := self._geometry.off_globe) is not None:
            x, y = self._geometry.sketch[name]
            raise BadInput(
                f"{place}, and the longitude {x:g} and latitude {y:g} of node {name!r} cannot be degrees; "
                f"correct them, {otherwise}"
            )
        if self._geometry.sketch_may_be_degrees():
            raise BadInput(
                f"{place}, and its ends' positions have no unit; add --positions degrees if they are "
                f"longitude and latitude, or --positions km, {otherwise}"
            )


def _join_ways(kept: dict[Ends, EdgeValues], directed: bool) -> dict[Ends, EdgeValues]:
    """In an undirected graph, two edges are one link's directions only if each has just its own way's delay.

    Otherwise they are parallel, and one is dropped from `kept`.
    """
    links: dict[Ends, EdgeValues] = {}
    for way, values in list(kept.items()):
        if (other := links.get(ends := (min(way), max(way)))) is None:
            links[ends] = values
        elif directed or (values.one_way and other.one_way):
            links[ends] = values.with_way_back(other)
        else:
            links[ends] = min(values, other, key=EdgeValues.rank)
            del kept[way]
    return links


def _plain(value: object) -> str:
    """A graph's own word for a node, as a name that a scenario may have."""
    text = "-".join(map(str, value)) if isinstance(value, tuple) else str(value)
    text = tidy(re.sub(r"[\x00-\x1f\x7f-\x9f\ud800-\udfff]", " ", text))[:60].strip()
    return f"_{text}" if not text or text[0] in FORMULA_OR_COMMENT else text


def _label(node: Hashable, attributes: Attributes) -> str:
    label = attributes.value("label", "name")
    if is_junction(attributes) and label in (None, "None"):
        return "junction"
    return _plain(node if label is None else label)


def _names(labels: Mapping[Hashable, str]) -> dict[Hashable, str]:
    """Each node's label, or else its key. Nodes that share a label are numbered."""
    wanted = dict(labels)
    counts, taken = Counter(wanted.values()), set(wanted.values())
    last = Counter[str]()
    for node in sorted((node for node in labels if counts[wanted[node]] > 1), key=str):
        label = wanted[node]
        while wanted[node] in taken:
            last[label] += 1
            wanted[node] = f"{label}-{last[label]}"
        taken.add(wanted[node])
    return wanted
