"""Explains a pair's timeline in sentences. Every statement rests on a record in a trace or in the fault log."""

from math import inf
from typing import Final

from swapchain.formats import records as r
from swapchain.formats.entries import BASIS_NAMES, GRADES
from swapchain.report.pair_timeline import PairTimeline, Record
from swapchain.report.void_reason import why_void

_PAULI: Final = {0: "I", **BASIS_NAMES}


def headline(timeline: PairTimeline) -> str:
    names, route = timeline.context.names, timeline.route
    what = [timeline.status, *filter(None, [timeline.final_grade])]
    if timeline.is_joined and timeline.status != "never opened":
        what.append(
            f"{len(route) - 1} hop{'s' * (len(route) > 2)} from {names[route[0]]} to {names[route[-1]]}"
        )
    return ", ".join(what)


def explanation(timeline: PairTimeline) -> list[str]:
    """What became of the pair, and why, in a few sentences."""
    names = timeline.context.names
    lines = [why_void(timeline.context, timeline.pair, timeline.acts)] if timeline.status == "void" else []
    lines += [
        f"{names[a.node]} aborted it at {a.ms:,.1f} ms: {r.CAUSES[a.c]}." for a in timeline.all(r.ABORT)[:3]
    ]
    lines += _in_circuit(timeline)
    lines += [_at_end(timeline, end) for end in timeline.ends]
    if relays := [names[node] for node in timeline.untraced if node not in timeline.ends]:
        lines.append(
            f"What {', '.join(relays)} did is unknown, since a trace is missing, was dropped, or has a gap then. "
            f"The diagram leaves that out{'' if timeline.is_joined else ', and may lack part of the route'}."
        )
    for kind, word in ((r.DELIVER, "delivered"), (r.VOID, "void")):
        told = {act.node: act.ms for act in reversed(timeline.all(kind))}
        if told:
            whom = " and ".join(f"{names[node]} at {ms:,.1f} ms" for node, ms in reversed(told.items()))
            lines.append(f"The ledger says {word}, as was told to {whom}.")
            lines += [
                f"Whether {names[end]} was told is unknown, since its trace has a gap."
                for end in timeline.ends
                if end not in told and not timeline.context.holds(end, timeline.span_ms[0], inf)
            ]
    if timeline.status == "delivered" and not timeline.all(r.DELIVER):
        lines.append("The ledger says delivered, though no trace shows that an application was told.")
    if timeline.status == "void" and not timeline.all(r.OPEN) and timeline.ends_are_covered:
        lines.append("No application saw it. The ledger gave it up, so that its request could go on.")
    lines += [f"On its route: {interval.describe(names)}." for interval in timeline.faults[:5]]
    if not timeline.context.knows_faults:
        lines.append("Which faults held its route is unknown, and the diagram leaves them out.")
    elif timeline.status == "void" and not timeline.faults and (suspects := _suspects(timeline)):
        held = "held" if timeline.is_joined or not timeline.untraced else "is known to have held"
        lines.append(f"No fault {held} its route, but {'; and '.join(suspects)}.")
    return lines


def _suspects(timeline: PairTimeline) -> list[str]:
    """What else can lose or delay a message. Confirms and ledger entries may leave the pair's route."""
    context = timeline.context
    found = [
        f"elsewhere there was a {interval.describe(context.names)}"
        for interval in timeline.fault_intervals[:3]
    ]
    if loss := context.scenario.channel.loss:
        found.append(f"every link loses {loss * 100:g}% of messages")
    if context.facts and context.facts.late_messages:
        found.append(f"{context.facts.late_messages:,} of the run's messages were handled late")
    return found


def _in_circuit(timeline: PairTimeline) -> list[str]:
    if not timeline.circuit:
        return []
    if timeline.untraced:
        return [f"It was made by circuit {timeline.circuit}."]
    loads, swaps = timeline.all(r.LOAD), timeline.all(r.SWAP)
    made = f"Circuit {timeline.circuit} loaded its halves from {loads[0].ms:,.1f} to {loads[-1].ms:,.1f} ms"
    if not swaps:
        return [f"{made}.", *_purification(timeline)]
    last = f"{timeline.context.names[swaps[-1].node]} made the last swap at {swaps[-1].ms:,.1f} ms"
    return [f"{made}, and {last}{'' if swaps[-1].c else ', which failed'}.", *_purification(timeline)]


