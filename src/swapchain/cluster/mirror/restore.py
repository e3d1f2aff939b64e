"""How a host that starts again gets its disks back from their mirrors."""

from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Final

from swapchain.cluster.mirror.server import FetchWrites, GetLastWrites, KeepCopy, MirroredWrite
from swapchain.cluster.net.rpc import Address, RpcConnection, ask
from swapchain.storage.store import Store

_TIMEOUT: Final = 30.0  # wall seconds


def last_times(disks: dict[int, Path]) -> dict[int, int]:
    """By site, when its last write began, or -1. A disk that is missing is made."""

    def last_time(path: Path) -> int:
        with closing(Store(path)) as store:
            return store.last()[1]

    with ThreadPoolExecutor(8) as pool:
        return dict(zip(disks, pool.map(last_time, disks.values()), strict=True))


def equalise(rank: int, sites: list[int], servers: list[Address], key: bytes) -> None:
    """Give each of these mirror servers the newest that any of them holds of these sites. `rank` is this machine's."""
    held = {at: ask(at, key, GetLastWrites(rank, sites), dict[int, int], _TIMEOUT) for at in servers}
    for site in sites:
        time, source = max((times[site], at) for at, times in held.items())
        if behind := [at for at, times in held.items() if times[site] < time]:
            writes = [write for some in _fetch(source, key, [site]) for write in some]
            if not writes or [write[1] for write in writes] != list(range(1, len(writes) + 1)):
                raise ConnectionAbortedError("the mirror changed while it was read")
            for at in behind:
                ask(at, key, KeepCopy(writes), None, _TIMEOUT)


def _fetch(server: Address, key: bytes, sites: list[int]) -> Iterator[list[MirroredWrite]]:
    with closing(RpcConnection.call(server, key, _TIMEOUT)) as connection:
        row = 0
        while (answer := connection.ask(FetchWrites(sites, row), tuple[list[MirroredWrite], int]))[0]:
            yield answer[0]
            row = answer[1]


class Mirrors:
    """What these machines hold of the disks of the machine of this rank."""

    def __init__(
        self, rank: int, disks: dict[int, Path], mirror_servers: dict[int, Address], key: bytes
    ) -> None:
        self._disks = disks
        self._mirror_servers = mirror_servers
        self._key = key
        request = GetLastWrites(rank, list(disks))
        self._held: dict[int, dict[int, int]] = {
            r: ask(v, key, request, dict[int, int], _TIMEOUT) for r, v in mirror_servers.items()
        }

    def restore(self) -> set[int]:
        """Replace each disk of which some mirror is newer. Returns their sites."""
        wanted: dict[int, list[int]] = defaultdict(list)
        for site, ours in last_times(self._disks).items():
            time, rank = max(((held[site], rank) for rank, held in self._held.items()), default=(-1, 0))
            if time > ours:
                wanted[rank].append(site)
        for rank, sites in wanted.items():
            for writes in _fetch(self._mirror_servers[rank], self._key, sites):
                self._overwrite(writes)
        return {site for sites in wanted.values() for site in sites}

    def _overwrite(self, writes: list[MirroredWrite]) -> None:
        by_site: dict[int, list[MirroredWrite]] = defaultdict(list)
        for write in writes:
            by_site[write[0]].append(write)
        for site, rows in by_site.items():
            with closing(Store(self._disks[site])) as store:
                # A disk keeps what it shares with the mirror, which may yet fail before the rest has come.
                if not store.holds(rows[-1][1:3]):
                    store.overwrite(rows[0][1] - 1, [row[2:] for row in rows])
