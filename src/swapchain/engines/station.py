"""One life of one node, as both engines drive it: its event queue, its clock error and its ends of the links.

Events are handled in the order of their stamps, and what an event causes is stamped from that event, not from
the host's clock. Stamps are true simulated time in microseconds; the protocol is told its own clock's reading.
"""

from typing import Final

from mypy_extensions import i64

from swapchain.engines.agenda import OWN, Agenda
from swapchain.engines.site import Site
from swapchain.engines.traps import Trap, make_trap
from swapchain.formats import records
from swapchain.formats.entries import Entry
from swapchain.hardware.chance import mix, mix_wide, offset, seed_hash, threshold
from swapchain.hardware.device import Device
from swapchain.hardware.trace import Trace
from swapchain.planning.planner import Planner
from swapchain.protocol.endpoint import Endpoint
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.kit import Kit
from swapchain.protocol.link_layer import LinkLayer, NumberedPort
from swapchain.protocol.messages import Message
from swapchain.protocol.node import Node
from swapchain.protocol.ports import NEVER, Alarm, Outlines, Port, World
from swapchain.scenario.model import Fault

_CLOCK: Final = 101  # salts for chance
_CHANNEL: Final = 102


class Wire(NumberedPort):
    def __init__(self, station: "Station", layer: LinkLayer, number: int, neighbour: int, delay: int) -> None:
        super().__init__(layer, neighbour)
        self.station: Final = station
        self.number: i64 = number  # among the node's links
        self.delay: i64 = delay
        self.slowed: i64 = 0
        self.loss: i64 = threshold(layer.network.scenario.channel.loss)
        self.mute = False  # what we send is lost
        self.deaf = False  # what the neighbour sends is lost

    def send(self, message: Message) -> None:
        trap = self.station.trap
        if trap is None or trap.lets_out(message):
            super().send(message)

    def transmit(self, message: Message, tag: i64) -> None:
        if not self.mute:
            self.station.send(self, message, tag)


class Disk:
    """An endpoint's disk, as an engine provides it."""

    def write(self, time: int, frames: bytes) -> None:
        raise NotImplementedError

    def done(self) -> bool:
        """Whether the last write is durable. It is asked no sooner than `disk_ms` after that began."""
        raise NotImplementedError

    def failing(self) -> bool:
        """Whether the last write has met an error, such as a full disk, and is being tried again."""
        return False

    def outlines(self) -> Outlines:
        raise NotImplementedError

    def read(self, peer: int, stream: int, first: int, end: int) -> list[Entry]:
        """Entries of writes that are `done`."""
        raise NotImplementedError


