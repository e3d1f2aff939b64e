"""One incarnation of one node, as both engines drive it: its event queue, its clock error and its ends of the links.

Events are handled in the order of their stamps, and what an event causes is stamped from that event, not from
the host's clock. Stamps are true simulated time in microseconds; the protocol is told its own clock's reading.
"""

from collections.abc import Callable
from typing import Final, cast

from mypy_extensions import i64, mypyc_attr

from swapchain.files.space import NO_ROOM
from swapchain.formats import records
from swapchain.formats.entries import DISK_ERROR, DISK_FULL, Entry, Notes, Summary
from swapchain.formats.link_timeline import LinkTimeline
from swapchain.formats.scenario_model import Fault, micros
from swapchain.hardware.device import Device, LinkChanges
from swapchain.hardware.rng import below, hash32, hash_wide, offset, seed_hash, threshold
from swapchain.hardware.trace import Trace
from swapchain.planning.network import DirectedLink
from swapchain.planning.planner import Planner
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.interfaces import NEVER, LinkPort, Outlines, Runtime, Timer
from swapchain.protocol.messages import Event, LinkMessage
from swapchain.protocol.nodes.endpoint import Endpoint
from swapchain.protocol.nodes.relay import RelayNode
from swapchain.protocol.transport.link_repair import LinkRepair, NumberedPort
from swapchain.runtime.applications import SiteApplications
from swapchain.runtime.crash_points import CrashPoint, make_crash_point
from swapchain.runtime.event_queue import LATE, OWN, EventQueue

_CLOCK: Final = 101  # salts for the random streams
_CHANNEL: Final = 102


class ClassicalChannel(NumberedPort):
    """What a link does to the messages that this node sends. An engine adds `carry`."""

    def __init__(self, runtime: "NodeRuntime", repair: LinkRepair, span: DirectedLink) -> None:
        super().__init__(repair, span.far)
        self.runtime: Final = runtime
        self.delay: i64 = span.out  # with what a fault adds
        self.drop_outgoing = False  # what we send is lost
        self.drop_incoming = False  # what the neighbour sends is lost
        self.loss: i64 = threshold(repair.network.scenario.channel.loss)
        self.timeline: LinkTimeline | None = None  # if the schedule changes the link's delay
        self._needless: i64 = -1  # the tag of a repeat of the last message that got through

    def carry(self, due: i64, message: LinkMessage, tag: i64) -> None:
        """Get a message into the neighbour's queue of events."""
        raise NotImplementedError

    def send(self, message: LinkMessage, decisive: bool = False) -> None:
        crash_point = self.runtime.crash_point
        if crash_point is None or crash_point.allows_send(message):
            super().send(message, decisive)

    def transmit(self, message: LinkMessage, tag: i64, after: i64) -> None:
        if self.drop_outgoing:
            return
        if self.runtime.noise is None:
            self.runtime.messages += 1
            self.carry(self.runtime.now + after + self.delay, message, tag)
        else:
            self._transmit_with_noise(self.runtime.noise, message, tag, self.runtime.now + after)

    def _transmit_with_noise(self, noise: "_Noise", message: LinkMessage, tag: i64, leaves: i64) -> None:
        """Without jitter, a repeat of the last message that got through is not carried: it would only be dropped."""
        if noise.draw() < self.loss:
            return
        due = leaves + self.delay
        if self.timeline is not None:
            due += self.timeline.extra_delay(self.runtime.me, leaves + self.runtime.skew)
        for _ in range(noise.copies()):
            self.runtime.messages += 1
            extra = noise.extra_delay()
            if noise.jitter or tag != self._needless:
                self.carry(due + extra, message, tag)
            self._needless = tag | 1


@mypyc_attr(acyclic=True)
class _Noise:
    """The one stream of chance from which a node's channels draw."""

    def __init__(self, seed: i64, duplicate: i64, jitter: i64) -> None:
        self.jitter: Final = jitter
        self._duplicate: Final = duplicate
        self._seed: Final = seed
        self._count: i64 = 0

    def draw(self) -> i64:
        self._count += 1
        return hash_wide(self._seed, self._count)

    def copies(self) -> i64:
        self._count += 1
        return 1 + i64(self._duplicate > 0 and hash_wide(self._seed, self._count) < self._duplicate)

    def extra_delay(self) -> i64:
        self._count += 1
        return below(hash_wide(self._seed, self._count), self.jitter + 1) if self.jitter else i64(0)


