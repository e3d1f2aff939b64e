"""Writes lists and maps of fibres, and imports them."""

import json
from pathlib import Path

import pytest

from swapchain.networks.files import read_graph
from swapchain.networks.graphs import from_networkx

CLEAN = "from,to,km\nDelft,Leiden,21.5\nLeiden,Zürich,1234\nZürich,Delft,800\n"


@pytest.fixture(autouse=True)
def empty_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def imported(text, name="net.csv", **choices):
    if text is not None:
        Path(name).write_bytes(text if isinstance(text, bytes) else text.encode())
    said = []
    return from_networkx(read_graph(name), log=said.append, **choices), said[0]


def lengths(scenario):
    nodes = scenario.nodes
    return {
        " ".join(sorted(nodes[end].name.removesuffix("-relay") for end in (link.a, link.b))): link.km
        for link in scenario.links
        if not (nodes[link.a].endpoint or nodes[link.b].endpoint)
    }


def feature(kind, coordinates, **properties):
    geometry = {"type": kind, "coordinates": coordinates}
    return {"type": "Feature", "geometry": geometry, "properties": properties or None}


def line(*corners, **properties):
    return feature("LineString", corners, **properties)


def mapped(*features, name="net.geojson", **choices):
    return imported(json.dumps({"type": "FeatureCollection", "features": features}), name, **choices)
