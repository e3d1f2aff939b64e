"""The report's charts: over time, and by the length of the route."""

from collections.abc import Sequence
from typing import Final

import numpy as np
import polars as pl
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import MaxNLocator

from swapchain.report.fault_intervals import FaultInterval
from swapchain.report.figures import BLUE, GREY, INK, ORANGE, PURPLE, RED
from swapchain.report.results import RunResults

MOST_FAULTS: Final = 200  # that are drawn and listed
_OUTCOMES: Final = {"delivered": BLUE, "refused": ORANGE, "expired": PURPLE, "failed": INK}
_KINDS: Final = {"keep": BLUE, "measure": ORANGE}


def percentile(column: str, percent: int) -> pl.Expr:
    """By nearest rank, as in the summary."""
    values = pl.col(column).drop_nulls().sort()
    return values.slice((values.len() * percent + 99) // 100 - 1, 1).first()


def time_edges(run: RunResults) -> np.ndarray:
    """Bins with about 25 requests each, so that a line shows the rate and not the noise."""
    return np.linspace(0, run.end_ms, int(np.clip(run.requests.height / 25, 10, 200)) + 1)


def over_time(run: RunResults, faults: Sequence[FaultInterval]) -> Figure:
    figure = Figure((11, 5.2))
    grid = {"left": 0.07, "right": 0.985, "top": 0.9, "bottom": 0.09, "hspace": 0.28}
    rates, waits = figure.subplots(2, sharex=True, gridspec_kw=grid)
    edges = time_edges(run)
    for outcome, colour in _OUTCOMES.items():
        ended = run.requests.filter(outcome=outcome)["ended_ms"].drop_nulls().to_numpy()
        if len(ended) or outcome == "delivered":
            per_second = np.histogram(ended, edges)[0] * 1000 / edges[1]
            rates.stairs(per_second, edges, color=colour, lw=1.5, label=outcome, baseline=None)
    waited = (
        run.requests.drop_nulls(["accepted_ms", "wait_ms"])
        .group_by(bin=(pl.col("submitted_ms") // edges[1]).cast(pl.Int64).clip(0, len(edges) - 2))
        .agg(p99=percentile("wait_ms", 99), median=percentile("wait_ms", 50))
    )
    for name, colour in (("median", BLUE), ("p99", ORANGE)):
        values = np.full(len(edges) - 1, np.nan)
        values[waited["bin"].to_numpy()] = waited[name].to_numpy()
        waits.stairs(values, edges, color=colour, lw=1.5, label=name, baseline=None)
    rates.set_title("Requests ended per simulated second", pad=16 if faults else 6)
    waits.set_title("Wait in ms, by time of submission")
    waits.set(xlabel="simulated ms", xlim=(0, run.end_ms))
    for axes in (rates, waits):
        _mark_time(axes, run, faults)
        axes.set_ylim(0, max(axes.get_ylim()[1], 1))
        axes.legend(loc="lower right", bbox_to_anchor=(1, 1.06 if axes is rates else 0.97), ncols=4)
    _label_faults(rates, run, faults)
    return figure


def _mark_time(axes: Axes, run: RunResults, faults: Sequence[FaultInterval]) -> None:
    start, stop = run.window_ms
    for outside in ((0, start), (stop, max(stop, run.end_ms))):
        axes.axvspan(*outside, color=GREY, alpha=0.12, lw=0)
    for interval in faults[:MOST_FAULTS]:
        axes.axvspan(interval.start_ms, min(interval.stop_ms, run.end_ms), color=RED, alpha=0.1, lw=0)
        axes.axvline(interval.start_ms, color=RED, lw=0.8)


def _label_faults(axes: Axes, run: RunResults, faults: Sequence[FaultInterval]) -> None:
    """Each with its number in the page's table of faults, as far as there is room."""
    starts = [interval.start_ms for interval in faults[:MOST_FAULTS]]
    character_ms, free_from = 0.0065 * run.end_ms, 0.0
    for number, (interval, following) in enumerate(zip(faults, [*starts[1:], run.end_ms], strict=False), 1):
        if interval.start_ms >= free_from:
            label = f"{number} {interval.kind}"
            label = label if interval.start_ms + character_ms * (len(label) + 1) <= following else str(number)
            axes.text(interval.start_ms, 1.01, label, transform=axes.get_xaxis_transform(), color=RED, size=8)
            free_from = interval.start_ms + character_ms * (len(label) + 1)


def by_hops(run: RunResults) -> Figure:
    """Over the measurement window, like the summary's `by_hops`."""
    figure = Figure((11, 3.2))
    grid = {"left": 0.07, "right": 0.985, "top": 0.9, "bottom": 0.15, "wspace": 0.24}
    counts, waits, fidelity = figure.subplots(1, 3, sharex=True, gridspec_kw=grid)
    shares = run.summary.by_hops
    hops = [int(key) for key in shares]
    keep = [share.keep_delivered for share in shares.values()]
    measure = [share.delivered - share.keep_delivered for share in shares.values()]
    counts.bar(hops, keep, 0.7, color=_KINDS["keep"], label="keep")
    counts.bar(hops, measure, 0.7, keep, color=_KINDS["measure"], label="measure")
    counts.set_ylim(0, 1.18 * max([1, *(share.delivered for share in shares.values())]))

    window = run.window_ms
    waited = run.requests.filter(pl.col("submitted_ms").is_between(*window, closed="left"))
    pairs = run.pairs.filter(pl.col("delivered_ms").is_between(*window, closed="left"))
    for kind, colour in _KINDS.items():
        _spread(waits, waited.filter(kind=kind), "wait_ms", colour)
        _spread(
            fidelity, pairs.filter((pl.col("grade") == "measured") == (kind == "measure")), "fidelity", colour
        )
    waits.set_ylim(bottom=0)
    counts.legend(ncols=2, loc="upper right", borderaxespad=0)
    counts.set_xlim(min(hops, default=1) - 0.7, max(hops, default=1) + 0.7)
    for axes, title in ((counts, "Requests delivered"), (waits, "Wait in ms"), (fidelity, "True fidelity")):
        axes.set(title=title, xlabel="hops")
        axes.xaxis.set_major_locator(MaxNLocator(12, integer=True, min_n_ticks=1))
    return figure


def _spread(axes: Axes, frame: pl.DataFrame, column: str, colour: str) -> None:
    """The median for each length, with a whisker from the 1st to the 99th percentile."""
    levels = (percentile(column, percent).alias(str(percent)) for percent in (1, 50, 99))
    table = frame.drop_nulls(["hops", column]).group_by("hops").agg(levels).sort("hops")
    hops, low, median, high = table.to_numpy().T
    beside = hops + (-0.12 if colour == _KINDS["keep"] else 0.12)
    axes.vlines(beside, low, high, color=colour, lw=1.2, alpha=0.6)
    axes.plot(beside, median, "o-", color=colour, ms=4, lw=1)
