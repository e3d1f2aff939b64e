"""`swapchain sweep`: simulates scenarios over a grid of settings and seeds."""

import shlex
import sys
from collections.abc import Iterator
from contextlib import closing
from enum import StrEnum
from pathlib import Path
from time import monotonic
from typing import TYPE_CHECKING, Annotated

import typer

from swapchain.cli.options import SetOption, out_folder
from swapchain.cli.report import FigureFormat, cut_overheads, echo_table
from swapchain.errors import BadInput
from swapchain.files.presence import exists

if TYPE_CHECKING:
    import polars as pl

    from swapchain.sweep.grid import Grid, Words
    from swapchain.sweep.result_log import ResultLog

_SETTINGS_SHOWN = 40
_MOST_COUNTED = 100_000  # runs, of which those still to do are counted before the first starts


class TableFormat(StrEnum):
    csv = "csv"
    parquet = "parquet"


def sweep(
    scenarios: Annotated[
        list[str] | None,
        typer.Argument(
            metavar="[SCENARIO]...",
            help="One or more scenarios, each as for sim. Default: the demo.",
            show_default=False,
        ),
    ] = None,
    generate: Annotated[
        str | None,
        typer.Option(
            metavar="SHAPE",
            help="chain, grid or continental, in place of a scenario. Its options are then keys, as in "
            "--vary hops=2:10:2 --set total_km=500.",
        ),
    ] = None,
    vary: Annotated[
        list[str] | None,
        typer.Option(
            metavar="KEY=VALUES",
            help="A scenario key and its values, as in protocol.order=nested,sequential or "
            "hardware.fade_ms=20:60:10. The keys src, dst and clients put all the load between two sites. "
            "May be repeated; every combination is run.",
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
            help="What to plot. May be repeated. Default: share served, rates, waits and fidelity.",
        ),
    ] = None,
    x: Annotated[
        str | None,
        typer.Option(
            metavar="KEY",
            help="The key along x, or a figure such as fidelity. Default: the numeric key with the most values.",
        ),
    ] = None,
    figures: Annotated[FigureFormat, typer.Option(help="The format of the plot.")] = FigureFormat.svg,
) -> None:
    """Simulate and audit every combination of some keys' values, with several seeds each."""
    cut_overheads()
    from swapchain.scenario.rules import suggest
    from swapchain.sweep.axes import parse_axes
    from swapchain.sweep.grid import make_grid
    from swapchain.sweep.result_log import EARLIER, ResultLog, default_commit
    from swapchain.sweep.sources import ROUTE_KM

    given = scenarios[0] if scenarios and len(scenarios) == 1 else scenarios or None
    grid = make_grid(given, parse_axes(vary or ()), seeds, overrides or (), generate, default_commit(out))
    if x is not None and x not in (keys := [*grid.axes, *[ROUTE_KM] * bool(grid.distances)]):
        from swapchain.sweep.plot import USUAL

        if x not in USUAL:
            raise BadInput(f"--x: {x!r} is not varied{suggest(x, keys)}")
    out = out_folder(out, "sweep")
    result_log = ResultLog(out)
    _collect(grid, result_log, jobs, out)

    from swapchain.report.grades import GRADES_NOTE
    from swapchain.sweep.page import report_sweep
    from swapchain.sweep.plot import USUAL, Unplottable, plot_sweep
    from swapchain.sweep.table import (
        all_intervals,
        given_up_note,
        tabulate,
        with_context,
        with_grade,
        write_table,
    )

    results, plotted = tabulate(grid, result_log), list(dict.fromkeys(plot or USUAL))
    shown = with_context(results, plotted)
    write_table(results, out / f"results.{table}")
    typer.echo(f"Wrote {out / f'results.{table}'}")
    try:
        write_table(all_intervals(results, shown), out / "means.csv")
    except BadInput as error:
        raise BadInput(f"--plot: {error}\nThe runs are kept. {_how_to_go_on(out)}") from None
    typer.echo(f"Wrote {out / 'means.csv'}")
    try:
        plot_sweep(results, plotted, out / f"plot.{figures}", x=x)
        typer.echo(f"Wrote {out / f'plot.{figures}'}")
    except Unplottable as error:
        (out / f"plot.{figures}").unlink(missing_ok=True)  # it would show an earlier table
        typer.echo(f"No plot: {error}, and call swapchain.plot_sweep.")
    typer.echo(f"Wrote {report_sweep(results, plotted, out / 'report.html', x=x)}")
    _show(results, shown)
    if with_grade(results, ()):
        typer.echo(GRADES_NOTE)
    if EARLIER in results.columns:
        typer.echo(
            f"{results[EARLIER].sum():,} runs were made by an earlier swapchain, whose figures may differ; the column "
            f"{EARLIER} marks them. To do them again, give a new --out."
        )
    broken = [(words, seed, key) for words, seed, key in grid.visited() if not result_log.done[key]["held"]]
    if given_up := given_up_note(results):
        typer.echo(given_up)
    if not broken:
        typer.echo(
            f"{'The other four' if given_up else 'All five'} promises held in each of the {len(grid):,} runs."
        )
        return
    again = ["swapchain", "sim", *_sim_arguments(grid, *broken[0], out)]
    typer.echo(f"In {len(broken):,} runs a promise was BROKEN or unchecked. To see one: {shlex.join(again)}")
    raise typer.Exit(1)


def _sim_arguments(grid: "Grid", words: "Words", seed: int, key: str, out: Path) -> list[str]:
    """What repeats one run. A scenario that only a sweep can make is written into its folder."""
    from swapchain.scenario.write import write_scenario

    setting, folder = grid.setting(words), out / f"scenario-{key}"
    arguments = grid.sources.sim_arguments(setting)
    if arguments is None and not exists(folder):
        write_scenario(grid.sources.load(setting, seed), folder)
    return [*(arguments or [str(folder)]), "--set", f"seed={seed}"]


def _how_to_go_on(out: Path) -> str:
    return f"To go on, give the command with --out {shlex.quote(str(out))}"


def _collect(grid: "Grid", result_log: "ResultLog", jobs: int | None, out: Path) -> None:
    from swapchain.sweep.collect import collect

    todo = ""
    if grid.small and len(grid) <= _MOST_COUNTED:
        missing = {
            point.key
            for point in grid.points(result_log.earlier, result_log.done)
            if not result_log.holds(point)
        }
        todo = f", of which {len(missing):,} to do,"
    typer.echo(f"{len(grid):,} runs{todo} in {out}")
    try:
        with closing(collect(grid, result_log, jobs=jobs, meanwhile=_warm_up)) as runs:
            _show_progress(runs, len(grid))
    except KeyboardInterrupt:
        typer.echo(f"Stopped. {_how_to_go_on(out)}", err=True)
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
    from swapchain.sweep.table import interval_texts, intervals, varied

    keys, means = varied(results), intervals(results, figures[0])
    if means.height > _SETTINGS_SHOWN:
        return
    columns = [[key, *map(str, means[key])] for key in keys]
    columns += [[figure, *interval_texts(results, figure)] for figure in figures]
    typer.echo("\nMeans over seeds, with 95% confidence intervals:")
    echo_table(list(zip(*columns, strict=True)))
    typer.echo()
