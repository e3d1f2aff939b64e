"""Puts together one ledger from its two ends' disks, and works out when each entry was on both."""

from itertools import pairwise

import numpy as np

from swapchain.audit.checks.disturbances import drain_trouble
from swapchain.audit.context import RunContext
from swapchain.audit.findings import Findings, Heading, ms
from swapchain.audit.rows import NEVER, Rows, pick
from swapchain.audit.traces import TraceState
from swapchain.formats.entries import ID_NODES, Entry, Epoch
from swapchain.storage.store import Streams


def check_one_ledger_each(
    context: RunContext, node: int, chains: Rows, peers: Rows, findings: Findings
) -> None:
    """Of the delivered pairs on one site's disk. This needs no trace, so it also holds where one is lost."""
    order = np.argsort(chains)
    chains, peers = chains.take(order), peers.take(order)
    findings.flag(
        "memory",
        (chains[1:] == chains[:-1]) & (peers[1:] != peers[:-1]),
        chains[1:] // ID_NODES,
        lambda i: (
            f"{context.name(node)} has pair {chains[i]} as delivered both with "
            f"{context.name(peers[i : i + 2].min())} and with {context.name(peers[i : i + 2].max())}"
        ),
    )


class Syncs:
    """One end's SYNC records of one ledger."""

    def __init__(self, rows: Rows, end: int) -> None:
        self.times: Rows = rows["time"]
        # For each stream, how many of its entries the disk then held.
        self.counts: tuple[Rows, Rows] = (rows["value"], rows["id"]) if end else (rows["id"], rows["value"])


