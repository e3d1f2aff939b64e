"""The host's side of simulated time. It raises the nodes' limit step by step, as far as the pace and its plans allow.

Whatever the host does at a given time, such as a fault, it does with the limit just before that time, once every
event up to there has been handled. So a slow machine costs wall time, and changes nothing else.
"""

from collections import deque
from collections.abc import Callable
from pathlib import Path
from time import monotonic
from typing import Final

from swapchain.cluster.clock import _dispatch
from swapchain.cluster.clock.bounds import Bounds
from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.files.space import succeeds
from swapchain.protocol.interfaces import NEVER

# All in wall seconds.
_MARK_AHEAD: Final = 2.0
_STEP: Final = 0.01
_LIVE_STEP: Final = 0.001  # with outside clients, while the nodes have something to do
_LEAD: Final = 0.04  # how far the limit is ahead of the nodes, without outside clients
_SLIP: Final = 0.1  # with outside clients, the most time that is made up for after a delay
_SPEED_OVER: Final = 1.0
_STALL: Final = 0.2
_LAG_OVER: Final = 0.5
_HARMLESS_LAG: Final = 0.005


def rate_over(readings: deque[tuple[float, int]]) -> float:
    """How much a count has grown per wall second, from readings of the wall time and the count."""
    if len(readings) < 2:
        return 0.0
    (then, before), (wall, count) = readings[0], readings[-1]
    return (count - before) / (wall - then)


