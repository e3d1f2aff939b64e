"""A host's part in the write log: it keeps the log and its two processes, and rolls back and mends disks."""

import os
from collections.abc import Callable, Container, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path
from time import monotonic

from swapchain.cluster.control.child_messages import AppendWrites, MoveWrites
from swapchain.cluster.control.fork_server import ForkServer
from swapchain.cluster.control.heartbeat import HostState
from swapchain.cluster.host.supervisor import Supervisor
from swapchain.cluster.mirror.restore import last_times, last_write_in
from swapchain.cluster.mirror.state import MirrorState
from swapchain.cluster.writes.mover import UNMENDED
from swapchain.cluster.writes.slots import UNUSABLE, Slots
from swapchain.errors import RunFailed
from swapchain.files.held_folder import with_names
from swapchain.files.presence import exists, matching
from swapchain.files.space import NO_ROOM, announced_full, io_error, log, succeeds
from swapchain.formats.folder import RunFolder
from swapchain.protocol.interfaces import NEVER
from swapchain.storage import write_log
from swapchain.storage.forks import is_beside_the_note, is_contradicted
from swapchain.storage.last_write import LastWrite
from swapchain.storage.salvage import keep_aside, private_copy, replace
from swapchain.storage.soundness import is_damage
from swapchain.storage.store import NO_WRITE, Position, Store
from swapchain.storage.whole_ledgers import WholeLedgers

_LAP_FOR_EACH_SITE = 256 << 10  # bytes. Moving a lap costs a commit for each site, however little it wrote
_LONGEST_LAP = 64 << 20  # a site that restarts reads the whole log
_FOREIGN = "is from another run, or from a copy of this one that has gone another way"
_LASTING = 5.0  # wall seconds after which an error ends a `run`


