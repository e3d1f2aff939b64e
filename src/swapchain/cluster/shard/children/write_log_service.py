"""A shard's part in the write log: it keeps the log and its two processes, and rolls back and mends disks."""

import os
from collections.abc import Callable, Collection, Container, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path
from time import monotonic, sleep

from swapchain.cluster.control.census import ShardState
from swapchain.cluster.control.child_messages import AppendWrites, MoveWrites
from swapchain.cluster.control.fork_server import ForkServer
from swapchain.cluster.copies.heir import Found
from swapchain.cluster.copies.own_copy import OwnCopy
from swapchain.cluster.given_disks import names_its_run, note_run
from swapchain.cluster.shard.children.emptying_log import empty_log
from swapchain.cluster.shard.children.shard_copies import NotYet, ShardCopies
from swapchain.cluster.shard.children.supervisor import Supervisor
from swapchain.cluster.shard_context import ShardContext
from swapchain.cluster.writes.mover import UNMENDED
from swapchain.cluster.writes.slots import UNUSABLE, Slots
from swapchain.errors import RunFailed
from swapchain.files.held_folder import with_names
from swapchain.files.presence import exists, matching
from swapchain.files.space import NO_ROOM, announced_full, io_error, log, succeeds
from swapchain.formats.folder import RunFolder
from swapchain.formats.lineage import Start
from swapchain.storage import write_log
from swapchain.storage.forks import is_beside_the_note, is_contradicted, is_of_another_run
from swapchain.storage.last_write import LastWrite
from swapchain.storage.salvage import keep_aside, private_copy, replace
from swapchain.storage.soundness import is_damage
from swapchain.storage.stamps import drop_given_up, note_lineage
from swapchain.storage.store import NO_WRITE, Position, Store
from swapchain.storage.whole_ledgers import WholeLedgers

_FOREIGN = "is from another run, or from a copy of this one that has gone another way"
_FROM_THE_FUTURE = "has writes of a time that is still to come, so it is from another copy of the run"
_LASTING = 5.0  # wall seconds after which an error ends a `run`
_LAST_MARK_S = 0.5  # for the holders to sync it. Without it, the next start only skips some time


