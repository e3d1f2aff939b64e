"""The built-in clients of one site. They run inside its process, but use it only as any application does.

They are not part of the node, so they must outlive its crashes: each records its open request in
`client_states`, which the engine keeps, and sends it again with the same key and deadline when the site is back.

A row with a rate notes only the time of its last arrival. Each open arrival borrows a *slot*, after the clients' cells:
one cell for its state, and one for its row.
"""

from typing import Final, final

from mypy_extensions import i64

from swapchain.formats import records
from swapchain.formats.entries import ID_NODES, OVERLOADED
from swapchain.formats.scenario_model import Ask, Scenario, micros
from swapchain.protocol.applications import Pair
from swapchain.protocol.identities import LAST_TIME, MAX_STAMP_LEAD, stamp_of
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.interfaces import NEVER, Runtime, Timer
from swapchain.protocol.nodes.endpoint import Endpoint
from swapchain.protocol.scheduling.applicant import Applicant
from swapchain.runtime.poisson import NANOS, most_open, next_arrival, stream_of

# A client's state is one of these two, or the identity of its open request XOR how far the stamp in that was ahead of
# the clock. The node's number is known, so one store notes both, and a kill cannot part them. An identity with an alias
# is always as far ahead as can be, and is noted with all its bits inverted.
_IDLE: Final = 0
_DONE: Final = -1
_MOVING: Final = "the site is about to move to another machine"
_NO_ROOM: Final = "the site had no room for another open arrival, and the row of demand has ended"


@final
class BuiltInClient:
    """A closed-loop client, an open-loop row, or one arrival of a row with a rate. `number` names it in the trace."""

    def __init__(self, number: i64, ask: Ask, start: i64, stop: i64) -> None:
        self.index: i64 = 0  # among its site's, once it has asked
        self.number: Final = number
        self.stop: Final = stop
        self.timeout: Final[i64] = micros(ask.deadline_ms)
        self.peer: Final[i64] = ask.dst
        self.pairs: Final[i64] = ask.pairs
        self.hold: Final[i64] = micros(ask.hold_ms)
        self.min_fidelity: Final = float(ask.min_fidelity)
        self.priority: Final = float(ask.priority)
        self.key: Final = b"#%d" % number
        self.measure: Final[bool] = ask.kind == "measure"
        self.ask: Final = ask
        self.start: Final = start
        self.rate_per_s = 0.0
        self.stream: i64 = 0


def clients_by_site(scenario: Scenario) -> dict[int, list[BuiltInClient]]:
    """Each site's clients, in the order in which they first ask."""
    sites: dict[int, list[BuiltInClient]] = {n: [] for n, node in enumerate(scenario.nodes) if node.endpoint}
    number = 0
    for index, row in enumerate(scenario.demand):
        start, stop = micros(row.start_ms), micros(row.span_ms(scenario.duration_ms)[1])
        if row.rate_per_s and start < stop:
            source = BuiltInClient(
                records.FIRST_ARRIVAL - len(scenario.arrivals) - index, row.ask, start, stop
            )
            source.rate_per_s, source.stream = float(row.rate_per_s), stream_of(scenario.seed, index)
            sites[row.ask.src].append(source)
        sites[row.ask.src] += [BuiltInClient(number + n, row.ask, start, stop) for n in range(row.clients)]
        number += row.clients
    for index, arrival in enumerate(scenario.arrivals):
        sites[arrival.ask.src].append(
            BuiltInClient(records.FIRST_ARRIVAL - index, arrival.ask, micros(arrival.at_ms), NEVER)
        )
    for clients in sites.values():
        clients.sort(key=lambda client: client.start)
    return sites


def state_cells(clients: list[BuiltInClient]) -> i64:
    """The length of a site's `client_states`."""
    rows = [(c.rate_per_s, c.start, c.stop, c.timeout) for c in clients if c.rate_per_s]
    return len(clients) + 2 * most_open(rows)


def forget_requests(clients: list[BuiltInClient], client_states: memoryview, now: i64) -> None:
    """For states that may be out of date: no request is sent again, and no row whose time has passed is sent."""
    for index, client in enumerate(clients):
        if client.rate_per_s:
            client_states[index] = now * NANOS
        else:
            client_states[index] = _DONE if client.number < 0 and client.start < now else _IDLE
    for index in range(len(clients), len(client_states)):
        client_states[index] = _IDLE


