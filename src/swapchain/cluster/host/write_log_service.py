"""A host's part in the write log: it makes and removes the log, runs its two processes, and rolls disks back."""

import os
import sqlite3
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from time import monotonic

from swapchain.cluster.control.child_messages import AppendWrites, MoveWrites
from swapchain.cluster.control.fork_server import ForkServer
from swapchain.cluster.control.heartbeat import HostState
from swapchain.cluster.host.supervisor import Supervisor
from swapchain.cluster.mirror.state import MirrorState
from swapchain.cluster.writes.slots import Slots
from swapchain.errors import RunFailed
from swapchain.files.space import NO_ROOM, announced_full, is_no_room, log
from swapchain.formats.folder import RunFolder
from swapchain.storage import write_log

_LAP_FOR_EACH_SITE = 256 << 10  # bytes. Moving a lap costs a commit for each site, however little it wrote
_LONGEST_LAP = 64 << 20  # a site that restarts reads the whole log
_LASTING = 5.0  # wall seconds after which an error ends a `run`


class WriteLogService:
    def __init__(self, folder: RunFolder, slots: Slots, mirror: MirrorState, fork_server: ForkServer) -> None:
        self._folder = folder
        self._slots = slots
        self._mirror = mirror
        self.last_times: dict[int, int] = {}  # by site, of a write that is known to be on its disk
        self._cuts: dict[int, int] = {}
        self._failing_since = 0.0
        self._lap_size = min(_LAP_FOR_EACH_SITE * len(slots.of), _LONGEST_LAP)
        self._appender = Supervisor(fork_server, AppendWrites(self._lap_size), "the write log's appender")
        self._mover = Supervisor(fork_server, MoveWrites(), "the write log's mover")
        self._remove = partial(write_log.remove, folder.disks, folder.disk)

    def recover(self) -> None:
        """Before anything else touches the disks: take in the log that a killed host has left."""
        self._remove()

    @contextmanager
    def starting(self) -> Iterator[None]:
        """Sites may be started inside this. Their writes wait until its end."""
        self._folder.raise_format()  # an older swapchain would overlook the log
        write_log.allocate(self._folder.disks, self._lap_size)
        with ThreadPoolExecutor(1) as pool:
            filled = pool.submit(write_log.fill, self._folder.disks, self._lap_size)
            yield
        filled.result()
        self._appender.start()
        self._mover.start()

    def check(self, state: HostState, stay_up: bool) -> None:
        """For the host's main loop. While writes fail no request can end, so a closing cluster stops at once."""
        failure = failure_of(self._folder, self._slots)
        if bool(failure) != bool(self._failing_since):
            self._failing_since = monotonic() if failure else 0.0
            log(failure or f"{self._folder.disks}: the write log can be written again")
        if failure and not stay_up and monotonic() > self._failing_since + _LASTING:
            raise RunFailed(failure)
        state.interrupted |= bool(failure) and state.closing

    def roll_back(self, site: int, time: int, now: int) -> None:
        """The site must be dead."""
        slot = self._slots.of[site]
        with write_log.lock(self._folder.disks, self._mover.resume):
            self._slots.set_moved(slot, 0)
            last_time = self._cuts[site] = self._slots.last_time(slot)
            self.last_times[site] = -1
            self._mirror.begin_rollback(slot, last_time)
            try:
                write_log.roll_back(self._folder.disk(site), site, last_time, time, now)
            finally:
                self._mirror.end_rollback()

    def written(self) -> int:
        """The sum of the times of the disks' last writes, or less. It is lower for an older copy of the disks."""
        for site, slot in self._slots.of.items():
            if (time := self._slots.last_time(slot)) > self._cuts.get(site, -1) and self._slots.durable(slot):
                self.last_times[site] = time
        return sum(self.last_times.get(site, -1) for site in self._slots.of)

    def stop(self) -> None:
        """The sites must be dead. On a full or failing disk the log stays, and whoever reads the disks reads it too."""
        self._appender.stop()
        self._mover.stop()
        # SQLite maps a file with holes, so an attempt could end the host with SIGBUS.
        if announced_full() or self._slots.error():
            return
        try:
            self._remove(self._slots.unmoved_laps() or range(2))
        except (OSError, sqlite3.Error) as error:
            if not is_no_room(error):
                raise

    def errors(self) -> list[str]:
        failures = [failure_of(self._folder, self._slots)] if self._slots.error() not in NO_ROOM else []
        return [*self._appender.errors, *self._mover.errors, *filter(None, failures)]


def failure_of(folder: RunFolder, slots: Slots) -> str:
    """Why writes cannot be made durable just now. Empty if they can, or if `SpaceMonitor` has said why not."""
    if not (error := slots.error()) or announced_full():
        return ""
    return f"{folder.disks}: the write log cannot be written: {os.strerror(error)}"
