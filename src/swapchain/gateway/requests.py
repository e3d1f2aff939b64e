"""Takes outside clients' requests to the endpoint, and answers `submit`, `ask` and `cancel`.

A command is answered from agreed history only. So it waits while its ledger is unreconciled, and while the
request that it names is on its way to the two disks. A cancel also waits until it, or the request's end, is there.
Then the command goes back to its subscription, to be tried again.
"""

from typing import Final

from msgspec.structs import replace

from swapchain.client_protocol.messages import (
    MOST_HELD,
    MOST_OPEN,
    MOST_WAITING,
    Ask,
    Cancel,
    Refusal,
    Status,
    Submit,
    owner_of,
)
from swapchain.files.space import in_trouble, is_failing
from swapchain.formats import records
from swapchain.formats.entries import Request, own_identity
from swapchain.formats.scenario_model import micros
from swapchain.gateway.connection import RequestName
from swapchain.gateway.ledgers import Ledgers
from swapchain.gateway.request_index import RequestIndex, Topic, Unfinished
from swapchain.gateway.slow_plans import SlowPlans
from swapchain.gateway.subscription import Call, Subscription
from swapchain.gateway.teams import priority_of
from swapchain.protocol.identities import LAST_TIME, stamp_of
from swapchain.protocol.nodes.endpoint import Endpoint

_HOLDS: Final = (5000, 2000, 1000)  # a request that names no hold gets the longest of these that fits
_CLOSING: Final = "the network is shutting down"
_CLOSING_RETRY_MS: Final = 1000.0


