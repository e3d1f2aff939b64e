"""What follows from one route, its tries and its schedule: when the pair opens, what it costs, whether it fits."""

from typing import Final

from swapchain.formats.entries import CONFIRMED, MEASURED
from swapchain.noise import RouteNoise, fidelity_of, werner_of
from swapchain.planning.network import WRITE_GAP, Network
from swapchain.planning.orders import Schedule
from swapchain.planning.tries import Hop
from swapchain.planning.worth import utility

_TURN: Final = 3  # round trips that a failed chain costs its client: the booking, a decline, and the abort
_LAST_TURN: Final = 64  # times that, where the deadline leaves no time for another chain


class Requirements:
    """What a chain must give. `messages` are the delays of the quickest one from node 0 and to it."""

    def __init__(
        self, grade: int, hold: int, messages: tuple[int, int], slack: int = 0, min_fidelity: float = 0.0,
        within: int = 0, message_hops: tuple[int, int] = (0, 0),
    ) -> None:  # fmt: skip
        self.grade = grade
        self.hold = 0 if grade == MEASURED else hold
        self.messages = messages
        self.message_hops = message_hops
        self.confirms = messages if grade == CONFIRMED else (0, 0)
        self.within = within  # if not 0, the time from the request's submission until its deadline
        self.slack = slack  # of a memory's lifetime, to be left unused
        self.min_fidelity = min_fidelity  # a pair's must be above it
        self.min_werner = werner_of(min_fidelity) + 1e-9  # and by more than a rounding error

    def with_fidelity(self, least: float) -> "Requirements":
        return Requirements(
            self.grade, self.hold, self.messages, self.slack, least, self.within, self.message_hops
        )

    def margin(self, network: Network) -> int:
        """For a host that runs late. A plan for a close deadline does without, where it does without slack."""
        return self.slack if self.within else network.margin


class Timing:
    """Times count from the first load. They are the latest: those of a chain that needs its last tries."""

    def __init__(
        self,
        network: Network,
        requirements: Requirements,
        noise: RouteNoise,
        hops: list[Hop],
        schedule: Schedule,
    ) -> None:
        self.requirements = requirements
        self.noise = noise
        self.hops = hops
        self.schedule = schedule
        loads, swaps = _on_ticks(hops, schedule) if network.attempt else schedule
        origin = min(loads)
        if network.few_emitters:
            loads, swaps = _in_turn(network, hops, Schedule(loads, swaps))
            origin -= network.on_tick(origin - min(loads))
        self.loads = [load - origin for load in loads]
        self.ready = [0] * (len(hops) + 1) if swaps is None else [0, *[at - origin for at in swaps], 0]
        for i, hop in enumerate(hops):
            self.ready[i] = max(self.ready[i], self.loads[i] + hop.left) + (hop.swap_time if i else 0)
            self.ready[i + 1] = max(self.ready[i + 1], self.loads[i] + hop.right)
        if requirements.grade != MEASURED:  # an end's lease rides the herald of its last round
            self.ready[0] = self.loads[0] + hops[0].retrying
            self.ready[-1] = self.loads[-1] + hops[-1].retrying
        # `commits` says when each end has the commit.
        self.commit_points, (first, second) = _commit(hops, self.ready, requirements.confirms)
        tried = hops[0].retrying + hops[0].span.try_time  # on a lone link, a lease can come before that
        self.commits = first, second = max(first, tried), max(second, tried)
        if requirements.grade == CONFIRMED:
            first, second = (
                max(first, second + requirements.confirms[1]),
                max(second, first + requirements.confirms[0]),
            )
        self.ends_open = first + 2 * network.clock_error, second + 2 * network.clock_error
        self.opens = max(self.ends_open)  # at both

        self.chance = 1.0
        self.cost = 0.0  # memory time of one chain; each node's counts as a share of all its memories
        self.spares: list[int] = []  # for each link, how much longer than needed both its halves last
        self.slack, self.needed = 1 << 60, 0  # the least of those, and how long that half must last
        # The most that all halves are stored, weighed and added up. See `stays.planned_storage` for a relay's share.
        stored = 0.0 if requirements.grade == MEASURED else 2.0 * network.clock_error
        # An end that keeps its half does so until the hold is over, and allows for the clocks.
        keeps, last = requirements.grade != MEASURED, len(hops) - 1
        held, guard = self.opens + requirements.hold, 4 * network.clock_error
        weight, retried, round_trip, tries_cost, tries_burden = noise.weights[0], 0, 0, 0.0, 0.0
        for i, hop in enumerate(hops):
            span, load, first_end, last_end = hop.span, self.loads[i], keeps and i == 0, keeps and i == last
            left = (held if first_end else self.ready[i]) - load
            right = (held if last_end else self.ready[i + 1]) - load
            overlap = min(retried, hop.retrying) if swaps is None else 0
            near_weight, weight, retried = weight, noise.weights[i + 1], hop.retrying
            stored += (left - overlap) * near_weight + right * weight
            self.chance *= hop.chance * (span.near_swap if i else 1.0)
            self.cost += hop.cost + (left - hop.left) * span.near_price
            self.cost += (right - hop.right) * span.far_price
            near, far = 1 + left + (guard if first_end else 0), 1 + right + (guard if last_end else 0)
            spare = min(span.near_lifetime - near, span.far_lifetime - far)
            self.spares.append(spare)
            if spare < self.slack:
                self.slack, self.needed = spare, near if spare == span.near_lifetime - near else far
            round_trip += hop.forward + hop.backward
            tries_cost, tries_burden = tries_cost + hop.cost, tries_burden + hop.burden
        if keeps:  # an application that uses its half at once frees the memory sooner
            self.cost -= (self.opens - self.ends_open[0]) * hops[0].span.near_price
            self.cost -= (self.opens - self.ends_open[1]) * hops[-1].span.far_price
        if requirements.within:  # the deadline limits every link's rounds, as a fade would
            spare = requirements.within - 1 - self.soonest(network) + requirements.slack
            self.spares, self.slack = [min(each, spare) for each in self.spares], min(self.slack, spare)
        self.decay = noise.decay(stored)
        werner = noise.state.werner() * self.decay
        self.fidelity = fidelity_of(werner)  # the lowest, at the end of the hold
        self.utility = utility(network, (hops[0].span.near, hops[-1].span.far), noise, werner)
        self.spare_storage = noise.most_stored(requirements.min_werner) - stored
        self.clean = self.spare_storage > 0
        self.fits = self.slack >= requirements.slack and self.clean
        # A chain also takes up a client's time, which counts as much as one of its end's memories would.
        turn = _TURN * round_trip / network.memories[hops[0].span.near]
        turn *= _LAST_TURN if requirements.within else 1
        self.overhead = self.cost - tries_cost + turn  # all but the tries
        self.burden = self.overhead + tries_burden
        self.price = self.burden / max(self.chance * self.utility, 1e-300)  # what the planner minimises

    def lead(self, network: Network) -> int:
        """A booking must leave this long before the start."""
        lead, arrival, margin = 0, 0, self.requirements.margin(network)
        for i, hop in enumerate(self.hops):
            arrival += hop.forward
            lead = max(lead, arrival + 2 * network.clock_error + margin - self.loads[i])
            if network.few_emitters:
                notice = network.emitter_notice(hop.span.far) + 2 * network.clock_error + margin
                lead = max(lead, arrival + notice - min(self.loads[i : i + 2]))
        lead = max(lead, network.emitter_notice(self.hops[0].span.near) - self.loads[0])
        # A request often travels with its first booking, and an end leases or confirms only once it is on its disk.
        needed = self.commits if self.requirements.grade == CONFIRMED else (self.ready[0], self.ready[-1])
        first, last = network.disks[self.hops[0].span.near], network.disks[self.hops[-1].span.far]
        lead = max(lead, arrival + (WRITE_GAP + 1) * last - needed[1])
        return max(lead, (WRITE_GAP + 1) * first - needed[0])

    def soonest(self, network: Network) -> int:
        """A request must have more time than this from its submission until its deadline."""
        last_moments = network.last_moments(self.requirements.margin(network))
        return self.lead(network) + self.opens + self.requirements.hold + last_moments

    def cost_per_utility(self) -> float:
        """What routes are ranked by."""
        return self.cost / max(self.chance, 1e-12) / self.utility

    def beats(self, other: "Timing") -> bool:
        """Of two that fit, the cheaper for its utility wins. Of two that do not, the one that comes nearer."""
        if self.fits or other.fits:
            return self.fits and (not other.fits or self.price < other.price * (1 - 1e-9))
        if min(self.slack, other.slack) >= self.requirements.slack:
            return self.fidelity > other.fidelity
        return self.slack > other.slack


