"""Draws one run's charts: over time, and by the length of the route."""

from collections.abc import Iterable, Sequence
from typing import Any, Final

import numpy as np
import polars as pl
from matplotlib.artist import Artist
from matplotlib.axes import Axes
from matplotlib.collections import LineCollection, PolyCollection
from matplotlib.figure import Figure
from matplotlib.markers import CARETUPBASE
from matplotlib.patches import Patch
from matplotlib.ticker import MaxNLocator

from swapchain.report.chart_tables import KINDS, OUTCOMES
from swapchain.report.fault_intervals import FaultInterval
from swapchain.report.figures import BLUE, GREEN, GREY, INK, ORANGE, PURPLE, RED, SKY
from swapchain.report.labels import LINE, text_width
from swapchain.report.panels import WIDE, arrange, new_panels

PANEL_HEIGHT: Final = 105.0  # points
RATE_TITLE: Final = "delivered per\nsimulated second"
MIDDLE: Final = (pl.col("from_ms") + pl.col("to_ms")) / 2  # of a bin
AT_LEAST: Final = "at least: some were not served"
_MOST_LINES: Final = 50  # at the faults' starts; more would hide the chart
_OUTCOME_COLOURS: Final = dict(zip(OUTCOMES, (BLUE, ORANGE, PURPLE, INK), strict=True))
_KIND_STYLES: Final = dict(zip(KINDS, ((BLUE, "o", -0.12), (ORANGE, "s", 0.12)), strict=True))


def over_time(
    table: pl.DataFrame, window_ms: tuple[float, float], faults: Sequence[FaultInterval], width: float
) -> Figure:
    rates, waits = panels = time_panels(width, "ended per\nsimulated second", "wait, ms")
    key: list[tuple[Artist, str]] = [
        (steps(rates, table, f"{outcome}_per_sim_s", colour), outcome)
        for outcome, colour in _OUTCOME_COLOURS.items()
        if table[f"{outcome}_per_sim_s"].sum() or outcome == "delivered"
    ]
    key.append((steps(rates, table, "pairs_per_sim_s", BLUE, ":"), "pairs delivered"))
    key.append((steps(waits, table, "wait_p50_ms", GREEN), "median wait"))
    key.append((steps(waits, table, "wait_mean_ms", GREEN, ":"), "mean wait"))
    key.append((steps(waits, table, "wait_p99_ms", SKY), "p99 wait"))
    key += mark_at_least(waits, table, MIDDLE, "wait_p50", "wait_p99")
    end_ms = table["to_ms"][-1]
    outside = [(0, window_ms[0]), (window_ms[1], max(window_ms[1], end_ms))]
    spans = _merged((interval.start_ms, min(interval.stop_ms, end_ms)) for interval in faults)
    marked = [interval.start_ms for interval in faults] if len(faults) <= _MOST_LINES else []
    for axes in panels:
        from_zero(axes)
        axes.set_xlim(0, end_ms)
        _shade(axes, outside, GREY, 0.15)
        _shade(axes, spans, RED, 0.15)
        starts = [[(start, 0), (start, 1)] for start in marked]
        lines = LineCollection(starts, color=RED, lw=0.6, transform=axes.get_xaxis_transform(), zorder=0.8)
        axes.add_collection(lines, autolim=False)
    key.append((Patch(color=GREY, alpha=0.25, lw=0), "warm-up, drain"))
    if faults:
        key.append((Patch(color=RED, alpha=0.2, lw=0), "fault"))
    figure = arrange(panels, PANEL_HEIGHT, key, above=LINE if faults else 0)
    _label_faults(rates, faults, end_ms / (rates.get_position().width * width))
    return figure


def time_panels(width: float, *titles: str) -> list[Axes]:
    panels = new_panels(width, *titles)
    panels[-1].set_xlabel("simulated time, ms")
    return panels


def steps(axes: Axes, table: pl.DataFrame, column: str, colour: str, dashes: str = "-") -> Artist:
    """One column of a `time_table`."""
    times = table.select("from_ms", "to_ms").to_numpy().ravel()
    return axes.plot(times, np.repeat(table[column].to_numpy(), 2), color=colour, ls=dashes, lw=1)[0]


