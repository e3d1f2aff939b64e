"""Audits a long simulation between its steps, and drops the traces behind."""

import ctypes
import gc
from collections.abc import Callable
from contextlib import suppress

from swapchain.audit.schedule import RoundSchedule
from swapchain.failures import describe
from swapchain.formats.folder import RunFolder
from swapchain.scenario.notes import note

_libc = ctypes.CDLL(None)


class LiveAudit:
    """`flush` puts all records, writes and faults so far into their files."""

    def __init__(self, folder: RunFolder, nodes: int, drop: bool | None, flush: Callable[[], None]) -> None:
        self._folder, self._flush = folder, flush
        self._schedule = RoundSchedule(folder.path, [folder.trace(node) for node in range(nodes)], drop)

    def step(self, until: int) -> None:
        """If a round is due, it reads the records before this time."""
        if self._schedule.due(lambda: until):
            from swapchain.audit.live import advance  # with NumPy

            self._flush()
            try:
                advance(self._folder, until)
            except OSError as error:
                note(f"traces are kept until the live audit succeeds again: {describe(error)}")
            _give_back_memory()
            self._schedule.round_ended()


def _give_back_memory() -> None:
    """A round leaves its arrays in cycles, and a simulation runs without the collector."""
    gc.collect()
    with suppress(AttributeError):  # only glibc has this, and only it would keep them
        _libc.malloc_trim(0)
