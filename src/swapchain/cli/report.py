"""`swapchain report` and `swapchain explain`: the pages for a run and for one pair."""

import atexit
import gc
import os
import shlex
import warnings
from collections.abc import Iterator
from contextlib import contextmanager
from enum import StrEnum
from itertools import islice
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from swapchain.cli.options import RunFolderArgument
from swapchain.cores import usable_cores

if TYPE_CHECKING:
    from swapchain.report.run import Run

_VOIDS_LISTED = 20


class FigureFormat(StrEnum):
    svg = "svg"
    pdf = "pdf"
    png = "png"


Open = Annotated[bool, typer.Option("--open", help="Also open it in the browser.")]


def report(
    folders: Annotated[
        list[Path],
        typer.Argument(metavar="DIR...", help="A run folder, or several to compare.", show_default=False),
    ],
    out: Annotated[
        Path | None,
        typer.Option(
            metavar="FILE",
            help="An .html file. Default: DIR/report.html, or comparison.html for several runs.",
        ),
    ] = None,
    figures: Annotated[
        FigureFormat | None,
        typer.Option(help="Also save each figure, and its numbers as CSV, in figures/ beside the page."),
    ] = None,
    browse: Open = False,
) -> None:
    """Write a run's report, or compare runs: one page that works offline."""
    cut_overheads()
    from swapchain.report.comparison import compare
    from swapchain.report.run import Run

    runs = [Run(folder) for folder in folders]
    with _plain_warnings():
        if len(runs) == 1:
            page = runs[0].report(out or folders[0] / "report.html", figures)
        else:
            page = compare(runs, out or "comparison.html", figures)
    _done(page, browse)
    summaries = [run.summary for run in runs]
    if any(any(summary.violations.values()) for summary in summaries):
        typer.echo("A promise was broken; the page says which.")
    elif any(summary.unchecked for summary in summaries):
        typer.echo("Not everything could be checked; the page says what.")
    if any(summary.node_errors for summary in summaries):
        typer.echo("A node failed with an error of its own; the page shows it.")
    if any(summary.policy_errors for summary in summaries):
        typer.echo("The scenario's own code made errors; the page shows the first.")
    raise typer.Exit(max(summary.exit_status for summary in summaries))


def explain(
    folder: RunFolderArgument,
    pair: Annotated[
        str | None,
        typer.Argument(
            metavar="[PAIR]",
            help="A pair's identity, or void, confirmed, leased or measured for one of the longest such pairs. "
            "Left out: list pairs to choose from.",
            show_default=False,
        ),
    ] = None,
    between: Annotated[
        tuple[str, str] | None, typer.Option(metavar="A B", help="Choose among these two sites' pairs.")
    ] = None,
    out: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="An .html, .svg, .pdf or .png file. Default: DIR/pair-PAIR.html."),
    ] = None,
    browse: Open = False,
) -> None:
    """Tell what became of one pair, and draw it in space and time."""
    cut_overheads()
    from swapchain.report import pair_text, select_pairs
    from swapchain.report.run import Run

    run = Run(folder)
    with _plain_warnings():
        if pair is None:
            _list(run, between)
            return
        timeline = select_pairs.timeline_of(run, select_pairs.identity(run, pair, between))

        from swapchain.report.pages import write_pair

        typer.echo(f"Pair {timeline.pair}: {pair_text.headline(timeline)}")
        typer.echo("".join(f"  {line}\n" for line in pair_text.explanation(timeline)), nl=False)
        page = write_pair(timeline, out or folder / f"pair-{timeline.pair}.html")
    _done(page, browse)


def _list(run: "Run", between: tuple[str, str] | None) -> None:
    from swapchain.report import select_pairs

    pairs = select_pairs.candidates(run, between)
    voids = select_pairs.voids(pairs)
    delivered = pairs.height - voids.height if between else run.summary.pairs_delivered
    typer.echo(run.marked("outcomes", f"Pairs: {delivered:,} delivered, {voids.height:,} void"))
    listed = list(islice(select_pairs.drawable(run, voids), _VOIDS_LISTED))
    rows = select_pairs.listing(pairs, [*listed, *select_pairs.examples(run, pairs, 0)])
    if rows:
        echo_table([select_pairs.LISTED, *rows])
    if voids.height > len(listed) == _VOIDS_LISTED:
        typer.echo(f"Those are the first {_VOIDS_LISTED} void pairs; --between A B narrows the list.")
    elif voids.height > len(listed) or (pairs.height and not rows):
        typer.echo("Pairs that no trace holds cannot be drawn, and are not listed.")
    if rows:
        typer.echo(f"To draw one: swapchain explain {shlex.quote(run.given)} {rows[0][0]}")


def cut_overheads() -> None:
    """Call before importing NumPy, Polars and Matplotlib."""
    os.environ.setdefault(
        "POLARS_MAX_THREADS", str(min(usable_cores(), 8))
    )  # each takes memory for its own rows
    gc.set_threshold(100_000)
    atexit.register(gc.freeze)  # or leaving Python would walk all those objects once more


def echo_table(rows: list[tuple[str, ...]]) -> None:
    """Never wraps a cell, so that an identity can be copied."""
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for row in rows:
        typer.echo("  ".join(map(str.ljust, row, widths)).rstrip())


@contextmanager
def _plain_warnings() -> Iterator[None]:
    """Prints each without Python's file and line."""
    with warnings.catch_warnings(record=True) as caught:
        try:
            yield
        finally:
            for text in dict.fromkeys(str(warning.message) for warning in caught):
                typer.echo(text, err=True)


def _done(file: Path, browse: bool) -> None:
    typer.echo(f"Wrote {file}")
    if browse:
        import webbrowser

        if not webbrowser.open(file.resolve().as_uri()):
            typer.echo("There is no browser here to open it in.")
