"""Audits a run folder on this machine, in one process or many."""

import os
from collections.abc import Callable, Iterable
from concurrent.futures import BrokenExecutor, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from copy import copy
from dataclasses import dataclass
from operator import call
from pathlib import Path
from tempfile import TemporaryDirectory
from time import monotonic
from typing import Final

import numpy as np

from swapchain.audit.context import RunContext, RunState
from swapchain.audit.pipeline.checkpoint import LATE_ACTS, Round, RoundExchange, checkpoint_of
from swapchain.audit.pipeline.checkpoint_file import SCRATCH
from swapchain.audit.pipeline.exchange import Exchange, Spool
from swapchain.audit.pipeline.phases import Auditor, Buckets
from swapchain.audit.pipeline.scratch_rounds import Part, all_but_the_last, needs_rounds
from swapchain.audit.pipeline.workers import Workers, default_workers, unread
from swapchain.audit.routes import RouteCounts
from swapchain.audit.rows import PAIR, REQUEST, Rows, join
from swapchain.audit.summary import Summary, summarise
from swapchain.audit.traces import TraceState, is_as_read
from swapchain.files.folder_lock import reading
from swapchain.formats.folder import RunFolder

_IN_MEMORY: Final = 2_000_000  # records


@dataclass(frozen=True)
class Tables:
    summary: Summary
    requests: Rows  # `rows.REQUEST`, in order of identity
    pairs: Rows  # `rows.PAIR`, in order of identity
    busy: Rows  # for each node, the memory-microseconds for which it held live halves


@dataclass(frozen=True)
class LastRound:
    """The audit's result, with the rows that no live round has written."""

    summary: Summary
    requests: list[bytes]
    pairs: list[bytes]
    crossings: list[bytes]
    busy: list[int]
    earlier_rounds: int
    routes: RouteCounts
    end: int
    stored: Iterable[Part]  # more of those rows, which are not in memory


def audit(folder: RunFolder, workers: int | None = None) -> Summary:
    """Check every promise from the folder's files alone. By default, a large run uses every core."""
    return last_round(folder, workers, keep_rows=False).summary


def audit_tables(folder: RunFolder, workers: int | None = None) -> Tables:
    """The audit, and a row for every request and pair."""
    last = last_round(folder, workers, keep_rows=True)
    parts = [*last.stored, (last.requests, last.pairs, last.crossings)]
    requests = [np.frombuffer(b"".join(part[0]), REQUEST) for part in parts]
    pairs = [np.frombuffer(b"".join(part[1]), PAIR) for part in parts]
    if last.earlier_rounds:
        from swapchain.audit.columns import read_rows, round_files  # with Polars

        requests += [
            read_rows(file, "requests") for file in round_files(folder, "requests", last.earlier_rounds)
        ]
        pairs += [read_rows(file, "pairs") for file in round_files(folder, "pairs", last.earlier_rounds)]
    return Tables(last.summary, _in_order(requests, "id"), _in_order(pairs, "chain"), np.array(last.busy))


def _in_order(parts: list[Rows], identity: str) -> Rows:
    rows = join(parts)
    return rows.take(np.argsort(rows[identity]))


def last_round(
    folder: RunFolder,
    workers: int | None,
    keep_rows: bool,
    meanwhile: Callable[[], object] = lambda: None,
    with_rows: Callable[[Part, Iterable[Part]], object] = lambda *_: None,
    at_once: bool = False,
) -> LastRound:
    """It goes on from the live audit's checkpoint, if there is one, and changes nothing in the folder.

    A thread calls `with_rows`, with those that are in memory and those that are stored, while the rest is summed up.

    Unless they are wanted `at_once`, long ledgers are checked in rounds. A round cannot judge a very late record, nor
    know of a later excuse. So their result stands only if all is well, and otherwise everything is checked at once.

    If a worker is killed, as for want of memory, the audit begins again with half as many.
    """
    started, asked, next_workers = monotonic(), workers, workers
    with suppress(BrokenExecutor), ExitStack() as stack:
        at_rest, context = stack.enter_context(reading(folder.homes)), RunContext(folder)
        earlier = stack.enter_context(checkpoint_of(context))
        trace_states, totals = earlier.trace_states, earlier.totals
        records = sum(unread(folder, trace_state) for trace_state in trace_states)
        if context.facts and context.facts.disk_full and records <= _IN_MEMORY:
            workers = workers or 1  # several would need files for their rows
        workers = workers or default_workers(max(records, sum(state.read for state in trace_states)))
        buckets, next_workers = Buckets.for_records(records, workers), max(workers // 2, 1)
        tidying: list[Callable[[], None]] = []
        stored: Iterable[Part] = ()
        auditor: Auditor
        if in_rounds := not at_once and needs_rounds(context, earlier):
            path, ahead = Path(stack.enter_context(_scratch(context))), copy(earlier)
            auditor, stored = all_but_the_last(context, ahead, path, workers, keep_rows)
            trace_states = ahead.trace_states
            workers = min(workers, default_workers(sum(unread(folder, state) for state in trace_states)))
        elif workers == 1 and records <= _IN_MEMORY and not earlier.rounds:
            auditor = Auditor(context, Exchange(), buckets)
        elif earlier.rounds:
            path = Path(stack.enter_context(_scratch(context)))
            auditor = Round(context, earlier, RoundExchange(folder, path, earlier, last=True))
        else:
            spool = Spool(Path(stack.enter_context(_scratch(context))))
            tidying.append(stack.callback(spool.remove))
            auditor = Auditor(context, spool, buckets)
        auditor.keep_rows = keep_rows
        pool = stack.enter_context(Workers(auditor, totals, workers, meanwhile))
        trace_states = pool.run_phases(trace_states)
        threads = stack.enter_context(ThreadPoolExecutor(3))
        taken = threads.submit(with_rows, (totals.requests, totals.pairs, totals.crossings), stored)
        threads.map(call, [*tidying, pool.dismiss] if workers > 1 else [])
        # No round drops a trace while the checkpoint is open.
        if at_rest or not _has_changed(context, trace_states):
            summary = summarise(context, trace_states, totals, monotonic() - started)
            summary.audited_live_until_ms = earlier.dropped_until_ms
            last = LastRound(
                summary,
                totals.requests,
                totals.pairs,
                totals.crossings,
                [state.busy for state in trace_states],
                earlier.rounds,
                totals.routes,
                context.end(trace_states),
                stored,
            )
            if not in_rounds or (summary.held and not summary.missing and not totals.sums.get(LATE_ACTS)):
                taken.result()
                return last
        next_workers, at_once = asked, at_once or in_rounds
    return last_round(folder, next_workers, keep_rows, with_rows=with_rows, at_once=at_once)


def _has_changed(context: RunContext, trace_states: list[TraceState]) -> bool:
    """Whether its engine has done more under the reader than to append: started, ended, or set some file back."""
    now = RunState(context.folder)
    return (now.facts, now.disk_faults) != (context.facts, context.disk_faults) or (
        now.live and not all(is_as_read(context.folder.trace(state.node), state) for state in trace_states)
    )


def _scratch(context: RunContext) -> TemporaryDirectory[str]:
    """Beside the traces if that is allowed: the rows are about as large, and /tmp may be held in memory."""
    allowed = os.access(context.folder.path, os.W_OK) and not context.live
    return TemporaryDirectory(prefix=SCRATCH, dir=context.folder.path if allowed else None)
