"""Reads an endpoint's disk, for the audit of its ledgers."""

from collections.abc import Iterator
from contextlib import ExitStack
from functools import lru_cache
from pathlib import Path
from shutil import copyfile
from sqlite3 import DatabaseError
from tempfile import TemporaryDirectory
from typing import Final

import numpy as np

from swapchain.audit.entry_rows import entry_rows
from swapchain.audit.rows import COPY, CUT, NEVER, Rows, join
from swapchain.audit.traces import TraceState
from swapchain.errors import BadInput
from swapchain.files.presence import exists
from swapchain.storage.last_write import LastWrite
from swapchain.storage.packing import Run
from swapchain.storage.soundness import expect, is_damage
from swapchain.storage.store import NO_WRITE, Store
from swapchain.storage.write_log import LogReader

_BATCH: Final = 50_000  # entries


def read_disk(
    path: Path, trace_state: TraceState, reading: int = 0, until: int = NEVER, live: bool = False
) -> Iterator[Rows]:
    """`COPY` rows, in batches, of the writes that were begun since the last call and before `until`.

    A disk that has been wiped or rolled back meanwhile is read from its start, as this new `reading`. The trace
    state notes if it is gone, damaged, or older than its site left it. A `live` one may be written meanwhile.
    """
    trace_state.disk, (count, time) = exists(path), trace_state.last_write
    trace_state.last_write = NO_WRITE
    if not trace_state.disk:
        return
    last_write = LastWrite(path).read()  # first, since the site may be writing
    logged = _write_log(path.parent).read_site(trace_state.node)
    try:
        with ExitStack() as stack:
            copy = _copy_if_closed(path, stack) if live and until == NEVER else None
            store = Store(copy or path, read_only=True, logged=logged, live=live and not copy)
            stack.callback(store.close)
            if until == NEVER:
                store.check()
                expect(bool(logged or path.stat().st_size), "it has been emptied")
                expect(store.holds(last_write), "it is older than its site left it")
            if time < 0 or store.time_of(count) != time:
                (count, time), trace_state.reading = NO_WRITE, reading
            batch, size = list[Run](), 0
            for last, runs in store.runs_after(count, until - 1):
                if live and store.time_of(count) != time:
                    break  # it has just been set back, so these writes do not follow the ones before
                batch += runs
                (count, time), size = last, size + sum(run.count for run in runs)
                if size >= _BATCH:
                    yield _rows(batch, trace_state)
                    batch, size = [], 0
            yield _rows(batch, trace_state)
            trace_state.last_write = count, time
    except Exception as error:
        if not (is_damage(error) or isinstance(error, DatabaseError | BadInput)):
            raise
        trace_state.disk = False


def _copy_if_closed(path: Path, stack: ExitStack) -> Path | None:
    """To lock a file that no writer has open, SQLite would make files beside it, and `check` makes none.

    A writer that comes during the copy leaves its log there or, once it has closed, a changed file.
    """
    log, before = path.with_name(f"{path.name}-wal"), path.stat()
    if exists(log):
        return None
    copy = Path(copyfile(path, Path(stack.enter_context(TemporaryDirectory()), path.name)))
    return None if exists(log) or path.stat().st_ctime_ns != before.st_ctime_ns else copy


def _rows(runs: list[Run], trace_state: TraceState) -> Rows:
    heads = np.array([(run.peer, run.stream, run.first, run.count) for run in runs], np.int64).reshape(-1, 4)
    peers, streams, places, counts = heads.T
    rows = entry_rows(b"".join([run.entries for run in runs]), int(counts.sum()))
    if not counts.all():
        cut = np.zeros(1, COPY)
        cut["tag"] = CUT
        real = np.repeat(counts > 0, counts := np.maximum(counts, 1))
        rows = join([rows, cut]).take(np.where(real, np.cumsum(real) - 1, -1))
    rows["place"] = np.repeat(places - (np.cumsum(counts) - counts), counts) + np.arange(len(rows))
    rows["peer"], rows["stream"] = np.repeat(peers, counts), np.repeat(streams, counts)
    rows["node"], rows["reading"] = trace_state.node, trace_state.reading
    return rows


@lru_cache(1)  # so that the log is gone through once, and not for each site
def _write_log(disks: Path) -> LogReader:
    return LogReader(disks)
