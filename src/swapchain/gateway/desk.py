"""Takes outside clients' requests to the endpoint, and answers `submit`, `ask` and `cancel`.

A command is answered from agreed history only. So it waits while its ledger is unreconciled, and while the
request that it names is on its way to the two disks; then it goes back to its reader, to be tried again.
"""

from typing import Final

from msgspec.structs import replace

from swapchain.formats import records
from swapchain.formats.entries import Request
from swapchain.gateway.history import History, Topic
from swapchain.gateway.reader import Reader
from swapchain.gateway.wire import MOST_OPEN, MOST_WAITING, Ask, Cancel, Refusal, Status, Submit, app_of
from swapchain.protocol.endpoint import Endpoint
from swapchain.protocol.identity import stamp_of
from swapchain.scenario.model import micros
from swapchain.storage.space import announced_full

_HOLDS: Final = (5000, 2000, 1000)  # a request that names no hold gets the longest of these that fits
_RECONCILING: Final = ""  # in place of a key: waits for the whole ledger
_CLOSING: Final = "the network is shutting down"
_CLOSING_RETRY_MS: Final = 1000.0


class Desk:
    def __init__(self, endpoint: Endpoint, history: History) -> None:
        kit = endpoint.kit
        self.peers = {kit.network.names[node]: node for node in kit.network.endpoints if node != kit.me}
        self.stalled = False  # time stands still for lack of room, so the endpoint must be left alone
        self._closing = False  # the run could never end if new requests kept coming
        self._endpoint = endpoint
        self._history = history
        # By peer and ledger key. A key is here from its submission until its answer, even if no one waits.
        self._waiting: dict[tuple[int, str], list[tuple[Reader, Submit | Ask]]] = {}
        self._unanswered: dict[tuple[int, str], int] = {}  # the identities of those requests
        self._open: dict[str, set[int]] = {}  # by application: the unfinished requests that it submitted here
        self._cancelled: set[int] = set()
        self._unrecalled = set(
            self.peers.values() if kit.boot else ()
        )  # whose ledgers the history still lacks

    def close(self, now: int) -> None:
        """Refuse new requests from now on, and those that wait for admission."""
        self._closing = True
        self._endpoint.refuse_waiting(now, micros(_CLOSING_RETRY_MS), _CLOSING)

    def reconciled(self, peer: str) -> bool:
        account = self._endpoint.accounts.get(self.peers[peer])
        return account is None or (account.ready and not (self.stalled and account.peer in self._unrecalled))

    def disk_full(self) -> Refusal:
        return Refusal(
            "disk_full", "the run folder's disk is full", 20 * self._endpoint.kit.network.beat / 1000
        )

    def number(self, peer: str) -> int:
        if peer not in self.peers:
            raise Refusal("unknown_peer", f"{peer[:100]!r} is not one of the other sites")
        return self.peers[peer]

    def handle(self, now: int, reader: Reader, command: Submit | Ask) -> None:
        app, peer = reader.connection.app, self.number(command.peer)
        key, incoming = f"{app}/{command.key}", isinstance(command, Ask) and command.incoming
        if not self.reconciled(command.peer):
            self._wait(peer, _RECONCILING, reader, command)
        elif status := self._history.find(Topic(app, command.peer), incoming, command.key):
            self._answer(now, reader, command, status)
        elif not incoming and (peer, key) in self._waiting:
            self._wait(peer, key, reader, command)
            if isinstance(command, Cancel):
                self._endpoint.cancel_waiting(now, peer, self._unanswered[peer, key])
        elif isinstance(command, Submit):
            self._submit(now, peer, key, reader, command)
        else:
            raise Refusal("unknown_request", f"no request with {command.peer} has the key {command.key!r}")

    def on_accepted(self, peer: int, request: Request, app: str, incoming: bool) -> None:
        if not incoming:
            self._open.setdefault(app, set()).add(request.id)
            self._release(self._take_waiting(peer, request.key))

    def on_refused(self, peer: int, request: Request, refusal: Refusal) -> None:
        self.on_ended(request)
        waiting = self._take_waiting(peer, request.key)
        for reader, command in waiting[:1]:
            reader.waiting -= 1
            reader.connection.refuse(refusal, command.ref)
            reader.connection.flush()
        self._release(waiting[1:])

    def on_ended(self, request: Request) -> None:
        app = app_of(request.key)
        self._cancelled.discard(request.id)
        self._open.setdefault(app, set()).discard(request.id)
        if not self._open[app]:
            del self._open[app]

    def on_reconciled(self, peer: int) -> None:
        self._unrecalled.discard(peer)
        self._release(self._waiting.pop((peer, _RECONCILING), []))

    def forget(self, reader: Reader) -> None:
        for waiting in self._waiting.values() if reader.waiting else ():
            waiting[:] = [entry for entry in waiting if entry[0] is not reader]

    def _submit(self, now: int, peer: int, key: str, reader: Reader, command: Submit) -> None:
        endpoint, app = self._endpoint, reader.connection.app
        if self.stalled or announced_full():
            raise self.disk_full()
        if self._closing:
            raise Refusal("unreachable", _CLOSING, _CLOSING_RETRY_MS)
        if len(self._open.get(app, ())) >= MOST_OPEN:
            message = f"an application may have {MOST_OPEN} unfinished requests at a site"
            raise Refusal("too_many_requests", message, endpoint.kit.network.beat / 1000)
        if now < endpoint.identities.available_at():
            reader.errands.appendleft(command)
            return
        self._wait(peer, key, reader, command)
        identity, measure = endpoint.identities.take(now), command.kind == "measure"
        least = command.min_fidelity
        if least is None:
            least = endpoint.kit.network.scenario.load.min_fidelity
        request = Request(
            identity, key, 0, measure, command.pairs, stamp_of(identity) + micros(command.deadline_ms),
            micros(command.hold_ms or 0), command.confirmed, least, command.bases,
        )  # fmt: skip
        if command.hold_ms is None and not measure:
            request.hold = self._longest_hold(peer, request)
        self._open.setdefault(app, set()).add(identity)
        self._unanswered[peer, key] = identity
        endpoint.kit.trace.record(records.SUBMIT, identity, records.OUTSIDE, 0, peer, 0, int(measure))
        endpoint.submit(now, peer, request)

    def _longest_hold(self, peer: int, request: Request) -> int:
        flow = self._endpoint.booker.flow
        return next(
            (hold for hold in _HOLDS if flow(peer, replace(request, hold=hold)).offer.plans), _HOLDS[-1]
        )

    def _answer(self, now: int, reader: Reader, command: Submit | Ask, status: Status) -> None:
        if isinstance(command, Submit) and (terms := _differences(command, status)):
            raise Refusal(
                "key_conflict", f"the key {command.key!r} names a request with other {', '.join(terms)}"
            )
        identity = int(status.request)
        if isinstance(command, Cancel) and status.outcome == "open" and identity not in self._cancelled:
            self._cancelled.add(identity)
            self._endpoint.cancel(now, self._endpoint.accounts[self.peers[status.peer]].jobs[identity])
        reader.expect(status)
        reader.connection.send(replace(status, ref=command.ref))

    def _wait(self, peer: int, key: str, reader: Reader, command: Submit | Ask) -> None:
        if reader.waiting >= MOST_WAITING:
            message = f"a connection may have {MOST_WAITING} commands that wait for an answer"
            raise Refusal("too_many_requests", message, self._endpoint.kit.network.beat / 1000)
        reader.waiting += 1
        self._waiting.setdefault((peer, key), []).append((reader, command))

    def _take_waiting(self, peer: int, key: str) -> list[tuple[Reader, Submit | Ask]]:
        self._unanswered.pop((peer, key), None)
        return self._waiting.pop((peer, key), [])

    @staticmethod
    def _release(waiting: list[tuple[Reader, Submit | Ask]]) -> None:
        for reader, command in waiting:
            reader.waiting -= 1
            reader.errands.append(command)
            reader.connection.ask_for_turn()


def _differences(command: Submit, first: Status) -> list[str]:
    """A term that is left for the site to choose matches whatever it chose."""
    terms = ("kind", "pairs", "confirmed", "min_fidelity", "bases", "deadline_ms", "hold_ms")
    given = ((term, getattr(command, term), getattr(first, term)) for term in terms)
    return [
        term
        for term, now, then in given
        if now is not None and (micros(now) != micros(then) if term.endswith("_ms") else now != then)
    ]
