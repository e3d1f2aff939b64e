"""Measures how long a program that is ready to run must wait for one of this machine's cores.

A thread sleeps, wakes on a core that it has drawn at random, and lets everybody who wants that core go first. So it
sees a hypervisor, a quota and other busy programs alike. It sees the machine's own load too, and most on the machine
for which the others are waiting. So each sample comes with the share of the cores' time that the host's processes had.
"""

import ctypes
import os
from contextlib import suppress
from pathlib import Path
from random import Random
from statistics import fmean
from threading import Thread
from time import clock_gettime, monotonic, process_time, sleep
from typing import Final

from swapchain.cluster.lag_record import LagRecord
from swapchain.cores import usable_cores

# In wall seconds.
_SAMPLE: Final = 1.0
_SLEEPS: Final = 0.03, 0.12  # at random, since a quota has a fixed period

# Python's own functions would keep the interpreter's lock while they wait, and so stop the whole host.
_libc: Final = ctypes.CDLL(None)


class OwnWork:
    """The processor time of this process and of all that descend from it."""

    def __init__(self) -> None:
        self._parents: dict[int, int] = {}  # of every process on the machine
        self._used: dict[int, float] = {}

    def since_last_asked(self) -> float:
        """In seconds. It misses what a process has used just before its end."""
        pids = [int(name) for name in os.listdir("/proc") if name.isdecimal()]
        self._parents = {pid: self._parents[pid] if pid in self._parents else _parent_of(pid) for pid in pids}
        before, self._used, family = self._used, {}, {os.getpid()}
        while family:
            for pid in family:
                with suppress(OSError):
                    self._used[pid] = clock_gettime(~pid << 3 | 2)  # Linux's number for that process's clock
            family = {pid for pid, parent in self._parents.items() if parent in family} - self._used.keys()
        return sum(max(used - before.get(pid, 0.0), 0.0) for pid, used in self._used.items())


def _parent_of(pid: int) -> int:
    with suppress(OSError, IndexError):
        return int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[1])
    return 0


def watch_cores(record: LagRecord) -> None:
    Thread(target=_watch, args=(record, Random()), daemon=True).start()


def _watch(record: LagRecord, random: Random) -> None:
    work, size = OwnWork(), usable_cores()
    while True:
        cores, began = sorted(os.sched_getaffinity(os.getpid())), monotonic()
        waits: list[float] = []
        while not waits or monotonic() < began + _SAMPLE:
            waits.append(_wait_for(random.choice(cores), random.uniform(*_SLEEPS)))
        # Always, so that it knows the processes by the time that the machine is slow.
        record.add_core_wait(fmean(waits), work.since_last_asked() / size / (monotonic() - began))


def _wait_for(core: int, sleep_s: float) -> float:
    """Time in which the host's other threads were at work is no wait for the machine, but for the interpreter."""
    mask = (ctypes.c_ulong * (core // 64 + 1))()
    mask[-1] = 1 << core % 64
    _libc.sched_setaffinity(0, ctypes.sizeof(mask), mask)
    began, worked = monotonic(), process_time()
    sleep(sleep_s)
    _libc.sched_yield()
    return monotonic() - began - max(sleep_s, process_time() - worked)
