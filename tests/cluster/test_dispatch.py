"""A node may be stopped at any instruction as it hands its core on. The next node gets its turn all the same."""

import subprocess
import sys

from rigs.cluster.rig import HANG_TIMEOUT

# Two nodes pass a core back and forth. The first is stopped, and the host then asks the second for turns.
STOPS = """
import mmap, os, signal
from time import sleep
from swapchain.cluster.clock import _dispatch
from swapchain.own_process import end_with_parent

turns, host = memoryview(mmap.mmap(-1, 16)).cast("q"), os.getpid()
_dispatch.set_up(2, 1)

def start(place):
    if pid := os.fork():
        return pid
    end_with_parent(host)
    while True:
        _dispatch.enrol(place)  # so that the other must tie it to the core again, which takes a system call
        turns[place] += 1
        _dispatch.queue(1 - place, 0)
        _dispatch.sleep(place)

def await_turn(place):
    before = turns[place]
    while turns[place] == before:
        _dispatch.queue(place, 0)
        _dispatch.rescue()
        sleep(0.001)

first, _ = start(0), start(1)
for _ in range(100):
    await_turn(0)
    os.kill(first, signal.SIGSTOP)
    os.waitpid(first, os.WUNTRACED)
    await_turn(1)
    await_turn(1)
    os.kill(first, signal.SIGCONT)
"""


def test_a_node_that_is_stopped_takes_no_other_nodes_turn_with_it():
    subprocess.run([sys.executable, "-c", STOPS], check=True, timeout=HANG_TIMEOUT)
