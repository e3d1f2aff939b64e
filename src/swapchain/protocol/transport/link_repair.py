"""Repairs loss link by link, below everything else that a node does. A clean link only numbers its messages.

A receiver that finds numbers missing reports them. The sender sends those messages again, and learns from the
reports how lossy the link is. From then on it repeats unasked each message that cannot wait for a report, and the last
one before a silence, whose gap nothing would show. The receiver drops the repeats that it does not need. Nothing above
depends on any of this for safety.

A message travels with a *tag*: twice its number, plus one if it is a repeat.
"""

from collections import deque
from typing import Final

from librt.vecs import vec
from mypy_extensions import i64

from swapchain.hardware.rng import hash_wide
from swapchain.planning.network import Network
from swapchain.protocol.interfaces import CAN_WAIT, DECISIVE, NEVER, URGENT, LinkPort, Runtime, Timer
from swapchain.protocol.messages import Event, LinkMessage, LossReport, Routed
from swapchain.protocol.peer_messages import need_of
from swapchain.protocol.transport.loss_rate import BURST, LossRate

TAG_BITS: Final = 22
_TAGS: Final = (1 << TAG_BITS) - 1
_NUMBERS: Final = _TAGS >> 1
_WINDOW: Final = 1024  # a number further than this from the expected one starts a new sequence
_KEPT: Final = 256  # messages that can be asked for again
_WARNING_HOPS: Final = 4


class LinkRepair(Timer):
    """What a node's links share: the watch for silences, and the warning that there is loss nearby."""

    def __init__(self, runtime: Runtime, network: Network, boot: int) -> None:
        super().__init__()
        self.runtime: Final = runtime
        self.network: Final = network
        self.boot: Final = boot
        self.enabled: Final[bool] = network.scenario.protocol.link_repair
        self.ports: Final[list[NumberedPort]] = []
        self.spacing: Final[i64] = network.margin // 4  # so that three repeats fit in a timetable's margin
        self.silence: Final[i64] = network.late_after // 2
        self._warned = -1  # for how many hops a warning has gone on from here

    def on_timer(self, now: int) -> None:
        """One look serves all links, so a silence counts from half its length on."""
        for port in self.ports:
            history = port.history
            if history is not None and history.unfollowed != NEVER:
                if now >= history.unfollowed + self.silence // 2:
                    history.unfollowed = NEVER
                    port.send_again(now, port.sent - 1, history.rate.repeats(port.count(), False))
                else:
                    self.runtime.set_timer_by(self, history.unfollowed + self.silence)

    def warn(self, hops: int) -> None:
        """There is loss so many hops inside the range of a warning. Links need not each lose a pair to learn of it."""
        if hops > self._warned:
            self._warned = hops
            for port in self.ports:
                port.expect_loss().rate.warned = True
                if hops:
                    port.send(LossReport(0, 0, hops - 1), URGENT)


