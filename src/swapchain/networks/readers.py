"""GraphML, GML and node-link JSON, each read into a directed multigraph; see `Topology` for why.

A reader raises `ValueError`, or whatever NetworkX does, with the cause.
"""

from __future__ import annotations

import re
from collections import Counter
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

import networkx as nx

from swapchain.errors import BadInput
from swapchain.networks.attributes import fold
from swapchain.networks.sequence import is_sequence, sequence_graph
from swapchain.networks.topology import check_size
from swapchain.scenario.rules import NodeName, Unfit, shown, tidy
from swapchain.scenario.tables import read_bytes, read_text

_GRAPHML = "{http://graphml.graphdrawing.org/xmlns}"
_GML_WORD = re.compile(
    r'"[^"]*"|#.*|(?P<opening>\bgraph\s*\[)|(?P<directed>\bdirected\s+1\b)|(?P<nan>\bNaN\b)|'
    r"(?<![\w.])(?P<digits>\d+)(?=[eE][+-]?\d)"
)
_NESTS = ("attributes", "properties", "metadata", "data")
_END_KEYS = (("source", "target"), ("a", "b"), ("from", "to"), ("src", "dst"))


def read_graphml(path: Path) -> nx.Graph[Any]:
    """NetworkX drops defaults, nested graphs and edges that repeat an id, so it gets a document without them."""
    data = read_bytes(path).lstrip()
    check_size(*(sum(1 for _ in re.finditer(rb"<(\w+:)?%s\s" % kind, data)) for kind in (b"node", b"edge")))
    root = ElementTree.fromstring(data)
    for element in root.iter():
        space, _, name = element.tag.rpartition("}")
        if not space or "graphml.graphdrawing.org" in space:
            element.tag = _GRAPHML + name
    if root.tag != f"{_GRAPHML}graphml":
        raise ValueError("its outermost element is not <graphml>")
    graphs = root.findall(f"{_GRAPHML}graph")
    if len(graphs) != 1:
        raise ValueError(f"it holds {len(graphs)} graphs, and must hold one")
    (top,) = graphs
    items = {kind: list(top.iter(_GRAPHML + kind)) for kind in ("node", "edge", "hyperedge")}
    _apply_defaults(root, items)
    directed = top.get("edgedefault") == "directed" or any(e.get("directed") == "true" for e in items["edge"])
    nodes = [tidy(node.attrib["id"]) for node in items["node"]]
    ends = _resolved(nodes, [(edge.attrib["source"], edge.attrib["target"]) for edge in items["edge"]])
    for node, name in zip(items["node"], nodes, strict=True):
        node.attrib = {"id": name}
    for number, (edge, (source, target)) in enumerate(zip(items["edge"], ends, strict=True)):
        edge.attrib = {"id": str(number), "source": source, "target": target}
    top[:] = [*top.findall(f"{_GRAPHML}data"), *items["node"], *items["edge"], *items["hyperedge"]]
    top.set("edgedefault", "directed")
    graph: nx.Graph[Any] = nx.parse_graphml(ElementTree.tostring(root, "unicode"), force_multigraph=True)
    graph.graph["directed"] = directed
    return graph


def _apply_defaults(root: ElementTree.Element, items: Mapping[str, list[ElementTree.Element]]) -> None:
    """Values also become text, so that one set of rules reads them, and names the place of a bad one."""
    for key in root.findall(f"{_GRAPHML}key"):
        name, default = key.attrib["id"], key.findtext(f"{_GRAPHML}default")
        key.attrib |= {"attr.name": key.get("attr.name", name), "attr.type": "string"}
        key[:] = []
        for kind in ("node", "edge") if default else ():
            for item in items[kind] if key.get("for", "all") in (kind, "all") else ():
                own = [data for data in item.findall(f"{_GRAPHML}data") if data.get("key") == name]
                if not any((data.text or "").strip() or len(data) for data in own):
                    ElementTree.SubElement(item, f"{_GRAPHML}data", key=name).text = default


def read_gml(path: Path) -> nx.Graph[Any]:
    """NetworkX reads 2e+02 as 2, and refuses parallel edges unless the file declares them, as few do."""
    text = read_text(path)
    check_size(*(sum(1 for _ in re.finditer(rf"\b{kind}\s*\[", text)) for kind in ("node", "edge")))

    def mended(found: re.Match[str]) -> str:
        if found["opening"]:
            return "graph [ multigraph 1 directed 1 "
        return f"{found[0]}.0" if found["digits"] else "NAN" if found["nan"] else found[0]

    graph: nx.Graph[Any] = nx.parse_gml(_GML_WORD.sub(mended, text), label="id")
    graph.graph["directed"] = any(found["directed"] for found in _GML_WORD.finditer(text))
    return graph


