"""`swapchain explore`: searches random cases for a broken promise."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from swapchain.cli.options import OutOption, SetOption, out_folder
from swapchain.errors import RunFailed

if TYPE_CHECKING:
    from swapchain.explore.search import SearchResult


def explore(
    schedules: Annotated[int, typer.Option(min=1, max=10**7, help="How many cases to try.")] = 1000,
    seed: Annotated[int, typer.Option(min=0, max=2**62, help="The first case's seed.")] = 0,
    workers: Annotated[int | None, typer.Option(min=1, help="Processes. Default: one for each core.")] = None,
    keep_going: Annotated[bool, typer.Option("--keep-going", help="List every failure.")] = False,
    replay: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Judge a saved failure again. --out keeps its run.")
    ] = None,
    overrides: SetOption = None,
    out: OutOption = None,
) -> None:
    """Search random networks, clients and faults for a broken promise.

    The first failure is shrunk to a small scenario, and written to --out.
    """
    from rich.console import Console
    from rich.progress import Progress

    from swapchain.audit.pipeline.workers import default_workers
    from swapchain.explore.search import case_for_seed, search

    settings = overrides or []
    if replay:
        raise typer.Exit(_replay(replay, settings, out))
    case_for_seed(seed, settings)  # a bad override is better found here than in every worker
    console = Console(stderr=True)
    with Progress(console=console, transient=True, disable=not console.is_terminal) as bar:
        task = bar.add_task("Exploring", total=schedules)
        workers = min(workers or default_workers(2**62), schedules)
        found = search(
            range(seed, seed + schedules), workers, settings, keep_going, lambda _: bar.advance(task)
        )
    _show(found)
    if found.failures:
        _save_first_failure(found, settings, out)
    if found.broken_off:
        raise RunFailed(found.broken_off)
    if found.failures:
        raise typer.Exit(1)


def _replay(folder: Path, settings: list[str], out: Path | None) -> int:
    from swapchain.explore.case import load_case
    from swapchain.explore.trial import judge

    verdict = judge(load_case(folder, settings), out=out)
    for failure in verdict.failures:
        typer.echo(f"{failure.kind}: {failure.message}")
    typer.echo(f"{verdict.requests:,} requests delivered, {len(verdict.failures)} checks failed.")
    return int(bool(verdict.failures))


def _show(found: "SearchResult") -> None:
    from swapchain.explore.coverage import PATHS

    typer.echo(f"{'Cases':>9}  that reached")
    for path in PATHS:
        typer.echo(f"{found.reached[path] or 'none':>9}  {path}")
    typer.echo()
    for seed, failure in found.failures.items():
        typer.echo(f"Seed {seed}: {failure.kind}: {failure.message}")
    typer.echo(
        f"{found.cases:,} cases, {found.requests:,} requests delivered, {len(found.failures):,} failed."
    )


def _save_first_failure(found: "SearchResult", settings: list[str], out: Path | None) -> None:
    from swapchain.explore.case import write_case
    from swapchain.explore.search import case_for_seed
    from swapchain.explore.shrink import shrink

    seed, failure = next(iter(found.failures.items()))
    small, failure = shrink(case_for_seed(seed, settings), failure)
    scenario, steps = small.scenario, len(small.script.steps)
    folder = write_case(small, out_folder(out, scenario.name))
    size = f"{len(scenario.nodes)} nodes, {len(scenario.faults)} faults and {steps} steps of clients"
    typer.echo(f"\nSeed {seed}, shrunk to {size}:\n  {failure.kind}: {failure.message}")
    typer.echo(f"Replay it with: swapchain explore --replay {folder}")
