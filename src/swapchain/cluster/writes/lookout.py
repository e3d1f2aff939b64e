"""Notices that somebody has deleted, replaced or changed the file of a site that is running. It runs in the mover."""

import mmap
import os
import sqlite3
from contextlib import closing, suppress
from pathlib import Path
from threading import Lock
from time import sleep
from typing import Final, NoReturn

from swapchain.cluster.writes.slots import CHANGED, Slots
from swapchain.files.space import announced_full
from swapchain.formats.folder import RunFolder
from swapchain.storage import write_log
from swapchain.storage.last_write import LastWrite
from swapchain.storage.salvage import beside, settle
from swapchain.storage.soundness import is_damage
from swapchain.storage.store import Store
from swapchain.storage.write_log import LogReader

LOOK_EVERY: Final = 0.25  # wall seconds

FileStamp = tuple[int, int, int] | None  # a file's inode, size and time


class Lookout:
    """Only the mover writes to a running site's file, so any other change has the file checked in full."""

    def __init__(self, folder: RunFolder, slots: Slots) -> None:
        self._disks = folder.disks
        self._files = {site: (disk := folder.disk(site), beside(disk, "-wal")) for site in slots.of}
        self._slots = slots
        # By slot, the digest of the stamps that were last seen. The mover's children write there too.
        self._seen = memoryview(mmap.mmap(-1, 8 * (len(slots.of) + 1))).cast("q")
        self.looking = Lock()  # Whoever holds it may fork, since `watch` then has no file open.

    def watch(self) -> NoReturn:
        while True:
            sleep(LOOK_EVERY)
            with self.looking, suppress(OSError, sqlite3.Error):  # it looks again
                changed = [
                    site for site, slot in self._slots.of.items() if self._stamps(site) != self._seen[slot]
                ]
                if changed and not announced_full():
                    self._disks.mkdir(exist_ok=True)
                    with write_log.lock(self._disks):
                        log = LogReader(self._disks)
                        for site in changed:
                            self.look(site, log)

    def look(self, site: int, log: LogReader | None = None) -> None:
        """Hold the log's lock. Looks in one thread may share a reader of that `log`."""
        slot = self._slots.of[site]
        inode, stamps = self._slots.inode(slot), self._stamps(site)
        if inode and not (inode_of(self._files[site][0]) == inode and self._is_whole(site, stamps, log)):
            self._slots.doubt(slot, CHANGED)
        self._seen[slot] = stamps

    def note_own_change(self, site: int) -> None:
        self._seen[self._slots.of[site]] = self._stamps(site)

    def _is_whole(self, site: int, stamps: int, log: LogReader | None) -> bool:
        if stamps == self._seen[self._slots.of[site]]:
            return True
        disk = self._files[site][0]
        noted = LastWrite(disk).read()  # first, since the log has every write that is noted
        logged = (log or LogReader(self._disks, only={site})).read_site(site)
        try:
            with closing(Store(disk, read_only=True, live=True, logged=logged)) as store:
                store.check()
                whole = store.last()[0] >= self._slots.moved(self._slots.of[site]) and store.holds(noted)
            settle(disk)
            return whole
        except Exception as error:
            if not is_damage(error):
                raise
            return False

    def _stamps(self, site: int) -> int:
        return hash(repr([stamp_of(file) for file in self._files[site]]))


def inode_of(file: Path | str) -> int:
    """As it fits a cell, or 0 if there is no such file."""
    return stamp[0] % (1 << 63) if (stamp := stamp_of(file)) else 0


def stamp_of(file: Path | str) -> FileStamp:
    try:
        status = os.stat(file)
    except FileNotFoundError:
        return None
    return status.st_ino, status.st_size, status.st_mtime_ns
