"""What the council keeps, and what each host reports to its leader."""

from collections.abc import Collection
from pathlib import Path
from typing import Final, Literal

from msgspec import Struct
from msgspec.structs import replace

from swapchain.cluster.access import Access
from swapchain.cluster.config import HostEvent, Machine, Move
from swapchain.cluster.health import SOUND, Health
from swapchain.cluster.lag_record import LagReport
from swapchain.cluster.learnt import Learnt
from swapchain.formats.lineage import History, Lineage, Start
from swapchain.formats.scenario_model import Fault, micros

FORMAT: Final = 2  # of `generation.json`

Phase = Literal["gathering", "running", "waiting", "stopped", "finished"]
# One that is `ending` has been told to stop. One that is `away` certainly acts no more, and never will in this epoch.
State = Literal["starting", "serving", "ending", "away"]
# A `copy` shows signs of having been put back. One that is `unproven` has no nodes, whose files would show that.
FolderKind = Literal["sound", "unproven", "copy", "empty"]
Fired = tuple[int, int, int]  # a fault with `when`, the node that it has caught, and the time
Heirs = tuple[tuple[int, tuple[int, ...]], ...]  # each a rank and its nodes


class Saved(Struct, frozen=True, order=True):
    """Names a checkpoint. Two generations may each have one at the same time."""

    generation: int
    time: int
    ranks: tuple[int, ...]  # that made it


class FaultSet(Struct, frozen=True):
    """The faults and heals given to the live cluster, each with its time."""

    faults: dict[int, Fault] = {}
    healed: int = -1  # every fault that had begun by then is over
    earlier_heals: list[int] = []  # a run that is resumed must do them again
    used_until: int = 0  # no new fault gets a lower number, since the scenario or a log has those

    def heals(self) -> set[int]:
        return {*self.earlier_heals, self.healed} - {-1}

    def count(self) -> int:
        return len(self.faults) + len(self.heals())

    def last_time(self) -> int:
        return max([-1, *self.heals(), *(micros(fault.at_ms) for fault in self.faults.values())])

    def until(self, time: int) -> "FaultSet":
        *earlier, last = sorted(heal for heal in self.heals() if heal <= time) or [-1]
        faults = {number: fault for number, fault in self.faults.items() if micros(fault.at_ms) <= time}
        return FaultSet(faults, last, earlier, self.used_until)

    def merged(self, other: "FaultSet") -> "FaultSet":
        """A fault that is new here keeps its number if that is free."""
        *earlier, last = sorted(self.heals() | other.heals()) or [-1]
        faults = dict(self.faults)
        for number, fault in other.faults.items():
            if faults.get(number) != fault and fault not in faults.values():
                faults[max(faults) + 1 if number in faults else number] = fault
        return FaultSet(faults, last, earlier, max(self.used_until, other.used_until))


class Earlier(Struct, frozen=True):
    """A shard whose nodes were taken over."""

    number: int
    rank: int
    reached: int  # these two are as in `Shard`
    served: int
    kept_by: int | None = None  # the rank that has been given its traces

    @property
    def keeper(self) -> int:
        return self.rank if self.kept_by is None else self.kept_by

    def folder(self, home: Path) -> Path:
        return _folder(home, self.number, self.rank)


class Unlisted(Struct, frozen=True):
    """What is known of a shard that ran before this council. Any one of its `copies` may have the last writes."""

    mark: int = 0  # only earlier times were reserved
    outdated: bool = False  # its folder is an old one
    lost: bool = False  # and so was its only other copy


class Shard(Struct, frozen=True, omit_defaults=True):
    """Some nodes on one machine. It never gains or loses a node, and each of its starts has a higher epoch.

    The first shards have their machines' ranks as their numbers. A takeover makes new ones.
    """

    rank: int
    epoch: int
    nodes: tuple[int, ...]
    number: int
    state: State = "serving"
    life: int = 0  # of the host that is to run it
    reached: int = 0  # once it is away, a time that it had got to, or 0 if none is known
    served: int = 0  # the last epoch in which it has served, if any
    unwanted: bool = False  # its machine has been sent away
    starts: tuple[Start, ...] = ()  # of its nodes, here or elsewhere
    # The shards that have had its nodes, the oldest first. `decisions/forgetting.py` drops those that are done with.
    earlier: tuple[Earlier, ...] = ()
    heirs: Heirs = ()  # to which it is being handed over

    copies: tuple[int, ...] = ()  # the ranks that must sync each of its writes
    version: int = 0  # of that list
    whole: bool = False  # each of them has all earlier writes too
    former: tuple[int, ...] = ()  # ranks that have left it, and keep their copies until the others are whole
    unlisted: Unlisted | None = None  # until the council has agreed to a list

    @property
    def is_live(self) -> bool:
        """Whether its neighbours must wait for it."""
        return self.state in ("serving", "ending")

    def heir(self, number: int, rank: int, nodes: tuple[int, ...]) -> "Shard":
        earlier = (*self.earlier, Earlier(self.number, self.rank, self.reached, self.served))
        return replace(self, number=number, rank=rank, nodes=nodes, earlier=earlier, served=0)

    def folder(self, home: Path) -> Path:
        return _folder(home, self.number, self.rank)


