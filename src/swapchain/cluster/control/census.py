"""What the shards know of each other beyond the map. It decides nothing: the map says which shards count.

Each sends its *heartbeats* to the leader's host, which answers all with a *census*. That has only the least and the
most of what they say, so a shard's traffic does not grow with the cluster.
"""

from collections.abc import Iterable
from typing import Final, Literal, NamedTuple, get_args

from msgspec import Struct

from swapchain.protocol.interfaces import NEVER

Phase = Literal["gathering", "starting", "ready", "running", "draining", "auditing"]
PHASES: Final = get_args(Phase)
STARTING: Final = ("gathering", "starting", "ready")

HELD_UP, COMING = 1, 2  # a shard whose nodes have not started


class Stand(Struct, array_like=True, frozen=True):
    """How far a shard has got with the drain: see `shard.ending`."""

    at: int = 0  # the run ends no earlier
    arrived: bool = False  # its nodes wait just before that time, and it sees no reason to go on
    settled: bool = False  # its clients are, or once they are `answered` its nodes
    answered: int | None = None  # see `DrainCounts`
    last_change: int = 0  # see `Drain`

    def progress(self) -> tuple[int, bool, bool]:
        return self.at, self.answered is not None, self.arrived


class Tally(NamedTuple):
    """Wall seconds since a shard's nodes began to run."""

    all: float = 0.0
    working: float = 0.0  # for which its mean core has had work
    given: float = 0.0  # and for which it has run nodes


class ShardState(Struct, array_like=True):
    """What a shard has to tell the others."""

    phase: Phase = "gathering"
    closing: bool = False  # `down` has been asked for
    interrupted: bool = False
    stand: Stand = Stand()
    faults: int = 0  # how many live faults and heals it began with
    usual_speed: float = 0.0  # before any real fault; 0 until it is known
    origin: int = 0  # the time that it went on from
    hurry_to: int = 0  # its clients wait until all have got there
    held_up: bool = False  # it cannot start until it hears from some machine
    busy: Tally = Tally()
    crowded: bool = False  # its time waits until the audit has made room: see `shard.audit_wait`
    in_round: bool = False  # it leads a round of the audit, and the last one did not fail
    room_warning: str = ""  # for the user, if its disk is too small for the run


class Least(NamedTuple):
    """Each default is what no shard would have to say."""

    phase: int = len(PHASES)  # its place among those
    reached: int = NEVER  # a live shard stamps no use earlier
    stand: tuple[int, bool, bool] = NEVER, True, True  # its `progress`
    settled: bool = True
    pace: tuple[int, float, int] = NEVER, 0.0, -1  # see `same_pace`


class Most(NamedTuple):
    """Those without a comment are as in `ShardState` and `Stand`."""

    auditing: bool = False
    interrupted: bool = False  # and auditing
    closing: bool = False
    joining: int = 0  # `HELD_UP` or `COMING`
    faults: int = 0
    usual_speed: float = 0.0
    unused: int = 0  # a shard that starts must not go on from an earlier time
    acted: int = 0  # see `Timekeeper.acted`
    origin: int = 0  # these two only while it is running
    hurry_to: int = 0
    at: int = 0
    answered: int = -1
    last_change: int = 0
    crowded: bool = False
    in_round: bool = False


class Extremes(NamedTuple):
    least: Least = Least()
    most: Most = Most()


def extremes_of(parts: Iterable[Extremes]) -> Extremes:
    leasts, mosts = zip(Extremes(), *parts, strict=True)
    return Extremes(Least(*map(min, zip(*leasts, strict=True))), Most(*map(max, zip(*mosts, strict=True))))


def unheard(is_live: bool) -> Extremes:
    """What must be assumed of a shard that has sent nothing."""
    return Extremes(Least(0, 0 if is_live else NEVER, (0, False, False), False))


class Heartbeat(Struct, tag=True):
    """To a host, which from then on sends a `Census` several times a second."""

    number: int
    epoch: int
    group: int  # see `same_pace`
    sent: int  # in its `uptime`
    urgent: bool
    says: Extremes
    busy: Tally


class Census(Struct, array_like=True):
    """Of the shards that are not away, with the receiver among them."""

    echo: int = 0  # the last `sent` of the receiver's that it counts
    all: Extremes = Extremes()
    group: Extremes = Extremes()  # of the receiver's
    silent: dict[int, float] = {}  # by number, the wall seconds for which some have not been heard
    busy: dict[int, Tally] = {}  # for the first shard alone
