"""One route as the scheduler sees it, whether chains or circuits run on it."""

from math import exp
from typing import Final

from mypy_extensions import i64

from swapchain.planning.booking.calendar import MemoryDemand
from swapchain.planning.network import Network

_LEARNING: Final = 0.3  # one decline may be bad luck, so a route believes only this much of its hint


class Route:
    """A node that declines a booking names a start that would do; the route then books further ahead."""

    def __init__(self, network: Network, nodes: tuple[int, ...], demand: MemoryDemand, lead: i64) -> None:
        # Choosing among routes reads only the first seven, which lie together.
        self._backoff = 0.0
        self._noted: i64 = 0
        self._memory = 6.0 * network.base_timeout
        self.busy_until = 0.0
        self.usable_from: i64 = 0  # a node on it has restarted, and takes no booking that starts sooner
        self.lead = lead
        self.price = 0.0  # as waiting: its memory time for a pair as good as the first route gives
        self.takes: i64 = 0  # from the start until the first pair can have been held
        self.pair_time = 0.0  # that one pair takes in a quiet network
        self.least_gap = 0.0  # between pairs, however many are wanted
        self.pair_cost = 0.0  # memory time of one pair; each node's counts as a share of all its memories

        self.takes_turns = False  # A relay on it has room for only one of its circuits at a time.
        self.demand = demand  # of one booking, at this end
        self.nodes: Final = nodes

    def take_over_from(self, old: "Route") -> None:
        """Take over from an earlier plan of the same route."""
        self._backoff, self._noted = old._backoff, old._noted  # noqa: SLF001
        self.usable_from, self.busy_until = old.usable_from, old.busy_until

    def backoff(self, now: i64) -> i64:
        """How much further ahead than the soonest possible a booking should start, to judge by recent declines."""
        if not self._backoff:
            return 0
        return i64(self._backoff * exp(float(self._noted - now) / self._memory))

    def forget_crowding(self) -> None:
        """The bookings that caused the declines are gone."""
        self._backoff = 0.0

    def wait(self, now: i64) -> i64:
        """The crowding, and the time that the route's relays still need for its own bookings."""
        return self.backoff(now) + max(i64(self.busy_until) - now, 0)

    def delay(self, now: i64) -> float:
        """What choosing this route costs, as waiting."""
        return float(max(self.wait(now), self.usable_from - self.lead - now)) + self.price

    def on_booked(self, now: i64, chains: i64) -> None:
        """So many bookings have been sent or, if the number is negative, declined."""

    def on_declined(self, now: i64, wanted: i64) -> None:
        """A booking would have been taken with this much crowding."""
        known = self.backoff(now)
        self._backoff, self._noted = float(known) + _LEARNING * float(max(wanted - known, 0)), now
