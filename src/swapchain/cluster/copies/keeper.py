"""The thread that looks after a holder's files. It moves the laps, checks and fills the copies, and drops them."""

import sqlite3
import traceback
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from threading import Event, Lock, Thread
from time import monotonic
from typing import Final

from msgspec.structs import replace

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.copies.clerk import Clerk
from swapchain.cluster.copies.dropping import drop_needless, is_elsewhere
from swapchain.cluster.copies.fetch import Source, fetch, read
from swapchain.cluster.copies.held import Held
from swapchain.cluster.copies.holdings import Holdings, beyond
from swapchain.cluster.copies.sources import Hosts, keepers, unless_damaged
from swapchain.cluster.map import Map
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.writes.lookout import FileStamp, stamp_of
from swapchain.files.presence import exists
from swapchain.files.space import log, try_to_map
from swapchain.storage.salvage import is_unreadable, salvage
from swapchain.storage.salvage import replace as set_aside
from swapchain.storage.stamps import drop_given_up
from swapchain.storage.store import NO_WRITE, NumberedWrite, Position, Store
from swapchain.storage.write_log import LapWriter, lap_size, move_all

# In wall seconds.
_TICK: Final = 0.05
_LOOK_EVERY: Final = 1.0  # at the files, and at what the map no longer wants
_LEAST_FILL: Final = 2.0  # before a full lap interrupts it
_HANGS_AFTER: Final = 10.0

_LONG_LAP: Final = 1024  # writes. Fewer are not worth a clerk's process
_SUSPECT: Final = -1, -1, -1  # the stamp of no file


class _Interrupted(Exception):
    """A fill goes on later from where its file ends."""


