"""Audits the past of a run that is still going, so that its raw traces need not be kept."""

import mmap
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import product
from pathlib import Path
from shutil import rmtree

import msgspec

from swapchain.audit.check import default_workers, run_phases, unread
from swapchain.audit.context import RunContext, in_use
from swapchain.audit.findings import Findings
from swapchain.audit.pipeline.checkpoint import (
    KEPT,
    Checkpoint,
    Round,
    RoundExchange,
    audit_folder,
    checkpoint_of,
    pack,
)
from swapchain.audit.pipeline.exchange import FileExchange
from swapchain.audit.traces import TraceState
from swapchain.files.durable import sync, write_durably
from swapchain.files.holes import free_start, shed
from swapchain.formats.folder import RunFolder
from swapchain.formats.records import SIZE


def advance(folder: RunFolder, until: int, drop: bool = True, workers: int | None = None) -> Findings:
    """Audit the records stamped before `until`, in microseconds, and return all that has been found so far.

    Every such record, and every fault before then, must be in its file already. With `drop`, the audited
    records are then given back to the file system. `check.audit` goes on from here, with the same verdict
    as if it had read everything itself. A call that is killed half-way loses nothing.
    """
    context = RunContext(folder)
    with checkpoint_of(context, exclusive=True) as checkpoint:
        if until > checkpoint.until:
            workers = workers or default_workers(
                sum(unread(folder, trace_state) for trace_state in checkpoint.trace_states)
            )
            with next_round(context, checkpoint, "rows", list(range(len(context.names)))) as path:
                this_round = Round(context, checkpoint, RoundExchange(folder, path, checkpoint.rounds), until)
                checkpoint.trace_states = run_phases(
                    this_round, checkpoint.trace_states, checkpoint.totals, workers
                )
            checkpoint.rounds, checkpoint.until = checkpoint.rounds + 1, until
            save(folder, checkpoint)
        if drop:
            drop_traces(folder, checkpoint.trace_states)
        return checkpoint.totals.findings


@contextmanager
def next_round(context: RunContext, checkpoint: Checkpoint, source: str, nodes: list[int]) -> Iterator[Path]:
    """An empty folder for the round's rows, which are packed afterwards.

    They and the nodes' traces are on the disk before the checkpoint is, and that before any trace is dropped.
    """
    path = audit_folder(context) / str(checkpoint.rounds)
    rmtree(path, ignore_errors=True)
    path.mkdir(parents=True)
    try:
        yield path
        for name, bucket in product(KEPT, range(checkpoint.buckets.ledgers)):
            pack(FileExchange(path), name, bucket, source)
        for table in path.glob("*/"):
            if not table.name.endswith(("-packed", "-waiting")):
                rmtree(table)
        traces = filter(Path.exists, map(context.folder.trace, nodes))
        for part in (*traces, *path.rglob("*"), path, path.parent, path.parent.parent):
            sync(part)
    except OSError:  # such as a full disk, which needs the room back
        rmtree(path, ignore_errors=True)
        raise


def save(folder: RunFolder, checkpoint: Checkpoint) -> None:
    home = folder.path / "audit"
    home.mkdir(exist_ok=True)
    write_durably(home / "checkpoint", msgspec.msgpack.encode(checkpoint))
    for table in (*home.glob("*/*-waiting"), *home.glob("*/surveys-*")):
        if table.parent.name != str(checkpoint.rounds - 1):
            rmtree(table) if table.is_dir() else table.unlink()


def drop_traces(folder: RunFolder, trace_states: list[TraceState]) -> None:
    """No offset moves. The last record stays: a restarted node writes on from it."""
    running = in_use(folder)
    for trace_state in trace_states:
        trace = folder.trace(trace_state.node)
        if (length := (trace_state.read - 1) * SIZE // mmap.PAGESIZE * mmap.PAGESIZE) > 0:
            free_start(trace, length)
            if not running:
                shed(trace)