def _folder(home: Path, number: int, rank: int) -> Path:
    return home if number == rank else home / "shards" / str(number)


class Record(Struct, frozen=True, omit_defaults=True):
    """How a machine has done so far in a run that rewinds."""

    losses: int = 0
    relieved: bool = False  # nodes have been moved away from it
    rests: int = 0
    idle_s: float = 0.0  # how long it must be there without work before a checkpoint gives it some


class Rewinding(Struct, frozen=True, omit_defaults=True):
    """What the leader of a run that rewinds remembers between decisions. Only `decisions/rewind.py` changes it."""

    holders: dict[int, list[int]] = {}  # the ranks that have each parcel from which the shards started
    rounds: int = 0  # how many rounds of the live audit the kept checkpoint has
    lacking: str = ""  # while the phase is `waiting`, the part of that checkpoint which nobody has
    # If the shards were started for a move: the rank that gave up work, and which fraction of its work.
    moved: tuple[int, float] | None = None
    recoveries: int = 0
    alarms: float = 0.0  # counts the recent recoveries. Each checkpoint forgets a part of one
    records: dict[int, Record] = {}  # by rank


class Review(Struct, frozen=True, omit_defaults=True):
    """What `decisions/review.py` found when the council's present era began."""

    era: tuple[int, int] = (0, 0)
    last_epoch: int = 0  # of the earlier eras, as far as the council remembers
    doubted_by: tuple[int, ...] = ()  # if decisions may have been forgotten, the lives that were there
    revoked: bool = False  # and so tokens have stopped working
    had_all_folders: bool = False  # every machine was there, and no folder was empty or a copy
    outdated: bool = False  # only in a first map: the ledgers know of later decisions than any map or log


class Restart(Struct, frozen=True, omit_defaults=True):
    """The last `swapchain restart`. `decisions/restart.py` explains its stages."""

    lives: dict[int, int] = {}  # of the hosts that make way for successors, by rank
    stage: Literal["answering", "stopping", "stopped"] = "stopped"
    time: int = 0  # at which all shards stood, or 0 if some could not get there
    epoch: int = 0  # the highest before the stop

    def ends(self, shard: Shard) -> bool:
        return self.lives.get(shard.rank) == shard.life