def _purification(timeline: PairTimeline) -> list[str]:
    """Two nodes make each step."""
    steps = timeline.all(r.PURIFY)
    if not steps:
        return []
    count, nodes = (len(steps) + 1) // 2, len({step.node for step in steps})
    return [
        f"It was purified in {count} step{'s' * (count > 1)} at {nodes} nodes, the last at {steps[-1].ms:,.1f} ms. "
        "Each step spent another segment, which is not shown."
    ]


def _at_end(timeline: PairTimeline, end: int) -> str:
    name = timeline.context.names[end]
    lease, commit, opened = timeline.lease(end), timeline.first(end, r.COMMIT), timeline.first(end, r.OPEN)
    if end in timeline.untraced and not (lease and commit and opened):
        if opened:
            return (
                f"{name} opened the pair at {opened.ms:,.1f} ms, and the rest of its trace of it is missing."
            )
        return f"The trace of {name} is missing, was dropped, or has a gap then, so what it did is unknown."
    if not lease:
        return f"{name} never leased a half."
    measured = timeline.first(end, r.MEASURE) if timeline.grade == "measured" else None
    began = f"{name} {'measured' if measured else 'leased'} its half at {(measured or lease).ms:,.1f} ms"
    if not commit:
        return f"{began}, but no commit reached it, so its application never saw the pair."
    heard = f"{began}, had the commit at {commit.ms:,.1f} ms"
    if opened:
        left = timeline.expiry_ms(lease) - opened.ms
        fell_back = f" No confirm came{' in time' * bool(timeline.circuit)}, so the pair is only leased." * (
            GRADES[opened.flags >> 2] != timeline.grade
        )
        return f"{heard}, and opened the pair at {opened.ms:,.1f} ms with {left:.1f} ms of lease left.{fell_back}"
    if timeline.grade == "measured":
        return f"{heard}."
    return f"{heard}, but did not open it."


def events(timeline: PairTimeline) -> list[tuple[str, str, str]]:
    """The time, the node and the act, for every record."""
    return [
        (f"{act.ms:,.3f}", timeline.context.names[act.node], _describe(timeline, act))
        for act in timeline.acts
    ]


def _describe(timeline: PairTimeline, act: Record) -> str:
    match act.kind:
        case r.LOAD:
            luck = "" if act.flags & 1 else ", which fails"
            attempt = f"try {act.c} with {timeline.context.name(act.b)}{luck}"
            return f"loads memory {act.a} for {attempt}; fades at {act.value / 1000:,.3f}"
        case r.FAILED:
            tries = "try" if act.c == 1 else "tries"
            return f"has made {act.c:,} more {tries} with {timeline.context.name(act.b)} in vain"
        case r.SWAP:
            return (
                f"swaps memories {act.a} and {act.b}: {f'result {_PAULI[act.flags]}' if act.c else 'fails'}"
            )
        case r.PURIFY:
            rotation = dict(enumerate(r.ROTATIONS)).get(act.value, "unknown")
            return f"purifies memory {act.a} by spending memory {act.b}, rotation {rotation}: {act.flags}"
        case r.MEASURE:
            return f"measures memory {act.a} in {BASIS_NAMES[act.b]}: {act.flags}"
        case r.TELEPORT if not act.b:
            return f"moves memory {act.a}'s half into its processor"
        case r.TELEPORT:
            return f"teleports a qubit with memory {act.a}"
        case r.RELEASE:
            return f"releases memory {act.a}"
        case r.LEASE:
            return f"leases try {act.c} until {act.value / 1000:,.3f}"
        case r.DECIDE:
            return "has both leases, and commits"
        case r.PAIR:
            return f"gives try {act.c} the identity {act.value}"
        case r.COMMIT:
            until = f" and expiry {act.value / 1000:,.3f}" * bool(timeline.circuit)
            return f"learns the commit, with correction {_PAULI[act.flags & 3]}{until}"
        case r.ABORT if timeline.circuit:
            return f"discards memory {act.a}"
        case r.ABORT:
            return f"aborts: {r.CAUSES[act.c]}"
        case r.OPEN:
            return f"opens the pair for request {act.value}, at fidelity {act.c / r.FIDELITY_UNIT:.4f}"
        case r.DELIVER:
            return f"is told that it is delivered, at position {act.a + (act.c << 16)}"
        case _:
            return "is told that it is void"
