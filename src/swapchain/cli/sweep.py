"""`swapchain sweep`: simulates a scenario over a grid of settings and seeds."""

import shlex
import sys
from collections.abc import Iterator
from contextlib import closing
from enum import StrEnum
from pathlib import Path
from time import monotonic
from typing import TYPE_CHECKING, Annotated

import typer

from swapchain.cli.options import ScenarioArgument, SetOption, out_folder
from swapchain.cli.report import FigureFormat, cut_overheads, echo_table

if TYPE_CHECKING:
    import polars as pl

    from swapchain.sweep.grid import Grid
    from swapchain.sweep.result_log import ResultLog

_SETTINGS_SHOWN = 40
_MOST_COUNTED = 100_000  # runs, of which those still to do are counted before the first starts


class TableFormat(StrEnum):
    csv = "csv"
    parquet = "parquet"


def sweep(
    scenario: ScenarioArgument = None,
    vary: Annotated[
        list[str] | None,
        typer.Option(
            metavar="KEY=VALUES",
            help="A scenario key and its values, as in protocol.order=nested,sequential or "
            "hardware.fade_ms=20:60:10. May be repeated; every combination is run.",
        ),
    ] = None,
    seeds: Annotated[
        int | None,
        typer.Option(metavar="N", help="Seeds for each setting, from the scenario's own up. Default: 5."),
    ] = None,
    overrides: SetOption = None,
    out: Annotated[
        Path | None,
        typer.Option(
            metavar="DIR", help="A new folder, or an earlier sweep's to go on with. Default: runs/sweep-N."
        ),
    ] = None,
    jobs: Annotated[
        int | None, typer.Option(min=1, metavar="N", help="Runs at a time. Default: all cores.")
    ] = None,
    table: Annotated[TableFormat, typer.Option(help="The format of the table.")] = TableFormat.csv,
    plot: Annotated[
        list[str] | None,
        typer.Option(
            metavar="COLUMN",
            help="What to plot. May be repeated. Default: share served, rate, p99 wait and fidelity.",
        ),
    ] = None,
    figures: Annotated[FigureFormat, typer.Option(help="The format of the plot.")] = FigureFormat.svg,
) -> None:
    """Simulate and audit every combination of some keys' values, with several seeds each."""
    cut_overheads()
    from swapchain.sweep.axes import parse_axes
    from swapchain.sweep.grid import make_grid
    from swapchain.sweep.result_log import EARLIER, ResultLog

    grid = make_grid(scenario, parse_axes(vary or ()), seeds, overrides or ())
    out = out_folder(out, "sweep")
    result_log = ResultLog(out)
    _collect(grid, result_log, jobs, out)

    from swapchain.sweep.plot import USUAL, TooManyPanels, plot_sweep
    from swapchain.sweep.table import SERVED, tabulate, write_table

    results = tabulate(grid, result_log)
    write_table(results, out / f"results.{table}")
    typer.echo(f"Wrote {out / f'results.{table}'}")
    try:
        plot_sweep(results, plot or USUAL, out / f"plot.{figures}")
        typer.echo(f"Wrote {out / f'plot.{figures}'}")
    except TooManyPanels as error:
        typer.echo(f"No plot: {error}, and call swapchain.plot_sweep.")
    _show(results, list(dict.fromkeys([SERVED, *(plot or USUAL)])))
    if EARLIER in results.columns:
        typer.echo(
            f"{results[EARLIER].sum():,} runs were made by an earlier swapchain, whose figures may differ; the column "
            f"{EARLIER} marks them. To do them again, give a new --out."
        )
    broken = [(words, seed) for words, seed, key in grid.visited() if not result_log.done[key]["held"]]
    if not broken:
        typer.echo(f"All five promises held in each of the {len(grid):,} runs.")
        return
    words, seed = broken[0]
    changes = [*(overrides or ()), *map("=".join, zip(grid.axes, words, strict=True)), f"seed={seed}"]
    again = [
        "swapchain",
        "sim",
        scenario or "demo",
        *(word for change in changes for word in ("--set", change)),
    ]
    typer.echo(f"In {len(broken):,} runs a promise was BROKEN or unchecked. To see one: {shlex.join(again)}")
    raise typer.Exit(1)


def _collect(grid: "Grid", result_log: "ResultLog", jobs: int | None, out: Path) -> None:
    from swapchain.sweep.collect import collect

    todo = ""
    if grid.checked and len(grid) <= _MOST_COUNTED:
        missing = {point.key for point in grid.points(result_log.earlier) if not result_log.holds(point)}
        todo = f", of which {len(missing):,} to do,"
    typer.echo(f"{len(grid):,} runs{todo} in {out}")
    try:
        with closing(collect(grid, result_log, jobs=jobs, meanwhile=_warm_up)) as runs:
            _show_progress(runs, len(grid))
    except KeyboardInterrupt:
        typer.echo(f"Stopped. To go on, give the same command with --out {shlex.quote(str(out))}", err=True)
        raise typer.Exit(130) from None


def _show_progress(runs: Iterator[object], total: int) -> None:
    """A bar on a terminal. A log gets a line after 5 s, and then less and less often, down to one a minute."""
    if sys.stderr.isatty():
        with typer.progressbar(runs, total, file=sys.stderr, show_pos=True) as bar:
            for _ in bar:
                pass
        return
    started, due_s = monotonic(), 5.0
    for done, _ in enumerate(runs, 1):
        if (elapsed_s := monotonic() - started) >= due_s:
            typer.echo(f"{done:,} of {total:,} runs done after {elapsed_s:,.0f} s", err=True)
            due_s = elapsed_s + min(elapsed_s, 60)


def _warm_up() -> None:
    """Loads what the table and the plot need. That takes over a second, which is free while runs go on."""
    from swapchain.sweep.plot import warm_up

    warm_up()


def _show(results: "pl.DataFrame", figures: list[str]) -> None:
    from swapchain.sweep.table import intervals, varied

    keys, means = varied(results), [intervals(results, figure) for figure in figures]
    if means[0].height > _SETTINGS_SHOWN:
        return
    columns = [[key, *map(str, means[0][key])] for key in keys]
    for figure, each in zip(figures, means, strict=True):
        columns.append([figure, *(_interval(*row) for row in each.select("mean", "low", "high").rows())])
    typer.echo("\nMeans over seeds, with 95% confidence intervals:")
    echo_table(list(zip(*columns, strict=True)))
    typer.echo()


def _interval(mean: float | None, low: float | None, high: float | None) -> str:
    if mean is None:
        return "-"
    form = ",.4f" if 0 < mean < 10 else ",.1f"
    if low is None or high is None:
        return f"{mean:{form}}"
    if f"{mean - low:{form}}" == f"{high - mean:{form}}":
        return f"{mean:{form}} ± {high - mean:{form}}"
    return f"{mean:{form}} ({low:{form}} to {high:{form}})"
