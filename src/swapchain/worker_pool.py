"""Worker processes that leave Ctrl-C to their parent, and never outlive it."""

import os
import signal
from collections.abc import Callable
from concurrent.futures import Future, ProcessPoolExecutor
from multiprocessing import Pipe, get_context, parent_process
from multiprocessing.connection import Connection, wait
from threading import Thread
from typing import Any, TypeVar

_T = TypeVar("_T")


class WorkerPool(ProcessPoolExecutor):
    """`method` is one of `multiprocessing`'s. Each worker calls `begin` first."""

    def __init__(self, count: int, method: str, begin: Callable[[], object] | None = None) -> None:
        self._watched, self._stop = Pipe(duplex=False)
        super().__init__(count, get_context(method), _begin, (self._watched, begin))

    def submit(self, fn: Callable[..., _T], /, *args: Any, **kwargs: Any) -> Future[_T]:
        """Workers are started here, and Ctrl-C must not reach one before it can ignore it."""
        before = signal.pthread_sigmask(signal.SIG_BLOCK, [])
        try:
            signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
            return super().submit(fn, *args, **kwargs)
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, before)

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
