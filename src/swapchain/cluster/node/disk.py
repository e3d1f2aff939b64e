"""An endpoint's real disk. It hands each write to the machine's write log, and the node goes on while that syncs."""

import errno
from collections.abc import Callable
from pathlib import Path
from time import sleep
from typing import Final, TypeVar, final

from mypy_extensions import i64

from swapchain.cluster._native import inode_at
from swapchain.cluster.writes.lookout import LOOK_EVERY, inode_of
from swapchain.cluster.writes.slots import CHANGED, UNUSABLE, Slots
from swapchain.cluster.writes.unmoved import UnmovedWrites, encode_write
from swapchain.files.held_folder import from_folder
from swapchain.files.presence import exists
from swapchain.files.space import Probe, try_to_map, when_it_works
from swapchain.formats.entries import Entry, Notes, Summary
from swapchain.formats.lineage import History
from swapchain.protocol.interfaces import Outlines
from swapchain.runtime.node_runtime import Disk
from swapchain.storage.index import Index
from swapchain.storage.last_write import NOTE_SIZE, MappedLastWrite
from swapchain.storage.salvage import beside, check
from swapchain.storage.soundness import expect, is_damage
from swapchain.storage.stamps import stamp_in, stamped
from swapchain.storage.store import Store
from swapchain.storage.witness import Witness
from swapchain.storage.write_log import LogReader

_CHECK_EVERY: Final[i64] = int(LOOK_EVERY * 1e6)  # wall microseconds

_T = TypeVar("_T")


