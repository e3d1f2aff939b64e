"""The parcels that a machine holds, its own and others': `DIR/copies`.

Parcels of one history share their files. A parcel is held once its `.parcel` file exists, which is written last.
"""

import os
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Final

from msgspec import msgpack

from swapchain.cluster.recovery.messages import Parcel, Saved, Spans
from swapchain.files.durable import sync, write_durably
from swapchain.files.holes import free_start, shed

_PIECE: Final = 1 << 22  # bytes

Reader = Callable[[Parcel, Spans], Iterator[bytes]]


class Copies:
    """Any thread may read. Only one may change it."""

    def __init__(self, folder: Path) -> None:
        self.path = folder / "copies"
        parcels = (msgpack.decode(file.read_bytes(), type=Parcel) for file in self.path.glob("*.parcel"))
        self.held = {(parcel.saved, parcel.rank): parcel for parcel in parcels}

    def read(self, parcel: Parcel, spans: Spans) -> Iterator[bytes]:
        for name, (start, end) in spans.items():
            with (self.path / name).open("rb", buffering=0) as file:
                for at in range(start, end, _PIECE):
                    piece = os.pread(file.fileno(), size := min(_PIECE, end - at), at)
                    if len(piece) < size or (parcel.saved, parcel.rank) not in self.held:
                        raise FileNotFoundError(f"{self.path / name} is no longer held")
                    yield piece

    def lacking(self, spans: Spans) -> Spans:
        have: dict[str, int] = {}
        for parcel in self.held.values():
            have |= {name: max(end, have.get(name, 0)) for name, (_, end) in parcel.spans().items()}
        return {
            name: (max(start, have.get(name, 0)), end)
            for name, (start, end) in spans.items()
            if end > have.get(name, -1)
        }

    def fetch(self, parcel: Parcel, spans: Spans, read: Reader) -> None:
        """Make these of its files complete here."""
        lacking = self.lacking(spans)
        pieces = read(parcel, lacking)
        for name, (start, end) in lacking.items():
            (path := self.path / name).parent.mkdir(parents=True, exist_ok=True)
            with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o644), "wb") as file:
                file.seek(start)
                while file.tell() < end:
                    file.write(next(pieces))
                file.truncate()
        self.sync(list(lacking))

    def sync(self, names: list[str]) -> None:
        files = [self.path / name for name in names]
        folders = {self.path / parent for name in names for parent in Path(name).parents}
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(sync, [*files, *folders, self.path.parent]))

    def add(self, parcel: Parcel) -> None:
        """Its files are on the disk."""
        write_durably(self._file(parcel), msgpack.encode(parcel))
        self.held = self.held | {(parcel.saved, parcel.rank): parcel}

    def keep_only(self, wanted: Callable[[Saved], bool]) -> None:
        dropped = [parcel for parcel in self.held.values() if not wanted(parcel.saved)]
        self.held = {key: parcel for key, parcel in self.held.items() if wanted(parcel.saved)}
        for parcel in dropped:
            self._file(parcel).unlink()
        if dropped:
            sync(self.path)
        needed = {str(self.path / name) for parcel in self.held.values() for name in parcel.spans()}
        needed |= {str(self._file(parcel)) for parcel in self.held.values()}
        for folder, _, names in os.walk(self.path, topdown=False):
            for unneeded in {os.path.join(folder, name) for name in names} - needed:
                os.unlink(unneeded)
            if not os.listdir(folder):
                os.rmdir(folder)

    def free_starts(self) -> None:
        """Give back what no parcel has of the start of a file."""
        starts: dict[str, int] = {}
        for parcel in self.held.values():
            starts |= {
                name: min(start, starts.get(name, start)) for name, (start, _) in parcel.spans().items()
            }
        for name, start in starts.items():
            if start:
                free_start(self.path / name, start)
                shed(self.path / name)

    def _file(self, parcel: Parcel) -> Path:
        return self.path / f"{parcel.saved.generation}-{parcel.saved.time}-{parcel.rank}.parcel"
