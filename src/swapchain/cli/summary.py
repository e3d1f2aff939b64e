"""How every command that ends a run audits it and tells the user the result."""

import os
import shlex
from collections.abc import Iterator
from typing import Final

import typer
from rich.console import Console
from rich.table import Table
from rich.text import Text

from swapchain.audit.check import audit
from swapchain.audit.findings import Heading
from swapchain.audit.first_promise import given_up_text
from swapchain.audit.missing import incomplete_note, lacking
from swapchain.audit.saved import conclude
from swapchain.audit.summary import Summary, write_summary
from swapchain.checkpoints.folder import Checkpoints, is_finished
from swapchain.cli.console import plain_console
from swapchain.compiled import HOW_TO_COMPILE
from swapchain.figure_text import ms_text, number_text, rate_text, share_text
from swapchain.formats.folder import RunFolder
from swapchain.plugins.mistakes import describe_mistakes

_PROMISES: Final[dict[Heading, str]] = {
    "use": "No pair is used that its other end lacks",
    "memory": "A memory has one owner; no identity is reused",
    "outcome": "An accepted request has one outcome, at both ends",
    "order": "Both ends see deliveries in the same order",
    "dropped": "No request is dropped silently",
    "physics": "Every act and claim agrees with ground truth",
}
# For each line of figures, the keys of the summary that it shows.
_SHOWS: Final = {
    "Requests": ("submitted", "unsettled"),
    "Unasked": ("unsubmitted",),
    "Reasons": ("reasons",),
    "Pairs": ("pairs_delivered", "pairs_void"),
    "One-sided": ("pairs_one_sided",),
    "Unheard": ("uses_without_result",),
    "Rate": ("delivered_per_sim_s", "pairs_per_sim_s"),
    "Key": ("secret_bits_per_sim_s",),
    "Wait": ("wait_ms",),
    "Clients": ("starved_clients",),
    "Faults": ("faults_fired", "peak_stranded_endpoints"),
}
_UNCHECKED_SHOWN: Final = 10
_ERRORS_SHOWN: Final = 3


def finish(folder: RunFolder, started: float | None) -> int:
    """Audit, write summary.json, print the summary and return the exit status.

    `started` is `time.monotonic()` at the start of the command that made the run, or None for a later audit.
    """
    summary = audit(folder) if started is None else conclude(folder)
    saved = started is not None or os.access(folder.path, os.W_OK)
    if saved:
        write_summary(folder, summary, started)
    console = plain_console()
    show(summary, console)
    if saved:
        console.print(f"Every figure is in {folder.path / 'summary.json'}", style="dim", soft_wrap=True)
    return summary.exit_status


def show(summary: Summary, console: Console) -> None:
    _verdict(summary, console)
    console.print()
    for label, figures in _figures(summary):
        mark = " (partial)" if lacking(summary.missing, *_SHOWS.get(label, ())) else ""
        console.print(Text.assemble((f"{label:<9} ", "bold"), figures, (mark, "yellow")), soft_wrap=True)
    if summary.by_hops:
        console.print()
        if "by_hops" in summary.partial:
            console.print("By length of route, as far as the records show it (partial)", style="yellow")
        console.print(_lengths(summary))
    console.print()
    for reason, note in summary.refusal_notes.items():
        console.print(Text.assemble((f"Refused as {reason}: ", "yellow"), note), soft_wrap=True)
    if summary.audited_live_until_ms is not None:
        dropped = f"Traces up to {summary.audited_live_until_ms:,.0f} ms were audited during the run"
        console.print(f"{dropped}, and dropped. --keep-traces keeps them.", soft_wrap=True)
    errors = summary.node_errors or []
    for text in errors[:_ERRORS_SHOWN]:
        console.print(text, style="red", soft_wrap=True)
    if len(errors) > _ERRORS_SHOWN:
        console.print(f"... and {len(errors) - _ERRORS_SHOWN:,} more nodes' errors, in summary.json")
    if summary.policy_errors:
        mistakes = describe_mistakes(summary.policy_errors, summary.first_policy_error)
        console.print(f"The run FAILED, so do not use its figures: {mistakes}", style="red", soft_wrap=True)
    if summary.earlier_policy_errors:
        earlier = f"Mistakes of your own code before an earlier `down`: {summary.earlier_policy_errors:,}."
        console.print(f"{earlier} The figures include that time.", style="yellow", soft_wrap=True)
    if summary.compiled is False:
        console.print(
            f"This run was not compiled, and so slow. To mend that, {HOW_TO_COMPILE}.",
            style="yellow",
            soft_wrap=True,
        )
    if summary.missing:
        console.print(incomplete_note(summary.missing), style="yellow", soft_wrap=True)
    if summary.interrupted:
        text = "The run is not over, or was stopped before it had drained; open requests count as unsettled."
        console.print(text, soft_wrap=True)
    if not summary.rates_trusted and summary.delivered_per_sim_s is not None:
        console.print(
            f"Do not trust the rates and waits: {summary.real_faults:,} crashes, stops or silences of machines were "
            f"not injected, and {summary.late_share:.1%} of messages were handled late. "
            "The verdict on the promises stands.",
            style="bold yellow",
        )


