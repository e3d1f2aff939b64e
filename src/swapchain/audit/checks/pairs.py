"""Checks ledgers' pairs against what the hardware did, and lays them out as rows."""

from math import nan
from typing import Final

import numpy as np

from swapchain.audit.checks.acts import Rule
from swapchain.audit.checks.ledger_set import Message
from swapchain.audit.checks.notifications import Notifications, corrected
from swapchain.audit.checks.request_history import RequestHistories, or_none
from swapchain.audit.entry_rows import describe
from swapchain.audit.findings import ms
from swapchain.audit.groups import Numbering, at, count, last_of, least
from swapchain.audit.rows import END, JOINED, NEVER, NO_GRADE, NONE, PAIR, Rows, blank, join
from swapchain.formats import entries as e

_UNSEEN: Final = blank(END, grade=NO_GRADE, loaded=NONE, opened=NEVER, expiry=NONE, ceiling=nan, fidelity=nan)
_LETTERS: Final = np.array(
    [1 << (ord(e.BASIS_NAMES[n]) & 31) if n in e.BASIS_NAMES else 0 for n in range(256)]
)


class Pairs:
    """Columns for each pair that some end opened or that a ledger names, by ledger and identity.

    Of two values, the first is the sequencer's.
    """

    def __init__(self, histories: RequestHistories, notifications: Notifications, ends: Rows) -> None:
        self._histories, self._ledgers = histories, histories.ledgers
        of_ends, sides = self._ledgers.of(ends, "far")
        opened, named = ends["opened"] < NEVER, (histories.delivered, histories.voided)
        self._gone = gone = notifications.gone
        ledger = np.concatenate([of_ends[opened], gone.ledger, *(each.ledger for each in named)])
        chains = np.concatenate([ends["chain"][opened], gone.id, *(each.entries["chain"] for each in named)])
        pairs = Numbering(ledger, chains)
        first = np.flatnonzero(pairs.is_first())
        first = first.take(np.lexsort((chains.take(first), ledger.take(first))))
        self.ledger, self.chain = ledger.take(first), chains.take(first)
        found, numbers = pairs.find(of_ends, ends["chain"]), pairs.numbers.take(first)
        rows = [last_of(np.where(sides == side, found, -1), pairs.size).take(numbers) for side in (0, 1)]
        self._of_gone, self._numbers = pairs.find(gone.ledger, gone.id), numbers
        ends = join([ends, _UNSEEN])
        self.seen, self.ends = [each >= 0 for each in rows], [ends.take(each) for each in rows]
        self.delivered, self._delivery = histories.delivered.find(self.ledger, self.chain)
        self.void, self.void_entry = histories.voided.find(self.ledger, self.chain)
        self.told_void = [notifications.told_void(self.ledger, side, self.chain) for side in (0, 1)]
        self._request = histories.find(self.ledger, self._delivery["request"])

    def check(self) -> None:
        for side in (0, 1):
            self._check_open(side)
            self._check_delivered(side)

    def _check(self, chosen: Rows, times: Rows, what: Message, rules: list[Rule]) -> Rows:
        """Reports the first rule that each chosen pair breaks. Returns those that break none."""
        for heading, broken, but in rules:
            self._ledgers.flag(heading, chosen & broken, self.ledger, times, _joined(what, but))
            chosen = chosen & ~broken
        return chosen

    def _check_open(self, side: int) -> None:
        h, ledgers, end = self._histories, self._ledgers, self.ends[side]
        request, when, lost_at = (
            h.find(self.ledger, end["request"]),
            end["opened"],
            ledgers.lost_at.take(self.ledger),
        )
        opened = (when < NEVER) & (when > lost_at) & (h.submitted.take(request) > lost_at)
        asked, told = h.entry.take(request), h.told[request, side]

        def what(i: int) -> str:
            who = ledgers.name(self.ledger[i], side)
            return f"{who} opened pair {self.chain[i]} at {ms(when[i])} for request {end['request'][i]}, but"

        sound = self._check(
            opened,
            when,
            what,
            [
                (
                    "outcome",
                    ~h.entered.take(request) | (when < h.accepted.take(request)),
                    lambda i: "that was not accepted yet",
                ),
                ("outcome", when > told, lambda i: f"had been told its outcome at {ms(told[i])}"),
                (
                    "outcome",
                    end["expiry"] > asked["time"],
                    lambda i: f"its lease ran past the deadline of {ms(asked['time'][i])}",
                ),
                (
                    "use",
                    asked["measure"] | ((end["grade"] != e.CONFIRMED) & asked["confirmed"]),
                    lambda i: f"that does not take a {_grade(end['grade'][i])} pair",
                ),
            ],
        )
        # A late commit may shorten the hold. Only where nothing at all was lost or late is all of it owed.
        ledgers.flag(
            "use",
            sound & (when + asked["hold"] > end["expiry"]),
            self.ledger,
            when,
            lambda i: f"{what(i)} less than the hold of {ms(asked['hold'][i])} was left of its lease",
            ledgers.provisional.undisturbed,
        )
        remembers = ~ledgers.gaps[self.ledger, side] & (ledgers.last_boot[self.ledger, side] <= when)
        ledgers.flag_untold(
            "outcome",
            opened
            & ledgers.drained.take(self.ledger)
            & ~self.delivered
            & (self.told_void[side] == NEVER)
            & remembers,
            self.ledger,
            side,
            self.void_entry["agreed"],
            lambda i: f"{what(i)} was told neither that it was delivered nor that it was void",
        )

    def _check_delivered(self, side: int) -> None:
        h, ledgers, entry = self._histories, self._ledgers, self._delivery
        end, far, seen = self.ends[side], self.ends[1 - side], self.seen[side]
        measured, asked = entry["grade"] == e.MEASURED, h.entry.take(self._request)
        # Where ends could fall back, a pair is `confirmed` only if it opened so at both.
        far_fell_back = (end["grade"] == e.CONFIRMED) & (~self.seen[1 - side] | (far["grade"] == e.LEASED))
        far_fell_back &= ledgers.context.may_fall_back
        allowed = (end["grade"] == entry["grade"]) | (far_fell_back & (entry["grade"] == e.LEASED))
        wanted = asked["measure"] & (asked["letters"] & _LETTERS.take(end["basis"]) > 0)
        true = (end["flags"] & JOINED > 0) & (ledgers.context.strict or side == 0)
        own = true & (side == 0)  # the correction is the sequencer's
        claims = true if ledgers.context.claims_for_both else own
        least = np.maximum(asked["fidelity"], ledgers.context.least_fidelities(h.client.take(self._request)))
        self._check(
            self.delivered & (seen | ~ledgers.gaps[self.ledger, side]),
            np.minimum(entry["agreed"], end["opened"]),
            lambda i: f"pair {self.chain[i]} is delivered, but at {ledgers.name(self.ledger[i], side)}",
            [
                (
                    "use",
                    ~seen,
                    lambda i: (
                        "no half joined to the other end was measured" if measured[i] else "it never opened"
                    ),
                ),
                (
                    "outcome",
                    ~allowed | (~measured & (end["request"] != entry["request"])),
                    lambda i: f"it was a {_grade(end['grade'][i])} pair for request {end['request'][i]}",
                ),
                (
                    "physics",
                    measured
                    & ((end["basis"] != entry["bases"][:, side]) | (end["bit"] != entry["bits"][:, side])),
                    lambda i: (
                        f"the hardware gave bit {end['bit'][i]} in basis {end['basis'][i]}, "
                        f"against {describe(entry[i])} in basis {entry['bases'][i, side]}"
                    ),
                ),
                (
                    "outcome",
                    measured & h.entered.take(self._request) & ~wanted,
                    lambda i: (
                        f"it was measured in basis {end['basis'][i]}, which its request did not ask for"
                    ),
                ),
                (
                    "physics",
                    own & (entry["correction"] != end["correction"]),
                    lambda i: (
                        f"the swaps give correction {end['correction'][i]}, not {entry['correction'][i]}"
                    ),
                ),
                (
                    "physics",
                    (true & (least > end["ceiling"])) | (claims & (entry["fidelity"] > end["ceiling"])),
                    lambda i: (
                        f"its fidelity was at most {end['ceiling'][i]:.5f}, "
                        f"where {entry['fidelity'][i]:.5f} was claimed and {least[i]:.5f} asked for"
                    ),
                ),
            ],
        )

    def rows(self) -> Rows:
        """`PAIR` rows. It also gives each request the hops of its last pair."""
        (first, second), entry, rows = self.ends, self._delivery, np.zeros(len(self.chain), PAIR)
        counts, gaps = entry["agreed"] < NEVER, self._ledgers.gaps[self.ledger]
        for field in ("request", "hops", "grade", "expiry", "fidelity", "bias_x", "bias_z", "correction"):
            rows[field] = np.where(self.seen[0], first[field], second[field])
        rows["chain"], rows["ends"], rows["void"] = self.chain, self._ledgers.nodes[self.ledger], self.void
        rows["voided"] = or_none(self.void_entry["agreed"])
        rows["request"][self.void] = self.void_entry["request"][self.void]
        rows["grade"][(second["opened"] < NEVER) & (second["grade"] == e.LEASED)] = e.LEASED
        for field in ("request", "grade", "correction"):
            rows[field] = np.where(counts, entry[field], rows[field])
        for field, source, none in (
            ("position", "position", NONE),
            ("delivered", "agreed", NONE),
            ("claimed", "fidelity", nan),
        ):
            rows[field] = np.where(counts, entry[source], none)
        unknown = (~self.seen[0] & gaps[:, 0]) | (~self.seen[1] & gaps[:, 1])
        rows["one_sided"] = ((first["opened"] == NEVER) != (second["opened"] == NEVER)) & ~unknown
        measured = counts & (entry["grade"] == e.MEASURED)
        for side, end in enumerate(self.ends):
            rows["loaded"][:, side], rows["opened"][:, side] = end["loaded"], or_none(end["opened"])
            rows["bases"][:, side] = np.where(measured, entry["bases"][:, side], end["basis"])
            rows["bits"][:, side] = np.where(measured, entry["bits"][:, side], end["bit"])
        rows["bits"][:, 1] = corrected(rows["bits"][:, 1], rows["bases"][:, 1], rows["correction"])
        h = self._histories
        h.hops = at(rows["hops"], last_of(np.where(counts, self._request, self._add_gone(rows)), h.size))
        return rows

    def _add_gone(self, rows: Rows) -> Rows:
        """Each was delivered when an end was first told so. Returns their requests, and -1 for other pairs."""
        h, gone, size = self._histories, self._gone, len(rows) + 1
        act = last_of(self._of_gone, size).take(self._numbers)
        told, time = act >= 0, least(self._of_gone, gone.time, size).take(self._numbers)
        rows["delivered"][told], rows["position"][told] = time[told], gone.positions.take(act[told])
        rows["request"][told] = gone.rows["value"].take(act[told])
        requests = np.where(told, h.find(self.ledger, rows["request"]), -1)
        h.pairs = h.pairs + count(requests, h.size)
        return requests


def _joined(what: Message, but: Message) -> Message:
    return lambda i: f"{what(i)} {but(i)}"


def _grade(number: int) -> str:
    return e.GRADES[number] if number < len(e.GRADES) else f"grade {number}"
