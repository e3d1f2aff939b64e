"""What a policy may ask of its relay. `custom` checks the actions of a researcher's own."""

from collections.abc import Callable, Iterable
from operator import index
from typing import Final, SupportsIndex

from swapchain.policies.view import Segment, View


class Action:
    pass


class Swap(Action):
    def __init__(self, left: Segment, right: Segment) -> None:
        self.left: Final = left
        self.right: Final = right


class Purify(Action):
    """Spend one segment to improve another with the same far end. The kept one is out of view until that has worked."""

    def __init__(self, kept: Segment, spent: Segment) -> None:
        self.kept: Final = kept
        self.spent: Final = spent


class Discard(Action):
    """Drop a segment. Its other end hears of that, and its links try again."""

    def __init__(self, segment: Segment) -> None:
        self.segment: Final = segment


class Wait(Action):
    """Ask the policy again after so many microseconds, even if nothing has happened."""

    def __init__(self, time: float) -> None:
        self.time: Final = time


class Pause(Action):
    """Make no tries on this side until the policy is next asked."""

    def __init__(self, side: SupportsIndex) -> None:
        self.side: Final = index(side)


class Clear(Action):
    """So many of the next relays on this side discard every half that they hold."""

    def __init__(self, side: SupportsIndex, relays: SupportsIndex) -> None:
        self.side: Final = index(side)
        self.relays: Final = index(relays)


Policy = Callable[[View], Iterable[Action]]
