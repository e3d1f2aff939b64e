"""The built-in clients of one site. They run inside its process, but use it only as any application does.

They are not part of the node, so they must outlive its crashes: each records its open request in
`client_states`, which the engine keeps, and sends it again with the same key and deadline when the site is back.
"""

from typing import Final

from swapchain.formats import records
from swapchain.formats.entries import ID_NODES, Request
from swapchain.formats.scenario_model import Ask, Scenario, micros
from swapchain.protocol.applications import Pair
from swapchain.protocol.identities import stamp_of
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.interfaces import NEVER, Runtime, Timer
from swapchain.protocol.nodes.endpoint import Endpoint

# A client's state is one of these two, or the identity of its open request XOR how far the stamp in that was ahead of
# the clock. The node's number is known, so one store notes both, and a kill cannot part them.
_IDLE: Final = 0
_DONE: Final = -1


class BuiltInClient:
    """A closed-loop client, or one open-loop row. `number` names it in the trace."""

    def __init__(self, number: int, ask: Ask, start: int, stop: int) -> None:
        self.number = number
        self.peer: int = ask.dst
        self.measure: bool = ask.kind == "measure"
        self.pairs: int = ask.pairs
        self.timeout = micros(ask.deadline_ms)
        self.hold = micros(ask.hold_ms)
        self.min_fidelity: float = ask.min_fidelity
        self.priority = float(ask.priority)
        self.start = start
        self.stop = stop
        self.index = 0  # among its site's, once it has asked
        self.key = f"#{number}"


def clients_by_site(scenario: Scenario) -> dict[int, list[BuiltInClient]]:
    """Each site's clients, in the order in which they first ask."""
    sites: dict[int, list[BuiltInClient]] = {n: [] for n, node in enumerate(scenario.nodes) if node.endpoint}
    number = 0
    for row in scenario.demand:
        stop = micros(scenario.duration_ms if row.stop_ms is None else min(row.stop_ms, scenario.duration_ms))
        sites[row.ask.src] += [
            BuiltInClient(number + n, row.ask, micros(row.start_ms), stop) for n in range(row.clients)
        ]
        number += row.clients
    for index, arrival in enumerate(scenario.arrivals):
        sites[arrival.ask.src].append(
            BuiltInClient(records.FIRST_ARRIVAL - index, arrival.ask, micros(arrival.at_ms), NEVER)
        )
    for clients in sites.values():
        clients.sort(key=lambda client: client.start)
    return sites


def forget_requests(clients: list[BuiltInClient], client_states: memoryview, now: int) -> None:
    """For states that may be out of date: no request is sent again, and no row whose time has passed is sent."""
    for index, client in enumerate(clients):
        client_states[index] = _DONE if client.number < 0 and client.start < now else _IDLE


class Workload(Timer):
    """`client_states` has a 64-bit cell for each client, all zero at first.

    Client times are true times, so `skew` is needed.
    """

    def __init__(self, clients: list[BuiltInClient], client_states: memoryview, skew: int) -> None:
        super().__init__()
        self._clients = clients
        self._client_states = client_states
        self._skew = skew
        self._runtime: Runtime | None = None
        self._endpoint: Endpoint | None = None
        self._begun = 0  # clients before this one have had their first turn in this incarnation
        self._open: Final = IdentityMap[BuiltInClient]()  # by the identity of the request
        self._waiting = 0
        self._last_turn = 0  # identities come one a microsecond, so those who wait for one take turns
        self._stopped = False

    def start(self, runtime: Runtime, endpoint: Endpoint) -> None:
        self._runtime, self._endpoint = runtime, endpoint
        runtime.set_timer(self, runtime.clock())

    def stop(self) -> None:
        """Make no new requests."""
        self._stopped = True

    def settled(self) -> bool:
        return not self._open and (self._stopped or (self._begun == len(self._clients) and not self._waiting))

    def on_timer(self, now: int) -> None:
        clients = self._clients
        while self._begun < len(clients) and clients[self._begun].start + self._skew <= now:
            self._begun += 1
            self.ask(now, self._begun - 1)
        if self._begun < len(clients):
            self._set_timer(self, clients[self._begun].start + self._skew)

    def ask(self, now: int, index: int) -> None:
        endpoint, client = self._attached(), self._clients[index]
        state: int = self._client_states[index]
        if state == _IDLE and (self._stopped or now - self._skew >= client.stop):
            return
        if state == _IDLE:
            if now < endpoint.identities.available_at():
                self._last_turn = max(self._last_turn + 1, endpoint.identities.available_at())
                self._ask_later(index, self._last_turn)
                return
            identity = endpoint.identities.take(now)
            state = self._client_states[index] = identity ^ max(stamp_of(identity) - now, 0)
            submitted = now
        else:
            lead = state % ID_NODES ^ endpoint.me
            identity, submitted = state ^ lead, stamp_of(state) - lead
        if state != _DONE:
            self._open[identity], client.index = client, index
            endpoint.trace.record(
                records.SUBMIT, identity, client.number, 0, client.peer, 0, int(client.measure)
            )
            request = Request(
                identity, client.key, identity, client.measure, client.pairs, submitted + client.timeout,
                client.hold, False, client.min_fidelity, "XYZ", -1, client.priority,
            )  # fmt: skip
            endpoint.submit(now, client.peer, request)

    def on_answer(self, now: int, identity: int, pause: int) -> None:
        """A request has ended or was refused. Its client asks again after the pause or, if that is negative, never."""
        client = self._open.pop(identity)
        if client is None:
            return
        index = client.index
        once = pause < 0 or client.number < 0
        self._client_states[index] = _DONE if once else _IDLE
        if pause > 0 and not once:
            self._ask_later(index, min(now + pause, max(now, client.stop + self._skew)))
        elif not once:
            self.ask(now, index)

    def use(self, now: int, pair: Pair) -> None:
        """Measure at once, in a basis that both ends derive from the identity, so that errors can be counted."""
        self._attached().measure(now, pair.chain, 1 + (pair.chain >> 16) % 3)

    def on_retry_timer(self, now: int, index: int) -> None:
        self._waiting -= 1
        self.ask(now, index)

    def _ask_later(self, index: int, until: int) -> None:
        self._waiting += 1
        self._set_timer(_RetryTimer(self, index), until)

    def _set_timer(self, timer: Timer, at: int) -> None:
        assert self._runtime is not None
        self._runtime.set_timer(timer, at)

    def _attached(self) -> Endpoint:
        assert self._endpoint is not None
        return self._endpoint


class _RetryTimer(Timer):
    def __init__(self, workload: Workload, index: int) -> None:
        super().__init__()
        self._workload = workload
        self._index = index

    def on_timer(self, now: int) -> None:
        self._workload.on_retry_timer(now, self._index)
