"""Plots a sweep's means and confidence intervals."""

from collections.abc import Sequence
from itertools import cycle
from pathlib import Path
from typing import Any, Final

import numpy as np
import polars as pl
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import PercentFormatter

from swapchain.errors import BadInput
from swapchain.report.figures import inline, save, short, styled
from swapchain.sweep.table import SERVED, intervals, varied

USUAL: Final = (SERVED, "delivered_per_sim_s", "wait_ms.p99", "fidelity")
MOST_ROWS: Final = 24
WELL_SERVED: Final = 0.99
_TITLES: Final = {
    SERVED: "Share of clients served",
    "delivered_per_sim_s": "Requests delivered per simulated second",
    "wait_ms.p50": "Median wait in ms",
    "wait_ms.p99": "p99 wait in ms",
    "fidelity": "Mean true fidelity",
}
_PANEL: Final = (3.8, 3.1)  # inches
_POINTS: Final[dict[str, Any]] = {"ms": 4, "ls": "", "elinewidth": 0.9, "capsize": 2.5}


class TooManyPanels(BadInput):
    pass


def plot_sweep(table: pl.DataFrame, figures: Sequence[str] = USUAL, out: str | Path | None = None) -> Figure:
    """A panel for each figure, with means over seeds and 95% confidence intervals.

    Along x goes the numeric key with the most values. The first other key gives the lines, and any further
    keys give rows of panels. A point is hollow where under 99% of the clients were served, since its figure
    then describes only the rest. `out` is an .svg, .pdf or .png file.
    """
    keys = [key for key in varied(table) if table[key].n_unique() > 1] or varied(table)[-1:]
    x = max(reversed(keys), key=lambda k: (table[k].dtype.is_numeric(), table[k].n_unique()), default=None)
    others = [key for key in keys if key != x]
    lines, facets = others[:1], others[1:]
    rows = table.select(facets).unique(maintain_order=True).to_dicts() if facets else [{}]
    if len(rows) > MOST_ROWS:
        raise TooManyPanels(f"the plot would have {len(rows):,} rows of panels; filter the table first")
    served = intervals(table, SERVED)["mean"] if SERVED in table.columns else pl.lit(1.0)
    with styled():
        figure, panels = _panels(len(rows), len(figures))
        for column, name in enumerate(figures):
            means = intervals(table, name).with_columns(partial=(served < WELL_SERVED).fill_null(False))
            for axes, facet in zip(panels[:, column], rows, strict=True):
                _draw(
                    axes,
                    means.filter(**facet) if facet else means,
                    x,
                    lines,
                    "wait" in name or "fidelity" in name,
                )
                where = ", ".join(f"{key} = {short(str(value))}" for key, value in facet.items())
                axes.set_title("\n".join(filter(None, [_TITLES.get(name, name), where])), size=9.5, y=1)
            if name == SERVED:
                panels[0, column].set_ylim(-0.03, 1.05)
                panels[0, column].yaxis.set_major_formatter(PercentFormatter(1))
        if figures and means["partial"].any():
            note = f"Hollow points: under {WELL_SERVED:.0%} of the clients were served."
            note += "\nTheir wait and fidelity leave out the refused, so no line joins them."
            figure.text(
                0.15 / figure.get_figwidth(), 0.08 / figure.get_figheight(), note, size=8, va="bottom"
            )
        if lines:
            handles, labels = panels[0, 0].get_legend_handles_labels()
            place: dict[str, Any] = {"loc": "upper center", "ncols": 2 * len(figures), "title": lines[0]}
            figure.legend(handles, [label[1:] for label in labels], **place)
        if out is not None:
            save(figure, Path(out))
    return figure


def warm_up() -> None:
    """Matplotlib loads its fonts and its writers as it first draws."""
    with styled():
        figure, panels = _panels(1, 1)
        panels[0, 0].errorbar([0, 1], [0, 1], 1, label="label")
        figure.legend()
        inline(figure)


def _panels(rows: int, columns: int) -> tuple[Figure, Any]:
    """Margins are fixed, because an automatic layout would take as long again as the drawing."""
    width, height = _PANEL[0] * columns, _PANEL[1] * rows + 1
    figure = Figure((width, height))
    grid = {
        "left": 0.65 / width,
        "right": 1 - 0.15 / width,
        "bottom": 0.85 / height,
        "top": 1 - 0.95 / height,
    }
    grid |= {"wspace": 0.22, "hspace": 0.45}
    return figure, figure.subplots(rows, columns, sharey="col", squeeze=False, gridspec_kw=grid)


def _draw(axes: Axes, means: pl.DataFrame, x: str | None, lines: list[str], of_the_served: bool) -> None:
    numeric = x is not None and means[x].dtype.is_numeric()
    levels = means[x].unique(maintain_order=True).to_list() if x else []
    groups = means.partition_by(lines, as_dict=True) if lines else {("",): means}
    for number, (((name,), group), marker) in enumerate(zip(groups.items(), cycle("osD^v"))):
        if numeric:
            group = group.sort(x)
            places = group[str(x)].to_numpy()
        else:
            beside = 0.5 * ((number + 0.5) / len(groups) - 0.5)
            places = beside + np.array([levels.index(level) for level in group[x]] if x else [0])
        mean, low, high, partial = (group[column].to_numpy() for column in ("mean", "low", "high", "partial"))
        # Matplotlib hides a label that starts with an underscore, so each gets a first letter to lose.
        bars = axes.errorbar(
            places,
            mean,
            np.abs([mean - low, high - mean]),
            label=f" {short(str(name))}",
            marker=marker,
            **_POINTS,
        )
        colour = bars[0].get_color()
        if numeric:  # a line between points of different clients would show a trend that no client sees
            axes.plot(places, np.where(partial & of_the_served, np.nan, mean), color=colour, lw=1.3)
        if partial.any():
            axes.plot(places[partial], mean[partial], marker, color=colour, ms=5, mfc="white", zorder=3)
    axes.set_xlabel(x or "")
    axes.locator_params(nbins=5)
    if not numeric:
        axes.set_xticks(range(len(levels)), [short(str(level), 48 // len(levels) + 3) for level in levels])
        axes.set_xlim(-0.5, max(len(levels), 1) - 0.5)
    elif min(levels) > 0 and max(levels) >= 50 * min(levels) and np.median(levels) < max(levels) / 4:
        axes.set_xscale("log")
        axes.xaxis.set_major_formatter("{x:g}")
