"""Measures how long a program that is ready to run must wait for one of this machine's cores.

A thread sleeps, wakes on a core that it has drawn at random, and lets everybody who wants that core go first. So it
sees a hypervisor, a quota and other busy programs alike. The machine's own nodes add little however busy they are,
since they take turns, with about one ready to run on each core.
"""

import ctypes
import os
from random import Random
from statistics import fmean
from threading import Thread
from time import monotonic, process_time, sleep
from typing import Final

from swapchain.cluster.lag_record import LagRecord

# In wall seconds.
_SAMPLE: Final = 1.0
_SLEEPS: Final = 0.03, 0.12  # at random, since a quota has a fixed period

# Python's own functions would keep the interpreter's lock while they wait, and so stop the whole host.
_libc: Final = ctypes.CDLL(None)


def watch_cores(record: LagRecord) -> None:
    Thread(target=_watch, args=(record, Random()), daemon=True).start()


def _watch(record: LagRecord, random: Random) -> None:
    while True:
        cores, until = sorted(os.sched_getaffinity(os.getpid())), monotonic() + _SAMPLE
        waits: list[float] = []
        while not waits or monotonic() < until:
            waits.append(_wait_for(random.choice(cores), random.uniform(*_SLEEPS)))
        record.add_core_wait(fmean(waits))


def _wait_for(core: int, sleep_s: float) -> float:
    """Time in which the host's other threads were at work is no wait for the machine, but for the interpreter."""
    mask = (ctypes.c_ulong * (core // 64 + 1))()
    mask[-1] = 1 << core % 64
    _libc.sched_setaffinity(0, ctypes.sizeof(mask), mask)
    began, worked = monotonic(), process_time()
    sleep(sleep_s)
    _libc.sched_yield()
    return monotonic() - began - max(sleep_s, process_time() - worked)
