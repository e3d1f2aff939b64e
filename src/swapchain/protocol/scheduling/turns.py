"""The order of the pairs in one queue: self-clocked fair queueing of memory time.

A pair's *turn* is the memory time that its request has then had, over its priority. The least turn is next. Each queue
has a clock of its own, which only moves forward, and only when a pair leaves the queue in its turn. So however far a
light pair throws it, no other pair was waiting then. A large request that comes just after such a leap must not start
before it, or all its pairs would pass those of the requests that come later.
"""

from typing import Final, final

from mypy_extensions import i64, mypyc_attr

_MOST_LEAD: Final = 32  # pairs that a request may gain by one move of the front


@final
@mypyc_attr(acyclic=True)
class _Move:
    def __init__(self, length: float, end: float, before: "_Move | None") -> None:
        self.length: Final = length
        self.end: Final = end
        self.before: Final = before


@final
@mypyc_attr(acyclic=True)
class TurnClock:
    def __init__(self) -> None:
        self.front = 0.0  # the latest turn that has been served
        self.trail = 0.0  # the same, as clients see it
        self._moved: i64 = 0  # when that last did
        # Each move of the front that is longer than all later ones, and where it ended. The latest is kept apart, and
        # usually takes the place of the one before.
        self._move = 0.0
        self._earlier: _Move | None = None
        # Of the last request for several pairs that was completed:
        self._left_turn = 0.0
        self._left_priority = 0.0
        self._left_at: i64 = 0
        self._left_until: i64 = 0

    def first_turn(self, submitted: i64, priority: float) -> float:
        """A request waits long for its slowest pair. So the next of its priority goes on where it was."""
        if priority != self._left_priority or not self._left_at <= submitted < self._left_until:
            return self.trail
        self._left_until = 0
        return min(self._left_turn, self.trail)

    def next_turn(self, last: float, step: float, pairs: i64) -> float:
        """Of a request for so many pairs, which are each a `step` after the `last`."""
        if pairs > _MOST_LEAD:
            if self._move > _MOST_LEAD * step:
                return max(last + step, self.front)
            earlier = self._earlier
            while earlier is not None:
                if earlier.length > _MOST_LEAD * step:
                    return max(last + step, earlier.end)
                earlier = earlier.before
        return last + step

    def on_completed(self, now: i64, turn: float, priority: float, lag: i64) -> None:
        self._left_turn, self._left_priority = turn, priority
        self._left_at, self._left_until = now, now + 2 * lag

    def serve(self, turn: float) -> float:
        """Returns the front."""
        if (move := turn - self.front) > 0:
            if self._move > move:
                self._earlier = _Move(self._move, self.front, self._earlier)
            else:
                while self._earlier is not None and self._earlier.length <= move:
                    self._earlier = self._earlier.before
            self._move, self.front = move, turn
        return self.front

    def on_delivered(self, now: i64, turn: float, lag: i64) -> None:
        """New requests start behind the front by the time a client needs to ask again, so it goes on where it was."""
        self.trail += (turn - self.trail) * min(float(now - self._moved) / float(lag + 1), 1.0)
        self._moved = now
