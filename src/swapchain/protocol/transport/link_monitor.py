"""Finds out whether a link works, but only once something suspects it. Healthy links cost nothing."""

from collections.abc import Callable
from typing import Final

from swapchain.planning.network import Network
from swapchain.protocol.interfaces import NEVER, LinkPort, Runtime, Timer
from swapchain.protocol.messages import Ping

_PINGS: Final = 3  # unanswered in a row, before a link counts as down
_OUTAGE_DIVISOR: Final = 16  # a link that is down is pinged after its time down, divided by this


class LinkMonitor(Timer):
    def __init__(self, runtime: Runtime, network: Network, me: int, neighbour: int) -> None:
        super().__init__()
        span = network.spans[me][neighbour]
        self.on_down: Callable[[int, int], None] | None = None  # is told the time and the neighbour
        self.on_up: Callable[[int, tuple[int, ...]], None] | None = None  # the time, and a site's path
        self.suspected_by: dict[int, tuple[int, ...]] = {}  # each site, and its path to the neighbour
        self.waiting: dict[int, tuple[int, ...]] = {}  # likewise, the sites that take the link to be down
        self._runtime = runtime
        self._port = runtime.ports()[neighbour]
        self._patience = span.out + span.back + 2 * network.jitter + 2 * network.late_after
        self._pause = network.late_after
        self._rest = network.base_timeout
        self._missed = 0
        self._down_since = 0
        self._answer_due = 0  # the latest at which silence can be blamed on the link

    def suspect(self, now: int) -> None:
        if self.due == NEVER:
            self._missed = 0
            self.on_timer(now)

    def on_timer(self, now: int) -> None:
        """Pings go out in quick succession. The link counts as down only once the last could have come back."""
        if now > self._answer_due:  # this node has stood still, and the answer may have been waiting
            self._missed = 0
        went_down = self._missed >= _PINGS and not self._port.down
        if went_down:
            self._port.down, self._down_since = True, now
        self._missed += 1
        self._port.send(Ping(now, False))
        if self._port.down:
            wait = min(max((now - self._down_since) // _OUTAGE_DIVISOR, self._pause // 2), self._rest)
        else:
            wait = self._patience if self._missed == _PINGS else self._pause
        self._answer_due = now + wait + self._pause
        self._runtime.set_timer(self, now + wait)
        if went_down and self.on_down is not None:
            self.on_down(now, self._port.neighbour)

    def on_ping(self, now: int, ping: Ping) -> None:
        if ping.restarted:  # an outage that is over, and that may have been too short to notice
            if not self._port.down and self.on_down is not None:
                self.on_down(now, self._port.neighbour)
                self._tell_waiting(now)
        elif not ping.echo:
            self._port.send(Ping(ping.sent, True))
        elif now - ping.sent <= self._patience:  # a link that has become much slower is no use for chains
            self._port.down = False
            self._runtime.cancel(self)
            self.suspected_by.clear()
            self._tell_waiting(now)

    def _tell_waiting(self, now: int) -> None:
        waiting, self.waiting = self.waiting, {}
        if self.on_up is not None:
            for path in waiting.values():
                self.on_up(now, path)


class RestartNotice(Timer):
    """Tells the neighbours, so that the chains of an earlier incarnation are given up now and not each at its time."""

    def __init__(self, ports: list[LinkPort]) -> None:
        super().__init__()
        self._ports = ports

    def on_timer(self, now: int) -> None:
        for port in self._ports:
            port.send(Ping(now, False, restarted=True))
