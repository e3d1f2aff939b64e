"""A relay node, which takes bookings and passes messages on. An endpoint does the same, and extends it."""

from typing import Final

from mypy_extensions import i64

from swapchain.formats import records
from swapchain.planning.booking.held_starts import HeldStarts
from swapchain.planning.circuits import table as circuit_table
from swapchain.planning.timetables import table as timetable
from swapchain.policies.actions import Policy
from swapchain.policies.loading import with_state
from swapchain.protocol.chain.relay import RelayRole
from swapchain.protocol.chain.role import ChainRole
from swapchain.protocol.circuit.plan import CircuitNodePlan
from swapchain.protocol.circuit.relay import CircuitRelay
from swapchain.protocol.circuit.role import CircuitRole
from swapchain.protocol.circuit.sharing import NodeSharing
from swapchain.protocol.circuit_messages import (
    BookCircuit,
    CircuitHerald,
    CircuitMessage,
    LinkClaim,
    PairsWanted,
    SegmentLost,
)
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identities import stamp_of
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.messages import (
    Abort,
    Book,
    BookRoute,
    Event,
    Herald,
    Lease,
    Ping,
    Routed,
    route_along,
)
from swapchain.protocol.node_plan import NodePlan
from swapchain.protocol.peer_messages import IdleCheck, encode_peer_message, idle_check_in
from swapchain.protocol.route_place import RoutePlace
from swapchain.protocol.routing.failover import report_link_down
from swapchain.protocol.routing.pricing import OwnPrice

# Base timeouts since their last use, at least. Restarts, detours and changing shares keep making new ones.
_PLANS_KEPT: Final = 32
_BUSY: Final = 0.125  # of a calendar's next base timeout
_PRUNE_BUDGET: Final = 256  # roles for each `prune`, on average: a lease may last thousands of base timeouts


