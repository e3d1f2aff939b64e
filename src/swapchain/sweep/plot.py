"""Plots a sweep's means and confidence intervals, in panels as wide as a paper's column."""

from collections.abc import Sequence
from itertools import pairwise
from math import ceil
from pathlib import Path
from typing import Any, Final

import numpy as np
import polars as pl
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.lines import Line2D
from matplotlib.ticker import MaxNLocator, NullFormatter, PercentFormatter

from swapchain.audit.rows import Rows
from swapchain.errors import BadInput
from swapchain.figure_text import share_text
from swapchain.report.figures import inline, save, styled
from swapchain.report.grades import grade_changes
from swapchain.report.labels import LINE, POINTS, text_height, text_width, wrapped
from swapchain.report.page_writer import drawing
from swapchain.report.panels import COLUMN
from swapchain.scenario.rules import suggest
from swapchain.sweep.repeaterless import BOUNDS, KEY_PER_MODE, KEY_RATE
from swapchain.sweep.sources import ENDS, ROUTE_KM
from swapchain.sweep.table import CONFIRMED, EXPIRED, PARTIAL, SERVED, intervals, is_count, varied, with_grade

RATE: Final = "delivered_per_sim_s"
PAIR_RATE: Final = "pairs_per_sim_s"
USUAL: Final = (SERVED, RATE, PAIR_RATE, "wait_ms.mean", "wait_ms.p99", "fidelity")
MOST_ROWS: Final = 24
MOST_LINES: Final = 40  # beyond it, colours and markers repeat
WELL_SERVED: Final = 0.99
LABELS: Final = {
    SERVED: "Share of clients served",
    RATE: "Requests delivered per simulated second",
    PAIR_RATE: "Pairs delivered per simulated second",
    KEY_RATE: "Secret bits per simulated second",
    KEY_PER_MODE: "Secret bits per mode",
    EXPIRED: "Share of requests expired",
    CONFIRMED: "Share of pairs confirmed, not leased",
    "wait_ms.mean": "Mean wait (ms)",
    "wait_ms.p50": "Median wait (ms)",
    "wait_ms.p99": "p99 wait (ms)",
    "fidelity": "Mean true fidelity",
    "protocol.order": "Swap order",
    "hops": "Hops",
    "km": "Link length (km)",
    "total_km": "Total length (km)",
    ROUTE_KM: "Shortest fibre route (km)",
}
_PANEL_WIDTH: Final = COLUMN - 66  # points that the y axis's title and numbers leave
_LONGEST_NAME: Final = 100
_LOG_SPAN: Final = 50  # values that differ by this factor get a log axis
_POINTS: Final[dict[str, Any]] = {"ls": "", "elinewidth": 0.8, "capsize": 2}
_HOLLOW_POINTS: Final[dict[str, Any]] = {"ls": "", "mfc": "white", "zorder": 3}
_HOLLOW: Final = f"Hollow points: under {WELL_SERVED:.0%} of the clients were served."
_LEFT_OUT: Final = "Their wait and fidelity leave out the rest, so no line joins them."
_AT_LEAST: Final = "Arrows: the wait is at least this, since {} of the requests expired."
_GRADES: Final = "The pairs' grade changes, and confirmed pairs cost more."
_DOTTED: Final = "Lines are dotted where it does."
_PARTIAL: Final = "Some runs lost records, so their figures are partial."
_BOUND: Final = "Dashed: the repeaterless bound, -log2(1 - transmission) for each mode that a link can send."
_ZEROS: Final = "Points on the lower edge of a log axis are zero."


class Unplottable(BadInput):
    pass


def plot_sweep(
    table: pl.DataFrame,
    figures: Sequence[str] = USUAL,
    out: str | Path | None = None,
    *,
    x: str | None = None,
) -> Figure:
    """A panel for each figure, with means over seeds and 95% confidence intervals.

    Along x goes the key `x`, by default the numeric one with the most values. If `x` is a figure, its means stand
    for that key. The first other key gives the lines,
    and any further keys give rows of panels. A point is hollow where under 99% of the clients were
    served, since its figure then describes only the rest. If the pairs' grade changes, a further panel shows it.
    `out` is an .svg, .pdf or .png file.
    """
    figures = [figures] if isinstance(figures, str) else figures
    return draw_panels(table, with_grade(table, figures) if figures else (), out, x)


