"""The map of the network, coloured by memory use."""

import re
from html import escape
from typing import Final

import numpy as np
from matplotlib.axes import Axes
from matplotlib.colors import Normalize
from matplotlib.figure import Figure
from matplotlib.ticker import PercentFormatter

from swapchain.audit.rows import Rows
from swapchain.report.figures import BLUE, INK, short
from swapchain.report.results import RunResults

_MOST_NAMED: Final = 40
_SIZE: Final = (8.0, 6.0)  # inches, at most


def network_map(run: RunResults, points: Rows) -> Figure:
    x, y = points.T
    width, height = np.ptp(points, axis=0)
    figure = Figure((_SIZE[0], float(np.clip(_SIZE[0] * height / max(width, 1e-9), 2.6, _SIZE[1]))))
    axes = figure.add_axes((0.01, 0.02, 0.87, 0.96))
    ends = np.array([(link.a, link.b, -1) for link in run.scenario.links], int).ravel()
    crowding = min(1.0, 7 / len(points) ** 0.5)
    axes.plot(*np.vstack([points, [np.nan] * 2])[ends].T, color="#c3cad2", lw=0.3 + 0.8 * crowding, zorder=1)

    use, site = run.nodes["memory_use"].to_numpy(), (run.nodes["role"] == "endpoint").to_numpy()
    scale, size = Normalize(0, max(use.max(), 0.01)), 120 * crowding**1.1
    for chosen, marker, edge in ((site, "s", INK), (~site, "o", "#7d8791")):
        order = np.flatnonzero(chosen)[np.argsort(use[chosen])]  # the busiest on top
        dots = axes.scatter(
            x[order],
            y[order],
            s=size * (1.7 if marker == "s" else 1),
            c=use[order],
            marker=marker,
            cmap="YlOrRd",
            norm=scale,
            edgecolors=edge,
            linewidths=0.15 + 0.7 * crowding,
        )
        dots.set_urls([f"node:{node}" for node in order])
    faulted = sorted({node for event in run.folder.faults() if not event.links for node in event.nodes})
    axes.scatter(
        x[faulted], y[faulted], s=4 * size, facecolors="none", edgecolors=BLUE, linewidths=1.2, zorder=0.5
    )
    _name_nodes(axes, run, points, site)
    axes.set_aspect("equal", "datalim")
    axes.margins(0.02 + 0.06 * crowding)
    axes.set_axis_off()
    bar = figure.colorbar(
        dots,
        figure.add_axes((0.9, 0.15, 0.018, 0.7)),
        format=PercentFormatter(1, 0 if scale(0.08) < 1 else 1),
    )
    bar.set_label("memory use")
    return figure


def _name_nodes(axes: Axes, run: RunResults, points: Rows, site: Rows) -> None:
    """Every node of a small network, the sites of a middling one, and none of a large one."""
    named = np.flatnonzero(site | (len(site) <= _MOST_NAMED))
    for node in named if len(named) <= _MOST_NAMED else ():
        axes.annotate(
            short(run.scenario.nodes[node].name),
            tuple(points[node]),
            xytext=(0, 13 if site[node] else -17),
            textcoords="offset points",
            ha="center",
            fontsize=8.5 if site[node] else 7.5,
            fontweight="bold" if site[node] else "normal",
        )


def with_tooltips(svg: str, run: RunResults) -> str:
    """Matplotlib can give each dot a link but no title, so the links become titles."""
    nodes = run.nodes.select("name", "memory_use", "memories").rows()

    def title(link: re.Match[str]) -> str:
        name, use, memories = nodes[int(link[1])]
        return f"<a><title>{escape(name)}: {use:.1%} of {memories} memories</title>"

    return re.sub(r'<a xlink:href="node:(\d+)"[^>]*>', title, svg)
