"""Measures how fast this machine does a node's kind of work, which is mostly to wait for memory.

Each turn of a node finds the core's caches cold. So what tells machines apart is how much of the shared cache other
tenants leave, and how long a read beyond it takes. journal/what-six-machines-lose.md compares kinds of made-up work.
"""

import os
import socket
from array import array
from collections import Counter
from random import Random
from statistics import median
from time import monotonic, process_time
from typing import Final, NamedTuple

from swapchain.cluster.clock.shared import SharedCells
from swapchain.cores import usable_cores

WORTH_MEASURING: Final = 25  # nodes for each machine; with fewer, it is round trips that set the pace
_SLICE: Final = 0.05  # wall seconds
_SLICES: Final = 7
_MOST_SLICES: Final = 30
_PROCESSES: Final = 2  # for each core
_LINES: Final = 1 << 15  # of the cache, for each process
_LINE: Final = 8  # cells
_READS: Final = 100  # in a round


class Measured(NamedTuple):
    """As in `Report`."""

    speed: float = 0.0  # rounds of the made-up work in a second, for each core while all are busy
    given: float = 1.0  # the part of the cores' time which that got. Other programs or tenants had the rest


def measure_speed(machines: int) -> Measured:
    """Call it with no other thread running. The more machines there are, the likelier a wrong figure, so the longer.

    The speed is the median of several slices of time, so that a moment's stall does not decide a whole run's shares.
    """
    cores, ring, children = usable_cores(), _ring(), []
    count, slices = _PROCESSES * cores, min(max(machines, _SLICES), _MOST_SLICES)
    rounds, micros = SharedCells(count * slices).view(), SharedCells(count).view()
    start = monotonic() + 0.002 * count + 0.03
    for number in range(count):
        if not (pid := os.fork()):
            try:
                by_slice, cpu_s = _work(memoryview(bytearray(ring)).cast("q"), start, slices)
                micros[number] = round(1e6 * cpu_s)
                for each, done in by_slice.items():
                    rounds[each * count + number] = done
            finally:
                os._exit(0)
        children.append(pid)
    for pid in children:
        os.waitpid(pid, 0)
    usual = median(sum(rounds[each * count : (each + 1) * count]) for each in range(slices))
    return Measured(usual / _SLICE / cores, sum(micros) / 1e6 / (slices * _SLICE * cores))


def _ring() -> bytes:
    """The first cell of each line names that of another, in an order that no processor foresees."""
    cells, order = (
        array("q", [0]) * (_LINES * _LINE),
        Random(1).sample(range(0, _LINES * _LINE, _LINE), _LINES),
    )
    for step, cell in enumerate(order):
        cells[cell] = order[step - 1]
    return cells.tobytes()


def _work(ring: memoryview, start: float, slices: int) -> tuple[Counter[int], float]:
    """The rounds in each slice, and the CPU time that they took."""
    (one, other), rounds, at = socket.socketpair(type=socket.SOCK_DGRAM), Counter[int](), 0
    before = process_time()
    while (now := (monotonic() - start) / _SLICE) < slices:
        for _ in range(_READS):
            at = ring[at]
        one.send(bytes(200))
        other.recv(1024)
        os.sched_yield()
        if now >= 0:
            rounds[int(now)] += 1
        else:
            before = process_time()
    return rounds, process_time() - before
