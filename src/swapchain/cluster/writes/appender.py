"""The process that appends all pending writes to the write log, syncs once, and tells their sites."""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from time import monotonic, sleep
from typing import Final, Protocol

from swapchain.cluster.clock.bounds import Bounds
from swapchain.cluster.writes.slots import Slots
from swapchain.files.space import error_number
from swapchain.storage.write_log import LapWriter

_RETRY: Final = 0.05  # wall seconds
_GAP: Final = 0.75  # of the simulated time that a write takes
_LONGEST_GAP: Final = 0.004  # wall seconds, for each machine that syncs a batch
_LOOKS: Final = 4  # in a gap
_CROWDED: Final = 16  # nodes with work for each core, among which a site that waits is not missed


def await_larger_batch(bounds: Bounds, slots: Slots, write_time: int, began: float, syncs: int = 1) -> None:
    """After a batch that `began` then. A sync costs the cores far more than the writes in it.

    So the next one waits, but only while there is work for every core and no site stands still for its write. On
    crowded cores it lets such a site wait too, unless that has fallen behind the other nodes and would hold them up.
    """
    gap = min(_GAP * bounds.wall_seconds(write_time), _LONGEST_GAP * syncs)
    front, for_each_core = bounds.front()
    while for_each_core and (left := began + gap - monotonic()) > 0:
        for slot in slots.pending():
            is_missed = for_each_core < _CROWDED and slots.is_awaited(slot)
            if is_missed or slots.last_time(slot) + 2 * write_time <= front:
                return
        sleep(min(left, gap / _LOOKS))
        front = bounds.front()[0]


class Copies(Protocol):
    """The other machines that must have each write before it is durable."""

    def send(self, slots: list[int], writes: list[bytes]) -> bool: ...

    def synced(self, slots: list[int]) -> None: ...


class Appender:
    """It starts a new lap, and another after each error. So nothing is ever put behind a batch that may not be on
    the disk, and a failed sync is not tried again: its writes are still in their slots, and are written anew.
    """

    def __init__(self, disks: Path, slots: Slots, lap_size: int, copies: Copies | None = None) -> None:
        self._copies = copies
        self._disks = disks
        self._slots = slots
        self._lap_size = lap_size
        self._lap: LapWriter | None = None

    def run(self, after_batch: Callable[[float], None] | None = None) -> None:
        """`after_batch` is given the wall time at which each began."""
        self._slots.wake_sites()  # the last appender may have died before it could
        while True:
            began = monotonic()
            if not self.step():
                self._slots.await_work()
            elif after_batch is not None:
                after_batch(began)

    def step(self) -> bool:
        """Try to make the pending writes durable. False if that has to wait for a site or for the mover."""
        slots, copies = self._slots, self._copies
        pending = slots.pending()
        if not pending:
            if copies is not None and copies.send([], []):
                copies.synced([])
            return False
        writes = [slots.write_in(slot) for slot in pending]
        try:
            lap = self._lap_for(sum([len(write) for write in writes]))
            if lap is None:
                if error_of_mover := slots.mover_error():
                    slots.fail(error_of_mover)
                return False
            if copies is not None:
                copies.send(pending, writes)
            lap.append(writes)
        except OSError as error:
            self._end_lap()
            slots.fail(error_number(error))
            sleep(_RETRY)
        else:
            slots.note_logged(pending)
            if copies is None:
                slots.acknowledge(pending)
            else:
                copies.synced(pending)
        return True

    def _lap_for(self, size: int) -> LapWriter | None:
        """A batch that is longer than a lap gets one to itself, and lengthens the file."""
        if self._lap is not None and self._lap.fits(size, self._lap_size):
            return self._lap
        self._end_lap()
        if number := self._slots.begin_lap():
            self._lap = LapWriter(self._disks, number)
        return self._lap

    def _end_lap(self) -> None:
        lap, self._lap = self._lap, None
        if lap is not None:
            with suppress(OSError):  # NFS repeats a write's error here
                lap.close()
