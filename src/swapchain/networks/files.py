"""Finds a graph in a file or in the topohub collection, and tells which format a file has."""

from __future__ import annotations

import csv
import json
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any
from xml.etree.ElementTree import ParseError

import networkx as nx
import topohub

from swapchain.errors import BadInput
from swapchain.files.presence import exists, matching
from swapchain.networks.fibre_list import read_csv, read_workbook
from swapchain.networks.geojson import geojson_graph, is_geojson
from swapchain.networks.readers import json_graph, node_link_graph, read_gml, read_graphml, unreadable
from swapchain.scenario.rules import suggest
from swapchain.scenario.tables import read_bytes, read_text


def _read_json(path: Path) -> nx.Graph[Any]:
    data = json.loads(read_text(path))
    if not is_geojson(data):
        return json_graph(path, data)
    try:
        return geojson_graph(data)
    except MALFORMED as error:
        raise unreadable(path, "GeoJSON", error) from None


# NetworkX's readers check little, so a malformed file surfaces as any of these.
MALFORMED = (
    nx.NetworkXError,
    ParseError,
    ValueError,
    LookupError,
    TypeError,
    AttributeError,
    RecursionError,
    csv.Error,
)
READERS: dict[str, Callable[[Path], nx.Graph[Any]]] = {
    "GraphML": read_graphml,
    "GML": read_gml,
    "node-link JSON": _read_json,
    "GeoJSON": _read_json,
    "a list of fibres": read_csv,
    "a workbook": read_workbook,
}
SUFFIXES = {".graphml": "GraphML", ".xml": "GraphML", ".gml": "GML", ".json": "node-link JSON"}
SUFFIXES |= {".geojson": "GeoJSON", ".csv": "a list of fibres", ".tsv": "a list of fibres"}
SUFFIXES |= dict.fromkeys((".xlsx", ".xlsm", ".xls", ".ods"), "a workbook")

_JSON = ("node-link JSON", "GeoJSON")
_SNDLIB = "; SNDlib's own networks import by name, as in sndlib/polska"
_TO_GEOJSON = "; export it as GeoJSON"
_UNPACK = "; unpack it first"
# Formats that are not read: a name, a pattern for the text, the usual suffixes, and advice.
_OTHERS = [
    ("a gzip file", rb"\A\x1f\x8b", ".gz .graphmlz", _UNPACK),
    ("a zip archive", rb"\APK\x03\x04", ".zip", _UNPACK),
    ("in SNDlib's native format", rb"\?SNDlib native format", "", _SNDLIB),
    ("in SNDlib's XML format", rb"<networkStructure\b", "", _SNDLIB),
    ("GEXF", rb"<gexf\b", ".gexf", ""),
    ("KML", rb"<kml\b", ".kml .kmz", _TO_GEOJSON),
    ("OpenStreetMap XML", rb"<osm\b", ".osm", ""),
    ("a web page", rb"(?i)<!doctype html|<html\b", ".html", "; download the raw file"),
    ("a Git LFS pointer", rb"\Aversion https://git-lfs", "", "; fetch the file itself"),
    ("Graphviz DOT", rb"(?m)^\s{0,9}(strict )?(di)?graph\b[^\n\[{]{0,99}\s?\{", ".dot .gv", ""),
    ("Pajek", rb"(?im)^\*vertices\b", ".net .paj", ""),
    ("BRITE", rb"\ATopology: \(", ".brite", ""),
    ("a Matrix Market file", rb"\A%%MatrixMarket", ".mtx", ""),
    ("TopoJSON", rb'"type"\s*:\s*"Topology"', ".topojson", _TO_GEOJSON),
    ("a GIS file", None, ".shp .gpkg", _TO_GEOJSON),
    ("Cytoscape JSON", rb'"elements"\s*:\s*[\[{]', ".cyjs", ""),
    ("NetworkX's adjacency JSON", rb'"adjacency"\s*:\s*\[', "", "; write it with node_link_data"),
    ("an edge list", None, ".edgelist .edges .ncol", ""),
    ("YAML", None, ".yaml .yml", ""),
    ("a Python pickle", None, ".pickle .pkl .gpickle", "; load it, and call swapchain.from_networkx"),
    ("TOML", None, ".toml", "; a scenario needs no import"),
]
_WE_READ = (
    "GraphML (.graphml, .xml), GML (.gml), node-link JSON or SeQUeNCe topologies (.json), GeoJSON (.geojson), "
    "and lists of fibres (.csv, .tsv, .xlsx, .xls, .ods)"
)


def read_graph(source: str | Path) -> nx.Graph[Any]:
    """Reads a file or a topohub name such as topozoo/Surfnet. The graph is named after its source."""
    path = Path(source)
    graph = _read_file(path) if exists(path) else node_link_graph(topohub.get(_topohub_key(path)))
    graph.graph["name"] = path.stem if exists(path) or not path.stem.isdigit() else "-".join(path.parts)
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
    if re.search(rb"(?s)\APK.*(xl/workbook|opendocument\.spreadsheet)", start):
        return (
            None if tried == SUFFIXES[".xlsx"] else "holds a workbook, so its name must end in .xlsx or .ods"
        )
    if tried not in _JSON and re.search(rb'"type"\s*:\s*"FeatureCollection"', start):
        return "holds GeoJSON, so its name must end in .geojson"
    if tried not in _JSON and re.search(rb'"(qconnections|qchannels)"\s*:', start):
        return "holds a SeQUeNCe topology, so its name must end in .json"
    own = (
        (".graphml", rb"<graphml\b"),
        (".gml", rb"\bgraph\s*\[[^=]*\bnode\s*\["),
        (".json", rb'"source"\s*:'),
    )
    by_text = [other for other in _OTHERS if other[1] and re.search(other[1], start)]
    for suffix, pattern in () if by_text else own:
        if SUFFIXES[suffix] not in (_JSON if tried in _JSON else [tried]) and re.search(
            pattern, start[:20_000]
        ):
            return f"holds {SUFFIXES[suffix]}, so its name must end in {suffix}"
    for name, _, _, advice in by_text or [o for o in _OTHERS if path.suffix.casefold() in o[2].split()]:
        return f"is {name}, and import reads only {_WE_READ}{advice}"
    return None


def _topohub_key(path: Path) -> str:
    data = Path(topohub.__file__).parent / "data"
    keys = sorted(file.relative_to(data).with_suffix("").as_posix() for file in matching(data, "**/*.json"))
    wanted = f"/{path.as_posix()}".casefold()
    matches = [key for key in keys if f"/{key}".casefold().endswith(wanted)]
    if len(matches) == 1:
        return matches[0]
    files = path.parent.glob("*")  # harmless if wrong
    beside = sorted(str(file) for file in files if file.suffix.casefold() in SUFFIXES)
    hint = suggest(str(path), beside if path.suffix else keys) or suggest(f"topozoo/{path}", keys)
    if matches:
        hint = f"; it could be {' or '.join(matches[:4])}"
    raise BadInput(f"{path}: is no file, and not one topohub name{hint}")