class Map(Struct, frozen=True):
    """Each decision is a whole new map. Its fields' names are stored, in `generation.json` and the council's log."""

    history: str = ""  # the run's identity
    council: str = ""  # the name of the council that keeps this map
    hosts_file: str = ""  # the digest of the hosts file that the council was founded for
    machines: int = 0  # counting those that have joined or been drained
    lineage: Lineage = Lineage()  # of the decisions up to this one, through any earlier councils
    seals: str = ""  # the digest of the copy of the user's code that all run, if there is such code
    phase: Phase = "gathering"
    generation: int = 0  # how often shards have been started, which is the highest epoch
    shards: tuple[Shard, ...] = ()
    lives: dict[int, int] = {}  # of the hosts that are there, by rank
    stopping: bool = False  # the machines that have work have had a signal
    left: tuple[int, ...] = ()  # the machines that were told to stop, and have not come back
    leaving: tuple[int, ...] = ()  # the machines that are giving up all their work
    zones: dict[int, str] = {}  # by rank, of the members whose hosts have named one
    stretch: int = 1  # the council's factor for timeouts, while some host is starved
    faults: FaultSet = FaultSet()
    learnt: Learnt = Learnt()
    summary: bytes = b""  # once the run has stopped or finished
    audited_by: list[int] = []  # the ranks whose files the summary is of
    format: int = FORMAT

    # After a loss, a run that rewinds starts all shards again from a checkpoint.
    rewinds: bool = True
    kept: Saved | None = None  # the newest checkpoint that counts
    rewinding: Rewinding = Rewinding()

    # Any other cluster keeps serving, and starts only the lost shards again, from the copies of their writes.
    joined: tuple[Machine, ...] = ()  # they have the last ranks
    draining: tuple[int, ...] = ()  # in the order of the commands
    drained: tuple[int, ...] = ()
    owed: tuple[int, ...] = ()  # the machines that are to be given a share of the nodes
    restored: bool = False  # its one shard is that of a backup, and no node has started since
    put_back: bool = False  # its last start from old folders had no empty one, and so was meant as a restore
    last_lives: dict[int, int] = {}  # as `lives`, with the hosts that have gone
    health: dict[int, Health] = {}  # by rank, of the machines that have been in trouble
    fired: tuple[Fired, ...] = ()
    access: Access = Access()
    review: Review = Review()
    restart: Restart = Restart()
    listening: dict[int, str] = {}  # by rank, the ADDRESS:PORT for clients elsewhere

    @property
    def ranks(self) -> list[int]:
        """Of the machines that have work."""
        return sorted({shard.rank for shard in self.shards})

    @property
    def members(self) -> list[int]:
        return [rank for rank in range(self.machines) if rank not in self.drained]

    def rank_at(self, machine: Machine) -> int | None:
        """Of the member that has joined from its address."""
        joined = enumerate(self.joined, self.machines - len(self.joined))
        return next((r for r, its in joined if str(its) == str(machine) and r not in self.drained), None)

    def health_of(self, rank: int) -> Health:
        return self.health.get(rank, SOUND)

    @property
    def cut_off(self) -> tuple[int, ...]:
        return tuple(sorted(rank for rank, its in self.health.items() if its.cut_off))

    @property
    def ailing(self) -> tuple[int, ...]:
        """The machines that are there, but may not answer a call or give their files."""
        return tuple(sorted(rank for rank, its in self.health.items() if its.bad_disk or its.cut_off))

    def fit(self) -> set[int]:
        """The machines that are there, and have nothing held against them."""
        return {rank for rank in self.lives if self.health_of(rank).is_fit}

    def staying(self) -> set[int]:
        """The machines that may be handed nodes."""
        return self.fit() - {*self.left, *self.draining, *self.drained}

    @property
    def is_at_rest(self) -> bool:
        """Whether no shard is starting, ending or being handed over."""
        return not self.leaving and not any(s.heirs or s.state in ("starting", "ending") for s in self.shards)

    def is_calm(self) -> bool:
        """Whether every shard serves, and no host that is there is leaving."""
        return all(s.state == "serving" for s in self.shards) and self.lives.keys().isdisjoint(self.leaving)

    @property
    def is_restarting(self) -> bool:
        """Whether some host that is there has yet to make way for its successor."""
        return not self.lives.items().isdisjoint(self.restart.lives.items())

    def can_do_without(self, ranks: Collection[int], voters: Collection[int]) -> bool:
        """And without all that were told to stop. The rest must make two copies, and a quorum."""
        voting = self.lives.keys() - {*ranks, *self.left} & {*voters}
        return len(self.staying() - {*ranks}) > 1 and 2 * len(voting) > len(voters)

    def needs(self, rank: int, for_traces: bool = True) -> bool:
        """Whether the machine has anything left to hand over."""
        has_traces = for_traces and any(each.keeper == rank for each in self.taken_over().values())
        return has_traces or any(rank in (shard.rank, *shard.copies, *shard.former) for shard in self.shards)

    def next_keepers(self) -> dict[int, int]:
        """By number, the rank that is to fetch the traces of each shard of the past from a machine that leaves."""
        heirs = (s for s in self.shards if self.leaving and s.is_live and s.rank not in self.leaving)
        return {e.number: s.rank for s in heirs for e in s.earlier if e.served and e.keeper in self.leaving}

    @property
    def time(self) -> int:
        """From which the run would go on."""
        return self.kept.time if self.kept else 0

    @property
    def patience(self) -> float:
        """The factor for every timeout. Overloaded machines seem lost, and each new start overloads them again."""
        return max(float(1.5 ** (self.rewinding.alarms - 1)), self.stretch)

    def shard(self, number: int) -> Shard | None:
        return next((shard for shard in self.shards if shard.number == number), None)

    def in_force(self, number: int, epoch: int) -> Shard | None:
        """That shard, unless it has another epoch."""
        return shard if (shard := self.shard(number)) and shard.epoch == epoch else None

    def shard_of(self, node: int) -> Shard:
        return next(shard for shard in self.shards if node in shard.nodes)

    def is_whole(self, rank: int | None = None) -> bool:
        """Whether the shards that serve have whole copies, or just those that this machine has a copy of."""
        return self.machines == 1 or all(
            s.whole for s in self.shards if s.is_live and rank in (None, *s.copies)
        )

    def taken_over(self) -> dict[int, Earlier]:
        """By number, the shards of the past whose nodes may have done something."""
        return {each.number: each for shard in self.shards for each in shard.earlier if each.served}

    def history_of(self, site: int) -> History:
        """Blank in a run that goes back."""
        return (
            History()
            if self.rewinds or not self.shards
            else History(self.lineage, self.shard_of(site).starts)
        )

    def placement(self) -> list[int]:
        """The number of each node's shard."""
        return [number for _, number in sorted((node, s.number) for s in self.shards for node in s.nodes)]

    def age(self) -> tuple[bool, int, int, int]:
        """Higher for the one to go on from."""
        return self.phase == "finished", self.time, self.generation, self.lineage.length


