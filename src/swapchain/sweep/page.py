"""A sweep's page: its plots, its means, and what the error bars mean."""

from collections.abc import Sequence
from pathlib import Path
from typing import Final

import polars as pl

from swapchain.report.grades import GRADES_NOTE
from swapchain.report.notebook import Written
from swapchain.report.page_writer import PageWriter, drawing, embedded
from swapchain.sweep.plot import LABELS, USUAL, Unplottable, draw_panels
from swapchain.sweep.result_log import EARLIER
from swapchain.sweep.table import (
    all_intervals,
    given_up_note,
    interval_texts,
    seed_counts,
    varied,
    with_context,
    with_grade,
)

_MOST_LISTED: Final = 500  # settings


def report_sweep(
    table: pl.DataFrame,
    figures: Sequence[str] = USUAL,
    out: str | Path = "sweep.html",
    *,
    x: str | None = None,
) -> Path:
    """Writes one page for a sweep's table, and returns its path. `figures` and `x` are as for `plot_sweep`."""
    page, keys = PageWriter(Path(out)), varied(table)
    figures = with_grade(table, [figures] if isinstance(figures, str) else figures)
    shown, plots, no_plot = with_context(table, figures), {}, ""
    try:
        for name in figures:
            figure = draw_panels(table, [name], None, x)
            with drawing((), None):
                plots[LABELS.get(name, name)] = embedded(figure, name)
    except Unplottable as error:
        no_plot = str(error)
    means = all_intervals(table, shown)
    settings = zip(*(map(str, means[key]) for key in keys), strict=True) if keys else [()]
    texts = (interval_texts(table, name)[:_MOST_LISTED] for name in shown)
    counts = {*seed_counts(table), *(n for name in shown for n in means[f"{name}.n"] if n)}
    written = page.write(
        "sweep.html",
        keys=keys,
        runs=table.height,
        settings=means.height,
        seeds=(min(counts), max(counts)),
        not_held=(~table["held"]).sum(),
        given_up=given_up_note(table),
        earlier=table[EARLIER].sum() if EARLIER in table.columns else 0,
        grades_note=GRADES_NOTE * bool(with_grade(table, ())),
        plots=plots,
        no_plot=no_plot,
        titles=[LABELS.get(name, name) for name in shown],
        rows=list(zip(settings, zip(*texts, strict=True), strict=False)),
        means=page.csv("means", means),
    )
    return Written.at(written)
