"""How hard two sites push their circuits, by what has become of the last ones.

At first circuits book nothing, and share each node with whatever else runs there. If they have their route to
themselves, they grow longer. If they give far less than they should, the route is *crowded*: they then book the
memories that they need, and pause after their pairs. journal/booking-circuits-in-a-crowd.md has the measurements.
"""

from math import sqrt
from typing import Final

from swapchain.planning.circuits.plan import CircuitPlan, is_prescribed
from swapchain.planning.network import Network

_BOLDER: Final = 4  # the factor by which boldness grows
_BOLDEST: Final = 1 << 14  # with which even one pair gets the longest circuit
_STUDY_BOLDNESS: Final = 64  # at the start, where the scenario prescribes circuits
_ALONE: Final = 0.7  # of its planned pairs, which a circuit should give that has its route to itself
_CROWDED: Final = 0.1  # of those that a booking would give, below which its route is crowded
# The same where the site has chains too. Those book first, so a circuit that books nothing gets only what they leave.
_CROWDED_BY_CHAINS: Final = 0.5
_IDLE: Final = 0.1  # of its length. A circuit that has no pair to make for longer needs no further route
_SURE: Final = 4.0  # pairs that must have been due for that
# Pooled circuits that share a link well each give few pairs, and would lose by booking. So a pooled route is crowded
# only if so many pairs were due and none came at all.
_SURE_IF_POOLED: Final = 64.0
_LASTING: Final = 0.85  # of one circuit's weight, which the next has at least
_CALM: Final = 3  # circuits that must start on time before the route is no longer crowded
_PACING: Final = 0.2  # the pause after a pair, over its surcharge times its link pairs
_FUTILE: Final = 200  # pairs that were due, after which circuits that never gave one rest
LONG_WAIT: Final = 64  # base timeouts without a pair
REST: Final = 8  # circuits that fail a site are given up for so many times as long as they cost it


class CircuitPace:
    def __init__(self, network: Network, alone: bool) -> None:
        self.alone = alone  # the site has no other peer, and no circuit has been held up
        self.boldness = _STUDY_BOLDNESS if is_prescribed(network) else 1  # times the pairs that wait
        # It grows like the boldness, but under `greedy` too. Above 1, circuits may run on several routes at once.
        self.room = self.boldness
        self.held_up = 0  # circuits since the last look for a cheaper route
        self.filled = 0  # and those that had their routes to themselves, and were always wanted
        self.owes = 0.0  # a pause for the pairs since its last booking, if it has a weight of 1
        self.paid_from = 0  # when it last booked
        self.weight = 0.0  # its requests' priorities. It falls slowly, since a client may be between two
        self.rests_until = 0
        self.beside_chains = False  # at this site, when the last circuit was queued
        self._network: Final = network
        self._has_given = False  # any pair, ever
        self._futile_pairs = 0.0
        self._futile_time = 0
        self._crowded = 0
        self._due = 0.0  # from the circuits that have given too few
        self._got = 0

    def books(self) -> bool:
        return self._crowded > 0 and not self._network.greedy

    def may_be_crowded(self) -> bool:
        """The site has other peers or has been held up, and its last circuit did not have the route to itself."""
        return not self.alone and self.boldness == 1

    def on_pair(self, burden: float) -> None:
        """`burden` is what crowded nodes charge for it, times its link pairs. So dear pairs come far more seldom."""
        self._has_given, self.rests_until = True, 0
        if self.books():
            self.owes += _PACING * burden

    def on_queued(self, now: int, weight: float) -> None:
        self.weight = max(weight, _LASTING * self.weight)
        self.owes, self.paid_from = 0.0, now

    def on_time(self) -> None:
        self._crowded = max(self._crowded - 1, 0)

    def on_pooled_pairs(self) -> None:
        """Its links have memories. To book would only keep the other circuits that share them from running at once."""
        self._crowded, self._due, self._got = 0, 0.0, 0

    def on_held_up(self) -> None:
        self._crowded = _CALM
        self._step_back()

    def on_ended(
        self, plan: CircuitPlan, on_time: bool, came: int, booked_rate: float, idle: int = 0
    ) -> None:
        """A circuit has run for its whole length. Nothing holds up one that books nothing, so its yield must tell.

        `booked_rate` is what it would have given on the memories that it could book. It owes nothing for the time
        that it was `idle`, with no pair wanted.
        """
        network, busy = self._network, max(plan.table.length - idle, 0)
        due = plan.rate * busy
        # A study's circuits grow very long. One that may never give a pair must not hold its nodes for so long.
        grows = (came > 0 or self._has_given) if is_prescribed(network) else (not network.greedy or not came)
        telling = came > 0 or not is_prescribed(
            network
        )  # a lone pair's circuit runs to its end only without it
        fell_short = came < _ALONE * due - sqrt(due)
        if fell_short and plan.is_cut:  # the schedule may be why
            return
        if not plan.books and telling and fell_short:
            self._step_back()
        elif on_time and not self.books():
            self.boldness = min(self.boldness * _BOLDER, _BOLDEST) if grows else self.boldness
            self.room = min(self.room * _BOLDER, _BOLDEST) if grows or self.alone else self.room
            self.filled += int(self.room > 1 and idle < _IDLE * plan.table.length)
        pooled = plan.table.pooling is not None
        if not plan.books and not network.greedy:
            self._due, self._got = self._due + booked_rate * busy, self._got + came
            least = _CROWDED_BY_CHAINS if self.beside_chains else _CROWDED
            too_few = not self._got if pooled else self._got < least * self._due
            sure = self._due > (_SURE_IF_POOLED if pooled else _SURE)
            if too_few and sure:
                self.on_held_up()
            if not too_few or sure:
                self._due, self._got = 0.0, 0

    def on_barren(self, now: int, plan: CircuitPlan, ran: int) -> None:
        """A circuit has closed after so much time, and given no pair.

        A policy may allow none, and so may lost messages where circuits purify. No timetable takes over from those,
        so they rest. After a first pair they never do, which keeps a poor policy's rate true.
        """
        if self._has_given or not (plan.table.stages or self._network.scenario.protocol.policy):
            return
        self._futile_pairs += plan.least.rate * ran
        self._futile_time += ran
        if self._futile_pairs > _FUTILE and self._futile_time > LONG_WAIT * self._network.base_timeout:
            self.rests_until = now + REST * self._futile_time
            self._futile_pairs, self._futile_time = 0.0, 0

    def _step_back(self) -> None:
        self.boldness, self.room, self.alone = 1, 1, False
        self.held_up += 1
