"""Checks what the two ends' applications were told against their ledger: the last three promises."""

from typing import Final

import numpy as np

from swapchain.audit.checks.acts import Acts, Deliveries
from swapchain.audit.checks.ledger_set import Ledgers
from swapchain.audit.checks.request_history import RequestHistories, outcome_text
from swapchain.audit.findings import ms
from swapchain.audit.groups import Numbering, at, count, first_of, last_of, least, most, running_count
from swapchain.audit.rows import NEVER, SITE_RESTARTED, Rows, pick
from swapchain.formats import entries as e
from swapchain.formats import records as r

_ANSWER_MARGIN: Final = 100_000  # microseconds


def corrected(bits: Rows, bases: Rows, correction: Rows) -> Rows:
    """The bit that the follower's application gets."""
    both = correction & bases
    bit: Rows = bits ^ (both ^ both >> 1) & 1
    return bit


def listening(ledgers: Ledgers, ledger: Rows, end: int, last_heard_in: Rows) -> Rows:
    """An end that restarts is not told what it missed, unless it has asked or been told of the request since."""
    incarnation = ledgers.incarnations[ledger, end]
    found: Rows = (incarnation <= 1) | (last_heard_in == incarnation)
    return found


class Notifications:
    """It adds to the histories what the traces say."""

    def __init__(self, histories: RequestHistories, told: Rows) -> None:
        self._histories, self._ledgers, self._told = histories, histories.ledgers, told
        self._clock_error = self._ledgers.context.clock_error
        self._submits()
        self._accepts()
        self._outcomes()
        self._refusals()
        self._cancels()
        self._deliveries()
        self._voids()
        self._reopened()

    def _acts(self, kind: int) -> tuple[Acts, Rows]:
        """With the number of each one's request."""
        acts = Acts(self._ledgers, self._told, kind)
        return acts, self._histories.find(acts.ledger, acts.id)

    def _gone(self, acts: Acts, request: Rows) -> Rows:
        """If a request was lost with both disks, what the applications were told is all that is left.

        Returns the request of each such act, and -1 for the others.
        """
        acts.note_gone(gone := acts.before_loss & ~self._histories.entered.take(request))
        return np.where(gone, request, -1)

    def _submits(self) -> None:
        h, (acts, request) = self._histories, self._acts(r.SUBMIT)
        first = first_of(request, h.size)
        h.submitted, h.client = at(acts.time, first, NEVER), at(acts.rows["value"], first, r.OUTSIDE)
        h.measure = np.where(h.entered, h.measure, at(acts.rows["flags"] & 1, first) > 0)
        h.origin = np.where(h.entered | (first < 0), h.origin, at(acts.end, first))
        h.repeats = np.maximum(count(request, h.size) - 1, 0)
        h.submit_incarnation = most(request, acts.incarnation, h.size)
        # A built-in client's deadline runs from its first submission, however often it sends the request.
        timeout, deadline = self._ledgers.context.timeouts(h.client), h.entry["time"]
        allowed = np.minimum(at(acts.rows["c"], first).astype(np.int64), 40)
        self._allowed = np.where(allowed > 0, 1 << allowed, timeout)
        self._ledgers.flag(
            "outcome",
            h.entered & (deadline > h.submitted + timeout + self._clock_error),
            h.ledger,
            h.submitted,
            lambda i: (
                f"request {h.id[i]} was submitted at {ms(h.submitted[i])} for {ms(timeout[i])}, "
                f"but has its deadline at {ms(deadline[i])}"
            ),
        )

    def _accepts(self) -> None:
        h, (acts, request) = self._histories, self._acts(r.ACCEPT)
        outside = (h.entered & (h.entry["serial"] == 0)).take(request)
        self._outside_accepts = Acts(self._ledgers, self._told, r.ACCEPT, acts.at[outside]), request[outside]
        h.accept_incarnation = most(2 * request + acts.end, acts.incarnation, 2 * h.size).reshape(-1, 2)
        h.accepted = np.minimum(h.accepted, least(self._gone(acts, request), acts.time, h.size))
        acts.check(
            lambda i: f"request {acts.id[i]} was accepted", [acts.not_before(h.accepted.take(request))]
        )
        own = (acts.end == h.origin.take(request)) & (acts.incarnation == h.submit_incarnation.take(request))
        own &= h.submitted.take(request) < NEVER
        lives = 2 * acts.incarnation.astype(np.int64) + acts.end
        self._note_serving(acts.ledger[own], lives[own], acts.time[own], h.submitted.take(request)[own])

    def _note_serving(self, ledger: Rows, lives: Rows, accepted: Rows, submitted: Rows) -> None:
        groups = Numbering(ledger, lives)
        firsts, lasts = (
            least(groups.numbers, accepted, groups.size),
            most(groups.numbers, submitted, groups.size),
        )
        for i in np.flatnonzero(groups.is_first()).tolist():
            serving, life, group = self._ledgers.serving[ledger[i]], int(lives[i]), groups.numbers[i]
            first, last = serving.get(life, (NEVER, 0))
            serving[life] = min(first, int(firsts[group])), max(last, int(lasts[group]))

    def _outcomes(self) -> None:
        h, (acts, request) = self._histories, self._acts(r.OUTCOME)
        outcome, reason, gone = acts.rows["flags"], acts.rows["c"], self._gone(acts, request)
        last = last_of(gone, h.size)
        h.outcome = np.where(last >= 0, at(outcome, last), h.outcome)
        h.reason = np.where(last >= 0, at(reason, last), h.reason)
        h.settled = np.minimum(h.settled, least(gone, acts.time, h.size))
        h.told = least(2 * request + acts.end, acts.time, 2 * h.size).reshape(-1, 2)
        self._endings = Numbering(2 * request + acts.end, acts.incarnation)
        self._first_ending = at(acts.at, first_of(self._endings.numbers, self._endings.size), NEVER)
        repeats = np.zeros(len(request), np.int64)
        if self._endings.size <= len(request):
            repeats = running_count(self._endings.numbers, repeats + 1) - 1
        settled, deadline = h.settled.take(request), h.entry["time"].take(request)
        acts.check(
            lambda i: f"request {acts.id[i]} was {outcome_text(outcome[i], reason[i])}",
            [
                (
                    "outcome",
                    (outcome != h.outcome.take(request)) | (reason != h.reason.take(request)),
                    lambda i: (
                        f"the ledger has it {outcome_text(h.outcome[request[i]], h.reason[request[i]])}"
                    ),
                ),
                acts.not_before(settled),
                (
                    "outcome",
                    repeats > h.repeats.take(request) * (acts.end == h.origin.take(request)),
                    lambda i: (
                        f"it had been told so at {ms(h.told[request[i], acts.end[i]])}, and had not asked again"
                    ),
                ),
                (
                    "outcome",
                    (outcome == e.EXPIRED)
                    & h.entered.take(request)
                    & (acts.time + self._clock_error < deadline),
                    lambda i: f"its deadline was {ms(deadline[i])}",
                ),
            ],
        )
        heard = np.where(settled < NEVER, settled, -NEVER)
        np.maximum.at(self._ledgers.heard.reshape(-1), 2 * acts.ledger + acts.end, heard)

    def _refusals(self) -> None:
        h, (acts, request) = self._histories, self._acts(r.REFUSE)
        # If the site died as it refused, its client has asked again.
        final, reason = h.submit_incarnation.take(request) <= acts.incarnation, acts.rows["c"]
        entered = (h.entry["agreed"] < NEVER).take(request)
        acts.check(
            lambda i: f"request {acts.id[i]} was refused",
            [
                ("outcome", final & entered, lambda i: "it is in the ledger"),
                ("dropped", final & (reason == 0), lambda i: "not why"),
            ],
        )
        refused = np.where(final & ~entered, request, -1)
        h.refused = least(refused, acts.time, h.size)
        h.reason = np.where(h.refused < NEVER, at(reason, last_of(refused, h.size)), h.reason)

    def _cancels(self) -> None:
        h, (acts, request) = self._histories, self._acts(r.CANCEL)
        newest = h.newest_pair.take(request)
        late = acts.time < self._ledgers.context.made_at(newest)
        acts.check(
            lambda i: f"request {acts.id[i]} was cancelled",
            [
                acts.not_before(np.minimum(h.cancelled, h.settled).take(request)),
                ("outcome", late, lambda i: f"its pair {newest[i]} was begun after that"),
            ],
        )

    def _deliveries(self) -> None:
        h, acts = self._histories, Deliveries(self._ledgers, self._told, r.DELIVER)
        named, flags = acts.rows["value"], acts.rows["flags"]
        request, (held, entry) = h.find(acts.ledger, named), h.delivered.find(acts.ledger, acts.id)
        # Of a pair whose entry was lost with both disks, what the applications were told is all that is left.
        gone = acts.before_loss & ~held & ~h.voided.find(acts.ledger, acts.id)[0]
        self.gone = Deliveries(self._ledgers, pick(acts.rows, gone), r.DELIVER)
        self._heard_of = np.zeros((h.delivered.pairs.size, 2), bool)
        self._heard_of[h.delivered.pairs.find(acts.ledger, acts.id), acts.end] = True
        ended = (
            self._first_ending.take(self._endings.find(2 * request + acts.end, acts.incarnation)) < acts.at
        )
        bases, bits = entry["bases"], entry["bits"]
        basis = np.where(acts.end, bases[:, 1], bases[:, 0])
        bit = np.where(acts.end, corrected(bits[:, 1], basis, entry["correction"]), bits[:, 0])
        acts.check(
            acts.what,
            [
                (
                    "outcome",
                    ~held | (entry["request"] != named),
                    lambda i: f"the ledger has no such pair for request {named[i]}",
                ),
                (
                    "order",
                    acts.positions != entry["position"] % r.POSITIONS,
                    lambda i: f"the ledger has it at place {entry['position'][i]}",
                ),
                acts.not_before(entry["agreed"]),
                (
                    "outcome",
                    ended & (h.repeats.take(request) == 0),
                    lambda i: (
                        f"had been told at {ms(h.told[request[i], acts.end[i]])} that its request had ended"
                    ),
                ),
                (
                    "physics",
                    (entry["grade"] == e.MEASURED) & (flags != bit + 2 * basis),
                    lambda i: (
                        f"got bit {flags[i] & 1} in basis {flags[i] >> 1}, not {bit[i]} in basis {basis[i]}"
                    ),
                ),
            ],
        )

    def _voids(self) -> None:
        acts = Acts(self._ledgers, self._told, r.VOID)
        self._voided = Numbering(2 * acts.ledger + acts.end, acts.id)
        self._told_void = least(self._voided.numbers, acts.time, self._voided.size)
        agreed = self._histories.voided.find(acts.ledger, acts.id)[1]["agreed"]
        accepts, accepted = self._outside_accepts
        request = self._histories.find(acts.ledger, acts.rows["value"])
        lives = Numbering(2 * accepted + accepts.end, accepts.incarnation)
        first = at(accepts.at, first_of(lives.numbers, lives.size), -1)
        early = first.take(lives.find(2 * request + acts.end, acts.incarnation)) > acts.at
        acts.check(
            lambda i: f"pair {acts.id[i]} was void",
            [
                acts.not_before(agreed),
                ("order", early, lambda i: f"heard of its request {acts.rows['value'][i]} only later"),
            ],
        )

    def _reopened(self) -> None:
        """A restarted site that is told of a request which had ended before is told of its end in the same event."""
        h, ledgers, (acts, request) = self._histories, self._ledgers, self._outside_accepts
        place, settled = (acts.ledger, acts.end), h.settled.take(request)
        reopened = (settled < ledgers.last_boot[place]) & (acts.incarnation == ledgers.incarnations[place])
        reopened &= self._endings.find(2 * request + acts.end, acts.incarnation) < 0
        reopened &= (ledgers.lost_at.take(acts.ledger) == -NEVER) & ~ledgers.gaps.any(1).take(acts.ledger)
        for i in np.flatnonzero(reopened).tolist():  # it may have been killed within that event
            site = ledgers.trace_states[acts.ledger[i]][acts.end[i]]
            reopened[i] = ledgers.drained[acts.ledger[i]] or (
                site.last_time > acts.time[i] and not site.sealed
            )
        acts.check(
            lambda i: f"request {acts.id[i]} was open",
            [("outcome", reopened, lambda i: f"it had ended at {ms(settled[i])}")],
        )

    def told_void(self, ledger: Rows, end: int, chains: Rows) -> Rows:
        """When the end was first told that each pair is void."""
        return self._told_void.take(self._voided.find(2 * ledger + end, chains))

    def check_complete(self) -> None:
        """In a drained ledger, every request has been answered, and both ends have been told."""
        h, ledgers = self._histories, self._ledgers
        lost = np.minimum(np.minimum(h.submitted, h.accepted), h.told.min(1)) <= ledgers.lost_at.take(
            h.ledger
        )
        unrefused = (h.refused == NEVER) & ~lost
        owed = unrefused & ledgers.drained.take(h.ledger)
        ledgers.flag_unfinished(
            "dropped",
            self._left_waiting(unrefused & ~h.entered & (h.submitted < NEVER)) & owed,
            h.ledger,
            h.submitted,
            lambda i: (
                f"{ledgers.name(h.ledger[i], h.origin[i])} neither refused nor entered request {h.id[i]}, "
                f"submitted at {ms(h.submitted[i])}"
            ),
        )

        def has_no_outcome(i: int) -> str:
            return f"request {h.id[i]}, accepted at {ms(h.accepted[i])}, has no outcome on both disks"

        unended = owed & h.entered & (h.settled == NEVER)
        ledgers.flag_unfinished(
            "outcome", unended & (h.accepted < NEVER), h.ledger, h.accepted, has_no_outcome
        )
        ledgers.flag_unfinished(
            "dropped", unended & (h.accepted == NEVER), h.ledger, h.accepted, has_no_outcome
        )
        for end in (0, 1):
            self._check_told(end, owed & h.entered & (h.settled < NEVER))

    def _left_waiting(self, unanswered: Rows) -> Rows:
        """Those that were dropped. One that has ended with its site's process counts as refused from the next start.

        An outside client sees its connection break, and sends the key again as a new request. Built-in clients outlive
        their site, but not a change of its machine, after which the trace is sealed.
        """
        h = self._histories
        for i in np.flatnonzero(unanswered).tolist():
            site, submitted = self._ledgers.trace_states[h.ledger[i]][h.origin[i]], h.submitted[i]
            starts, gap_ends = site.boots[h.submit_incarnation[i] :], {stop for _, stop in site.gaps}
            sealed = min((seal for seal in site.seals if seal >= submitted), default=NEVER)
            outside = h.client[i] == r.OUTSIDE
            if self._was_passed_over(i) and all(stop < submitted for stop in gap_ends):
                continue
            if ends := [start for start in starts if start >= sealed or (outside and start not in gap_ends)]:
                h.refused[i], h.reason[i] = ends[0], SITE_RESTARTED
            unanswered[i] = not ends and all(stop < submitted for stop in gap_ends)
        return unanswered

    def _was_passed_over(self, i: int) -> bool:
        """Whether the same incarnation accepted a submission that was made after this one's answer was due.

        That shows that its ledger was reconciled, and its disk and route at work. Admission may take two deadlines.
        """
        h = self._histories
        life = int(2 * h.submit_incarnation[i] + h.origin[i])
        first, last = self._ledgers.serving[h.ledger[i]].get(life, (0, 0))
        return bool(last > max(first, int(h.submitted[i])) + 2 * int(self._allowed[i]) + _ANSWER_MARGIN)

    def _check_told(self, end: int, ended: Rows) -> None:
        h, ledgers = self._histories, self._ledgers
        accepted_in = h.accept_incarnation[:, end]
        last_heard_in = np.maximum(accepted_in, h.submit_incarnation * (h.origin == end))
        owed = listening(ledgers, h.ledger, end, last_heard_in) & ~ledgers.gaps[h.ledger, end]
        told = h.told[:, end] < NEVER
        ledgers.flag_untold(
            "outcome",
            ended & owed & ~(told & (accepted_in > 0)),
            h.ledger,
            end,
            h.settled,
            lambda i: (
                f"{ledgers.name(h.ledger[i], end)} was never told that request {h.id[i]} was "
                + ("accepted" if told[i] else outcome_text(h.outcome[i], h.reason[i]))
            ),
        )
        pairs, ledger = h.delivered.entries, h.delivered.ledger
        untold = ~self._heard_of[h.delivered.pairs.numbers, end] & ledgers.drained.take(ledger)
        if untold.any():
            since = np.where(
                ledgers.incarnations[h.ledger, end] > 1, ledgers.last_boot[h.ledger, end], -NEVER
            )
            owed &= (since < h.submitted) & (h.submitted < NEVER)
            ledgers.flag_untold(
                "order",
                untold & h.delivered.pairs.is_first() & owed.take(h.find(ledger, pairs["request"])),
                ledger,
                end,
                pairs["agreed"],
                lambda i: (
                    f"{ledgers.name(ledger[i], end)} was never told of delivered pair {pairs['chain'][i]}"
                ),
            )
