"""Reads traces, and notes the gaps in them."""

import os
from bisect import bisect_left
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import Final

import numpy as np
from msgspec import Struct

from swapchain.audit.circuit_records import segment_records
from swapchain.audit.claimed_loads import with_claimed_loads
from swapchain.audit.rows import ACT, NEVER, RECORD, Rows, as_acts, join, one_of, pick
from swapchain.files.presence import exists
from swapchain.formats import records as r
from swapchain.formats.entries import maker_of
from swapchain.formats.folder import RunFolder
from swapchain.formats.records import PAGE
from swapchain.formats.trace_ends import falls_short, written
from swapchain.formats.trace_sums import checked_pages, page_totals

CHUNK: Final = 1 << 18  # records
_A_PAGE: Final = PAGE // r.SIZE
_TIME_BITS: Final = 50
_KINDS: Final = one_of(*range(r.BOOT, r.FAILED + 1))
_NAMES_A_CHAIN: Final = one_of(
    *range(r.LOAD, r.OPEN + 1), r.DELIVER, r.VOID, r.PAIR, r.CIRCUIT, r.PURIFY, r.FAILED
)


class TraceState(Struct):
    """What is known of one node's trace so far, and all that is needed to go on reading it."""

    node: int
    read: int = 0  # records
    last_time: int = -NEVER
    sealed: bool = False
    boots: list[int] = []
    seals: list[int] = []
    gaps: list[tuple[int, int]] = []  # spans of time whose records may be lost
    synced: bool = False  # it has written to its disk
    disk: bool = True  # false if it is an endpoint whose disk cannot be read
    last_write: tuple[int, int] = (0, -1)  # the number and the time of the last that was read of its disk
    reading: int = 0  # the round in which its disk was last read from the start
    busy: int = 0  # memory-microseconds for which it held live halves
    memories: bytes = b""  # the last LOAD of each memory
    held_since: int = NEVER  # when the oldest half was loaded that has neither ended nor faded
    longest_lease: int = 0  # from any that it has sent to that one's expiry

    def note_gap(self, since: int, until: int) -> None:
        if (since, until) not in self.gaps:
            self.gaps.append((since, until))

    def note_hole(self, until: int) -> None:
        """Records are missing. The node may have restarted among them, so this counts as a new incarnation."""
        self.note_gap(self.last_time, until)
        self.boots.append(until)
        self.memories = b""

    def note(self, chunk: Rows) -> None:
        kinds, times = chunk["kind"].copy(), chunk["time"]
        self.boots += times[kinds == r.BOOT].tolist()
        for at in np.flatnonzero(kinds == r.SEAL):
            self.seals.append(int(times[at]))
            if chunk["flags"][at]:  # sealed after a power cut, or on a machine that replaced a lost one
                self.note_gap(int(times[at - 1]) if at else self.last_time, int(times[at]))
        leases = np.flatnonzero(kinds == r.LEASE)
        self.longest_lease = int((chunk["value"][leases] - times[leases]).max(initial=self.longest_lease))
        self.synced |= bool((kinds == r.SYNC).any())
        self.last_time, self.sealed = int(times[-1]), bool(kinds[-1] == r.SEAL)


def read_chunks(path: Path, first: int = 0, until: int = NEVER, size: int = 0) -> Iterator[tuple[int, Rows]]:
    """Unbroken runs of sound records from before `until`, each with its first record's number.

    The trace may be growing. Records are written in order, so a blank before the last one is a real hole.
    """
    if not exists(path):
        return
    with path.open("rb", buffering=0) as file:
        end = written(file.fileno()) // r.SIZE
        while first < end:
            chunk, sound = _read_checked(path, file.fileno(), first, min(size or CHUNK, end - first))
            late = np.flatnonzero(sound & (chunk["time"] >= until))[:1].tolist() if until < NEVER else []
            edges = np.flatnonzero(np.diff(sound[: min(late, default=None)], prepend=False, append=False))
            for start, stop in edges.reshape(-1, 2).tolist():
                yield first + start, chunk[start:stop]
            if late or not len(chunk):
                return
            first += len(chunk)
            if not len(edges):
                with suppress(OSError):  # if only a hole is left, it is read through
                    first = os.lseek(file.fileno(), first * r.SIZE, os.SEEK_DATA) // r.SIZE