def draw_panels(table: pl.DataFrame, figures: Sequence[str], out: str | Path | None, x: str | None) -> Figure:
    """For just these figures."""
    if table.is_empty() or not figures:
        raise BadInput("there is nothing to plot")
    against = intervals(table, x)["mean"] if x and x in table.columns and x not in varied(table) else None
    key, others = _choose_keys(table, x if against is None else None)
    x = key if against is None else x
    line, facets = others[0] if others else None, others[1:]
    names = table[line].unique(maintain_order=True).to_list() if line else [None]
    rows = table.select(facets).unique(maintain_order=True).to_dicts() if facets else [{}]
    for count, most, things in ((len(rows), MOST_ROWS, "rows of panels"), (len(names), MOST_LINES, "lines")):
        if count > most:
            raise Unplottable(f"the plot would have {count:,} {things}; filter the table first")
    served = intervals(table, SERVED)["mean"] if SERVED in table.columns else pl.lit(1.0)
    hollow = (served < WELL_SERVED).fill_null(False)
    graded = CONFIRMED in with_grade(table, ())
    grades = intervals(table, CONFIRMED)["mean"] if graded else pl.lit(0.0)
    means = [
        intervals(table, name).with_columns(hollow=hollow, grade=grades, bound=_bound(table, name))
        for name in figures
    ]
    numeric = x is not None and table[x].dtype.is_numeric()
    levels = table[x].unique(maintain_order=True).to_list() if x else []
    place = pl.col(x) if x else pl.lit(0)
    if x and not numeric:
        place = place.replace_strict(levels, range(len(levels)))
    if against is not None:
        means, place = [each.with_columns(place=against) for each in means], pl.col("place")
        levels = against.drop_nulls().to_list() or [0]
    texts = map(str, (*figures, *varied(table), *levels, *names, *(v for row in rows for v in row.values())))
    with drawing(texts, Path(out).suffix[1:].lower() if out else None):
        figure, panels = _panels(len(rows), len(figures))
        notes = [_HOLLOW, *[_LEFT_OUT] * any(map(_of_the_served, figures))] * means[0]["hollow"].any()
        notes += _note_on_arrows(table, means) + [_GRADES + f" {_DOTTED}" * numeric] * graded
        notes += [_BOUND] * any(each["bound"].is_not_null().any() for each in means)
        notes += [_PARTIAL] * (PARTIAL in means[0].columns)
        for name, each, column in zip(figures, means, panels.T, strict=True):
            for axes, facet in zip(column, rows, strict=True):
                _y_axis(axes, name, each)
                for number, value in enumerate(names):
                    where = facet | ({line: value} if line else {})
                    beside = 0 if numeric else 0.5 * ((number + 0.5) / len(names) - 0.5)
                    points = (each.filter(**where) if where else each).with_columns(place=place + beside)
                    _draw(axes, points, _look(number), _of_the_served(name), numeric)
                    _draw_bound(axes, points, "0.3" if _is_shared(each, place) else f"C{number}", numeric)
                title = ", ".join(f"{each} = {_text(value)}" for each, value in facet.items())
                axes.set_title(wrapped(title, _PANEL_WIDTH), size=POINTS)
            if column[0].get_yscale() == "log" and (each["mean"] == 0).any() and _ZEROS not in notes:
                notes.append(_ZEROS)
        for axes in figure.axes[-1 if len(rows) == 1 else -len(figures) :]:
            axes.set_xlabel(LABELS.get(x or "", x or ""))
            (_numbers_along_x if numeric else _names_along_x)(axes, levels)
        _add_key(figure, line, names, notes)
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


def _bound(table: pl.DataFrame, figure: str) -> pl.Series | pl.Expr:
    """Each setting's repeaterless bound, if the figure has one."""
    column = BOUNDS.get(figure, "")
    return intervals(table, column)["mean"] if column in table.columns else pl.lit(None, pl.Float64)


def _is_shared(means: pl.DataFrame, place: pl.Expr) -> bool:
    """Whether all lines have the same bound."""
    bounds = means.group_by(place=place).agg(spread=pl.col("bound").max() / pl.col("bound").min())
    return bool((bounds["spread"].fill_nan(1) < 1.01).all())


def _draw_bound(axes: Axes, means: pl.DataFrame, colour: str, joined: bool) -> None:
    """Where there is no line to draw, each value gets a dash of its own."""
    known = means.drop_nulls("bound").sort("place")
    if known.height:
        look: dict[str, Any] = (
            {"ls": "--"} if joined and known.height > 1 else {"ls": "", "marker": "_", "ms": 10}
        )
        axes.plot(known["place"], known["bound"], color=colour, lw=0.9, zorder=1, label="_bound", **look)


