"""Shares the sites of a write log among short-lived children, since one process cannot move all that a machine writes.

They inherit the writes, so the log is read once. They also inherit its lock, which is held until the last of them has
ended, whatever happens to their parent.
"""

import gc
import os
import signal
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Final, NoReturn, TypeVar

from swapchain.cores import usable_cores
from swapchain.own_process import end_with_parent
from swapchain.storage.store import NumberedWrite
from swapchain.storage.write_log import Logged, move_all

_SITES_A_PROCESS: Final = 8

Move = Callable[[int, list[NumberedWrite]], object]
_Share = TypeVar("_Share")


def crew_size(sites: int) -> int:
    """With 1 or less, children would gain nothing."""
    return min(sites // _SITES_A_PROCESS, usable_cores())


def move_in_children(logged: Logged, move: Move, count: int, sites_a_thread: int) -> Logged:
    """Returns the shares of those that have failed, died or could not start. No other thread may be using SQLite."""
    done = in_children(logged.split(count), lambda share: move_all(share, move, sites_a_thread))
    return logged.without({site for share in done for site in share})


def in_children(shares: Iterable[_Share], work: Callable[[_Share], object]) -> list[_Share]:
    """Returns the shares that a child has finished. The caller does the others itself, and so meets their errors."""
    children: dict[int, _Share] = {}
    parent = os.getpid()
    with suppress(OSError):
        for share in shares:
            if not (pid := os.fork()):
                _work(share, work, parent)
            children[pid] = share
    return [share for pid, share in children.items() if _succeeds(pid)]


def _work(share: _Share, work: Callable[[_Share], object], parent: int) -> NoReturn:
    try:
        end_with_parent(parent)
        gc.disable()
        work(share)
        os._exit(0)
    finally:
        os._exit(1)


def _succeeds(pid: int) -> bool:
    """One that somebody has stopped is continued, since it holds the lock."""
    while os.WIFSTOPPED(status := os.waitpid(pid, os.WUNTRACED)[1]):
        os.kill(pid, signal.SIGCONT)
    return status == 0
