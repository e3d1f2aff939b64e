"""Brings a site's file up to a given write, from sources that may each have only a part of the way there."""

from collections.abc import Callable, Iterable
from typing import Final, Protocol

from swapchain.cluster.copies.messages import GetWrites, Piece
from swapchain.storage.packing import Write
from swapchain.storage.store import NO_WRITE, NumberedWrite, Packs, Position, last_shared

_PIECE: Final = 2 << 20  # bytes

Source = Callable[[GetWrites], Piece]  # one that has nothing, or does not answer, gives `until` as its base


class File(Protocol):
    """As much of a `Store`."""

    def last(self) -> Position: ...
    def last_packed(self) -> int: ...
    def holds(self, position: Position) -> bool: ...
    def time_of(self, count: int) -> int: ...
    def next_writes(self, after: int) -> list[Write]: ...
    def packs_between(self, after: int, last: int, size: int) -> Packs | None: ...
    def overwrite(self, after: int, writes: list[Write]) -> None: ...
    def put_packs(self, packs: Packs) -> None: ...


def read(file: File, loose: Iterable[NumberedWrite], request: GetWrites) -> Piece:
    """The answer of a source that has this file, and these writes besides."""
    by_position, start, after = (
        {write[1:3]: write for write in loose if write.number},
        request.until,
        request.after,
    )
    chain: list[Write] = []
    while write := by_position.get(start):
        chain.append(write[2:4])
        start = write.before
    chain.reverse()
    base = NO_WRITE if file.holds(start) else start
    if after >= start[0]:
        rest = chain[after - start[0] :] if request.size else []
        return Piece(base, chain[after - start[0] - 1][0] if after > start[0] else start[1], rest)
    if base != NO_WRITE:
        return Piece(base)
    piece = Piece(base, file.time_of(after))
    if request.size:
        piece.packs = file.packs_between(after, start[0], request.size) if request.packed else None
        # These end with a pack, so the caller's next pack soon ends where one of ours does.
        piece.writes = [] if piece.packs else file.next_writes(after)[: start[0] - after]
    return piece if file.holds(start) else Piece(start)  # it may have been rolled back meanwhile


def fetch(file: File, site: int, until: Position, sources: list[Source]) -> bool:
    """False if some writes are nowhere. The file loses only those that do not lead there. It prefers early sources."""
    sources = list(sources)
    while not file.holds(until):
        base, best = until, None
        for source in sources:
            offered = source(GetWrites(site, until, until[0])).base
            if (reaches := file.holds(offered)) or offered < base:
                base, best = offered, source
            if reaches:
                break
        if best is None or not fetch(file, site, base, sources):
            return False
        _copy(file, site, base[0], until, best)
        sources.remove(best)
    return True


def end_at(file: File, site: int, last: Position, known: list[NumberedWrite], sources: list[Source]) -> bool:
    """Make that write the file's last, if the sources and the `known` writes have all that is missing."""
    if not fetch(file, site, last, [lambda request: read(file, known, request), *sources]):
        return False
    if file.last() != last:
        file.overwrite(last[0], [])
    return True


def _copy(file: File, site: int, shared: int, until: Position, source: Source) -> None:
    """As far as the source answers. The two have at least so many writes in common."""

    def time_of(count: int) -> int:
        if (piece := source(GetWrites(site, until, count))).base[0] > shared:
            raise _Gone
        return piece.time

    try:
        count = last_shared(shared, min(file.last()[0], until[0]), file.time_of, time_of)
    except _Gone:
        return
    while count < until[0]:
        piece = source(GetWrites(site, until, count, _PIECE, file.last_packed() == count))
        if piece.packs:
            file.put_packs(piece.packs)
        elif piece.writes:
            file.overwrite(count, piece.writes)
        else:
            return
        count = file.last()[0]


class _Gone(Exception):
    """Taking a source's silence for a difference would cut sound writes off."""
