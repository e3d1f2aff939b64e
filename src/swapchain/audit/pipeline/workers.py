"""Makes the calls of the audit's phases, in this process or in many."""

import gc
from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache, partial
from multiprocessing import current_process
from typing import Any, Final, Literal, Self

import numpy as np
import numpy.ma
from msgspec import msgpack
from msgspec.structs import replace

from swapchain.audit.outdated import note_outdated
from swapchain.audit.pipeline.partial_result import PartialResult
from swapchain.audit.pipeline.phases import Auditor
from swapchain.audit.traces import TraceState
from swapchain.cores import usable_cores
from swapchain.formats.folder import RunFolder
from swapchain.formats.records import SIZE
from swapchain.worker_pool import WorkerPool

_RECORDS_A_WORKER: Final = 150_000  # with fewer, starting a process costs more than it saves
_LARGE_BLOCK: Final = 31 << 20  # bytes
_TABLES: Final = ("requests", "pairs")

Reduction = Literal["chains", "ledgers"]


def unread(folder: RunFolder, trace_state: TraceState) -> int:
    try:
        return max(folder.trace(trace_state.node).stat().st_size // SIZE - trace_state.read, 0)
    except FileNotFoundError:
        return 0


def default_workers(records: int) -> int:
    if current_process().daemon:  # such as a worker of `multiprocessing.Pool`, which may have no children
        return 1
    return max(min(usable_cores(), records // _RECORDS_A_WORKER), 1)


class Workers:
    """They are forked at the first call, and so inherit the auditor. What they find is added to `totals`.

    `meanwhile` is called once they are busy.
    """

    def __init__(
        self,
        auditor: Auditor,
        totals: PartialResult,
        count: int,
        meanwhile: Callable[[], object] = lambda: None,
    ) -> None:
        self._auditor, self._totals, self._count, self._meanwhile = auditor, totals, count, meanwhile
        self._pool = WorkerPool(count, "fork", partial(_adopt, auditor)) if count > 1 else None

    def __enter__(self) -> Self:
        self._collecting = gc.isenabled()
        self._on_errors = np.seterr(all="warn", under="ignore")  # whatever the user's code has set
        gc.disable()  # the checks make no cycles, and in a worker a collection would copy the parent's pages
        np.empty(_LARGE_BLOCK, np.uint8)  # once glibc has freed one so large, it keeps smaller ones for reuse
        return self

    def dismiss(self) -> None:
        if self._pool:
            self._pool.shutdown(cancel_futures=True)

    def __exit__(self, *_: object) -> None:
        self.dismiss()
        np.seterr(**self._on_errors)
        if self._collecting:
            gc.enable()

    def run_phases(self, trace_states: list[TraceState]) -> list[TraceState]:
        """Returns the trace states as they then stand."""
        trace_states = self.map(trace_states)
        note_outdated(self._auditor.context, trace_states)
        self.reduce("chains", trace_states)
        self.reduce("ledgers", trace_states, by_exchange=self._pool is not None and self._auditor.keep_rows)
        return trace_states

    def map(self, trace_states: list[TraceState]) -> list[TraceState]:
        folder, shares = self._auditor.context.folder, min(self._count, len(trace_states))
        largest_first = sorted(trace_states, key=lambda trace_state: -unread(folder, trace_state))
        trace_states = []
        for share, found in self._call(
            Auditor.map_nodes, [(largest_first[i::shares],) for i in range(shares)]
        ):
            trace_states += share
            self._totals.merge(found)
        return sorted(trace_states, key=lambda trace_state: trace_state.node)

    def reduce(
        self,
        phase: Reduction,
        trace_states: list[TraceState],
        part: int = 0,
        parts: int = 1,
        by_exchange: bool = False,
    ) -> None:
        """This one of so many equal ranges of the phase's buckets.

        The rows of requests and pairs may come `by_exchange`, so that the workers do not queue for their one pipe.
        """
        states = msgpack.encode([replace(trace_state, memories=b"") for trace_state in trace_states])
        buckets = self._auditor.buckets.share(phase, part, parts)
        results = self._call(_reduce, [(phase, bucket, states, by_exchange) for bucket in buckets])
        for bucket, found in zip(buckets, results, strict=True):
            for table in _TABLES if by_exchange else ():
                setattr(found, table, [self._auditor.exchange.read(table, bucket)])
            self._totals.merge(found)

    def _call(self, function: Callable[..., Any], calls: Sequence[tuple[Any, ...]]) -> Iterator[Any]:
        if self._pool is None:
            return (function(self._auditor, *arguments) for arguments in calls)
        results = self._pool.map(_make_call, [function] * len(calls), calls)
        self._meanwhile()
        return results


def _reduce(
    auditor: Auditor, phase: Reduction, bucket: int, states: bytes, by_exchange: bool
) -> PartialResult:
    found = (auditor.reduce_chains if phase == "chains" else auditor.reduce_ledgers)(bucket, _decoded(states))
    for table in _TABLES if by_exchange else ():
        auditor.exchange.write(table, bucket, "rows", b"".join(getattr(found, table)))
        setattr(found, table, [])
    return found


@lru_cache(1)
def _decoded(states: bytes) -> list[TraceState]:
    return msgpack.decode(states, type=list[TraceState])


_auditor: Auditor


def _adopt(auditor: Auditor) -> None:
    global _auditor
    _auditor = auditor


def _make_call(function: Callable[..., Any], arguments: tuple[Any, ...]) -> Any:
    return function(_auditor, *arguments)
