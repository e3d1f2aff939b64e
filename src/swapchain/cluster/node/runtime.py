"""A node runtime whose links are sockets. Messages leave in batches, and wait for their due time at the receiver."""

from typing import Final

from librt.strings import BytesWriter, write_i64_le
from librt.vecs import vec
from mypy_extensions import i64

from swapchain.cluster._native import receive_one, send_written
from swapchain.cluster.clock.bounds import Bounds
from swapchain.cluster.net.codec import BatchReader, WaitingBatch, write_head, write_message
from swapchain.cluster.net.inboxes import await_room
from swapchain.cluster.node.disk import RealDisk
from swapchain.hardware.trace import Trace
from swapchain.planning.planner import Planner
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.messages import Event, LinkMessage
from swapchain.runtime.node_runtime import ClassicalChannel, NodeRuntime

_OUT_OF_ORDER: Final = 1  # added to twice the link's number, in a batch's head
_FULL: Final = 1 << 15  # bytes; a batch this long leaves at once


class Neighbour:
    """`link` is our link's number among the neighbour's.

    If the neighbour is on another machine, `place` and `inbox` are the bridge's, and `via` is the link's number there.
    """

    def __init__(self, node: int, link: int, place: int, inbox: int, via: int) -> None:
        self.batch: Final = BytesWriter()
        self.first_due: i64 = NEVER  # in the batch
        self.last_due: i64 = 0
        self.last_tag: i64 = 0
        self.next_filling: i64 = -1
        self.node = node
        self.link = link
        self.place: i64 = place
        self.inbox: i64 = inbox
        self.via: i64 = via


