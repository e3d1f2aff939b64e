"""Puts together one ledger from its two streams, and checks its disks against what their sites had synced."""

import numpy as np

from swapchain.audit.checks.copies import Copies
from swapchain.audit.checks.ledger_set import Ledgers
from swapchain.audit.checks.ledger_state import LedgerState
from swapchain.audit.checks.streams import Stream, Syncs
from swapchain.audit.findings import Heading
from swapchain.audit.rows import ENTRY, NEVER, Rows, pick


class MergedLedger:
    """Of two values, the first is always the sequencer's. `state` is brought up to date.

    `syncs` are each end's SYNC records, which have been read up to `until`.
    """

    def __init__(
        self, ledgers: Ledgers, number: int, state: LedgerState, copies: Copies, syncs: list[Rows], until: int
    ) -> None:
        self._ledgers, self._number, self.state, self._copies = ledgers, number, state, copies
        self._context, self._ends, self._sync_rows = ledgers.context, ledgers.trace_states[number], syncs
        ours, theirs = syncs
        self._syncs = [
            Syncs(ours["time"], (ours["id"], ours["value"])),
            Syncs(theirs["time"], (theirs["value"], theirs["id"])),
        ]
        self._losses = [[t for t in self._context.disk_losses(end.node) if t < until] for end in self._ends]
        state.lost_at = max(state.lost_at, self._lost_at(last=until == NEVER))
        self.streams: list[Stream] = []

    def read_streams(self) -> None:
        state = self.state
        for number in (0, 1):
            own = state.streams[number]
            stream = Stream(self._context, self._ends, number, own, self._copies, self._syncs, self._report)
            if state.lost_at > -NEVER:
                entries, left = np.frombuffer(state.entries, ENTRY), stream.go_back()
                state.entries = pick(
                    entries, (entries["stream"] != number) | (entries["place"] < left)
                ).tobytes()
            stream.merge()
            self.streams.append(stream)

    def lacks_entries_until(self) -> int:
        """Until when a trace tells of entries that neither disk has, because some disk may be an early copy."""
        return max(
            (
                until
                for end in (0, 1)
                for until in (*self._losses[end], NEVER)
                for stream, synced in self._last_synced(end, until)
                if synced > max(stream.length(0), stream.length(1))
            ),
            default=-NEVER,
        )

    def _last_synced(self, end: int, by: int = NEVER) -> list[tuple[Stream, int]]:
        """How many entries of each stream the end's disk held at its last sync, unless it was set back sooner."""
        times, counts = self._syncs[end]
        last = np.flatnonzero(times <= by).max(initial=-1)
        if last < 0 or any(times[last] <= time < by for time in self._losses[end]):
            return []
        return [(stream, int(held[last])) for stream, held in zip(self.streams, counts, strict=True)]

    def note_outdated_disks(self, told_of: Rows) -> None:
        """An entry that an end was told of had reached both disks, so one that lacks it was copied earlier."""
        for end in (0, 1):
            if any(told_of.take(stream.lacked_by(end)).any() for stream in self.streams):
                for stream in self.streams:
                    stream.outdated[end] = True

    def _report(self, heading: Heading, time: int, message: str) -> None:
        self._ledgers.findings.add(heading, time, self._ledgers.about(self._number, message))

    def _report_unfinished(self, heading: Heading, time: int, message: str) -> None:
        self._ledgers.provisional.unfinished.add(heading, time, self._ledgers.about(self._number, message))

    def _lost_at(self, last: bool) -> int:
        """When one end last lost its disk while the other had yet to recover from losing its own."""
        losses = [
            times + [NEVER] * (last and not end.disk)
            for times, end in zip(self._losses, self._ends, strict=True)
        ]
        return max(
            (
                second
                for end in (0, 1)
                for second in losses[1 - end]
                for first in losses[end]
                if first <= second >= self.state.until and not self._recovered(end, first, second)
            ),
            default=-NEVER,
        )

    def _recovered(self, end: int, lost: int, by: int) -> bool:
        """Is this end known to have got back, by then, all that both ends had held?"""
        syncs = self._syncs[end]
        after = np.flatnonzero((lost < syncs.times) & (syncs.times <= by))
        if any(time < lost for times in self._losses for time in times):
            # The disk that it starts with may hold a divergent suffix, whose length proves nothing.
            after = after[~np.isin(syncs.times[after], self._ends[end].boots)]
        return all(
            min(self._most_held(end, stream, lost), self._most_held(1 - end, stream, by))
            <= (int(syncs.counts[stream][after[-1]]) if len(after) else 0)
            for stream in (0, 1)
        )

    def _most_held(self, end: int, stream: int, by: int) -> int:
        if any(start <= by for start, _ in self._ends[end].gaps):
            return NEVER
        syncs = self._syncs[end]
        return int(syncs.counts[stream][syncs.times <= by].max(initial=0))

    def syncs_still_needed(self) -> list[Rows]:
        """For each end, the last that tells only of the past, and all after it."""
        until = self.state.until
        lost = [
            t for end in (0, 1) for t in self._losses[end] if t < until and not self._recovered(end, t, until)
        ]
        needed, agreed = [], [stream.agreed.count for stream in self.state.streams]
        for (times, counts), rows in zip(self._syncs, self._sync_rows, strict=True):
            past = (times < min([until, *lost])) & (counts[0] <= agreed[0]) & (counts[1] <= agreed[1])
            needed.append(rows[max(int(np.append(past, False).argmin()) - 1, 0) :])
        return needed

    def check_disks(self) -> None:
        """After a drained run."""
        for end, trace_state in enumerate(self._ends):
            if not trace_state.disk or trace_state.gaps:
                continue
            for number, (stream, synced) in enumerate(self._last_synced(end)):
                if (found := stream.length(end)) < synced:
                    last = int(self._syncs[end].times[-1])
                    message = f"{self._context.name(trace_state.node)} had synced {synced} entries of stream {number}"
                    self._report("outcome", last, f"{message}, but its disk holds {found}")
        if all(trace_state.disk for trace_state in self._ends):
            for stream in self.streams:
                stream.check_equal(self._report_unfinished)
