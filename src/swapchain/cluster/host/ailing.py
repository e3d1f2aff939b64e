"""Says when a host is to fall silent because its full or failing disk holds up the time of all machines."""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from math import inf
from pathlib import Path
from tempfile import TemporaryFile
from threading import Event, Thread
from time import monotonic
from typing import Final

from swapchain.cluster.control.heartbeat import STARTING, Membership
from swapchain.cluster.host.stuck import StuckWatch
from swapchain.files.space import in_trouble, io_error, log, succeeds

_LASTING: Final = 10.0  # wall seconds for which time has stood still, as for a disk that hangs
_OVER_AFTER: Final = 2.0  # wall seconds with no error
_TRY_EVERY: Final = 0.5


class Ailing:
    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._last_trouble = -inf
        self._silent = False

    def must_be_silent(self, still_for: float) -> bool:
        """Only if the healthy are a majority. If all share one disk they stay in touch, so that `down` reaches them."""
        membership, now = self._membership, monotonic()
        if in_trouble():
            self._last_trouble = now
        membership.state.ailing = now < self._last_trouble + _OVER_AFTER
        if not membership.state.ailing:
            self._silent = False
        elif not self._silent and still_for > _LASTING:
            healthy = [state for state in membership.present().values() if not state.ailing]
            if 2 * len(healthy) > len(membership.peers) + 1:
                self._silent = True
                log("This machine falls silent until its disk works again, so that the others can go on.")
        return self._silent


@contextmanager
def watching_the_disk(folder: Path, membership: Membership) -> Iterator[None]:
    """For a host outside its main loop, since the others wait for its start, its mirrors and its audit.

    A thread tries the disk. In the audit a full or failing disk keeps nobody waiting, since that reports it.
    """
    over, ailing = Event(), Ailing(membership)

    def write() -> None:
        with TemporaryFile(dir=f"{folder}/.", buffering=0) as file:
            file.write(b"0")
            os.fsync(file.fileno())  # the kernel's cache works on while a device stalls

    def try_the_disk() -> None:
        began = monotonic()
        while not over.wait(_TRY_EVERY):
            with suppress(OSError):
                succeeds(write)
            states = membership.state, *membership.present().values()
            in_the_way = io_error() or any(
                state.phase in STARTING for state in states
            )  # a full spare seldom is
            began = began if membership.state.ailing and in_the_way else monotonic()
            watch.turned(membership.state.phase != "auditing" and ailing.must_be_silent(monotonic() - began))

    with StuckWatch(membership.working) as watch:
        Thread(target=try_the_disk, daemon=True).start()
        try:
            yield
        finally:
            over.set()
