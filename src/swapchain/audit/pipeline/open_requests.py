"""Parts the rows of the requests that are over, which can be checked now, from those that must wait for a later round.

A request is over at a time if no record or entry names it from then on, and none can rightly follow. What follows
even so names a request that the audit no longer holds, which is a violation. So one that may yet be named must wait.
"""

import numpy as np

from swapchain.audit.checks.ledger_set import LedgerRows, Ledgers
from swapchain.audit.checks.notifications import listening
from swapchain.audit.checks.request_history import requests_named
from swapchain.audit.groups import Numbering, count, least, most
from swapchain.audit.rows import NEVER, Rows, pick
from swapchain.formats import entries as e
from swapchain.formats import records as r


class OpenRequests:
    """`until` is by ledger. `later` are the `COPY` rows that are not among the entries yet."""

    def __init__(self, ledgers: Ledgers, rows: LedgerRows, later: Rows, until: Rows) -> None:
        self._ledgers, self._rows, self._until = ledgers, rows, until
        entries, told = rows.entries, rows.told
        self._tags, self._kinds = entries["tag"].copy(), told["kind"].copy()
        of_entries, (self._of_told, self._sides) = ledgers.of(entries, "peer")[0], ledgers.of(told, "b")
        made, asked = self._tags == e.REQUEST_TAG, self._kinds == r.SUBMIT
        ledger = np.append(of_entries[made], self._of_told[asked])
        self._requests = requests = Numbering(
            ledger, ids := np.append(entries["request"][made], told["id"][asked])
        )
        self._size = size = requests.size
        self._id, self._ledger = most(requests.numbers, ids, size), most(requests.numbers, ledger, size)
        self._entry_owners = requests.find(of_entries, entries["request"])
        named = requests_named(told)
        self._told_owners = np.where(self._kinds == r.PAIR, -1, requests.find(self._of_told, named))

        last = np.maximum(
            most(self._entry_owners, entries["agreed"], size), most(self._told_owners, told["time"], size)
        )
        of_later = ledgers.of(later, "peer")[0]
        last[requests.find(of_later, later["request"])] = NEVER
        last[self._own_pairs(of_entries)] = NEVER
        self._settled = self._when_settled()
        self._over = (last < until.take(self._ledger)) & self._answered() & self._client_has_heard()
        self._over[-1] = False
        unsettled, coming = (self._wanted > 0) & (self._settled == NEVER), later["tag"] == e.REQUEST_TAG
        made_at = ledgers.context.made_at(np.append(self._id[unsettled], later["request"][coming]))
        oldest = least(np.append(self._ledger[unsettled], of_later[coming]), made_at, len(ledgers) + 1)
        self._oldest = np.minimum(until, oldest[:-1])  # by ledger: no request from before then can get a pair

    def _own_pairs(self, of_entries: Rows) -> Rows:
        """Finds each pair's request. Returns those with an opened pair that lacks a verdict, which may come late."""
        entries, ends = self._rows.entries, self._rows.ends
        judged, opened = (self._tags == e.DELIVERED_TAG) | (self._tags == e.VOID_TAG), ends["opened"] < NEVER
        of_ends = self._ledgers.of(ends, "far")[0][opened]
        self._pairs = Numbering(
            np.append(of_entries[judged], of_ends), np.append(entries["chain"][judged], ends["chain"][opened])
        )
        by_entry, by_end = np.split(self._pairs.numbers, [np.count_nonzero(judged)])
        opened_for = self._requests.find(of_ends, ends["request"][opened])
        self._pair_owners = np.full(self._pairs.size, -1)
        self._pair_owners[by_end], self._pair_owners[by_entry] = opened_for, self._entry_owners[judged]
        return pick(opened_for, count(by_entry, self._pairs.size).take(by_end) == 0)

    def _when_settled(self) -> Rows:
        entries, owners = self._rows.entries, self._entry_owners
        self._wanted = most(
            np.where(self._tags == e.REQUEST_TAG, owners, -1), entries["pairs"], self._size, -1
        )
        pairs = np.where(self._tags == e.DELIVERED_TAG, owners, -1)
        ended = least(np.where(self._tags == e.ENDED_TAG, owners, -1), entries["agreed"], self._size)
        whole = (self._wanted > 0) & (count(pairs, self._size) >= self._wanted)
        return np.where(whole, most(pairs, entries["agreed"], self._size), ended)

    def _last_incarnation(self, chosen: Rows) -> Rows:
        """By request and end, of these acts."""
        listeners = np.where(chosen & (self._told_owners >= 0), 2 * self._told_owners + self._sides, -1)
        return most(listeners, self._rows.told["life"], 2 * self._size).reshape(-1, 2)

    def _answered(self) -> Rows:
        """It was refused, or each end has been told its outcome, or has restarted and heard of later ones."""
        asked, accepted, ended, refused = (
            self._last_incarnation(self._kinds == kind) for kind in (r.SUBMIT, r.ACCEPT, r.OUTCOME, r.REFUSE)
        )
        told: Rows = self._settled < NEVER
        for end in (0, 1):
            waits = listening(self._ledgers, self._ledger, end, np.maximum(asked, accepted)[:, end])
            passed = ~waits & (self._settled < self._ledgers.heard[self._ledger, end])
            told &= (ended[:, end] >= np.maximum(asked[:, end], 1)) | passed
        answered: Rows = told | ((self._wanted < 0) & (refused.max(1) >= np.maximum(asked.max(1), 1)))
        return answered

    def _client_has_heard(self) -> Rows:
        """A site that dies as it answers has its client ask again when it is back, however much later."""
        times, listeners = self._rows.told["time"], 2 * self._of_told + self._sides
        past = np.where(times < self._until.take(self._of_told), listeners, -1)
        alive = most(past, times, 2 * len(self._ledgers) + 1)
        origin = (self._ledgers.context.maker(self._id) == self._ledgers.nodes[self._ledger, 1]).astype(
            np.int64
        )
        own = np.where(self._sides == origin.take(self._told_owners), self._told_owners, -1)
        heard: Rows = most(own, times, self._size) < alive.take(2 * self._ledger + origin)
        return heard

    def split(self) -> tuple[LedgerRows, LedgerRows]:
        """The rows of the requests that are over, and the rest, without those of pairs that no request can have now."""
        rows, ledgers = self._rows, self._ledgers

        def of_pairs(table: Rows, peer: str, pair: str, time: str) -> tuple[Rows, Rows]:
            ledger = ledgers.of(table, peer)[0]
            found = self._pairs.find(ledger, table[pair])
            return self._over.take(self._pair_owners.take(found)), (found < 0) & (
                table[time] < self._oldest.take(ledger)
            )

        told, stale = self._over.take(self._told_owners), np.zeros(len(rows.told), bool)
        names = np.flatnonzero(self._kinds == r.PAIR)
        told[names], stale[names] = of_pairs(rows.told.take(names), "b", "value", "time")
        masks = [
            (self._over.take(self._entry_owners), np.zeros(len(rows.entries), bool)),
            (told, stale),
            of_pairs(rows.ends, "far", "chain", "expiry"),
            of_pairs(rows.misses, "far", "chain", "expiry"),
        ]
        return (
            LedgerRows(*(pick(table, over) for table, (over, _) in zip(rows, masks, strict=True))),
            LedgerRows(*(pick(table, ~(over | old)) for table, (over, old) in zip(rows, masks, strict=True))),
        )
