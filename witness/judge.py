"""Checks a record, and nothing else, against every promise."""

from itertools import chain

from witness import pairs, requests, rules, story_checks, streams, times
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
OF_A_STORY = {
    "long-ledger": [story_checks.tokens],
    "cancel-flood": [story_checks.tokens],
    "priorities": [story_checks.tokens, story_checks.shares],
    "near-priorities": [story_checks.tokens, story_checks.shares],
    "purified": [story_checks.fidelity],
    "qubits": [pairs.entangled],
    "lost-machine": [story_checks.takeover],
    "lost-run": [story_checks.same_as_sim],
    "slow-run": [story_checks.same_as_sim, story_checks.relieved],
}
OF_A_RUN = {"lost-run", "slow-run"}  # which has no outside clients
EVERY_CHECK = {check.__name__: check for check in chain(CHECKS, *OF_A_STORY.values())}
NEED_THE_END = [requests.outcome, requests.durable, requests.answered, requests.recovery]
NEED_NODE_FAULTS = [rules.calm, rules.restored, rules.survived]
SHOWN = 3


def judge(lines: list[Line], whole: bool = True) -> dict[str, Verdict]:
    history = History(lines)
    stories = [line.message["name"] for line in history.notes("story")]
    usual = [] if {*OF_A_RUN, "qubits"} & {*stories} else CHECKS
    checks = dict.fromkeys(chain(usual, *(OF_A_STORY[story] for story in stories)))
    verdicts = {check.__name__: Verdict() for check in checks}
    machines_only = history.notes("machine faults only")
    for check in checks:
        if check in NEED_THE_END and not whole:
            verdicts[check.__name__].excuse = "the run was cut short"
        elif check in NEED_NODE_FAULTS and machines_only:
            verdicts[check.__name__].excuse = "the run had no calm and no round of node faults"
        else:
            check(history, verdicts[check.__name__])
    return verdicts


def show(verdicts: dict[str, Verdict]) -> None:
    for name, verdict in verdicts.items():
        print(f"{verdict.status:9}{name:12}{EVERY_CHECK[name].__doc__}")
        cases = ", ".join(f"{count:,} {case}" for case, count in verdict.counts.most_common())
        print(" " * 21 + (verdict.excuse or cases))
        for breach in verdict.breaches[:SHOWN]:
            print(f"    {breach}")
        if len(verdict.breaches) > SHOWN:
            print(f"    and {len(verdict.breaches) - SHOWN} more")
