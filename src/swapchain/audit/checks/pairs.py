"""Checks one ledger's pairs against what the hardware did, and lays out its requests and pairs as rows."""

from math import nan
from typing import Final

from swapchain.audit.checks.disturbances import drain_trouble
from swapchain.audit.checks.ends import UNSEEN, End
from swapchain.audit.checks.notifications import Notifications, corrected
from swapchain.audit.checks.request_history import DeliveredEntry, RequestHistories, RequestHistory
from swapchain.audit.checks.verdicts import Verdicts
from swapchain.audit.findings import Heading, ms
from swapchain.audit.rows import END, NEVER, NONE, PAIR, REFUSED, REQUEST, layout
from swapchain.formats import entries as e

_unpack_ends: Final = layout(END).iter_unpack
_pack_pair: Final = layout(PAIR).pack
_pack_request: Final = layout(REQUEST).pack


class PairCheck:
    def __init__(self, histories: RequestHistories, notifications: Notifications, ends: bytes) -> None:
        self._histories, self._notifications, self._ledger = histories, notifications, histories.ledger
        context = histories.ledger.context
        self._strict: bool = context.strict
        self._least_fidelity: dict[int, float] = context.least_fidelity
        # A late commit may shorten the hold. Only where nothing at all was lost or late is all of it owed.
        self._on_time = not (context.faults or context.scenario.faults or drain_trouble(context))
        self._ends: list[dict[int, End]] = [{}, {}]
        self._chains = histories.delivered.keys() | histories.voided.keys()
        for row in _unpack_ends(ends):
            end = End(row)
            self._ends[0 if end.node == self._ledger.nodes[0] else 1][end.chain] = end
            if end.opened < NEVER:
                self._chains.add(end.chain)

    def check(self, drained: bool, verdicts: Verdicts) -> bytes:
        """Returns the `PAIR` rows."""
        rows = []
        for chain in sorted(self._chains):
            first, second = self._ends[0].get(chain, UNSEEN), self._ends[1].get(chain, UNSEEN)
            delivery = self._histories.delivered.get(chain)
            for side in range(2):
                end = second if side else first
                if end.opened < NEVER and end.opened > self._ledger.lost_at:
                    self._check_open(end, side, must_void=drained and delivery is None)
                if delivery is not None:
                    self._check_delivered(delivery, end, side, first if side else second)
            if delivery is None and self._strict:
                verdicts.check(chain, (first, second))
            rows.append(self._row(chain, first, second, delivery))
        return b"".join(rows)

    def _check_open(self, end: End, side: int, must_void: bool) -> None:
        history = self._histories.requests.get(end.request)
        if history is not None and history.submitted <= self._ledger.lost_at:
            return
        if history is None or history.entry is None or end.opened < history.accepted:
            self._wrong_open("outcome", end, "that was not accepted yet")
        elif end.opened > history.told[side]:
            self._wrong_open("outcome", end, f"had been told its outcome at {ms(history.told[side])}")
        elif end.expiry > history.entry.deadline:
            self._wrong_open(
                "outcome", end, f"its lease ran past the deadline of {ms(history.entry.deadline)}"
            )
        elif self._on_time and end.opened + history.entry.hold > end.expiry:
            self._wrong_open(
                "use", end, f"less than the hold of {ms(history.entry.hold)} was left of its lease"
            )
        elif history.measure or (end.grade != e.CONFIRMED and history.entry.confirmed):
            self._wrong_open("use", end, f"that does not take a {e.GRADES[end.grade]} pair")
        if must_void and end.chain not in self._notifications.voided[side]:
            trace_state = self._ledger.trace_states[side]
            if not trace_state.gaps and trace_state.boots[-1] <= end.opened:
                message = self._of_open(end, "was told neither that it was delivered nor that it was void")
                self._notifications.report_untold(
                    "outcome", side, self._histories.voided_at(end.chain), message
                )

    def _wrong_open(self, heading: Heading, end: End, but: str) -> None:
        self._ledger.report(heading, end.opened, self._of_open(end, but))

    def _of_open(self, end: End, but: str) -> str:
        what = f"{self._ledger.context.name(end.node)} opened pair {end.chain} at {ms(end.opened)}"
        return f"{what} for request {end.request}, but {but}"

    def _check_delivered(self, delivery: DeliveredEntry, end: End, side: int, far: End) -> None:
        if (wrong := self._fault_in(delivery, end, side, far)) is not None:
            who = self._ledger.context.name(self._ledger.nodes[side])
            message = f"pair {delivery.entry.chain} is delivered, but at {who} {wrong[1]}"
            self._ledger.report(wrong[0], min(delivery.agreed, end.opened), message)

    def _fault_in(
        self, delivery: DeliveredEntry, end: End, side: int, far: End
    ) -> tuple[Heading, str] | None:
        entry, measured = delivery.entry, delivery.grade == e.MEASURED
        history = self._histories.requests.get(delivery.request)
        asked = None if history is None else history.entry
        if end is UNSEEN:
            but = "no half joined to the other end was measured" if measured else "it never opened"
            return None if self._ledger.trace_states[side].gaps else ("use", but)
        # A pair is `confirmed` only if it opened so at both ends.
        far_fell_back = end.grade == e.CONFIRMED and (far is UNSEEN or far.grade == e.LEASED)
        allowed = end.grade == delivery.grade or (far_fell_back and delivery.grade == e.LEASED)
        if not allowed or (not measured and end.request != delivery.request):
            return "outcome", f"it was a {e.GRADES[end.grade]} pair for request {end.request}"
        if measured and (end.basis != entry.bases[side] or end.bit != entry.bits[side]):
            return "physics", f"the hardware gave bit {end.bit} in basis {end.basis}, against {entry}"
        if (
            measured
            and asked is not None
            and not (asked.measure and e.BASIS_NAMES.get(end.basis, "?") in asked.bases)
        ):
            return "outcome", f"it was measured in basis {end.basis}, which its request did not ask for"
        if not end.joined or (side and not self._strict):
            return None
        if side == 0 and entry.correction != end.correction:
            return "physics", f"the swaps give correction {end.correction}, not {entry.correction}"
        least = 0.0 if asked is None else asked.min_fidelity
        least = max(least, 0.0 if history is None else self._least_fidelity.get(history.client, 0.0))
        if least > end.ceiling or (
            side == 0 and entry.fidelity > end.ceiling
        ):  # the claim is the sequencer's
            message = f"{entry.fidelity:.5f} was claimed and {least:.5f} asked for"
            return "physics", f"its fidelity was at most {end.ceiling:.5f}, where {message}"
        return None

    def _row(self, chain: int, first: End, second: End, delivery: DeliveredEntry | None) -> bytes:
        seen, ledger, void = (
            second if first is UNSEEN else first,
            self._ledger,
            self._histories.voided.get(chain),
        )
        one_sided = (first.opened == NEVER) != (second.opened == NEVER) and not (
            (first is UNSEEN and ledger.trace_states[0].gaps)
            or (second is UNSEEN and ledger.trace_states[1].gaps)
        )
        request, grade, correction = (
            seen.request if void is None else void.request,
            e.LEASED if second.opened < NEVER and second.grade == e.LEASED else seen.grade,
            seen.correction,
        )
        bases, bits = (first.basis, second.basis), (first.bit, second.bit)
        position, agreed, claimed = NONE, NONE, nan
        if delivery is not None and delivery.agreed < NEVER:
            entry, position, agreed = delivery.entry, delivery.position, delivery.agreed
            request, grade, correction, claimed = (
                delivery.request,
                delivery.grade,
                entry.correction,
                entry.fidelity,
            )
            if grade == e.MEASURED:
                bases, bits = entry.bases, entry.bits
            if (history := self._histories.requests.get(request)) is not None:
                history.hops = seen.hops
        bits = corrected(bits, bases, correction)
        return _pack_pair(
            chain, request, ledger.nodes[0], ledger.nodes[1], seen.hops, grade, position, void is not None,
            one_sided, first.loaded, second.loaded, _or_none(first.opened), _or_none(second.opened),
            seen.expiry, agreed, seen.fidelity, claimed, correction, bases[0], bases[1], bits[0], bits[1],
        )  # fmt: skip


def request_rows(histories: RequestHistories) -> bytes:
    return b"".join(
        [_request_row(history, histories.ledger.nodes) for history in histories.requests.values()]
    )


def _request_row(history: RequestHistory, nodes: tuple[int, int]) -> bytes:
    """A `REQUEST` row. An outcome that is on one disk only does not count yet."""
    outcome, reason, ended = e.OPEN, 0, NEVER
    if history.refused < NEVER:
        outcome, reason, ended = REFUSED, history.reason, history.refused
    elif history.settled < NEVER:
        told = history.told[history.origin]
        outcome, reason, ended = history.outcome, history.reason, told if told < NEVER else history.settled
    wait = ended - history.submitted if max(ended, history.submitted) < NEVER else NONE
    source, target = (nodes[1], nodes[0]) if history.origin else nodes
    return _pack_request(
        history.id, source, target, history.client, history.measure,
        0 if history.entry is None else history.entry.pairs,
        history.pairs, history.hops, _or_none(history.submitted), _or_none(history.accepted), _or_none(ended), wait,
        outcome, reason,
    )  # fmt: skip


def _or_none(time: int) -> int:
    return NONE if time == NEVER else time