def json_graph(path: Path, data: Any) -> nx.Graph[Any]:
    if not is_sequence(data):
        return node_link_graph(data)
    try:
        return sequence_graph(data)
    except (BadInput, ValueError, LookupError, TypeError, AttributeError) as error:
        raise unreadable(path, "a SeQUeNCe topology", error) from None


def unreadable(path: Path, kind: str, error: Exception) -> BadInput:
    cause = f"it lacks the key {error}" if isinstance(error, KeyError) else error
    return BadInput(f"{path}: cannot be read as {kind}: {cause}")


def node_link_graph(data: Any) -> nx.Graph[Any]:
    """Links may name their ends by the nodes' ids, by their names or, as D3's do, by their places in the list."""
    if not isinstance(data, dict):
        raise ValueError('it must be an object with "nodes" and "edges"')
    parts = {fold(key): value for key, value in data.items()}
    if "nodes" not in parts and isinstance(parts.get("graph"), dict):  # the JSON Graph Format wraps it all
        return node_link_graph(parts["graph"])
    links = _list(parts, "links" if "links" in parts else "edges") if "nodes" in parts else []
    check_size(len(_list(parts, "nodes")), len(links))
    nodes = [_flat(node) if isinstance(node, dict) else {"id": node} for node in _list(parts, "nodes")]
    edges = [_edge(edge) for edge in links]
    ends = [(word(a), word(b)) for a, b, _ in edges]
    columns = [{fold(key): value for key, value in node.items()} for node in nodes]
    schemes = [
        [word(node[key]) for node in columns]
        for key in ("id", "key", "name", "label")
        if all(node.get(key) is not None for node in columns)
    ]
    if not any("id" in node for node in columns):
        schemes.append([str(at) for at in range(len(nodes))])
    if not schemes:
        raise ValueError("some nodes have an id, and some have none")
    named = {end for pair in ends for end in pair}
    keys = max(schemes, key=lambda scheme: len(named.intersection(scheme)))
    ends = _resolved(keys, ends)
    graph: nx.Graph[Any] = nx.MultiDiGraph()
    graph.graph.update(parts["graph"] if isinstance(parts.get("graph"), dict) else {})
    graph.graph["directed"] = parts.get("directed") in (True, "true")
    graph.add_nodes_from(zip(keys, nodes, strict=True))
    graph.add_edges_from((*pair, edge[2]) for pair, edge in zip(ends, edges, strict=True))
    return graph


def _list(parts: Mapping[str, Any], key: str) -> list[Any]:
    if not isinstance(items := parts[key], list):
        raise ValueError(f'"{key}" must be a list')
    return items


def _flat(item: dict[str, Any]) -> dict[str, Any]:
    """Several libraries keep a node's or an edge's attributes one level down."""
    inner = [key for key in _NESTS if isinstance(item.get(key), dict)]
    outer = {key: value for key, value in item.items() if key not in inner}
    return {name: value for key in inner for name, value in item[key].items()} | outer


def _edge(edge: Any) -> tuple[Any, Any, dict[str, Any]]:
    if isinstance(edge, list) and len(edge) == 2:
        return edge[0], edge[1], {}
    edge = _flat(edge) if isinstance(edge, dict) else edge
    keys = {fold(key): key for key in edge} if isinstance(edge, dict) else {}
    for a, b in _END_KEYS:
        if a in keys and b in keys:
            rest = {key: value for key, value in edge.items() if key not in (keys[a], keys[b])}
            return edge[keys[a]], edge[keys[b]], rest
    raise ValueError(f'the link {shown(edge)} lacks "source" or "target"')


def word(key: Any) -> str:
    """1, 1.0 and "1" are one node. NetworkX writes a tuple as a list, and D3 an end as its whole node."""
    if isinstance(key, dict) and "id" in key:
        return word(key["id"])
    if isinstance(key, list):
        return "-".join(map(word, key))
    return tidy(str(int(key) if isinstance(key, float) and key.is_integer() else key))


def _resolved(nodes: Sequence[str], links: Sequence[tuple[str, str]]) -> list[tuple[str, str]]:
    """Each link's ends, spelled as the nodes are. NetworkX would make a new node of a misspelled end."""
    for node, count in Counter(nodes).most_common(1):
        if count > 1:
            raise ValueError(f"two nodes have the same id, {shown(node)}")
    rule = NodeName(nodes)
    try:
        return [(nodes[rule.check(a)], nodes[rule.check(b)]) for a, b in links]
    except Unfit as cause:
        raise ValueError(f"an end of a link: {cause}") from None