class WriteLogService:
    def __init__(self, context: ShardContext, fork_server: ForkServer) -> None:
        self._context = context
        self._folder = context.folder
        self._slots = context.slots
        self._copies = ShardCopies(context) if context.has_holders else None
        self.on_loss: Callable[[str], None] = lambda loss: None
        self.last_times: dict[int, int] = {}  # by site, of its last write at the start
        self.found = Found()
        self._damaged: set[int] = set()  # at the start
        self._failing_since = 0.0
        self._lap_size = write_log.lap_size(len(self._slots.of))
        self._appender = Supervisor(fork_server, AppendWrites(self._lap_size), "the write log's appender")
        self._mover = Supervisor(fork_server, MoveWrites(), "the write log's mover")
        self._fork_server = fork_server
        if self._copies:
            self._appender.on_report = self._copies.take

    @property
    def listed(self) -> bool:
        """Whether the council has agreed to this epoch's holders."""
        return self._copies is None or self._copies.report.listed

    @property
    def misses(self) -> tuple[int, ...]:
        return self._copies.report.misses if self._copies else ()

    @property
    def hangs(self) -> bool:
        return self._copies is not None and self._copies.report.hangs

    def reserve(self, mark: int) -> int:
        """For the `Timekeeper`."""
        return self._copies.reserve(mark) if self._copies else mark

    def last_time(self, site: int) -> int:
        """Of its last write, which may be a rollback's."""
        return self._slots.last_time(self._slots.of[site])

    def recover(self, check: bool = True) -> None:
        """Before anything else touches the disks: take in the log that a killed host has left, and `check` them.

        Right after a restart, nobody else has had the files. So they are as sound as if the shard had gone on.
        """
        check &= not self._context.follows_a_restart
        self._folder.disks.mkdir(exist_ok=True)
        disks = {site: disk for site in self._slots.of if check and exists(disk := self._folder.disk(site))}
        self._withdraw([site for site in self._slots.of if not exists(self._folder.disk(site))])
        with ThreadPoolExecutor(8) as pool:
            whole = pool.map(self._check_file, disks.values())
            self._damaged = {site for site, sound in zip(disks, whole, strict=True) if not sound}
        may_be_of_the_past = self._context.serves and not self._context.follows_a_restart
        logged = write_log.LogReader(self._folder.disks).read().keys() if may_be_of_the_past else ()
        self._damaged |= write_log.remove(self._folder.disks, self._folder.disk)
        self._damaged.update(site for site in logged if self._drop_given_up(self._folder.disk(site)))
        unnamed = not names_its_run(self._folder)
        for site, disk in disks.items() if self._context.serves else ():
            beside = self._copies and is_beside_the_note(disk)  # its later times would beat the copies
            if beside or is_of_another_run(disk, without_a_note=unnamed):
                replace(disk, _FOREIGN)
                self._damaged.add(site)
        self._withdraw(self._damaged)
        with ThreadPoolExecutor(8) as pool:
            sites = [site for site in self._slots.of if exists(self._folder.disk(site))]
            self.last_times = dict(pool.map(lambda site: (site, _last_in(self._folder.disk(site))[1]), sites))

    def _check_file(self, file: Path) -> bool:
        """Keep what is sound, and of this history. False unless that is all of it."""
        sound = write_log.mend(file, [], before_cutting=partial(self._withdraw, [int(file.stem)]))
        return not self._drop_given_up(file) and sound

    def _withdraw(self, sites: Collection[int]) -> None:
        if self._copies:
            self._copies.own.withdraw(sites)

    def _drop_given_up(self, file: Path) -> bool:
        return drop_given_up(file, self._context.feed.map().history_of(int(file.stem)))

    def gather(self, pause: Callable[[], object]) -> Found:
        """After `recover`: bring the disks up to the latest copies. `pause` is called meanwhile, and may raise."""
        if self._context.serves:
            note_lineage(self._folder.disks, self._context.lineage)
            note_run(self._folder, self._context.config.scenario)
        if self._copies:
            self.found = found = self._copies.gather(pause, self._note_found)
            for site, write in found.last.items():
                self._check_whole(site, self._folder.disk(site))
                self._accept(site, write[1:3])
        return self.found

    def report_start(self, origin: int) -> None:
        """After `gather`, and before any site starts."""
        if self._context.serves:
            acted_on = (LastWrite(self._folder.disk(site)).read()[1] for site in self._slots.of)
            last_write = max([-1, *self.last_times.values(), *acted_on])
            self._context.report.start = Start(self._context.lineage.length, last_write, origin)

    def _note_found(self, found: Found) -> None:
        self.last_times = {site: write.time for site, write in found.last.items()}
        noted = {site: LastWrite(self._folder.disk(site)).read()[1] for site in found.last}
        self._damaged = {site for site, time in self.last_times.items() if time < noted[site]}
        self.note_loss(lost := {*found.lost, *self._damaged})
        if doubted := sorted(self._context.planner.network.names[site] for site in found.doubted - lost):
            self.on_loss(
                f"the cluster cannot tell whether the ledgers of {', '.join(doubted)} have all confirmed requests, "
                f"since they go on from {self._context.config.name(sorted(found.trusted))}, and no other copy was left"
            )

    def note_loss(self, sites: Collection[int], cause: str = "") -> None:
        if not sites:
            return
        context, names = self._context, self._context.planner.network.names
        listed = (context.feed.map().shard(context.number) or context.shard).copies
        cause = (
            cause or f"their copies on {context.config.name(sorted(listed))}, were all empty, old or damaged"
        )
        loss = (
            f"the ledgers of {', '.join(sorted(names[site] for site in sites))} may have lost confirmed requests, "
            f"since {cause}. A ledger is whole only if its other site still had it"
        )
        self.on_loss(loss)
        log(f"Data was lost: {loss}.")

    def lost_meanwhile(self) -> list[int]:
        """After `gather`: the sites whose disks hold less than they did."""
        if self._copies:
            return sorted(self._damaged)
        lost = [s for s in self._slots.of if self._lacks(s, self._folder.disk(s), s in self._damaged)]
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
            LastWrite(disk).note(last := last or _last_in(disk))
            self._slots.set_moved(self._slots.of[site], last[0])
            self._slots.set_last(self._slots.of[site], *last)
        if self._copies:
            self._copies.own.reinstate([site])

    def _check_whole(self, site: int, file: Path) -> None:
        """Before the note of its last write is replaced. Without that note, the file may lack anything."""
        if self._lacks(site, file, damaged=True):
            WholeLedgers(self._folder, site).doubt()

    def _lacks(self, site: int, disk: Path, damaged: bool) -> bool:
        """The note of its last write may have been lost or set back too, so this host also goes by what it has seen."""
        noted, slot = LastWrite(disk).read(), self._slots.of[site]
        seen = self._slots.last(slot) if self._slots.durable(slot) else NO_WRITE
        if noted == seen == NO_WRITE:
            return damaged
        with closing(Store(disk)) as store:
            return not (store.holds(noted) and store.holds(seen))

    @contextmanager
    def starting(self) -> Iterator[None]:
        """Sites may be started inside this. Their writes may have to wait until its end."""
        self._folder.raise_format()  # an older swapchain would overlook the log
        for site in self._slots.of.keys() - self.found.last.keys():
            self._accept(site)
        write_log.allocate(self._folder.disks, self._lap_size)
        if (
            self.found.last
        ):  # each site waits until its last write is confirmed again, before it reads its ledgers
            write_log.fill(self._folder.disks, self._lap_size)
            self._appender.start()
            yield
        else:
            with ThreadPoolExecutor(1) as pool:
                filled = pool.submit(write_log.fill, self._folder.disks, self._lap_size)
                yield
            filled.result()
            self._appender.start()
        self._mover.start()

    def check(self, state: ShardState, stay_up: bool) -> None:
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
        """Make a dead site's file sound, with what its copies and the log have. True if it holds less than it did."""
        disk, slot = self._folder.disk(site), self._slots.of[site]
        if self._copies and self._copies.is_fetching(site):
            raise NotYet
        with self._changing(site) as last_time:
            logged = write_log.LogReader(disk.parent, only={site}).read_site(site)
            with private_copy(disk) as copy:
                whole = self._check_file(copy) & write_log.mend(copy, logged)
                if _last_in(copy)[1] >= max(now, last_time + 1):
                    replace(copy, _FROM_THE_FUTURE)
                    whole = False
                elif self._lacks(site, copy, not whole) and self._is_foreign(site, copy):
                    replace(copy, _FOREIGN)
                    whole = False
                lacks = (
                    not self._copies.restore(site, copy)
                    if self._copies
                    else self._lacks(site, copy, not whole)
                )
                self._check_whole(site, copy)
                with closing(Store(copy)) as store:
                    if sends := self._copies and lacks and self._slots.durable(slot):
                        store.append(max(now, last_time + 1), [])  # so that the copies follow
                    last = store.last_write(site)
            write_log.cut(disk.parent, site, last_time)
            if self._copies and lacks:
                if not sends:
                    raise NotYet
                self.note_loss({site})
                self._copies.send(last)
            self._accept(site, last[1:3])
            self._slots.trust(slot)
        return lacks

    def _is_foreign(self, site: int, file: Path) -> bool:
        witnesses = self._slots.of.keys() - self._slots.doubts().keys()
        beside = self._copies is not None and is_beside_the_note(file)
        return beside or is_of_another_run(file) or is_contradicted(site, file, self._folder.disks, witnesses)

    def roll_back(self, site: int, time: int, now: int) -> bool:
        """The site must be dead. False if it must wait for a write's confirmation, or for the file to be mended.

        Without copies, whatever else has happened to its files makes the disk older still.
        """
        disk, slot = self._folder.disk(site), self._slots.of[site]
        if self._copies and not (self._slots.durable(slot) and self._is_sound(site)):
            return False
        with self._changing(site) as last_time:
            LastWrite(disk).forget()
            if by_a_write := self._context.serves:
                now = max(now, last_time + 1)
            try:
                write_log.roll_back(disk, site, last_time, time, now, by_a_write)
            except Exception as error:
                if not is_damage(error):
                    raise
                write_log.mend(disk, [], before_cutting=partial(self._withdraw, [site]))
                keep_aside(matching(disk.parent, f"{site}.until-*"), self._folder.path)
                if self._copies:
                    return False
                write_log.cut(disk.parent, site, last_time)
                write_log.roll_back(disk, site, last_time, time, now, by_a_write)
            with closing(Store(disk)) as store:
                last = store.last_write(site)
            WholeLedgers(self._folder, site).doubt()
            self._accept(site, last[1:3])
            if self._copies:
                self._copies.send(last)
            self._slots.trust(slot)
        return True

    def _is_sound(self, site: int) -> bool:
        """Otherwise its file is to be mended."""
        slot, found = self._slots.of[site], OwnCopy(self._folder.path).last_writes([site], [site])
        if [write[1:3] for write in found] != [self._slots.last(slot)] or site in self._slots.doubts():
            self._slots.doubt(slot, UNUSABLE)
        return site not in self._slots.doubts()

    @contextmanager
    def _changing(self, site: int) -> Iterator[int]:
        """Around any change to a disk that its site does not make. Gives the time of the site's last write."""
        self._folder.disks.mkdir(exist_ok=True)
        with write_log.lock(self._folder.disks, self._mover.resume):
            self._slots.set_moved(self._slots.of[site], 0)
            yield self.last_time(site)

    def stop(self) -> None:
        """The sites must be dead. On a full or failing disk the log stays, and whoever reads the disks reads it too."""
        deadline = monotonic() + _LAST_MARK_S
        while not self._slots.copy_mark(self._slots.wanted_mark()[1]) and monotonic() < deadline:
            sleep(0.002)
        self._appender.stop()
        self._mover.stop()
        # SQLite maps a file with holes, so an attempt could end the host with SIGBUS.
        if announced_full() or self._slots.error():
            return
        laps = self._slots.unmoved_laps() or range(2)
        succeeds(partial(empty_log, self._folder, self._fork_server, list(self._slots.of), laps))

    def errors(self) -> list[str]:
        failures = [failure_of(self._folder, self._slots)] if self._slots.error() not in NO_ROOM else []
        return [*self._appender.errors, *self._mover.errors, *filter(None, failures)]


def _last_in(disk: Path) -> Position:
    with closing(Store(disk)) as store:
        return store.last()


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
