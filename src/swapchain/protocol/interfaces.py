"""What the protocol needs of an engine: a clock, timers, links and a disk.

All times are readings of the node's own clock, in microseconds.
"""

from typing import Final

from mypy_extensions import i64

from swapchain.formats.entries import Entry, Summary
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.messages import Event, LinkMessage

NEVER: Final = 1 << 61

# One instant at a node has its ordinary timers first, then its messages, and then these stages of late timers.
CLAIMING: Final = 0  # a switch sees all the heralds of the instant together
TRYING: Final = 1  # a link tries with every memory that the instant has freed

# By peer and stream: its length, and the place and boot time of each `Epoch`.
Outlines = dict[tuple[int, int], tuple[int, dict[int, int]]]


class Timer(Event):
    """Something with a next deadline. Only the `Runtime` sets its fields, and fires it."""

    def __init__(self) -> None:
        self.due: i64 = NEVER
        self.slot: i64 = -1

    def fall_due(self, now: i64) -> None:
        self.due = NEVER
        self.on_timer(now)

    def on_timer(self, now: i64) -> None:
        raise NotImplementedError


class LinkPort:
    """This node's end of a link."""

    def __init__(self, neighbour: i64) -> None:
        self.neighbour: Final[i64] = neighbour
        self.down = False  # as far as the protocol can tell
        # What a message from the neighbour should take, by the two nodes' clocks.
        self.quickest: i64 = 0
        self.slowest: i64 = 0
        self.repeated_at: i64 = -NEVER  # when a repeat last stood in for a message, and so came late

    def send(self, message: LinkMessage, decisive: bool = False) -> None:
        """A message is `decisive` if its loss alone would leave a pair open at one end only."""
        raise NotImplementedError


class Runtime:
    def clock(self) -> i64:
        raise NotImplementedError

    def ports(self) -> IdentityMap[LinkPort]:
        """By neighbour. It is the engine's own table, so that sending finds in the cache what receiving has read."""
        raise NotImplementedError

    def cancel(self, timer: Timer) -> None:
        raise NotImplementedError

    def set_timer(self, timer: Timer, at: i64) -> None:
        """Fire the timer at that time or, after a pause, later. This replaces its earlier deadline."""
        raise NotImplementedError

    def set_late_timer(self, timer: Timer, at: i64, stage: i64) -> None:
        """As `set_timer`, but the timer fires after the messages that arrive at that time."""
        raise NotImplementedError

    def soonest_try(self) -> i64:
        """The first time at which a try may start, which is usually now.

        A delay of 0 acts as a very short one. So a message that was sent at this instant comes after its ticks.
        """
        raise NotImplementedError

    def write(self, frames: bytes) -> None:
        """Start a durable write of an encoded list of `Frame`.

        The engine calls `Endpoint.stored` when it is done, and until then gets no other.
        """
        raise NotImplementedError

    def disk_refusal(self) -> int:
        """The reason to give for a refusal while the disk takes no writes, or 0."""
        return 0

    def outlines(self) -> Outlines:
        """What the disk holds. A stream that is left out is empty."""
        raise NotImplementedError

    def summary(self, peer: int) -> Summary | None:
        """The latest that was written of that ledger."""
        raise NotImplementedError

    def read(self, peer: int, stream: int, first: int, end: int) -> list[Entry]:
        """The entries of one stream from `first` until before `end`, which must all be durable."""
        raise NotImplementedError

    def set_timer_by(self, timer: Timer, at: i64) -> None:
        """Bring a timer forward, but never put it back."""
        if at < timer.due:
            self.set_timer(timer, at)
