"""Puts nodes to sleep and wakes them. They are named by their places.

This version leaves it to the kernel to find each a core. The C module of the same name takes its place where it is
built, and hands cores from node to node.
"""

import ctypes

from swapchain.cluster.clock.shared import SEMAPHORE, SharedCells

_libc = ctypes.CDLL(None)
_semaphores: list[ctypes.c_void_p] = []


def set_up(count: int, cores: int) -> None:
    """For so many places, which may keep so many cores busy. Call it before forking."""
    shared = SharedCells(SEMAPHORE * count)
    cells = range(shared.first, shared.first + SEMAPHORE * count, SEMAPHORE)
    _semaphores[:] = [ctypes.c_void_p(shared.address + 8 * cell) for cell in cells]
    for cell in cells:
        shared.make_semaphore(cell)


def arrange(homes: bytes, links: bytes) -> None:
    """Says on which core each place starts, and which places are neighbours. Call it before forking.

    Both are arrays of C's `int`. Place p's neighbours are in `links`, from `links[p]` until before `links[p + 1]`.
    """


def enrol(place: int) -> None:
    """This process is that node."""


def prefetch_on_waking(addresses: list[int]) -> None:
    """This node reads these in every turn. Each then costs a walk of the page tables, and walks can overlap."""


def forget(place: int) -> None:
    """The node's process is about to be reaped, after which its number may be a stranger's."""


def wake(place: int) -> None:
    """At once. If it is not asleep, its next `sleep` returns."""
    _libc.sem_post(_semaphores[place])


def queue(place: int, time: int) -> None:
    """Wake it when a core is free. The node whose work is due at the earliest time goes first."""
    wake(place)


def sleep(place: int) -> None:
    while _libc.sem_wait(_semaphores[place]):
        pass
    while not _libc.sem_trywait(_semaphores[place]):
        pass


def release() -> None:
    """This node is about to wait for something else, and needs no core meanwhile."""


def rescue() -> None:
    """For the host, now and then: free the cores whose nodes have not finished a turn since the last call.

    It also wakes any queued node that was dropped, by one that was killed or stopped as it handed its core over.
    """
