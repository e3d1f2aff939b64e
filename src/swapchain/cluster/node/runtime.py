"""A node runtime whose links are sockets. Messages leave in batches, and wait for their due time at the receiver.

They wait as bytes. A message that waited as an object would be made in cold memory, and be cold again when it is due.
"""

from typing import Final, NamedTuple, cast

from librt.strings import BytesWriter, write_i64_le
from librt.vecs import append, vec
from mypy_extensions import i32, i64, mypyc_attr

from swapchain.cluster._native import receive_joined, send_written
from swapchain.cluster.clock.bounds import Bounds
from swapchain.cluster.net import codec
from swapchain.cluster.net.inboxes import await_room
from swapchain.cluster.node.disk import RealDisk
from swapchain.hardware.trace import Trace
from swapchain.planning.network import DirectedLink
from swapchain.planning.planner import Planner
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.messages import Event, LinkMessage
from swapchain.protocol.transport.link_repair import LinkRepair
from swapchain.runtime.node_runtime import ClassicalChannel, NodeRuntime

_FULL: Final = 1 << 15  # bytes; a batch this long leaves at once


class Neighbour(NamedTuple):
    """If it is on another machine, `place` and `inbox` are the bridge's, and `via` is the link's number there."""

    place: int
    inbox: int
    via: int


@mypyc_attr(acyclic=True)
class _Arrivals(Event):
    """Batches that were received together. It stands in the queue of events once for each of their messages."""

    def __init__(self, batches: bytes) -> None:
        self.batches: Final = batches


class _SocketChannel(ClassicalChannel):
    def __init__(self, runtime: "SocketRuntime", repair: LinkRepair, span: DirectedLink, number: i64) -> None:
        super().__init__(runtime, repair, span)
        self.sender: Final = runtime
        self.number: Final = number  # among the node's links
        self.lost_before: i64 = 0  # a cut began then, and took what the neighbour had sent earlier
        self.first_due: i64 = NEVER  # in the batch
        self.next_filling: i64 = -1
        self.inbox: i64 = -1  # this and the next two are as in `Neighbour`
        self.via: i64 = -1
        self.place: i64 = -1
        self.batch: Final = BytesWriter()

    def carry(self, due: i64, message: LinkMessage, tag: i64) -> None:
        self.make_ready(due)
        codec.write_message(self.batch, self.sender.now, due, message, tag)
        if len(self.batch) > _FULL:
            self.sender.send_all()

    def make_ready(self, due: i64) -> None:
        """For a message that will be due then."""
        if self.first_due == NEVER:
            codec.write_head(self.batch, self.sender.me)
            self.next_filling, self.sender.filling = self.sender.filling, self.number
        self.first_due = min(self.first_due, due)


