"""What keepers store, and say to each other."""

from typing import Annotated

from msgspec import Meta, Struct, json

from swapchain.cluster.config import Generation
from swapchain.cluster.control.api import GetStatus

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


class Saved(Struct, frozen=True, order=True):
    """Names a checkpoint. Two generations may each have one at the same time."""

    generation: int
    time: int
    ranks: tuple[int, ...]  # that made it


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


class Ending(Struct):
    """What a keeper needs to know of a summary, or of the `Failed` in its place."""

    interrupted: bool = False
    bad_input: bool | None = None


class Plan(Struct):
    generation: Generation
    hosts_file: str  # its digest
    lives: dict[int, int]  # of the members' keepers
    start: Saved | None
    holders: dict[int, list[int]]  # for each parcel of `start`
    summary: bytes = b""  # once the generation has finished, or an earlier one may have
    audited_by: list[int] = []  # the ranks whose files the summary is of
    rests: int | None = None  # the rank that is left out because it was slow

    def was_stopped(self) -> bool:
        return bool(self.summary) and json.decode(self.summary, type=Ending).interrupted


class Votes(Struct):
    """`generation.json`."""

    format: int = 1
    promised: int = 0  # this machine takes no further part in earlier generations
    plan: Plan | None = None
    kept: Saved | None = None  # the newest checkpoint that is known to count

    def age(self) -> tuple[int, bool, int]:
        """Higher for a machine that knows more."""
        number, finished = (self.plan.generation.number, bool(self.plan.summary)) if self.plan else (0, False)
        return number, finished, self.kept.time if self.kept else 0


class Report(Struct, array_like=True):
    """What each keeper tells all the others, whenever it changes. Times are those of its generation's checkpoints."""

    identity: dict[str, str]
    life: int  # another in each keeper's process
    cores: int
    hears: list[int] = []
    promised: int = 0
    accepted: int = 0
    known: bool = False  # it has a plan for this hosts file
    sure: bool = False  # it has accepted one since it started, so its folder is not an old one
    failed: int = 0  # the last generation that it has given up on
    healthy: bool = False  # it knows of nothing wrong with its generation
    saved: int = 0  # its own parcel is ready
    copied: int = 0  # and it has those that it is to hold for others
    rounds: int = 0  # in its own parcel
    kept: int = 0
    finished: bool = False
    over: bool = False  # a majority has its summary
    run_id: str = ""  # once it has a checkpoint or a result, and so must not mix with another run
    was_over: bool = False  # its run had finished before it started
    whole: list[int] | None = None  # of such a run, the nodes whose files it has, once it has looked


class Watch(Struct, tag=True):
    """Answered with `Report`s, without end."""


class Promise(Struct, tag=True):
    """Answered with `Holdings`, or with None if a later generation has been promised."""

    number: int


class Holdings(Struct):
    life: int
    votes: Votes
    ran: bool  # its keeper has started a host for that plan
    parcels: list[tuple[Saved, int, list[int]]]  # each with its rank and its nodes


class Accept(Struct, tag=True):
    """Answered with whether it is accepted."""

    plan: Plan


class GetPlan(Struct, tag=True):
    """Answered with the one that was accepted last."""


class GetParcel(Struct, tag=True):
    saved: Saved
    rank: int


class Read(Struct, tag=True):
    """Answered with each of these extents of a parcel's bundles."""

    saved: Saved
    rank: int
    extents: list[Extent]


Request = Watch | Promise | Accept | GetPlan | GetParcel | Read | GetStatus