class NumberedPort(LinkPort):
    """An engine adds `transmit`, and passes on only the messages that `accept` lets through."""

    def __init__(self, link_repair: LinkRepair, neighbour: int, round_trip: int) -> None:
        super().__init__(neighbour)
        # A new incarnation starts far from its last, and from its neighbours' present numbers, all but surely.
        self.sent: i64 = hash_wide(0, link_repair.boot) & _NUMBERS if link_repair.boot else i64(0)
        self.expected: i64 = _NUMBERS >> 1 if link_repair.boot else i64(0)
        self.history: _SentMessages | None = None  # only while loss is expected
        self.link_repair: Final = link_repair
        self._first: i64 = self.sent
        self._gaps: _Gaps | None = None
        self.repair_time = (
            link_repair.silence + round_trip + 3 * link_repair.network.jitter + link_repair.network.margin
        )
        link_repair.ports.append(self)

    def transmit(self, message: LinkMessage, tag: i64, after: i64) -> None:
        """The message leaves so long after now."""
        raise NotImplementedError

    def count(self) -> i64:
        """Of the messages that this incarnation has sent."""
        return self.sent - self._first

    def send(self, message: LinkMessage, need: i64 = CAN_WAIT) -> None:
        number = self.sent
        self.sent = number + 1
        self.transmit(message, number << 1 & _TAGS, 0)
        if self.history is not None:
            self._insure(
                self.history, number, message, need_of(message) if isinstance(message, Routed) else need
            )

    def send_again(self, now: i64, number: i64, times: i64) -> None:
        assert self.history is not None
        message = self.history.since(now - self.link_repair.network.base_timeout, number)
        if message is not None:
            self._repeat(message, number, 0, times)

    def accept(self, now: i64, message: Event, tag: i64) -> bool:
        """Whether a message that has arrived is for the node."""
        if tag == self.expected << 1 & _TAGS:
            self.expected += 1
        elif not self._accept_out_of_turn(now, tag):
            return False
        if isinstance(message, LossReport):
            self._on_report(now, message)
            return False
        return True

    def expect_loss(self) -> "_SentMessages":
        if self.history is None:
            self.history = _SentMessages(LossRate(self.count()))
        return self.history

    def _insure(self, history: "_SentMessages", number: i64, message: LinkMessage, need: i64) -> None:
        link_repair = self.link_repair
        now = link_repair.runtime.clock()
        history.keep(now, number, message)
        if need == CAN_WAIT:
            history.unfollowed = now
            link_repair.runtime.set_timer_by(link_repair, now + link_repair.silence)
        else:
            history.unfollowed = NEVER
            self._repeat(
                message, number, link_repair.spacing, history.rate.repeats(self.count(), need == DECISIVE)
            )
        if history.rate.clean(self.count()):
            self.history = None

    def _repeat(self, message: LinkMessage, number: i64, after: i64, times: i64) -> None:
        for copy in range(times):
            self.transmit(message, number << 1 & _TAGS | 1, after + copy * self.link_repair.spacing)

    def _accept_out_of_turn(self, now: i64, tag: i64) -> bool:
        repeat, ahead = tag & 1 == 1, _distance(self.expected, tag >> 1)
        if ahead > _WINDOW or ahead < -_WINDOW or not self.link_repair.enabled:
            if not repeat:
                self.expected += ahead + 1
                if self._gaps is not None:  # they can no longer be filled, so all would be reported as lost
                    self.link_repair.runtime.cancel(self._gaps)
                self._gaps = None
            return not repeat
        gaps, number = self._gaps, self.expected + ahead
        if ahead >= 0:
            if gaps is None:
                gaps = self._gaps = _Gaps(self)
            gaps.add(now, self.expected, number + 1)
            self.expected = number + 1
        return not repeat if gaps is None else gaps.fill(number, repeat)

    def _on_report(self, now: i64, report: LossReport) -> None:
        if not report.count:
            self.link_repair.warn(report.hops)
            return
        history = self.expect_loss()
        history.rate.on_gap(self.count(), report.count)
        first = self.sent + _distance(self.sent, report.first)
        times = max(history.rate.repeats(self.count(), False), i64(1))
        for number in range(max(first, self.sent - _KEPT), min(first + report.count, self.sent)):
            self.send_again(now, number, times)


class _SentMessages:
    """What a sender keeps of a link that may lose messages."""

    def __init__(self, rate: LossRate) -> None:
        self.rate: Final = rate
        self.unfollowed: i64 = NEVER  # when the last message was sent, if it has had no repeat
        self._messages: Final = vec[LinkMessage | None]([None] * _KEPT)
        self._times: Final = vec[i64]([0] * _KEPT)

    def keep(self, now: i64, number: i64, message: LinkMessage) -> None:
        self._messages[number % _KEPT], self._times[number % _KEPT] = message, now

    def since(self, time: i64, number: i64) -> LinkMessage | None:
        """One of the latest messages, unless it was sent before that time."""
        return self._messages[number % _KEPT] if self._times[number % _KEPT] >= time else None


class _Gaps(Timer):
    """The numbers whose first sending has not arrived. Each is reported once jitter can no longer explain it."""

    def __init__(self, port: NumberedPort) -> None:
        super().__init__()
        self._port: Final = port
        self._missing: Final[dict[int, bool]] = {}  # whether a repeat has made up for it
        self._unreported: Final = deque[tuple[int, int, int]]()  # when, and the range of numbers

    def add(self, now: int, first: int, end: int) -> None:
        while self._missing and (oldest := next(iter(self._missing))) < first - 2 * _WINDOW:
            del self._missing[oldest]
        for number in range(first, end):
            self._missing[number] = False
        link_repair = self._port.link_repair
        self._unreported.append((now + link_repair.network.jitter + 1, first, end))
        if self.due == NEVER:
            link_repair.runtime.set_timer(self, self._unreported[0][0])

    def fill(self, number: int, repeat: bool) -> bool:
        """Whether to pass on a message. A first sending that the channel has doubled is passed on twice."""
        if not repeat:
            return not self._missing.pop(number, False)
        if self._missing.get(number, True):
            return False
        self._missing[number] = True
        return True

    def on_timer(self, now: int) -> None:
        port, unreported = self._port, self._unreported
        while unreported and unreported[0][0] <= now:
            _, first, end = unreported.popleft()
            lost = [number for number in range(first, end) if number in self._missing]
            if lost:
                if len(lost) < BURST:  # a burst is a fault of this link alone
                    port.link_repair.warn(_WARNING_HOPS)
                port.send(LossReport(lost[0] & _NUMBERS, lost[-1] + 1 - lost[0], 0), URGENT)
        if unreported:
            port.link_repair.runtime.set_timer(self, unreported[0][0])


def _distance(start: i64, number: i64) -> i64:
    """How far a number lies ahead of another, on the circle of those that a tag can hold. Negative if behind."""
    half_circle = _NUMBERS >> 1
    return (number - start + half_circle & _NUMBERS) - half_circle