class Keeper:
    """Hold the `lock` to `append`, and to use the `holdings`."""

    def __init__(self, rank: int, home: Path, feed: MapFeed, addresses: AddressBook, key: bytes) -> None:
        self.lock = Lock()
        self.held = Held(home)
        self.holdings = Holdings(rank, {})
        self.loaded = False
        self.failure = ""  # why its files cannot be written just now
        self._rank, self._feed = rank, feed
        self._call = partial(Hosts, addresses, key, feed)
        self._lap: LapWriter | None = None  # none after an error
        self._saved = -1  # the lap that `tips` is of
        self._logged = ""
        self._seen: dict[int, FileStamp] = {}  # each file as this thread or the clerk left it
        self._clerk = Clerk(self.held.path)
        self._failed: set[int] = set()  # the sites whose files have given an error since the last look
        self._held_up = AwakeClock()
        self._looked_at = self._filling_since = float("-inf")
        self._closed = Event()
        self._thread = Thread(target=self._work, daemon=True)
        self._thread.start()

    def append(self, batches: list[bytes]) -> None:
        """They are durable when this returns. A lap grows for as long as the last is being moved."""
        if self._lap is None or self.failure:
            raise ConnectionRefusedError
        try:
            if batches:
                self._lap.append(batches)
        except OSError as error:
            self.failure = str(error)
            self._end_lap()
            raise
        self._held_up = AwakeClock()

    def hangs(self) -> bool:
        """Whether its disk has long kept every batch waiting. Call it several times a second."""
        if not self.lock.locked():
            self._held_up = AwakeClock()
        return self._held_up() > _HANGS_AFTER * self._feed.map().patience

    def unmoved(self, site: int) -> list[NumberedWrite]:
        return list(copy.writes) if (copy := self.holdings.copies.get(site)) else []

    def suspect(self, site: int) -> None:
        """For any thread: its file is to be checked."""
        self._seen[site] = _SUSPECT

    def close(self) -> None:
        self._closed.set()
        self._thread.join(_LOOK_EVERY)

    def _work(self) -> None:
        while not self._closed.wait(_TICK):
            try:
                if (map := self._feed.map()).shards:
                    self._step(map)
            except Exception as error:
                self.failure = str(error) or repr(error)
                if self.failure != self._logged:
                    self._logged, passing = self.failure, isinstance(error, OSError | sqlite3.Error)
                    log(f"{self.held.path}: cannot be kept: {error if passing else traceback.format_exc()}")
        self._clerk.close()
        with self.lock:
            self._end_lap()

    def _step(self, map: Map) -> None:
        if not self.loaded:
            self.holdings, self.loaded = Holdings(self._rank, self.held.load()), True
        if looks := monotonic() > self._looked_at + _LOOK_EVERY:
            self._looked_at = monotonic()
            self._give_up_unreadable(map)
        if (looks and (self._drop(map) or not exists(self.held.tips))) or self._is_full() or self.failure:
            self._turn()
        self._filling_since = monotonic()
        with suppress(_Interrupted), closing(self._call(self._pause)) as hosts:
            for site in list(self._seen) if looks else ():
                self._check(site)
            for site in list(self.holdings.gaps):
                self._pause()
                self._check(site)
                until = self.holdings.gaps.get(site, NO_WRITE)
                own = self.unmoved(site) + self.held.loose(site)
                if self._fill(site, until, own, hosts.sources(keepers(map.shard_of(site), self._rank))):
                    with self.lock:
                        self.holdings.filled(site, until)

    def _pause(self) -> None:
        if self._closed.is_set() or (monotonic() > self._filling_since + _LEAST_FILL and self._is_full()):
            raise _Interrupted

    def _is_full(self) -> bool:
        return (lap := self._lap) is None or not lap.fits(0, lap_size(len(self._seen) + 4))

    def _end_lap(self) -> None:
        lap, self._lap = self._lap, None
        if lap is not None:
            with suppress(OSError):
                lap.close()

    def _turn(self) -> None:
        """Begin a new lap, and free the last."""
        held = self.held
        with self.lock:
            lap = held.lap
            copies = {
                node: replace(its, writes=list(its.writes)) for node, its in self.holdings.copies.items()
            }
            self._end_lap()
            if self._saved < lap - 1 or self._saved < 0 or not exists(held.path):
                held.save(lap, copies)
                self._saved = lap
            self._lap = held.begin_lap()
        sent = {node: copy.writes for node, copy in copies.items() if len(copy.writes) > 1}
        loose = {int(file.stem) for file in held.loose_files()}
        left, emptied = sent.copy(), list[Path]()

        def move(site: int, writes: list[NumberedWrite]) -> None:
            *earlier, tip = (held.loose(site) if site in loose else []) + writes
            if site not in self.holdings.gaps:
                self._check(site)
                if self._fill(site, tip.before, earlier, []):
                    copies[site].writes = _unfiled([*earlier, tip])
                    emptied.extend(held.loose_files(site) if site in loose else ())
                    return
                self._doubt(site)
            held.keep_loose(site, lap, writes)
            copies[site].writes = [tip]

        for site in self._delegate({site: sent[site] for site in sent.keys() - loose}):
            copies[site].writes = _unfiled(left.pop(site))
        move_all(left, move)
        held.save(lap, copies)
        with self.lock:
            for site, writes in sent.items():
                self.holdings.copies[site].writes[: len(writes)] = copies[site].writes
        for file in emptied:
            file.unlink(missing_ok=True)
        self._saved, self.failure = lap, ""

    def _delegate(self, sent: dict[int, list[NumberedWrite]]) -> list[int]:
        """Returns the sites whose files the clerk has filled up to their tips. It gets only the ordinary cases."""
        if self.failure or sum(map(len, sent.values())) < _LONG_LAP:
            return []
        seen = {site: self._seen.get(site) for site in sent if site not in self.holdings.gaps}
        filled = self._clerk.move(
            [(site, str(self.held.file(site)), seen[site], sent[site]) for site in seen]
        )
        for site, stamp in filled.items():
            if self._seen.get(site) == seen[site]:  # or it has been suspected meanwhile
                self._seen[site] = stamp
        return list(filled)

    def _fill(self, site: int, until: Position, own: list[NumberedWrite], others: list[Source]) -> bool:
        if until == NO_WRITE:
            return True
        try_to_map(self.held.path)
        with self._noting_failure(site), unless_damaged(partial(self.suspect, site)):
            try:
                with closing(Store(self.held.file(site))) as store:
                    return fetch(store, site, until, [partial(read, store, own), *others])
            finally:
                self._seen[site] = stamp_of(self.held.file(site))
        return False

    def _check(self, site: int) -> None:
        """Go through a file that this thread has not written, and keep what is sound."""
        if stamp_of(file := self.held.file(site)) != self._seen.get(site):
            self._doubt(site)
            with self._noting_failure(site):
                salvage(file)
                drop_given_up(file, self._feed.map().history_of(site))
            self._seen[site] = stamp_of(file)

    @contextmanager
    def _noting_failure(self, site: int) -> Iterator[None]:
        try:
            yield
        except (OSError, sqlite3.Error):
            self._failed.add(site)
            raise

    def _give_up_unreadable(self, map: Map) -> None:
        """The error may pass, so a file is fetched anew only if another machine has its writes."""
        while self._failed:
            file, writes = self.held.file(site := self._failed.pop()), self.unmoved(site)
            with closing(self._call()) as hosts:
                if writes and is_unreadable(file) and is_elsewhere(writes[-1], map, self._rank, hosts):
                    self._doubt(site)
                    set_aside(file, "cannot be read, and is fetched from another machine")

    def _doubt(self, site: int) -> None:
        with self.lock:
            if site in self.holdings.copies:
                self.holdings.doubt(site)

    def _drop(self, map: Map) -> bool:
        """Returns whether `tips` names a copy that is gone."""
        with closing(self._call()) as hosts:
            dropped = drop_needless(map, self._rank, self.held, self.holdings, self.lock, hosts)
        for node in dropped:
            self._seen.pop(node, None)
        return bool(dropped)


def _unfiled(writes: list[NumberedWrite]) -> list[NumberedWrite]:
    """Those that stay in memory, once the file has all that leads up to the last."""
    tip = writes[-1]
    return [*set(beyond(writes, tip.before)) - {tip}, tip]
