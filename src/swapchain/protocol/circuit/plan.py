"""What a circuit's table asks of one node, unpacked once and used for every circuit with that table."""

from typing import Final, final

from mypy_extensions import i64

from swapchain.formats.entries import CONFIRMED, MEASURED
from swapchain.noise import PairState, swapped
from swapchain.planning.circuits.limits import Limits, storage_limit
from swapchain.planning.circuits.plan import circuit_emitter_stays, circuit_stays
from swapchain.planning.circuits.pooling import claims_to_swap
from swapchain.planning.circuits.table import CircuitTable
from swapchain.planning.emitters import turn_time
from swapchain.planning.network import Network
from swapchain.policies import nested
from swapchain.policies.actions import Policy
from swapchain.policies.loading import least_reach
from swapchain.protocol.circuit.losses import EndNoise
from swapchain.protocol.context import NodeContext
from swapchain.protocol.emitters import EmitterTerms
from swapchain.protocol.route_place import RoutePlace


@final
class SidePlan:
    """What the table asks of the node on the link to the place `far`."""

    def __init__(
        self, context: NodeContext, network: Network, table: CircuitTable, place: int, far: int
    ) -> None:
        link, neighbour = table.links[min(place, far)], table.nodes[far]
        self.far: Final[i64] = far
        self.port: Final = context.ports[neighbour]
        self.quantum_link: Final = context.pool.device.quantum_links[neighbour]
        self.period: i64 = link.period
        self.width: i64 = link.width
        self.start: i64 = link.start
        self.end: i64 = link.start + table.length
        self.memories: i64 = link.left if place < far else link.right
        rounds = table.rounds(place, far) if table.stages else []
        self.partners: Final = [partner for partner, _ in rounds]
        self.rotations: Final = [rotation for _, rotation in rounds]
        self.fewest: i64 = len(self.partners) + 1  # memories, with which it can make a segment
        span = network.spans[context.me][neighbour]
        # Where emitters limit a tick's tries, those that still await a herald at the next have given theirs back.
        by_emitters = network.within_emitters(span, link.width + 1) <= link.width
        self.most_loaded: i64 = 2 * link.width if by_emitters else link.width
        # How long after a load the node knows the result, at the soonest and at the latest.
        self.try_time: i64 = span.try_time
        self.herald: i64 = max(span.back + network.jitter + 2 * network.clock_error, span.try_time)
        self.instant: i64 = i64(
            span.back == 0
        )  # a herald with no delay comes just after the tick of its instant
        # A scheduled change of the delay is planned for, before the link's messages have shown it.
        timeline = network.schedule.timeline(context.me, neighbour)
        scheduled = timeline is not None and timeline.changes_delay
        self.least_patience: i64 = max(self.herald if scheduled else self.try_time, i64(1))
        self.emitter_terms: EmitterTerms | None = None
        if context.emitters is not None:
            turn = turn_time(network, table.nodes, [each.period for each in table.links])
            self.emitter_terms = EmitterTerms(
                min(place, far), link.period, span.emitter_time(), turn, table.weight
            )
        self.silence: i64 = network.base_timeout // 2  # without a herald, before the link is suspected
        self.retry: i64 = max(link.period // 2, network.margin // 2, 1)  # between two looks for a free memory
        onward: tuple[int, ...] = table.nodes[place:] if place < far else table.nodes[place::-1]
        self._onward: Final = onward
        self._link_states: Final = [each.state for each in network.along(onward)]
        self._network: Final = context.network  # The table's own may be a large copy, which must not be kept.
        self._states: Final[list[PairState]] = []

    def state(self, links: int) -> PairState:
        """Of a segment on this side, before any storage. Only a view or a purification needs one."""
        if not self._states:
            for at, link_state in enumerate(self._link_states):
                relay = [self._network.noise[self._onward[at]]] if at else []
                self._states.append(swapped([*self._states[-1:], link_state], relay))
        return self._states[links - 1]


@final
class RelayRule:
    """A relay's policy for the circuits of one plan."""

    def __init__(self, plan: "CircuitNodePlan", policy: Policy) -> None:
        self.policy: Final[Policy] = nested.policy if plan.doubles else policy
        least = least_reach(self.policy, plan.place, plan.reach)
        self.only_swaps: Final = least is not None
        # The policy is shown the segments that reach so far.
        self.low: Final[i64] = plan.place - 1 if least is None else least[0]
        self.high: Final[i64] = plan.place + 1 if least is None else least[1]


@final
class CircuitNodePlan(RoutePlace):
    """Node 0 is the sequencer. `sides` has the link towards it first."""

    # Declared here, the fields that a relay reads for each message lie together.
    hops: i64
    measured: bool
    cutoff: i64
    lifetime: i64
    swap_time: i64
    most_stored: i64
    longest_lease: i64
    notice: i64
    to_sequencer: i64
    to_follower: i64
    lending: i64
    drain: i64

    def __init__(self, context: NodeContext, table: CircuitTable) -> None:
        network, nodes = context.network.during(table.window).slowed(table.slowed), table.nodes
        place = nodes.index(context.me)
        limits, stays = Limits(network, table, place), circuit_stays(table, place)
        protocol, at_end = network.scenario.protocol, place in (0, len(nodes) - 1)
        # Then its results carry their exact losses, from which the ends take a pair's fidelity.
        purifies = bool(table.stages) or (bool(protocol.policy) and protocol.purify != "never")
        end_noise = EndNoise([network.noise[node] for node in nodes]) if purifies and at_end else None
        noise = limits.noise if end_noise is None else end_noise.route
        super().__init__(
            context, network, nodes, table.lead, stays, circuit_emitter_stays(network, table, place), noise
        )
        self.purifies: Final = purifies
        self.doubles: Final = bool(table.stages) and not protocol.policy  # whatever the scenario's order
        self.end_noise: Final = end_noise
        self.hops = len(nodes) - 1
        self.sides: Final = [
            SidePlan(context, network, table, place, far)
            for far in (place - 1, place + 1)
            if 0 <= far <= self.hops
        ]
        # Its memories must be ready before the first tick.
        self.first_load = min([side.start for side in self.sides]) - 1
        self.memories: i64 = table.memories(place)
        self.fewest: i64 = sum([side.fewest for side in self.sides])
        self.first_share: i64 = (
            table.fewest[place] if table.fewest else self.fewest
        )  # it takes no smaller one
        self.booked: i64 = table.booked[place]
        self.weight: float = table.weight
        self.reach: tuple[int, int] = table.reaches[place]
        self.cutoff = table.cutoff
        self.grade = table.grade
        self.measured = table.grade == MEASURED
        self.hold = limits.hold
        self.confirms: tuple[int, int] = table.confirms
        self.swap_time = limits.swap_time
        self.lifetime = limits.lifetime
        # By partner in the steps that it leads: a half that was loaded there so long ago is gone before a step comes.
        self.outlasted: Final[dict[int, int]] = {}
        for far in [] if self.last else self.sides[-1].partners:
            delay = sum([span.out for span in network.along(nodes[place : far + 1])])
            self.outlasted[far] = Limits(network, table, far).lifetime - delay + 2 * network.clock_error
        self.most_stored = (
            limits.most_stored if end_noise is None else storage_limit(self.noise, table.min_werner)
        )
        self.longest_lease = limits.longest_lease
        self.to_sequencer = limits.to_sequencer
        self.to_follower = limits.to_follower
        self.round_trip: i64 = limits.round_trip
        self.has_time: bool = limits.has_time
        self.notice = limits.notice
        # At an end: how long the other end's confirm takes.
        way_back = self.round_trip - self.crossing
        self.crossings: tuple[int, int] = network.crossing(nodes), network.crossing(nodes[::-1])
        self.confirm_delay: i64 = (
            table.confirms[0 if self.last else 1] if self.grade == CONFIRMED else way_back
        )
        self.length: i64 = table.length + max([link.start for link in table.links])
        self.pooling: Final = table.pooling
        self.switchable: Final[bool] = table.switchable and not at_end
        self.claims_to_swap: Final = table.pooling is not None and claims_to_swap(network, nodes)
        # How long after a swap the node has heard that one pair fewer is wanted, if the rest of the route was ready.
        self.settling: i64 = 2 * self.round_trip + 4 * network.clock_error + network.margin
        self.lending = table.lending
        # How long after the last tick the node still swaps or leases. An end waits for the last swap's result.
        self.drain = table.drain + (way_back + 2 * network.clock_error if len(self.sides) == 1 else 0)
        # How long after the last tick every lease is over. Until then, relays pass results on.
        self.horizon: i64 = table.drain + 2 * self.round_trip + self.hold + network.longest_tail
        self._rule: RelayRule | None = None

    def rule(self, policy: Policy) -> RelayRule:
        """`policy` is the node's, and so always the same."""
        if self._rule is None:
            self._rule = RelayRule(self, policy)
        return self._rule