class SocketRuntime(NodeRuntime):
    def __init__(
        self, planner: Planner, me: int, boot: int, trace: Trace, bounds: Bounds, place: int, inbox: int,
        neighbours: list[Neighbour],
    ) -> None:  # fmt: skip
        self.bounds = bounds
        self.place: i64 = place
        self.disk: RealDisk | None = None
        self._inbox: i64 = inbox
        self._neighbours = vec[Neighbour](neighbours)
        self._filling: i64 = -1  # the links whose batches have been begun, as a linked list that ends at -1
        self._reader: Final = BatchReader()
        self._boot: i64 = boot
        # For each link, what was sent before this time is lost: this node was dead, or a cut has begun since.
        self._lost_before = vec[i64]([boot] * len(neighbours))
        self._last_loss: i64 = boot  # the latest of those
        self._next_fault: i64 = NEVER
        self._threatened_from: i64 = NEVER
        # A neighbour may be ahead. What it has sent after our next fault waits here, since a cut must not take it.
        self._early: list[tuple[int, int, int, LinkMessage, int]] = []
        super().__init__(planner, me, boot, trace)

    def rewire(self, place: int, inbox: int, neighbours: list[Neighbour]) -> None:
        """After it has been loaded from a checkpoint, perhaps on another machine."""
        self.place, self._inbox, self._neighbours = place, inbox, vec[Neighbour](neighbours)

    def used_in_every_turn(self) -> list[object]:
        return [
            self, self._events, self.trace, self._reader, self.channels, self._context, self._device, self.node,
            self.node.roles, WaitingBatch,
        ]  # fmt: skip

    def transmit(self, channel: ClassicalChannel, due: i64, message: LinkMessage, tag: i64) -> None:
        batch = self._batch_for(channel, due, tag)
        write_message(batch, self.now, due, message, tag)
        if len(batch) > _FULL:
            self.send_all()

    def _batch_for(self, channel: ClassicalChannel, due: i64, tag: i64) -> BytesWriter:
        neighbour = self._neighbours[channel.number]
        if neighbour.first_due == NEVER:
            write_head(neighbour.batch, 2 * neighbour.link)
            neighbour.next_filling, self._filling = self._filling, channel.number
        elif due < neighbour.last_due or tag <= neighbour.last_tag:
            neighbour.batch[0] |= _OUT_OF_ORDER
        neighbour.first_due, neighbour.last_due, neighbour.last_tag = min(neighbour.first_due, due), due, tag
        return neighbour.batch

    def send_all(self) -> None:
        while (link := self._filling) >= 0:
            neighbour = self._neighbours[link]
            self._filling = neighbour.next_filling
            if neighbour.via >= 0:
                write_i64_le(neighbour.batch, neighbour.via)
                write_i64_le(neighbour.batch, neighbour.first_due)
            while not send_written(neighbour.inbox, neighbour.batch):
                await_room(self.bounds, neighbour.place)
                self.receive_all()  # the neighbour may be waiting for room here
            self.bounds.sent(self.place, link, neighbour.first_due)
            neighbour.batch.truncate(0)
            neighbour.first_due = NEVER

    def receive_all(self) -> None:
        while (batch := receive_one(self._inbox)) is not None:
            self.take_batch(batch)

    def take_batch(self, batch: bytes) -> None:
        reader = self._reader
        head: i64 = reader.start(batch)
        if not (head & _OUT_OF_ORDER or self._noisy):
            reader.suspend(waiting := WaitingBatch(batch))
            if reader.sent >= self._last_loss:
                self._events.add_tagged(reader.due, self._neighbours[head >> 1].node, waiting, reader.tag)
                return
        self._take_rest(head >> 1)

    def unpack(self, channel: ClassicalChannel, due: i64, event: Event) -> Event | None:
        if not isinstance(event, WaitingBatch):
            return event
        reader = self._reader
        reader.resume(event)
        message = None if self._pass_through(channel, due, len(event.data)) else reader.next()
        if reader.suspend(event):
            self._events.add_tagged(reader.due, self._events.sender, event, reader.tag)
        return message

    def _pass_through(self, channel: ClassicalChannel, due: i64, most_bytes: i64) -> bool:
        """Copy the reader's next message to its next link, if that is all that `advance` would come to."""
        far = self._reader.next_hop()
        if far < 0 or due < self.now or self.site is not None or self.crash_point is not None:
            return False
        out = self.channels[far]
        if out.down or out.drop_outgoing or out.history is not None or channel.drop_incoming:
            return False
        may_fill = len(self._neighbours[out.number].batch) + most_bytes > _FULL
        if may_fill or not channel.accept_in_turn(self._events.tag):
            return False
        self.move_to(due)
        self.messages += 1
        arrival, tag = due + out.delay + out.slowed, out.next_tag()
        self._reader.pass_on(self._batch_for(out, arrival, tag), due, arrival, tag)
        return True

    def unpack_all(self) -> None:
        """Before faults change, since they go by when each message was sent."""
        for sender, event in self._events.withdraw(WaitingBatch):
            self._reader.resume(event)
            self._take_rest(self.channels[sender].number)

    def _take_rest(self, link: i64) -> None:
        reader = self._reader
        while (message := reader.next()) is not None:
            self._take(link, reader.sent, reader.due, message, reader.tag)

    def _take(self, link: i64, sent: i64, due: i64, message: LinkMessage, tag: i64) -> None:
        if sent >= self._next_fault:
            self._early.append((link, sent, due, message, tag))
        elif sent >= self._lost_before[link]:
            self.deliver(self._neighbours[link].node, due, message, tag)

    def lose_from(self, neighbour: int, before: int) -> None:
        """A cut began then. It takes all that was in flight, whether or not that has reached this process yet."""
        link = self.channels[neighbour].number
        self._lost_before[link] = max(self._lost_before[link], i64(before))
        self._last_loss = max(self._last_loss, i64(before))
        self._events.cancel_from(neighbour)

    def expect_faults(self, next_fault: int, threatened_from: int) -> None:
        """When one next begins or ends, and from when this node may be killed or paused."""
        self._next_fault, self._threatened_from = next_fault, threatened_from
        early, self._early = self._early, []
        for link, sent, due, message, tag in early:
            self._take(link, sent, due, message, tag)

    def write(self, frames: bytes) -> None:
        """A write that a fault may catch is held back until it is due, so that a kill can lose it."""
        assert self.disk is not None
        starting = self.now == self._boot  # and not yet told of the faults with a `when`
        self.disk.holds_back = (
            starting or self.now + self._planner.network.disks[self.me] >= self._threatened_from
        )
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
            self.stand_still()
            self.disk.wait()
            self.go_on()

    def stand_still(self) -> None:
        """Before waiting in the middle of an event: let the others go as far as they can meanwhile."""
        self.send_all()
        self.bounds.stand_still(self.place, self.now)

    def go_on(self) -> None:
        self.bounds.go_on(self.place)
