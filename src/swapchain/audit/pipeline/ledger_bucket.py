"""The third phase, for one bucket of ledgers: in the last round all that is left, and before that what is over."""

from collections.abc import Iterator
from copy import deepcopy
from typing import Final

import numpy as np

from swapchain.audit.checks.copies import NO_ROWS, Copies
from swapchain.audit.checks.disturbances import FaultMap, resumptions
from swapchain.audit.checks.keys import KEY, check_keys, keys_of
from swapchain.audit.checks.ledger_set import LedgerRows, Ledgers, ledger_keys
from swapchain.audit.checks.ledger_state import LedgerState
from swapchain.audit.checks.ledgers import MergedLedger
from swapchain.audit.checks.notifications import Notifications
from swapchain.audit.checks.order import check_order
from swapchain.audit.checks.pairs import Pairs
from swapchain.audit.checks.request_history import RequestHistories, requests_named
from swapchain.audit.checks.retold import MAY_BE_RETOLD, check_retold, entries_to_shelve
from swapchain.audit.checks.verdicts import check_verdicts
from swapchain.audit.context import RunContext
from swapchain.audit.groups import Numbering
from swapchain.audit.pipeline.open_requests import OpenRequests
from swapchain.audit.pipeline.partial_result import LOST_LEDGERS, PartialResult
from swapchain.audit.rows import (
    COPY,
    END,
    ENTRY,
    MISS,
    NEVER,
    TOLD,
    Rows,
    distinct,
    join,
    one_of,
    pick,
    stable_order,
    widened,
)
from swapchain.audit.traces import TraceState
from swapchain.formats import entries as e
from swapchain.formats import records as r

# The tables that it reads, each with its rows' type and the field that names the other end.
TABLES: Final = {
    "told": (TOLD, "b"),
    "disks": (COPY, "peer"),
    "ends": (END, "far"),
    "misses": (MISS, "far"),
    "keys": (KEY, "peer"),
}
SHELVES: Final = TABLES | {"entries": (ENTRY, "peer")}  # the last is read only if something is told again
_CHECKED: Final = one_of(e.REQUEST_TAG, e.CANCEL_TAG, e.DELIVERED_TAG, e.VOID_TAG, e.ENDED_TAG)

Tables = dict[str, Rows]