def mark_at_least(
    axes: Axes, table: pl.DataFrame, x: pl.Expr, *waits: str, colour: str = RED
) -> list[tuple[Artist, str]]:
    """An arrowhead under the curves, at each wait that is only a lower bound. Returns any entry for the key."""
    points = pl.concat(table.filter(f"{wait}_at_least").select(x=x, y=f"{wait}_ms") for wait in waits)
    if points.is_empty():
        return []
    style: dict[str, Any] = {"marker": CARETUPBASE, "ms": 5.5, "mew": 0, "alpha": 0.6, "zorder": 1.5}
    return [(axes.plot(*points, ls="", color=colour, clip_on=False, **style)[0], AT_LEAST)]


def from_zero(axes: Axes) -> None:
    axes.set_ylim(0, axes.get_ylim()[1])


def _merged(spans: Iterable[tuple[float, float]]) -> list[tuple[float, float]]:
    """Of spans in order of their starts, those that overlap become one."""
    merged: list[tuple[float, float]] = []
    for start, stop in spans:
        if merged and start <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(merged[-1][1], stop)
        else:
            merged.append((start, stop))
    return merged


def _shade(axes: Axes, spans: Sequence[tuple[float, float]], colour: str, alpha: float) -> None:
    boxes = [[(start, 0), (start, 1), (stop, 1), (stop, 0)] for start, stop in spans]
    shades = PolyCollection(boxes, color=colour, alpha=alpha, lw=0.3, zorder=0.7)
    shades.set_transform(axes.get_xaxis_transform())
    axes.add_collection(shades, autolim=False)


def _label_faults(axes: Axes, faults: Sequence[FaultInterval], ms_per_point: float) -> None:
    """Each with its number in the page's table of faults, as far as there is room."""
    starts, free_from, end_ms = [interval.start_ms for interval in faults], 0.0, axes.get_xlim()[1]
    for number, (interval, following) in enumerate(zip(faults, [*starts[1:], end_ms], strict=False), 1):
        for label, limit in ((f"{number} {interval.kind}", following), (str(number), end_ms)):
            until = interval.start_ms + (text_width(label) + 4) * ms_per_point
            if free_from <= interval.start_ms and until <= limit:
                axes.text(interval.start_ms, 1.03, label, transform=axes.get_xaxis_transform(), color=RED)
                free_from = until


def by_hops(table: pl.DataFrame, width: float) -> Figure:
    """A dot is a median, and its whisker runs from the 1st to the 99th percentile."""
    counts, waits, fidelity = panels = hops_panels(table, width, "wait, ms", "true fidelity")
    key: list[tuple[Artist, str]] = []
    below = np.zeros(table["hops"].n_unique())
    for kind, (colour, marker, beside) in _KIND_STYLES.items():
        rows = table.filter(kind=kind)
        if not rows["delivered"].sum():
            continue
        hops, rates = rows["hops"].to_numpy(), rows["delivered_per_sim_s"].to_numpy()
        counts.bar(hops, rates, 0.7, below, color=colour)
        below = below + rates
        for axes, name in ((waits, "wait_p{}_ms"), (fidelity, "fidelity_p{}")):
            low, median, high = (rows[name.format(percent)].to_numpy() for percent in (1, 50, 99))
            axes.vlines(hops + beside, low, high, color=colour, lw=0.9, alpha=0.6)
            (line,) = axes.plot(hops + beside, median, marker=marker, color=colour, ms=3, lw=0.8)
        key.append((line, f"{kind}: median, 1st to 99th percentile"))
    beside_hops = pl.col("hops") + pl.col("kind").replace_strict({k: s[2] for k, s in _KIND_STYLES.items()})
    key += mark_at_least(waits, table, beside_hops, "wait_p50", "wait_p99")
    counts.set_ylim(0, 1.05 * below.max(initial=0) or 1)
    from_zero(waits)
    return arrange(panels, PANEL_HEIGHT, key)


def hops_panels(table: pl.DataFrame, width: float, *titles: str) -> list[Axes]:
    """One for the rate, and one for each title."""
    panels, hops = new_panels(width, RATE_TITLE, *titles, across=width == WIDE), table["hops"].to_list()
    for axes in panels:
        axes.set(xlabel="hops", xlim=(min(hops, default=1) - 0.7, max(hops, default=1) + 0.7))
        axes.xaxis.set_major_locator(MaxNLocator(5, integer=True, min_n_ticks=1))
    return panels
