"""Puts together one ledger from its two ends' disks, and works out when each entry was on both."""

import sqlite3
from collections import defaultdict
from collections.abc import Iterator
from contextlib import closing
from functools import lru_cache
from itertools import islice
from pathlib import Path
from typing import Final

import msgspec
from msgspec import Struct

from swapchain.audit.disturbances import drain_trouble
from swapchain.audit.findings import Findings, Heading
from swapchain.audit.rows import NEVER
from swapchain.audit.traces import Survey
from swapchain.audit.world import World
from swapchain.formats import records as r
from swapchain.formats.entries import Entry, Era, Frame
from swapchain.storage.store import Store, Streams, fold
from swapchain.storage.write_log import LogReader

# An `ACT` row as a tuple. The checks on ledgers follow one request at a time, in plain Python.
Act = tuple[int, int, int, int, int, int, int, int, int, int, int, int]
TIME: Final = 0
KIND: Final = 7
NODE: Final = 8
LIFE: Final = 9


_BATCH: Final = 20_000  # frames


class Copy(Struct, array_like=True):
    """Some of what one end wrote to its disk of one ledger."""

    node: int
    peer: int
    frames: list[Frame]


def read_disk(path: Path, survey: Survey) -> Iterator[list[Copy]]:
    """The disk in batches, so that its size does not matter. The survey notes if it is gone or damaged."""
    survey.disk = path.exists()
    if not survey.disk:
        return
    logged = _write_log(path.parent).read_site(survey.node)
    try:
        with closing(Store(path, read_only=True, logged=logged)) as store:
            frames = store.frames()
            while batch := list(islice(frames, _BATCH)):
                yield _by_peer(survey.node, batch)
    except (sqlite3.DatabaseError, msgspec.DecodeError):
        survey.disk = False


@lru_cache(1)  # so that the log is gone through once, and not for each site
def _write_log(disks: Path) -> LogReader:
    return LogReader(disks)


def _by_peer(node: int, frames: list[Frame]) -> list[Copy]:
    """Frames that follow on from each other are joined."""
    streams: dict[tuple[int, int], list[Frame]] = defaultdict(list)
    for frame in frames:
        earlier = streams[frame.peer, frame.stream]
        if earlier and earlier[-1].first + len(earlier[-1].entries) == frame.first:
            earlier[-1].entries += frame.entries
        else:
            earlier.append(frame)
    return [Copy(node, peer, joined) for (peer, _), joined in streams.items()]


def _streams(copies: list[Copy], survey: Survey) -> Streams:
    frames = (frame for copy in copies if copy.node == survey.node and survey.disk for frame in copy.frames)
    return next(iter(fold(frames).values()), ([], []))