class SocketRuntime(NodeRuntime):
    def __init__(
        self, planner: Planner, me: int, boot: int, trace: Trace, bounds: Bounds, place: int, inbox: int,
        neighbours: list[Neighbour],
    ) -> None:  # fmt: skip
        self.bounds = bounds
        self.place: i64 = place
        self.filling: i64 = -1  # the links whose batches have been begun, as a linked list that ends at -1
        self._inbox: i64 = inbox
        self._links = vec[_SocketChannel]()
        self._offsets = vec[
            i32
        ]()  # by slot of the queue of events: where its message starts in its `_Arrivals`
        self._boot: i64 = boot
        self._threatened_from: i64 = NEVER
        self._disk_time: Final[i64] = planner.network.disks[me]
        self.disk: RealDisk | None = None
        super().__init__(planner, me, boot, trace)
        self.rewire(place, inbox, neighbours)

    def make_channel(self, repair: LinkRepair, span: DirectedLink) -> ClassicalChannel:
        channel = _SocketChannel(self, repair, span, len(self._links))
        self._links = append(self._links, channel)
        return channel

    def rewire(self, place: int, inbox: int, neighbours: list[Neighbour]) -> None:
        """Also after it has been loaded from a checkpoint, perhaps on another machine."""
        self.place, self._inbox = place, inbox
        for channel, neighbour in zip(list(self._links), neighbours, strict=True):
            channel.place, channel.inbox, channel.via = neighbour

    def used_in_every_turn(self) -> list[object]:
        return [
            self, self._events, self.trace, self.channels, self._context, self._device, self.node, self.node.roles,
            _Arrivals,
        ]  # fmt: skip

    def send_all(self) -> None:
        while (link := self.filling) >= 0:
            channel = self._links[link]
            self.filling = channel.next_filling
            if channel.via >= 0:
                write_i64_le(channel.batch, channel.via)
                write_i64_le(channel.batch, channel.first_due)
            while not send_written(channel.inbox, channel.batch):
                await_room(self.bounds, channel.place)
                self.receive_all()  # the neighbour may be waiting for room here
            self.bounds.sent(self.place, link, channel.first_due)
            channel.batch.truncate(0)
            channel.first_due = NEVER

    def receive_all(self) -> None:
        self.take_batches(receive_joined(self._inbox))

    def take_batches(self, batches: bytes) -> None:
        """Queue their messages, except those that were sent while this node was dead."""
        arrivals = _Arrivals(batches)
        sender: i64 = 0
        at: i64 = 0
        while at < len(batches):
            if (head := codec.sender_in(batches, at)) >= 0:
                sender, at = head, at + codec.HEAD
                continue
            if codec.sent_of(batches, at) >= self._boot:
                slot = self._events.add_tagged(
                    codec.due_of(batches, at), sender, arrivals, codec.tag_of(batches, at)
                )
                while slot >= len(self._offsets):
                    self._offsets = append(self._offsets, 0)
                self._offsets[slot] = i32(at)
            at = codec.end_of(batches, at)

    def unpack(self, channel: ClassicalChannel, due: i64, event: Event) -> Event | None:
        assert isinstance(event, _Arrivals) and isinstance(channel, _SocketChannel)
        batches, at = event.batches, i64(self._offsets[self._events.slot])
        if codec.sent_of(batches, at) < channel.lost_before or self._pass_through(channel, due, batches, at):
            return None
        return codec.read_message(batches, at)

    def _pass_through(self, channel: _SocketChannel, due: i64, batches: bytes, at: i64) -> bool:
        """Copy a message to its next link, if that is all that `advance` would come to."""
        far = codec.next_hop(batches, at)
        if far < 0 or due < self.now or self.noise is not None:
            return False
        if self.site is not None or self.crash_point is not None or channel.drop_incoming:
            return False
        out = self._link_to(far)
        if out.down or out.drop_outgoing or out.history is not None:
            return False
        if not channel.accept_in_turn(self._events.tag):
            return False
        self.move_to(due)
        self.messages += 1
        out.make_ready(due + out.delay)
        codec.pass_on(batches, at, out.batch, due, due + out.delay, out.next_tag())
        if len(out.batch) > _FULL:
            self.send_all()
        return True

    def _link_to(self, neighbour: i64) -> _SocketChannel:
        return cast("_SocketChannel", self.channels[neighbour])

    def lose_in_flight(self, neighbour: i64) -> None:
        self.lose_from(neighbour, self.now)

    def lose_from(self, neighbour: i64, before: i64) -> None:
        """A cut began then. It takes all that was in flight, whether or not that has reached this process yet.

        It does not take what a neighbour that is ahead has already sent after that time.
        """
        channel = self._link_to(neighbour)
        channel.lost_before = max(channel.lost_before, before)

    def expect_faults(self, threatened_from: int) -> None:
        """From then on, this node may be killed or paused."""
        self._threatened_from = threatened_from

    def write(self, frames: bytes) -> None:
        """A write that a fault may catch is held back until it is due, so that a kill can lose it."""
        assert self.disk is not None
        starting = self.now == self._boot  # and not yet told of the faults with a `when`
        self.disk.holds_back = starting or self.now + self._disk_time >= self._threatened_from
        super().write(frames)

    def write_at_once(self, frames: bytes | None) -> int:
        assert self.disk is not None
        self.disk.release()
        if frames is None and self.disk.done():
            return 0
        self.stand_still()
        try:
            return super().write_at_once(frames)
        finally:
            self.go_on()

    def await_write(self) -> None:
        assert self.disk is not None
        self.disk.release()
        if not self.disk.done() and not self.disk.failing():
            self.send_all()
            self.bounds.suspend_turn(self.place, self.now)
            self.disk.wait_for_turn(self.place)
            self.bounds.resume_turn(self.place)

    def stand_still(self) -> None:
        """Before waiting in the middle of an event: let the others go as far as they can meanwhile."""
        self.send_all()
        self.bounds.stand_still(self.place, self.now)

    def go_on(self) -> None:
        self.bounds.go_on(self.place)
