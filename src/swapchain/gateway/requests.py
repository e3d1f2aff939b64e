"""Takes outside clients' requests to the endpoint, and answers `submit`, `ask` and `cancel`.

A command is answered from agreed history only. So it waits while its ledger is unreconciled, and while the
request that it names is on its way to the two disks. A cancel also waits until it, or the request's end, is there.
Then the command goes back to its subscription, to be tried again.
"""

from typing import Final

from msgspec.structs import replace

from swapchain.client_protocol.messages import (
    MOST_OPEN,
    MOST_WAITING,
    Ask,
    Cancel,
    Refusal,
    Status,
    Submit,
    app_of,
)
from swapchain.files.space import announced_full
from swapchain.formats import records
from swapchain.formats.entries import Request
from swapchain.formats.scenario_model import micros
from swapchain.gateway.request_index import RequestIndex, Topic
from swapchain.gateway.subscription import Subscription
from swapchain.protocol.identities import stamp_of
from swapchain.protocol.nodes.endpoint import Endpoint

_HOLDS: Final = (5000, 2000, 1000)  # a request that names no hold gets the longest of these that fits
_RECONCILING: Final = ""  # in place of a key: waits for the whole ledger
_CLOSING: Final = "the network is shutting down"
_CLOSING_RETRY_MS: Final = 1000.0


