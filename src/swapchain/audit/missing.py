"""Which of a run's inputs are not whole, and which figures are made from them.

A missing record never means that nothing happened. So the summary, each table and each page ask here how to mark
what they show, and none works that out for itself.
"""

from collections.abc import Sequence
from typing import Final, Literal

from swapchain.audit.context import RunContext
from swapchain.audit.rows import NEVER
from swapchain.audit.traces import TraceState
from swapchain.files.presence import exists
from swapchain.formats.scenario_model import micros
from swapchain.formats.trace_ends import falls_short

Input = Literal["site_traces", "relay_traces", "ledgers", "fault_log", "engine", "rows", "crossings"]
Missing = dict[Input, str]  # for each input that is not whole, what it lacks, in words
Mark = Literal["at least", "partial"]  # a lower bound, or a figure that may be off either way

_MOST_NAMED: Final = 3
# Only a site's trace has submissions, refusals and openings, and the times at which its ledgers' entries were stored.
_OF_SITES: Final[tuple[Input, ...]] = ("site_traces", "ledgers")
_OF_WINDOW: Final[tuple[Input, ...]] = (*_OF_SITES, "engine")  # the run's end can close the window
_OF_ROUTES: Final[tuple[Input, ...]] = (*_OF_WINDOW, "relay_traces")  # so hops and true fidelities
_OF_TRACES: Final[tuple[Input, ...]] = ("site_traces", "relay_traces")

_LOWER_BOUNDS: Final[dict[str, tuple[Input, ...]]] = {
    **dict.fromkeys(("submitted", "refused", "accepted", "delivered", "expired", "failed"), _OF_SITES),
    **dict.fromkeys(("reasons", "pairs_delivered", "pairs_confirmed", "pairs_leased"), _OF_SITES),
    **dict.fromkeys(("pairs_void", "pairs_one_sided"), _OF_SITES),
    **dict.fromkeys(("faults_fired", "real_faults"), ("fault_log",)),
    **dict.fromkeys(("node_crashes", "recoveries", "policy_errors", "earlier_policy_errors"), ("engine",)),
}
_SUMMARY: Final[dict[str, tuple[Input, ...]]] = {
    **_LOWER_BOUNDS,
    "unsettled": _OF_SITES,
    **dict.fromkeys(("uses_before_result", "uses_without_result", "first_promise_given_up"), _OF_TRACES),
    "unsubmitted": (*_OF_WINDOW, "fault_log"),
    "peak_stranded_endpoints": (*_OF_TRACES, "fault_log"),
    **dict.fromkeys(("delivered_per_sim_s", "delivered_per_wall_s", "pairs_per_sim_s"), _OF_WINDOW),
    **dict.fromkeys(("wait_ms", "wait_at_least", "expired_share", "messages_per_request"), _OF_WINDOW),
    **dict.fromkeys(("starved_clients", "refused_clients", "slowest_client_per_sim_s"), _OF_WINDOW),
    **dict.fromkeys(("secret_bits_per_sim_s", "by_hops", "by_kind"), _OF_ROUTES),
    "rates_trusted": ("fault_log", "engine"),
    **dict.fromkeys(("window_ms", "speed", "late_share", "interrupted", "refusal_notes"), ("engine",)),
    **dict.fromkeys(("compiled", "processes", "cpu_s", "peak_memory_mb", "startup_wall_s"), ("engine",)),
    **dict.fromkeys(("wall_s", "setbacks_wall_s", "node_errors", "first_policy_error"), ("engine",)),
}
# `Run`'s tables and figures, and those that only pages have.
_MADE_FROM: Final[dict[str, tuple[Input, ...]]] = {
    **_SUMMARY,
    **dict.fromkeys(("requests", "pairs", "site_pairs", "hops", "fidelity"), (*_OF_ROUTES, "rows")),
    "confirmed_share": _OF_SITES,
    "waits": (*_OF_WINDOW, "rows"),
    "outcomes": (*_OF_SITES, "rows"),
    "time": (*_OF_WINDOW, "rows", "fault_log"),
    "nodes": (*_OF_TRACES, "engine"),
    "map": (*_OF_TRACES, "engine", "fault_log"),
    "routes": _OF_TRACES,
    "faults": (*_OF_ROUTES, "rows", "crossings", "fault_log"),
    "voids": (*_OF_ROUTES, "rows", "fault_log"),
    "repeat": (*_OF_WINDOW, "rows", "fault_log"),
}