@final
class RealDisk(Disk):
    """It only reads the site's own file, and remembers the writes that have not been moved there yet.

    If it `hides_errors`, a write that fails is only slow. That keeps the results of a `run` those of `sim`.
    A file that is not as the site left it ends the process. The host mends it, and starts the site again.
    It first goes through the whole file, unless that `was_in_use` until just now. Each read is checked anyway.
    """

    def __init__(
        self, path: Path, site: int, slots: Slots, hides_errors: bool = False, history: History | None = None,
        was_in_use: bool = False, witness: Witness | None = None,
    ) -> None:  # fmt: skip
        # The fields that every write needs come first.
        self._slots: Final = slots
        self._slot: Final[i64] = slots.of[site]
        self._site: Final[i64] = site
        self.count: i64 = 0  # the number of the last write
        self._time: i64 = -1  # and its time
        self._moved: i64 = 0
        self._checked_at: i64 = -_CHECK_EVERY
        self._unmoved: Final = UnmovedWrites()
        self._last_write: Final = MappedLastWrite(path)
        self._witness: Final = witness
        self._hides_errors: Final = hides_errors
        self._noted = True
        self._stamps = history is not None and history.lineage.length > 0  # its next write
        self._slot_is_stuck = False  # by a `write_at_once` that has failed, and is being tried again
        self.holds_back = False  # whether the next write waits in the slot for `release`
        self.held: tuple[int, bytes] | None = None  # the time and frames of one that does
        # A write that waits for a failing one to leave the slot.
        self._queued: tuple[int, bytes] | None = None

        self._history: Final = history or History()
        self._path: Final = path
        self._index: Final = Index()
        self._files: Final = str(path), str(beside(path, "-wal"))
        self._opened: tuple[i64, i64] = 0, 0  # their inodes
        self._folder: Final[i64] = from_folder(path)[0]
        self._names: Final = (
            from_folder(path)[1], from_folder(self._files[1])[1], from_folder(self._last_write.path)[1],
        )  # fmt: skip
        self._probe: Final = Probe(path.parent)
        slots.trust(self._slot)
        while not slots.durable(self._slot):  # the previous incarnation's last write
            slots.wake_appender()
            sleep(0.001)
        self._store = self._reading(lambda: self._load(was_in_use))

    def _load(self, was_in_use: bool) -> Store:
        slots, path = self._slots, self._path
        logged = LogReader(path.parent, slots.unmoved_laps(), {self._site}).read_site(self._site)
        moved = slots.moved(self._slot)
        try_to_map(path.parent)
        if not was_in_use:
            check(path)
        store = self.open()
        expect(store.last()[0] >= moved, "it lacks writes that were moved there")
        self.count, following = store.following(logged)
        self._unmoved.start_with(following)
        self._time = store.time_of(self.count)
        expect(not logged or store.holds(logged[-1][1:3]), "it lacks the write log's writes")
        expect(store.holds(self._last_write.read()), "it lacks the site's last write")
        if self._stamps and self._last_write.read() != (self.count, self._time):
            stamp = stamp_in(store, self._site, self._index)
            expect(self._history.allows(stamp, self._time), "it is of another history")
        self._opened = self._inodes()
        slots.set_inode(self._slot, self._opened[0])
        return store

    def _inodes(self) -> tuple[i64, i64]:
        return inode_of(self._files[0]), inode_of(self._files[1])

    def _check_files(self) -> None:
        """A write that continues a deleted file could never be moved, and a read could mix two files.

        SQLite deletes its log with the last connection, so only one who holds a connection can tell that it is missing.
        """
        expect(self._inodes() == self._opened, "it has been deleted or replaced")

    def watch(self) -> None:
        """For a thread of its own, since a site may be idle for as long as the cluster is up."""
        while when_it_works(self._inodes) == self._opened:
            sleep(LOOK_EVERY)
        self._slots.doubt(self._slot, CHANGED)

    def _checked(self, read: Callable[[], _T]) -> _T:
        found = self._reading(read)
        self._reading(self._check_files)
        return found

    def _reading(self, read: Callable[[], _T]) -> _T:
        try:
            return when_it_works(read)
        except Exception as error:
            if is_damage(error) or not exists(self._path):
                self._slots.doubt(self._slot, UNUSABLE)
            raise

    def open(self) -> Store:
        """A connection that sees every write so far."""
        return Store(self._path, logged=self._unmoved)

    def write(self, time: int, frames: bytes) -> None:
        if self._slot_is_stuck:
            self._queued = time, frames
        else:
            self._begin(time, frames, self.holds_back)

    def write_at_once(self, time: int, frames: bytes | None) -> int:
        self.release()
        durable = self._finish()
        if durable and frames is not None:
            self._begin(time, frames, False)
            durable = self._finish()
            self._slot_is_stuck = not durable
        return 0 if durable else int(self._slots.error()) or errno.EIO

    def _finish(self) -> bool:
        """Waits until every write so far is durable. False if one is failing."""
        while not self.done():
            if self.failing():
                return False
            self.wait()
        return True

    def _begin(self, time: i64, frames: bytes, held_back: bool) -> None:
        self.count += 1
        if self._stamps:
            frames, self._stamps = stamped(frames, self._site, self._history.lineage), False
        write = encode_write(self._site, self.count, time, frames, self._time)
        self._time, self._noted = time, False
        self._slots.fill(self._slot, self.count, time, write)
        if held_back:
            self.held = time, frames
        else:
            self._slots.hand_over(self._slot)
        self._unmoved.add(self.count, write)
        moved = self._slots.moved(self._slot)
        if moved != self._moved:
            self._moved = moved
            self._unmoved.drop(moved)

    def release(self) -> None:
        """It must come before the write is asked about."""
        if self.held is not None:
            self.held = None
            self._slots.hand_over(self._slot)

    def done(self) -> bool:
        durable = self._slots.durable(self._slot)
        if durable and not self._noted:
            self._note()
            self._noted, self._slot_is_stuck = True, False
            if (queued := self._queued) is not None:
                self._queued = None
                self._begin(queued[0], queued[1], False)
                return False
        return durable

    def _note(self) -> None:
        """Outside clients are told of a write only if the files are still there. A `run` has nobody to tell."""
        synced_at = self._slots.synced_at()
        if not self._hides_errors or synced_at - self._checked_at >= _CHECK_EVERY:
            self._checked_at = synced_at
            if not self._files_are_in_place():
                self._reading(self._check_files)
                self._last_write.note((self.count, self._time))
        self._last_write.renew(self.count, self._time)
        if self._witness is not None:
            self._witness.note(self._site, self._time)

    def _files_are_in_place(self) -> bool:
        """It takes three system calls and nothing else. If it says False, the slower checks find out why."""
        folder, (ledger, log, note) = self._folder, self._names
        return (
            inode_at(folder, ledger, 0) == self._opened[0] != 0
            and inode_at(folder, log, 0) == self._opened[1] != 0
            and inode_at(folder, note, NOTE_SIZE) == self._last_write.inode != 0
        )

    def wait(self) -> None:
        """Until the last write is done, however slow the disk is. A failing disk is not waited for."""
        self._slots.wait(self._slot, self._hides_errors)

    def wait_for_turn(self, place: i64) -> None:
        """The same for the node at that place, which has suspended its turn."""
        self._slots.wait_for_turn(self._slot, self._hides_errors, place)

    def error(self) -> int:
        """For a new request, which can no longer be refused once it is in a write. So the disk is tried first."""
        return 0 if self._hides_errors else int(self._slots.error()) or self._probe.error()

    def failing(self) -> bool:
        return not self._hides_errors and not self._slots.durable(self._slot) and self._slots.error() != 0

    def outlines(self) -> Outlines:
        return self._checked(lambda: self._index.outlines(self._store))

    def summary(self, peer: int) -> Summary | None:
        return self._checked(lambda: self._index.summary(self._store, peer))

    def notes(self) -> Notes:
        return self._checked(lambda: self._index.notes(self._store))

    def read(self, peer: int, stream: int, first: int, end: int) -> list[Entry]:
        return self._checked(lambda: self._index.read(self._store, peer, stream, first, end))
