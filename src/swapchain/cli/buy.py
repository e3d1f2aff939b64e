"""`swapchain buy`: finds the fewest added memories that serve the load at a stated wait."""

from math import inf
from pathlib import Path
from typing import Annotated, Final

import typer

from swapchain.cli.options import ScenarioArgument, SetOption

_SHOWN: Final = 12


def buy(
    source: ScenarioArgument = None,
    *,
    wait_ms: Annotated[
        float, typer.Option(metavar="MS", help="The longest wait for a request.", show_default=False)
    ],
    out: Annotated[
        Path,
        typer.Option(
            metavar="DIR",
            help="A new or empty folder for the scenario with the purchase.",
            show_default=False,
        ),
    ],
    percentile: Annotated[
        float, typer.Option(metavar="P", help="The percentage of requests that must be delivered within it.")
    ] = 99,
    effort: Annotated[float, typer.Option(metavar="X", help="Scales the work that the search may do.")] = 1,
    overrides: SetOption = None,
) -> None:
    """Find the fewest added memories that serve the load at a stated wait, and check them by a run."""
    from swapchain.cli.console import plain_console
    from swapchain.cli.plan_text import columns
    from swapchain.purchase import result
    from swapchain.purchase.trials import Trial
    from swapchain.report.grades import GRADES_NOTE, grade_changes, grade_text

    shares: list[float | None] = []

    def wait(ms: float, share: float | None) -> str:
        text = f"p{percentile:g} wait {ms:,.1f} ms" if ms < inf else "too many requests not delivered"
        return text if share is None else f"{text}, pairs {grade_text(share)}"

    def show(trial: Trial) -> None:
        what = "Checked" if trial.is_check else "Tried"
        shares.append(trial.confirmed_share)
        typer.echo(
            f"{what:<7} {trial.added:>9,} more: {wait(trial.wait_ms, trial.confirmed_share)}", err=True
        )

    try:
        found = result.buy(
            source,
            overrides or (),
            wait_ms=wait_ms,
            percentile=percentile,
            effort=effort,
            out=out,
            on_trial=show,
        )
    finally:  # it may be why no purchase was found
        if grade_changes(shares):
            typer.echo(GRADES_NOTE, err=True)
    console, count = plain_console(soft_wrap=True), len(found.nodes)
    if found.added:
        memories = f"{found.added:,} memor{'ies' if found.added > 1 else 'y'}"
        console.print(f"Buy {memories}, for {count:,} node{'s' * (count > 1)}\n", style="bold")
        table = columns("Node", "Role", "Has", "Add", "Then")
        for name, role, *numbers in found.nodes.head(_SHOWN).rows():
            table.add_row(name, "site" if role == "endpoint" else role, *(f"{n:,}" for n in numbers))
        console.print(table)
        if count > _SHOWN:
            console.print(f"and {count - _SHOWN:,} more, which {out / 'nodes.csv'} has")
        console.print(f"\nBefore  {wait(found.wait_before_ms, found.confirmed_share_before)}")
    else:
        console.print("Buy nothing: the memories that there are meet the wait\n", style="bold")
    checked = wait(found.wait_ms, found.confirmed_share)
    console.print(f"Check   {checked}, over {found.requests:,} requests of the whole scenario, audited")
    if not found.holds:
        console.print(
            "Margin  none: another seed may miss the wait, also with the larger purchases that were tried"
        )
    more = ". A higher --effort may find a smaller purchase." if found.exhausted else ""
    console.print(f"Search  {found.runs:,} runs{more}")
    console.print(f"\nWrote {out}. To repeat the check: swapchain sim {out}")