class Ending(Struct):
    """What a host needs to know of a summary, or of the `Failed` in its place."""

    interrupted: bool = False
    bad_input: bool | None = None


class ListChange(Struct, frozen=True):
    version: int  # of the list that it replaces
    copies: tuple[int, ...]


class ShardReport(Struct, tag=True, omit_defaults=True):
    """A shard fills this in, and its host passes it on."""

    number: int
    epoch: int
    start: Start | None = None  # once it has its ledgers
    ready: bool = False  # its nodes have started
    waiting_for: str = ""  # what holds its start up
    awaits: tuple[int, ...] = ()  # the ranks whose copies it has long asked for in vain
    stuck: bool = False  # as on a disk that hangs, fails or is full
    over: bool = False  # its nodes have stopped for the audit
    owes_answers: bool = False  # to its built-in clients, for which a handover waits
    reached: int = 0  # every live shard has got so far
    stands_at: int | None = (
        None  # for a restart, the time at which its nodes wait, or 0 if they cannot get there
    )
    misses: tuple[int, ...] = ()  # the ranks of the live shards that it does not hear
    faults: FaultSet = FaultSet()  # that the map lacks
    fired: tuple[Fired, ...] = ()  # likewise
    learnt: Learnt = Learnt()  # by this shard
    wants: ListChange | None = None
    whole: int = -1  # the version of the list whose copies all are


ShardEvent = HostEvent | ShardReport


class Continuity(Struct, frozen=True, omit_defaults=True):
    """What the leader needs to know of a folder to make clients' numbers jump. See `cluster/continuity.py`."""

    unproven: bool = False  # the folder may have been set back
    unused: int = 0  # no node has used this time or a later one, as far as the folder knows
    jump: int = 0  # that this host offers


class FolderAtStart(Struct, frozen=True, omit_defaults=True):
    """What a host has started with. Once a map has counted it in, it has caught up, and reports the default."""

    kind: FolderKind = "sound"
    has_log: bool = True  # the council's files are there
    continuity: Continuity = Continuity()


class Report(Struct, frozen=True, omit_defaults=True):
    """What every host tells the leader. It sends one of the two kinds below."""

    cores: int
    speed: float = 0.0  # of one core, if it was measured
    given: float = 1.0  # the part of its cores' time which that measurement got
    zone: str = ""
    misses: tuple[int, ...] = ()  # the hosts that it has called in vain for a while
    stopping: bool = False  # it has had a signal
    leaving: bool = False  # and the others have had none, so it wants to give up its work
    learnt: Learnt = Learnt()  # on this machine
    seals: str | None = ""  # the digest of the copy of the user's code that it offers
    runs_them: bool = False  # the run already uses that copy
    generation: int = 0  # of the map that it has acted on
    shards: tuple[ShardReport, ...] = ()  # all that may still act


class RewindingReport(Report, frozen=True, tag=True):
    """All but `holds` is of the report's generation."""

    holds: tuple[tuple[Saved, int], ...] = ()  # parcels, each with the rank that made it
    rested: bool = False  # it has been without work for its record's `idle_s`
    failed: bool = False  # its shard has died, or missed another
    copied: int = 0  # the time of the last checkpoint of which it has every parcel that it is to hold
    rounds: int = 0  # of the live audit, in its own parcel of that checkpoint
    move: Move | None = None  # that its shard asks for
    summary: bytes = b""


class ServingReport(Report, frozen=True, tag=True):
    closing: bool = False  # it has been given `down`
    joining: tuple[Machine, ...] = ()  # the machines that have asked this host to be let in
    draining: tuple[int, ...] = ()  # the ranks that it has been asked to drain
    restart: dict[int, int] = {}  # the lives that it has been asked to restart
    access: tuple[Access, ...] = ()  # changes that the map lacks
    folder: FolderAtStart = FolderAtStart()
    listening: str = ""
    kept: tuple[int, ...] = ()  # the shards whose traces it has fetched
    forgettable: tuple[int, ...] = ()  # the shards of the past for which it no longer needs the map
    prepared: bool = False  # it is to be handed nodes, and has a process loaded for them
    voters: tuple[int, ...] = ()
    ailing: bool = False  # its disk is full, fails or hangs
    lag: LagReport | None = None  # how long its disk and its cores keep programs waiting
    mended: bool = False  # since it was cut off, it has reached all that are not ailing
    overdue: bool = False  # it has been unable to run its shards for as long as a takeover waits
    over: bool = False  # some of its nodes have stopped for the audit
