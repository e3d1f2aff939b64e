"""Checks ledgers' undelivered pairs: the ends never differ by choice, and each pair gets a verdict."""

from bisect import bisect_left

import numpy as np

from swapchain.audit.checks.disturbances import FaultMap, last_before
from swapchain.audit.checks.ledger_set import LedgerRows
from swapchain.audit.checks.pairs import Pairs
from swapchain.audit.checks.request_history import RequestHistories
from swapchain.audit.findings import Findings, Heading, ms
from swapchain.audit.groups import Numbering, at, last_of
from swapchain.audit.rows import HEARD_ALL, HEARD_COMMIT, JOINED, NEVER, UNKNOWN_THERE, Rows, pick
from swapchain.formats import entries as e
from swapchain.formats import records as r


def check_verdicts(
    histories: RequestHistories, pairs: Pairs, rows: LedgerRows, faults: FaultMap, resumed: list[int]
) -> None:
    """`resumed` has the times at which a host took up its folder."""
    chosen = np.flatnonzero(~pairs.delivered)
    if not len(chosen):
        return
    ledgers, ledger, chains = histories.ledgers, pairs.ledger.take(chosen), pairs.chain.take(chosen)

    def last(table: Rows, peer: str, pair: str) -> Rows:
        numbering = Numbering(ledgers.of(table, peer)[0], table[pair])
        return last_of(numbering.numbers, numbering.size).take(numbering.find(ledger, chains))

    # An end that has restarted since a circuit was planned has forgotten it, and all its later pairs.
    names = pick(rows.told, rows.told["kind"] == r.PAIR)
    named = last(names, "b", "value")
    planned = ledgers.context.made_at(np.where(named >= 0, at(names["id"], named), chains))
    first, second = (end.take(chosen) for end in pairs.ends)
    requests = histories.find(ledger, np.where(first["opened"] < NEVER, first["request"], second["request"]))
    requests[np.minimum(first["opened"], second["opened"]) == NEVER] = -1
    columns = (chosen, planned, requests, last(rows.misses, "far", "chain"))
    for i, made, request, miss in np.column_stack(columns)[planned > ledgers.lost_at.take(ledger)].tolist():
        _Undelivered(histories, pairs, i, made, request, faults, last_before(resumed, made)).check(
            rows.misses[miss] if miss >= 0 else None
        )


class _Undelivered:
    """A pair that opened at some end or is void. Of two values, the first is the sequencer's."""

    def __init__(
        self,
        histories: RequestHistories,
        pairs: Pairs,
        i: int,
        planned: int,
        request: int,
        faults: FaultMap,
        resumed: int,
    ) -> None:
        self._histories, self._ledgers, self._context = (
            histories,
            histories.ledgers,
            histories.ledgers.context,
        )
        self._ledger, self._chain, self._planned = int(pairs.ledger[i]), int(pairs.chain[i]), planned
        self._request, self._faults, self._resumed = request, faults, resumed
        self._trace_states = self._ledgers.trace_states[self._ledger]
        self._ends = [end[i] for end in pairs.ends]
        self._opened = [int(end["opened"]) for end in self._ends]
        self._void = pairs.void_entry[i] if pairs.void[i] else None
        self._told_void = [int(times[i]) for times in pairs.told_void]

    def check(self, miss: np.void | None) -> None:
        opened = sum(time < NEVER for time in self._opened)
        if miss is not None:
            self._check_miss(miss, "opened" if opened else "is void, and had its commit")
        elif self._void is not None and opened != 1:
            self._check_void(int(self._void["agreed"]))
        if self._histories.last_entry[self._request] < NEVER:
            self._check_verdict()

    def _report(self, heading: Heading, time: int, message: str, into: Findings | None = None) -> None:
        text = self._ledgers.about(self._ledger, f"pair {self._chain} {message}")
        (into or self._ledgers.findings).add(heading, int(time), text)

    def _report_if_punctual(self, heading: Heading, time: int, message: str) -> None:
        """A host that stops cuts chains short with no fault in its log, and may lose its count of late messages."""
        self._report(
            heading, time, message, self._ledgers.provisional.punctual.setdefault(self._resumed, Findings())
        )

    def _restarted(self, side: int, after: int, by: int = NEVER) -> bool:
        """Whether this end may have lost what it had in memory in that time."""
        gaps, boots = self._trace_states[side].gaps, self._trace_states[side].boots
        following = bisect_left(boots, after, lo=1)
        lost = any(start <= by and after <= stop for start, stop in gaps)
        return lost or (following < len(boots) and boots[following] <= by)

    def _falls_back(self) -> bool:
        """Whether the commit was all that an end needed, as in earlier releases if the request took a `leased` pair."""
        h, context = self._histories, self._context
        takes_any = context.must_fall_back and context.scenario.protocol.commit != "confirmed"
        return takes_any and bool(h.entered[self._request]) and not h.entry["confirmed"][self._request]

    def _check_miss(self, miss: np.void, happened: str) -> None:
        _, node, far, expiry, heard, faulted = miss.tolist()
        if heard == HEARD_COMMIT and self._falls_back():
            heard, faulted = (
                HEARD_ALL,
                self._faults.on_nodes([node], self._context.made_at(self._chain), expiry),
            )
        if faulted or (self._context.scenario.channel.loss > 0 and heard != HEARD_ALL):
            return
        here, there = self._context.name(node), self._context.name(far)
        but = (
            f"{here} had its commit in time"
            if heard == HEARD_ALL
            else "no fault, loss or late message explains it"
        )
        self._report_if_punctual("use", expiry, f"{happened} at {there} only, by {ms(expiry)}, but {but}")

    def _check_void(self, agreed: int) -> None:
        """Both ends heard enough, or neither did."""
        since = [self._planned if time == NEVER else time for time in self._opened]
        # After a gap in a trace, an entry may have been agreed later than is assumed.
        by = NEVER if any(trace_state.gaps for trace_state in self._trace_states) else agreed
        if any(self._restarted(side, since[side], by) for side in (0, 1)):
            return
        message = "is void, but neither end missed it, or has crashed since"
        measured = [end for end in self._ends if end["grade"] == e.MEASURED]
        if self._opened[0] < NEVER:
            self._report(
                "outcome", agreed, "opened at both ends and is void, but neither end has crashed since"
            )
        elif not measured:
            self._report("outcome", agreed, message)
        # An end records nothing when it takes up a measured pair, so a pause or a stall may have come between.
        elif all(end["flags"] & JOINED for end in measured) and not self._faults.on_nodes(
            [state.node for state in self._trace_states], self._planned, int(measured[0]["expiry"])
        ):
            self._report_if_punctual("outcome", agreed, message)

    def _check_verdict(self) -> None:
        h, request = self._histories, self._request
        if self._void is None or self._void["place"] > h.last_entry[request]:
            forgotten = all(
                self._restarted(side, time) for side, time in enumerate(self._opened) if time < NEVER
            )
            if self._opened[1] == NEVER and not self._ends[0]["flags"] & UNKNOWN_THERE:
                forgotten = forgotten and self._restarted(1, self._planned)
            if not forgotten:
                message = f"opened, but request {h.id[request]} ended before it had a verdict"
                self._report("outcome", h.settled[request], message)
            return
        for side in (0, 1):
            too_late = self._ledgers.lost_at[self._ledger] < h.told[request, side] < self._told_void[side]
            if too_late and not self._restarted(side, self._planned):
                who = self._ledgers.name(self._ledger, side)
                message = f"is void, but {who} was told that request {h.id[request]} had ended first"
                self._report("outcome", h.settled[request], message)
