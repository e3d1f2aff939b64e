"""What owners and heirs say to holders, and what those answer."""

from typing import Generic, TypeVar

from msgspec import Struct

from swapchain.cluster.map import ListChange
from swapchain.storage.packing import Write
from swapchain.storage.store import NumberedWrite, Packs, Position

W = TypeVar("W")


class Stamp(Struct, frozen=True):
    """Who has last written to a copy."""

    tip: tuple[int, int] = (0, 0)  # of the lineage when that owner started
    epoch: int = 0
    version: int = 0  # of the list, as that owner knew it
    mark: int = 0  # its nodes use only earlier times


class Tip(Struct, frozen=True):
    stamp: Stamp
    write: NumberedWrite  # number 0 for a relay, or for a site that has not written
    vouched: bool
    put_back: bool = False  # its files are not the ones that the machine wrote, so it may be of any age
    partial: bool = False  # its file is still to be fetched or mended


class Attach(Struct, tag="AttachCopy"):
    """From the owner of this shard. Answered with None, after which it sends each `Batch`."""

    number: int
    epoch: int


class Batch(Struct, Generic[W], array_like=True):
    """A connection's first has the last write of every node. Those that come together share a sync and an `Ack`."""

    number: int  # it rises for as long as the epoch lasts
    writes: list[W]
    stamp: Stamp | None = None
    nodes: tuple[int, ...] = ()  # that get the stamp


class Ack(Struct, array_like=True):
    number: int
    whole: bool  # the holder also has all earlier writes


class CopyReport(Struct, frozen=True, tag=True):
    """From the appender to its shard."""

    listed: bool = False  # it has confirmed something
    wants: ListChange | None = None
    whole: int = -1
    misses: tuple[int, ...] = ()
    hangs: bool = False  # writes have long been waiting for this machine's own log


class GetTips(Struct, tag=True):
    """From an heir. Answered with a `Tip` by node, once the holder refuses every earlier epoch."""

    number: int
    epoch: int
    sites: set[int]


class Gathered(Struct, tag=True):
    """From an heir to its own host: the shard's folder is now the machine's copy. Answered with None."""

    number: int
    epoch: int


class GetWrites(Struct, tag=True):
    """Of the writes that lead up to `until`, about `size` bytes after the first so many. Answered with a `Piece`."""

    site: int
    until: Position
    after: int
    size: int = 0
    packed: bool = False  # the caller's last pack ends there, so it can take whole packs


class Piece(Struct):
    base: Position  # the source has all those writes after this one
    time: int = -1  # of the write that this piece follows
    writes: list[Write] = []
    packs: Packs | None = None
