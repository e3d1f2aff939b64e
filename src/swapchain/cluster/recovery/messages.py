"""What hosts store of a checkpoint, and ask each other for."""

from typing import Annotated

from msgspec import Meta, Struct

from swapchain.cluster.map import Saved

FileName = Annotated[str, Meta(pattern=r"^\w[\w.-]*(/\w[\w.-]*)*\Z")]  # within a run folder
Extent = tuple[FileName, int, int]  # a bundle, an offset in it and a size


class Block(Struct, array_like=True, gc=False):
    """A compressed part of a file: its extent in a bundle, and its place in the file."""

    bundle: FileName
    offset: int
    size: int
    start: int
    end: int


Files = dict[FileName, list[Block]]


class Parcel(Struct):
    """One machine's part of a checkpoint, with its traces and disks up to then. The files only ever grow."""

    saved: Saved
    rank: int
    files: Files = {}
    bundles: dict[FileName, int] = {}  # with their sizes
    nodes: dict[int, list[FileName]] = {}
    writes: dict[int, tuple[int, int]] = {}  # for each site, how many are in packs, and the time of the last
    rounds: int = 0  # of the live audit
    audit: list[FileName] = []  # its share of those

    def name(self) -> str:
        return f"{self.saved.generation}-{self.saved.time}-{self.rank}"


class GetParcel(Struct, tag=True):
    """Answered with the `Parcel`, or with None."""

    saved: Saved
    rank: int


class Read(Struct, tag=True):
    """Answered with each of these extents of a parcel's bundles."""

    saved: Saved
    rank: int
    extents: list[Extent]
