"""The fixed requests that a host answers on its control port. None of them names a program or a path."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from swapchain.cluster.config import Machine, RunOptions
from swapchain.cluster.control.census import Phase
from swapchain.cluster.learnt import Learnt
from swapchain.cluster.tolerance import Stake
from swapchain.formats.folder import EngineFacts, FaultEvent
from swapchain.formats.scenario_model import Fault

Name = Annotated[str, Meta(pattern=r"^[a-z0-9-]+\Z")]  # it becomes part of a path

STUCK = "a host that is stuck, as on a disk that hangs, fails or is full"


class GetStatus(Struct, tag=True):
    """Answered with `HostStatus`."""

    in_detail: bool = False


class Touch(Struct, tag=True):
    """The host shows which folder is its own: see `own_hosts`. Answered with None."""


class GetLauncher(Struct, tag=True):
    """Answered with `HostConfig.launcher`."""


class GetLife(Struct, tag=True):
    """Answered with the last life that the map has had for this rank, or None."""

    rank: int


class HostStatus(Struct):
    """One host's share. Nodes and faults are given by number."""

    phase: Phase
    now: int  # microseconds
    speed: float
    nodes: int
    up: int
    messages: int
    late: int
    delivered: int  # since its shards started. Under `run`, the first also has those before the checkpoint
    delivered_per_wall_s: float  # over the last second
    waiting_for: str = ""  # why time stands still, or why the drain is not over
    pids: dict[int, int | None] = {}  # None: the node is down
    paused: list[int] = []
    memories: dict[int, float] = {}  # in use lately
    tallies: dict[int, list[int]] = {}  # of each site, as in `runtime.tally`
    open_for: dict[int, int] = {}  # by site, how long its oldest open request has waited so far
    ever_delivered: dict[int, int] = {}  # of each site, on whichever machine
    faults: dict[int, Fault] = {}  # in force, or waiting for their moment
    taken_hold: list[int] = []  # the live faults that leave it nothing more to do before they are confirmed
    disk_full: bool = False
    disk_error: str = ""  # why else the write log cannot be written
    epoch: int = 0  # the highest in its map
    absent: list[int] = []  # the ranks that its map does without
    spare: bool = False  # it has lost its nodes in a takeover
    healed: int = -1  # the time of the last heal that it has carried out
    stuck: bool = False  # then it gives no details
    filling: bool = False  # it runs, but some copy here is not whole yet
    warnings: list[str] = []  # of ledgers that have too few copies
    slow: dict[int, str] = {}  # by rank, why the council has found a machine slow, and what follows
    seals: dict[str, str] = {}  # the identity of each of the scenario's own functions
    machines: tuple[Machine, ...] = ()  # once any has joined or been drained
    missed: list[int] = []  # the live faults that were over before their nodes started here
    client_warnings: list[str] = []  # of clients that hold time up
    room_warning: str = ""  # if its disk is too small for the run
    learnt: Learnt = Learnt()
    held: dict[int, list[int]] = {}  # by fault, the nodes that it keeps from running
    armed: dict[int, list[int]] = {}  # by fault, the nodes at which it still waits for its moment
    stake: Stake | None = None


class Inject(Struct, tag=True):
    """The host puts in the time, and answers with the fault's number, or `Declined`."""

    fault: Fault


class Heal(Struct, tag=True):
    """Answered with its time, or `Declined`."""


class Declined(Struct, tag=True):
    """The host's nodes do not run, and it has done nothing."""


class Close(Struct, tag=True):
    """Stop the load and drain or, `at_once`, just stop. Answered with the summary's JSON."""

    at_once: bool


class GetInvitation(Struct, tag=True):
    """Answered with `Invitation`."""


class Invitation(Struct):
    version: str
    scenario: bytes  # as JSON
    options: RunOptions
    machines: tuple[Machine, ...]


class Join(Struct, tag=True):
    """Answered with a map that has this machine."""

    machine: Machine


class Drain(Struct, tag=True):
    """Answered with a map in which this has begun."""

    rank: int


class Hold(Struct, tag=True):
    """Begins a checkpoint: see `shard.checkpointer`."""


class Release(Struct):
    saved_by_all: bool
    last: bool  # the run is to stop
    for_a_move: bool = False  # so the nodes stay where they are


class GetAuditInput(Struct, tag=True):
    """Answered with `AuditInput`, once the host's nodes have stopped."""


class AuditInput(Struct):
    facts: EngineFacts
    faults: list[FaultEvent]
    records: int
    cores: int
    checkpoint: bytes  # of the live audit, if there was one; compressed, as in the others here


class GetProgress(Struct, tag=True):
    """Answered with `AuditProgress`, while the host's nodes run."""