def _choose_keys(table: pl.DataFrame, x: str | None) -> tuple[str | None, list[str]]:
    """The key along x, and the others that differ. A route's length and its two ends count as one."""
    keys = [key for key in varied(table) if table[key].n_unique() > 1] or varied(table)[-1:]
    if x is None and ROUTE_KM in keys:
        x = ROUTE_KM
    elif x is None:
        x = max(
            reversed(keys), key=lambda k: (table[k].dtype.is_numeric(), table[k].n_unique()), default=None
        )
    elif x not in varied(table):
        raise BadInput(f"x: {x!r} is not varied{suggest(x, varied(table))}")
    return x, [key for key in keys if key not in (x, *(ENDS if x == ROUTE_KM else [ROUTE_KM]))]


def _panels(rows: int, figures: int) -> tuple[Figure, Any]:
    """Axes by row and figure. They stand in one column, unless there are several of both."""
    down, across = (figures, 1) if rows == 1 else (rows, figures)
    height = 0.45 + down * (1.9 if down == 1 or rows > 1 else 1.5)
    figure = Figure((COLUMN / 72 * across, height), layout="constrained")
    panels = figure.subplots(down, across, sharex=True, sharey="col" if rows > 1 else False, squeeze=False)
    return figure, panels.reshape(rows, figures)


def _y_axis(axes: Axes, name: str, means: pl.DataFrame) -> None:
    axes.set_ylabel(wrapped(LABELS.get(name, name), 100))
    values = pl.concat([means["mean"], means["bound"]]).drop_nulls().to_numpy()
    positive = values[values > 0]
    if name in (SERVED, CONFIRMED):
        axes.set_ylim(-0.05, 1.05)
        axes.yaxis.set_major_formatter(PercentFormatter(1))
    elif len(positive) and values.min() >= 0 and positive.max() >= _LOG_SPAN * positive.min():
        floor = float(positive.min()) / 4
        axes.set(yscale="log", ylim=(floor, 1.5 * np.nanmax([positive.max(), *means["high"].to_numpy()])))
        axes.yaxis.set_major_formatter("{x:,g}")
        axes.yaxis.set_minor_formatter(NullFormatter())
    else:
        axes.locator_params("y", nbins=6, steps=[1, 2, 5, 10])
        if name in (RATE, PAIR_RATE):
            axes.update_datalim([(0, 0)], updatex=False)


def _numbers_along_x(axes: Axes, levels: list[Any]) -> None:
    if min(levels) > 0 and max(levels) >= _LOG_SPAN * min(levels) and np.median(levels) < max(levels) / 4:
        axes.set_xscale("log")
        axes.xaxis.set_major_formatter("{x:,g}")
    else:
        whole = all(isinstance(level, int) for level in levels)
        axes.xaxis.set_major_locator(MaxNLocator(6, steps=[1, 2, 5, 10], integer=whole, min_n_ticks=1))


def _names_along_x(axes: Axes, levels: list[Any]) -> None:
    """Names that would touch stand upright, and the figure grows by their length."""
    step = ceil(len(levels) / 16) or 1
    labels = [_text(level) for level in levels[::step]]
    room = _PANEL_WIDTH / max(len(labels), 1)
    upright = any(text_width(label) > room - POINTS for label in labels)
    if upright:
        labels = [_wrapped_into(label, room) for label in labels]
    axes.set_xticks(range(0, len(levels), step), labels, rotation=90 * upright)
    axes.set_xlim(-0.5, max(len(levels), 1) - 0.5)
    if upright and (figure := axes.get_figure(root=True)) and axes is figure.axes[-1]:
        figure.set_figheight(figure.get_figheight() + max(map(text_width, labels)) / 72)


def _wrapped_into(text: str, height: float) -> str:
    """As narrow as that height allows, down to 80 points."""
    tries = (wrapped(text, width) for width in range(80, 400, 20))
    return next((lines for lines in tries if text_height(lines) <= height - 2), text)