def _verdict(summary: Summary, console: Console) -> None:
    if any(summary.violations.values()):
        headline = ("a promise was BROKEN", "bold red")
    elif summary.unchecked:
        headline = ("no violation found, but not everything could be checked", "bold yellow")
    elif summary.first_promise_given_up:
        headline = (given_up_text(summary.uses_without_result), "bold yellow")
    else:
        headline = ("all five promises held", "bold green")
    console.print(
        Text.assemble((f"{summary.scenario} ({summary.engine}): ", "bold"), headline), soft_wrap=True
    )
    for heading, promise in _PROMISES.items():
        count = summary.violations[heading]
        held = ("held where checked", "yellow") if summary.unchecked else ("held", "green")
        if heading == "use" and summary.first_promise_given_up:
            held = ("given up", "yellow")
        verdict = (f"BROKEN {count:,} time{'s' * (count > 1)}", "bold red") if count else held
        console.print(Text.assemble(f"  {heading:<8} {promise:<50}", verdict), soft_wrap=True)
        for text in summary.findings.get(heading, []):
            console.print(f"    {text}", style="red", soft_wrap=True)
    for text in summary.unchecked[:_UNCHECKED_SHOWN]:
        console.print(Text.assemble(("  Unchecked: ", "yellow"), text), soft_wrap=True)
    if len(summary.unchecked) > _UNCHECKED_SHOWN:
        console.print(f"  ... and {len(summary.unchecked) - _UNCHECKED_SHOWN:,} more, in summary.json")


def _counts(**counts: int) -> str:
    """The first count, and each of the others that is not zero."""
    shown = [f"{n:,} {name}" for i, (name, n) in enumerate(counts.items()) if n or not i]
    return ", ".join(shown)


