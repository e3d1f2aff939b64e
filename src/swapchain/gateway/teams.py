"""Holds teams to the limits that a host's proxy has put in their hellos."""

from collections.abc import Iterable
from time import monotonic
from typing import Final

from swapchain.client_protocol.messages import Hello, Limits, Refusal, Submit, team_of
from swapchain.gateway.connection import Connection
from swapchain.protocol.interfaces import Runtime
from swapchain.runtime.callback_timer import CallbackTimer

_SILENT_S: Final = 10.0  # wall seconds, within which a client has closed a try that it has given up
_LOOK_AGAIN: Final = 10_000  # microseconds


class Replacements:
    """A connection past its team's limit replaces the earlier one also if it stays open without a word."""

    def __init__(self, runtime: Runtime) -> None:
        self._runtime, self._timer = runtime, CallbackTimer(self.review)
        self._due: dict[Connection, float] = {}  # in wall time

    def add(self, connection: Connection) -> None:
        self._due[connection] = monotonic() + _SILENT_S

    def review(self, now: int) -> None:
        while self._due:
            first = next(iter(self._due))
            if first.replaces and not first.closed:
                if monotonic() < self._due[first]:
                    return self._runtime.set_timer_by(self._timer, now + _LOOK_AGAIN)
                if not (first.lines or first.wire.has_hung_up()):
                    first.replaces.close()
                    first.replaces = None
            del self._due[first]


def make_room(hello: Hello, limits: Limits, connections: Iterable[Connection]) -> Connection | None:
    """A connection through a dead machine still looks open, so a client may take the place of its own.

    Returns one that is to close only at the new one's first command, since the hello may be of a try that was given up.
    """
    team = team_of(hello.app)
    taken = [each for each in connections if each.limits and not each.closed and team_of(each.app) == team]
    if len(taken) < limits.connections:
        return None
    own = [each for each in taken if hello.client and each.client == hello.client]
    if not own:
        raise Refusal(
            "too_many_clients", f"the team has all of its connections to this site: {limits.connections}"
        )
    if unused := next((each for each in own if not each.has_spoken), None):
        unused.close()
        return unused.replaces
    return own[0]


def priority_of(command: Submit, limits: Limits | None, default: float) -> float:
    if limits is None:
        return command.priority or default
    if command.priority and command.priority > limits.priority:
        raise Refusal("priority_too_high", f"this token allows a priority of {limits.priority:g} at most")
    return command.priority or min(default, limits.priority)