class MergedLedger:
    """Of two values, the first is always the sequencer's."""

    def __init__(
        self,
        context: RunContext,
        ends: tuple[TraceState, TraceState],
        disks: tuple[Streams, Streams],
        syncs: Rows,
        findings: Findings,
    ) -> None:
        self.context, self.trace_states, self._findings = context, ends, findings
        self.nodes = ends[0].node, ends[1].node
        self._disks = disks
        self._syncs = [Syncs(pick(syncs, syncs["node"] == self.nodes[end]), end) for end in (0, 1)]
        self._equal = [False, False]  # whether the two disks hold the same of each stream
        self.streams = self._choose(0), self._choose(1)
        self.agreed = self._agreed(0), self._agreed(1)  # for each entry, when it had been on both disks
        self.lost_at = self._lost_at()

    def report(self, heading: Heading, time: int, message: str) -> None:
        a, b = (self.context.name(node) for node in self.nodes)
        self._findings.add(heading, time, f"ledger of {a} and {b}: {message}")

    def report_unfinished(self, heading: Heading, time: int, message: str) -> None:
        """Something that more time could have put right. It is a violation only if the drain had its chance."""
        if trouble := drain_trouble(self.context):
            self._findings.skip(f"what was still unfinished when the drain gave up, because {trouble}")
        else:
            self.report(heading, time, message)

    def skip(self, what: str, count: int = 1) -> None:
        a, b = (self.context.name(node) for node in self.nodes)
        self._findings.skip(f"ledger of {a} and {b}: {what}", count)

    def _choose(self, stream: int) -> list[Entry]:
        """The copy of a stream that the two ends would settle on."""
        author, reader = self._disks[stream][stream], self._disks[1 - stream][stream]
        shared = min(len(author), len(reader))
        if author[:shared] == reader[:shared]:
            self._equal[stream] = len(author) == len(reader)
            return max(author, reader, key=len)
        # A rolled-back disk can hold a suffix that its author has since replaced, in a later epoch.
        return max(
            author, reader, key=lambda es: max((e.boot for e in es if isinstance(e, Epoch)), default=0)
        )

    def _stored(self, end: int, stream: int, epochs: list[tuple[int, int]]) -> Rows:
        """For each entry of a stream, when this end first had it on its disk. `epochs` are their starts and places."""
        syncs, size = self._syncs[end], len(self.streams[stream])
        times, counts = syncs.times, syncs.counts[stream]
        stored, known, first = np.full(size, NEVER), 0, 0
        for began, place in [*epochs, (NEVER, size)]:
            later = (times[first:] >= began).nonzero()[0]
            stop = first + int(later[0]) if len(later) else len(times)
            most = np.maximum.accumulate(counts[first:stop])
            held = max(known, min(int(most[-1]), size)) if len(most) else known
            stored[known:held] = times[first:stop][most.searchsorted(np.arange(known, held), "right")]
            if stop == len(times):
                break
            stored[place:] = NEVER  # what was in these places before the epoch began was lost
            known, first = min(held, place), stop
        return stored

    def _agreed(self, stream: int) -> list[int]:
        entries, error = self.streams[stream], self.context.clock_error
        epochs = [(entry.boot - error, i) for i, entry in enumerate(entries) if type(entry) is Epoch]
        for (earlier, _), (later, place) in pairwise(epochs):
            if later < earlier:
                who = self.context.name(self.nodes[stream])
                message = (
                    f"{who} restarted at {ms(later + error)}, at entry {place}, after {ms(earlier + error)}"
                )
                self.report("memory", later + error, f"{message}: its clock went back")
        stored = [self._stored(end, stream, epochs) for end in (0, 1)]
        # An entry may have reached a disk during a gap in its trace, unless it was written after the gap.
        for end, trace_state in enumerate(self.trace_states):
            for start, stop in trace_state.gaps:
                # A live disk may have been written since it was read.
                intact = (
                    trace_state.disk
                    and not self.context.live
                    and not self.context.disk_losses(trace_state.node)
                )
                holds = len(self._disks[end][stream]) if intact else len(entries)
                mine, theirs = stored[end][:holds], stored[1 - end][:holds]
                mine[
                    (mine > start)
                    & ((theirs <= stop) | (end == stream or bool(self.trace_states[1 - end].gaps)))
                ] = start
        agreed: list[int] = np.maximum(stored[0], stored[1]).tolist()
        return agreed

    def _lost_at(self) -> int:
        """When one end last lost its disk while the other had yet to recover from losing its own."""
        losses = [
            self.context.disk_losses(trace_state.node) + ([] if trace_state.disk else [NEVER])
            for trace_state in self.trace_states
        ]
        return max(
            (
                second
                for end in (0, 1)
                for first in losses[end]
                for second in losses[1 - end]
                if first <= second and not self._recovered(end, first, second)
            ),
            default=-NEVER,
        )

    def _recovered(self, end: int, lost: int, by: int) -> bool:
        """Is this end known to have got back, by then, all that both ends had held?"""
        syncs = self._syncs[end]
        after = np.flatnonzero((lost < syncs.times) & (syncs.times <= by))
        if any(time < lost for node in self.nodes for time in self.context.disk_losses(node)):
            # The disk that it starts with may hold a divergent suffix, whose length proves nothing.
            after = after[~np.isin(syncs.times[after], self.trace_states[end].boots)]
        return all(
            min(self._most_held(end, stream, lost), self._most_held(1 - end, stream, by))
            <= (int(syncs.counts[stream][after[-1]]) if len(after) else 0)
            for stream in (0, 1)
        )

    def _most_held(self, end: int, stream: int, by: int) -> int:
        if any(start <= by for start, _ in self.trace_states[end].gaps):
            return NEVER
        syncs = self._syncs[end]
        return int(syncs.counts[stream][syncs.times <= by].max(initial=0))

    def check_disks(self, drained: bool) -> None:
        for end, trace_state in enumerate(self.trace_states):
            syncs = self._syncs[end]
            if not (len(syncs.times) and trace_state.disk) or trace_state.gaps:
                continue
            last = int(syncs.times[-1])
            if any(time >= last for time in self.context.disk_losses(trace_state.node)):
                continue
            for stream in (0, 1):
                synced, found = int(syncs.counts[stream][-1]), len(self._disks[end][stream])
                if drained and found < synced:
                    message = f"{self.context.name(trace_state.node)} had synced {synced} entries of stream {stream}"
                    self.report("outcome", last, f"{message}, but its disk holds {found}")
        if drained and all(trace_state.disk for trace_state in self.trace_states):
            for stream in (0, 1):
                self._check_equal(stream)

    def _check_equal(self, stream: int) -> None:
        ours, theirs = self._disks[0][stream], self._disks[1][stream]
        if self._equal[stream]:
            return
        place = next((i for i, (a, b) in enumerate(zip(ours, theirs, strict=False)) if a != b), None)
        # One copy may merely be behind, or hold a suffix that reconciling would have cut off.
        curable = place is None or any(self.context.disk_losses(node) for node in self.nodes)
        place = min(len(ours), len(theirs)) if place is None else place
        one, other = (entries[place] if place < len(entries) else "nothing" for entries in (ours, theirs))
        reordered = len(ours) == len(theirs) and all(entry in theirs for entry in ours[place:])
        (self.report_unfinished if curable else self.report)(
            "order" if reordered else "outcome",
            self.trace_states[0].last_time,
            f"the two disks differ at entry {place} of stream {stream}: {one} against {other}",
        )