class Disk:
    """An endpoint's disk, as an engine provides it."""

    def write(self, time: int, frames: bytes) -> None:
        raise NotImplementedError

    def write_at_once(self, time: int, frames: bytes | None) -> int:
        """As in `NodeRuntime`."""
        raise NotImplementedError

    def done(self) -> bool:
        """Whether the last write is durable. It is asked no sooner than `disk_ms` after that began."""
        raise NotImplementedError

    def error(self) -> int:
        """The number of the error that writes now meet, such as a full disk, or 0. They are being tried again."""
        return 0

    def failing(self) -> bool:
        """Whether the last write has met that error."""
        return self.error() != 0

    def outlines(self) -> Outlines:
        raise NotImplementedError

    def summary(self, peer: int) -> Summary | None:
        raise NotImplementedError

    def notes(self) -> Notes:
        raise NotImplementedError

    def read(self, peer: int, stream: int, first: int, end: int) -> list[Entry]:
        """Entries of writes that are `done`."""
        raise NotImplementedError


class NodeRuntime(Runtime):
    """An engine adds its channels. `boot` is 0 for a folder's first start, and otherwise the time of this one."""

    # Declared here, these lie next to the other fields that every event reads.
    node: RelayNode

    def __init__(self, planner: Planner, me: int, boot: int, trace: Trace) -> None:
        network = planner.network
        scenario = network.scenario
        seed = hash32(seed_hash(scenario.seed), me)
        self.me: Final[i64] = me
        self.now: i64 = boot
        self.skew: Final[i64] = offset(
            hash32(seed, _CLOCK), micros(scenario.hardware.at(scenario.nodes[me]).clock_error_ms)
        )
        self.messages: i64 = 0  # sent: how many a dying node has taken in depends on the engine
        self.late_messages: i64 = 0
        self.answered_at: i64 = -1  # the last instant at which a message came that was sent in that instant
        self.trace: Final = trace
        self.crash_point: CrashPoint | None = None
        self._events: Final = EventQueue()
        self.channels: Final = IdentityMap[ClassicalChannel]()
        self.noise: _Noise | None = None
        self.site: SiteApplications | None = None
        # A gateway sets this, to add its notes to each write of the ledgers.
        self.add_to_write: Callable[[bytes], bytes] | None = None
        self._planner = planner
        self._write: _Write | None = None

        repair = LinkRepair(self, network, me, boot)
        for span in network.spans[me].values():
            self.channels[span.far] = self.make_channel(repair, span)
        duplicate = threshold(scenario.channel.duplicate)
        noisy = scenario.channel.loss > 0 or duplicate + network.jitter > 0
        trace.now, trace.observer = boot, None
        trace.record(records.BOOT, 0)
        self._device = Device(scenario, me, [span.link for span in network.spans[me].values()], trace)
        for neighbour in network.spans[me]:
            if (timeline := network.schedule.timeline(me, neighbour)) is not None:
                hardware = scenario.hardware.at(scenario.nodes[me])
                self._device.quantum_links[neighbour].changes = LinkChanges(timeline, hardware, me, self.skew)
                if timeline.changes_delay:
                    self.channels[neighbour].timeline, noisy = timeline, True
        if noisy:
            self.noise = _Noise(hash_wide(hash32(seed, _CHANNEL), boot), duplicate, network.jitter)
        self._context: Final = NodeContext(network, me, boot, self, self._device, trace)
        self._context.own_switch = planner.switch
        self.node = RelayNode(self._context, planner.policy)
        if not network.is_endpoint[me]:
            self.node.sharing.fill_stocks()

    def make_endpoint(self, disk: Disk, site: SiteApplications) -> None:
        """An endpoint's runtime is given its disk and its clients before the first event."""
        self._write = _Write(
            self, disk, self._planner.network.disks[self.me], self._planner.network.margin // 2
        )
        self.site = site
        self.node = self._write.endpoint = Endpoint(self._context, self._planner, site)
        self.node.sharing.fill_stocks()
        site.attach(self, self._write.endpoint)
        self.node.flush(self.clock())

    def make_channel(self, repair: LinkRepair, span: DirectedLink) -> ClassicalChannel:
        raise NotImplementedError

    def lose_in_flight(self, neighbour: i64) -> None:
        """Of what that neighbour has sent so far, nothing more arrives."""
        raise NotImplementedError

    def unpack(self, channel: ClassicalChannel, due: i64, event: Event) -> Event | None:
        """The message, if the engine has queued something else in its place. None if it needs nothing more."""
        return event

    def await_write(self) -> None:
        """The last write is due to be durable. An engine with a real disk lets time stand still until it is."""

    def clock(self) -> i64:
        return self.now + self.skew

    def next_due(self) -> i64:
        self._events.skip_cancelled()
        return self._events.next_due

    def advance(self, until: i64) -> None:
        """Handle every event that is due by then. One whose stamp has been passed is handled at the present."""
        events, node = self._events, self.node
        while (due := events.next_due) <= until:
            event, sender = events.take(), events.sender
            if event is None:
                continue
            if sender == OWN or sender >= LATE:
                self.move_to(due)
                event.fall_due(self.now + self.skew)
            else:
                channel = self.channels[sender]
                event = self.unpack(channel, due, event)
                if event is None or channel.drop_incoming:
                    continue
                self.late_messages += i64(due < self.now)
                self.move_to(due)
                if not channel.accept(self.now + self.skew, event, events.tag):
                    continue
                node.receive(self.now + self.skew, sender, event)
            node.flush(self.now + self.skew)
            if self.crash_point is not None:
                self.crash_point.after_step()

    def move_to(self, time: i64) -> None:
        """Make this the present. What was due before it and is not done yet will be late."""
        if time > self.now:
            self.now = self.trace.now = time

    def settled(self) -> bool:
        return self.node.settled() and (self.site is None or self.site.settled())

    # For the gateway

    def notes(self) -> Notes:
        assert self._write is not None
        return self._write.disk.notes()

    def write_at_once(self, frames: bytes | None) -> int:
        """Makes the write under way durable, and then any given one, in no simulated time.

        Returns the number of the disk's error, or 0.
        """
        assert self._write is not None
        return self._write.disk.write_at_once(self.now, frames)

    # Faults

    def set_link(self, neighbour: int, drop_outgoing: bool, drop_incoming: bool, slowed: int) -> None:
        channel = self.channels[neighbour]
        if drop_incoming and not channel.drop_incoming:  # what is in flight is lost, however short the cut
            self.lose_in_flight(neighbour)
        channel.drop_outgoing, channel.drop_incoming = drop_outgoing, drop_incoming
        channel.delay = self._planner.network.spans[self.me][neighbour].out + slowed

    def dismantle(self) -> None:
        """For a dead node whose process goes on.

        The collector does not see into compiled `acyclic` objects, so it would keep all that they refer to. Those
        references lead back to the node only through this runtime, the link monitors and the calendar's watcher.
        """
        while self._events.next_due != NEVER:
            self._events.take()
        if isinstance(self.node, Endpoint):
            for flow in self.node.peers.open_flows():
                flow.end()
        self.site = self._write = self.add_to_write = self.crash_point = self.trace.observer = None
        self._context.circuit_calendar.watcher = None
        self.node = RelayNode(self._context, self._planner.policy)

    def arm(self, fault: Fault) -> None:
        """Arm a fault with a `when`. From now on, any call into the node may raise `InjectedCrash`."""
        self.crash_point = self.trace.observer = make_crash_point(fault, self.node, self._device)

    # The protocol's `Runtime` interface

    def ports(self) -> IdentityMap[LinkPort]:
        return cast("IdentityMap[LinkPort]", self.channels)

    def set_timer(self, timer: Timer, at: i64) -> None:
        self.cancel(timer)
        timer.due, timer.slot = at, self._events.add(at - self.skew, OWN, timer)

    def set_late_timer(self, timer: Timer, at: i64, stage: i64) -> None:
        self.cancel(timer)
        timer.due, timer.slot = at, self._events.add(at - self.skew, LATE + stage, timer)

    def soonest_try(self) -> i64:
        return self.now + self.skew + i64(self.answered_at == self.now)

    def set_first_timer(self, timer: Timer, at: i64) -> None:
        """It comes before every other event of that time."""
        self.cancel(timer)
        timer.due, timer.slot = at, self._events.add_tagged(at - self.skew, OWN, timer, 0)

    def cancel(self, timer: Timer) -> None:
        if timer.due != NEVER:
            timer.due = NEVER
            self._events.cancel(timer.slot)

    def write(self, frames: bytes) -> None:
        assert self._write is not None
        if self.crash_point is not None:
            self.crash_point.before_effect()
        self._write.begin(frames if self.add_to_write is None else self.add_to_write(frames))

    def disk_refusal(self) -> int:
        assert self._write is not None
        error = self._write.disk.error()
        return error and (DISK_FULL if error in NO_ROOM else DISK_ERROR)

    def outlines(self) -> Outlines:
        assert self._write is not None
        return self._write.disk.outlines()

    def summary(self, peer: int) -> Summary | None:
        assert self._write is not None
        return self._write.disk.summary(peer)

    def read(self, peer: int, stream: int, first: int, end: int) -> list[Entry]:
        assert self._write is not None
        return self._write.disk.read(peer, stream, first, end)


class _Write(Timer):
    """Tells the endpoint when its write is durable: after `disk_ms` or, if the disk is failing, later."""

    def __init__(self, runtime: NodeRuntime, disk: Disk, duration: i64, poll: i64) -> None:
        super().__init__()
        self.disk = disk
        self.endpoint: Endpoint | None = None
        self._runtime: Final = runtime
        self._duration = duration
        self._poll = poll

    def begin(self, frames: bytes) -> None:
        self.disk.write(self._runtime.now, frames)
        self._runtime.set_timer(self, self._runtime.clock() + self._duration)

    def on_timer(self, now: i64) -> None:
        assert self.endpoint is not None
        if self._runtime.crash_point is not None:
            self._runtime.crash_point.before_sync()
        self._runtime.await_write()
        if self.disk.done():
            self.endpoint.stored(now)
        else:
            self._runtime.set_timer(self, now + self._poll)
