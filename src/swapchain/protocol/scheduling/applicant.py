"""A request that has been submitted at this site, and has not entered its ledger."""

from typing import Final, final

from mypy_extensions import i64

from swapchain.formats.entries import Request
from swapchain.planning.booking.route import Route
from swapchain.protocol.identities import stamp_of
from swapchain.protocol.packed_entry import PackedEntry, pack_request
from swapchain.protocol.request_terms import RequestTerms

_MOST_OPEN: Final = 20_000  # unless its routes need more to stay busy


@final
class Applicant(RequestTerms):
    """The `key` and the `bases` are in UTF-8. Admission may read its other fields once it has had `apply`."""

    route: Route

    def __init__(
        self, identity: i64, peer: i64, key: bytes, serial: i64, measure: bool, pairs: i64, deadline: i64, hold: i64,
        confirmed: bool, min_fidelity: float, bases: bytes, priority: float, qubit: bool,
    ) -> None:  # fmt: skip
        super().__init__(
            identity, peer, True, serial, measure, pairs, deadline, hold, confirmed, min_fidelity, priority
        )
        self.key: Final = key
        self._bases: Final = bases
        self._qubit: Final = qubit
        self.returned = False  # after a refusal
        self.light = False  # Its priority was far below the usual one when it began to wait.
        self.came: i64 = 0
        self.allowed = 0.0  # the time from its submission to its deadline
        self.chain_time: i64 = 0  # no less than a round trip
        self.window: i64 = 0  # pairs that fill its routes
        self.since: i64 = 0  # when its client was first kept out
        self.rank = 0.0  # the least enters first
        self.gives_up: i64 = 0

    def apply(self, now: i64, route: Route, window: i64, since: i64) -> None:
        self.came = self.gives_up = now
        self.allowed = float(self.deadline - min(now, stamp_of(self.id)))
        self.route, self.chain_time, self.window = route, route.lead + route.takes, window
        self.since, self.returned, self.rank = since, since < now, float(since)

    @property
    def most_open(self) -> i64:
        """Requests in its ledger. As many may wait."""
        return max(2 * self.window, _MOST_OPEN)

    def kept_out(self, now: i64) -> float:
        """For how long its client has been kept out, weighed by its priority."""
        return float(now - self.since) * self.priority

    def packed(self, planner: i64) -> PackedEntry:
        """Its entry in the ledger, which names the end that books its chains."""
        return pack_request(
            self.id, self.key, self.serial, self.measure, self.pairs, self.deadline, self.hold, self.confirmed,
            self.min_fidelity, self._bases, planner, self.priority, self._qubit,
        )  # fmt: skip

    @property
    def request(self) -> Request:
        """This is slow. A request that enters its ledger never needs it."""
        return Request(
            self.id, self.key.decode(), self.serial, self.measure, self.pairs, self.deadline, self.hold, self.confirmed,
            self.min_fidelity, self._bases.decode(), -1, self.priority, self._qubit,
        )  # fmt: skip


def applicant_of(peer: i64, request: Request) -> Applicant:
    return Applicant(
        request.id, peer, request.key.encode(), request.serial, request.measure, request.pairs, request.deadline,
        request.hold, request.confirmed, float(request.min_fidelity), request.bases.encode(), float(request.priority),
        request.qubit,
    )  # fmt: skip
