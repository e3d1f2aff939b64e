"""A holder's files, in `held/`.

Batches are synced to the laps of a write log. From time to time their writes are moved to the sites' files, `N.db`,
and the rest of each `Copy` is saved in `tips`, which frees the laps so far. A write that cannot be moved yet, since
the file is still being filled, goes into `N.loose-LAP`. So a fill may take any time, and holds up nobody.
`tips` also names the empty file `birth`, so that it shows if the folder is a backup.
"""

from contextlib import closing, suppress
from pathlib import Path
from typing import Any, Final

from msgspec import msgpack

from swapchain.cluster.copies.holdings import Copy, Holdings
from swapchain.cluster.copies.messages import Batch, Stamp
from swapchain.cluster.copies.sources import unless_damaged
from swapchain.files.backup_signs import Birth, birth, is_backdated
from swapchain.files.durable import sync, write_durably
from swapchain.files.presence import exists, matching
from swapchain.storage.salvage import beside
from swapchain.storage.soundness import with_sum, without_sum
from swapchain.storage.store import NumberedWrite, Store
from swapchain.storage.write_log import LapWriter, lap_file, read_laps

_decode_batches: Final = msgpack.Decoder(list[Batch[NumberedWrite]]).decode


class Held:
    def __init__(self, home: Path) -> None:
        self.path = home / "held"
        self.tips = self.path / "tips"
        self._birth = self.path / "birth"
        self.lap = 0  # the last that was begun

    def load(self) -> dict[int, Copy]:
        """Damage only makes the copies older, as any restart may."""
        saved, copies, born = _read(self.tips, tuple[int, dict[int, Copy], Birth | None]) or (0, {}, None)
        replayed, self.lap = Holdings(-1, copies), saved
        for lap, bodies in read_laps(self.path):
            for body in bodies if lap > saved else ():
                for batch in _decode_batches(body):
                    replayed.take(batch)
            self.lap = max(self.lap, lap)
        last = lap_file(self.path, max(self.lap, saved + 1))
        if born != birth(self._birth) or not exists(last) or is_backdated(last):
            for copy in copies.values():
                copy.put_back = True
        return copies

    def save(self, lap: int, copies: dict[int, Copy]) -> None:
        """As they were at the end of that lap."""
        if not exists(self.path):
            self.path.mkdir()
            sync(self.path.parent)
        if not exists(self._birth):
            self._birth.touch()
        _write(self.tips, (lap, copies, birth(self._birth)))

    def begin_lap(self) -> LapWriter:
        """The one before the last must be saved."""
        writer = LapWriter(self.path, self.lap + 1)
        self.lap += 1
        return writer

    def file(self, site: int) -> Path:
        return self.path / f"{site}.db"

    def loose(self, site: int) -> list[NumberedWrite]:
        return [write for file in self.loose_files(site) for write in _read(file, list[NumberedWrite]) or ()]

    def loose_files(self, site: int | str = "*") -> list[Path]:
        return matching(self.path, f"{site}.loose-*[0-9]")

    def keep_loose(self, site: int, lap: int, writes: list[NumberedWrite]) -> None:
        file = self.path / f"{site}.loose-{lap}"
        _write(file, [*(_read(file, list[NumberedWrite]) or ()), *writes])

    def files(self, site: int) -> list[Path]:
        return [*(beside(self.file(site), end) for end in ("-wal", "-shm", "")), *self.loose_files(site)]


def adopt(home: Path, stamp: Stamp, sites: list[int]) -> None:
    """While no host runs: the files of these sites, which have been put into `held/`, become the machine's copies."""
    copies = (held := Held(home)).load()
    for site in sites:
        with closing(Store(held.file(site))) as store:
            copies[site] = Copy(stamp, [store.last_write(site)])
    held.save(held.lap, copies)


def _write(file: Path, content: object) -> None:
    write_durably(file, with_sum(0, msgpack.encode(content)))


def _read(file: Path, kind: Any) -> Any:
    with suppress(FileNotFoundError), unless_damaged():
        return msgpack.decode(without_sum(0, file.read_bytes()), type=kind)
    return None
