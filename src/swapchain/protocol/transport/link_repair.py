"""Repairs loss link by link, below everything else that a node does. A clean link only numbers its messages.

A receiver that finds numbers missing reports them. The sender sends those messages again, and learns from the
reports how lossy the link is. From then on it repeats each message unasked, since most cannot wait for a round trip.
The receiver drops the repeats that it does not need. Nothing above depends on any of this for safety.

A message travels with a *tag*: twice its number, plus one if it is a repeat.
"""

from collections import deque
from typing import Final

from librt.vecs import vec
from mypy_extensions import i64

from swapchain.hardware.rng import hash_wide
from swapchain.planning.network import Network
from swapchain.protocol.interfaces import NEVER, LinkPort, Runtime, Timer
from swapchain.protocol.messages import Event, Herald, LinkMessage, LossReport, Routed
from swapchain.protocol.peer_messages import is_needed_confirm
from swapchain.protocol.transport.loss_rate import BURST, LossRate

TAG_BITS: Final = 22
_TAGS: Final = (1 << TAG_BITS) - 1
_NUMBERS: Final = _TAGS >> 1
_FEWEST_KEPT: Final = 256  # messages that can be asked for again
_KEPT_A_MEMORY: Final = 16  # about twice what a link carries for each of its memories in a round trip
_WARNING_HOPS: Final = 4


class LinkRepair:
    """What a node's links share: the warning that there is loss nearby."""

    def __init__(self, runtime: Runtime, network: Network, me: int, boot: int) -> None:
        self.runtime: Final = runtime
        self.network: Final = network
        self.me: Final = me
        self.boot: Final = boot
        self.enabled: Final[bool] = network.scenario.protocol.link_repair
        self.ports: Final[list[NumberedPort]] = []
        self.spacing: Final[i64] = network.margin // 4  # so that three repeats fit in a timetable's margin
        self._warned = -1  # for how many hops a warning has gone on from here

    def warn(self, hops: int) -> None:
        """There is loss so many hops inside the range of a warning. Links need not each lose a pair to learn of it."""
        if hops > self._warned:
            self._warned = hops
            for port in self.ports:
                port.expect_loss().rate.warned = True
                if hops:
                    port.send(LossReport(0, 0, hops - 1))


class NumberedPort(LinkPort):
    """An engine adds `transmit`, and passes on only the messages that `accept` lets through."""

    def __init__(self, link_repair: LinkRepair, neighbour: int) -> None:
        super().__init__(neighbour)
        # A new incarnation starts far from its last, and from its neighbours' present numbers, all but surely.
        self.sent: i64 = hash_wide(0, link_repair.boot) & _NUMBERS if link_repair.boot else i64(0)
        self.expected: i64 = _NUMBERS >> 1 if link_repair.boot else i64(0)
        self.history: _SentMessages | None = None  # only while loss is expected
        self.link_repair: Final = link_repair
        self._first: i64 = self.sent
        self._gaps: _Gaps | None = None
        link_repair.ports.append(self)

    def transmit(self, message: LinkMessage, tag: i64, after: i64) -> None:
        """The message leaves so long after now."""
        raise NotImplementedError

    def send(self, message: LinkMessage, decisive: bool = False) -> None:
        self.transmit(message, self.next_tag(), 0)
        if self.history is not None:
            self._repeat(self.history, message, decisive)

    def _repeat(self, history: "_SentMessages", message: LinkMessage, decisive: bool) -> None:
        """Keep the message that has just been sent, and send it again as often as the link's loss calls for."""
        number = self.sent - 1
        history.keep(self.link_repair.runtime.clock(), number, message)
        decisive = decisive or (isinstance(message, Routed) and is_needed_confirm(message))
        # A link's next round follows at once, so a herald that comes any later ends the chain.
        spacing = i64(0) if isinstance(message, Herald) else self.link_repair.spacing
        for repeat in range(history.rate.repeats(self.sent - self._first, decisive)):
            self.transmit(message, number << 1 & _TAGS | 1, (repeat + 1) * spacing)
        if history.rate.clean(number - self._first):
            self.history = None

    def next_tag(self) -> i64:
        self.sent += 1
        return self.sent - 1 << 1 & _TAGS

    def accept(self, now: i64, message: Event, tag: i64) -> bool:
        """Whether a message that has arrived is for the node."""
        if not (self.accept_in_turn(tag) or self._accept_out_of_turn(now, tag)):
            return False
        if isinstance(message, LossReport):
            self._on_report(now, message)
            return False
        return True

    def accept_in_turn(self, tag: i64) -> bool:
        if tag != self.expected << 1 & _TAGS:
            return False
        self.expected += 1
        return True

    def kept(self) -> i64:
        """How many of the latest messages can be asked for again."""
        memories = self.link_repair.network.memories
        return max(
            _FEWEST_KEPT, _KEPT_A_MEMORY * min(memories[self.link_repair.me], memories[self.neighbour])
        )

    def window(self) -> i64:
        """A number further than this from the expected one starts a new sequence."""
        return self.kept() + 3 * _FEWEST_KEPT

    def expect_loss(self) -> "_SentMessages":
        if self.history is None:
            self.history = _SentMessages(
                LossRate(self.sent - self._first),
                self.sent,
                self.kept(),
                self.link_repair.network.base_timeout,
            )
        return self.history

    def _accept_out_of_turn(self, now: i64, tag: i64) -> bool:
        repeat, ahead = tag & 1 == 1, _distance(self.expected, tag >> 1)
        if not -self.window() <= ahead <= self.window() or not self.link_repair.enabled:
            if not repeat:
                self.expected += ahead + 1
                if self._gaps is not None:  # they can no longer be filled, so all would be reported as lost
                    self.link_repair.runtime.cancel(self._gaps)
                self._gaps = None
            return not repeat
        if repeat:
            self.repeated_at = now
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
        history.rate.on_gap(self.sent - self._first, report.count)
        first = self.sent + _distance(self.sent, report.first)
        for number in range(max(first, self.sent - self.kept()), min(first + report.count, self.sent)):
            message = history.get(now, number)
            if message is not None:
                self.transmit(message, number << 1 & _TAGS | 1, 0)


