"""A pair's life in words. Every statement rests on a record in a trace or in the fault log."""

from typing import Final

from swapchain.formats import records as r
from swapchain.formats.entries import BASES, GRADES
from swapchain.report.pair_timeline import PairTimeline, Record

_BASIS: Final = {number: name for name, number in BASES.items()}
_PAULI: Final = {0: "I", **_BASIS}


def headline(life: PairTimeline) -> str:
    names, route = life.context.names, life.route
    what = [life.status, *filter(None, [life.final_grade])]
    if len(life.ends) == 2 and life.status != "never opened":
        what.append(
            f"{len(route) - 1} hop{'s' * (len(route) > 2)} from {names[route[0]]} to {names[route[-1]]}"
        )
    return ", ".join(what)


def account(life: PairTimeline) -> list[str]:
    """What became of the pair, and why, in a few sentences."""
    names = life.context.names
    lines = [f"{names[a.node]} aborted it at {a.ms:,.1f} ms: {r.CAUSES[a.c]}." for a in life.all(r.ABORT)[:3]]
    lines += [_at_end(life, end) for end in life.ends]
    for kind, word in ((r.DELIVER, "delivered"), (r.VOID, "void")):
        told = {act.node: act.ms for act in reversed(life.all(kind))}
        if told:
            whom = " and ".join(f"{names[node]} at {ms:,.1f} ms" for node, ms in reversed(told.items()))
            lines.append(f"The ledger says {word}, as was told to {whom}.")
    if life.status == "delivered" and not life.all(r.DELIVER):
        lines.append("The ledger says delivered, though no trace shows that an application was told.")
    if life.status == "void" and life.all(r.DELIVER):
        lines.append("The ledgers that the run left no longer hold the delivery, so it counts as void.")
    elif life.status == "void" and len(life.all(r.OPEN)) == 2:
        lines.append("Both ends opened it, but the ledger did not record both openings in time.")
    if life.status == "void" and not life.all(r.OPEN):
        lines.append("No application saw it. The ledger gave it up, so that its request could go on.")
    lines += [f"On its route: {spell.describe(names)}." for spell in life.faults[:5]]
    if life.status == "void" and not life.faults and (suspects := _suspects(life)):
        lines.append(f"No fault held its route, but {'; and '.join(suspects)}.")
    return lines


def _suspects(life: PairTimeline) -> list[str]:
    """What else can lose or delay a message. Confirms and ledger entries may leave the pair's route."""
    context = life.context
    found = [f"elsewhere there was a {spell.describe(context.names)}" for spell in life.spells[:3]]
    if loss := context.scenario.channel.loss:
        found.append(f"every link loses {loss * 100:g}% of messages")
    if context.facts and context.facts.late_messages:
        found.append(f"{context.facts.late_messages:,} of the run's messages were handled late")
    return found


def _at_end(life: PairTimeline, end: int) -> str:
    name = life.context.names[end]
    lease, commit, opened = life.lease(end), life.first(end, r.COMMIT), life.first(end, r.OPEN)
    if not lease:
        return f"{name} never leased a half."
    began = f"{name} {'measured' if life.grade == 'measured' else 'leased'} its half at {lease.ms:,.1f} ms"
    if not commit:
        return f"{began}, but no commit reached it, so its application never saw the pair."
    heard = f"{began}, had the commit at {commit.ms:,.1f} ms"
    if opened:
        left = lease.value / 1000 - opened.ms
        fell_back = " No confirm came, so the pair is only leased." * (
            GRADES[opened.flags >> 2] != life.grade
        )
        return f"{heard}, and opened the pair at {opened.ms:,.1f} ms with {left:.1f} ms of lease left.{fell_back}"
    if life.grade == "measured":
        return f"{heard}."
    needs = "the other end's confirm and " * (life.grade == "confirmed")
    return (
        f"{heard}, but did not open it. That takes {needs}an unfinished request, "
        f"a hold's length before the lease expires at {lease.value / 1000:,.1f} ms."
    )


def events(life: PairTimeline) -> list[tuple[str, str, str]]:
    """The time, the node and the act, for every record."""
    return [(f"{act.ms:,.3f}", life.context.names[act.node], _words(life, act)) for act in life.acts]


def _words(life: PairTimeline, act: Record) -> str:
    match act.kind:
        case r.LOAD:
            luck = "" if act.flags & 1 else ", which fails"
            attempt = f"try {act.c} with {life.context.name(act.b)}{luck}"
            return f"loads memory {act.a} for {attempt}; fades at {act.value / 1000:,.3f}"
        case r.SWAP:
            return (
                f"swaps memories {act.a} and {act.b}: {f'result {_PAULI[act.flags]}' if act.c else 'fails'}"
            )
        case r.MEASURE:
            return f"measures memory {act.a} in {_BASIS[act.b]}: {act.flags}"
        case r.TELEPORT:
            return f"teleports a qubit with memory {act.a}"
        case r.RELEASE:
            return f"releases memory {act.a}"
        case r.LEASE:
            return f"leases try {act.c} until {act.value / 1000:,.3f}"
        case r.DECIDE:
            return "has both leases, and commits"
        case r.COMMIT:
            return f"learns the commit, with correction {_PAULI[act.flags]}"
        case r.ABORT:
            return f"aborts: {r.CAUSES[act.c]}"
        case r.OPEN:
            return f"opens the pair for request {act.value}, at fidelity {act.c / r.FIDELITY_UNIT:.4f}"
        case r.DELIVER:
            return f"is told that it is delivered, at position {act.a + (act.c << 16)}"
        case _:
            return "is told that it is void"
