"""Reads one ledger's entries into the story of each request, and checks that they make sense together."""

from dataclasses import dataclass, field
from typing import NamedTuple

from swapchain.audit.findings import ms
from swapchain.audit.ledgers import Ledger
from swapchain.audit.rows import NEVER
from swapchain.formats import entries as e
from swapchain.formats.records import OUTSIDE


@dataclass(slots=True)
class Story:
    """One request. Of two values, the first is the sequencer's."""

    id: int
    origin: int  # 0 or 1
    entry: e.Request | None = None
    accepted: int = NEVER  # when it was on both disks
    pairs: int = 0
    hops: int = 0
    outcome: int = e.OPEN
    reason: int = 0
    settled: int = NEVER  # when its outcome was on both disks
    last_entry: int = NEVER  # the place in the sequencer's stream of the entry that ended it

    # From the traces.
    client: int = OUTSIDE
    measure: bool = False
    submitted: int = NEVER
    submit_life: int = 0  # the origin's life at the last SUBMIT
    repeats: int = 0
    refused: int = NEVER
    accept_life: list[int] = field(default_factory=lambda: [0, 0])  # the last in which each end was told
    outcome_life: list[int] = field(default_factory=lambda: [0, 0])
    told: list[int] = field(default_factory=lambda: [NEVER, NEVER])  # its outcome, for the first time


class Placed(NamedTuple):
    entry: e.Delivered
    position: int
    agreed: int


class Voided(NamedTuple):
    request: int
    agreed: int
    place: int  # in the sequencer's stream


class Stories:
    def __init__(self, ledger: Ledger) -> None:
        self.ledger = ledger
        self.requests: dict[int, Story] = {}
        self.delivered: dict[int, Placed] = {}
        self.voided: dict[int, Voided] = {}
        self._keys: dict[tuple[int, str, int], int] = {}
        for origin in (0, 1):
            for entry, agreed in zip(ledger.streams[origin], ledger.agreed[origin], strict=True):
                if isinstance(entry, e.Request):
                    self._request(entry, origin, agreed)
        position = 0
        for index, (entry, agreed) in enumerate(zip(ledger.streams[0], ledger.agreed[0], strict=True)):
            if isinstance(entry, e.Delivered):
                self._delivered(Placed(entry, position, agreed), index)
                position += 1
            elif isinstance(entry, e.Void):
                self.voided.setdefault(entry.chain, Voided(entry.request, agreed, index))
            elif isinstance(entry, e.Ended):
                self._ended(entry, agreed, index)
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
        self.requests[entry.id] = Story(entry.id, origin, entry, agreed, measure=entry.measure)

    def _open(self, request: int, agreed: int, what: str) -> Story | None:
        story = self.requests.get(request)
        if story is None:
            # The request's own entry may be on a disk that is gone.
            if agreed < NEVER and self.ledger.lost_at == -NEVER:
                self.ledger.report(
                    "outcome", agreed, f"{what} names request {request}, which it does not hold"
                )
        elif story.outcome != e.OPEN:
            words = f"{what} follows request {request}'s end as {e.OUTCOMES[story.outcome]}"
            self.ledger.report("outcome", agreed, f"{words} at {ms(story.settled)}")
            return None
        return story

    def _delivered(self, placed: Placed, index: int) -> None:
        chain = placed.entry.chain
        if self.delivered.setdefault(chain, placed) is not placed:
            self.ledger.report("order", placed.agreed, f"pair {chain} is delivered at two places")
        story = self._open(placed.entry.request, placed.agreed, "a delivered pair")
        if story and story.entry:
            story.pairs += 1
            if story.pairs == story.entry.pairs:
                story.outcome, story.settled, story.last_entry = e.DELIVERED, placed.agreed, index

    def _ended(self, entry: e.Ended, agreed: int, index: int) -> None:
        story = self._open(entry.request, agreed, "a second outcome")
        if not (story and story.entry):
            return
        story.outcome, story.reason, story.settled = entry.outcome, entry.reason, agreed
        story.last_entry = index
        if entry.outcome != e.EXPIRED and not (entry.outcome == e.FAILED and entry.reason):
            self.ledger.report("outcome", agreed, f"{entry} is neither an expiry nor a failure with a reason")
