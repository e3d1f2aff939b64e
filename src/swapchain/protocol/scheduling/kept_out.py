"""The clients whose requests need more than their shares. They earn together, and take turns to enter one ledger.

The order is that of self-clocked fair queueing. A refused client keeps its turn, and counts while it is away.
"""

from heapq import heappop, heappush
from typing import Final

from swapchain.hardware.rng import RANGE, hash_wide
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.scheduling.waiting_list import Applicant

_LEAD: Final = 1.25  # the clock moves at most so many times as fast as if all clients shared each pair


class KeptOut:
    def __init__(self, base_timeout: int) -> None:
        self.clock = 0.0  # in pairs for each unit of priority
        self.price = 0.0  # the time that the clock takes for one of those
        self._base_timeout: Final = base_timeout
        self._moment: Final = base_timeout // 10 + 1
        self._latest_turn = 0.0  # that entered
        self._saved = 0.0  # pairs, or a debt
        self._saved_at = 0
        self._saved_price = 0.0
        self._away: Final[list[tuple[int, float]]] = []  # a heap of when each is due back, with its priority
        self._away_priorities = 0.0
        self._first_away = 0.0  # the least turn among those that are due back soon
        self._first_due = -NEVER

    def away(self, now: int) -> float:
        """The priorities of the refused clients that are yet to ask again."""
        while self._away_priorities and self._away[0][0] <= now:
            priority = heappop(self._away)[1]
            self._away_priorities = self._away_priorities - priority if self._away else 0.0
        return self._away_priorities

    def send_away(self, now: int, applicant: Applicant) -> int:
        """Returns how soon the client should ask again: well before its turn, and about once in a base timeout."""
        wait = min((applicant.turn - self._latest_turn) * self.price / 4, applicant.allowed / 2)
        least = max(self._base_timeout - (now - applicant.came), self._moment)
        retry = int(max(wait, float(least)) * (0.5 + hash_wide(0, applicant.id) / RANGE))
        if applicant.returned:  # or it may never come back
            heappush(self._away, (now + retry, applicant.priority))
            self._away_priorities += applicant.priority
            if retry < 4 * self._base_timeout and (
                now >= self._first_due or applicant.turn <= self._first_away
            ):
                self._first_away, self._first_due = applicant.turn, now + retry + self._moment
        return retry

    def yields_until(self, applicant: Applicant) -> int:
        """Where turns are far apart, a client does not lose its own between a refusal and its next try."""
        return (
            self._first_due
            if (applicant.turn - self._first_away) * self.price > self._base_timeout
            else -NEVER
        )

    def pays_from(self, now: int, pairs: int, spare: float, priorities: float, price: float) -> int:
        """Now, if they will have earned so many pairs within the time to `spare`. Otherwise when to look again.

        Savings buy less when the price rises, but a debt is not paid at an old price.
        """
        if not price:
            self._saved, self._saved_at, self._saved_price = float(pairs), now, 0.0
            return now
        rate, saved = (
            priorities / price,
            self._saved * (self._saved_price / price if self._saved > 0 else 1.0),
        )
        self._saved = min(saved + rate * (now - self._saved_at), float(pairs))
        self._saved_at, self._saved_price = now, price
        lacking = pairs - self._saved - rate * spare
        return (
            now
            if lacking <= 0
            else now + self._moment + int(min(2 * lacking / rate, float(self._base_timeout)))
        )

    def on_admitted(self, applicant: Applicant, priorities: float) -> None:
        """A very light request must not throw the clock far ahead of the clients that are away."""
        self._saved -= applicant.pairs
        self.clock = min(max(self.clock, applicant.turn), self.clock + _LEAD * applicant.pairs / priorities)
        self._latest_turn = applicant.turn
        if applicant.turn <= self._first_away:
            self._first_due = -NEVER

    def forgive(self) -> None:
        self._saved = 0.0
