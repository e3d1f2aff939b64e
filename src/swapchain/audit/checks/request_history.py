"""Reads ledgers' entries into the history of each request, and checks that they make sense together."""

from typing import Final

import numpy as np

from swapchain.audit.checks.ledger_set import LedgerRows, Ledgers, Message
from swapchain.audit.entry_rows import describe
from swapchain.audit.findings import Heading, ms
from swapchain.audit.groups import Numbering, at, count, first_of, least, most, running_count
from swapchain.audit.rows import ENTRY, NEVER, NONE, REFUSED, REQUEST, Rows, blank, join, one_of, pick
from swapchain.formats import entries as e
from swapchain.formats import records as r

_NAMES_A_REQUEST: Final = one_of(r.SUBMIT, r.REFUSE, r.ACCEPT, r.OUTCOME, r.CANCEL)
_NO_ENTRY: Final = blank(ENTRY, agreed=NEVER)


def requests_named(told: Rows) -> Rows:
    """A PAIR record names none."""
    return np.where(_NAMES_A_REQUEST.take(told["kind"]), told["id"], told["value"])


class ByPair:
    """Entries of one kind, and the first that names each pair."""

    def __init__(self, ledgers: Ledgers, entries: Rows) -> None:
        self.entries, self.ledger = entries, ledgers.of(entries, "peer")[0]
        self.pairs = Numbering(self.ledger, entries["chain"])
        self._first = first_of(self.pairs.numbers, self.pairs.size)

    def find(self, ledger: Rows, chains: Rows) -> tuple[Rows, Rows]:
        """Whether each pair has an entry, and that entry."""
        rows = self._first.take(self.pairs.find(ledger, chains))
        return rows >= 0, join([self.entries, _NO_ENTRY]).take(rows)


