"""What the council's user gives it, and what the leader shows that user."""

from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Final, Generic, TypeVar

from msgspec import Struct

from swapchain.cluster.council.progress import Progress
from swapchain.formats.lineage import Lineage

S = TypeVar("S")  # the state
C = TypeVar("C")  # a change to it
R = TypeVar("R")  # what a host reports

NextVoters = Callable[[S, Sequence[int], Sequence[int], int, Callable[[int], tuple[float, ...]]], list[int]]

MOST_VOTERS: Final = 5
CLOCK_DRIFT: Final = 0.01  # the most by which one machine's clock runs faster than another's
_FEW_HOSTS: Final = 16


def crowd(hosts: int) -> float:
    """How many times less often each of so many hosts does what all of them ask of a few, so that those keep up."""
    return max(hosts / _FEW_HOSTS, 1.0)


@dataclass(frozen=True, slots=True)
class Timing:
    """Wall seconds. All hosts need the same `right_s`."""

    heartbeat_s: float = 0.1  # between the leader's messages to a voter
    report_s: float = 0.25  # between a host's reports
    election_s: float = 0.75  # of silence, after which voters give up on a leader, and it on them
    right_s: float = 1.5  # for which a right to serve lasts, from the sending of a report
    replace_s: float = 3.0  # of silence, after which a voter loses its seat


class Era(Struct, frozen=True):
    """A span of time in which the council has certainly forgotten nothing.

    A new one begins when most voters have restarted at once. Their folders may be old or empty, so what they decided
    may be gone, and a host that was cut off or frozen meanwhile cannot tell that it has missed anything.
    """

    term: tuple[int, int] = (0, 0)  # of its first leader
    voters: tuple[tuple[int, ...], ...] = ()  # who elected that leader: one set, or two during a change


NO_ERA: Final = Era()


@dataclass(frozen=True, slots=True)
class Heard(Generic[R]):
    life: int
    body: R
    at: float  # when it came, by the leader's clock
    earlier_at: float = float("-inf")  # every earlier life's right ends as if its last report had come then
    extra_s: float = 0.0  # by which the host's right may outlast `right_s`


@dataclass(frozen=True, slots=True)
class View(Generic[R]):
    """What a leader knows of the hosts just now."""

    rank: int  # its own
    history: int
    now: float
    since: float  # when it was elected
    reports: Mapping[int, Heard[R]]  # the latest that each rank has sent to this leader, however old
    timing: Timing
    life: int = 0  # its own
    stretch: int = 1  # the factor for every timeout
    extra_s: float = 0.0  # as in `Heard`, for the rights that earlier leaders gave
    era: Era = NO_ERA
    progress: Mapping[int, Progress] = field(default_factory=dict)  # by rank
    shared_stretch: int = 1  # as `stretch`, without the starved hosts that the council can do without

    @property
    def led_s(self) -> float:
        return self.now - self.since

    def silent_s(self, rank: int) -> float:
        """An earlier leader may have heard the host, so silence counts only from the election on."""
        heard = self.reports.get(rank)
        return self.now - (heard.at if heard else self.since)

    def silences(self, rank: int, within_s: float) -> list[float]:
        """For how long the host's reports were overdue, each time that they have been so lately."""
        return self.progress[rank].silences(self.now - within_s) if rank in self.progress else []

    def lapsed(self, rank: int, life: int | None = None) -> bool:
        """Whether the host has no right to serve. It then gets none before it has applied what is proposed now.

        If a later life has followed the given one, that may still have had a right for a while.
        A leader that has stalled is there again as soon as it asks, so its own life never counts as lapsed.
        """
        heard = self.reports.get(rank)
        followed = heard is not None and life not in (None, heard.life)
        if rank == self.rank and heard and heard.life == self.life and not followed:
            return False
        silent_s = self.now - heard.earlier_at if heard and followed else self.silent_s(rank)
        extra_s = 0 if followed else (heard or self).extra_s
        return silent_s - extra_s > self.timing.right_s * (1 + CLOCK_DRIFT)


@dataclass(frozen=True)
class Rules(Generic[S, C, R]):
    """The meaning of the log. Both functions are pure, and no state, change or report is ever altered in place.

    `decide` is called on the leader, and only while all that was proposed is applied. If that leader is lost, only
    the first few of its changes may take effect.
    """

    state_type: Any  # these three are for msgspec
    change_type: Any
    report_type: Any
    initial: S  # the same on every host
    apply: Callable[[S, C], S]
    decide: Callable[[S, View[R]], Sequence[C]]
    # The hosts that are expected back. Such a voter loses its seat only to another host.
    excused: Callable[[S], Container[int]] = lambda _: ()
    # The voters after their next change, as `cluster.choosing` gives them. By default the cheapest fill the seats.
    next_voters: NextVoters[S] = lambda _, voters, spares, leader, cost: [
        *voters,
        *sorted(spares, key=cost)[: MOST_VOTERS - len(voters)],
    ]
    gone: Callable[[S], Iterable[int]] = lambda _: ()  # the hosts that are no longer members
    lineage: Callable[[S], Lineage] = lambda state: (
        Lineage()
    )  # hosts whose lineages have parted ignore each other
