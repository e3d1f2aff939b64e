"""The parcels that a machine holds, its own and others': `DIR/copies`.

Parcels of one history share their bundles. A parcel is held once its `.parcel` file exists, which is written last.
"""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Final

from msgspec import DecodeError, msgpack

from swapchain.cluster.map import Saved
from swapchain.cluster.recovery.bundles import is_sound, read
from swapchain.cluster.recovery.messages import Extent, Parcel
from swapchain.files.durable import sync, write_durably
from swapchain.files.presence import exists, matching

_PIECE: Final = 1 << 19  # bytes

Reader = Callable[[list[Extent]], Iterator[bytes]]


class Copies:
    """Any thread may read. Only one may change it."""

    def __init__(self, folder: Path) -> None:
        self.path = folder / "copies"
        parcels: list[Parcel] = []
        for file in matching(self.path, "*.parcel"):
            with suppress(DecodeError, UnicodeDecodeError):  # other machines have it too
                parcels.append(msgpack.decode(file.read_bytes(), type=Parcel))
        self.held = {
            (parcel.saved, parcel.rank): parcel
            for parcel in parcels
            if self.is_whole(parcel) and is_sound(self.path, parcel.files)
        }

    def is_whole(self, parcel: Parcel) -> bool:
        """Others would ask again and again for one that has lost a bundle."""
        files = {self.path / name: size for name, size in parcel.bundles.items()}
        return all(exists(file) and file.stat().st_size == size for file, size in files.items())

    def read(self, extents: list[Extent]) -> Iterator[bytes]:
        return (read(self.path / bundle, offset, size) for bundle, offset, size in extents)

    def fetch(self, parcel: Parcel, reader: Reader) -> None:
        """Get what this machine lacks of its bundles."""
        lacking = self._lacking(parcel)
        extents = [
            (name, at, min(_PIECE, size - at))
            for name, size in lacking.items()
            for at in range(0, size, _PIECE)
        ]
        self.path.mkdir(exist_ok=True)
        for (name, at, _), piece in zip(extents, reader(extents), strict=True):
            with (self.path / name).open("ab" if at else "wb") as file:
                file.write(piece)

    def add(self, parcel: Parcel) -> None:
        """Its bundles are here."""
        with ThreadPoolExecutor(8) as pool:
            list(
                pool.map(sync, [*map(self.path.joinpath, self._lacking(parcel)), self.path, self.path.parent])
            )
        write_durably(self._file(parcel), msgpack.encode(parcel))
        self.held = self.held | {(parcel.saved, parcel.rank): parcel}

    def keep_only(self, wanted: Callable[[Saved], bool]) -> None:
        dropped = [parcel for parcel in self.held.values() if not wanted(parcel.saved)]
        self.held = {key: parcel for key, parcel in self.held.items() if wanted(parcel.saved)}
        for parcel in dropped:
            self._file(parcel).unlink()
        if dropped:
            sync(self.path)
        needed = self._bundles() | {self._file(parcel).name for parcel in self.held.values()}
        for file in matching(self.path, "*"):
            if file.name not in needed:
                file.unlink()

    def _bundles(self) -> set[str]:
        return {name for parcel in self.held.values() for name in parcel.bundles}

    def _lacking(self, parcel: Parcel) -> dict[str, int]:
        have = self._bundles()
        return {name: size for name, size in parcel.bundles.items() if name not in have}

    def _file(self, parcel: Parcel) -> Path:
        return self.path / f"{parcel.name()}.parcel"
