"""The audit's result, as `summary.json` holds it. docs/audit.md explains each key."""

import os
from collections import defaultdict
from contextlib import suppress
from time import monotonic
from typing import Any, Final

import msgspec
import numpy as np
from msgspec import Struct

from swapchain.audit.checks.disturbances import check_faults_fired_once, settle
from swapchain.audit.context import RunContext
from swapchain.audit.findings import HEADINGS, Findings, Heading, ms
from swapchain.audit.first_promise import was_given_up
from swapchain.audit.key_rate import secret_bits
from swapchain.audit.missing import Mark, Missing, find_missing, partial_figures
from swapchain.audit.pipeline.partial_result import LOST_LEDGERS, PartialResult
from swapchain.audit.pipeline.waits import EXPIRED, condensed, percentile
from swapchain.audit.rows import NEVER, Rows, pick
from swapchain.audit.traces import TraceState
from swapchain.audit.unsubmitted import count_unsubmitted
from swapchain.errors import BadInput, RunFailed
from swapchain.files.durable import read_json, sync
from swapchain.formats.folder import DrainCounts, EngineFacts, RunFolder, Setback
from swapchain.formats.scenario_model import micros
from swapchain.plugins.mistakes import describe_mistakes

_TRUSTED_LATE_SHARE: Final = 0.01
_STILL_GOING: Final = "whether every request ends, and each node's latest acts: the run is still going"
_COUNTS: Final = (
    *("submitted", "refused", "accepted", "delivered", "expired", "failed", "unsettled"),
    *("pairs_delivered", "pairs_confirmed", "pairs_leased", "pairs_one_sided", "uses_before_result"),
    "uses_without_result",
)


class Waits(Struct):
    p50: float | None
    p99: float | None
    max: float | None
    mean: float | None


class AtLeast(Struct):
    """Which of the `Waits` would be longer, had every request waited until it had its pairs."""

    p50: bool
    p99: bool
    max: bool
    mean: bool


class Share(Struct, kw_only=True):
    delivered: int
    pairs: int
    wait_mean_ms: float | None
    wait_mean_at_least: bool = False
    wait_p99_ms: float | None
    wait_p99_at_least: bool
    expired_share: float | None
    fidelity: float | None


class HopShare(Share, kw_only=True):
    keep_delivered: int


class Summary(Struct, kw_only=True):
    scenario: str
    engine: str
    compiled: bool | None = None
    processes: int
    speed: float | None
    wall_s: float
    startup_wall_s: float
    audit_wall_s: float
    cpu_s: float
    peak_memory_mb: float
    submitted: int
    refused: int
    accepted: int
    delivered: int
    expired: int
    failed: int
    unsettled: int
    reasons: dict[str, int]
    refusal_notes: dict[str, str]
    pairs_delivered: int
    pairs_confirmed: int
    pairs_leased: int
    pairs_void: int | None = None  # None if an earlier release audited a part of the run
    pairs_one_sided: int
    uses_before_result: int
    uses_without_result: int | None = None  # None in an earlier release's summary
    first_promise_given_up: bool = False  # by asking for `leased` pairs, and getting some
    peak_stranded_endpoints: int
    window_ms: tuple[float, float] | None  # None, like the rates, if the run ended during its warm-up
    delivered_per_sim_s: float | None
    delivered_per_wall_s: float | None
    pairs_per_sim_s: float | None
    secret_bits_per_sim_s: float | None
    wait_ms: Waits
    wait_at_least: AtLeast
    expired_share: float | None
    by_hops: dict[str, HopShare]
    by_kind: dict[str, Share]
    starved_clients: int
    refused_clients: int = 0  # those of them that were refused for good
    unsubmitted: int = 0
    slowest_client_per_sim_s: float | None
    messages_per_request: float | None
    late_share: float
    rates_trusted: bool
    interrupted: bool
    faults_fired: int
    real_faults: int = 0  # crashes, stops and silent machines that nobody injected
    node_crashes: int = 0
    recoveries: int = 0
    setbacks_wall_s: list[Setback] = []
    node_errors: list[str] | None = None
    policy_errors: int = 0
    first_policy_error: str | None = None
    earlier_policy_errors: int = 0
    records_audited: int
    audited_live_until_ms: float | None = None
    violations: dict[Heading, int]
    findings: dict[Heading, list[str]]
    unchecked: list[str]
    # By node, the spans in ms that its trace lacks. None stands for the run's start or end.
    trace_gaps: dict[str, list[tuple[float | None, float | None]]] = {}
    missing: Missing = {}
    partial: dict[str, Mark] = {}  # the keys whose figures are made from what is `missing`

    def __post_init__(self) -> None:
        """Also for the summary that an earlier release's hosts send."""
        self.first_promise_given_up = was_given_up(msgspec.structs.asdict(self)) and not self.violations.get(
            "use"
        )

    @property
    def held(self) -> bool:
        return not (self.node_errors or any(self.violations.values()) or self.unchecked)

    @property
    def still_going(self) -> bool:
        return _STILL_GOING in self.unchecked

    @property
    def exit_status(self) -> int:
        return 3 if self.node_errors or self.policy_errors else int(not self.held)

    def raise_policy_errors(self) -> None:
        if self.policy_errors:
            raise RunFailed(describe_mistakes(self.policy_errors, self.first_policy_error))


