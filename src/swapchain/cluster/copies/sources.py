"""Where writes are fetched from: other machines, and the files of this one."""

import os
import sqlite3
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from itertools import count
from pathlib import Path
from typing import Any, Final

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.copies.fetch import Source, read
from swapchain.cluster.copies.messages import GetWrites, Piece
from swapchain.cluster.map import Shard
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.files.presence import exists
from swapchain.files.space import try_to_map
from swapchain.storage.soundness import is_damage
from swapchain.storage.store import NumberedWrite, Store

CALL_S: Final = 1.0  # wall seconds, to connect
_LOOK_S: Final = 0.1  # between two looks at the map, while an answer is awaited
_MOST_LOOKS: Final = 300
_MOST_LOOKS_IF_AILING: Final = 20  # a full disk can still be read, but one that hangs cannot


class Hosts:
    """Calls to holders, each from one thread at a time. An answer is awaited only while the map has its host."""

    def __init__(
        self, addresses: AddressBook, key: bytes, feed: MapFeed, pause: Callable[[], object] = lambda: None
    ) -> None:
        self.silent: set[int] = set()  # the ranks that have failed to answer. They are not called again
        self._addresses, self._key, self._feed, self._pause = addresses, key, feed, pause
        self._connections: dict[int, RpcConnection] = {}

    def ask(self, rank: int, request: object, kind: Any) -> Any:
        """None without an answer. Whatever `pause` raises before the call, or during it, goes to the caller."""
        looks = count()

        def is_there() -> bool:
            self._pause()
            most = _MOST_LOOKS_IF_AILING if rank in (map := self._feed.map()).ailing else _MOST_LOOKS
            return rank in map.lives and next(looks) < most

        with suppress(OSError):
            if rank not in self.silent and is_there():
                if (connection := self._connections.get(rank)) is None:
                    connection = RpcConnection.call(
                        self._addresses[rank], self._key, CALL_S * self._feed.map().patience
                    )
                    self._connections[rank] = connection
                connection.timeout, connection.keeps_waiting = _LOOK_S, is_there
                return connection.ask(request, kind)
        self.silent.add(rank)
        return None

    def sources(self, ranks: Iterable[int]) -> list[Source]:
        def source(rank: int) -> Source:
            return lambda request: self.ask(rank, request, Piece) or Piece(request.until)

        return [source(rank) for rank in ranks]

    def close(self) -> None:
        for connection in self._connections.values():
            connection.close()


def keepers(shard: Shard, first: int) -> list[int]:
    """The ranks that may have writes of the shard. Its owner comes late, since it must go through its write log."""
    others = [rank for rank in (*shard.copies, *shard.former) if rank != shard.rank]
    return list(dict.fromkeys((first, *others, shard.rank)))


def read_file(
    file: Path, request: GetWrites, loose: Collection[NumberedWrite] = (),
    on_damage: Callable[[], object] = lambda: None
) -> Piece:  # fmt: skip
    """A file that is missing or damaged counts as empty. Somebody may be writing it."""
    with unless_damaged(on_damage):
        if exists(file):
            with closing(open_to_read(file)) as store:
                return read(store, loose, request)
    with closing(Store(Path(os.devnull), read_only=True, alone=True)) as store:
        return read(store, loose, request)


def open_to_read(file: Path, logged: Collection[NumberedWrite] = ()) -> Store:
    try_to_map(file.parent)
    return Store(file, read_only=True, live=file.suffix == ".db", logged=logged)


@contextmanager
def unless_damaged(on_damage: Callable[[], object] = lambda: None) -> Iterator[None]:
    """Any other error of SQLite's ends the caller's connection, since the file may yet be read."""
    try:
        yield
    except Exception as error:
        if not is_damage(error):
            raise ConnectionAbortedError(str(error)) if isinstance(error, sqlite3.Error) else error from None
        on_damage()