class AuditProgress(Struct):
    until: int  # its traces and its faults are complete up to this time
    faults: list[FaultEvent]
    checkpoint: bytes
    origin: int  # only at this time do its traces say whether their earlier part is lost
    unused: int  # none of its nodes has acted at this time or later


class GetLaterCheckpoint(Struct, tag=True):
    """From a host that joins. Answered with the live audit's checkpoint if that has more rounds, or no bytes."""

    rounds: int


class PhaseRequest(Struct, tag=True):
    """Do your part of a phase of the audit: see `audit.final` and `audit.rounds`."""

    phase: Literal["map", "chains", "ledgers", "keep", "commit"]
    attempt: Name  # the same in all phases of one audit or round. A host takes part in one at a time.
    shards: list[int]  # that take part. The first leads
    epoch: int  # of that one
    buckets: bytes
    facts: EngineFacts | None
    faults: list[FaultEvent]  # all that any host knows of
    trace_states: bytes
    checkpoint: bytes
    until: int = 0  # only for a round of the live audit
    returned: list[int] = []  # the shards that were taken over, and whose fault logs are among `faults`
    holders: bytes = b""  # which other shards have rows that this one is to read


class PhaseResult(Struct):
    """The answer to `PhaseRequest`."""

    result: bytes
    failure: str = ""


class GetRows(Struct, tag=True):
    """Answered with the files that the host's part of the audit, or these earlier rounds, have left in this bucket."""

    table: Name
    bucket: int
    rounds: list[int]
    attempt: Name  # as in `PhaseRequest`


class GetForgotten(Struct, tag=True):
    """To a host. Answered with each `Earlier` whose results it keeps, though the map may no longer list it."""


class GetEarlierFaults(Struct, tag=True):
    """To the host of a shard that was taken over, as are the next five. Answered with its fault log, if whole."""

    shard: int


class GetEarlierCheckpoint(Struct, tag=True):
    """Answered with the live audit's as it was there, or no bytes."""

    shard: int


class GetEarlierSize(Struct, tag=True):
    """Answered with the bytes that the traces of these nodes take there."""

    shard: int
    nodes: tuple[int, ...]


class GetEarlierShare(Struct, tag=True):
    """Answered with the files that so many rounds of the live audit had left there."""

    shard: int
    rounds: int
    until: int


class GetEarlierTrace(Struct, tag=True):
    """Answered with `EarlierTrace`, or None if the host has not kept it."""

    shard: int
    node: int
    offset: int
    until: int | None = None  # later records are left out


class GetEarlierFiles(Struct, tag=True):
    """Answered as by `send_files`, with all that the audit and the report need of that shard."""

    shard: int
    only_results: bool = False


class EarlierTrace(Struct):
    data: bytes  # some from `offset` on
    whole: bool  # it has all that the node did there
    offset: int  # the one that was asked for, unless the trace's start has been dropped


class GetMap(Struct, tag=True):
    """Answered with the host's."""


class OpenFolder(Struct, tag=True):
    """To the host of a shard that serves. Answered with None, and no round of the live audit goes on until it hangs up.

    The caller may then send `GetEarlierTrace`, `GetWrites` and the next three.
    """

    shard: int


class GetLastWrite(Struct, tag=True):
    """Answered with its position, or None if the site's file is not as the site left it."""

    site: int


class GetFiles(Struct, tag=True):
    """Answered as by `send_files`, with what rollbacks have set aside, and what so many rounds have left."""

    rounds: int


class GetLostInputs(Struct, tag=True):
    """Answered with the folder's files of faults that were found missing or damaged."""


class AuditDone(Struct, tag=True):
    """The audit is done. Answered with None."""

    summary: bytes


class Tunnel(Struct, tag=True):
    """From here on the connection carries an outside client's bytes to and from this site: see `tunnel`."""

    site: int


class UseQubits(Struct, tag=True):
    """From here on the connection carries this site's steps to the qubit server, and their results."""

    site: int


class AwaitSite(Struct, tag=True):
    """Answered with whether the site has come to handle all its events up to this time."""

    site: int
    time: int


class FollowShards(Struct, tag=True):
    """To a host. Answered with the shards of its map, and again with those of each new one."""


class GetSeals(Struct, tag=True):
    """Answered with the host's copy of the user's code."""


Request = (
    GetStatus
    | Touch
    | GetLauncher
    | Inject
    | Heal
    | Close
    | Hold
    | GetAuditInput
    | GetProgress
    | GetLaterCheckpoint
    | PhaseRequest
    | GetRows
    | AuditDone
    | Tunnel
    | UseQubits
    | AwaitSite
)