class _Measured(Struct):
    startup_wall_s: float
    cpu_s: float


class _WallTimes(Struct):
    wall_s: float
    audit_wall_s: float


def is_of_another_use(folder: RunFolder, summary: Summary) -> bool:
    """Whether the folder's own summary is. What the engine has measured tells one use from another."""
    with suppress(FileNotFoundError, BadInput):
        own = read_json(folder.path / "summary.json", _Measured)
        return own != _Measured(summary.startup_wall_s, summary.cpu_s)
    return False


def write_summary(folder: RunFolder, summary: Summary, started: float | None = None) -> None:
    """`started` is `time.monotonic()` at the start of the command.

    Without it this is a later audit of a finished run, whose measured wall times stay as they were.
    """
    file = folder.path / "summary.json"
    if started is not None:
        summary.wall_s = round(monotonic() - started, 3)
    else:
        with suppress(FileNotFoundError, BadInput):  # a power cut can leave it empty
            earlier = read_json(file, _WallTimes)
            summary.wall_s, summary.audit_wall_s = earlier.wall_s, earlier.audit_wall_s
    draft = file.with_suffix(f".{os.getpid()}")  # a launcher and `down` may both be writing
    try:
        draft.write_bytes(msgspec.json.format(msgspec.json.encode(summary)) + b"\n")
        sync(draft)
        draft.replace(file)
    finally:
        draft.unlink(missing_ok=True)


