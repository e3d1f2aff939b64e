"""Hands a sweep's missing runs to an executor, and logs each result as it comes."""

import gc
import os
import signal
import sys
from collections.abc import Callable, Generator, Iterator
from concurrent.futures import BrokenExecutor, ProcessPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from multiprocessing import Pipe, get_context
from multiprocessing.connection import Connection
from pathlib import Path
from queue import Empty, SimpleQueue
from tempfile import TemporaryDirectory
from threading import Thread
from types import ModuleType
from typing import Any, Final, Protocol

from swapchain.cores import usable_cores
from swapchain.errors import BadInput, RunFailed
from swapchain.plugins.mistakes import make_expendable
from swapchain.sweep.grid import Grid, Point
from swapchain.sweep.result_log import ResultLog
from swapchain.sweep.trial import run_point

_QUEUED_PER_WORKER: Final = 16  # enough to last while `meanwhile` keeps the parent busy
_HANDED_OUT: Final = 4096  # to an executor whose size is not known


class Executor(Protocol):
    """Its futures need `add_done_callback`, `result` and `cancel`."""

    def submit(self, function: Callable[..., Any], /, *arguments: Any) -> Any: ...


def collect(
    grid: Grid,
    result_log: ResultLog,
    executor: Executor | None = None,
    jobs: int | None = None,
    meanwhile: Callable[[], None] = lambda: None,
) -> Generator[Point, None, None]:
    """Yields each point once it is dealt with. If some fail, the others still run before it raises.

    Only so many are handed out at a time, so a huge sweep starts as soon as a small one. `meanwhile` is
    called once, before the first wait.
    """
    workers = min(jobs or usable_cores(), len(grid))
    limit = _HANDED_OUT if executor else _QUEUED_PER_WORKER * workers
    with ExitStack() as stack:
        runs = _Runs(stack, result_log, executor, workers, meanwhile)
        for point in grid.points(result_log.earlier, result_log.done):
            if result_log.holds(point) or point.key in runs.pending:
                yield point
                continue
            runs.start(point)
            while runs.any_finished() or len(runs.pending) >= limit:
                yield runs.wait()
        while runs.pending:
            yield runs.wait()
    if runs.failures:
        setting, cause = runs.failures[0]
        which = " ".join(f"{key}={word}" for key, word in setting.items())
        why = str(cause) if isinstance(cause, RunFailed) else repr(cause)
        raise RunFailed(
            f"{len(runs.failures):,} of {runs.started:,} runs failed; with {which}: {why}"
        ) from cause


class _Runs:
    """The runs that are with the executor. Without one, the first starts a pool of our own."""

    def __init__(
        self,
        stack: ExitStack,
        result_log: ResultLog,
        executor: Executor | None,
        workers: int,
        meanwhile: Callable[[], None],
    ) -> None:
        self._stack, self._result_log, self._executor, self._workers = stack, result_log, executor, workers
        self._meanwhile: Callable[[], None] | None = meanwhile
        self._pools: dict[
            str, tuple[Executor, Path]
        ] = {}  # by how they start workers, with their scratch folders
        self._finished: SimpleQueue[Point] = SimpleQueue()
        self.pending: dict[str, Any] = {}  # futures, by key
        self.failures: list[tuple[dict[str, object], Exception]] = []
        self.started = 0
        stack.callback(self._cancel)

    def start(self, point: Point) -> None:
        self.started += 1
        if self._executor and point.seals:
            with suppress(BadInput):  # its worker says so too, and the other runs go on
                point = point.tried()
        with _naming_a_death():
            future = self._executor.submit(run_point, point) if self._executor else self._submit_here(point)
        self.pending[point.key] = future
        future.add_done_callback(lambda _: self._finished.put(point))

    def _submit_here(self, point: Point) -> Any:
        # A long run's audit uses Polars, whose threads a fork would lack. A pool forks all its workers at once.
        is_safe = "fork" in self._pools or "polars" not in sys.modules
        method = "fork" if is_safe and all(seal.may_be_forked for seal in point.seals) else "spawn"
        if method not in self._pools:
            folder = TemporaryDirectory(prefix="swapchain-", ignore_cleanup_errors=True)
            scratch = Path(self._stack.enter_context(folder))
            self._pools[method] = self._stack.enter_context(_own_pool(self._workers, method)), scratch
        pool, scratch = self._pools[method]
        with _without_the_script() if method == "spawn" else nullcontext():
            return pool.submit(run_point, point, scratch, max(usable_cores() // self._workers, 1))

    def any_finished(self) -> bool:
        return not self._finished.empty()

    def wait(self) -> Point:
        if self._meanwhile and not self.any_finished():
            self._meanwhile()
            self._meanwhile = None
        point = _next(self._finished)
        with _naming_a_death():
            try:
                figures = self.pending.pop(point.key).result()
            except BrokenExecutor:
                raise
            except Exception as error:
                self.failures.append(({**point.setting, "seed": point.seed}, error))
            else:
                self._result_log.add(point.key, figures)
        return point

    def _cancel(self) -> None:
        for future in self.pending.values():
            future.cancel()


@contextmanager
def _naming_a_death() -> Iterator[None]:
    try:
        yield
    except BrokenExecutor as error:
        raise RunFailed("a worker of the sweep died; if memory ran out, use fewer --jobs") from error


def _next(finished: SimpleQueue[Point]) -> Point:
    """Importing Polars installs a signal handler under which Ctrl-C cannot end a wait that has no timeout."""
    while True:
        with suppress(Empty):
            return finished.get(timeout=0.5)


@contextmanager
def _without_the_script() -> Iterator[None]:
    """A worker that is spawned meanwhile does not run the user's script again. It has the sealed copies."""
    script, sys.modules["__main__"] = sys.modules["__main__"], ModuleType("__main__")
    try:
        yield
    finally:
        sys.modules["__main__"] = script


@contextmanager
def _own_pool(workers: int, method: str) -> Iterator[Executor]:
    """Its workers end at once when this is left, or the process dies."""
    watched, lifeline = Pipe(duplex=False)
    pool = ProcessPoolExecutor(workers, get_context(method), _start_worker, (watched, lifeline))
    try:
        yield pool
    finally:
        lifeline.close()
        pool.shutdown(cancel_futures=True)
        watched.close()


def _start_worker(watched: Connection, lifeline: Connection) -> None:
    def watch() -> None:
        watched.poll(None)
        os._exit(0)

    lifeline.close()
    make_expendable()
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    os.nice(3)  # so that the parent, which hands out the runs, never waits for a core
    gc.freeze()  # a collection would copy every page of the parent's
    Thread(target=watch, daemon=True).start()
