"""Positions for a network that has none, in time linear in its size."""

from typing import Final

import numpy as np
import rustworkx

from swapchain.audit.rows import Rows
from swapchain.formats.scenario_model import Scenario

_PIVOTS: Final = 50
_MOST_REFINED: Final = 300  # nodes; refining takes every distance


def positions(scenario: Scenario) -> tuple[Rows, bool]:
    """An x and a y for each node, and whether they are the scenario's own."""
    if all(node.x_km is not None for node in scenario.nodes):
        own = np.array([(node.x_km, node.y_km) for node in scenario.nodes], float)
        if np.ptp(own, axis=0).any():
            return own, True
    count = len(scenario.nodes)
    if count <= 2:
        return np.array([(node, 0.0) for node in range(count)]), False
    refine = count <= _MOST_REFINED
    hops, pivots = _hops_from_pivots(scenario, count if refine else _PIVOTS)
    points = _scaled(hops)
    return _refined(points, hops[np.argsort(pivots)]) if refine else points, False


def _hops_from_pivots(scenario: Scenario, count: int) -> tuple[Rows, list[int]]:
    """Each pivot is the node farthest from those before it. Separate parts count as far apart."""
    graph: rustworkx.PyGraph[int, float] = rustworkx.PyGraph()
    graph.add_nodes_from(range(len(scenario.nodes)))
    graph.add_edges_from([(link.a, link.b, 1.0) for link in scenario.links])
    hops, pivots = np.full((count, len(scenario.nodes)), np.inf), []
    nearest = hops[0].copy()
    for row in hops:
        pivots.append(int(nearest.argmax()))
        for distance, layer in enumerate(rustworkx.bfs_layers(graph, pivots[-1:])):
            row[layer] = distance
        nearest = np.minimum(nearest, row)
    return np.minimum(hops, hops[np.isfinite(hops)].max() + 1), pivots


def _scaled(hops: Rows) -> Rows:
    """Brandes and Pich's pivot MDS: the two main directions of the doubly centred squared distances."""
    squares = hops**2
    centred = squares - squares.mean(0) - squares.mean(1)[:, None] + squares.mean()
    sizes, directions = np.linalg.eigh(centred @ centred.T)
    points: Rows = centred.T @ directions[:, :-3:-1] / np.maximum(sizes[:-3:-1], 1e-9) ** 0.25
    return points


def _refined(points: Rows, hops: Rows) -> Rows:
    """Stress majorisation, which parts the nodes that have the same neighbours and so the same place."""
    points = points + np.random.default_rng(0).normal(0, 0.05, points.shape)
    weights = 1 / np.where(hops > 0, hops, np.inf) ** 2
    for _ in range(150):
        lengths = np.hypot(*(points[:, None] - points).transpose(2, 0, 1))
        push = weights * hops / np.maximum(lengths, 1e-9)
        wanted = ((weights - push) @ points + push.sum(1)[:, None] * points) / weights.sum(1)[:, None]
        points = (points + wanted) / 2
    return points
