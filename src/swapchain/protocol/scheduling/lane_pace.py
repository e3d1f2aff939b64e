"""How fast a lane may book chains. Its requests earn at their priorities, and pay its route's tolls for each pair.

A request that cannot earn its pairs by its deadline is *hurried*. Admission has seen to it that it is paid for.
"""

from math import exp, inf, sqrt
from typing import Final

from swapchain.protocol.identities import stamp_of
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.routing.tolls import BID_MEMORY
from swapchain.protocol.scheduling.job import Job
from swapchain.protocol.scheduling.route import Route

_HASTE: Final = 2.0  # a hurried request gets so many times the rate that it needs


def crowded_gap(crowding: int, chains: int, most: float = inf) -> int:
    """Between bookings, so that only a sixteenth of a lane's chains wait in calendars that no toll yet keeps short."""
    return int(crowding / max(min(chains / 16, most), 2.0))


class LanePace:
    def __init__(self) -> None:
        self.toll = 0.0  # of its route's relays together
        self.own_price = 0.0  # of a pair, by how long the ledger's requests wait for each other
        self.booked_at = 0  # its latest new pair
        self._heard = -NEVER
        self._checked = -NEVER
        self._paid_at = 0  # for the pairs that it has booked
        self._used = 0.0  # the time for which its chains would fill a route. It fades
        self._used_at = 0
        # Of its open requests:
        self._requests = 0
        self._priorities = 0.0
        self._hurried = 0.0  # pairs a microsecond
        # Since it last had none:
        self._since = 0
        self._filled_for = 0.0
        self._last_deadline = 0
        self._heaviest = 0.0  # priority
        self.is_uneven = False  # priorities have differed

    def open(self, job: Job) -> None:
        if not self._requests:
            self._since, self._filled_for, self._last_deadline = stamp_of(job.id), 0.0, job.deadline
        self.is_uneven = self._requests > 0 and (self.is_uneven or job.priority != self._heaviest)
        self._heaviest = max(self._heaviest, job.priority) if self._requests else job.priority
        self._requests += 1
        self._priorities += job.priority
        self._last_deadline = max(self._last_deadline, job.deadline)

    def close(self, job: Job) -> None:
        self._requests -= 1
        self._priorities = self._priorities - job.priority if self._requests else 0.0
        self._hurried = self._hurried - job.pace if self._requests else 0.0

    def weigh(self, now: int, job: Job, route: Route) -> None:
        """A hurried request passes the heaviest in its lane only if some there have far more time."""
        left, owed = job.deadline - now, job.pairs - job.delivered
        rate, price = owed / route.spare(left), max(self.toll * route.least_gap, self.own_price)
        pace = _HASTE * rate if rate * price > job.priority and owed * route.least_gap <= left else 0.0
        self._hurried += pace - job.pace
        job.pace = pace
        most = inf if self._last_deadline - now > 2 * left else self._heaviest
        job.weight = max(min(pace * price, most), job.priority)

    def paid_until(self, route: Route, clients: float) -> int:
        """When it will have earned its next pair, with so many `clients` for each open request."""
        earned = self._priorities * clients / (self.toll * route.least_gap + 1e-9)
        return self._paid_at + int(1 / max(earned + self._hurried, 1e-15))

    def on_booked(self, now: int, route: Route, clients: float) -> None:
        """It may make up for a chain's time that it has lost in the site's queue."""
        self._filled_for += route.least_gap
        paid = min(self.paid_until(route, clients), now) if self.toll else now
        self.booked_at, self._paid_at = now, max(paid, now - route.lead - route.takes)

    def bid(self, now: int, route: Route, chance: float, kept_out: float, base_timeout: int) -> float:
        """It books a chain. Returns the toll at which it would book as many as it lately has.

        Of a route's relays, about the square root charge one.
        """
        memory = BID_MEMORY * base_timeout
        self._used = self._used * exp((self._used_at - now) / memory) if self._used else 0.0
        self._used, self._used_at = self._used + route.least_gap * chance + 1, now
        return (
            max(self._priorities + kept_out, 1e-9) * memory / self._used / sqrt(max(len(route.nodes) - 2, 1))
        )

    def hear(self, now: int, toll: float, trust: float) -> None:
        """A lane has several routes, so one booking's tolls do not have all its `trust`."""
        self.toll += trust * (toll - self.toll)
        if not toll and 8 * self.toll < self._priorities:
            self.toll = 0.0
        self._heard = now

    def takes_check(self, now: int, age: int) -> bool:
        """Whether to ask the route now, since no booking has told of its tolls for so long."""
        due = self.toll > 0 and now >= max(self._heard, self._checked) + age
        if due:
            self._checked = now
        return due

    def forget_toll_before(self, time: int) -> None:
        if self._heard < time:
            self.toll = 0.0

    def forget_own_toll(self, now: int) -> None:
        """Its requests are over. If they have had much of their route, they have caused its tolls themselves."""
        if 3 * self._filled_for > now - self._since:
            self.toll = 0.0