def summarise(
    context: RunContext, trace_states: list[TraceState], totals: PartialResult, audit_wall_s: float
) -> Summary:
    facts = context.facts or EngineFacts(processes=0, speed=0, end=0)
    start, stop = window = context.window(trace_states)
    seconds = max(stop - start, 1) / 1e6
    counts: dict[str, Any] = {name: int(totals.sums.get(name, 0)) for name in _COUNTS}
    waits = _waits(totals)
    by_hops, by_kind = _shares(totals, waits)
    rate = sum(share.delivered for share in by_kind.values()) / seconds
    pair_rate = sum(share.pairs for share in by_kind.values()) / seconds
    wait_ms, wait_at_least, expired_share = _wait_figures(waits)
    deliveries = _served(context, trace_states, totals, window)
    served = np.array(list(deliveries.values()))
    drain = DrainCounts.of_all([facts.drain]).messages
    messages = drain[0][1] if drain else facts.messages
    late_share = facts.late_messages / max(facts.messages, 1)
    findings = Findings()
    findings.merge(totals.findings)
    settle(context, trace_states, totals.provisional, findings)
    check_faults_fired_once(context, trace_states, findings)
    if context.unreadable:
        files, count = " and ".join(sorted(context.unreadable)), sum(findings.counts.values())
        findings = Findings(unchecked=findings.unchecked)
        findings.skip(
            f"all that a fault or the run's end could explain: {files} is missing or damaged", count or 1
        )
    # A machine that comes back without its log gives out its numbers again.
    real_faults = len({(e.fault, e.time) for e in context.faults if e.fault < 0 and not e.undone})
    # A pause makes messages late, and the count does not say which. So any pause excuses all lateness.
    # Under `sim` nothing else can make one late.
    late_by_design = context.header.engine == "sim" or any(event.do == "pause" for event in context.faults)
    missing = find_missing(context, trace_states, int(totals.sums.get(LOST_LEDGERS, 0)))
    return Summary(
        scenario=context.scenario.name,
        engine=context.header.engine,
        compiled=facts.compiled,
        processes=facts.processes,
        speed=facts.speed or None,
        wall_s=round(facts.wall_s + audit_wall_s, 3),
        startup_wall_s=facts.startup_wall_s,
        audit_wall_s=round(audit_wall_s, 3),
        cpu_s=facts.cpu_s,
        peak_memory_mb=facts.peak_memory_mb,
        **counts,
        pairs_void=totals.void_pairs(),
        reasons={key[7:]: int(n) for key, n in sorted(totals.sums.items()) if key.startswith("reason/")},
        refusal_notes=facts.refusal_notes,
        peak_stranded_endpoints=totals.most_stranded(),
        window_ms=(start / 1000, stop / 1000) if start < stop else None,
        delivered_per_sim_s=rate if start < stop else None,
        delivered_per_wall_s=rate * facts.speed if start < stop and facts.speed else None,
        pairs_per_sim_s=pair_rate if start < stop else None,
        secret_bits_per_sim_s=secret_bits(totals.errors, context.noise.readout) / seconds
        if start < stop and _all_fidelities_known(totals)
        else None,
        wait_ms=wait_ms,
        wait_at_least=wait_at_least,
        expired_share=expired_share,
        by_hops=by_hops,
        by_kind=by_kind,
        starved_clients=int(np.count_nonzero(served == 0)),
        refused_clients=sum(deliveries.get(client) == 0 for client in totals.turned_away),
        unsubmitted=count_unsubmitted(context, trace_states, window),
        slowest_client_per_sim_s=_percentile(served, 1) / seconds if len(served) else None,
        messages_per_request=messages / counts["delivered"]
        if counts["delivered"] and context.facts
        else None,
        late_share=late_share,
        rates_trusted=not real_faults and (late_by_design or late_share <= _TRUSTED_LATE_SHARE),
        real_faults=real_faults,
        interrupted=not context.drained,
        faults_fired=len({event.fault for event in context.faults if event.fault >= 0 and not event.undone}),
        node_crashes=facts.node_crashes,
        recoveries=facts.recoveries,
        setbacks_wall_s=[Setback(each.cause, each.stopped, each.redone) for each in facts.setbacks],
        node_errors=facts.node_errors or None,
        policy_errors=facts.policy_errors,
        first_policy_error=facts.first_policy_error,
        earlier_policy_errors=facts.earlier_policy_errors,
        records_audited=sum(trace_state.read for trace_state in trace_states),
        violations={heading: findings.counts.get(heading, 0) for heading in HEADINGS},
        findings={
            h: [message for _, message in findings.examples[h]] for h in HEADINGS if h in findings.examples
        },
        unchecked=facts.losses
        + _unfinished(context, counts["unsettled"])
        + _real_losses(context)
        + ([] if context.live else _gaps(context, trace_states))
        + [f"{what} ({n})" for what, n in sorted(findings.unchecked.items())],
        trace_gaps={
            context.name(state.node): [
                (_ms_or_none(since), _ms_or_none(until)) for since, until in state.gaps
            ]
            for state in trace_states
            if state.gaps and not context.live
        },
        missing=missing,
        partial=partial_figures(missing),
    )


def _ms_or_none(time: int) -> float | None:
    return time / 1000 if abs(time) < NEVER else None


def _all_fidelities_known(totals: PartialResult) -> bool:
    """Of the pairs that were delivered in the window."""
    pairs, known = (
        sum(n for key, n in totals.sums.items() if key.startswith(what)) for what in ("pairs/", "known/")
    )
    return known == pairs


def _percentile(values: Rows, percent: int) -> float:
    """By nearest rank, so that it is a value that occurred."""
    return round(float(np.percentile(values, percent, method="inverted_cdf")), 3)


def _waits(totals: PartialResult) -> Rows:
    """A request that got no pair counts under the shortest route that served its two sites.

    Without it, a route's waits would be those of its lucky requests alone.
    """
    waits = condensed(totals.waits)
    unrouted = np.flatnonzero(waits["hops"] == 0)
    waits["hops"][unrouted] = [totals.shortest.get(key, 0) for key in waits["ledger"][unrouted].tolist()]
    return waits


