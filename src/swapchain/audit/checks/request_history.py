"""Reads one ledger's entries into the history of each request, and checks that they make sense together."""

from swapchain.audit.checks.ledgers import MergedLedger
from swapchain.audit.findings import ms
from swapchain.audit.rows import NEVER
from swapchain.formats import entries as e
from swapchain.formats.records import OUTSIDE


class RequestHistory:
    """One request. Of two values, the first is the sequencer's."""

    def __init__(
        self, identity: int, origin: int, entry: e.Request | None = None, accepted: int = NEVER
    ) -> None:
        self.id = identity
        self.origin = origin  # 0 or 1
        self.entry = entry
        self.accepted = accepted  # when it was on both disks
        self.pairs = 0
        self.hops = 0
        self.outcome = e.OPEN
        self.reason = 0
        self.cancelled = NEVER  # when a `Cancel` of it was first on both disks
        self.newest_pair = 0  # the highest identity among its delivered pairs
        self.settled = NEVER  # when its outcome was on both disks
        self.last_entry = NEVER  # the place in the sequencer's stream of the entry that ended it

        # From the traces.
        self.client = OUTSIDE
        self.measure = entry is not None and entry.measure
        self.submitted = NEVER
        self.submit_incarnation = 0  # the origin's incarnation at the last SUBMIT
        self.repeats = 0
        self.refused = NEVER
        self.accept_incarnation = [0, 0]  # the last in which each end was told
        self.outcome_incarnation = [0, 0]
        self.told = [NEVER, NEVER]  # its outcome, for the first time


class DeliveredEntry:
    def __init__(self, entry: e.Delivered, position: int, agreed: int) -> None:
        self.entry = entry
        self.request: int = entry.request
        self.grade: int = entry.grade
        self.position = position
        self.agreed = agreed


class VoidEntry:
    def __init__(self, request: int, agreed: int, place: int) -> None:
        self.request = request
        self.agreed = agreed
        self.place = place  # in the sequencer's stream


class RequestHistories:
    def __init__(self, ledger: MergedLedger) -> None:
        self.ledger = ledger
        self.requests: dict[int, RequestHistory] = {}
        self.delivered: dict[int, DeliveredEntry] = {}
        self.voided: dict[int, VoidEntry] = {}
        self._keys: dict[tuple[int, str, int], int] = {}
        for origin in range(2):
            times = ledger.agreed[origin]
            for index, entry in enumerate(ledger.streams[origin]):
                if type(entry) is e.Request:
                    self._request(entry, origin, times[index])
        for origin in range(2):
            for entry, agreed in zip(ledger.streams[origin], ledger.agreed[origin], strict=True):
                if type(entry) is e.Cancel and (history := self.requests.get(entry.request)):
                    history.cancelled = min(history.cancelled, agreed)
        position, times = 0, ledger.agreed[0]
        for index, entry in enumerate(ledger.streams[0]):
            if type(entry) is e.Delivered:
                self._delivered(DeliveredEntry(entry, position, times[index]), index)
                position += 1
            elif type(entry) is e.Void:
                self.voided.setdefault(entry.chain, VoidEntry(entry.request, times[index], index))
            elif type(entry) is e.Ended:
                self._ended(entry, times[index], index)
        for chain in self.voided.keys() & self.delivered.keys():
            ledger.report("outcome", self.voided[chain].agreed, f"pair {chain} is both delivered and void")

    def voided_at(self, chain: int) -> int:
        """When the pair's `Void` was on both disks."""
        return self.voided[chain].agreed if chain in self.voided else NEVER

    def _request(self, entry: e.Request, origin: int, agreed: int) -> None:
        if entry.id in self.requests:
            self.ledger.report("outcome", agreed, f"request {entry.id} is entered twice")
            return
        first = self._keys.setdefault((origin, entry.key, entry.serial), entry.id)
        if entry.key and first != entry.id:
            self.ledger.report(
                "outcome", agreed, f"requests {first} and {entry.id} share the key {entry.key!r}"
            )
        self.requests[entry.id] = RequestHistory(entry.id, origin, entry, agreed)

    def _open(self, request: int, agreed: int, what: str) -> RequestHistory | None:
        history = self.requests.get(request)
        if history is None:
            # The request's own entry may be on a disk that is gone.
            if agreed < NEVER and self.ledger.lost_at == -NEVER:
                self.ledger.report(
                    "outcome", agreed, f"{what} names request {request}, which it does not hold"
                )
        elif history.outcome != e.OPEN:
            message = f"{what} follows request {request}'s end as {e.OUTCOMES[history.outcome]}"
            self.ledger.report("outcome", agreed, f"{message} at {ms(history.settled)}")
            return None
        return history

    def _delivered(self, delivery: DeliveredEntry, index: int) -> None:
        chain = delivery.entry.chain
        if self.delivered.setdefault(chain, delivery) is not delivery:
            self.ledger.report("order", delivery.agreed, f"pair {chain} is delivered at two places")
        history = self._open(delivery.request, delivery.agreed, "a delivered pair")
        if history is not None and history.entry is not None:
            history.pairs += 1
            history.newest_pair = max(history.newest_pair, chain)
            if history.pairs == history.entry.pairs:
                history.outcome, history.settled, history.last_entry = e.DELIVERED, delivery.agreed, index

    def _ended(self, entry: e.Ended, agreed: int, index: int) -> None:
        history = self._open(entry.request, agreed, "a second outcome")
        if not (history and history.entry):
            return
        history.outcome, history.reason, history.settled = entry.outcome, entry.reason, agreed
        history.last_entry = index
        if entry.outcome != e.EXPIRED and not (entry.outcome == e.FAILED and entry.reason):
            self.ledger.report("outcome", agreed, f"{entry} is neither an expiry nor a failure with a reason")
