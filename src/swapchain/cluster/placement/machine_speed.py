"""Measures how fast this machine does a node's kind of work: system calls, changes of process and cache misses."""

import os
import socket
from time import monotonic
from typing import Final

from swapchain.cluster.clock.shared import SharedCells
from swapchain.cores import usable_cores

WORTH_MEASURING: Final = 25  # nodes for each machine; with fewer, it is round trips that set the pace
_SECONDS: Final = 0.3
_PROCESSES: Final = 2  # for each core
_MEMORY: Final = 1 << 23  # bytes for each process
_STRIDE: Final = 8 * 4096 + 64


def measure_speed() -> float:
    """Rounds of made-up work in a second, for each core while all are busy. Call it with no other thread running."""
    cores = usable_cores()
    rounds, children = SharedCells(_PROCESSES * cores).view(), []
    start = monotonic() + 0.002 * _PROCESSES * cores + 0.03
    for number in range(_PROCESSES * cores):
        if not (pid := os.fork()):
            try:
                rounds[number] = _work(start)
            finally:
                os._exit(0)
        children.append(pid)
    for pid in children:
        os.waitpid(pid, 0)
    return sum(rounds) / _SECONDS / cores


def _work(start: float) -> int:
    memory, (one, other), rounds = b"\1" * _MEMORY, socket.socketpair(type=socket.SOCK_DGRAM), 0
    while (now := monotonic()) < start + _SECONDS:
        one.send(memory[rounds * 4160 % _STRIDE :: _STRIDE])
        max(other.recv(1024))
        os.sched_yield()
        rounds += now >= start
    return rounds