def _wait_figures(waits: Rows) -> tuple[Waits, AtLeast, float | None]:
    """With the share that expired. A request that was not served might have waited longer, and so may all above it."""
    if not len(waits):
        return Waits(None, None, None, None), AtLeast(False, False, False, False), None
    p50, p99, longest = percentile(waits, 50), percentile(waits, 99), int(waits["longest"].max())
    short, count = pick(waits, waits["cut_short"] > 0), int(waits["count"].sum())
    known_below = min(int(short["wait"][0]), longest) if len(short) else NEVER
    return (
        Waits(p50 / 1000, p99 / 1000, longest / 1000, round(int(waits["total"].sum()) / count / 1000, 3)),
        AtLeast(p50 >= known_below, p99 >= known_below, len(short) > 0, len(short) > 0),
        int(short["count"][short["cut_short"] == EXPIRED].sum()) / count,
    )


def _shares(totals: PartialResult, waits: Rows) -> tuple[dict[str, HopShare], dict[str, Share]]:
    sums: dict[tuple[str, str], float] = defaultdict(float)
    for key, amount in sorted(totals.sums.items()):
        if key.count("/") == 2:
            what, kind, hops = key.split("/")
            for group in (kind, hops, f"{kind}/{hops}"):
                sums[what, group] += amount

    def share(group: str, chosen: Rows) -> dict[str, Any]:
        wait_ms, at_least, expired_share = _wait_figures(pick(waits, chosen))
        known = sums["known", group]
        return {
            "delivered": int(sums["delivered", group]),
            "pairs": int(sums["pairs", group]),
            "wait_mean_ms": wait_ms.mean,
            "wait_mean_at_least": at_least.mean,
            "wait_p99_ms": wait_ms.p99,
            "wait_p99_at_least": at_least.p99,
            "expired_share": expired_share,
            "fidelity": round(sums["fidelity", group] / known, 6) if known else None,
        }

    lengths = sorted({int(group) for _, group in sums if group.isdigit()} - {0})
    by_hops = {
        str(n): HopShare(
            **share(str(n), waits["hops"] == n), keep_delivered=int(sums["delivered", f"keep/{n}"])
        )
        for n in lengths
    }
    by_kind = {
        kind: Share(**share(kind, waits["measure"] == (kind == "measure"))) for kind in ("keep", "measure")
    }
    return by_hops, by_kind


def _served(
    context: RunContext, trace_states: list[TraceState], totals: PartialResult, window: tuple[int, int]
) -> dict[int, int]:
    """Deliveries in the measurement window for each closed-loop client that wanted some in it.

    Only its own site's trace names a client, so a gap in that leaves it out.
    """
    start, stop = window
    demand = context.scenario.demand
    asking = [
        max(micros(row.start_ms), start) < min(NEVER if row.stop_ms is None else micros(row.stop_ms), stop)
        and not any(since < stop and start < until for since, until in trace_states[row.ask.src].gaps)
        for row in demand
    ]
    clients = np.flatnonzero(np.repeat(asking, [row.clients for row in demand])).tolist() if demand else []
    return {client: totals.clients.get(client, 0) for client in clients}


def _unfinished(context: RunContext, unsettled: int) -> list[str]:
    if context.live:
        return [_STILL_GOING]
    if context.facts is None:
        return ["whether every request ended: the run has no engine.json, so it never finished"]
    if context.facts.interrupted and unsettled:
        return [f"how the requests that were open when the run was stopped would have ended ({unsettled})"]
    return []


def _real_losses(context: RunContext) -> list[str]:
    """A disk that somebody has set back looks just like one to which its site failed to write."""
    sites = sorted({node for event in context.disk_faults if event.fault < 0 for node in event.nodes})
    return [
        f"whether {context.name(site)} had stored all that it confirmed: its disk was found lost, damaged or older"
        for site in sites
    ]


def _gaps(context: RunContext, trace_states: list[TraceState]) -> list[str]:
    lines = []
    for trace_state in trace_states:
        name = context.name(trace_state.node)
        subject = f"{name}'s memories" + (
            " and what its clients were told" * bool(context.endpoint[trace_state.node])
        )
        for start, stop in trace_state.gaps:
            span = "" if start == -NEVER else f" after {ms(start)}"
            span += "" if stop == NEVER else f" until {ms(stop)}"
            lines.append(
                f"{subject}{span}: its trace is {'cut short or damaged' if span else 'missing or damaged'}"
            )
        if not trace_state.disk and trace_state.synced:
            lines.append(f"{name}'s copies of its ledgers: its disk is missing, damaged, older or unsaved")
    return lines