class RequestHandler:
    def __init__(self, endpoint: Endpoint, index: RequestIndex) -> None:
        self.peers = {
            endpoint.network.names[node]: node for node in endpoint.network.endpoints if node != endpoint.me
        }
        self.stalled = False  # time stands still for lack of room, so the endpoint must be left alone
        self._closing = False  # the run could never end if new requests kept coming
        self._endpoint = endpoint
        self._index = index
        # By peer and ledger key. A key is here from its submission until its answer, even if no one waits.
        # Cancels wait under their request's identity.
        self._waiting: dict[tuple[int, str], list[tuple[Subscription, Submit | Ask]]] = {}
        self._unanswered: dict[tuple[int, str], int] = {}  # the identities of those requests
        self._open: dict[str, set[int]] = {}  # by application: the unfinished requests that it submitted here
        # Whose ledgers the index still lacks.
        self._not_replayed = set(self.peers.values() if endpoint.boot else ())

    def close(self, now: int) -> None:
        """Refuse new requests from now on, and those that wait for admission."""
        self._closing = True
        self._endpoint.refuse_waiting(now, micros(_CLOSING_RETRY_MS), _CLOSING)

    def reconciled(self, peer: str) -> bool:
        peer_state = self._endpoint.peer_states.get(self.peers[peer])
        return peer_state is None or (
            peer_state.ready and not (self.stalled and peer_state.peer in self._not_replayed)
        )

    def disk_full(self) -> Refusal:
        return Refusal(
            "disk_full",
            "the run folder's disk is full",
            20 * self._endpoint.network.base_timeout / 1000,
        )

    def number(self, peer: str) -> int:
        if peer not in self.peers:
            raise Refusal("unknown_peer", f"{peer[:100]!r} is not one of the other sites")
        return self.peers[peer]

    def handle(self, now: int, subscription: Subscription, command: Submit | Ask) -> None:
        app, peer = subscription.connection.app, self.number(command.peer)
        key, incoming = f"{app}/{command.key}", isinstance(command, Ask) and command.incoming
        if not self.reconciled(command.peer):
            self._wait(peer, _RECONCILING, subscription, command)
        elif status := self._index.find(Topic(app, command.peer), incoming, command.key):
            self._answer(now, subscription, command, status)
        elif not incoming and (peer, key) in self._waiting:
            self._wait(peer, key, subscription, command)
            if isinstance(command, Cancel):
                self._endpoint.cancel_waiting(now, peer, self._unanswered[peer, key])
        elif isinstance(command, Submit):
            self._submit(now, peer, key, subscription, command)
        else:
            raise Refusal("unknown_request", f"no request with {command.peer} has the key {command.key!r}")

    def on_accepted(self, peer: int, request: Request, app: str, incoming: bool) -> None:
        if not incoming:
            self._open.setdefault(app, set()).add(request.id)
            self._release(self._take_waiting(peer, request.key))

    def on_refused(self, peer: int, request: Request, refusal: Refusal) -> None:
        self.on_ended(peer, request)
        waiting = self._take_waiting(peer, request.key)
        for subscription, command in waiting[:1]:
            subscription.waiting -= 1
            subscription.connection.refuse(refusal, command.ref)
            subscription.connection.flush()
        self._release(waiting[1:])

    def on_cancelled(self, peer: int, request: int) -> None:
        self._release(self._waiting.pop((peer, str(request)), []))

    def on_ended(self, peer: int, request: Request) -> None:
        app = app_of(request.key)
        self.on_cancelled(peer, request.id)
        self._open.setdefault(app, set()).discard(request.id)
        if not self._open[app]:
            del self._open[app]

    def on_reconciled(self, peer: int) -> None:
        self._not_replayed.discard(peer)
        self._release(self._waiting.pop((peer, _RECONCILING), []))

    def forget(self, subscription: Subscription) -> None:
        for waiting in self._waiting.values() if subscription.waiting else ():
            waiting[:] = [entry for entry in waiting if entry[0] is not subscription]

    def _submit(self, now: int, peer: int, key: str, subscription: Subscription, command: Submit) -> None:
        endpoint, app = self._endpoint, subscription.connection.app
        if self.stalled or announced_full():
            raise self.disk_full()
        if self._closing:
            raise Refusal("unreachable", _CLOSING, _CLOSING_RETRY_MS)
        if len(self._open.get(app, ())) >= MOST_OPEN:
            message = f"an application may have {MOST_OPEN} unfinished requests at a site"
            raise Refusal("too_many_requests", message, endpoint.network.base_timeout / 1000)
        if now < endpoint.identities.available_at():
            subscription.retries.appendleft(command)
            return
        self._wait(peer, key, subscription, command)
        identity, measure = endpoint.identities.take(now), command.kind == "measure"
        load = endpoint.network.scenario.load
        least = load.min_fidelity if command.min_fidelity is None else command.min_fidelity
        request = Request(
            identity, key, 0, measure, command.pairs, stamp_of(identity) + micros(command.deadline_ms),
            micros(command.hold_ms or 0), command.confirmed, least, command.bases,
            priority=command.priority or load.priority,
        )  # fmt: skip
        if command.hold_ms is None and not measure:
            request.hold = self._longest_hold(peer, request)
        self._open.setdefault(app, set()).add(identity)
        self._unanswered[peer, key] = identity
        endpoint.trace.record(records.SUBMIT, identity, records.OUTSIDE, 0, peer, 0, int(measure))
        endpoint.submit(now, peer, request)

    def _longest_hold(self, peer: int, request: Request) -> int:
        """A shorter one is better than one that takes purification."""
        purified = []
        for hold in _HOLDS:
            offer = self._endpoint.scheduler.route_set(peer, replace(request, hold=hold)).offer
            if offer.plans:
                return hold
            purified += [hold] * offer.purifies()
        return max(purified, default=_HOLDS[-1])

    def _answer(self, now: int, subscription: Subscription, command: Submit | Ask, status: Status) -> None:
        if isinstance(command, Submit) and (options := _differences(command, status)):
            raise Refusal(
                "key_conflict", f"the key {command.key!r} names a request with other {', '.join(options)}"
            )
        if isinstance(command, Cancel):
            peer, identity = self.peers[status.peer], int(status.request)
            job = self._endpoint.peer_states[peer].jobs.get(identity) if status.outcome == "open" else None
            if job is not None and not job.told_cancel:
                self._wait(peer, status.request, subscription, command)
                self._endpoint.cancel(now, job)
                return
            self._endpoint.trace.record(records.CANCEL, identity, 0, 0, peer)
        subscription.expect(status)
        subscription.connection.send(replace(status, ref=command.ref))

    def _wait(self, peer: int, key: str, subscription: Subscription, command: Submit | Ask) -> None:
        if subscription.waiting >= MOST_WAITING:
            message = f"a connection may have {MOST_WAITING} commands that wait for an answer"
            raise Refusal("too_many_requests", message, self._endpoint.network.base_timeout / 1000)
        subscription.waiting += 1
        self._waiting.setdefault((peer, key), []).append((subscription, command))

    def _take_waiting(self, peer: int, key: str) -> list[tuple[Subscription, Submit | Ask]]:
        self._unanswered.pop((peer, key), None)
        return self._waiting.pop((peer, key), [])

    @staticmethod
    def _release(waiting: list[tuple[Subscription, Submit | Ask]]) -> None:
        for subscription, command in waiting:
            subscription.waiting -= 1
            subscription.retries.append(command)
            subscription.connection.ask_for_turn()


def _differences(command: Submit, first: Status) -> list[str]:
    """An option that is left for the site to choose matches whatever it chose."""
    options = ("kind", "pairs", "confirmed", "min_fidelity", "bases", "deadline_ms", "hold_ms", "priority")
    given = ((option, getattr(command, option), getattr(first, option)) for option in options)
    return [
        option
        for option, now, then in given
        if now is not None and (micros(now) != micros(then) if option.endswith("_ms") else now != then)
    ]
