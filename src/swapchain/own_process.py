"""What a process asks of Linux about itself."""

import ctypes
import fcntl
import os
import signal
import sys
from contextlib import suppress
from pathlib import Path
from typing import Final

_PR_SET_PDEATHSIG: Final = 1

_libc = ctypes.CDLL(None)


def end_with_parent(parent: int) -> None:
    """It is killed when the thread that made it ends, or at once if that thread's process has ended already."""
    _libc.prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
    if os.getppid() != parent:
        signal.raise_signal(signal.SIGKILL)


def kill_when_closed(pipe: int, target: int) -> None:
    """The kernel kills that process, or the group `-target`, when the pipe's writing end closes.

    The target must have inherited this reading end.
    """
    fcntl.fcntl(pipe, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(pipe, fcntl.F_SETOWN, target)
    fcntl.fcntl(pipe, fcntl.F_SETFL, os.O_ASYNC)


def stop_signals() -> list[signal.Signals]:
    """Those that ask a command to stop in order. systemd ends a login with SIGTERM and SIGHUP together.

    A hang-up stays ignored if it was, as under nohup.
    """
    hang_up = [] if signal.getsignal(signal.SIGHUP) == signal.SIG_IGN else [signal.SIGHUP]
    return [signal.SIGINT, signal.SIGTERM, *hang_up]


def ignore_stop_signals() -> None:
    """For a child whose parent decides what they mean."""
    for number in stop_signals():
        signal.signal(number, signal.SIG_IGN)


def flush_output() -> None:
    for stream in filter(None, (sys.stdout, sys.stderr)):
        with suppress(OSError):
            stream.flush()


def trim_heap() -> None:
    """Return the C library's free pages to the system."""
    with suppress(AttributeError):  # only glibc has this, and only it would keep them
        _libc.malloc_trim(0)


def pss_kb(pid: int) -> int:
    """Its proportional set size, in which each shared page is divided among those that share it."""
    try:
        return int(Path(f"/proc/{pid}/smaps_rollup").read_text().partition("Pss:")[2].split()[0])
    except (OSError, IndexError):
        return 0  # it has died meanwhile
