"""A site plans a request in its own loop, and every site waits meanwhile. This shares that time out.

After a slow submit, its owner's connections come last in each turn. A team also has a budget for such submits.
"""

from collections.abc import Iterable
from typing import Final, Protocol

from swapchain.client_protocol.messages import owner_of, team_of
from swapchain.gateway.connection import Connection

SLOW: Final = 0.1  # CPU seconds
_BUDGET: Final = 5.0


class Budgets(Protocol):
    """Of seconds, which are forgiven in time."""

    def owed(self, app: str) -> float: ...
    def add(self, app: str, seconds: float) -> None: ...


class SlowPlans:
    def __init__(self) -> None:
        self.budgets: Budgets | None = None  # those that a machine's sites share
        self._count = 0
        self._latest: dict[str, int] = {}  # by owner, the number of its latest slow submit

    def put_in_order(self, connections: list[Connection]) -> None:
        if self._latest:
            connections.sort(key=lambda each: self._latest.get(owner_of(each.app), 0))

    def note(self, app: str, seconds: float, connections: Iterable[Connection]) -> None:
        if seconds >= SLOW:
            self._count += 1
            present = {owner_of(each.app) for each in connections} & self._latest.keys()
            self._latest = {owner: self._latest[owner] for owner in present} | {owner_of(app): self._count}
            if self.budgets is not None and team_of(app):
                self.budgets.add(app, seconds)

    def has_run_out(self, app: str) -> bool:
        return self.budgets is not None and ":" in app and self.budgets.owed(app) >= _BUDGET