class RequestHistories:
    """Columns by the number of a request, and some also by end."""

    def __init__(self, ledgers: Ledgers, rows: LedgerRows) -> None:
        self.ledgers, entries, tags = ledgers, rows.entries, rows.entries["tag"].copy()
        made, acts = (
            pick(entries, tags == e.REQUEST_TAG),
            pick(rows.told, _NAMES_A_REQUEST.take(rows.told["kind"])),
        )
        ledger = np.append(ledgers.of(made, "peer")[0], ledgers.of(acts, "b")[0])
        requests = Numbering(ledger, ids := np.append(made["request"], acts["id"]))
        self.find, self.size = requests.find, requests.size
        self.id, self.ledger = np.zeros((2, self.size), np.int64)
        self.id[requests.numbers], self.ledger[requests.numbers] = ids, ledger
        numbers = requests.numbers[: len(made)]
        first = first_of(numbers, self.size)
        self.entered, self.entry = first >= 0, join([made, _NO_ENTRY]).take(first)
        self.accepted = self.entry["agreed"].copy()  # when it was on both disks
        by_identity = ledgers.context.maker(self.id) == ledgers.nodes[self.ledger, 1]
        self.origin = np.where(self.entered, self.entry["stream"], by_identity).astype(np.int64)
        again = first.take(numbers) != np.arange(len(made))
        self._flag("outcome", again, made, lambda i: f"request {made['request'][i]} is entered twice")
        self.made = pick(made, ~again)  # each request's entry

        cancels = pick(entries, tags == e.CANCEL_TAG)
        self.cancelled = least(self._named_by(cancels), cancels["agreed"], self.size)
        tags[entries["stream"] > 0] = e.OPENED_TAG  # only the sequencer's verdicts count
        self.delivered = ByPair(ledgers, pick(entries, tags == e.DELIVERED_TAG))
        self.voided = ByPair(ledgers, pick(entries, tags == e.VOID_TAG))
        self._check_pairs()
        self._follow(pick(entries, (tags == e.DELIVERED_TAG) | (tags == e.ENDED_TAG)))

        # From the traces.
        self.client, self.measure = np.full(self.size, r.OUTSIDE), self.entry["measure"].copy()
        self.submitted, self.refused = np.full((2, self.size), NEVER)
        self.repeats, self.hops = np.zeros((2, self.size), np.int64)
        self.submit_incarnation = np.zeros(self.size, np.int64)  # the origin's, at the last SUBMIT
        self.accept_incarnation = np.zeros((self.size, 2), np.int64)  # the last in which each end was told
        self.told = np.full((self.size, 2), NEVER)  # its outcome, for the first time

    def _named_by(self, entries: Rows) -> Rows:
        return self.find(self.ledgers.of(entries, "peer")[0], entries["request"])

    def _flag(self, heading: Heading, wrong: Rows, entries: Rows, message: Message) -> None:
        if wrong.any():
            self.ledgers.flag(heading, wrong, self.ledgers.of(entries, "peer")[0], entries["agreed"], message)

    def _check_pairs(self) -> None:
        delivered, voided = self.delivered.entries, self.voided.entries
        again = ~self.delivered.pairs.is_first()
        self._flag(
            "order", again, delivered, lambda i: f"pair {delivered['chain'][i]} is delivered at two places"
        )
        both = self.voided.pairs.is_first() & (
            self.delivered.pairs.find(self.voided.ledger, voided["chain"]) >= 0
        )
        self._flag("outcome", both, voided, lambda i: f"pair {voided['chain'][i]} is both delivered and void")

    def _follow(self, verdicts: Rows) -> None:
        """Through the `Delivered` and `Ended` entries. A request ends at the latter, or at its last pair."""
        request, is_pair = self._named_by(verdicts), verdicts["tag"] == e.DELIVERED_TAG
        known = self.entered.take(request)
        ends = known & (~is_pair | (running_count(request, is_pair) == self.entry["pairs"].take(request)))
        last = first_of(np.where(ends, request, -1), self.size)
        after = (last.take(request) >= 0) & (np.arange(len(verdicts)) > last.take(request))
        self.outcome = at(np.where(is_pair, e.DELIVERED, verdicts["outcome"]).astype(np.int64), last, e.OPEN)
        self.reason = at(verdicts["reason"].astype(np.int64), last)
        self.settled = at(verdicts["agreed"], last, NEVER)  # when its outcome was on both disks
        self.last_entry = at(verdicts["place"], last, NEVER)  # the place of the entry that ended it
        counted = np.where(known & is_pair & ~after, request, -1)
        self.newest_pair = most(counted, verdicts["chain"], self.size)
        self.pairs = count(np.where(verdicts["agreed"] < NEVER, counted, -1), self.size)

        def what(i: int) -> str:
            return "a delivered pair" if is_pair[i] else "a second outcome"

        # The request's own entry may be on a disk that is gone.
        whole = self.ledgers.lost_at.take(self.ledgers.of(verdicts, "peer")[0]) == -NEVER
        self._flag(
            "outcome",
            ~known & whole & (verdicts["agreed"] < NEVER),
            verdicts,
            lambda i: f"{what(i)} names request {verdicts['request'][i]}, which it does not hold",
        )
        self._flag(
            "outcome",
            after,
            verdicts,
            lambda i: (
                f"{what(i)} follows request {verdicts['request'][i]}'s end as "
                f"{outcome_text(self.outcome[request[i]])} at {ms(self.settled[request[i]])}"
            ),
        )
        outcome = verdicts["outcome"]
        sound = (outcome == e.EXPIRED) | ((outcome == e.FAILED) & (verdicts["reason"] > 0))
        self._flag(
            "outcome",
            ends & ~is_pair & ~after & ~sound,
            verdicts,
            lambda i: f"{describe(verdicts[i])} is neither an expiry nor a failure with a reason",
        )

    def _may_have_ended_in_a_gap(self, request: int) -> bool:
        """One whose client is not known to have been told. It could have been until its site next started."""
        ends, settled = self.ledgers.trace_states[self.ledger[request]], self.settled[request]
        latest = min((boot for boot in ends[self.origin[request]].boots if boot >= settled), default=NEVER)
        return any(since <= latest and settled <= until for end in ends for since, until in end.gaps)

    def _first_submitted(self) -> Rows:
        """Not known of a request that is older than the first submission on record, and was made within a gap."""
        context = self.ledgers.context
        submitted: Rows = self.submitted.copy()
        earliest, latest = context.made_at(self.id), self.id // e.ID_NODES + context.clock_error
        older = self.ledgers.gaps[self.ledger, self.origin] & (latest < submitted) & (submitted < NEVER)
        for i in np.flatnonzero(older).tolist():
            gaps = self.ledgers.trace_states[self.ledger[i]][self.origin[i]].gaps
            if any(since <= latest[i] and earliest[i] <= until for since, until in gaps):
                submitted[i] = NEVER
        return submitted

    def rows(self) -> Rows:
        """`REQUEST` rows, by ledger. An outcome that is on one disk only does not count yet."""
        refused, settled = self.refused < NEVER, self.settled < NEVER
        told = self.told[np.arange(self.size), self.origin]
        ended = np.select([refused, told < NEVER], [self.refused, told], self.settled)
        rows, nodes = np.zeros(self.size, REQUEST), self.ledgers.nodes
        rows["src"], rows["dst"] = nodes[self.ledger, self.origin], nodes[self.ledger, 1 - self.origin]
        for field in ("id", "client", "measure", "pairs", "hops"):
            rows[field] = getattr(self, field)
        submitted = self._first_submitted()
        for field, times in (("submitted", submitted), ("accepted", self.accepted), ("ended", ended)):
            rows[field] = or_none(times)
        timed = np.maximum(ended, submitted) < NEVER
        for i in np.flatnonzero(timed & ~refused & (told == NEVER)).tolist():
            timed[i] = not self._may_have_ended_in_a_gap(i)
        rows["wait"] = np.where(timed, ended - submitted, NONE)
        rows["outcome"] = np.select([refused, settled], [REFUSED, self.outcome], e.OPEN)
        rows["asked"], rows["reason"] = self.entry["pairs"], self.reason * (refused | settled)
        return rows.take(np.lexsort((self.id[:-1], self.ledger[:-1])))


def or_none(times: Rows) -> Rows:
    return np.where(times == NEVER, NONE, times)


def outcome_text(outcome: int, reason: int = 0) -> str:
    message = e.OUTCOMES[outcome] if outcome < len(e.OUTCOMES) else f"outcome {outcome}"
    return f"{message} ({e.REASONS[reason]})" if 0 < reason < len(e.REASONS) else message
