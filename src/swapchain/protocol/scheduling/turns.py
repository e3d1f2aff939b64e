"""The order of the pairs in one queue: self-clocked fair queueing of memory time.

A pair's *turn* is the memory time that its request has then had, over its priority. The least turn is next. Each queue
has a clock of its own, which only moves forward, and only when a pair leaves the queue in its turn. So however far a
light pair throws it, no other pair was waiting then.
"""

from mypy_extensions import mypyc_attr


@mypyc_attr(acyclic=True)
class TurnClock:
    def __init__(self) -> None:
        self.front = 0.0  # the latest turn that has been served
        self.trail = 0.0  # the same, as clients see it
        self._moved = 0  # when that last did

    def serve(self, turn: float) -> float:
        """Returns the front."""
        self.front = max(self.front, turn)
        return self.front

    def on_delivered(self, now: int, turn: float, lag: int) -> None:
        """New requests start behind the front by the time a client needs to ask again, so it goes on where it was."""
        self.trail += (turn - self.trail) * min((now - self._moved) / (lag + 1), 1.0)
        self._moved = now
