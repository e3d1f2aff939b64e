"""Finds out whether a link works, and how slow it is, but only once something suspects it. Healthy links cost nothing.

Each node measures the delay of what it receives, and names the result in its pings, so that both know both.
"""

from collections.abc import Callable
from typing import Final

from mypy_extensions import i64

from swapchain.planning.network import Network
from swapchain.protocol.backoff import backed_off
from swapchain.protocol.interfaces import NEVER, LinkPort, Runtime, Timer
from swapchain.protocol.messages import Ping
from swapchain.protocol.transport.link_delay import LinkDelay

_PINGS: Final = 3  # unanswered in a row, before a link counts as down
_OUTAGE_DIVISOR: Final = 16  # a link that is down is pinged after its time down, divided by this


class LinkMonitor(Timer):
    def __init__(self, runtime: Runtime, network: Network, me: int, neighbour: int) -> None:
        super().__init__()
        span = network.spans[me][neighbour]
        self.on_down: Callable[[int, int], None] | None = None  # is told the time and the neighbour
        self.on_up: Callable[[int, tuple[int, ...]], None] | None = None  # the time, and a site's path
        self.on_slowed: Callable[[int, int], None] | None = None  # as `on_down`, if an extra delay changes
        self.suspected_by: dict[int, tuple[int, ...]] = {}  # each site, and its path to the neighbour
        self.waiting: dict[int, tuple[int, ...]] = {}  # likewise, the sites that take the link to be down
        self._runtime = runtime
        self._port = runtime.ports()[neighbour]
        self._back: Final = LinkDelay(self._port, network, span)
        self._extra_out = 0  # as the neighbour finds it
        self._heard_at = -NEVER  # when it said so
        self._late_sample = 0
        self._late_at = NEVER  # when that came, until a ping that was sent since has been answered
        self._timeline: Final = network.schedule.timeline(me, neighbour)
        slowest = network.at_its_slowest().spans[me][neighbour]
        self._round_trip = slowest.out + slowest.back + 2 * network.jitter + 2 * network.late_after
        self._unseen = 4 * network.clock_error  # the clocks can hide so much of an extra delay
        self._pause = network.late_after
        self._rest = network.base_timeout
        self._missed = 0
        self._down_since = 0
        self._answer_due = 0  # the latest at which silence can be blamed on the link

    def slowed(self) -> tuple[int, int]:
        """By how much messages to the neighbour, and from it, take longer than the map says."""
        return self._extra_out, self._back.extra

    def rest(self, now: i64) -> i64:
        """The longest that anybody waits between two looks at the link, which is down."""
        return backed_off(self._rest, now - self._down_since)

    def suspect(self, now: int) -> None:
        if self.due == NEVER:
            self._missed = 0
            self.on_timer(now)

    def on_odd_delay(self, now: int, sample: int) -> None:
        """A message has taken less than the port's `quickest`, or more than its `slowest`."""
        sample = self._unscheduled(now, sample)
        if sample < self._port.quickest:
            before = self._back.extra
            self._back.on_quick(sample)
            self._announce(now, before)
        elif sample > self._port.slowest and now != self._port.repeated_at:
            self._late_sample, self._late_at = sample, min(self._late_at, now)
            self.suspect(now)

    def on_timer(self, now: i64) -> None:
        """Pings go out in quick succession. The link counts as down only once the last could have come back."""
        if now > self._answer_due:  # this node has stood still, and the answer may have been waiting
            self._missed = 0
        went_down = self._missed >= _PINGS and not self._port.down
        if went_down:
            self._port.down, self._down_since = True, now
        self._missed += 1
        self._ping(now)
        if self._port.down:
            wait = min(max((now - self._down_since) // _OUTAGE_DIVISOR, self._pause // 2), self.rest(now))
        else:
            wait = self._patience() if self._missed == _PINGS else self._pause
        self._answer_due = now + wait + self._pause
        self._runtime.set_timer(self, now + wait)
        if went_down and self.on_down is not None:
            self.on_down(now, self._port.neighbour)

    def on_ping(self, now: int, ping: Ping) -> None:
        if self._port.down:  # however long it has been so, it may work now
            self._runtime.set_timer_by(self, now + self._rest)
        if ping.restarted:  # an outage that is over, and that may have been too short to notice
            if not self._port.down and self.on_down is not None:
                self.on_down(now, self._port.neighbour)
                self._tell_waiting(now)
            return
        self._measure(now, ping)
        if not ping.echo:
            self._port.send(Ping(now, True, False, ping.sent, self._back.extra))
        elif self._late_at != NEVER:
            self._missed = 0
        elif now - ping.asked <= self._patience() + self._unseen:  # an older echo says nothing of the present
            self._port.down = False
            self._runtime.cancel(self)
            if self._extra_out or self._back.extra:
                self.waiting |= self.suspected_by
            self.suspected_by.clear()
            self._tell_waiting(now)

    def _measure(self, now: int, ping: Ping) -> None:
        port, sample = self._port, now - ping.sent
        if ping.echo and ping.asked >= self._late_at and now != port.repeated_at:
            before, self._late_at = self._back.extra, NEVER
            self._back.on_slow(self._late_sample, self._unscheduled(now, sample))
            self._announce(now, before)
        if not port.quickest <= sample <= port.slowest:
            self.on_odd_delay(now, sample)
        if ping.sent >= self._heard_at:
            self._heard_at, before, self._extra_out = ping.sent, self._extra_out, ping.slowed
            if before != ping.slowed and self.on_slowed is not None:
                self.on_slowed(now, port.neighbour)

    def _unscheduled(self, now: int, sample: int) -> int:
        """Without what the schedule adds to the map's delay, which every site knows."""
        timeline = self._timeline
        return (
            sample if timeline is None else sample - timeline.extra_delay(self._port.neighbour, now - sample)
        )

    def _announce(self, now: int, before: int) -> None:
        if self._back.extra != before:
            self._ping(now)
            if self.on_slowed is not None:
                self.on_slowed(now, self._port.neighbour)

    def _ping(self, now: int) -> None:
        self._port.send(Ping(now, False, False, 0, self._back.extra))

    def _patience(self) -> int:
        return self._round_trip + self._extra_out + self._back.extra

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

    def on_timer(self, now: i64) -> None:
        for port in self._ports:
            port.send(Ping(now, False, restarted=True))