class Station(World):
    """An engine adds `transmit`. `boot` is 0 for a folder's first start, and otherwise the time of this one."""

    # Declared here, these lie next to the other fields that every event reads.
    node: Node
    _noisy: bool

    def __init__(self, planner: Planner, me: int, boot: int, trace: Trace) -> None:
        network = planner.network
        scenario = network.scenario
        seed = mix(seed_hash(scenario.seed), me)
        self.me: Final[i64] = me
        self.now: i64 = boot
        self.skew = offset(mix(seed, _CLOCK), network.error)
        self.messages: i64 = 0
        self.late_messages: i64 = 0
        self.trace: Final = trace
        self.trap: Trap | None = None
        self._agenda: Final = Agenda()
        self.wires: Final = IdentityMap[Wire]()
        layer = LinkLayer(self, network, boot)
        for number, span in enumerate(network.spans[me].values()):
            self.wires[span.far] = Wire(self, layer, number, span.far, span.out)
        self.site: Site | None = None
        self._planner = planner
        self._count: i64 = 0
        self._chance = mix_wide(mix(seed, _CHANNEL), boot)
        self._duplicate: i64 = threshold(scenario.channel.duplicate)
        self._jitter: i64 = network.jitter
        self._noisy = scenario.channel.loss > 0 or self._duplicate + self._jitter > 0
        self._write: _Write | None = None

        trace.now, trace.observer = boot, None
        trace.record(records.BOOT, 0)
        self._device = Device(scenario, me, [span.link for span in network.spans[me].values()], trace)
        self.node = Node(Kit(network, me, boot, self, self._device, trace))

    def make_endpoint(self, disk: Disk, site: Site) -> None:
        """An endpoint's station is given its disk and its clients before the first event."""
        self._write = _Write(self, disk, self._planner.network.disk, self._planner.network.margin // 2)
        self.site = site
        self.node = self._write.endpoint = Endpoint(self.node.kit, self._planner, site)
        site.attach(self.clock(), self._write.endpoint)
        self.node.flush(self.clock())

    def transmit(self, wire: Wire, due: i64, message: Message, tag: i64) -> None:
        """Get a message to the neighbour's `deliver`."""
        raise NotImplementedError

    def await_write(self) -> None:
        """The last write is due to be durable. An engine with a real disk lets time stand still until it is."""

    def clock(self) -> int:
        return self.now + self.skew

    def next_due(self) -> i64:
        self._agenda.skip_cancelled()
        return self._agenda.next_due

    def deliver(self, sender: i64, due: i64, message: Message, tag: i64) -> None:
        self._agenda.add_tagged(due, sender, message, tag)

    def advance(self, until: i64) -> None:
        """Handle every event that is due by then. One whose stamp has been passed is handled at the present."""
        agenda, node = self._agenda, self.node
        while (due := agenda.next_due) <= until:
            event, sender = agenda.take(), agenda.sender
            if event is None:
                continue
            if sender == OWN:
                self.move_to(due)
                event.fall_due(self.now + self.skew)
            else:
                wire = self.wires[sender]
                if wire.deaf:
                    continue
                self.messages += 1
                self.late_messages += i64(due < self.now)
                self.move_to(due)
                if not wire.accept(self.now + self.skew, event, agenda.tag):
                    continue
                node.receive(self.now + self.skew, sender, event)
            node.flush(self.now + self.skew)
            if self.trap is not None:
                self.trap.after_step()

    def move_to(self, time: i64) -> None:
        """Make this the present. What was due before it and is not done yet will be late."""
        if time > self.now:
            self.now = self.trace.now = time

    def settled(self) -> bool:
        return self.node.settled() and (self.site is None or self.site.settled())

    # Faults

    def set_link(self, neighbour: int, mute: bool, deaf: bool, slowed: int) -> None:
        wire = self.wires[neighbour]
        if deaf and not wire.deaf:  # what is in flight is lost, however short the cut
            self._agenda.cancel_from(neighbour)
        wire.mute, wire.deaf, wire.slowed = mute, deaf, slowed

    def arm(self, fault: Fault) -> None:
        """Set the trap of a fault with a `when`. From now on, any call into the node may raise `traps.Died`."""
        self.trap = self.trace.observer = make_trap(fault, self.node, self._device)

    # The protocol's world

    def port(self, neighbour: int) -> Port:
        return self.wires[neighbour]

    def send(self, wire: Wire, message: Message, tag: i64) -> None:
        due = self.now + wire.delay + wire.slowed
        if not self._noisy:
            self.transmit(wire, due, message, tag)
        elif self._draw() >= wire.loss:
            for _ in range(2 if self._draw() < self._duplicate else 1):
                self.transmit(wire, due + self._draw() % (self._jitter + 1), message, tag)

    def wake(self, alarm: Alarm, at: i64) -> None:
        self.cancel(alarm)
        alarm.due, alarm.slot = at, self._agenda.add(at - self.skew, OWN, alarm)

    def cancel(self, alarm: Alarm) -> None:
        if alarm.due != NEVER:
            alarm.due = NEVER
            self._agenda.cancel(alarm.slot)

    def write(self, frames: bytes) -> None:
        assert self._write is not None
        if self.trap is not None:
            self.trap.before_effect()
        self._write.begin(frames)

    def outlines(self) -> Outlines:
        assert self._write is not None
        return self._write.disk.outlines()

    def read(self, peer: int, stream: int, first: int, end: int) -> list[Entry]:
        assert self._write is not None
        return self._write.disk.read(peer, stream, first, end)

    def _draw(self) -> i64:
        self._count += 1
        return mix_wide(self._chance, self._count)


class _Write(Alarm):
    """Tells the endpoint when its write is durable: after `disk_ms` or, if the disk is failing, later."""

    def __init__(self, station: Station, disk: Disk, duration: int, poll: int) -> None:
        super().__init__()
        self.disk = disk
        self.endpoint: Endpoint | None = None
        self._station = station
        self._duration = duration
        self._poll = poll

    def begin(self, frames: bytes) -> None:
        self.disk.write(self._station.now, frames)
        self._station.wake(self, self._station.clock() + self._duration)

    def ring(self, now: int) -> None:
        assert self.endpoint is not None
        if self._station.trap is not None:
            self._station.trap.before_sync()
        self._station.await_write()
        self.endpoint.disk_full = self.disk.failing()
        if self.disk.done():
            self.endpoint.stored(now)
        else:
            self._station.wake(self, now + self._poll)