def _arrival_key(identity: i64, me: i64) -> bytes:
    return b"@%d" % (stamp_of(identity) if identity % ID_NODES == me else identity)


@final
class Workload(Timer):
    """`client_states` has `state_cells` cells of 64 bits, all zero at first.

    Client times are true times, so `skew` is needed.
    """

    def __init__(self, clients: list[BuiltInClient], client_states: memoryview, skew: i64) -> None:
        super().__init__()
        self._clients: Final = clients
        self._first_slot: Final[i64] = len(clients)
        self._client_states: Final = client_states
        self._skew: Final = skew
        self._runtime: Runtime | None = None
        self._endpoint: Endpoint | None = None
        self._begun: i64 = 0  # clients before this one have had their first turn in this incarnation
        self._open: Final = IdentityMap[BuiltInClient]()  # by the identity of the request
        self._waiting: i64 = 0
        self._last_turn: i64 = 0  # identities come one a microsecond, so those who wait for one take turns
        self._stopped = False
        self._moving = False
        self._free_slots: list[int] = []
        self._unused_slot = len(clients)  # this one and all later ones are free too
        self._without_slot: list[int] = []  # rows whose next arrival waits for one

    def start(self, runtime: Runtime, endpoint: Endpoint) -> None:
        self._runtime, self._endpoint = runtime, endpoint
        runtime.set_timer(self, runtime.clock())
        for slot in range(self._first_slot, len(self._client_states) - 1, 2):
            state: i64 = self._client_states[slot]
            if state != _IDLE and state != _DONE:
                self._free_slots += range(self._unused_slot, slot, 2)
                self._unused_slot = slot + 2
                self._ask_later(slot, runtime.clock())

    def stop(self) -> None:
        """Make no new requests."""
        self._stopped = True

    def set_moving(self, now: i64, moving: bool) -> None:
        """The clients end with their shard. Those that wait for admission are refused, and none submits meanwhile."""
        endpoint, self._moving = self._attached(), moving
        if moving:
            endpoint.refuse_waiting(now, endpoint.network.base_timeout, _MOVING, False)

    def settled(self) -> bool:
        return not self._open and (self._stopped or (self._begun == self._first_slot and not self._waiting))

    def on_timer(self, now: i64) -> None:
        clients = self._clients
        while self._begun < len(clients) and clients[self._begun].start + self._skew <= now:
            self._begun += 1
            self.ask(now, self._begun - 1)
        if self._begun < len(clients):
            self._set_timer(self, clients[self._begun].start + self._skew)

    def ask(self, now: i64, index: i64, turned_away: bool = False) -> None:
        client = self._clients[index] if index < self._first_slot else self._arrival(index)
        if client.rate_per_s:
            self._arrive(now, index)
            return
        endpoint, client.index = self._attached(), index
        state: i64 = self._client_states[index]
        if state == _IDLE:
            if self._may_ask(now, client):
                self._ask_anew(now, client, turned_away)
            else:
                self._put_off(now, client)
        elif state < _DONE:
            self._submit(now, client, ~state, stamp_of(~state) - MAX_STAMP_LEAD, turned_away)
        elif state != _DONE:
            lead = state % ID_NODES ^ endpoint.me
            self._submit(now, client, state ^ lead, stamp_of(state) - lead, turned_away)

    def _is_over(self, now: i64, client: BuiltInClient) -> bool:
        return self._stopped or now - self._skew >= client.stop or now + client.timeout >= LAST_TIME

    def _may_ask(self, now: i64, client: BuiltInClient) -> bool:
        return not (
            self._is_over(now, client) or self._moving or now < self._attached().identities.available_at()
        )

    def _put_off(self, now: i64, client: BuiltInClient) -> None:
        if self._is_over(now, client):
            return
        if self._moving:
            self._ask_later(client.index, now + self._attached().network.base_timeout)
        else:
            self._await_identity(client.index)

    def _ask_anew(self, now: i64, client: BuiltInClient, turned_away: bool) -> None:
        endpoint = self._attached()
        identity = endpoint.identities.take(now)
        state = identity ^ max(stamp_of(identity) - now, 0)
        self._client_states[client.index] = state if identity % ID_NODES == endpoint.me else ~identity
        self._submit(now, client, identity, now, turned_away)

    def _submit(
        self, now: i64, client: BuiltInClient, identity: i64, submitted: i64, turned_away: bool
    ) -> None:
        endpoint = self._attached()
        self._open[identity] = client
        endpoint.trace.record(records.SUBMIT, identity, client.number, 0, client.peer, 0, i64(client.measure))
        key = client.key if client.index < self._first_slot else _arrival_key(identity, endpoint.me)
        applicant = Applicant(
            identity, client.peer, key, identity, client.measure, client.pairs, submitted + client.timeout,
            client.hold, False, client.min_fidelity, b"XYZ", client.priority, False,
        )  # fmt: skip
        if turned_away:
            retry = endpoint.network.base_timeout
            endpoint.applications.refused(now, client.peer, applicant.request, OVERLOADED, retry, _NO_ROOM)
        else:
            endpoint.apply(now, applicant)

    def on_answer(self, now: i64, identity: i64, pause: i64) -> None:
        """A request has ended or was refused. Its client asks again after the pause or, if that is negative, never."""
        client = self._open.pop(identity)
        if client is None:
            return
        index = client.index
        once = pause < 0 or client.number < 0
        if not once and pause == 0 and self._may_ask(now, client):
            self._ask_anew(now, client, False)
            return
        self._client_states[index] = _DONE if once else _IDLE
        if index >= self._first_slot:
            self._free_slots.append(index)
            if self._without_slot:
                self._wake_rows(now)
        elif pause > 0 and not once:
            self._ask_later(index, min(now + pause, max(now, client.stop + self._skew)))
        elif not once:
            self._put_off(now, client)

    def use(self, now: i64, pair: Pair) -> None:
        """Measure at once, in a basis that both ends derive from the identity, so that errors can be counted."""
        self._attached().measure(now, pair.chain, 1 + (pair.chain >> 16) % 3)

    def on_retry_timer(self, now: i64, index: i64) -> None:
        self._waiting -= 1
        self.ask(now, index)

    def _arrive(self, now: i64, index: i64) -> None:
        """Submits the row's arrivals that are due, also those that came while the site was down."""
        row, states = self._clients[index], self._client_states
        while not self._stopped:
            arrival = next_arrival(row.stream, row.rate_per_s, max(states[index], row.start * NANOS))
            if arrival // NANOS >= row.stop:
                return
            if now < arrival // NANOS + self._skew:
                self._ask_later(index, arrival // NANOS + self._skew)
                return
            if now < self._attached().identities.available_at():
                self._await_identity(index)
                return
            slot = self._take_slot()
            if slot < 0:
                self._without_slot.append(index)
                return
            states[slot], states[slot + 1], states[index] = _IDLE, index, arrival
            # After the row's end the last slot serves for refusing the rest, or the run could not drain.
            full = not self._free_slots and self._unused_slot >= len(states)
            self.ask(now, slot, full and now - self._skew >= row.stop)

    def _arrival(self, slot: i64) -> BuiltInClient:
        row = self._clients[self._client_states[slot + 1]]
        return BuiltInClient(row.number, row.ask, 0, NEVER)

    def _take_slot(self) -> i64:
        """-1 if all are taken."""
        if self._free_slots:
            return self._free_slots.pop()
        if self._unused_slot >= len(self._client_states):
            return -1
        self._unused_slot += 2
        return self._unused_slot - 2

    def _wake_rows(self, now: i64) -> None:
        for index in self._without_slot:
            self._ask_later(index, now)
        self._without_slot.clear()

    def _await_identity(self, index: i64) -> None:
        self._last_turn = max(self._last_turn + 1, self._attached().identities.available_at())
        self._ask_later(index, self._last_turn)

    def _ask_later(self, index: i64, until: i64) -> None:
        self._waiting += 1
        self._set_timer(_RetryTimer(self, index), until)

    def _set_timer(self, timer: Timer, at: i64) -> None:
        assert self._runtime is not None
        self._runtime.set_timer(timer, at)

    def _attached(self) -> Endpoint:
        assert self._endpoint is not None
        return self._endpoint


@final
class _RetryTimer(Timer):
    def __init__(self, workload: Workload, index: i64) -> None:
        super().__init__()
        self._workload = workload
        self._index = index

    def on_timer(self, now: i64) -> None:
        self._workload.on_retry_timer(now, self._index)
