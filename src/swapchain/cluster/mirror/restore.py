"""How a host that starts again gets its disks back from their mirrors."""

from collections import defaultdict
from collections.abc import Callable, Container, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any, Final

from swapchain.cluster.mirror.server import FetchWrites, GetLastWrites, GetProgress, KeepCopy, MirroredWrite
from swapchain.cluster.net.rpc import Address, RpcConnection, ask
from swapchain.storage.store import NO_WRITE, Position, Store

_TIMEOUT: Final = 30.0  # wall seconds
_LOOK_EVERY: Final = 1.0
_MOST_IDLE_LOOKS: Final = 30


class _Server:
    """Going through a long mirror can take any time, so its server is waited for as long as it is seen to work."""

    def __init__(self, address: Address, key: bytes, on_progress: Callable[[], None] = lambda: None) -> None:
        self._address = address
        self._key = key
        self._on_progress = on_progress
        self._progress = 0.0
        self._idle_looks = 0

    def last_writes(self, rank: int, sites: list[int]) -> dict[int, int]:
        times: dict[int, int] = self.ask(GetLastWrites(rank, sites), dict[int, int])
        return times

    def fetch(self, sites: list[int]) -> Iterator[list[MirroredWrite]]:
        with closing(self._call()) as connection:
            row = 0
            while (answer := connection.ask(FetchWrites(sites, row), tuple[list[MirroredWrite], int]))[0]:
                self._note_progress()
                yield answer[0]
                row = answer[1]

    def ask(self, request: object, kind: Any) -> Any:
        with closing(self._call()) as connection:
            return connection.ask(request, kind)

    def _call(self) -> RpcConnection:
        connection = RpcConnection.call(self._address, self._key, _TIMEOUT)
        connection.timeout, connection.keeps_waiting = _LOOK_EVERY, self._is_at_work
        self._note_progress()
        return connection

    def _is_at_work(self) -> bool:
        before, self._progress = self._progress, ask(self._address, self._key, GetProgress(), float, _TIMEOUT)
        self._idle_looks += 1
        if self._progress != before:
            self._note_progress()
        return self._idle_looks < _MOST_IDLE_LOOKS

    def _note_progress(self) -> None:
        self._idle_looks = 0
        self._on_progress()


def last_write_in(disk: Path) -> Position:
    with closing(Store(disk)) as store:
        return store.last()


def last_times(disks: dict[int, Path]) -> dict[int, int]:
    """By site, when its last write began, or -1. A disk that is missing is made."""
    with ThreadPoolExecutor(8) as pool:
        return {
            site: last[1] for site, last in zip(disks, pool.map(last_write_in, disks.values()), strict=True)
        }


def equalise(rank: int, sites: list[int], servers: list[Address], key: bytes) -> None:
    """Give each of these mirror servers the newest that any of them holds of these sites. `rank` is this machine's."""
    held = {at: _Server(at, key).last_writes(rank, sites) for at in servers}
    for site in sites:
        time, source = max((times[site], at) for at, times in held.items())
        if behind := [at for at, times in held.items() if times[site] < time]:
            writes = [write for some in _Server(source, key).fetch([site]) for write in some]
            if not writes or [write[1] for write in writes] != list(range(1, len(writes) + 1)):
                raise ConnectionAbortedError("the mirror changed while it was read")
            for at in behind:
                _Server(at, key).ask(KeepCopy(writes), None)


class Mirrors:
    """What these machines hold of the disks of the machine of this rank. `on_progress` is called as they work."""

    def __init__(
        self, rank: int, disks: dict[int, Path], mirror_servers: dict[int, Address], key: bytes,
        on_progress: Callable[[], None] = lambda: None,
    ) -> None:  # fmt: skip
        self._disks = disks
        self._servers = {r: _Server(address, key, on_progress) for r, address in mirror_servers.items()}
        self._held = {r: server.last_writes(rank, list(disks)) for r, server in self._servers.items()}

    def restore(self, trusted: Container[int] = ()) -> set[int]:
        """Replace each disk of which some mirror is newer. Returns their sites.

        The disk of a `trusted` site is only continued. A mirror that lacks its last write is of another history.
        """
        wanted: dict[int, list[int]] = defaultdict(list)
        for site, ours in last_times(self._disks).items():
            time, rank = max(((held[site], rank) for rank, held in self._held.items()), default=(-1, 0))
            if time > ours:
                wanted[rank].append(site)
        newer = {site for sites in wanted.values() for site in sites}
        ends = {site: last_write_in(self._disks[site]) for site in newer if site in trusted}
        unmet = {site: end for site, end in ends.items() if end != NO_WRITE}
        for rank, sites in wanted.items():
            for writes in self._servers[rank].fetch(sites):
                for write in writes:
                    if unmet.get(write[0]) == write[1:3]:
                        del unmet[write[0]]
                self._overwrite([write for write in writes if write[0] not in unmet])
        return newer - unmet.keys()

    def _overwrite(self, writes: list[MirroredWrite]) -> None:
        by_site: dict[int, list[MirroredWrite]] = defaultdict(list)
        for write in writes:
            by_site[write[0]].append(write)
        for site, rows in by_site.items():
            with closing(Store(self._disks[site])) as store:
                # A disk keeps what it shares with the mirror, which may yet fail before the rest has come.
                if not store.holds(rows[-1][1:3]):
                    store.overwrite(rows[0][1] - 1, [row[2:] for row in rows])
