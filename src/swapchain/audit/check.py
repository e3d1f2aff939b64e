"""Audits a run folder on this machine, in one process or many."""

import gc
import os
import signal
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from multiprocessing import get_context, parent_process
from pathlib import Path
from tempfile import TemporaryDirectory
from threading import Thread
from time import monotonic
from typing import Any, Final

import numpy as np

from swapchain.audit.context import RunContext
from swapchain.audit.pipeline.checkpoint import Round, RoundExchange, checkpoint_of
from swapchain.audit.pipeline.exchange import Exchange, FileExchange
from swapchain.audit.pipeline.partial_result import PartialResult
from swapchain.audit.pipeline.phases import Auditor, Buckets
from swapchain.audit.rows import PAIR, REQUEST, Rows
from swapchain.audit.summary import Summary, summarise
from swapchain.audit.traces import TraceState
from swapchain.cores import usable_cores
from swapchain.formats.folder import RunFolder
from swapchain.formats.records import SIZE

_RECORDS_A_WORKER: Final = 150_000  # with fewer, starting a process costs more than it saves
_LARGE_BLOCK: Final = 31 << 20  # bytes
_IN_MEMORY: Final = 2_000_000  # records


@dataclass(frozen=True)
class Tables:
    summary: Summary
    requests: Rows  # `rows.REQUEST`, in order of identity
    pairs: Rows  # `rows.PAIR`, in order of identity
    busy: Rows  # for each node, the memory-microseconds for which it held live halves


def audit(folder: RunFolder, workers: int | None = None) -> Summary:
    """Check every promise from the folder's files alone. By default, a large run uses every core."""
    return _audit(folder, workers, keep_rows=False).summary


def audit_tables(folder: RunFolder, workers: int | None = None) -> Tables:
    """The audit, and a row for every request and pair."""
    return _audit(folder, workers, keep_rows=True)


def _audit(folder: RunFolder, workers: int | None, keep_rows: bool) -> Tables:
    started, context = monotonic(), RunContext(folder)
    with ExitStack() as stack:
        if gc.isenabled():  # the checks make no cycles, and a great many tuples for the collector to walk
            gc.disable()
            stack.callback(gc.enable)
        np.empty(_LARGE_BLOCK, np.uint8)  # once glibc has freed one so large, it keeps smaller ones for reuse
        earlier = stack.enter_context(checkpoint_of(context))
        trace_states, totals = earlier.trace_states, earlier.totals
        records = sum(trace_state.read + unread(folder, trace_state) for trace_state in trace_states)
        if context.facts and context.facts.disk_full and records <= _IN_MEMORY:
            workers = workers or 1  # several would need files for their rows
        workers = workers or default_workers(records)
        buckets = Buckets.for_records(records, workers)
        if workers == 1 and records <= _IN_MEMORY and not earlier.rounds:
            auditor = Auditor(context, Exchange(), buckets)
        else:
            path = Path(stack.enter_context(_scratch(context)))
            auditor = (
                Round(context, earlier, RoundExchange(folder, path, earlier.rounds))
                if earlier.rounds
                else Auditor(context, FileExchange(path), buckets)
            )
        auditor.keep_rows = keep_rows
        trace_states = run_phases(auditor, trace_states, totals, workers)
    if context.live and RunContext(folder).disk_faults != context.disk_faults:
        return _audit(folder, workers, keep_rows)  # a disk changed under the reader
    summary = summarise(context, trace_states, totals, monotonic() - started)
    summary.audited_live_until_ms = earlier.until / 1000 if earlier.rounds else None
    requests = np.frombuffer(b"".join(totals.requests), REQUEST)
    pairs = np.frombuffer(b"".join(totals.pairs), PAIR)
    return Tables(
        summary,
        requests.take(np.argsort(requests["id"])),
        pairs.take(np.argsort(pairs["chain"])),
        np.array([trace_state.busy for trace_state in trace_states]),
    )


def _scratch(context: RunContext) -> TemporaryDirectory[str]:
    """Beside the traces if that is allowed: the rows are about as large, and /tmp may be held in memory."""
    allowed = os.access(context.folder.path, os.W_OK) and not context.live
    return TemporaryDirectory(prefix=".audit-", dir=context.folder.path if allowed else None)


def unread(folder: RunFolder, trace_state: TraceState) -> int:
    trace = folder.trace(trace_state.node)
    return max(trace.stat().st_size // SIZE - trace_state.read, 0) if trace.exists() else 0


def default_workers(records: int) -> int:
    return max(min(usable_cores(), records // _RECORDS_A_WORKER), 1)


def run_phases(
    auditor: Auditor, trace_states: list[TraceState], totals: PartialResult, workers: int
) -> list[TraceState]:
    """Adds what the phases find to `totals`, and returns the trace states as they then stand."""
    trace_states = map_phase(auditor, trace_states, totals, workers)
    for phase, buckets in auditor.reducers():
        reduce_phase(phase, range(buckets), trace_states, totals, workers)
    return trace_states


def map_phase(
    auditor: Auditor, trace_states: list[TraceState], totals: PartialResult, workers: int
) -> list[TraceState]:
    largest_first = sorted(trace_states, key=lambda trace_state: -unread(auditor.context.folder, trace_state))
    shares = min(workers, len(trace_states))
    mapped = _call(auditor.map_nodes, [(largest_first[i::shares],) for i in range(shares)], workers)
    trace_states = []
    for share, found in mapped:
        trace_states += share
        totals.merge(found)
    return sorted(trace_states, key=lambda trace_state: trace_state.node)


def reduce_phase(
    phase: Callable[[int, list[TraceState]], PartialResult],
    buckets: range,
    trace_states: list[TraceState],
    totals: PartialResult,
    workers: int,
) -> None:
    for found in _call(phase, [(bucket, trace_states) for bucket in buckets], workers):
        totals.merge(found)


_work: tuple[Callable[..., Any], Sequence[tuple[Any, ...]]]


def _call(phase: Callable[..., Any], calls: Sequence[tuple[Any, ...]], workers: int) -> Iterator[Any]:
    """The workers are forked, so they inherit the phase and its arguments rather than being sent them."""
    if workers == 1:
        yield from (phase(*arguments) for arguments in calls)
        return
    with ProcessPoolExecutor(workers, get_context("fork"), _adopt, (phase, calls)) as pool:
        yield from pool.map(_make_call, range(len(calls)))


def _adopt(phase: Callable[..., Any], calls: Sequence[tuple[Any, ...]]) -> None:
    global _work
    _work = phase, calls
    gc.disable()  # the checks make no cycles, and a collection would copy the parent's pages
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C is for the parent to answer
    Thread(target=_end_with_parent, daemon=True).start()


def _end_with_parent() -> None:
    parent = parent_process()
    assert parent is not None
    parent.join()
    os._exit(1)


def _make_call(number: int) -> Any:
    phase, calls = _work
    return phase(*calls[number])