class Ledger:
    """Of two values, the first is always the sequencer's."""

    def __init__(
        self,
        world: World,
        ends: tuple[Survey, Survey],
        copies: list[Copy],
        acts: list[Act],
        findings: Findings,
    ) -> None:
        self.world, self.surveys, self._findings = world, ends, findings
        self.nodes = ends[0].node, ends[1].node
        self._disks = _streams(copies, ends[0]), _streams(copies, ends[1])
        self._syncs = [[act for act in acts if act[KIND] == r.SYNC and act[NODE] == n] for n in self.nodes]
        self.streams = self._choose(0), self._choose(1)
        self.agreed = self._agreed(0), self._agreed(1)  # for each entry, when it had been on both disks
        self.lost_at = self._lost_at()

    def report(self, heading: Heading, time: int, words: str) -> None:
        a, b = (self.world.name(node) for node in self.nodes)
        self._findings.add(heading, time, f"ledger of {a} and {b}: {words}")

    def report_unfinished(self, heading: Heading, time: int, words: str) -> None:
        """Something that more time could have put right. It is a violation only if the drain had its chance."""
        if trouble := drain_trouble(self.world):
            self._findings.skip(f"what was still unfinished when the drain gave up, because {trouble}")
        else:
            self.report(heading, time, words)

    def skip(self, what: str, count: int = 1) -> None:
        a, b = (self.world.name(node) for node in self.nodes)
        self._findings.skip(f"ledger of {a} and {b}: {what}", count)

    def _choose(self, stream: int) -> list[Entry]:
        """The copy of a stream that the two ends would settle on."""
        author, reader = self._disks[stream][stream], self._disks[1 - stream][stream]
        shared = min(len(author), len(reader))
        if author[:shared] == reader[:shared]:
            return max(author, reader, key=len)
        # A rolled-back disk can hold a branch that its author has since replaced, in a later era.
        return max(author, reader, key=lambda es: max((e.boot for e in es if isinstance(e, Era)), default=0))

    @staticmethod
    def _count(sync: Act, end: int, stream: int) -> int:
        return sync[1] if end == stream else sync[2]

    def _stored(self, end: int, stream: int) -> list[int]:
        """For each entry of a stream, when this end first had it on its disk."""
        entries, error = self.streams[stream], self.world.clock_error
        eras = [(entry.boot - error, i) for i, entry in enumerate(entries) if type(entry) is Era][::-1]
        times: list[int] = []
        for sync in self._syncs[end]:
            while eras and eras[-1][0] <= sync[TIME]:
                del times[eras.pop()[1] :]  # what was in these places before the era began was lost
            times += [sync[TIME]] * (self._count(sync, end, stream) - len(times))
        return times[: len(entries)] + [NEVER] * (len(entries) - len(times))

    def _agreed(self, stream: int) -> list[int]:
        size = len(self.streams[stream])
        stored = [self._stored(end, stream) for end in (0, 1)]
        # An entry may have reached a disk during a gap in its trace, unless it was written after the gap.
        for end, survey in enumerate(self.surveys):
            mine, theirs = stored[end], stored[1 - end]
            # A live disk may have been written since it was read.
            intact = survey.disk and not self.world.live and not self.world.disk_losses(survey.node)
            holds = len(self._disks[end][stream]) if intact else size
            for start, stop in survey.gaps:
                for i in range(min(holds, size)):
                    if mine[i] > start and (theirs[i] <= stop or end == stream or self.surveys[1 - end].gaps):
                        mine[i] = start
        return list(map(max, *stored))

    def _lost_at(self) -> int:
        """When one end last lost its disk while the other had yet to recover from losing its own."""
        losses = [
            self.world.disk_losses(survey.node) + ([] if survey.disk else [NEVER]) for survey in self.surveys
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
        after = [sync for sync in self._syncs[end] if lost < sync[TIME] <= by]
        return all(
            min(self._most_held(end, stream, lost), self._most_held(1 - end, stream, by))
            <= (self._count(after[-1], end, stream) if after else 0)
            for stream in (0, 1)
        )

    def _most_held(self, end: int, stream: int, by: int) -> int:
        if any(start <= by for start, _ in self.surveys[end].gaps):
            return NEVER
        return max((self._count(s, end, stream) for s in self._syncs[end] if s[TIME] <= by), default=0)

    def check_disks(self, drained: bool) -> None:
        for end, survey in enumerate(self.surveys):
            if not (self._syncs[end] and survey.disk) or survey.gaps:
                continue
            last = self._syncs[end][-1]
            if any(time >= last[TIME] for time in self.world.disk_losses(survey.node)):
                continue
            for stream in (0, 1):
                synced, found = self._count(last, end, stream), len(self._disks[end][stream])
                if drained and found < synced:
                    words = f"{self.world.name(survey.node)} had synced {synced} entries of stream {stream}"
                    self.report("outcome", last[TIME], f"{words}, but its disk holds {found}")
        if drained and all(survey.disk for survey in self.surveys):
            for stream in (0, 1):
                self._check_equal(stream)

    def _check_equal(self, stream: int) -> None:
        ours, theirs = self._disks[0][stream], self._disks[1][stream]
        if ours == theirs:
            return
        place = next((i for i, (a, b) in enumerate(zip(ours, theirs, strict=False)) if a != b), None)
        # One copy may merely be behind, or hold a branch that reconciling would have cut off.
        curable = place is None or any(self.world.disk_losses(node) for node in self.nodes)
        place = min(len(ours), len(theirs)) if place is None else place
        one, other = (entries[place] if place < len(entries) else "nothing" for entries in (ours, theirs))
        reordered = len(ours) == len(theirs) and all(entry in theirs for entry in ours[place:])
        (self.report_unfinished if curable else self.report)(
            "order" if reordered else "outcome",
            self.surveys[0].last_time,
            f"the two disks differ at entry {place} of stream {stream}: {one} against {other}",
        )