class RelayNode:
    """The context is private to the protocol. An engine reads only the node's public attributes."""

    def __init__(self, context: NodeContext, policy: Policy) -> None:
        self._context: Final = context
        self.roles: Final = IdentityMap[ChainRole]()
        self.price: Final = OwnPrice(context)
        self._held: Final = HeldStarts(context.calendar)
        self._prune_at: i64 = 0
        self._has_slowed_link = False
        self._prune_size = 0  # new roles and passing time both pay for the next look at those that were kept
        self._node_plans = IdentityMap[RoutePlace]()
        self._older_plans = IdentityMap[RoutePlace]()
        self._plans_age_at = 0
        self.first_stamp: i64 = context.first_stamp
        self.network: Final = context.network
        self.me: Final = context.me
        self.boot: Final = context.boot
        self.trace: Final = context.trace
        self.circuits: Final = IdentityMap[CircuitRole]()
        self.sharing: Final = NodeSharing(context)
        self._policy: Final = with_state(policy, context.new_state("policy"))
        for monitor in context.monitors.values():
            monitor.on_down, monitor.on_up = self._on_down, self.report_link_up
            monitor.on_slowed = self._on_slowed

    def receive(self, now: i64, sender: i64, message: Event) -> None:
        if isinstance(message, Routed):
            if message.place < message.last:
                self.forward(now, message)
            elif len(payload := message.payload):
                self.on_peer_message(now, message.node(0), payload)
        elif isinstance(message, Herald):
            if (role := self._live_role(message.chain)) is not None:
                role.side(sender).receive(now, message)
        elif isinstance(message, Lease):
            if (role := self._live_role(message.chain)) is not None:
                role.on_lease(now, sender, message)
        elif isinstance(message, Book):
            self._on_book(now, message)
        elif isinstance(message, Abort):
            if (role := self._live_role(message.chain)) is not None:
                role.on_abort(now, sender, message)
            elif len(self.circuits) and (circuit := self.circuits.get(message.chain)) is not None:
                circuit.on_abort(now, sender, message)
        elif isinstance(message, CircuitMessage):
            self._on_circuit_message(now, sender, message)
        elif isinstance(message, BookCircuit):
            self._on_book(now, message)
        elif isinstance(message, Ping):
            self._context.monitors[sender].on_ping(now, message)

    def flush(self, now: i64) -> None:
        """Called after each event, to send together what it left to send."""

    def settled(self) -> bool:
        """Whether the node has nothing left to do."""
        return all(role.idle() for role in self.roles.unordered()) and all(
            circuit.idle() for circuit in self.circuits.unordered()
        )

    def memories_in_use(self) -> i64:
        return self._context.pool.in_use()

    def on_peer_message(self, now: i64, sender: i64, payload: bytes) -> None:
        """A peer message has reached the end of its path. That never happens at a relay."""

    def planner_restarted(self, planner: i64, chain: i64) -> bool:
        """At the last node of a chain: whether it has heard of a restart of the end that booked the chain."""
        return False

    def jumps_queue(self, planner: i64, book: BookRoute) -> bool:
        """Whether this end holds a start for a booking that it declines, which then passes the end's own queue."""
        return False

    def on_postponed(self, now: i64, planner: i64, delay: i64) -> None:
        """The last node of a chain has declined its booking, and named a start so much later."""

    def make_role(self, node_plan: NodePlan, book: Book) -> ChainRole:
        return RelayRole(self._context, node_plan, book.identity, book.start, book.expiry, self.roles)

    def make_circuit_role(self, plan: CircuitNodePlan, book: BookCircuit) -> CircuitRole:
        return CircuitRelay(
            self._context, plan, book.identity, book.start, book.seniority, self.sharing, self._policy
        )

    def review_prices(self, now: i64) -> None:
        self.price.review(now, 0)

    def prune(self, now: i64) -> None:
        """Now and then, drop the finished roles that were kept to answer repeats, or whose last message never came."""
        if now >= self._prune_at:
            self._prune_at = now + 4 * self._context.network.base_timeout
            self.review_prices(now)
            if now >= self._plans_age_at:
                self._plans_age_at = now + _PLANS_KEPT * self._context.network.base_timeout
                self._older_plans, self._node_plans = self._node_plans, IdentityMap[RoutePlace]()
            for circuit in self.circuits.unordered() if len(self.circuits) else []:
                if now > circuit.horizon and circuit.idle():
                    del self.circuits[circuit.circuit]
            self._prune_size -= _PRUNE_BUDGET
            if len(self.roles) >= self._prune_size:
                for role in self.roles.unordered():
                    if role.idle() and now > max(role.expiry, role.kept_until):
                        role.finish(now)
                self._prune_size = 2 * len(self.roles)

    def forward(self, now: i64, routed: Routed) -> None:
        """Send a routed message one hop on. A link that seems down is still tried."""
        port = self._context.ports[routed.node(routed.place + 1)]
        if routed.suspect and (check := idle_check_in(routed)) is not None:
            port.send(
                self._marked(now, routed, check)
            )  # it reports no broken link, since its path turns at a site
            return
        if routed.suspect:
            monitor = self._context.monitors[port.neighbour]
            monitor.suspected_by[routed.node(0)] = routed.path_to_next()
            if routed.place + 1 == routed.last and not routed.payload:  # a probe of this link
                monitor.waiting[routed.node(0)] = routed.path_to_next()
            monitor.suspect(now)
        if port.down:
            self.report_link_down(now, routed.path_to_next())
        port.send(routed.passed_on())

    def report_link_down(self, now: i64, path: tuple[int, ...]) -> None:
        """The last link of a path, which is this node's, is down."""
        report_link_down(self._context, path)

    def report_link_up(self, now: i64, path: tuple[int, ...]) -> None:
        report_link_down(self._context, path, recovered=True)

    def _marked(self, now: i64, routed: Routed, check: IdleCheck) -> Routed:
        if check.busy:
            return routed.passed_on()
        places: list[RoutePlace] = [each.plan for each in self.circuits.unordered() if not each.closed]
        if self._context.calendar.booked_share(now, now + self.network.base_timeout) > _BUSY:
            since = now - self.network.base_timeout  # an older chain is a pair that an application holds
            places += [
                role.node_plan for role in self.roles.unordered() if not role.over and role.start > since
            ]
        path = tuple([int(routed.node(place)) for place in range(routed.last + 1)])
        ends = {path[0], check.peer}
        check.busy = any(not check.none_open or {each.nodes[0], each.nodes[-1]} != ends for each in places)
        return route_along(path, encode_peer_message(check), suspect=True, place=routed.place + 1)

    def _live_role(self, chain: i64) -> ChainRole | None:
        role = self.roles.get(chain)
        return None if role is None or role.over else role

    def _on_circuit_message(self, now: i64, sender: i64, message: CircuitMessage) -> None:
        """A circuit is unknown if its booking was lost, or this node has restarted. To close it is always safe."""
        if isinstance(message, CircuitHerald):
            port = self._context.ports[sender]
            if not port.quickest <= now - message.sent <= port.slowest:
                self._context.monitors[sender].on_odd_delay(now, now - message.sent)
        circuit = self.circuits.get(message.circuit)
        if circuit is not None:
            circuit.receive(now, sender, message)
        elif message.circuit < 0:
            self.sharing.link(sender).receive(now, message)
        elif isinstance(message, (CircuitHerald, LinkClaim)) or (
            isinstance(message, PairsWanted) and message.serial >= 0  # or it may have overtaken the booking
        ):
            if isinstance(message, LinkClaim):
                self.sharing.link(sender).receive(now, SegmentLost(message.batch, message.link_attempt))
            self._context.ports[sender].send(Abort(message.circuit, records.NO_HERALD, 0))

    def _node_plan(self, book: BookRoute) -> RoutePlace:
        node_plan = self._node_plans.get(book.table_id)
        if node_plan is None:
            if book.table_id in self._older_plans:
                node_plan = self._older_plans[book.table_id]
            elif isinstance(book, BookCircuit):
                node_plan = CircuitNodePlan(self._context, circuit_table.decode(book.table))
            else:
                node_plan = NodePlan(self._context, timetable.decode(book.table))
            self._node_plans[book.table_id] = node_plan
        return node_plan

    def _paths_over(self, neighbour: int) -> list[tuple[int, ...]]:
        """To a neighbour, from each site on this side of the link that has something booked over it or suspects it."""
        paths = self._context.monitors[neighbour].suspected_by.copy()
        places: list[RoutePlace] = [role.node_plan for role in self.roles.values() if not role.over]
        for each in [*places, *[circuit.plan for circuit in self.circuits.values() if not circuit.closed]]:
            if neighbour == each.previous:
                paths[each.nodes[-1]] = each.nodes[each.place - 1 :][::-1]
            elif neighbour == each.next:
                paths[each.nodes[0]] = each.nodes[: each.place + 2]
        return list(paths.values())

    def _on_slowed(self, now: i64, neighbour: int) -> None:
        self._has_slowed_link = any([each.slowed() != (0, 0) for each in self._context.monitors.values()])
        if not self._context.ports[neighbour].down:
            for path in self._paths_over(neighbour):
                self.report_link_up(now, path)

    def check_delays(self, now: i64, place: RoutePlace) -> None:
        """A booking's table may not have this node's delays, if a report was lost or its site has not been here."""
        if self._has_slowed_link or place.is_slowed:
            self._compare_delays(now, place)

    def _compare_delays(self, now: i64, place: RoutePlace) -> None:
        planned = {(a, b): extra for a, b, extra in place.slowed}
        for neighbour in (place.previous, place.next):
            monitor = self._context.monitors.get(neighbour)
            there, back = planned.get((self.me, neighbour), 0), planned.get((neighbour, self.me), 0)
            if monitor is not None and monitor.slowed() != (there, back):
                if neighbour == place.next:
                    monitor.waiting[place.nodes[0]] = place.nodes[: place.place + 2]
                monitor.suspect(now)

    def _on_down(self, now: i64, neighbour: int) -> None:
        """Give up all that is booked over a dead link, and tell the ends on this side of it at once."""
        circuits = [circuit for circuit in self.circuits.values() if not circuit.closed]
        for path in self._paths_over(neighbour):
            self.report_link_down(now, path)
        for role in self.roles.values():  # the aborts go second, so that no retry takes the same route
            if neighbour in (role.node_plan.previous, role.node_plan.downstream.port.neighbour):
                role.fail(now, records.UNWANTED)
        for circuit in circuits:
            if neighbour in (circuit.plan.previous, circuit.plan.next):
                circuit.fail(now, records.UNWANTED)
        if (link := self.sharing.switch.links.get(neighbour)) is not None:
            link.on_down(now)

    def _on_book(self, now: i64, book: BookRoute) -> None:
        """A booking that may be a repeat gets no answer: the node may already have contributed to its chain."""
        node_plan = self._node_plan(book)
        chain = book.identity
        new = (
            now < book.start + node_plan.first_load
            and stamp_of(chain) >= self.first_stamp
            and chain not in self.roles
            and (len(self.circuits) == 0 or chain not in self.circuits)
            and not (node_plan.last and self.planner_restarted(node_plan.planner, chain))
        )
        booked = new and self._answer(now, node_plan, book)
        self.check_delays(now, node_plan)
        if new:
            self.price.on_booking(node_plan)
        if node_plan.next_port is None:
            if len(book.payload):
                self.on_peer_message(now, node_plan.planner, book.payload)
        elif booked:
            node_plan.next_port.send(book)
        elif len(book.payload):
            node_plan.next_port.send(route_along(node_plan.nodes, book.payload, place=node_plan.place + 1))

    def _answer(self, now: i64, node_plan: RoutePlace, book: BookRoute) -> bool:
        """Take the booking, or decline it with the first start that would do."""
        self.prune(now)
        context, circuit = self._context, isinstance(node_plan, CircuitNodePlan)
        self._held.release(now, book.claimant(), book.start)
        start = context.earliest(
            now, node_plan.demand, max(book.start, context.usable_from), book.urgent, circuit
        )
        link_down = node_plan.next_port is not None and node_plan.next_port.down
        if link_down:
            self.report_link_down(now, node_plan.nodes[: node_plan.place + 2])
        elif start == book.start and start < now + context.calendar.reach:
            if isinstance(node_plan, NodePlan) and isinstance(book, Book):
                context.priorities.on_booking(now, book.level)
                self.make_role(node_plan, book).begin()
            elif isinstance(node_plan, CircuitNodePlan) and isinstance(book, BookCircuit):
                self.circuits[book.identity] = self.make_circuit_role(node_plan, book)
            return True
        self._decline(now, node_plan, book, start, link_down)
        return False

    def _decline(self, now: i64, node_plan: RoutePlace, book: BookRoute, start: i64, link_down: bool) -> None:
        """`start` is the first that the calendar has room for."""
        context, circuit = self._context, isinstance(node_plan, CircuitNodePlan)
        if isinstance(node_plan, NodePlan) and isinstance(book, Book):
            self.make_role(node_plan, book).finish(now)
        context.trace.record(records.ABORT, book.identity, 0, 0, 0, records.DECLINED)
        if link_down or book.start < context.usable_from:
            # This is no congestion, and must not be remembered as such. The wait after a restart may yet be cut short.
            retry = min(context.usable_from, book.start + 2 * context.network.base_timeout)
            context.ports[node_plan.previous].send(Abort(book.identity, records.UNWANTED, retry))
        else:
            # A relay names its first gap, even one before the start. An urgent booking must get past other nodes too.
            soonest = (
                max(start, now + node_plan.restart)
                if node_plan.last or book.urgent
                else now + node_plan.restart
            )
            start = context.earliest(now, node_plan.demand, soonest, book.urgent, circuit)
            usual = context.priorities.usual(now)
            if node_plan.last:
                self.on_postponed(now, node_plan.planner, start - book.start)
            if not node_plan.last or self.jumps_queue(node_plan.planner, book):
                self._held.hold(book.claimant(), node_plan.demand, start, now + node_plan.rebooking)
            context.ports[node_plan.previous].send(Abort(book.identity, records.DECLINED, start, usual))
            self.price.on_no_room()
