"""The page that sets two or more runs side by side."""

import os
from collections.abc import Callable, Sequence
from functools import partial
from itertools import count, cycle, product
from pathlib import Path
from typing import Any, Final, NamedTuple

import polars as pl
from matplotlib.figure import Figure
from matplotlib.lines import Line2D
from matplotlib.markers import CARETRIGHTBASE, CARETUPBASE

from swapchain.errors import BadInput
from swapchain.figure_text import share_text
from swapchain.report import charts
from swapchain.report.chart_tables import hops_table, time_table, waits_table
from swapchain.report.differences import differences
from swapchain.report.figures import BLUE, GREEN, GREY, INK, ORANGE, PURPLE, RED, SKY
from swapchain.report.frames import OUTCOME_NAMES
from swapchain.report.grades import GRADES_NOTE, confirmed_share, grade_changes, grade_text
from swapchain.report.netmap import busiest
from swapchain.report.notebook import Written
from swapchain.report.page_writer import PageWriter, drawing
from swapchain.report.panels import Key, arrange, new_panels
from swapchain.report.results import RunResults
from swapchain.report.worst_served import worst_pair

_COLOURS: Final = (
    BLUE,
    ORANGE,
    GREEN,
    PURPLE,
    INK,
    SKY,
    RED,
    "#999933",
    "#882255",
    "#332288",
    GREY,
    "#8c510a",
)
_DASHES: Final = ("solid", "dashed", "dotted")  # Matplotlib and CSS have the same names
_MARKERS: Final = "osDvPX"
_MOST_IN_KEY: Final = 2  # settings; with more, a key names the folders


class Series(NamedTuple):
    """How one run is drawn."""

    label: str
    colour: str
    dashes: str
    marker: str


def compare(
    runs: Sequence[RunResults | str | Path], out: str | Path = "comparison.html", figures: str | None = None
) -> Path:
    """Writes one page for these runs or run folders, with the settings that differ at the top.

    With `figures`, which is svg, pdf or png, each chart and its CSV file also go into figures/ beside the page.
    """
    if isinstance(runs, str | Path | RunResults) or len(runs) < 2:
        raise BadInput("a comparison needs a list of two or more runs")
    page = PageWriter(Path(out), figures)
    results = [run if isinstance(run, RunResults) else RunResults(run) for run in runs]
    differing, folders = differences(results), _folder_names(results)
    labels, shares = _labels(differing, folders), [confirmed_share(run.summary) for run in results]
    grades = [
        run.marked("confirmed_share", grade_text(share)) for run, share in zip(results, shares, strict=True)
    ]
    if grade_changes(shares):
        labels = [
            label if share is None else f"{label} ({grade})"
            for label, share, grade in zip(labels, shares, grades, strict=True)
        ]
    unserved = [_unserved(run) for run in results]
    labels = [f"{label} ({text})" if text else label for label, text in zip(labels, unserved, strict=True)]
    styles = zip(labels, cycle(product(_DASHES, _COLOURS)), cycle(_MARKERS))
    series = [Series(label, colour, dashes, marker) for label, (dashes, colour), marker in styles]

    def of_each(table_of: Callable[[RunResults], pl.DataFrame]) -> pl.DataFrame:
        return pl.concat(
            table_of(run).select(pl.lit(number).alias("run"), pl.lit(folder).alias("folder"), pl.all())
            for number, (run, folder) in enumerate(zip(results, folders, strict=True), 1)
        )

    tables = {
        "waits": (of_each(waits_table), _waits),
        "time": (of_each(time_table), _over_time),
        "hops": (of_each(partial(hops_table, by_kind=False)).drop("kind"), _by_hops),
    }
    with drawing([each.label for each in series], figures):
        drawn = {}
        for name, (table, draw) in tables.items():
            keyed = [
                each._replace(label=run.marked(name, each.label))
                for run, each in zip(results, series, strict=True)
            ]
            drawn[name] = page.chart(name, table, partial(draw, table, keyed))
    written = page.write(
        "comparison.html",
        runs=results,
        run_titles=[f"{number}: {folder}" for number, folder in enumerate(folders, 1)],
        series=series,
        differences=differing,
        grades=grades,
        grades_note=GRADES_NOTE * grade_changes(shares),
        charts=drawn,
        busiest=busiest,
        worst_pair=worst_pair,
        unserved=unserved,
        figures=page.csv("figures", of_each(_figures)),
    )
    return Written.at(written)


def _unserved(run: RunResults) -> str:
    """Whom its waits and fidelities leave out. Demand that is a rate or a trace has no clients that could starve."""
    if starved := run.summary.starved_clients:
        clients = sum(row.clients for row in run.scenario.demand)
        return f"{run.marked('starved_clients', f'{starved:,}')} of {clients:,} clients got nothing"
    asked, refused = pl.col("count").filter("inside"), pl.col("outcome") == OUTCOME_NAMES.index("refused")
    if share := run.tally.select((asked * refused.filter("inside")).sum() / asked.sum()).fill_nan(0).item():
        return f"{run.marked('waits', share_text(share))} of requests were refused"
    return ""


def _folder_names(runs: Sequence[RunResults]) -> list[str]:
    """As much of each path as tells it from the others. A temporary folder goes by its scenario's name."""
    paths = [Path(os.path.normpath(run.path)) for run in runs]

    def tail(path: Path) -> str:
        others = [other.parts for other in paths if other != path]
        length = next(n for n in count(1) if all(parts[-n:] != path.parts[-n:] for parts in others))
        return str(Path(*path.parts[-length:]))

    return [run.scenario.name if run.temporary else tail(path) for run, path in zip(runs, paths, strict=True)]


