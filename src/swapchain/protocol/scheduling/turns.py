"""The order of the pairs in one queue: self-clocked fair queueing of memory time.

A pair's *turn* is the memory time that its request has then had, over its priority. The least turn is next. Each queue
has a clock of its own, which only moves forward, and only when a pair leaves the queue in its turn. So however far a
light pair throws it, no other pair was waiting then. A large request that comes just after such a leap must not start
before it, or all its pairs would pass those of the requests that come later.
"""

from typing import Final

from librt.vecs import append, pop, vec
from mypy_extensions import mypyc_attr

_MOST_LEAD: Final = 32  # pairs that a request may gain by one move of the front


@mypyc_attr(acyclic=True)
class TurnClock:
    def __init__(self) -> None:
        self.front = 0.0  # the latest turn that has been served
        self.trail = 0.0  # the same, as clients see it
        self._moved = 0  # when that last did
        # Each move of the front that is longer than all later ones, and where it ended:
        self._moves = vec[float]()
        self._ends = vec[float]()
        # Of the last request for several pairs that was completed:
        self._left_turn = 0.0
        self._left_priority = 0.0
        self._left_at = 0
        self._left_until = 0

    def first_turn(self, submitted: int, priority: float) -> float:
        """A request waits long for its slowest pair. So the next of its priority goes on where it was."""
        if priority != self._left_priority or not self._left_at <= submitted < self._left_until:
            return self.trail
        self._left_until = 0
        return min(self._left_turn, self.trail)

    def next_turn(self, last: float, step: float, pairs: int) -> float:
        """Of a request for so many pairs, which are each a `step` after the `last`."""
        if pairs > _MOST_LEAD:
            for at in range(len(self._moves) - 1, -1, -1):
                if self._moves[at] > _MOST_LEAD * step:
                    return max(last + step, self._ends[at])
        return last + step

    def on_completed(self, now: int, turn: float, priority: float, lag: int) -> None:
        self._left_turn, self._left_priority = turn, priority
        self._left_at, self._left_until = now, now + 2 * lag

    def serve(self, turn: float) -> float:
        """Returns the front."""
        if (move := turn - self.front) > 0:
            while len(self._moves) and self._moves[len(self._moves) - 1] <= move:
                self._moves, _ = pop(self._moves)
                self._ends, _ = pop(self._ends)
            self._moves, self._ends = append(self._moves, move), append(self._ends, turn)
            self.front = turn
        return self.front

    def on_delivered(self, now: int, turn: float, lag: int) -> None:
        """New requests start behind the front by the time a client needs to ask again, so it goes on where it was."""
        self.trail += (turn - self.trail) * min((now - self._moved) / (lag + 1), 1.0)
        self._moved = now
