"""Ties each ledger file to its history, and cuts off the writes of one that was given up.

A site's first write after a start of its shard has one more frame, its *stamp*, with the cluster's lineage. That is
filed as the summary of a ledger with the site itself, so it goes wherever the write goes, and no reader meets it.
`disks/lineage` has the latest stamp too, which tells a map that is older than the ledgers from a file that is newer.
"""

from contextlib import closing, suppress
from pathlib import Path
from typing import Final

from msgspec import DecodeError, Raw, msgpack

from swapchain.files.durable import write_durably
from swapchain.files.presence import exists
from swapchain.formats.entries import SUMMARIES
from swapchain.formats.lineage import History, Lineage
from swapchain.storage.index import Index
from swapchain.storage.salvage import cut_back
from swapchain.storage.soundness import Damaged, with_sum, without_sum
from swapchain.storage.store import Store

_FILE: Final = "lineage"
_PIECE: Final = 1 << 20  # bytes

_decode_frames: Final = msgpack.Decoder(list[tuple[int, int, int, Raw]]).decode


def noted_lineage(disks: Path) -> Lineage | None:
    """None if the file is missing or damaged."""
    with suppress(FileNotFoundError, Damaged, DecodeError):
        return msgpack.decode(without_sum(0, (disks / _FILE).read_bytes()), type=Lineage)
    return None


def note_lineage(disks: Path, lineage: Lineage) -> None:
    """Before anything is stamped with it."""
    write_durably(disks / _FILE, with_sum(0, msgpack.encode(lineage)))


def stamp_in(store: Store, site: int, index: Index | None = None) -> Lineage:
    """The last. It is empty for a file that no council has had."""
    entry = (index or Index()).encoded_summary(store, site)
    return Lineage() if entry is None else msgpack.decode(entry, type=Lineage)


def stamped(frames: bytes, site: int, lineage: Lineage) -> bytes:
    return msgpack.encode([*_decode_frames(frames), (site, SUMMARIES, 0, [lineage])])


def drop_given_up(disk: Path, history: History) -> bool:
    """Of a sound file that nobody is writing. True if it had such writes. It is then kept in `damaged/` as it was."""
    if not (history.lineage.length and exists(disk)):
        return False
    with closing(Store(disk)) as store:
        site, (count, time) = int(disk.stem), store.last()
        shared = (
            count if history.allows(stamp_in(store, site), time) else _before_the_fork(store, site, history)
        )
    if shared < count:
        why = "is from another run, from a copy of this one, or from a history that a restore gave up"
        cut_back(disk, shared, f"{why}, and {shared} of its writes are from before the fork")
    return shared < count


def _before_the_fork(store: Store, site: int, history: History) -> int:
    """A rollback is a write with no frames, and so with no stamp."""
    count, stamp = 0, Lineage()
    while writes := store.writes(count, _PIECE):
        for time, write in writes:
            for peer, _, _, entries in (frames := _decode_frames(write)):
                if peer == site:
                    (stamp,) = msgpack.decode(entries, type=tuple[Lineage])
            if frames and not history.allows(stamp, time):
                return count
            count += 1
    return count