class _SentMessages:
    """What a sender keeps of a link that may lose messages. It lets go of those that are too old to send again."""

    def __init__(self, rate: LossRate, first: i64, kept: i64, lifetime: i64) -> None:
        self.rate: Final = rate
        self._oldest: i64 = first
        self._lifetime: Final = lifetime
        self._messages: Final = vec[LinkMessage | None]([None] * kept)
        self._times: Final = vec[i64]([0] * kept)

    def keep(self, now: i64, number: i64, message: LinkMessage) -> None:
        kept = len(self._times)
        self._messages[number % kept], self._times[number % kept] = message, now
        self._oldest = max(self._oldest, number + 1 - kept)
        while self.get(now, self._oldest) is None:
            self._messages[self._oldest % kept] = None
            self._oldest += 1

    def get(self, now: i64, number: i64) -> LinkMessage | None:
        """One of the latest messages, unless it is too old."""
        at = number % len(self._times)
        return self._messages[at] if self._times[at] >= now - self._lifetime else None


class _Gaps(Timer):
    """The numbers whose first sending has not arrived. Each is reported once jitter can no longer explain it."""

    def __init__(self, port: NumberedPort) -> None:
        super().__init__()
        self._port: Final = port
        self._missing: Final[dict[int, bool]] = {}  # whether a repeat has made up for it
        self._unreported: Final = deque[tuple[int, int, int]]()  # when, and the range of numbers

    def add(self, now: int, first: int, end: int) -> None:
        while self._missing and (oldest := next(iter(self._missing))) < first - 2 * self._port.window():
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

    def on_timer(self, now: i64) -> None:
        port, unreported = self._port, self._unreported
        while unreported and unreported[0][0] <= now:
            _, first, end = unreported.popleft()
            lost = [number for number in range(first, end) if number in self._missing]
            if lost:
                if len(lost) < BURST:  # a burst is a fault of this link alone
                    port.link_repair.warn(_WARNING_HOPS)
                port.send(LossReport(lost[0] & _NUMBERS, lost[-1] + 1 - lost[0], 0))
        if unreported:
            port.link_repair.runtime.set_timer(self, unreported[0][0])


def _distance(start: i64, number: i64) -> i64:
    """How far a number lies ahead of another, on the circle of those that a tag can hold. Negative if behind."""
    half_circle = _NUMBERS >> 1
    return (number - start + half_circle & _NUMBERS) - half_circle
