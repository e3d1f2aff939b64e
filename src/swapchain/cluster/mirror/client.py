"""Keeps a copy of all of a machine's disks on one other machine. It runs in the write log's appender.

A mirror holds a whole prefix of each disk's writes. A new one is first sent all that it lacks. It counts once a
majority has recorded where it is. After that it gets the appender's batches while the local disk syncs them.
"""

import os
import select
import sqlite3
import traceback
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, closing, suppress
from itertools import chain
from threading import Lock, Thread
from time import sleep
from typing import Final

from msgspec import msgpack

from swapchain.cluster.mirror.server import Append, Attach, MirroredWrite
from swapchain.cluster.mirror.state import MirrorState
from swapchain.cluster.net.rpc import Address, RpcConnection
from swapchain.files.space import announced_full
from swapchain.formats.folder import RunFolder
from swapchain.protocol.interfaces import NEVER
from swapchain.storage.last_write import LastWrite
from swapchain.storage.soundness import is_damage
from swapchain.storage.store import NumberedWrite, Position, Store
from swapchain.storage.write_log import LogReader

_TIMEOUT: Final = 1.0  # wall seconds, before the next machine is tried
_LONGEST_WAIT: Final = 64.0  # for a mirror that has to go through a large file before it can catch up
_TICK: Final = 0.1  # wall seconds
_CHUNK: Final = 1 << 18  # bytes
_MOST_UNDER_WAY: Final = 3  # messages; later batches wait, and go together

_decode: Final = msgpack.Decoder(NumberedWrite).decode


class _RolledBack(Exception):
    """A disk has changed other than by a write, so it must be compared with the mirror again."""


