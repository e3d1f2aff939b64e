"""Checks a record, and nothing else, against every promise."""

from witness import pairs, requests, rules, streams, times
from witness.record import History, Line
from witness.verdict import Verdict

CHECKS = [
    pairs.agreement,
    pairs.entangled,
    pairs.uses,
    times.too_late,
    times.lease_over,
    pairs.terms,
    times.deadlines,
    times.cancels,
    times.clock,
    streams.identities,
    requests.outcome,
    requests.durable,
    requests.statuses,
    requests.keys,
    requests.asked_for,
    streams.order,
    streams.resuming,
    requests.answered,
    requests.recovery,
    rules.calm,
    rules.verdicts,
    rules.restored,
    rules.survived,
    rules.progress,
    rules.idle,
]
NEED_THE_END = [requests.outcome, requests.durable, requests.answered, requests.recovery]
NEED_NODE_FAULTS = [rules.calm, rules.restored, rules.survived]
SHOWN = 3


def judge(lines: list[Line], whole: bool = True) -> dict[str, Verdict]:
    history = History(lines)
    verdicts = {check.__name__: Verdict() for check in CHECKS}
    machines_only = history.notes("machine faults only")
    for check in CHECKS:
        if check in NEED_THE_END and not whole:
            verdicts[check.__name__].excuse = "the run was cut short"
        elif check in NEED_NODE_FAULTS and machines_only:
            verdicts[check.__name__].excuse = "the run had no calm and no round of node faults"
        else:
            check(history, verdicts[check.__name__])
    return verdicts


def show(verdicts: dict[str, Verdict]) -> None:
    for check in CHECKS:
        verdict = verdicts[check.__name__]
        print(f"{verdict.status:9}{check.__name__:12}{check.__doc__}")
        cases = ", ".join(f"{count:,} {case}" for case, count in verdict.counts.most_common())
        print(" " * 21 + (verdict.excuse or cases))
        for breach in verdict.breaches[:SHOWN]:
            print(f"    {breach}")
        if len(verdict.breaches) > SHOWN:
            print(f"    and {len(verdict.breaches) - SHOWN} more")
