"""What the parties of an application share, as threads of one process.

A pair or a message is entered here when it is asked for or sent, so both ends have one account of it. It can be used
only once it has come through the network.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from math import inf
from threading import Lock
from typing import NamedTuple

from swapchain.client import Delivered, Qubit
from swapchain.netqasm_backend.bases import Turns


@dataclass
class Pair:
    order: int  # the creator's count of its earlier calls
    asked_ms: float
    made_ms: float = inf  # when it first opened at an end, or its first bit came
    position: int = 0


@dataclass
class Half:
    pair: Pair
    basis: Turns | None  # unless it is kept
    flip: int = 0  # of its bit
    held: Qubit | int | None = None  # once it is delivered


class Letter(NamedTuple):
    number: int  # among all from its sender to this party, from 1
    content: object


class Desk:
    """All that is on its way to one party, or waits there."""

    def __init__(self, site: str) -> None:
        self.site = site
        self.finished = False
        self.wake: Callable[[], object] = lambda: None  # for any thread
        self.letters: dict[tuple[str, int], deque[Letter]] = defaultdict(deque)  # by sender and socket
        self.halves: dict[tuple[str, int, bool], deque[Half]] = defaultdict(
            deque
        )  # by peer, socket and `incoming`
        self.undelivered: dict[str, deque[Half]] = defaultdict(deque)  # by their request's key


class Company:
    """`sites` has each party's. With `leased`, their kept pairs need not be confirmed."""

    def __init__(self, sites: dict[str, str], leased: bool = False) -> None:
        self.names, self.leased = list(sites), leased
        self.stuck: set[str] = set()  # they wait for each other, and nothing is on its way to any
        self._desks = {name: Desk(site) for name, site in sites.items()}
        self._lock = Lock()
        self._starts_ms: dict[str, float] = {}
        self._seen_ms: dict[str, float] = {}  # by pair
        self._waiting: dict[str, Callable[[], object]] = {}

    def desk(self, party: str) -> Desk:
        if party not in self._desks:
            raise ValueError(f"the application has no party {party!r}")
        return self._desks[party]

    def propose_start(self, party: str, at_ms: float) -> float | None:
        """Returns the start once all have proposed one. Until then, no party may sleep past its own."""
        with self._lock:
            if len(self._starts_ms) < len(self.names):
                self._starts_ms[party] = at_ms
            return max(self._starts_ms.values()) if len(self._starts_ms) == len(self.names) else None

    def note_sight(self, pair: str, at_ms: float) -> None:
        with self._lock:
            self._seen_ms[pair] = min(at_ms, self._seen_ms.get(pair, inf))

    def settle(self, pair: Pair, verdict: Delivered) -> None:
        """The first end to hear the verdict fixes what both are told."""
        with self._lock:
            seen_ms = self._seen_ms.pop(verdict.pair, inf)
            if pair.made_ms == inf:
                pair.made_ms, pair.position = seen_ms, verdict.position

    @contextmanager
    def waiting(self, party: str, will_end: Callable[[], object]) -> Iterator[None]:
        """`will_end` says whether the wait needs no further step of another party."""
        with self._lock:
            self._waiting[party] = will_end
            self._look_for_deadlock()
        try:
            yield
        finally:
            with self._lock:
                del self._waiting[party]
                self.stuck.discard(party)

    def finish(self, party: str) -> None:
        with self._lock:
            self._desks[party].finished = True
            self._look_for_deadlock()
            self._wake_all()

    def _look_for_deadlock(self) -> None:
        left = {name for name, desk in self._desks.items() if not desk.finished}
        if left == self._waiting.keys() - self.stuck and not any(
            will_end() for will_end in self._waiting.values()
        ):
            self.stuck = left
            self._wake_all()

    def _wake_all(self) -> None:
        for party in self._waiting:
            self._desks[party].wake()