def find_missing(context: RunContext, trace_states: list[TraceState], lost_ledgers: int) -> Missing:
    """`lost_ledgers` may have lost entries from both their disks."""
    torn = [state.node for state in trace_states if _has_gap(context, state)]
    sites, relays = ([context.name(n) for n in torn if context.endpoint[n] == site] for site in (True, False))
    diskless = [context.name(state.node) for state in trace_states if not state.disk]
    # A ledger's other copy has all of it only if the two sites had the time and a route to agree.
    in_step = len(diskless) == 1 and context.drained and not context.lasting and not context.unreadable
    logs, missing = sorted(context.unreadable - {"engine.json"}), Missing()
    if sites:
        missing["site_traces"] = _torn(sites)
    if relays:
        missing["relay_traces"] = _torn(relays)
    if diskless and (lost_ledgers or not in_step):
        missing["ledgers"] = f"The ledgers of {few(diskless)} are missing, damaged or out of date."
    elif (lost_ledgers and not context.live) or (context.facts and context.facts.losses):
        missing["ledgers"] = "A ledger may have lost entries from both its disks."
    if logs:
        missing["fault_log"] = f"The record of the faults is missing or damaged ({few(logs)})."
    elif _lacks_a_due_fault(context, trace_states):
        missing["fault_log"] = "The record of the faults lacks one that was due."
    if context.facts is None and not context.live:
        missing["engine"] = "The record of the run's end is missing or damaged (engine.json)."
    return missing


def _has_gap(context: RunContext, state: TraceState) -> bool:
    """That a running node's trace has no end yet is none."""
    if not context.live:
        return bool(state.gaps)
    trace = context.folder.trace(state.node)
    return any(until < NEVER for _, until in state.gaps) or not exists(trace) or falls_short(trace)


def _lacks_a_due_fault(context: RunContext, trace_states: list[TraceState]) -> bool:
    """`sim` sums its fault log only in engine.json. Without that, only the scenario can show a loss."""
    if context.facts or context.live or context.header.engine != "sim":
        return False
    logged, end = {event.fault for event in context.faults}, context.end(trace_states)
    return any(
        fault.when is None and micros(fault.at_ms) < end and number not in logged
        for number, fault in enumerate(context.scenario.faults)
    )


def _torn(names: Sequence[str]) -> str:
    if len(names) > 1:
        return f"The traces of {few(names)} are missing, or have gaps."
    return f"The trace of {names[0]} is missing, or has a gap."


def few(names: Sequence[str]) -> str:
    *first, last = (
        names if len(names) <= _MOST_NAMED else [*names[:_MOST_NAMED], f"{len(names) - _MOST_NAMED:,} more"]
    )
    return f"{', '.join(first)} and {last}" if first else last


def lacking(missing: Missing, *figures: str) -> str:
    """What is missing of the inputs of these figures or tables, in sentences. It is empty if they are whole."""
    inputs = {each for figure in figures for each in _MADE_FROM[figure]}
    return " ".join(text for each, text in missing.items() if each in inputs)


def partial_figures(missing: Missing) -> dict[str, Mark]:
    """By key of the summary."""
    return {key: _mark(key) for key in _SUMMARY if lacking(missing, key)}


def marked(missing: Missing, figure: str, text: str) -> str:
    """The text of a figure, as people are shown it."""
    if not lacking(missing, figure):
        return text
    if _mark(figure) == "at least":
        return "an unknown number" if text == "0" else f"at least {text}"
    return "unknown" if text == "-" else f"{text} (partial)"


def _mark(figure: str) -> Mark:
    return "at least" if figure in _LOWER_BOUNDS else "partial"


def incomplete_note(missing: Missing) -> str:
    consequence = "So some figures are incomplete, and those marked as partial may be far off."
    return " ".join([*missing.values(), consequence]) if missing else ""
