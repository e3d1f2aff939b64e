"""Audits the past of a run that is still going, so that its raw traces need not be kept."""

import gc
import mmap
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from importlib import import_module
from pathlib import Path
from shutil import rmtree
from tempfile import mkdtemp
from typing import Final

from swapchain.audit.context import RunContext
from swapchain.audit.findings import Findings
from swapchain.audit.pipeline import checkpoint_file
from swapchain.audit.pipeline.checkpoint import (
    Checkpoint,
    Round,
    RoundExchange,
    audit_folder,
    checkpoint_of,
    pack_shelves,
)
from swapchain.audit.pipeline.contents import list_contents
from swapchain.audit.pipeline.partial_result import PartialResult
from swapchain.audit.pipeline.round_sizes import round_ends
from swapchain.audit.pipeline.workers import Workers, default_workers, unread
from swapchain.audit.traces import TraceState, count_before
from swapchain.files.durable import sync
from swapchain.files.folder_lock import in_use
from swapchain.files.holes import free_starts, shed
from swapchain.files.presence import exists, is_dir, is_file, matching
from swapchain.formats.folder import RunFolder
from swapchain.formats.records import PAGE, SIZE
from swapchain.formats.trace_sums import SUM_SIZE, sums_file

_RECORDS_A_BUCKET: Final = 500_000  # in one round, which bounds a worker's memory
_SYNCS_AT_ONCE: Final = 16


def advance(folder: RunFolder, until: int, drop: bool = True, workers: int | None = None) -> Findings:
    """Audit the records stamped before `until`, in microseconds, and return all that has been found so far.

    Every such record, and every fault and write before then, must be in its file already. With `drop`, the audited
    records are then given back to the file system. `check.audit` goes on from here, with the same verdict
    as if it had read everything itself. A call that is killed half-way loses nothing.
    """
    context = RunContext(folder)
    with checkpoint_of(context, exclusive=True) as checkpoint:
        _catch_up(context, checkpoint, until, drop, workers)
        return checkpoint.totals.findings


def finish(folder: RunFolder) -> None:
    """After a drained run whose traces were being dropped: do so with the rest too, but for the last few pairs'.

    Those are left for `explain` to draw. The last audit then has next to nothing to do.
    """
    context = RunContext(folder)
    if context.facts is None or not context.drained or not exists(audit_folder(context) / "checkpoint"):
        return
    with checkpoint_of(context, exclusive=True) as checkpoint:
        if not checkpoint.rounds or checkpoint.shared or checkpoint.until > context.facts.end:
            return
        earlier = max(checkpoint.until, context.window(checkpoint.trace_states)[1] - 20 * context.usual_wait)
        _shorten_ledgers(context, checkpoint, earlier, None)
        _round(context, checkpoint, context.facts.end + 1, None, stopped=True, traces_from=earlier)
        states = [
            TraceState(state.node, _read_before(folder, state, earlier)) for state in checkpoint.trace_states
        ]
        let_go(folder, checkpoint.rounds, states)


def _read_before(folder: RunFolder, trace_state: TraceState, time: int) -> int:
    return count_before(folder.trace(trace_state.node), time, trace_state.read) if trace_state.read else 0