def _on_ticks(hops: list[Hop], schedule: Schedule) -> Schedule:
    """Each load moves to the nearest tick. The swaps all wait for the load that moves furthest on."""
    origin = min(schedule.loads)
    loads = [
        origin + hop.span.on_tick(schedule.loads[i] - origin - hop.attempt // 2) for i, hop in enumerate(hops)
    ]
    later = max([loads[i] - load for i, load in enumerate(schedule.loads)])
    return Schedule(loads, None if schedule.swaps is None else [at + later for at in schedule.swaps])


def _in_turn(network: Network, hops: list[Hop], schedule: Schedule) -> Schedule:
    """At a relay with one emitter, a link's rounds move to before or after the other's, whichever is nearer."""
    loads = schedule.loads.copy()
    for i in range(1, len(hops)):
        last, hop = hops[i - 1], hops[i]
        after = loads[i - 1] + last.retrying + last.span.emitter_time() - loads[i]
        before = loads[i] + hop.retrying + hop.span.emitter_time() - loads[i - 1]
        if network.emitters[hop.span.near] == 1 and after > 0 and before > 0:
            loads[i] += hop.span.on_tick(after) if after <= before else -hop.span.on_tick(before)
    later = max([loads[i] - load for i, load in enumerate(schedule.loads)])
    return Schedule(loads, None if schedule.swaps is None else [at + later for at in schedule.swaps])


def _commit(
    hops: list[Hop], ready: list[int], confirms: tuple[int, int]
) -> tuple[tuple[int, int], tuple[int, int]]:
    """The commit points that let the pair open soonest, and when each end then has the commit. A relay wins a tie.

    The earlier end counts too, since it frees its memory and reports sooner.
    """
    last = len(hops)
    outward, homeward = ready.copy(), ready.copy()  # when each lease could leave each node
    to_first, to_last = [0] * (last + 1), [0] * (last + 1)
    for i in range(last):
        outward[i + 1] = max(outward[i + 1], outward[i] + hops[i].forward)
        to_first[i + 1] = to_first[i] + hops[i].backward
        j = last - 1 - i
        homeward[j] = max(homeward[j], homeward[j + 1] + hops[j].backward)
        to_last[j] = to_last[j + 1] + hops[j].forward
    commit_points, commits, soonest = (0, 1), (0, 0), 1 << 61
    for apart in range(2):
        for left in range(1 - apart, last):
            right = left + apart
            at_first = max(outward[left], homeward[left]) + to_first[left]
            at_last = max(outward[right], homeward[right]) + to_last[right]
            time = 2 * max(at_first + confirms[0], at_last + confirms[1]) + at_first + at_last
            if time < soonest:
                commit_points, commits, soonest = (left, right), (at_first, at_last), time
    return commit_points, commits