class LedgerBucket:
    """`earlier` has the states of the bucket's ledgers after the last round. Records have been read up to `until`."""

    def __init__(
        self,
        context: RunContext,
        trace_states: list[TraceState],
        faults: FaultMap,
        tables: Tables,
        earlier: dict[int, LedgerState],
        until: int,
    ) -> None:
        self._context, self.trace_states, self._faults, self._until = context, trace_states, faults, until
        self.totals = totals = PartialResult()
        self._tables = tables = {
            name: self._between_sites(rows, TABLES[name][1]) for name, rows in tables.items()
        }
        named = [ledger_keys(rows["node"], rows[TABLES[name][1]]) for name, rows in tables.items()]
        keys = distinct(np.concatenate([np.array(list(earlier), np.int64), *named]))
        self._ledgers = ledgers = Ledgers(context, trace_states, keys, totals.findings, totals.provisional)
        totals.ledgers = {
            key: deepcopy(earlier[key]) if key in earlier else LedgerState() for key in keys.tolist()
        }
        self._states = list(totals.ledgers.values())
        self._since = np.array([state.until for state in self._states], np.int64)
        self._copies = Copies(tables["disks"], trace_states)

        synced = tables["told"]["kind"] == r.SYNC
        syncs, self._told = pick(tables["told"], synced), pick(tables["told"], ~synced)
        ledger, end = ledgers.of(syncs, "b")
        stops = np.bincount(2 * ledger + end, minlength=2 * len(ledgers)).cumsum()
        parts = np.split(syncs.take(stable_order(2 * ledger + end)), stops)
        self._merged = [
            MergedLedger(ledgers, number, state, self._copies, parts[2 * number : 2 * number + 2], until)
            for number, state in enumerate(self._states)
        ]
        for number, state in enumerate(self._states):
            ledgers.lost_at[number], ledgers.heard[number] = state.lost_at, state.heard
            ledgers.serving[number] = state.serving

    def _between_sites(self, rows: Rows, peer: str) -> Rows:
        beyond = rows[peer] >= len(self.trace_states)
        self.totals.findings.flag(
            "outcome",
            beyond,
            np.zeros(len(rows), np.int64),
            lambda i: (
                f"{self._context.name(rows['node'][i])} has a ledger with node {rows[peer][i]}, which does not exist"
            ),
        )
        return pick(rows, ~beyond) if beyond.any() else rows

    def check_all(self, shelves: Iterator[bytes]) -> None:
        """`shelves` are the entries that earlier rounds have shelved, the newest first."""
        context, ledgers, taken = self._context, self._ledgers, []
        if not len(ledgers):
            return
        vanished = frozenset(state.node for state in self.trace_states if not state.sealed)
        # A run with no end on record may have been copied, file by file, while it went on.
        told_of = self._copies.told_of(self._told) if context.facts is None else None
        for number, ledger in enumerate(self._merged):
            low, high = ledgers.nodes[number].tolist()
            ledger.read_streams()
            if told_of is not None:
                ledger.note_outdated_disks(told_of)
                ledgers.lost_at[number] = max(ledger.state.lost_at, ledger.lacks_entries_until())
            ledgers.drained[number] = context.drained and not context.separated(low, high, vanished)
            if ledgers.drained[number]:
                ledger.check_disks()
            taken += [stream.take(len(stream.rows)) for stream in ledger.streams]
            ledger.state.until = NEVER
        made, earlier = self._check(self._without_revived(self._rows(taken, shelves))), self._tables["keys"]
        # A key that was lost with both disks is free again.
        earlier = pick(earlier, ledgers.lost_at.take(ledgers.of(earlier, "peer")[0]) == -NEVER)
        check_keys(ledgers, join([earlier, keys_of(ledgers, made)]))
        self.totals.add(LOST_LEDGERS, int(np.count_nonzero(ledgers.lost_at > -NEVER)))
        self.totals.ledgers = {}

    def check_what_is_over(
        self, settled: int, circuits: Rows, shelve_all: bool, shelves: Iterator[bytes]
    ) -> tuple[Tables, Tables]:
        """Returns the rows that wait for the next round, and those that are shelved for the last.

        Every pair has its `END` rows that was planned before `settled`, and before these `circuits` of its ledger.
        """
        ledgers, states = self._ledgers, self._states
        if not len(ledgers):
            return {}, {}
        shelved = self._shelve(shelve_all)
        limits, of_circuits = np.full(len(ledgers) + 1, settled), ledgers.of(circuits, "b")[0]
        np.minimum.at(limits, of_circuits, self._context.made_at(circuits["id"]))
        taken, later, syncs = [], [NO_ROWS], []
        for ledger, limit in zip(self._merged, limits.tolist(), strict=False):
            if not ledger.state.shelved:
                ledger.read_streams()
                counts, stalled = zip(
                    *(stream.agreed_before(limit) for stream in ledger.streams), strict=True
                )
                taken += [stream.take(count) for stream, count in zip(ledger.streams, counts, strict=True)]
                later += [rows for stream in ledger.streams for rows in stream.held]
                ledger.state.until = max(ledger.state.until, min(stalled))
                syncs += ledger.syncs_still_needed()
        copies, until = (
            self._copies.rows.take(np.concatenate(later)),
            np.array([state.until for state in states]),
        )
        over, waiting = OpenRequests(
            ledgers, self._rows(taken, shelves), copies, np.where([s.shelved for s in states], -NEVER, until)
        ).split()
        ledgers.patient = True
        made = self._check(over)
        check_keys(ledgers, keys_of(ledgers, pick(made, made["serial"] != 0)))
        if len(outside := pick(made, made["serial"] == 0)):  # they may be named again at any time
            shelved["keys"] = keys_of(ledgers, outside)
            shelved["entries"] = entries_to_shelve(ledgers, over.entries, outside)
            for number in np.unique(ledgers.of(outside, "peer")[0]).tolist():
                states[number].outside_until = self._until
        of_entries = ledgers.of(waiting.entries, "peer")[0]
        for number, state in enumerate(states):
            state.entries = pick(waiting.entries, of_entries == number).tobytes()
            state.heard = int(ledgers.heard[number, 0]), int(ledgers.heard[number, 1])
        told = join([waiting.told, *syncs])
        return {"told": told, "disks": copies, "ends": waiting.ends, "misses": waiting.misses}, shelved

    def _shelve(self, everything: bool) -> Tables:
        """A ledger that has lost both disks begins anew, so its rows are taken out of this round."""
        told, ledgers = self._told, self._ledgers
        chosen = (ledgers.lost_at > -NEVER) | [state.shelved or everything for state in self._states]
        shelved: Tables = {}
        if chosen.any():
            for number in np.flatnonzero(chosen).tolist():
                self._states[number].shelved = True
            for name, rows in self._tables.items():
                theirs = chosen.take(ledgers.of(rows, TABLES[name][1])[0])
                shelved[name], self._tables[name] = pick(rows, theirs), pick(rows, ~theirs)
            self._told = pick(told, ~chosen.take(ledgers.of(told, "b")[0]))
        return shelved

    def _rows(self, taken: list[tuple[Rows, Rows, Rows]], shelves: Iterator[bytes]) -> LedgerRows:
        """Without what was told again of outside clients' requests, which is checked here once its order has been."""
        told, ledgers, entries = self._told, self._ledgers, self._entries(taken)
        unread = np.concatenate([NO_ROWS, *(stream.rows for each in self._merged for stream in each.streams)])
        coming = self._copies.rows.take(unread[self._copies.tags.take(unread) == e.REQUEST_TAG])
        made = join([pick(entries, entries["tag"] == e.REQUEST_TAG), widened(coming, ENTRY)])
        of_made = ledgers.of(made, "peer")[0]
        served = np.array([state.outside_until > -NEVER for state in self._states])
        served[of_made[made["serial"] == 0]] = True  # built-in clients' pairs come again behind any of theirs
        if (served := served & (ledgers.lost_at == -NEVER)).any():
            ledger, until = ledgers.of(told, "b")[0], np.array([state.until for state in self._states])
            again = (
                served.take(ledger) & MAY_BE_RETOLD.take(told["kind"]) & (told["time"] < until.take(ledger))
            )
            # A request that is still to be checked may have lost its SUBMIT with a machine.
            named = requests_named(told)
            again &= self._checked_before(ledger, named)
            again &= Numbering(of_made, made["request"]).find(ledger, named) < 0
            again[again] = check_retold(ledgers, pick(told, again), shelves)
            told = pick(told, ~again)
        return LedgerRows(entries, told, self._tables["ends"], self._tables["misses"])

    def _entries(self, taken: list[tuple[Rows, Rows, Rows]]) -> Rows:
        """Those that earlier rounds have left, and then the new ones."""
        rows, agreed, positions = map(np.concatenate, zip((NO_ROWS,) * 3, *taken, strict=True))
        checked = _CHECKED.take(self._copies.tags.take(rows))
        new = widened(self._copies.rows.take(rows[checked]), ENTRY)
        new["agreed"], new["position"] = agreed[checked], positions[checked]
        earlier = np.frombuffer(b"".join(state.entries for state in self._states), ENTRY)
        # An entry for a request that an earlier round has let go, unless its SUBMIT or the ledger has been lost.
        ledgers, ledger = self._ledgers, self._ledgers.of(new, "peer")[0]
        whole = (ledgers.lost_at.take(ledger) == -NEVER) & ~ledgers.gaps[ledger, new["stream"]]
        ledgers.flag(
            "outcome",
            whole & (new["tag"] == e.REQUEST_TAG) & self._checked_before(ledger, new["request"]),
            ledger,
            new["agreed"],
            lambda i: f"request {new['request'][i]} is entered twice, or was never submitted",
        )
        return join([earlier, new])

    def _checked_before(self, ledger: Rows, requests: Rows) -> Rows:
        """Whether each is older than an earlier round's limit, and not among those that it left open."""
        old: Rows = self._context.made_at(requests) < self._since.take(ledger)
        if old.any():
            asked = pick(self._told, self._told["kind"] == r.SUBMIT)
            old &= Numbering(self._ledgers.of(asked, "b")[0], asked["id"]).find(ledger, requests) < 0
        return old

    def _without_revived(self, rows: LedgerRows) -> LedgerRows:
        """Where both disks were set back, a request that had ended and was checked may be served again."""
        ledgers = self._ledgers
        if ledgers.lost_at.max() == -NEVER:
            return rows

        def without(table: Rows, peer: str, requests: Rows, names_one: Rows | bool = True) -> Rows:
            ledger = ledgers.of(table, peer)[0]
            revived = (
                (ledgers.lost_at.take(ledger) > -NEVER) & self._checked_before(ledger, requests) & names_one
            )
            ledgers.note_gone(ledger[revived], requests[revived])
            return pick(table, ~revived)

        entries, told, ends, misses = rows
        return LedgerRows(
            without(entries, "peer", entries["request"]),
            without(told, "b", requests_named(told), told["kind"] != r.PAIR),
            without(ends, "far", ends["request"], ends["opened"] < NEVER),
            misses,
        )

    def _check(self, rows: LedgerRows) -> Rows:
        """All but the keys. Returns the entries that have them."""
        ledgers, totals = self._ledgers, self.totals
        histories = RequestHistories(ledgers, rows)
        notifications = Notifications(histories, rows.told)
        check_order(ledgers, self._told, self._since, self._states, histories)
        notifications.check_complete()
        pairs = Pairs(histories, notifications, rows.ends)
        pairs.check()
        if self._context.strict:
            check_verdicts(histories, pairs, rows, self._faults, resumptions(self.trace_states))
        ledgers.skip_gone()
        pair_rows, window = pairs.rows(), self._context.window(self.trace_states)
        totals.count_pairs(pair_rows, window)
        totals.count_requests(request_rows := histories.rows(), window, self._context.end(self.trace_states))
        totals.requests, totals.pairs = [request_rows.tobytes()], [pair_rows.tobytes()]
        return histories.made
