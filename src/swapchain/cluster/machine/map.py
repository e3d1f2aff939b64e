"""What the council keeps, and what each host reports to its leader."""

from typing import Final, Literal

from msgspec import Struct

from swapchain.cluster.config import Move
from swapchain.cluster.recovery.messages import Saved

FORMAT: Final = 2  # of `generation.json`

Phase = Literal["gathering", "running", "waiting", "stopped", "finished"]


class Shard(Struct, frozen=True):
    """Some nodes on one machine. It never gains or loses a node: another takes its place, with a higher epoch."""

    rank: int
    epoch: int
    nodes: tuple[int, ...]


class Record(Struct, frozen=True, omit_defaults=True):
    """How a machine has done so far."""

    losses: int = 0
    relieved: bool = False  # nodes have been moved away from it
    rests: int = 0
    idle_s: float = 0.0  # for so long it must be there without work, before a checkpoint gives it some


class Map(Struct, frozen=True):
    """Each decision is a whole new map."""

    history: str = ""  # the run's identity
    council: str = ""  # the name of the one that keeps this map
    hosts_file: str = ""  # the digest of the one that the council was founded for
    machines: int = 0
    asking_ends: int = 0  # the time after which only the drain is left
    phase: Phase = "gathering"
    lacking: str = ""  # while it is `waiting`, what of the checkpoint
    stopping: bool = False  # some machine that has work has had a signal
    lives: dict[int, int] = {}  # of the hosts that are there, by rank
    records: dict[int, Record] = {}

    generation: int = 0  # how often the shards have been started
    shards: tuple[Shard, ...] = ()
    holders: dict[int, list[int]] = {}  # of each parcel that those shards started from
    moved: tuple[int, float] | None = (
        None  # if that was for a move: from which rank, and how much of its work
    )
    recoveries: int = 0
    alarms: float = 0.0  # recoveries of late. Each checkpoint forgets a part of one

    kept: Saved | None = None  # the newest checkpoint that counts
    rounds: int = 0  # of the live audit, that it has
    summary: bytes = b""  # once the run has stopped or finished
    audited_by: list[int] = []  # the ranks whose files the summary is of

    format: int = FORMAT

    @property
    def ranks(self) -> list[int]:
        """Of the machines that have work."""
        return [shard.rank for shard in self.shards]

    @property
    def time(self) -> int:
        """From which the run would go on."""
        return self.kept.time if self.kept else 0

    @property
    def patience(self) -> float:
        """The factor for every timeout. Overloaded machines seem lost, and each new start overloads them again."""
        return float(1.5 ** max(self.alarms - 1, 0))

    def placement(self) -> list[int]:
        """Each node's rank."""
        return [rank for _, rank in sorted((node, s.rank) for s in self.shards for node in s.nodes)]

    def age(self) -> tuple[bool, int, int]:
        """Higher for the one to go on from."""
        return self.phase == "finished", self.time, self.generation


class Ending(Struct):
    """What a host needs to know of a summary, or of the `Failed` in its place."""

    interrupted: bool = False
    bad_input: bool | None = None


class Report(Struct, frozen=True, omit_defaults=True):
    cores: int
    speed: float = 0.0  # of one core, if it was measured
    holds: tuple[tuple[Saved, int], ...] = ()  # parcels, each with the rank that made it
    misses: tuple[int, ...] = ()  # the hosts that it has called in vain for a while
    stopping: bool = False  # it has had a signal

    generation: int = 0  # that the rest is of
    rested: bool = False  # it has been without work for its record's `idle_s`
    failed: bool = False  # its shard has died, or missed another
    copied: int = (
        0  # the time of the last checkpoint for which it has its own parcel and those that it is to hold
    )
    rounds: int = 0  # in its own
    move: Move | None = None
    summary: bytes = b""