class WriteLogService:
    def __init__(
        self,
        folder: RunFolder,
        slots: Slots,
        mirror: MirrorState,
        fork_server: ForkServer,
        mirrored: bool = False,
    ) -> None:
        self._folder = folder
        self._slots = slots
        self._mirror = mirror
        self._mirrored = mirrored
        self.last_times: dict[int, int] = {}  # by site, of a write that is known to be on its disk
        self.restore: Callable[[int, Path], None] | None = None  # fills this file from a site's mirror
        self._damaged: set[int] = set()  # at the start
        self._settled: set[int] = set()  # see `settle`
        self._cuts: dict[int, int] = {}
        self._owed: dict[int, int] = {}  # for each site that is not accepted yet, what has been `seen` of it
        self._continues_log = False  # of an earlier host
        self._failing_since = 0.0
        self._lap_size = min(_LAP_FOR_EACH_SITE * len(slots.of), _LONGEST_LAP)
        self._appender = Supervisor(fork_server, AppendWrites(self._lap_size), "the write log's appender")
        self._mover = Supervisor(fork_server, MoveWrites(), "the write log's mover")
        self._remove = partial(write_log.remove, folder.disks, folder.disk)

    def expect(self, seen: dict[int, int]) -> None:
        """What this host had `seen` before a takeover."""
        self._owed = {site: time for site, time in seen.items() if site in self._slots.of}

    def seen(self) -> dict[int, int]:
        """By site, the time of a write that its disk must have."""
        self.written()
        return self.last_times | self._owed

    def recover(self, check: bool = True) -> None:
        """Before anything else touches the disks: take in the log that a killed host has left, and `check` them."""
        self._folder.disks.mkdir(exist_ok=True)
        disks = {site: disk for site in self._slots.of if check and exists(disk := self._folder.disk(site))}
        with ThreadPoolExecutor(8) as pool:
            whole = pool.map(lambda disk: write_log.mend(disk, []), disks.values())
            self._damaged = {site for site, sound in zip(disks, whole, strict=True) if not sound}
        self._continues_log = self._continue_locked_log()
        if not self._continues_log:
            self._damaged |= self._remove()
        for disk in disks.values() if self._mirrored else ():
            if is_beside_the_note(disk):  # its later times would beat the mirror
                replace(disk, _FOREIGN)
        self.last_times = last_times(
            {s: disk for s in self._slots.of if exists(disk := self._folder.disk(s))}
        )

    def _continue_locked_log(self) -> bool:
        """A backup may have copied the sites' files already, so the log must stay until it has that too."""
        disks, reader = self._folder.disks, write_log.LogReader(self._folder.disks)
        if not write_log.is_locked(disks) or reader.read().keys() - self._slots.of.keys():
            return False
        self._damaged |= write_log.take_in(disks, self._folder.disk)
        if not self._damaged:
            self._slots.continue_log(reader.last_lap())
        return not self._damaged

    def lacking(self) -> list[int]:
        """After `recover`: the sites whose disks hold less than they did."""
        return [
            site
            for site in self._slots.of
            if self._lacks(site, self._folder.disk(site), site in self._damaged)
        ]

    def settle(self, asked: Container[int]) -> None:
        """The mirrors have been `asked` for these sites. Any other or later loss is mended as in a running host."""
        lacking = self.lacking()
        for site in self._slots.of.keys() - lacking:
            self._accept(site)
        for site in lacking:
            if site not in asked:
                self._slots.set_moved(self._slots.of[site], NEVER)  # so that the site refuses its file
        self._settled = {site for site in self._slots.of if site not in lacking or site not in asked}

    def lost_meanwhile(self) -> list[int]:
        """Those that are still `lacking` once the mirrors have been asked."""
        lost = [site for site in self.lacking() if site not in self._settled]
        for site in lost:
            if is_contradicted(
                site, disk := self._folder.disk(site), disk.parent, self._slots.of.keys() - lost
            ):
                replace(disk, _FOREIGN)
                self.last_times[site] = -1
        return lost

    def _accept(self, site: int, last: Position | None = None) -> None:
        """The site is dead, and goes on from what its file holds now, which ends with the `last` write."""
        disk = self._folder.disk(site)
        if last is None:
            self._check_whole(site, disk)
        LastWrite(disk).forget()
        if last or exists(disk):
            LastWrite(disk).note(last := last or last_write_in(disk))
            self._slots.set_moved(self._slots.of[site], last[0])
            self.last_times[site] = last[1]
        self._owed.pop(site, None)

    def _check_whole(self, site: int, file: Path) -> None:
        """Before the note of its last write is replaced. Without that note, the file may lack anything."""
        if self._lacks(site, file, damaged=True):
            WholeLedgers(self._folder, site).forget()

    def _lacks(self, site: int, disk: Path, damaged: bool) -> bool:
        """The note of its last write may have been lost or set back too, so this host also goes by what it has seen."""
        last_write = LastWrite(disk).read()
        if site in self._owed and last_write_in(disk)[1] < self._owed[site]:
            return True
        if last_write == NO_WRITE:
            return damaged
        with closing(Store(disk)) as store:
            return not store.holds(last_write)

    @contextmanager
    def starting(self) -> Iterator[None]:
        """Sites may be started inside this. Their writes wait until its end."""
        self._folder.raise_format()  # an older swapchain would overlook the log
        for site in self._slots.of.keys() - self._settled:
            self._accept(site)
        if self._continues_log:
            yield
        else:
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
            log(failure or f"{self._folder.path}: can be written again")
        if failure and not stay_up and monotonic() > self._failing_since + _LASTING:
            raise RunFailed(failure)
        state.interrupted |= bool(failure) and state.closing

    def doubted(self, alive: Container[int]) -> list[int]:
        """The sites whose files must be mended. One that is not `alive` checks a changed file itself, as it starts."""
        return [site for site, why in self._slots.doubts().items() if why == UNUSABLE or site in alive]

    def mend(self, site: int, now: int) -> bool:
        """Make a dead site's file sound, with what its mirror and the log have. True if it holds less than it did."""
        disk = self._folder.disk(site)
        self._folder.disks.mkdir(exist_ok=True)
        self._owed[site] = self.seen().get(site, -1)
        with self._changing(site) as last_time:
            logged = write_log.LogReader(disk.parent, only=site).read_site(site)
            with private_copy(disk) as copy:
                whole = write_log.mend(copy, logged)
                if last_write_in(copy)[1] >= now:
                    replace(
                        copy,
                        "has writes of a time that is still to come, so it is from another copy of the run",
                    )
                    whole = False
                elif self._lacks(site, copy, not whole) and self._is_foreign(site, copy):
                    replace(copy, _FOREIGN)
                    whole = False
                if self.restore and self._lacks(site, copy, not whole):
                    self.restore(site, copy)
                    write_log.mend(copy, logged)
                lacks, last = self._lacks(site, copy, not whole), last_write_in(copy)
                self._check_whole(site, copy)
            write_log.cut(disk.parent, site, last_time)
            self._accept(site, last)
            self._slots.trust(self._slots.of[site])
        return lacks

    def _is_foreign(self, site: int, file: Path) -> bool:
        witnesses = self._slots.of.keys() - self._slots.doubts().keys() - self._owed.keys()
        beside = self._mirrored and is_beside_the_note(file)
        return beside or is_contradicted(site, file, self._folder.disks, witnesses)

    def roll_back(self, site: int, time: int, now: int) -> None:
        """The site must be dead. Whatever else has happened to its files makes the disk older still."""
        disk = self._folder.disk(site)
        self._folder.disks.mkdir(exist_ok=True)
        with self._changing(site) as last_time:
            LastWrite(disk).forget()
            self._owed.pop(site, None)
            try:
                write_log.roll_back(disk, site, last_time, time, now)
            except Exception as error:
                if not is_damage(error):
                    raise
                write_log.mend(disk, [])
                write_log.cut(disk.parent, site, last_time)
                keep_aside(matching(disk.parent, f"{site}.until-*"), self._folder.path)
                write_log.roll_back(disk, site, last_time, time, now)
            self._accept(site)
            self._slots.trust(self._slots.of[site])

    @contextmanager
    def _changing(self, site: int) -> Iterator[int]:
        """Around any change to a disk that is no write. Gives the time of the site's last write.

        If a disk could not be mended yet, its mirror is left alone until it has been.
        """
        slot = self._slots.of[site]
        with write_log.lock(self._folder.disks, self._mover.resume):
            self._slots.set_moved(slot, 0)
            last_time = self._cuts[site] = self._slots.last_time(slot)
            self.last_times[site] = -1
            if self._mirror.rollbacks() % 2:
                self._mirror.end_rollback()
            self._mirror.begin_rollback(slot, last_time)
            try:
                yield last_time
            finally:
                if not self._owed:
                    self._mirror.end_rollback()

    def written(self) -> int:
        """The `sum_of` the times of the disks' last writes, or less."""
        for site, slot in self._slots.of.items():
            if (time := self._slots.last_time(slot)) > self._cuts.get(site, -1) and self._slots.durable(slot):
                self.last_times[site] = time
        return sum_of(self.last_times.values())

    def stop(self) -> None:
        """The sites must be dead. On a full or failing disk the log stays, and whoever reads the disks reads it too."""
        self._appender.stop()
        self._mover.stop()
        # SQLite maps a file with holes, so an attempt could end the host with SIGBUS.
        if announced_full() or self._slots.error():
            return
        succeeds(partial(self._remove, self._slots.unmoved_laps() or range(2)))

    def errors(self) -> list[str]:
        failures = [failure_of(self._folder, self._slots)] if self._slots.error() not in NO_ROOM else []
        return [*self._appender.errors, *self._mover.errors, *filter(None, failures)]


def sum_of(times: Iterable[int]) -> int:
    """Of disks' last writes. It is lower for an older copy of the disks, and an empty disk adds nothing."""
    return sum(time + 1 for time in times)


def failure_of(folder: RunFolder, slots: Slots) -> str:
    """Why writes cannot be made durable just now. Empty if they can, or if `SpaceMonitor` has said why not."""
    if announced_full():
        return ""
    if (error := slots.error()) == UNMENDED:
        return with_names(
            f"{folder.disks}: the write log is full until a site's lost or damaged file is back"
        )
    if error:
        return with_names(f"{folder.disks}: the write log cannot be written: {os.strerror(error)}")
    if error := io_error():
        return with_names(f"{folder.path}: cannot be written or synced: {os.strerror(error)}")
    return ""