def _draw(axes: Axes, means: pl.DataFrame, look: dict[str, Any], of_the_served: bool, joined: bool) -> None:
    """One line's points. `means` has their `place` along x."""
    columns = ("place", "mean", "low", "high", "hollow")
    places, mean, low, high, hollow = (means.sort("place")[column].to_numpy() for column in columns)
    zero = (mean == 0) & (axes.get_yscale() == "log")
    if zero.any():
        mean = np.where(zero, np.nan, mean)
        edge = axes.get_xaxis_transform()
        axes.plot(places[zero], [0] * zero.sum(), transform=edge, clip_on=False, **look | _HOLLOW_POINTS)
    at_least = means.sort("place")["at_least"].to_numpy() if "at_least" in means.columns else zero & False
    axes.errorbar(
        places, mean, np.where(at_least, np.nan, np.abs([mean - low, high - mean])), **look, **_POINTS
    )
    for point in zip(places[at_least], mean[at_least], strict=True):
        arrow = {"arrowstyle": "<-", "color": look["color"], "lw": 0.8, "shrinkA": 0, "shrinkB": 0}
        axes.annotate("", point, (0, 10), textcoords="offset points", arrowprops=arrow)
    if joined:  # a line between points of different clients would show a trend that no client sees
        _join(
            axes,
            places,
            np.where(hollow & of_the_served, np.nan, mean),
            means.sort("place")["grade"],
            look["color"],
        )
    if hollow.any():
        axes.plot(places[hollow], mean[hollow], **look | _HOLLOW_POINTS)


def _join(axes: Axes, places: Rows, means: Rows, grades: pl.Series, colour: str) -> None:
    """With a line that is dotted where the grade changes."""
    steps = [at for at, two in enumerate(pairwise(grades), 1) if grade_changes(two)]
    axes.plot(
        *(np.insert(each.astype(float), steps, np.nan) for each in (places, means)), color=colour, lw=1.1
    )
    for at in steps:
        axes.plot(places[at - 1 : at + 1], means[at - 1 : at + 1], color=colour, lw=1.1, ls=":")


def _note_on_arrows(table: pl.DataFrame, means: list[pl.DataFrame]) -> list[str]:
    flags = [each["at_least"] for each in means if "at_least" in each.columns]
    if not any(flag.any() for flag in flags):
        return []
    shares = intervals(table, EXPIRED)["mean"].to_list() if EXPIRED in table.columns else []
    ends = dict.fromkeys(share_text(end(filter(None, shares))) for end in (min, max) if any(shares))
    return [_AT_LEAST.format(" to ".join(ends) or "some")]


def _of_the_served(figure: str) -> bool:
    return ("wait" in figure or "fidelity" in figure) and not is_count(figure)


def _look(number: int) -> dict[str, Any]:
    """Markers differ too, for print in grey. The first is the largest, so that it shows behind an equal point."""
    return {"color": f"C{number}", "marker": "osD^v"[number % 5], "ms": 3.2 if number else 5}


def _add_key(figure: Figure, line: str | None, names: list[Any], notes: list[str]) -> None:
    """The key goes above the panels and the notes below. The figure grows by what they take."""
    width, height = 72 * figure.get_figwidth() - POINTS, 0.0
    if line:
        sample = 3.5 * POINTS  # with the gaps around it
        labels = [wrapped(_text(name), width - sample) for name in names]
        across = min(max(int(width / (max(map(text_width, labels)) + sample)), 1), len(labels))
        handles = [Line2D([], [], lw=1.1, **_look(at)) for at in range(len(labels))]
        spacing: dict[str, Any] = {
            "handlelength": 1.4,
            "handletextpad": 0.6,
            "columnspacing": 1,
            "borderpad": 0,
        }
        title = LABELS.get(line, line)
        key = figure.legend(
            handles, [""] * len(labels), loc="outside upper center", ncols=across, title=title, **spacing
        )
        for text, label in zip(key.get_texts(), labels, strict=True):
            text.set_text(label)  # given at once, one that starts with an underscore would be left out
        height += LINE + ceil(len(labels) / across) * (max(map(text_height, labels)) + 2)
    if notes:
        note = "\n".join(wrapped(each, width) for each in notes)
        figure.supxlabel(note, x=0.01, ha="left", size=POINTS)
        height += text_height(note)
    figure.set_figheight(figure.get_figheight() + height / 72)


def _text(value: object) -> str:
    """A very long one loses its middle, because paths often differ only at the end."""
    text = str(value).removesuffix(".0") if isinstance(value, float) else str(value)
    half = _LONGEST_NAME // 2
    return text if len(text) <= _LONGEST_NAME else f"{text[:half]}…{text[-half:]}"
