"""Puts together one stream of a ledger from its two ends' disks, and works out when each entry was on both.

Only what follows the stream's agreed prefix is at hand, so places here count from the end of that.
"""

from collections.abc import Callable
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from swapchain.audit.checks.copies import NO_ROWS, Copies
from swapchain.audit.checks.ledger_state import Prefix, StreamState
from swapchain.audit.context import RunContext
from swapchain.audit.entry_rows import describe
from swapchain.audit.findings import Heading, ms
from swapchain.audit.rows import NEVER, Rows
from swapchain.audit.traces import TraceState
from swapchain.formats.entries import DELIVERED_TAG, EPOCH_TAG, REQUEST_TAG

Report = Callable[[Heading, int, str], None]


class Syncs(NamedTuple):
    """One end's SYNC records of one ledger."""

    times: Rows
    counts: tuple[Rows, Rows]  # for each stream, how many of its entries the disk then held


class Stream:
    """`number` is also the end that writes it. `state` is brought up to date."""

    def __init__(
        self,
        context: RunContext,
        ends: tuple[TraceState, TraceState],
        number: int,
        state: StreamState,
        copies: Copies,
        syncs: list[Syncs],
        report: Report,
    ) -> None:
        self._context, self._ends, self._number, self._state = context, ends, number, state
        self._copies, self._syncs, self._report = copies, syncs, report
        self._prefixes = [Prefix(), Prefix()]
        self.outdated = [context.live] * 2  # whether each disk may have been written since it was read
        self.held = [NO_ROWS, NO_ROWS]  # for each end, the rows that follow its prefix
        for end in (0, 1):
            self._read(end)

    def _read(self, end: int) -> None:
        own, (reading, prefix) = self._ends[end], self._state.copies[end]
        first, rows = self._copies.of(own.node, self._ends[1 - end].node, self._number)
        if reading != own.reading or not own.disk or first == 0:
            prefix = Prefix()
        elif first < prefix.count:
            message = f"{self._context.name(own.node)} wrote over entry {first} of stream {self._number}"
            self._report("outcome", own.last_time, f"{message}, which both disks had held")
            rows = rows[prefix.count - first :]
        self._prefixes[end], self.held[end] = prefix, rows
        self._catch_up(end)

    def _catch_up(self, end: int) -> None:
        prefix, rows, agreed = self._prefixes[end], self.held[end], self._state.agreed
        missing = agreed.count - prefix.count
        if self._copies.extended(prefix, rows[:missing]) == agreed:
            self._prefixes[end], self.held[end] = agreed, rows[missing:]

    def go_back(self) -> int:
        """If neither disk starts with what both once held, to what is left of that. Returns its length."""
        if self._state.agreed not in self._prefixes:
            self._state.agreed, self._state.boot = (
                max(self._prefixes, key=lambda prefix: prefix.count),
                -NEVER,
            )
            self._catch_up(0)
            self._catch_up(1)
        return self._state.agreed.count

    def length(self, end: int) -> int:
        return self._prefixes[end].count + len(self.held[end])

    def merge(self) -> None:
        """Finds `rows`, the copy that the two ends would settle on."""
        self._tails = [
            self.held[end] if self._prefixes[end] == self._state.agreed else NO_ROWS for end in (0, 1)
        ]
        both = author, reader = self._tails[self._number], self._tails[1 - self._number]
        shorter, digests = min(len(author), len(reader)), self._copies.digests
        differ = np.flatnonzero(digests.take(author[:shorter]) != digests.take(reader[:shorter]))
        self._shared, self._diverge = int(differ[0]) if len(differ) else shorter, len(differ) > 0
        # A rolled-back disk can hold a suffix that its author has since replaced, in a later epoch.
        self.rows = max(both, key=self._last_boot if self._diverge else len)
        self._epochs = self._epochs_of(self.rows)
        self._stored = [self._stored_at(end) for end in (0, 1)]

    def lacked_by(self, end: int) -> Rows:
        return self.rows[len(self._tails[end]) :]

    def _epochs_of(self, rows: Rows) -> list[tuple[int, int]]:
        """The boot time and the place of each."""
        places = np.flatnonzero(self._copies.tags.take(rows) == EPOCH_TAG)
        return list(zip(self._copies.rows["time"][rows.take(places)].tolist(), places.tolist(), strict=True))

    def _last_boot(self, rows: Rows) -> int:
        return max((boot for boot, _ in self._epochs_of(rows)), default=0)

    def _stored_at(self, end: int) -> Rows:
        """For each entry, and for one more after the last, when this end first had it on its disk."""
        size, times = len(self.rows) + 1, self._syncs[end].times
        counts = self._syncs[end].counts[self._number] - self._state.agreed.count
        stored, known, first, latest = np.full(size, NEVER), 0, 0, np.maximum.accumulate(times)
        for boot, place in [(self._state.boot, 0), *self._epochs, (NEVER, size)]:
            stop = max(first, int(latest.searchsorted(boot - self._context.clock_error)))
            held = known
            if stop > first:
                most = np.maximum.accumulate(counts[first:stop])
                held = max(known, min(int(most[-1]), size))
                stored[known:held] = times[first:stop][most.searchsorted(np.arange(known, held), "right")]
            if stop == len(times):
                break
            stored[place:held] = NEVER  # what was in these places before the epoch began was lost
            known, first = min(held, place), stop
        return stored

    def agreed_before(self, time: int) -> tuple[int, int]:
        """How many entries are known to have been on both disks before then, and when the next one was, if sooner.

        One copy will do if only the other's disk was ever lost: that is held against it when it has been restored.
        """
        losses = [bool(self._context.disk_losses(state.node)) for state in self._ends]
        known = self._shared
        if not self._diverge and losses[0] != losses[1]:
            known = len(self._tails[losses[0]])
        times = np.maximum(*self._stored)
        count = min(known, int(np.append(times >= time, True).argmax()))
        return count, min(time, int(times[count:].min()))

    def take(self, count: int) -> tuple[Rows, Rows, Rows]:
        """Adds so many entries to the agreed prefix. Returns their rows, when each was agreed, and their positions."""
        state, rows, agreed = self._state, self.rows[:count], self._agreed()[:count]
        boots = [state.boot, *(boot for boot, place in self._epochs if place < count)]
        for earlier, later in pairwise(boots):
            if later < earlier:
                who = self._context.name(self._ends[self._number].node)
                self._report(
                    "memory",
                    later,
                    f"{who} restarted at {ms(later)}, after {ms(earlier)}: its clock went back",
                )
        delivered = self._copies.tags.take(rows) == DELIVERED_TAG
        positions = np.cumsum(delivered) + (state.agreed.delivered - 1)
        extended = self._copies.extended(state.agreed, rows)
        for end in (0, 1):
            if len(tail := self._tails[end][:count]):
                whole = len(tail) == count and count <= self._shared
                self._prefixes[end] = extended if whole else self._copies.extended(state.agreed, tail)
                self.held[end] = self.held[end][count:]
            state.copies[end] = self._ends[end].reading, self._prefixes[end]
        state.agreed, state.boot = extended, boots[-1]
        return rows, agreed, positions

    def _agreed(self) -> Rows:
        stored, context = [times[:-1].copy() for times in self._stored], self._context
        # An entry may have reached a disk during a gap in its trace, unless it was written after the gap.
        made = self._made() if any(trace_state.gaps for trace_state in self._ends) else NO_ROWS
        for end, trace_state in enumerate(self._ends):
            for start, stop in trace_state.gaps:
                set_back = bool(context.disk_losses(trace_state.node))
                intact = trace_state.disk and not self.outdated[end] and not set_back
                holds = len(self._tails[end]) if intact else len(self.rows)
                mine, theirs = stored[end][:holds], stored[1 - end][:holds]
                anyway = end == self._number or bool(self._ends[1 - end].gaps)
                # The first sync after the gap shows all that the disk held by then, unless it has been set back.
                shown = NEVER if set_back else mine[mine > stop].min(initial=NEVER)
                soonest = np.maximum(made[:holds], start)
                # An entry may leave before its author's write, which follows the one that is under way.
                later = self._syncs[1 - end].times[self._syncs[1 - end].times > stop]
                sent = theirs <= (stop if anyway else later[:2].max(initial=stop))
                within = (soonest <= stop) & (sent | (anyway & (mine <= shown)))
                np.minimum(mine, soonest, out=mine, where=within)
        agreed: Rows = np.maximum(stored[0], stored[1])
        return agreed

    def _made(self) -> Rows:
        """When each entry was written at the earliest: after all that it or an earlier one names was made."""
        rows = self._copies.rows.take(self.rows)
        chains = np.where(rows["tag"] == REQUEST_TAG, 0, rows["chain"])  # a request has its key's hash there
        made = self._context.made_at(np.maximum(rows["request"], chains))
        return np.maximum.accumulate(made.clip(min=0))

    def check_equal(self, report_unfinished: Report) -> None:
        """Before `take`. One copy may merely be behind, or hold a suffix that reconciling would have cut off."""
        ours, theirs = self._tails
        base, time = self._state.agreed.count, self._ends[0].last_time
        lost = any(self._context.disk_losses(state.node) for state in self._ends)
        if behind := [end for end in (0, 1) if self._prefixes[end] != self._state.agreed]:
            who = self._context.name(self._ends[behind[0]].node)
            message = f"the two disks differ: {who}'s lacks some of the first {base} entries of stream {self._number}"
            (report_unfinished if lost else self._report)("outcome", time, message)
        elif self._diverge or len(ours) != len(theirs):
            place, digests = self._shared, self._copies.digests
            one, other = (
                describe(self._copies.rows[rows[place]]) if place < len(rows) else "nothing"
                for rows in self._tails
            )
            reordered = len(ours) == len(theirs) and np.isin(digests[ours[place:]], digests[theirs]).all()
            (report_unfinished if lost or not self._diverge else self._report)(
                "order" if reordered else "outcome",
                time,
                f"the two disks differ at entry {base + place} of stream {self._number}: {one} against {other}",
            )