def _labels(differing: dict[str, list[str]], folders: Sequence[str]) -> list[str]:
    """For a key, which has to make sense in a paper without the page."""
    if 0 < len(differing) <= _MOST_IN_KEY and all(
        len(text) <= 30 for texts in differing.values() for text in texts
    ):
        folders = [
            ", ".join(f"{key} = {texts[at]}" for key, texts in differing.items())
            for at in range(len(folders))
        ]
    return [f"{number}: {label}" for number, label in enumerate(folders, 1)]


def _figures(run: RunResults) -> pl.DataFrame:
    summary = run.summary
    counts = (
        "submitted",
        "delivered",
        "refused",
        "expired",
        "failed",
        "unsettled",
        "starved_clients",
        "unsubmitted",
        "pairs_confirmed",
        "pairs_leased",
        "pairs_void",
        "pairs_one_sided",
        "uses_without_result",
    )
    rates = {
        "delivered_per_sim_s": summary.delivered_per_sim_s,
        "pairs_per_sim_s": summary.pairs_per_sim_s,
        "secret_bits_per_sim_s": summary.secret_bits_per_sim_s,
        "expired_share": summary.expired_share,
        "wait_mean_ms": summary.wait_ms.mean,
        "wait_p50_ms": summary.wait_ms.p50,
        "wait_p99_ms": summary.wait_ms.p99,
        "fidelity": run.fidelity,
        "confirmed_share": confirmed_share(summary),
    }
    row: dict[str, object] = {"held": run.held, "first_promise_given_up": summary.first_promise_given_up}
    row |= {name: getattr(summary, name) for name in counts} | rates
    row |= {f"wait_{name}_at_least": getattr(summary.wait_at_least, name) for name in ("mean", "p50", "p99")}
    row["partial"] = bool(run.lacks(*counts, "wait_ms", "fidelity"))
    types = dict.fromkeys(counts, pl.Int64()) | dict.fromkeys(rates, pl.Float64())
    return pl.DataFrame([row], schema_overrides=types)


def _key(series: Sequence[Series], markers: bool = False) -> Key:
    return [
        (Line2D([], [], color=each.colour, ls=each.dashes, marker=each.marker * markers, ms=3.5), each.label)
        for each in series
    ]


def _arrowhead(at_least: pl.Series, marker: Any) -> Key:
    """Each run's have its own colour."""
    return [(Line2D([], [], ls="", marker=marker, ms=4, color=GREY), charts.AT_LEAST)] * at_least.any()


def _waits(table: pl.DataFrame, series: Sequence[Series], width: float) -> Figure:
    (axes,) = new_panels(width, "requests that waited less")
    for number, each in enumerate(series, 1):
        rows = table.filter(run=number)
        axes.plot(rows["wait_ms"], rows["percent"], color=each.colour, ls=each.dashes, lw=1.2)
        cut_short = rows.filter("at_least").gather_every(10)  # all later waits are such too
        axes.plot(*cut_short["wait_ms", "percent"], ls="", marker=CARETRIGHTBASE, ms=4, color=each.colour)
    axes.set(xlabel="wait, ms", xlim=(0, max(axes.get_xlim()[1], 1)), ylim=(0, 102))
    axes.set_yticks(range(0, 101, 25))
    axes.yaxis.set_major_formatter("{x:g}%")
    key = [*_key(series), *_arrowhead(table["at_least"], CARETRIGHTBASE)]
    return arrange([axes], 1.3 * charts.PANEL_HEIGHT, key)


def _over_time(table: pl.DataFrame, series: Sequence[Series], width: float) -> Figure:
    panels = charts.time_panels(width, charts.RATE_TITLE, "p99 wait, ms")
    for axes, column in zip(panels, ("delivered_per_sim_s", "wait_p99_ms"), strict=True):
        for number, each in enumerate(series, 1):
            charts.steps(axes, table.filter(run=number), column, each.colour, each.dashes)
        axes.set(xlim=(0, table["to_ms"].max()))
        charts.from_zero(axes)
    for number, each in enumerate(series, 1):
        charts.mark_at_least(
            panels[1], table.filter(run=number), charts.MIDDLE, "wait_p99", colour=each.colour
        )
    marks = _arrowhead(table["wait_p99_at_least"], CARETUPBASE)
    return arrange(panels, charts.PANEL_HEIGHT, [*_key(series), *marks])


def _by_hops(table: pl.DataFrame, series: Sequence[Series], width: float) -> Figure:
    panels = charts.hops_panels(table, width, "median wait, ms", "median true fidelity")
    for axes, column in zip(panels, ("delivered_per_sim_s", "wait_p50_ms", "fidelity_p50"), strict=True):
        for number, each in enumerate(series, 1):
            hops, values = table.filter(run=number).select("hops", column).to_numpy().T
            axes.plot(hops, values, color=each.colour, ls=each.dashes, marker=each.marker, ms=3.5, lw=1)
    charts.from_zero(panels[0])
    charts.from_zero(panels[1])
    for number, each in enumerate(series, 1):
        charts.mark_at_least(
            panels[1], table.filter(run=number), pl.col("hops"), "wait_p50", colour=each.colour
        )
    key = [*_key(series, markers=True), *_arrowhead(table["wait_p50_at_least"], CARETUPBASE)]
    return arrange(panels, charts.PANEL_HEIGHT, key)