class Timekeeper:
    """`edges` are the ends of the measurement window. A `live` cluster has outside clients."""

    def __init__(
        self, folder: Path, bounds: Bounds, base_timeout: int, edges: tuple[int, int], live: bool
    ) -> None:
        self.mark = HighWaterMark(folder)
        self.origin = self.mark.time
        # Among several machines: is told the mark, and returns as much of it as a majority has recorded.
        self.reserve: Callable[[int], int] = lambda mark: mark
        self.margin = 0  # the mark is at least so far ahead of the limit
        self.longest_stride = NEVER  # and at most so much further, however fast a skip or a hurry has been
        self.earlier_speed = 0.0  # of a resumed run, if its window was over by its checkpoint
        self.held_before = NEVER  # for a checkpoint
        self.may_end_at = NEVER  # the faults of this time wait until it is known that the run goes on
        self.still_for = 0.0  # wall seconds that the host has spent watching the nodes get no further
        self._looked_at = monotonic()
        self._bounds = bounds
        self._base_timeout = base_timeout
        self._live = live
        self._edges = list(edges)
        self._passed: list[tuple[int, float]] = []  # the simulated and the wall time of each edge
        self._readings: deque[tuple[float, int]] = deque()
        self._reached = self.origin
        self._pace: tuple[float, int, float] | None = None  # a speed, and a time with its wall time
        self._skip_to = 0
        self._rescued = 0.0
        self._stalled_at = 0.0
        self._least_lag, self._lag_since = NEVER, monotonic()
        self._marked_at = monotonic()

    def start_at(self, origin: int) -> None:
        """Before any node has started."""
        self.origin = self._reached = origin
        self.mark.write(origin + 1)
        self.reserve(self.mark.time)
        self._bounds.set_limit(origin - 1)

    def now(self) -> int:
        """The time at which what the host does now takes effect."""
        return self._bounds.limit() + 1

    def unused(self) -> int:
        """No node has acted at this time or later."""
        return self._bounds.highest() + 1

    def acted(self) -> int:
        """As `unused`, but 0 while this host only waits at its origin for the others to get there."""
        return self.unused() if self._bounds.floor() > self.origin else 0

    def reached(self) -> int:
        """Every event before this time has been handled."""
        bounds, now = self._bounds, self.now()  # first, since another thread may raise the limit
        handled = now if bounds.complete() else bounds.floor()
        # Once `hold_at` has lowered the limit, a node that comes back may still act from there on.
        self._reached = max(self._reached, min(handled, self.now()))
        return self._reached

    def is_held(self) -> bool:
        """Whether the host must leave the nodes as they are, just before `now`."""
        return self.now() >= self.held_before or self.now() == self.may_end_at

    def speed(self) -> float:
        """Simulated seconds per wall second, lately."""
        return rate_over(self._readings) / 1e6

    def steady_speed(self) -> float:
        """The `speed`, or 0 if time has lately stood still, perhaps for a fault that is not yet known."""
        return self.speed() if monotonic() > self._stalled_at + _SPEED_OVER else 0.0

    def hold_at(self, time: int) -> None:
        """Take the limit back to a time that some node, which is about to leave, has not passed."""
        self._bounds.set_limit(min(time, self._bounds.limit()))

    def skip_to(self, time: int) -> None:
        """Other machines have got this far without us, so the pace does not apply until then."""
        self._skip_to = time

    def step(self, stop: int, speed: float | None) -> float:
        """Let the nodes go on, to just before `stop` at most. Returns the wall seconds until the next step."""
        bounds, wall, stop = self._bounds, monotonic(), min(stop, self.held_before, self.may_end_at)
        complete, reached = bounds.complete(), self.reached()
        self._note_progress(wall, reached)
        bounds.set_speed(self.speed())
        if wall > self._rescued + _STEP:
            self._rescued = wall
            _dispatch.rescue()
        edge = self._pass_edges(wall, reached, self._clock(wall, speed))
        clock = self._clock(wall, speed)  # again, since passing an edge restarts the pace

        lead = (
            self._base_timeout if self._live else max(4 * self._base_timeout, int(_LEAD * self.speed() * 1e6))
        )
        # Until the limit is first raised, the last search may be from before there were any nodes.
        searched = complete and bounds.limit() >= self.origin
        upcoming = min(bounds.earliest(), stop, edge, clock) if searched else NEVER
        quiet_until = max(upcoming, reached) if upcoming < NEVER else reached
        paced = clock if self._live or speed is None else clock + int(_LEAD * speed * 1e6)
        if bounds.limit() >= paced - int(_LIVE_STEP * (speed or 0.0) * 5e5) and paced < min(stop, edge):
            paced = bounds.limit()  # too small a step to wake anybody for
        limit = min(quiet_until + lead, stop - 1, edge - 1, paced)
        limit = max(limit, min(self._skip_to, stop - 1, edge - 1), bounds.limit())
        self._keep_mark_ahead(wall, limit, lead)
        # Time stands still while the disk has no room, or no majority answers.
        limit = max(min(limit, self.reserve(self.mark.time) - 1), bounds.limit())
        bounds.set_limit(limit)

        if bounds.complete() and reached <= limit < paced:  # nothing was due, so there is nothing to wait for
            return 0.0
        if speed is not None and self._live and clock - limit > _SLIP * speed * 1e6:
            self._pace = speed, limit + int(_SLIP * speed * 1e6), wall
        if self._live and bounds.leaving:
            self._give_up_lead(wall, clock - reached)
        return self._until_next_step(speed, clock, edge)

    def _give_up_lead(self, wall: float, lag: int) -> None:
        """Nodes cannot pass another machine's, and commands wait for the clock. So a lasting lag sets it back."""
        self._least_lag = min(self._least_lag, lag) if self._pace else 0
        if wall > self._lag_since + _LAG_OVER:
            if self._pace and self._least_lag > _HARMLESS_LAG * self._pace[0] * 1e6:
                speed, time, then = self._pace
                self._pace = (
                    speed,
                    time - min(self._least_lag, self._clock(wall, speed) - self._reached),
                    then,
                )
            self._least_lag, self._lag_since = NEVER, wall

    def _until_next_step(self, speed: float | None, clock: int, edge: int) -> float:
        bounds = self._bounds
        if speed is None:
            return _LIVE_STEP if self._live else _STEP
        if not self._live:
            return min(_STEP, (edge - clock) / speed / 1e6) if clock < edge else _STEP
        if bounds.complete():
            needless = (int(bounds.earliest()) - clock) / speed / 1e6
        else:  # a step costs a tenth of a millisecond, and is of no use to nodes that are far from their limit
            needless = bounds.wall_seconds(bounds.limit() - self._reached) / 4
        return min(max(needless, _LIVE_STEP), _STEP)

    def close_window(self, time: int) -> None:
        """Bring the measurement window's end forward."""
        self._edges = [min(edge, time) for edge in self._edges]

    def has_passed(self, time: int) -> bool:
        """Whether the nodes have reached this time, and the pace has too if the window ends by then."""
        return self.reached() >= time and all(edge > time for edge in self._edges[len(self._passed) :])

    def stop(self) -> int:
        """Once no node runs. Returns the end of this use of the folder; the next may go on from right after it."""
        end = self.unused()
        self._passed += [(self.reached(), monotonic())] * (2 - len(self._passed))
        self.mark.write(end + 1)
        self.reserve(self.mark.time)
        return end

    def opened(self) -> tuple[int, float] | None:
        """The simulated and the wall time at which the measurement window began."""
        return self._passed[0] if self._passed else None

    def carry_on(self, opened: tuple[int, float] | None, origin: int) -> None:
        """The window of an earlier host goes on, unless it is over by then. So a setback counts against the speed."""
        if opened is not None and origin < self._edges[1]:
            self._passed = [opened]

    def measured_speed(self) -> float:
        """Over the measurement window."""
        (first, opened), (last, closed) = self._passed if len(self._passed) == 2 else [(0, 0.0)] * 2
        return (
            (last - first) / 1e6 / (closed - opened)
            if last > first and closed > opened
            else self.earlier_speed
        )

    def _keep_mark_ahead(self, wall: float, limit: int, lead: int) -> None:
        """A host that joins starts at the mark, and waits there for the others. So it comes down when they slow."""
        ahead = max(limit, self._bounds.highest()) + self.margin + lead
        ahead += min(int(_MARK_AHEAD * min(self.speed(), 1e4) * 1e6), self.longest_stride)
        too_far = wall > self._marked_at + _MARK_AHEAD and self.mark.time > ahead
        if limit + self.margin >= self.mark.time or too_far:
            self._marked_at = wall
            succeeds(lambda: self.mark.write(ahead))
        elif self._live and min(self.still_for, wall - self._marked_at) > _MARK_AHEAD:
            self._marked_at = wall  # if the nodes wait for a disk that hangs or fails, this shows the host so
            succeeds(lambda: self.mark.write(self.mark.time))

    def _note_progress(self, wall: float, reached: int) -> None:
        readings = self._readings
        watched = min(wall - self._looked_at, _SPEED_OVER)  # it may have been suspended
        self._looked_at = wall
        self.still_for = self.still_for + watched if readings and reached <= readings[-1][1] else 0.0
        if max(self.still_for, watched) > _STALL:
            self._stalled_at = wall
        if not readings or wall > readings[-1][0] + _LIVE_STEP:
            readings.append((wall, reached))
        while len(readings) > 2 and readings[1][0] < wall - _SPEED_OVER:
            readings.popleft()

    def _clock(self, wall: float, speed: float | None) -> int:
        """How far the pace allows."""
        if speed is None:
            self._pace = None
            return NEVER
        if self._pace is None or self._pace[0] != speed:
            self._pace = speed, self._reached, wall
        _, time, then = self._pace
        clock = time + int((wall - then) * speed * 1e6)
        # A stall sets the pace back but not the limit, so afterwards the nodes may pass the pace.
        if clock < (least := max(self._skip_to, self._reached - 1 if self._live else 0)):
            self._pace, clock = (speed, least, wall), least
        return clock

    def _pass_edges(self, wall: float, reached: int, clock: int) -> int:
        """Returns the next edge. The pace starts afresh with the window, which makes up for no earlier delay."""
        while len(self._passed) < 2:
            edge = self._edges[len(self._passed)]
            if min(reached, clock) < edge:
                return edge
            self._passed.append((reached, wall))
            self._pace = None
        return NEVER
