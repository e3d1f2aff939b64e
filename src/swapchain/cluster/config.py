"""What a host is told when it starts, and what it announces to whoever started it."""

import os
from collections.abc import Iterable
from urllib.parse import quote, unquote_to_bytes

from msgspec import Raw, Struct, field, json
from msgspec.structs import replace

from swapchain.errors import BadInput, RunFailed
from swapchain.formats.folder import SeenSetback
from swapchain.formats.link_timeline import at_its_best
from swapchain.formats.scenario_model import Scenario
from swapchain.formats.seal import Seal


class Machine(Struct, frozen=True):
    """A line of a hosts file."""

    address: str
    port: int
    cores: float = 1.0  # only the ratios between machines matter
    ssh: str = ""
    python: str = ""
    joined_in: str = ""  # the `--out` of a machine that is in no hosts file
    drained: bool = False
    zone: str = ""  # names the machines that may fail together with it

    def __str__(self) -> str:
        return f"{self.address}:{self.port}"


class RunOptions(Struct, frozen=True):
    """How the run is to go. All its hosts have the same."""

    speed: float | None = None  # None: the fastest that the machines hold, up to `fastest`
    fastest: float = 20.0
    stay_up: bool = False  # serve outside clients until `down`
    drop_traces: bool | None = None  # None: once they are large
    checkpoint_s: float | None = None  # as `Pace` takes it. A cluster that stays up saves none
    take_over_after: float | None = 3.0  # wall seconds of a machine's silence; None: never, as in a `run`

    @property
    def saves_checkpoints(self) -> bool:
        """If so, several machines go back to a checkpoint when they lose one."""
        return not self.stay_up and self.checkpoint_s != 0

    def takes_over(self, machines: int) -> bool:
        return self.take_over_after is not None and machines > 2


class Past(Struct):
    """What a machine's hosts have measured in earlier generations. Moments are on its monotonic clock."""

    startup_wall_s: float = 0.0
    opened: tuple[int, float] | None = None  # the start of the measurement window, and its moment
    setbacks: list[SeenSetback] = []
    moved_at: list[float] = []
    pending: SeenSetback | None = None  # which lasts until the nodes run again
    stopped_at: float = 0.0  # when that began


class Link(Struct, frozen=True):
    """What ties a shard to its host. All but the first two are descriptors."""

    number: int
    epoch: int
    calls: int  # brings the next two, and then the connections for this shard
    feed: int = -1  # see `MapFeed`
    hosts: int = -1  # see `AddressBook`


class HostConfig(Struct):
    folder: str
    scenario: Scenario
    options: RunOptions
    key: bytes
    machines: tuple[Machine, ...] = ()  # none: this machine alone, on ports that the system picks
    rank: int = 0
    join_timeout: float = 60.0  # wall seconds to wait for the other machines
    elapsed: float = 0.0  # wall seconds that the command has taken so far
    alone: bool = False  # it was given no machines, and its host has put in its own address
    rewinds: bool = False  # as in `Map`. Its host works that out
    link: Link | None = None  # for a shard that has a host
    resume_at: int | None = None  # the time of the checkpoint to go on from; 0 starts a used folder again
    past: Past = field(default_factory=Past)
    launched: bool = False  # so nobody may be reading what it prints
    is_new: bool = False  # its launcher has made a new folder, so the host's must be new too
    run_id: str = ""  # that its launcher's folder has
    launcher: str = ""  # that folder's `Place.token`
    key_file: bytes = b""  # the path of `--key`
    takes_options: bool = False  # from the other machines, since `--join` can be given none
    listen: tuple[str, int] | None = None  # `--listen`
    held: tuple[int, int] | None = None  # descriptors of its folder and of that one's lock, once it has them
    inherited_port: int | None = (
        None  # the descriptor of its listening socket, if it is a restart's successor
    )
    bequest: tuple[int, int] | None = (
        None  # of a successor's predecessor in the council, as `Member` gives it
    )

    @property
    def is_successor(self) -> bool:
        return self.inherited_port is not None

    def encode(self) -> bytes:
        """As one line. A path may have bytes that JSON cannot."""
        return json.encode(replace(self, folder=quote(os.fsencode(self.folder)))) + b"\n"

    @classmethod
    def decode(cls, line: bytes) -> "HostConfig":
        config = json.decode(line, type=cls)
        return replace(config, folder=os.fsdecode(unquote_to_bytes(config.folder)))

    def __post_init__(self) -> None:
        """A node's process may run ahead of its neighbour's only by their link's delay, so none may be 0."""
        for link in map(at_its_best, self.scenario.links):
            if not link.delay_ab_ms or not link.delay_ba_ms:
                a, b = (self.scenario.nodes[node].name for node in (link.a, link.b))
                raise BadInput(
                    f"the link between {a!r} and {b!r} has a delay of 0, and real processes need time for a "
                    "message; give it a delay, or use `swapchain sim`"
                )

    def name(self, ranks: Iterable[int], joined_by: str = "and") -> str:
        known = dict(enumerate(self.machines))  # to a shard, those from before its start
        names = (f"machine {rank}, {known.get(rank, 'which has joined')}," for rank in ranks)
        return f" {joined_by} ".join(names).rstrip(",")


class Starting(Struct, tag=True):
    """The host has its config. From now on it names any machine that does not show up."""


class Listening(Struct, tag=True):
    """The folder is ready, and the host answers requests."""


class Running(Struct, tag=True):
    """The nodes are up and the clock runs."""

    run_id: str
    warnings: list[str] = []  # of what may have been lost since the folder's last use
    seals: tuple[Seal, ...] = ()  # that it runs


class Move(Struct):
    """Once there is a checkpoint from this time on, the machines' shares should change by these factors."""

    time: int
    factors: dict[int, float]
    crowded: bool = False  # something else takes the slowest machine's cores


class Beat(Struct, tag=True):
    """A shard sends these to its host."""

    reached: int
    past: Past
    move: Move | None


class Finished(Struct, tag=True):
    summary: Raw
    shown_by: int = 0  # the rank whose command prints it
    earlier: bool = False  # the run was over before this command


class Failed(Struct, tag=True):
    message: str
    bad_input: bool
    lost: bool = False  # another machine of the generation is
    drained: bool = False  # so its host has only ended as it should


class Drained(RunFailed):
    """The host has ended, since its machine has handed over all that it had."""


HostEvent = Starting | Listening | Running | Beat | Finished | Failed