class RequestHandler:
    def __init__(
        self, endpoint: Endpoint, index: RequestIndex, ledgers: Ledgers, slow_plans: SlowPlans
    ) -> None:
        self.stalled = False  # time stands still for lack of room, so the endpoint must be left alone
        self._closing = False  # the run could never end if new requests kept coming
        self._endpoint = endpoint
        self._index = index
        self._ledgers = ledgers
        self._slow_plans = slow_plans
        # By peer and ledger key. A key is here from its submission until its answer, even if no one waits.
        # Cancels wait under their request's identity, and commands about the peer's keys under `_theirs`.
        self._waiting: dict[tuple[int, str], list[tuple[Subscription, Call]]] = {}
        self._waits_of: dict[Subscription, set[tuple[int, str]]] = {}  # the same the other way round
        self._unanswered: dict[tuple[int, str], int] = {}  # the identities of those requests
        self._owners: dict[int, str] = {}  # of the unfinished requests that were submitted here
        self._open: dict[str, int] = {}  # how many of those each owner has

    def close(self, now: int) -> None:
        """Refuse new requests from now on, and those that wait for admission."""
        self._closing = True
        self._endpoint.refuse_waiting(now, micros(_CLOSING_RETRY_MS), _CLOSING)

    def disk_full(self) -> Refusal:
        retry_ms = 20 * self._endpoint.network.base_timeout / 1000
        if is_failing():
            return Refusal("disk_error", "the run folder's disk is failing", retry_ms)
        return Refusal("disk_full", "the run folder's disk is full", retry_ms)

    def handle(self, now: int, subscription: Subscription, call: Call) -> None:
        connection, command, identities = subscription.connection, call.command, self._endpoint.identities
        name = name_of(connection.app, command)
        app, _, incoming, _ = name
        peer, key = self._ledgers.number(command.peer), f"{app}/{command.key}"
        if isinstance(command, Submit) and not call.identity and not self.stalled and now < LAST_TIME:
            if now < identities.available_at():
                subscription.retries.appendleft(call)
                return
            call.identity = identities.take(now)
        if command.peer in subscription.held or not subscription.ready(command.peer):  # it keeps its turn
            self._hold(subscription, call)
        elif status := self._index.find(Topic(app, command.peer), incoming, command.key):
            self._answer(now, subscription, call, status)
        elif isinstance(command, (Submit, Cancel)) and connection.close_if_given_up(name):
            return
        elif not incoming and (peer, key) in self._waiting:
            # Its first command always waits. A refusal could be its last word on a request that is then accepted.
            first = (peer, key) not in self._waits_of.get(subscription, ())
            self._wait(peer, key, subscription, call, limited=not first)
            if isinstance(command, Cancel):
                self._endpoint.cancel_waiting(now, peer, self._unanswered[peer, key])
        elif isinstance(command, Submit):
            self._submit(now, peer, key, subscription, call)
        elif incoming and self._ledgers.has_untold(peer, key):  # the peer may have called it accepted
            self._wait(peer, _theirs(key), subscription, call)
        else:
            raise Refusal("unknown_request", f"no request with {command.peer} has the key {command.key!r}")

    def on_accepted(self, peer: int, request: Request, its: Unfinished) -> list[Subscription]:
        """Returns the subscriptions whose submit has been answered. Other commands have to take their turn again."""
        if its.incoming:
            if self._waiting:
                self._release(self._take_waiting(peer, _theirs(request.key)))
            return []
        identity, status = request.id, its.status
        if identity not in self._owners:  # an earlier incarnation submitted it
            self._count_open(owner_of(its.topic.app), identity)
        answered: list[Subscription] = []
        for subscription, call in self._take_waiting(peer, request.key):
            connection = subscription.connection
            is_next = not (subscription.retries or connection.lockstep or connection.closed)
            if is_next and call.identity == identity:
                subscription.waiting -= 1
                self._tell_status(subscription, call, status)
                connection.flush_soon()
                answered.append(subscription)
            else:
                subscription.release(call)
        return answered

    def on_refused(self, peer: int, request: Request, refusal: Refusal) -> None:
        self.on_ended(peer, request.id)
        if refusal.reason == "low_fidelity":
            offer = self._endpoint.scheduler.offers.route_set(peer, request).offer
            refusal.fidelity_bound, refusal.ruled_out = offer.fidelity_bound, offer.ruled_out
        for subscription, call in self._take_waiting(peer, request.key):
            if call.identity == request.id:
                subscription.waiting -= 1
                subscription.connection.refuse(refusal, call.command.ref)
                subscription.connection.flush()
            else:
                subscription.release(call)

    def on_cancelled(self, peer: int, request: int) -> None:
        if self._waiting:
            self._release(self._take_waiting(peer, str(request)))

    def on_ended(self, peer: int, request: int) -> None:
        self.on_cancelled(peer, request)
        if (owner := self._owners.pop(request, None)) is not None:
            self._open[owner] -= 1
            if not self._open[owner]:
                del self._open[owner]

    def _count_open(self, owner: str, request: int) -> None:
        self._owners[request] = owner
        self._open[owner] = self._open.get(owner, 0) + 1

    def forget(self, subscription: Subscription) -> None:
        for name in self._waits_of.pop(subscription, ()):
            self._waiting[name] = [entry for entry in self._waiting[name] if entry[0] is not subscription]

    def _hold(self, subscription: Subscription, call: Call) -> None:
        """Until the ledger is known. A submit's key may have been accepted, so it cannot be refused meanwhile."""
        self._count_waiting(subscription, limited=not isinstance(call.command, Submit))
        subscription.held.setdefault(call.command.peer, []).append(call)
        if subscription.waiting > MOST_HELD:
            subscription.connection.flush()
            subscription.connection.close()

    def _submit(self, now: int, peer: int, key: str, subscription: Subscription, call: Call) -> None:
        endpoint, app, command = self._endpoint, subscription.connection.app, call.command
        assert isinstance(command, Submit)
        load = endpoint.network.scenario.load
        priority = priority_of(command, subscription.connection.limits, load.priority)
        if self.stalled or in_trouble():
            raise self.disk_full()
        allowed = micros(command.deadline_ms)
        if max(now, stamp_of(call.identity)) + allowed >= LAST_TIME:
            raise Refusal(
                "too_far", "the deadline lies past the end of this cluster's clock; start a new cluster"
            )
        if self._closing:
            raise Refusal("unreachable", _CLOSING, _CLOSING_RETRY_MS)
        if self._open.get(subscription.connection.owner, 0) >= MOST_OPEN:
            message = f"an application or a team may have {MOST_OPEN} unfinished requests at a site"
            raise Refusal("too_many_requests", message, endpoint.network.base_timeout / 1000)
        if self._slow_plans.has_run_out(app):
            message = "the team has used up its time for requests that are slow to plan"
            raise Refusal("too_many_requests", message, 20 * endpoint.network.base_timeout / 1000)
        self._wait(peer, key, subscription, call)
        identity, measure = call.identity, command.kind == "measure"
        least = load.min_fidelity if command.min_fidelity is None else command.min_fidelity
        confirmed = command.confirmed
        if confirmed is None:  # `leased` pairs are only for those who ask for them
            confirmed = not measure and endpoint.network.scenario.protocol.commit != "leased"
        request = Request(
            identity, key, 0, measure, command.pairs, stamp_of(identity) + allowed,
            micros(command.hold_ms or 0), confirmed, least, command.bases,
            priority=priority, qubit=command.kind == "qubit",
        )  # fmt: skip
        if command.hold_ms is None and not measure:
            request.hold = endpoint.scheduler.offers.best_hold(peer, request, _HOLDS)
        self._count_open(subscription.connection.owner, identity)
        self._unanswered[peer, key] = identity
        endpoint.trace.record(
            records.SUBMIT, identity, records.OUTSIDE, 0, peer, allowed.bit_length(), int(measure)
        )
        endpoint.submit(now, peer, request)

    def _answer(self, now: int, subscription: Subscription, call: Call, status: Status) -> None:
        connection, command = subscription.connection, call.command
        if isinstance(command, Submit) and (options := _differences(command, status)):
            raise Refusal(
                "key_conflict", f"the key {command.key!r} names a request with other {', '.join(options)}"
            )
        if isinstance(command, Cancel):
            peer, identity = self._ledgers.peers[status.peer], own_identity(status.request)
            job = self._endpoint.peer_states[peer].jobs.get(identity) if status.outcome == "open" else None
            if job is not None and not job.told_cancel_reason:
                if not connection.close_if_given_up(name_of(connection.app, command)):
                    self._wait(peer, str(identity), subscription, call)
                    self._endpoint.cancel(now, job)
                return
            self._endpoint.trace.record(records.CANCEL, identity, 0, 0, peer)
        self._tell_status(subscription, call, status)

    def _tell_status(self, subscription: Subscription, call: Call, status: Status) -> None:
        connection, history = subscription.connection, ""
        subscription.expect(status)
        if status.cursor and (
            latest := self._index.verdict_at(Topic(connection.app, status.peer), status.cursor)
        ):
            history = latest.history
        connection.send(replace(status, ref=call.command.ref, history=history))

    def _wait(
        self, peer: int, key: str, subscription: Subscription, call: Call, limited: bool = True
    ) -> None:
        self._count_waiting(subscription, limited)
        self._waiting.setdefault((peer, key), []).append((subscription, call))
        if (its := self._waits_of.get(subscription)) is None:
            its = self._waits_of[subscription] = set()
        its.add((peer, key))

    def _count_waiting(self, subscription: Subscription, limited: bool = True) -> None:
        if limited and subscription.waiting >= MOST_WAITING:
            message = f"a connection may have {MOST_WAITING} commands that wait for an answer"
            raise Refusal("too_many_requests", message, self._endpoint.network.base_timeout / 1000)
        subscription.waiting += 1

    def _take_waiting(self, peer: int, key: str) -> list[tuple[Subscription, Call]]:
        self._unanswered.pop((peer, key), None)
        waiting = self._waiting.pop((peer, key), [])
        for subscription, _ in waiting:
            self._waits_of[subscription].discard((peer, key))
        return waiting

    @staticmethod
    def _release(waiting: list[tuple[Subscription, Call]]) -> None:
        for subscription, call in waiting:
            subscription.release(call)


def name_of(app: str, command: Submit | Ask) -> RequestName:
    return app, command.peer, isinstance(command, Ask) and command.incoming, command.key


def _theirs(key: str) -> str:
    return f"/{key}"


def _differences(command: Submit, first: Status) -> list[str]:
    """An option that is left for the site to choose matches whatever it chose."""
    options = ("kind", "pairs", "confirmed", "min_fidelity", "bases", "deadline_ms", "hold_ms", "priority")
    given = ((option, getattr(command, option), getattr(first, option)) for option in options)
    return [
        option
        for option, now, then in given
        if now is not None and (micros(now) != micros(then) if option.endswith("_ms") else now != then)
    ]