def _catch_up(
    context: RunContext, checkpoint: Checkpoint, until: int, drop: bool, workers: int | None
) -> None:
    """In as many rounds as keep each one's size within bounds."""
    folder, start = context.folder, max(checkpoint.until, 0)
    records = sum(unread(folder, trace_state) for trace_state in checkpoint.trace_states)
    steps = 1 + records // (_RECORDS_A_BUCKET * checkpoint.buckets.chains)
    for step in range(1, steps + 1):
        if (time := start + (until - start) * step // steps) > checkpoint.until:
            left = records // steps - _shorten_ledgers(context, checkpoint, time, workers)
            _round(context, checkpoint, time, workers or default_workers(left))
        let_go(folder, checkpoint.rounds, checkpoint.trace_states if drop else [])


def _shorten_ledgers(context: RunContext, checkpoint: Checkpoint, until: int, workers: int | None) -> int:
    """Holds rounds until no ledger is long in what is left until then. Returns about how many records they read."""
    read = 0
    for time, records in round_ends(context, checkpoint, audit_folder(context), until, live=True):
        _round(context, checkpoint, time, workers or default_workers(records))
        let_go(context.folder, checkpoint.rounds, [])
        read += records
        gc.collect()  # a round in this process leaves its arrays in cycles, and the collector may be off
    return read


def _round(
    context: RunContext,
    checkpoint: Checkpoint,
    until: int,
    workers: int | None,
    stopped: bool = False,
    traces_from: int | None = None,
) -> None:
    folder, nodes, totals = context.folder, list(range(len(context.names))), checkpoint.totals
    workers = workers or default_workers(sum(trace_state.read for trace_state in checkpoint.trace_states))
    with next_round(context, checkpoint, until, "rows", nodes) as path:
        this_round = Round(
            context, checkpoint, RoundExchange(folder, path, checkpoint, last=False), until, stopped
        )
        with Workers(this_round, totals, workers, load_columns) as pool:
            checkpoint.trace_states = pool.run_phases(checkpoint.trace_states)
        write_results(folder, totals, checkpoint.rounds, 0)
    checkpoint.end_round(context, checkpoint.trace_states, until, 1, stopped)
    checkpoint.traces_from = traces_from
    save(folder, checkpoint)


def load_columns() -> None:
    """Polars takes a while to load, and must not be in use when workers are forked."""
    import_module("swapchain.audit.columns")


def write_results(
    folder: RunFolder, totals: PartialResult, number: int, rank: int, replaced: Iterable[int] = ()
) -> None:
    """Takes the rows of requests, pairs and crossings out of `totals`.

    The shards that this one has `replaced` may have left the same rows, in an attempt that was cut short.
    """
    from swapchain.audit.columns import void_part, write_part

    home = folder.path / "results"
    if not number and any(matching(home, "*-[1-9]*-*")):  # of rounds whose checkpoint has been lost
        (folder.path / "damaged").mkdir(exist_ok=True)
        home.rename(mkdtemp(prefix="results-", dir=folder.path / "damaged"))
    for other in replaced:
        void_part(home, f"{number}-{other}")
    files = write_part(home, f"{number}-{rank}", totals.requests, totals.pairs, totals.crossings)
    _sync_all([*files, home, folder.path])
    totals.requests, totals.pairs, totals.crossings = [], [], []


@contextmanager
def next_round(
    context: RunContext, checkpoint: Checkpoint, until: int, source: str, nodes: list[int]
) -> Iterator[Path]:
    """An empty folder for the round's rows. Afterwards it has only those that wait or are shelved.

    They and the nodes' traces are on the disk before the checkpoint is, and that before any trace is dropped.
    """
    path = audit_folder(context) / str(checkpoint.rounds)
    rmtree(path, ignore_errors=True)
    if not checkpoint.rounds:  # any others are from before a checkpoint was given up
        _remove(matching(path.parent, "[0-9]*/"))
    path.mkdir(parents=True)
    try:
        yield path
        pack_shelves(path, checkpoint.buckets, source)
        _remove([table for table in matching(path, "*/") if not table.name.endswith(("-packed", "-waiting"))])
        list_contents(context.folder.path, checkpoint.rounds + 1, until, source)
        traces = filter(exists, map(context.folder.trace, nodes))
        _sync_all([*traces, *matching(path, "**/*"), path, path.parent, path.parent.parent])
    except Exception:  # such as a full disk, which needs the room back
        rmtree(path, ignore_errors=True)
        raise


def _sync_all(paths: list[Path]) -> None:
    with ThreadPoolExecutor(_SYNCS_AT_ONCE) as pool:
        list(pool.map(sync, paths))


def _remove(parts: list[Path]) -> None:
    """Files and whole folders. Freeing their pages and blocks goes several times faster side by side."""
    files = [file for part in parts for file in (part, *matching(part, "**/*")) if is_file(file)]
    with ThreadPoolExecutor(_SYNCS_AT_ONCE) as pool:
        list(pool.map(Path.unlink, files))
    for part in filter(is_dir, parts):
        rmtree(part)


def save(folder: RunFolder, checkpoint: Checkpoint) -> None:
    checkpoint_file.write(folder, checkpoint.encode())


def let_go(folder: RunFolder, rounds: int, trace_states: list[TraceState]) -> dict[int, int]:
    """Once so many rounds are saved: of earlier ones' waiting rows, and of these traces as far as they are read.

    No offset moves. A trace's last record stays, since a restarted node writes on from it.
    Returns how many bytes each trace has lost.
    """
    for home in matching(folder.path / "audit", "*/"):
        if home.name.isdecimal() and int(home.name) < rounds - 1:
            _remove([part for part in home.iterdir() if not part.name.endswith("-packed")])
            if not any(home.iterdir()):
                home.rmdir()
    lengths = {state.node: (state.read - 1) * SIZE // mmap.PAGESIZE * mmap.PAGESIZE for state in trace_states}
    running, lost = in_use(folder.homes), {node: length for node, length in lengths.items() if length > 0}
    starts = {folder.trace(node): length for node, length in lost.items()}
    for trace, length in list(starts.items()):
        if (summed := length // PAGE * SUM_SIZE // mmap.PAGESIZE * mmap.PAGESIZE) and exists(
            sums_file(trace)
        ):
            starts[sums_file(trace)] = summed
    free_starts(starts)
    for file in () if running else starts:
        shed(file)
    return lost