class MirrorClient:
    """`mirror_servers` are the other machines', by rank, in the order in which they are tried.

    The sites wait `stall_timeout` wall seconds for a mirror. After that their time goes on, though their writes do not.
    `on_lacking` is given each site whose files lack some of its writes. The host must restore those.
    """

    def __init__(
        self, folder: RunFolder, slot_of: dict[int, int], state: MirrorState, rank: int,
        mirror_servers: Mapping[int, Address], key: bytes, stall_timeout: float,
        on_lacking: Callable[[int], None] = lambda site: None,
    ) -> None:  # fmt: skip
        self._folder = folder
        self._slot_of = slot_of
        self._state = state
        self._rank = rank
        self._on_lacking = on_lacking
        self._offered: dict[int, tuple[int, int]] = {}  # by site, the number and time of its newest write
        self._mirror_servers = mirror_servers
        self._key = key
        self._lock = Lock()  # for the next two, and for what the state says that the mirror lacks
        self._newest: list[MirroredWrite] = []  # the only batch that may not be in the log yet
        self._unsent: list[MirroredWrite] | None = None  # None while there is no mirror
        self._wake_reader, self._wake_writer = os.pipe2(os.O_NONBLOCK)
        self._counts: dict[int, int] = {}  # of each site's writes that have been sent
        self._waits = dict.fromkeys(mirror_servers, _TIMEOUT)  # each doubles while it is too short
        self._rollbacks = 0
        self._stalled_for = 0.0
        Thread(target=self._work, daemon=True).start()
        Thread(target=self._watch, args=(stall_timeout,), daemon=True).start()

    def offer(self, writes: list[bytes]) -> None:
        """Before these are appended to the log. It never waits for the mirror."""
        batch = [_decode(write)[:4] for write in writes]
        with self._lock:
            for site, number, time, _ in batch:
                self._state.lacks(self._slot_of[site], time)
                self._offered[site] = number, time
            self._newest, unsent = batch, self._unsent
            if unsent is None:
                return
            unsent += batch
            first = len(unsent) == len(batch)
        if first:
            with suppress(BlockingIOError):
                os.write(self._wake_writer, b"!")

    def _watch(self, stall_timeout: float) -> None:
        """Only time that this thread was there to see counts. An idle mirror answers once in every `_TIMEOUT / 2`."""
        while True:
            sleep(_TICK)
            self._stalled_for += _TICK
            self._state.set_late(self._stalled_for > stall_timeout)

    def _work(self) -> None:
        try:
            for rank in self._candidates():
                with (
                    suppress(OSError, sqlite3.OperationalError),
                    closing(
                        RpcConnection.call(self._mirror_servers[rank], self._key, _TIMEOUT)
                    ) as connection,
                ):
                    self._keep(rank, connection)
                with self._lock:
                    self._unsent = None
                sleep(0.01)
        except Exception:  # a machine whose writes never end would look merely slow
            traceback.print_exc()
            os._exit(1)

    def _candidates(self) -> Iterator[int]:
        while True:
            for rank in self._mirror_servers:
                if rank in self._state.present():
                    yield rank
            sleep(_TICK)

    def _keep(self, rank: int, connection: RpcConnection) -> None:
        while True:
            with suppress(_RolledBack):
                connection.timeout = self._waits[rank]
                try:
                    self._catch_up(connection)
                except TimeoutError:
                    self._waits[rank] = min(2 * self._waits[rank], _LONGEST_WAIT)
                    raise
                except Exception as error:  # the host mends a damaged file, and then this is tried again
                    raise ConnectionAbortedError if is_damage(error) else error from None
                connection.timeout = self._waits[rank] = _TIMEOUT
                connection.ask(Append([], complete=True), int)
                self._have_recorded(rank)
                connection.ask(Append([]), int)  # it may have lost its folder meanwhile
                self._follow(connection)

    def _have_recorded(self, rank: int) -> None:
        ticket = self._state.want(rank)
        while not self._state.granted(ticket):
            if rank not in self._state.present():
                raise ConnectionAbortedError
            sleep(0.005)

    def _catch_up(self, connection: RpcConnection) -> None:
        """Send all that the disks and the log hold now. Whatever comes later is kept for `_follow`."""
        # On a full disk SQLite can end a process with SIGBUS as it opens a file.
        while (rollbacks := self._state.rollbacks()) % 2 or announced_full():
            sleep(0.01)
        self._rollbacks = rollbacks
        with self._lock:
            self._unsent = list(self._newest)
        written = {site: self._written(site) for site in self._slot_of}
        logged = LogReader(self._folder.disks).read()
        with ExitStack() as stack:
            stores = {
                site: stack.enter_context(
                    closing(Store(self._folder.disk(site), logged=logged.get(site, ())))
                )
                for site in self._slot_of
            }
            counts = {site: store.following(logged.get(site, []))[0] for site, store in stores.items()}
            if lacking := [site for site in counts if counts[site] < written[site]]:
                self._check_rollbacks()
                for site in lacking:
                    self._on_lacking(site)
                raise ConnectionAbortedError  # a file is lost, and the host must first restore it from the last mirror
            for site, (count, time) in connection.ask(
                Attach(self._rank, counts), dict[int, Position]
            ).items():
                # No time is used twice, so a write with the same number and time has the same writes before it.
                last = stores[site].writes(count - 1, 1) if count else []
                self._counts[site] = count if last and last[0][0] == time else 0
                while self._counts[site] < counts[site]:
                    sent = self._counts[site]
                    writes = [
                        (site, n, *w) for n, w in enumerate(stores[site].writes(sent, _CHUNK), sent + 1)
                    ]
                    self._check_rollbacks()
                    connection.ask(Append(writes), int)
                    self._counts[site] += len(writes)

    def _written(self, site: int) -> int:
        """At least so many of its writes are durable."""
        number, time = self._offered.get(site, (0, 0))
        seen = 0 if self._state.is_cut(self._slot_of[site], time) else number - 1
        return max(seen, LastWrite(self._folder.disk(site)).read()[0])

    def _follow(self, connection: RpcConnection) -> None:
        under_way: deque[list[MirroredWrite]] = deque()
        poll = select.poll()
        poll.register(self._wake_reader, select.POLLIN)
        poll.register(connection.socket, select.POLLIN)
        self._check_rollbacks()
        self._release(list(self._slot_of), under_way)
        while True:
            if self._rollbacks != self._state.rollbacks():
                while under_way:
                    self._take_answer(connection, under_way)
                raise _RolledBack
            ready = dict(poll.poll(0 if self._unsent else 1000 * _TIMEOUT / 2))
            if self._wake_reader in ready:
                os.read(self._wake_reader, 4096)
            if self._unsent or not ready:  # a mirror that is lost while all are idle must be replaced too
                self._send(connection, under_way)
            if connection.socket.fileno() in ready or len(under_way) >= _MOST_UNDER_WAY:
                self._take_answer(connection, under_way)

    def _send(self, connection: RpcConnection, under_way: deque[list[MirroredWrite]]) -> None:
        with self._lock:
            batch = list(self._unsent or ())
            if self._rollbacks != self._state.rollbacks():
                return
            self._unsent = []
        writes = []
        for write in batch:
            site, number, time, _ = write
            if number > self._counts[site] and not self._state.is_cut(self._slot_of[site], time):
                if number > self._counts[site] + 1:
                    raise ConnectionAbortedError  # somebody has replaced the site's file
                self._counts[site] = number
                writes.append(write)
        under_way.append(batch)
        connection.send(Append(writes))

    def _take_answer(self, connection: RpcConnection, under_way: deque[list[MirroredWrite]]) -> None:
        answered = [under_way.popleft() for _ in range(connection.receive(int))]
        self._release([write[0] for batch in answered for write in batch], under_way)

    def _release(self, sites: list[int], under_way: deque[list[MirroredWrite]]) -> None:
        """The mirror has all of these sites' writes but those that are under way or unsent."""
        self._stalled_for = 0.0
        lacking = {self._slot_of[site]: NEVER for site in sites}
        with self._lock:
            for site, _, time, _ in chain(*under_way, self._unsent or ()):
                if time < lacking.get(slot := self._slot_of[site], -1):
                    lacking[slot] = time
            self._state.advance(lacking)

    def _check_rollbacks(self) -> None:
        if self._rollbacks != self._state.rollbacks():
            raise _RolledBack
