"""The protocol's only ways out. An engine supplies the `World`, and a site's `Applications`.

All times are readings of the node's own clock, in microseconds.
"""

from typing import Final

from mypy_extensions import i64, mypyc_attr

from swapchain.formats.entries import Entry, Request
from swapchain.protocol.job import Job
from swapchain.protocol.messages import Event, Message
from swapchain.protocol.packed import Packed

NEVER: Final = 1 << 61

# By peer and stream: its length, and the place and boot time of each `Era`.
Outlines = dict[tuple[int, int], tuple[int, dict[int, int]]]


class Alarm(Event):
    """Something with a next deadline. Only the `World` sets its fields, and has it fall due."""

    def __init__(self) -> None:
        self.due: i64 = NEVER
        self.slot: i64 = -1

    def fall_due(self, now: int) -> None:
        self.due = NEVER
        self.ring(now)

    def ring(self, now: int) -> None:
        raise NotImplementedError


class Port:
    """This node's end of a link."""

    def __init__(self, neighbour: int) -> None:
        self.neighbour: Final[i64] = neighbour
        self.down = False  # as far as the protocol can tell

    def send(self, message: Message) -> None:
        raise NotImplementedError


class World:
    def clock(self) -> int:
        raise NotImplementedError

    def port(self, neighbour: int) -> Port:
        raise NotImplementedError

    def cancel(self, alarm: Alarm) -> None:
        raise NotImplementedError

    def wake(self, alarm: Alarm, at: i64) -> None:
        """Ring the alarm at that time or, after a pause, later. This replaces its earlier deadline."""
        raise NotImplementedError

    def write(self, frames: bytes) -> None:
        """Start a durable write of an encoded list of `Frame`.

        The engine calls `Endpoint.stored` when it is done, and until then gets no other.
        """
        raise NotImplementedError

    def outlines(self) -> Outlines:
        """What the disk holds. A stream that is left out is empty."""
        raise NotImplementedError

    def read(self, peer: int, stream: int, first: int, end: int) -> list[Entry]:
        """The entries of one stream from `first` until before `end`, which must all be durable."""
        raise NotImplementedError

    def wake_by(self, alarm: Alarm, at: int) -> None:
        """Bring an alarm forward, but never put it back."""
        if at < alarm.due:
            self.wake(alarm, at)


@mypyc_attr(acyclic=True)
class Pair:
    """An open `keep` pair, as an application sees it. It can be used from `opens` until before `closes`."""

    def __init__(
        self, chain: int, peer: int, job: Job, grade: int, opens: int, closes: int, correction: int,
        fidelity: float, memory: int,
    ) -> None:  # fmt: skip
        self.chain = chain
        self.peer = peer
        self.job = job
        self.grade = grade
        self.opens = opens
        self.closes = closes
        self.correction = correction
        self.fidelity = fidelity
        self.memory = memory


class Applications:
    """What a site is told, of its own requests and of those made to it. A call may submit or use in turn."""

    def refused(self, now: int, peer: int, request: Request, reason: int, retry: int, note: str) -> None:
        """`retry` is how long to wait before asking again, or 0 for never."""
        raise NotImplementedError

    def accepted(self, now: int, job: Job) -> None:
        raise NotImplementedError

    def opened(self, now: int, pair: Pair) -> None:
        raise NotImplementedError

    def delivered(self, now: int, job: Job, pair: Packed, position: int) -> None:
        raise NotImplementedError

    def voided(self, now: int, peer: int, request: int, chain: int) -> None:
        raise NotImplementedError

    def ended(self, now: int, job: Job) -> None:
        raise NotImplementedError

    def caught_up(self, now: int, peer: int) -> None:
        """After a restart: this ledger is reconciled. What it holds so far is not told again."""
        raise NotImplementedError