def _read_checked(path: Path, file: int, first: int, count: int) -> tuple[Rows, Rows]:
    """The records, and whether each is sound. Where a page has no sum, at least nonsense is noticed."""
    page, skipped = divmod(first, _A_PAGE)
    data, damaged = checked_pages(path, file, page, -(-(skipped + count) // _A_PAGE), page_totals)
    records = np.frombuffer(data, RECORD, len(data) // r.SIZE)
    sound = _KINDS.take(records["kind"]) & (records["time"] >> _TIME_BITS == 0)
    for offset in damaged:
        sound[offset // r.SIZE :][:_A_PAGE] = False
    return records[skipped : skipped + count], sound[skipped : skipped + count]


def note_gap_ahead(path: Path, trace_state: TraceState) -> None:
    """A round must know if it ends within a gap. A node whose trace was replaced writes on where nobody reads."""
    short = not exists(path) or falls_short(path)
    for first, (record,) in islice(read_chunks(path, trace_state.read, size=1), 1):
        if first > trace_state.read or (record["kind"] == r.SEAL and record["flags"]):
            trace_state.note_gap(trace_state.last_time, int(record["time"]))
        return
    if short:
        trace_state.note_gap(trace_state.last_time, NEVER)


def goes_back(path: Path, trace_state: TraceState, since: int) -> bool:
    """Whether a trace that had a gap now has unread records from before this time. They may have been read once."""
    return bool(trace_state.gaps) and any(islice(read_chunks(path, trace_state.read, since, size=1), 1))


def is_as_read(path: Path, trace_state: TraceState) -> bool:
    """Whether the trace still has the last record that was read of it."""
    if not trace_state.read:
        return True
    if skips := [
        until for since, until in trace_state.gaps if since == trace_state.last_time and until < NEVER
    ]:
        # That record is not known, but it was not in a trace that begins later, such as an heir's.
        return all(
            first or chunk["time"][0] <= max(skips) for first, chunk in islice(read_chunks(path, size=1), 1)
        )
    found = [
        (first, chunk["time"][0])
        for first, chunk in islice(read_chunks(path, trace_state.read - 1, size=1), 1)
    ]
    return found == [(trace_state.read - 1, trace_state.last_time)]


def skip_to(path: Path, trace_state: TraceState, time: int) -> None:
    """Go on from this time, whatever has been read."""
    trace_state.read, trace_state.sealed = 0, False
    for first, chunk in read_chunks(path, until=time):
        trace_state.read = first + len(chunk)
    if trace_state.read or trace_state.last_time > -NEVER:
        trace_state.note_hole(time)


def count_before(path: Path, time: int, records: int) -> int:
    """Of the first so many records, those before this time. Dropped ones count as such."""
    with path.open("rb", buffering=0) as file:
        return bisect_left(
            range(records), time, key=lambda at: int(_read(file.fileno(), at, 1)["time"].sum())
        )


def time_at(path: Path, record: int) -> int:
    """Of the first sound record from this one on, or NEVER."""
    return next((int(chunk["time"][0]) for _, chunk in read_chunks(path, record, size=_A_PAGE)), NEVER)


def _read(file: int, first: int, count: int) -> Rows:
    data = os.pread(
        file, min(count * r.SIZE, max(os.fstat(file).st_size - first * r.SIZE, 0)), first * r.SIZE
    )
    return np.frombuffer(data, RECORD, len(data) // r.SIZE)


def read_chain(path: Path, chain: int) -> Rows:
    """The records of one trace that name this chain or circuit, or that give a circuit's pair this identity."""
    found = [of_links := np.zeros(0, RECORD)]
    for _, read in read_chunks(path):
        chunk = with_claimed_loads(join([of_links, read]) if len(of_links) else read)
        loads = pick(chunk, (chunk["id"] < 0) & (chunk["kind"] == r.LOAD))[::-1]
        of_links = loads.take(np.unique(loads["a"], return_index=True)[1])  # the latest of each memory
        named = pick(chunk, (chunk["id"] == chain) | (chunk["value"] == chain))
        kinds = named["kind"]
        found.append(pick(named, np.where(named["id"] == chain, _NAMES_A_CHAIN[kinds], kinds == r.PAIR)))
    return join(found)


def chain_records(folder: RunFolder, chain: int) -> Rows:
    """Every record that names this chain or circuit, as `ACT` rows in order of time.

    For a circuit's pair, they are the records of the halves that it was made of, and its verdict.
    """
    return gather(folder, chain, range(len(folder.scenario().nodes)), everywhere=True)


def gather(folder: RunFolder, chain: int, nodes: range, everywhere: bool = False) -> Rows:
    """Follows the route from the end that made the identity, so that other nodes' traces can stay unread."""
    found: dict[int, Rows] = {}
    ahead = {maker_of(chain, len(nodes))}
    while ahead:
        node = ahead.pop()
        found[node] = rows = read_chain(folder.trace(node), chain)
        onward = rows["b"][(rows["kind"] == r.LOAD) | (rows["kind"] == r.PAIR)].tolist()
        ahead = ahead.union(onward).intersection(nodes).difference(found)
    # The trail may end at a node that loaded no half, and go on beyond it.
    if everywhere or not all(np.isin(rows["kind"], (r.LOAD, r.PAIR)).any() for rows in found.values()):
        found |= {node: read_chain(folder.trace(node), chain) for node in nodes if node not in found}
    parts = [as_acts(pick(rows, rows["id"] == chain), node) for node, rows in found.items()]
    segment: dict[int, Rows] = {}
    for end, rows in found.items():
        for named in rows[rows["id"] != chain][:1] if end not in segment else ():
            segment |= _segment(folder, int(named["id"]), end, int(named["c"]))
    acts = join([np.zeros(0, ACT), *(as_acts(rows, node) for node, rows in segment.items()), *parts])
    return acts[np.argsort(acts["time"], kind="stable")]


def _segment(folder: RunFolder, circuit: int, end: int, attempt: int) -> dict[int, Rows]:
    return segment_records(lambda node: read_chain(folder.trace(node), circuit), end, attempt)
