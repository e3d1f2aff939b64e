"""The map of the network, coloured by memory use, with the busiest nodes named. Lengths are in points."""

import re
from collections.abc import Sequence
from html import escape
from typing import Any, Final, NamedTuple

import numpy as np
import polars as pl
from matplotlib.artist import Artist
from matplotlib.axes import Axes
from matplotlib.colors import Normalize
from matplotlib.figure import Figure
from matplotlib.lines import Line2D
from matplotlib.ticker import MaxNLocator, PercentFormatter

from swapchain.audit.rows import Rows
from swapchain.formats.scenario_model import Link
from swapchain.report.figures import BLUE, INK
from swapchain.report.labels import LINE, text_height, text_width, wrapped
from swapchain.report.panels import WIDE, add_key

BUSIEST: Final = 5  # of each role
COLOURS: Final = "YlOrRd"
DOT: Final = r'<a xlink:href="node:(\d+)"[^>]*>'  # how a node's dot begins in the SVG
_MOST_NAMED: Final = 40
_LABEL_WIDTH: Final = 90.0
_MARGIN: Final = 18.0
_SCALE_HEIGHT: Final = 2 * LINE + 24  # the colour scale, with its numbers and title
# A relay may stand at the very place of a site, so it is smaller and drawn later.
_ROLES: Final = (("endpoint", "site", "s", INK, 1.5), ("relay", "relay", "o", "#7d8791", 0.8))
# Where a label may lie from its node, best first.
_DIRECTIONS: Final = np.array([(0, 1), (0, -1), (1, 0), (-1, 0), (1, 1), (-1, 1), (1, -1), (-1, -1)])


class Label(NamedTuple):
    node: int
    text: str
    bold: bool
    centre: Rows
    tip: Rows | None  # where a line from its node ends, unless it lies right beside the node


def of_role(nodes: pl.DataFrame, role: str) -> pl.DataFrame:
    """With each one's number, as `node`. A node that is both counts as a site."""
    return nodes.with_row_index("node").filter(pl.col("role").replace("both", "endpoint") == role)


def busiest(nodes: pl.DataFrame, role: str) -> pl.DataFrame:
    used = of_role(nodes, role).filter(pl.col("memory_use") > 0)
    return used.sort("memory_use", descending=True, maintain_order=True).head(BUSIEST)


def network_map(nodes: pl.DataFrame, links: Sequence[Link], width: float, blank: bool = False) -> Figure:
    """`nodes` is `Run.nodes` with the columns `x`, `y` and `faulted`. A script colours a `blank` map."""
    crowding = min(1.0, 6 / nodes.height**0.5)
    diameter = 9 * crowding**0.6 * (width / WIDE) ** 0.35
    points, height, labels = _lay_out(nodes, width, diameter * (1.6 if nodes["faulted"].any() else 1))
    figure = Figure((width / 72, 1))
    axes = figure.add_axes((0, 0, 1, 1), xlim=(0, width), ylim=(0, height))
    axes.set_axis_off()
    ends = np.array([(link.a, link.b, -1) for link in links], int).ravel()
    axes.plot(*np.vstack([points, [np.nan] * 2])[ends].T, color="#c3cad2", lw=0.2 + 0.7 * crowding, zorder=1)

    use = nodes["memory_use"].to_numpy()
    scale = Normalize(0, np.nanmax(use, initial=1 if blank else 0.01))
    key: list[tuple[Artist, str]] = []
    for role, word, marker, edge, size in _ROLES:
        order = of_role(nodes, role).sort("memory_use")["node"].to_numpy()  # the busiest on top
        style: dict[str, Any] = {"cmap": COLOURS, "edgecolors": edge, "linewidths": 0.1 + 0.6 * crowding}
        dots = axes.scatter(
            points[order, 0],
            points[order, 1],
            s=diameter**2 * size,
            c=use[order],
            marker=marker,
            norm=scale,
            plotnonfinite=True,
            **style,
        )
        dots.set_urls([f"node:{node}" for node in order])
        key.append((Line2D([], [], ls="", marker=marker, mfc="white", mec=edge), word))
    if len(faulted := points[nodes["faulted"].to_numpy()]):
        ring: dict[str, Any] = {"ls": "", "marker": "o", "mfc": "none", "mec": BLUE}
        axes.plot(*faulted.T, ms=1.9 * diameter, mew=0.3 + 0.7 * crowding, zorder=0.5, **ring)
        key.append((Line2D([], [], ms=8, **ring), "stopped by a fault"))
    _draw_labels(axes, labels, points)

    bottom = add_key(figure, key) + _SCALE_HEIGHT
    figure.set_figheight((bottom + height) / 72)
    _place(axes, 0, bottom, width, height)
    bar = figure.add_axes((0, 0, 1, 1))
    _place(bar, width / 2 - 100, bottom - 11, 200, 6)
    ticks = MaxNLocator(5, steps=[1, 2, 5, 10])
    percent = PercentFormatter(1, 0 if blank or use.max() > 0.05 else 1)
    colours = figure.colorbar(dots, bar, orientation="horizontal", ticks=ticks, format=percent)
    colours.set_label("memory use" + "; the busiest are named in bold" * (not blank))
    return figure


