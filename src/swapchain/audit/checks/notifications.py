"""Checks what the two ends' applications were told against their ledger: the last three promises."""

from collections import Counter
from collections.abc import Iterable
from typing import Final

from swapchain.audit.checks.request_history import RequestHistories, RequestHistory
from swapchain.audit.findings import Heading, ms
from swapchain.audit.rows import NEVER
from swapchain.formats import entries as e
from swapchain.formats import records as r

# An `ACT` row as a tuple. The checks on ledgers follow one request at a time.
Act = tuple[int, int, int, int, int, int, int, int, int, int, int, int]
TIME: Final = 0
KIND: Final = 7
NODE: Final = 8
INCARNATION: Final = 9


def corrected(bits: tuple[int, int], bases: tuple[int, int], correction: int) -> tuple[int, int]:
    """The bits that the two applications get."""
    return bits[0], bits[1] ^ (correction & bases[1]).bit_count() & 1


class Notifications:
    def __init__(self, histories: RequestHistories, acts: Iterable[Act]) -> None:
        """`acts` are the submissions, and then all that each end was told, in its order."""
        self._histories, self._ledger = histories, histories.ledger
        self._requests, self._clock_error = histories.requests, histories.ledger.context.clock_error
        self._delivered: list[set[int]] = [set(), set()]
        self.voided: list[dict[int, int]] = [{}, {}]  # when each end was first told
        self.gone: set[int] = set()  # requests and pairs that were told of, and then lost with both disks
        # Each end's incarnation, and the last position that it was told in it.
        self._places = [(0, -1), (0, -1)]
        self._heard_until = [-NEVER, -NEVER]  # when the last outcome that each end was told was agreed
        self._repeated_outcomes: Counter[tuple[int, int, int]] = Counter()
        follower = self._ledger.nodes[1]
        for act in acts:
            kind, end = act[KIND], 1 if act[NODE] == follower else 0
            if kind == r.ACCEPT:
                self._accept(act, end)
            elif kind == r.DELIVER:
                self._deliver(act, end)
            elif kind == r.OUTCOME:
                self._outcome(act, end)
            elif kind == r.SUBMIT:
                self._submit(act, end)
            elif kind == r.REFUSE:
                self._refuse(act, end)
            elif kind == r.CANCEL:
                self._cancel(act)
            else:
                self._void(act, end)

    def _wrong(self, heading: Heading, act: Act, what: str, but: str) -> None:
        if act[TIME] <= self._ledger.lost_at:
            self.gone.add(act[1])
            return
        who = self._ledger.context.name(act[NODE])
        self._ledger.report(heading, act[TIME], f"{who} was told at {ms(act[TIME])} that {what}, but {but}")

    def _is_gone(self, history: RequestHistory, act: Act) -> bool:
        """If the request was lost with both disks, what the applications were told is all that is left."""
        gone = history.entry is None and act[TIME] <= self._ledger.lost_at
        if gone:
            self.gone.add(history.id)
        return gone

    def _early(self, agreed: int) -> str:
        return (
            f"it was on both disks only at {ms(agreed)}" if agreed < NEVER else "it was never on both disks"
        )

    def _history(self, request: int, origin: int) -> RequestHistory:
        history = self._requests.get(request)
        if history is None:
            history = self._requests[request] = RequestHistory(request, origin)
        return history

    def _origin(self, request: int) -> int:
        return 1 if request % e.ID_NODES == self._ledger.nodes[1] else 0

    def _submit(self, act: Act, end: int) -> None:
        history = self._history(act[1], end)
        if history.submitted == NEVER:
            history.submitted, history.client = act[TIME], act[2]
            history.measure = history.measure if history.entry is not None else act[6] & 1 == 1
            self._check_deadline(history)
        else:
            history.repeats += 1
        history.submit_incarnation = act[INCARNATION]

    def _check_deadline(self, history: RequestHistory) -> None:
        """A built-in client's deadline runs from its first submission, however often it sends the request."""
        timeout = self._ledger.context.timeouts.get(history.client)
        if history.entry is None or timeout is None:
            return
        if history.entry.deadline > history.submitted + timeout + self._clock_error:
            self._ledger.report(
                "outcome",
                history.submitted,
                f"request {history.id} was submitted at {ms(history.submitted)} for {ms(timeout)}, "
                f"but has its deadline at {ms(history.entry.deadline)}",
            )

    def _cancel(self, act: Act) -> None:
        history = self._history(act[1], self._origin(act[1]))
        agreed, what = min(history.cancelled, history.settled), f"request {history.id} was cancelled"
        if act[TIME] < agreed:
            self._wrong("outcome", act, what, self._early(agreed))
        elif act[TIME] < self._ledger.context.made_at(history.newest_pair):
            self._wrong("outcome", act, what, f"its pair {history.newest_pair} was begun after that")

    def _refuse(self, act: Act, end: int) -> None:
        history, reason = self._history(act[1], end), act[5]
        if history.submit_incarnation > act[INCARNATION]:
            return  # the site died as it refused, so its client asked again
        if history.entry and history.accepted < NEVER:
            self._wrong("outcome", act, f"request {history.id} was refused", "it is in the ledger")
            return
        history.refused, history.reason = min(history.refused, act[TIME]), reason
        if not reason:
            self._wrong("dropped", act, f"request {history.id} was refused", "not why")

    def _accept(self, act: Act, end: int) -> None:
        history = self._history(act[1], self._origin(act[1]))
        history.accept_incarnation[end] = act[INCARNATION]
        if self._is_gone(history, act):
            history.accepted = min(history.accepted, act[TIME])
        if act[TIME] < history.accepted:
            self._wrong("outcome", act, f"request {history.id} was accepted", self._early(history.accepted))

    def _outcome(self, act: Act, end: int) -> None:
        time, request, _, _, _, reason, outcome, _, _, incarnation, _, _ = act
        history = self._history(request, self._origin(request))
        if self._is_gone(history, act):
            history.outcome, history.reason, history.settled = outcome, reason, min(history.settled, time)
        but = ""
        if outcome != history.outcome or reason != history.reason:
            but = f"the ledger has it {_outcome(history.outcome, history.reason)}"
        elif time < history.settled:
            but = self._early(history.settled)
        elif history.outcome_incarnation[end] == incarnation:
            self._repeated_outcomes[request, end, incarnation] += 1
            if self._repeated_outcomes[request, end, incarnation] > (
                history.repeats if end == history.origin else 0
            ):
                but = f"it had been told so at {ms(history.told[end])}, and had not asked again"
        elif outcome == e.EXPIRED and history.entry and time + self._clock_error < history.entry.deadline:
            but = f"its deadline was {ms(history.entry.deadline)}"
        if but:
            self._wrong("outcome", act, f"request {request} was {_outcome(outcome, reason)}", but)
        if history.settled < NEVER:
            self._heard_until[end] = max(self._heard_until[end], history.settled)
        history.outcome_incarnation[end], history.told[end] = incarnation, min(history.told[end], time)

    def _deliver(self, act: Act, end: int) -> None:
        time, chain, request, low, _, high, flags, _, _, incarnation, _, _ = act
        position, delivery = low + (high << 16), self._histories.delivered.get(chain)
        history, delivered = self._requests.get(request), self._delivered[end]
        asked_again = history is not None and history.repeats > 0 and chain in delivered
        last_incarnation, last = self._places[end]
        follows = incarnation == last_incarnation and (
            position == last + 1 or self._only_lost_between(last, position)
        )
        if follows or not asked_again:
            self._places[end] = incarnation, position
            if incarnation == last_incarnation and not follows:
                self._wrong_pair("order", act, position, f"the one before was at place {last}")
        delivered.add(chain)
        if delivery is None or delivery.request != request:
            self._wrong_pair("outcome", act, position, f"the ledger has no such pair for request {request}")
        elif position != delivery.position:
            self._wrong_pair("order", act, position, f"the ledger has it at place {delivery.position}")
        elif time < delivery.agreed:
            self._wrong_pair("outcome", act, position, self._early(delivery.agreed))
        elif history is not None and history.outcome_incarnation[end] == incarnation and not history.repeats:
            but = f"had been told at {ms(history.told[end])} that its request had ended"
            self._wrong_pair("outcome", act, position, but)
        elif delivery.grade == e.MEASURED:
            bases, bits = (
                delivery.entry.bases,
                corrected(delivery.entry.bits, delivery.entry.bases, delivery.entry.correction),
            )
            basis, bit = (bases[1], bits[1]) if end else (bases[0], bits[0])
            if flags != bit + 2 * basis:
                but = f"got bit {flags & 1} in basis {flags >> 1}, not {bit} in basis {basis}"
                self._wrong_pair("physics", act, position, but)

    def _only_lost_between(self, last: int, position: int) -> bool:
        """Nobody is told of a pair whose request was lost with both disks."""
        if self._ledger.lost_at < 0 or position <= last:
            return False
        between = (pair for pair in self._histories.delivered.values() if last < pair.position < position)
        histories = (self._requests.get(pair.request) for pair in between)
        return all(history is None or history.entry is None for history in histories)

    def _wrong_pair(self, heading: Heading, act: Act, position: int, but: str) -> None:
        self._wrong(heading, act, f"pair {act[1]} was delivered at place {position}", but)

    def _void(self, act: Act, end: int) -> None:
        self.voided[end].setdefault(act[1], act[TIME])
        agreed = self._histories.voided_at(act[1])
        if act[TIME] < agreed:
            self._wrong("outcome", act, f"pair {act[1]} was void", self._early(agreed))

    def check_complete(self) -> None:
        """After a drained run, every request has been answered, and both ends have been told."""
        ledger = self._ledger
        for history in self._requests.values():
            if history.refused < NEVER or self._lost(history):
                continue
            if history.entry is None:
                self._check_answered(history)
            elif history.settled == NEVER:
                message = (
                    f"request {history.id}, accepted at {ms(history.accepted)}, has no outcome on both disks"
                )
                ledger.report_unfinished(
                    "outcome" if history.accepted < NEVER else "dropped", history.accepted, message
                )
            else:
                self._check_told(history)
        self._check_deliveries()

    def _check_deliveries(self) -> None:
        ledger = self._ledger
        for end, trace_state in enumerate(ledger.trace_states):
            since = trace_state.boots[-1] if len(trace_state.boots) > 1 else -NEVER
            for chain in () if trace_state.gaps else self._histories.delivered.keys() - self._delivered[end]:
                delivery = self._histories.delivered[chain]
                history = self._requests.get(delivery.request)
                if history and self._listening(history, end) and since < history.submitted < NEVER:
                    who = ledger.context.name(trace_state.node)
                    self.report_untold(
                        "order", end, delivery.agreed, f"{who} was never told of delivered pair {chain}"
                    )

    def report_untold(self, heading: Heading, end: int, agreed: int, message: str) -> None:
        """An end hears the sequencer's entries in order, so once it has heard a later one, no more time would help."""
        ledger = self._ledger
        (ledger.report if agreed < self._heard_until[end] else ledger.report_unfinished)(
            heading, agreed, message
        )

    def _lost(self, history: RequestHistory) -> bool:
        return (
            min(min(history.submitted, history.accepted), min(history.told[0], history.told[1]))
            <= self._ledger.lost_at
        )

    def _listening(self, history: RequestHistory, end: int) -> bool:
        """An end that restarts is not told what it missed, unless it has been told of the request since."""
        incarnation = len(self._ledger.trace_states[end].boots)
        asked = end == history.origin and history.submit_incarnation == incarnation
        return incarnation <= 1 or asked or history.accept_incarnation[end] == incarnation

    def _check_answered(self, history: RequestHistory) -> None:
        trace_state = self._ledger.trace_states[history.origin]
        if history.submitted == NEVER or any(stop >= history.submitted for _, stop in trace_state.gaps):
            return
        if history.submit_incarnation < len(trace_state.boots):
            stopped = any(history.submitted <= seal <= trace_state.boots[-1] for seal in trace_state.seals)
            if history.client == r.OUTSIDE or stopped:
                return  # the client's connection broke, so it was not left waiting
        who = self._ledger.context.name(trace_state.node)
        message = (
            f"{who} neither refused nor entered request {history.id}, submitted at {ms(history.submitted)}"
        )
        self._ledger.report_unfinished("dropped", history.submitted, message)

    def _check_told(self, history: RequestHistory) -> None:
        for end in range(2):
            accept, outcome = history.accept_incarnation[end], history.outcome_incarnation[end]
            if (
                not (accept and outcome)
                and not self._ledger.trace_states[end].gaps
                and self._listening(history, end)
            ):
                what = "accepted" if outcome else _outcome(history.outcome, history.reason)
                who = self._ledger.context.name(self._ledger.nodes[end])
                message = f"{who} was never told that request {history.id} was {what}"
                self.report_untold("outcome", end, history.settled, message)


def _outcome(outcome: int, reason: int) -> str:
    message = e.OUTCOMES[outcome] if outcome < len(e.OUTCOMES) else f"outcome {outcome}"
    return f"{message} ({e.REASONS[reason]})" if 0 < reason < len(e.REASONS) else message