def _figures(s: Summary) -> Iterator[tuple[str, str]]:
    outcomes = _counts(delivered=s.delivered, expired=s.expired, failed=s.failed, unsettled=s.unsettled)
    yield "Requests", f"{_counts(submitted=s.submitted, refused=s.refused)}; {outcomes}"
    if s.unsubmitted:
        yield "Unasked", f"{s.unsubmitted:,} requests were due in the window at sites that stayed down"
    if s.reasons:
        yield "Reasons", _counts(**s.reasons)
    measured = s.pairs_delivered - s.pairs_confirmed - s.pairs_leased
    grades = {"confirmed": s.pairs_confirmed, "leased": s.pairs_leased, "measured": measured}
    yield (
        "Pairs",
        _counts(delivered=s.pairs_delivered, **grades) + (f"; {s.pairs_void:,} void" if s.pairs_void else ""),
    )
    if s.pairs_one_sided:
        yield "One-sided", f"{s.pairs_one_sided:,} opened at one end only, and did not count"
    if s.uses_without_result or s.first_promise_given_up:
        yield "Unheard", f"{s.uses_without_result:,} leased pairs were used whose result missed the other end"
    pair_rate = f"{rate_text(s.pairs_per_sim_s)} pairs per simulated second"
    if s.delivered_per_sim_s is None:
        yield "Rate", "none: the run ended before its warm-up did, so the measuring window never began"
    elif (
        s.speed is None or s.delivered_per_wall_s is None
    ):  # no engine has lived to say how fast the window went
        yield "Rate", f"{rate_text(s.delivered_per_sim_s)} delivered per simulated second; {pair_rate}"
    else:
        rates = f"{rate_text(s.delivered_per_wall_s)} delivered per wall second"
        yield "Rate", f"{rates}, {rate_text(s.delivered_per_sim_s)} per simulated second; {pair_rate}"
        yield "Speed", f"{s.speed:.3g} times real time, with {s.late_share:.2%} of messages late"
    if s.secret_bits_per_sim_s is not None and s.pairs_per_sim_s:
        yield (
            "Key",
            f"{rate_text(s.secret_bits_per_sim_s)} secret bits per simulated second, by asymptotic BBM92",
        )
    if s.wait_ms.max is not None:
        waits = (
            f"{name} {ms_text(getattr(s.wait_ms, name), getattr(s.wait_at_least, name))}"
            for name in ("p50", "p99", "max", "mean")
        )
        yield (
            "Wait",
            ", ".join(waits) + (f"; {share_text(s.expired_share)} expired" if s.expired_share else ""),
        )
    if s.slowest_client_per_sim_s is not None:
        slowest = f"the slowest 1% got {rate_text(s.slowest_client_per_sim_s)} per simulated second"
        refused = f", {s.refused_clients:,} of them refused for good" * bool(s.refused_clients)
        yield "Clients", f"{s.starved_clients:,} starved{refused}; {slowest}"
    if s.faults_fired:
        yield "Faults", f"{s.faults_fired} fired; at most {s.peak_stranded_endpoints} endpoints stranded"
    if s.recoveries:
        yield (
            "Went back",
            f"to a checkpoint {s.recoveries:,} time{'s' * (s.recoveries > 1)}, which cost only wall time",
        )
    for setback in s.setbacks_wall_s:
        yield (
            setback.cause.title(),
            f"stopped for {setback.stopped:g} s, and {setback.redone:g} s were done again",
        )
    if s.node_crashes:
        yield "Crashes", f"{s.node_crashes:,} death{'s' * (s.node_crashes > 1)} of nodes that no fault caused"
    if s.processes:
        cost = f"{s.processes:,} process{'es' * (s.processes != 1)}, {s.peak_memory_mb:,.0f} MB"
        cost += {True: ", compiled", False: ", interpreted", None: ""}[s.compiled]
        yield "Cost", f"{cost}, {s.wall_s:.1f} s of which the audit took {s.audit_wall_s:.1f} s"


def _lengths(summary: Summary) -> Table:
    table = Table(box=None, pad_edge=False)
    titles = ["Hops", "Delivered in window", "Of them keep", "Pairs", "Mean wait", "p99 wait", "Fidelity"]
    for title in titles + ["Expired"] * bool(summary.expired_share):
        table.add_column(title, justify="right", overflow="fold")
    for hops, share in summary.by_hops.items():
        table.add_row(
            hops,
            *map(number_text, (share.delivered, share.keep_delivered, share.pairs)),
            ms_text(share.wait_mean_ms, share.wait_mean_at_least),
            ms_text(share.wait_p99_ms, share.wait_p99_at_least),
            number_text(share.fidelity, 3),
            *[share_text(share.expired_share or 0)] * bool(summary.expired_share),
        )
    return table


def say_where_from(folder: RunFolder) -> None:
    kept = Checkpoints(folder).kept()
    if is_finished(folder):
        text = "The run is finished, so it is only audited."
    elif kept:
        text = f"Going on from the checkpoint at {kept / 1000:,.0f} ms."
    else:
        text = "The run has no checkpoint yet, so it starts again."
    typer.echo(text, err=True)


def say_how_to_resume(folder: RunFolder) -> None:
    if Checkpoints(folder).kept():
        typer.echo(f"To go on: swapchain {folder.header().engine} --resume {shlex.quote(str(folder.path))}")
