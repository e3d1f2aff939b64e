"""Finds a graph in a file or in the topohub collection, and tells which format a file has."""

from __future__ import annotations

import re
from collections.abc import Callable
from pathlib import Path
from typing import Any
from xml.etree.ElementTree import ParseError

import networkx as nx
import topohub

from swapchain.errors import BadInput
from swapchain.networks.readers import node_link_graph, read_gml, read_graphml, read_json, unreadable
from swapchain.scenario.rules import suggest
from swapchain.scenario.tables import read_bytes

# NetworkX's readers check little, so a malformed file surfaces as any of these.
MALFORMED = (nx.NetworkXError, ParseError, ValueError, LookupError, TypeError, AttributeError, RecursionError)
READERS: dict[str, Callable[[Path], nx.Graph[Any]]] = {
    "GraphML": read_graphml,
    "GML": read_gml,
    "node-link JSON": read_json,
}
SUFFIXES = {".graphml": "GraphML", ".xml": "GraphML", ".gml": "GML", ".json": "node-link JSON"}

_OWN_TABLES = "; a scenario's own nodes and links are CSV files, which need no import"
_SNDLIB = "; SNDlib's own networks import by name, as in sndlib/polska"
_UNPACK = "; unpack it first"
# Formats that are not read: a name, a pattern for the text, the usual suffixes, and advice.
_OTHERS = [
    ("a gzip file", rb"\A\x1f\x8b", ".gz .graphmlz", _UNPACK),
    ("a spreadsheet", rb"(?s)\APK.*(xl/workbook|opendocument\.spreadsheet)", ".xlsx .xls .ods", _OWN_TABLES),
    ("a zip archive", rb"\APK\x03\x04", ".zip", _UNPACK),
    ("in SNDlib's native format", rb"\?SNDlib native format", "", _SNDLIB),
    ("in SNDlib's XML format", rb"<networkStructure\b", "", _SNDLIB),
    ("GEXF", rb"<gexf\b", ".gexf", ""),
    ("KML", rb"<kml\b", ".kml .kmz", ""),
    ("OpenStreetMap XML", rb"<osm\b", ".osm", ""),
    ("a web page", rb"(?i)<!doctype html|<html\b", ".html", "; download the raw file"),
    ("a Git LFS pointer", rb"\Aversion https://git-lfs", "", "; fetch the file itself"),
    ("Graphviz DOT", rb"(?m)^\s{0,9}(strict )?(di)?graph\b[^\n\[{]{0,99}\s?\{", ".dot .gv", ""),
    ("Pajek", rb"(?im)^\*vertices\b", ".net .paj", ""),
    ("BRITE", rb"\ATopology: \(", ".brite", ""),
    ("a Matrix Market file", rb"\A%%MatrixMarket", ".mtx", ""),
    ("GeoJSON", rb'"type"\s*:\s*"FeatureCollection"', ".geojson", ""),
    ("Cytoscape JSON", rb'"elements"\s*:\s*[\[{]', ".cyjs", ""),
    ("NetworkX's adjacency JSON", rb'"adjacency"\s*:\s*\[', "", "; write it with node_link_data"),
    ("a table", None, ".csv .tsv", _OWN_TABLES),
    ("an edge list", None, ".edgelist .edges .ncol", ""),
    ("YAML", None, ".yaml .yml", ""),
    ("a Python pickle", None, ".pickle .pkl .gpickle", "; load it, and call swapchain.from_networkx"),
    ("TOML", None, ".toml", "; a scenario needs no import"),
]
_WE_READ = "GraphML (.graphml, .xml), GML (.gml), and node-link JSON or SeQUeNCe topologies (.json)"


def read_graph(source: str | Path) -> nx.Graph[Any]:
    """Reads a file or a topohub name such as topozoo/Surfnet. The graph is named after its source."""
    path = Path(source)
    graph = _read_file(path) if path.exists() else node_link_graph(topohub.get(_topohub_key(path)))
    graph.graph["name"] = path.stem if path.exists() or not path.stem.isdigit() else "-".join(path.parts)
    return graph


def _read_file(path: Path) -> nx.Graph[Any]:
    kind = SUFFIXES.get(path.suffix.casefold())
    if kind is None:
        raise BadInput(f"{path}: {_other_format(path, kind) or f'import reads only {_WE_READ}'}")
    try:
        return READERS[kind](path)
    except (BadInput, *MALFORMED) as error:
        if other := _other_format(path, kind):
            raise BadInput(f"{path}: {other}") from None
        if isinstance(error, BadInput):
            raise
        raise unreadable(path, kind, error) from None


def _other_format(path: Path, tried: str | None) -> str | None:
    """What to say of a file that could not be read, if it is plain what it is instead."""
    start = read_bytes(path)[: 1 << 20]
    if not start.strip():
        return "is empty"
    if tried != SUFFIXES[".json"] and re.search(rb'"(qconnections|qchannels)"\s*:', start):
        return "holds a SeQUeNCe topology, so its name must end in .json"
    own = (
        (".graphml", rb"<graphml\b"),
        (".gml", rb"\bgraph\s*\[[^=]*\bnode\s*\["),
        (".json", rb'"source"\s*:'),
    )
    by_text = [other for other in _OTHERS if other[1] and re.search(other[1], start)]
    for suffix, pattern in () if by_text else own:
        if SUFFIXES[suffix] != tried and re.search(pattern, start[:20_000]):
            return f"holds {SUFFIXES[suffix]}, so its name must end in {suffix}"
    for name, _, _, advice in by_text or [o for o in _OTHERS if path.suffix.casefold() in o[2].split()]:
        return f"is {name}, and import reads only {_WE_READ}{advice}"
    return None


def _topohub_key(path: Path) -> str:
    data = Path(topohub.__file__).parent / "data"
    keys = sorted(file.relative_to(data).with_suffix("").as_posix() for file in data.rglob("*.json"))
    wanted = f"/{path.as_posix()}".casefold()
    matches = [key for key in keys if f"/{key}".casefold().endswith(wanted)]
    if len(matches) == 1:
        return matches[0]
    beside = sorted(str(file) for file in path.parent.glob("*") if file.suffix.casefold() in SUFFIXES)
    hint = suggest(str(path), beside if path.suffix else keys) or suggest(f"topozoo/{path}", keys)
    if matches:
        hint = f"; it could be {' or '.join(matches[:4])}"
    raise BadInput(f"{path}: is no file, and not one topohub name{hint}")