def _place(axes: Axes, left: float, bottom: float, width: float, height: float) -> None:
    across, up = (length * 72 / axes.figure.dpi for length in axes.figure.bbox.size)
    axes.set_position((left / across, bottom / up, width / across, height / up))


def _lay_out(nodes: pl.DataFrame, width: float, diameter: float) -> tuple[Rows, float, list[Label]]:
    """The nodes' places, the map's height and the labels. The map grows until the busiest nodes' names fit."""
    own = nodes.select("x", "y").to_numpy()
    spans = np.maximum(np.ptp(own, axis=0), 1e-9)
    tallest = min(width, (0.7 if nodes.height > _MOST_NAMED else 0.45) * WIDE)
    scale = min((width - 2 * _MARGIN) / spans[0], tallest / spans[1])
    height = max(scale * spans[1] + 2 * _MARGIN, 70)
    while True:
        points = (own - own.min(axis=0) - spans / 2) * scale + (width / 2, height / 2)
        if (labels := _place_labels(nodes, points, np.array([width, height]), diameter)) is not None:
            return points, height, labels
        height += 40


def _place_labels(nodes: pl.DataFrame, points: Rows, room: Rows, diameter: float) -> list[Label] | None:
    """None if one of the busiest has no place. A small network's other nodes are named where there is room."""
    first = [node for role, *_ in _ROLES for node in busiest(nodes, role)["node"]]
    sites = of_role(nodes, "endpoint")["node"].to_list()
    others = [*sites, *(range(nodes.height) if nodes.height <= _MOST_NAMED else ())]
    first.sort(
        key=lambda node: -(text_width(nodes["name"][node], True) // _LABEL_WIDTH)
    )  # the hardest to place
    named = list(dict.fromkeys([*first, *(others if len(sites) <= _MOST_NAMED else ())]))
    centres, sizes = points[named], np.full((len(named), 2), 1.2 * diameter)  # what a label may not cover
    crowded, labels = nodes.height > _MOST_NAMED, []
    for own, node in enumerate(named):
        bold, point = node in first, points[node]
        text = wrapped(nodes["name"][node], _LABEL_WIDTH, bold)
        size = np.array([text_width(text, bold) + 3, text_height(text) + 1])
        gaps = np.arange(8 * crowded, room.max() if bold else 8 * crowded + 9, 8) + 0.6 * diameter + 0.5
        wanted = (point + _DIRECTIONS * (gaps[:, None, None] + size / 2)).reshape(-1, 2)
        places = np.clip(wanted, size / 2, np.maximum(room - size / 2, size / 2))
        free = ~_overlap(places, size, centres, sizes).any(axis=1) & (size <= room).all()
        if not free.any():
            if bold:
                return None
            continue
        # A line to the label should pass no other label or named node, which it might seem to belong to.
        tips = np.clip(point, places - size / 2, places + size / 2)
        crosses = np.delete(_overlap((tips + point) / 2, abs(tips - point), centres, sizes), own, 1).any(
            axis=1
        )
        best = int((free & ~crosses).argmax() if (free & ~crosses).any() else free.argmax())
        beside = best < 4 and not crowded and abs(places[best] - wanted[best]).max() < diameter
        labels.append(Label(node, text, bold, places[best], None if beside else tips[best]))
        centres = np.vstack([centres, places[best], (tips[best] + point) / 2])
        sizes = np.vstack([sizes, size, abs(tips[best] - point)])
    return labels


def _overlap(centres: Rows, sizes: Rows, other_centres: Rows, other_sizes: Rows) -> Rows:
    """A row for each box, and a column for each other box."""
    reach = (np.reshape(sizes, (-1, 1, 2)) + other_sizes) / 2
    overlap: Rows = (abs(centres[:, None] - other_centres) < reach).all(axis=2)
    return overlap


def _draw_labels(axes: Axes, labels: Sequence[Label], points: Rows) -> None:
    backing = {"boxstyle": "square,pad=0.1", "color": "white", "alpha": 0.85, "lw": 0}
    for label in labels:
        if label.tip is not None:
            axes.plot(*np.transpose([points[label.node], label.tip]), color=INK, lw=0.6, zorder=2)
        x, y = label.centre
        weight = "bold" if label.bold else "normal"
        axes.text(x, y, label.text, ha="center", va="center", fontweight=weight, bbox=backing)


def with_tooltips(svg: str, nodes: pl.DataFrame) -> str:
    """Matplotlib can give each dot a link but no title, so the links become titles."""
    rows = nodes.select("name", "memory_use", "memories").rows()

    def title(link: re.Match[str]) -> str:
        name, use, memories = rows[int(link[1])]
        share = "an unknown share" if use is None else f"{use:.1%}"
        return f"<a><title>{escape(name)}: {share} of {memories} memories</title>"

    return re.sub(DOT, title, svg)
