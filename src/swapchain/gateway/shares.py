"""Shares out the time that a site spends on clients' commands, during which simulated time stands still for all.

That work is its owner's *debt*, which simulated time pays off as it passes, and so does a part of wall time. An owner
that owes too much has its connections *paused*: their commands wait, and time goes on. Nothing is refused.
journal/sharing-a-sites-time.md has the reasons for the numbers.
"""

from collections.abc import Callable
from time import monotonic, thread_time
from typing import Final

from swapchain.client_protocol.messages import team_of
from swapchain.gateway.connection import Connection
from swapchain.gateway.slow_plans import SLOW, Budgets
from swapchain.protocol.interfaces import Runtime
from swapchain.runtime.callback_timer import CallbackTimer

# In CPU seconds.
_MOST_OWED: Final = 0.5
_PER_SIMULATED_S: Final = 4.0
_PER_WALL_S: Final = 0.2
_PER_USE: Final = 0.1  # of a pair, as in the budget for holding the clock
_PLAN: Final = 0.001  # a submit that takes longer has had a plan made

_LOOK_AGAIN: Final = 500  # microseconds
_FEW_OWNERS: Final = 64


class Shares:
    def __init__(self, runtime: Runtime) -> None:
        self.pauses = False  # it depends on wall time, so only a cluster's sites do
        self.hold_budgets: Budgets | None = None
        self.on_planned: Callable[[float], None] = lambda seconds: None
        self.spent_s = 0.0  # in this turn, but for slow plans
        self._runtime, self._timer = runtime, CallbackTimer(self._look_again)
        self._now, self._wall = 0, monotonic()
        self._credit = 0.0  # that an owner could have paid off since the start
        self._paid_at: dict[str, float] = {}  # by owner, the credit at which it owes nothing
        self._most_owners = _FEW_OWNERS  # after which those that owe nothing are forgotten
        self._paused: dict[str, dict[Connection, None]] = {}  # by owner, in the order of their next turns
        self._since = 0.0  # the CPU time from which the next charge counts
        self._computed = 0.0  # by the qubit server since then

    def begin_turn(self, now: int) -> None:
        self._pay_off(now)
        self.spent_s = 0.0
        self.begin_work()

    def begin_work(self) -> None:
        self._since, self._computed = thread_time(), 0.0

    def is_owing(self, connection: Connection) -> bool:
        """Time waits for a program that has the turn in lockstep, so its budget for that is its only limit."""
        owed = self._paid_at.get(connection.owner, 0.0) - self._credit
        return owed > _MOST_OWED and not connection.has_turn()

    def admits(self, now: int, connection: Connection) -> bool:
        """Otherwise it is paused."""
        connection.paused = self.is_owing(connection)
        if connection.paused:
            self._paused.setdefault(connection.owner, {})[connection] = None
            self._runtime.set_timer_by(self._timer, now + _LOOK_AGAIN)
        return not connection.paused

    def charge(self, connection: Connection) -> None:
        """For all work since the last charge, or since it was begun. Work with the turn in lockstep leaves no debt."""
        cpu, computed = thread_time(), self._computed
        seconds, self._since, self._computed = cpu - self._since + computed, cpu, 0.0
        self.spent_s += seconds
        if self.pauses and (owner := connection.owner):
            if not connection.has_turn():
                self._paid_at[owner] = max(self._paid_at.get(owner, 0.0), self._credit) + seconds
            if computed and connection.lockstep:
                self._charge_for_holding(connection, computed)

    def on_computed(self, seconds: float) -> None:
        self._computed += seconds

    def on_submit(self, connection: Connection, seconds: float) -> None:
        """Slow plans have a budget of their own."""
        if seconds >= _PLAN:
            self.on_planned(seconds)
            if seconds >= SLOW:
                self._since += seconds
            elif connection.lockstep:
                self._charge_for_holding(connection, seconds)

    def on_use(self, connection: Connection) -> None:
        if (paid_at := self._paid_at.get(connection.owner)) is not None:
            self._paid_at[connection.owner] = paid_at - _PER_USE

    def _charge_for_holding(self, connection: Connection, seconds: float) -> None:
        """The cluster's owner may have it compute for any time. A team may not."""
        if self.hold_budgets is not None and team_of(connection.app):
            self.hold_budgets.add(connection.app, seconds)

    def _look_again(self, now: int) -> None:
        self._pay_off(now)
        if self._paused:
            self._runtime.set_timer_by(self._timer, now + _LOOK_AGAIN)

    def _pay_off(self, now: int) -> None:
        """The owners that are paused get one share between them."""
        if not self.pauses:
            return
        wall = monotonic()
        earned = _PER_SIMULATED_S * max(now - self._now, 0) / 1e6 + _PER_WALL_S * (wall - self._wall)
        self._credit += earned / max(len(self._paused), 1)
        self._now, self._wall = max(now, self._now), wall
        for owner in [
            its for its in self._paused if self._paid_at.get(its, 0.0) - self._credit <= _MOST_OWED
        ]:
            for connection in self._paused.pop(owner):
                connection.paused = False
                connection.review()
        if len(self._paid_at) > self._most_owners:
            self._paid_at = {owner: at for owner, at in self._paid_at.items() if at > self._credit}
            self._most_owners = 2 * len(self._paid_at) + _FEW_OWNERS
