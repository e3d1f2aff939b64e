"""Worker processes that leave Ctrl-C to their parent, and never outlive it or each other."""

import os
import signal
from collections.abc import Callable
from concurrent.futures import Future, ProcessPoolExecutor
from contextlib import suppress
from multiprocessing import Pipe, get_context, parent_process
from multiprocessing.connection import Connection, wait
from multiprocessing.process import BaseProcess
from threading import Thread
from typing import Any, Final, TypeVar, cast

_CONTINUE_EVERY: Final = 5.0  # wall seconds

_T = TypeVar("_T")


class WorkerPool(ProcessPoolExecutor):
    """`method` is one of `multiprocessing`'s. Each worker calls `begin` first.

    If one is killed, all calls raise `BrokenProcessPool`. Left to itself, the executor could wait for ever instead:
    for workers that ignore its SIGTERM, or for the rest of a result that was being sent.
    """

    def __init__(self, count: int, method: str, begin: Callable[[], object] | None = None) -> None:
        self._watched, self._stop = Pipe(duplex=False)
        self._count, self._followed = count, set[int]()
        super().__init__(count, get_context(method), _begin, (self._watched, begin))

    def submit(self, fn: Callable[..., _T], /, *args: Any, **kwargs: Any) -> Future[_T]:
        """Workers are started here, and Ctrl-C must not reach one before it can ignore it."""
        before = signal.pthread_sigmask(signal.SIG_BLOCK, [])
        try:
            signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
            future = super().submit(fn, *args, **kwargs)
            self._follow_new_workers()
            return future
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, before)

    def _follow_new_workers(self) -> None:
        for pid, worker in list(self._processes.items()):
            if pid not in self._followed:
                self._followed.add(pid)
                Thread(target=self._end_all_after, args=(worker,), daemon=True).start()
        if len(self._followed) == self._count:  # so that reading a result ends when the workers have
            cast(Any, self._result_queue)._writer.close()  # noqa: SLF001

    def _end_all_after(self, worker: BaseProcess) -> None:
        """No worker ends in order before all the work is done. One that somebody has stopped is continued."""
        while not wait([worker.sentinel], _CONTINUE_EVERY):
            with suppress(ProcessLookupError):
                os.kill(cast(int, worker.pid), signal.SIGCONT)
        self._stop.send_bytes(b"")

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        """If Ctrl-C cuts the wait short, the workers end at once. Otherwise the parent's exit would wait for ever."""
        try:
            super().shutdown(wait, cancel_futures=cancel_futures)
        finally:
            self._stop.send_bytes(b"")


def _begin(watched: Connection, begin: Callable[[], object] | None) -> None:
    def end_when_unwanted() -> None:
        parent = parent_process()
        assert parent is not None
        wait([watched, parent.sentinel])
        os._exit(1)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    Thread(target=end_when_unwanted, daemon=True).start()
    if begin:
        begin()
