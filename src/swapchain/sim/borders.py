"""What passes between the districts of a simulation: messages, and how far in time each district has come.

A datagram is a batch as `run` sends it, with a sender and a receiver after each message. It ends with a time before
which its district will send nothing more. So the neighbour may go on until then, plus their quickest link's delay.

By that rule alone, all districts would move in short steps, and each step would wait for the slowest. So a busy
district also lets each node go as far as its own links allow. When a node on a border has come further, the batch says
so among its messages, with a head that names the node, and then the time.
"""

from os import sched_yield
from time import sleep
from typing import Final

from librt.strings import BytesWriter, read_i64_le, write_i64_le
from librt.vecs import vec
from mypy_extensions import i64

from swapchain.cluster import _native
from swapchain.cluster.net.codec import (
    HEAD,
    due_of,
    end_of,
    read_message,
    sender_in,
    tag_of,
    write_head,
    write_message,
)
from swapchain.planning.planner import Planner
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.messages import LinkMessage
from swapchain.sim.scheduler import SimScheduler

_send: Final = _native.send
_receive: Final = _native.receive
_await_readable: Final = _native.await_readable
_FULL: Final = 1 << 15  # bytes of a batch
_NODE_BITS: Final = 32
_TURNS_AT_ONCE: Final = 16  # of nodes that go ahead, before the neighbours are told
_LOOKS: Final = 1000  # into the inbox, before a district sleeps


class _Border:
    """To one neighbouring district."""

    def __init__(self, inbox: int, time: int) -> None:
        self.inbox: Final = inbox
        self.delay_in: i64 = NEVER  # the least of its links'
        self.delay_out: i64 = NEVER
        self.heard: i64 = time  # how far the neighbour has come
        self.told: i64 = time
        self.batch: Final = BytesWriter()
        self.closed: Final[list[bytes]] = []

    def close_batch(self, time: i64) -> None:
        write_i64_le(self.batch, time)
        self.closed.append(self.batch.getvalue())
        self.batch.truncate(0)


class DistrictScheduler(SimScheduler):
    """`homes` has each node's district, and `inboxes` each district's. All of them start at `time`."""

    def __init__(self, planner: Planner, homes: list[int], me: int, inboxes: list[int], time: int) -> None:
        super().__init__(planner, [node for node, home in enumerate(homes) if home == me])
        self._me: Final = me
        self._time: i64 = time  # every event before it has been handled
        self._has_unsent = False
        by_district = [_Border(inbox, time) for inbox in inboxes]
        for node in self.nodes:
            for span in planner.network.spans[node].values():
                if homes[span.far] != me:
                    border = by_district[homes[span.far]]
                    border.delay_in = min(border.delay_in, i64(span.back))
                    border.delay_out = min(border.delay_out, i64(span.out))
        borders = [border for border in by_district if border.delay_in != NEVER]
        self._by_district: Final = vec[_Border](by_district)
        self._by_node: Final = vec[_Border]([by_district[home] for home in homes])
        self._borders: Final = vec[_Border](borders)
        self._own: Final = by_district[me]
        # For each node here or just beyond a border: it does nothing more before this time, nor before its district's.
        self._reached: Final = vec[i64]([time] * len(homes))
        self._lap: Final = vec[i64](self.nodes)
        self._next_in_lap: i64 = 0
        self._lap_time: i64 = NEVER  # the least that a node has `_reached` in this lap
        # The district that is furthest behind can always go so far, and so none waits for ever.
        self._least_gain: i64 = (min([int(border.delay_in) for border in borders], default=1) + 1) // 2
        # Further than this, a neighbour might wait for the news.
        self._most_gain: i64 = min([int(border.delay_out) for border in borders], default=NEVER)

    def carry_elsewhere(self, sender: i64, receiver: i64, due: i64, message: LinkMessage, tag: i64) -> None:
        border = self._by_node[receiver]
        if border.delay_out != NEVER:
            self._make_room(border)
            write_message(border.batch, due, due, message, tag)
            write_i64_le(border.batch, sender << _NODE_BITS | receiver)
            self._has_unsent = True

    def earliest(self) -> i64:
        return self._time if self._has_unsent else super().earliest()

    def skip_to(self, time: i64) -> None:
        self._time = max(self._time, time)
        for border in self._borders:
            border.heard = border.told = self._time

    def run(self, until: i64, death: i64 = 0) -> int:
        """All districts are given the same time. It returns -1 once the neighbours are there too."""
        while True:
            self._take_in()
            if not death and self._time < until and self._is_busy() and self._let_nodes_go_ahead(until):
                self._tell(True)
                continue
            safe, slowest = until, until
            for border in self._borders:
                safe, slowest = min(safe, border.heard + border.delay_in), min(slowest, border.heard)
            if self._time < until and (safe == until or safe - self._time >= self._least_gain):
                goal = min(safe, self._time + self._most_gain)
                if (died := super().run(goal, death)) >= 0:
                    return died
                self._time = goal
                self._tell(goal == until)
            elif self._time >= until and slowest >= until:
                self._tell(True)
                return -1
            elif not self._tell(True):
                self._wait()

    def _let_nodes_go_ahead(self, until: i64) -> bool:
        """Visit the nodes in turn, until some have handled events. False if none can get any further."""
        self._own.heard, any_gain = self._time, False
        turns: i64 = 0
        for _ in range(len(self._lap)):
            node = self._lap[self._next_in_lap]
            reached, safe = max(self._reached[node], self._time), min(self._safe(node), until)
            # A node with a link of no delay must keep to the rounds of its instants.
            if self._lookahead[node] > 1 and safe >= min(reached + self._lookahead[node], until) > reached:
                turns += i64(self._next_turn[node] < safe)
                self._take_turn(node, safe)
                self._announce(node, safe)
                reached, any_gain = safe, True
            self._lap_time = min(self._lap_time, reached)
            self._next_in_lap += 1
            if self._next_in_lap == len(self._lap):
                self._end_lap()
            if turns == _TURNS_AT_ONCE:
                break
        return any_gain

    def _safe(self, node: i64) -> i64:
        """No message can come to the node that is due before then."""
        incoming = self._incoming[node]
        safe: i64 = NEVER
        for at in range(0, len(incoming), 2):
            far = incoming[at]
            safe = min(safe, max(self._reached[far], self._by_node[far].heard) + incoming[at + 1])
        return safe

    def _announce(self, node: i64, time: i64) -> None:
        self._reached[node] = time
        incoming = self._incoming[node]
        for at in range(0, len(incoming), 2):
            border = self._by_node[incoming[at]]
            if border is not self._own:
                self._make_room(border)
                write_head(border.batch, node)
                write_i64_le(border.batch, time)

    def _end_lap(self) -> None:
        self._time = max(self._time, self._lap_time)
        self._next_in_lap, self._lap_time = 0, NEVER
        super().run(self._time)  # which only forgets the turns that have been taken

    def _wait(self) -> None:
        """Most waits are shorter than a core takes to wake."""
        inbox = self._by_district[self._me].inbox
        for _ in range(_LOOKS):
            if _await_readable(inbox, 0.0):
                return
            sched_yield()
        _await_readable(inbox, 1.0)

    def _tell(self, everyone: bool) -> bool:
        """Or only those that will soon need to know. Returns whether anything was sent."""
        sent = False
        for border in self._borders:
            behind = self._time - border.told
            if (behind > 0 or len(border.batch) > 0) if everyone else behind > border.delay_out // 3:
                self._make_room(border)
                border.close_batch(self._time)
                border.told, sent = self._time, True
                for batch in border.closed:
                    while not _send(border.inbox, batch):
                        self._take_in()  # the neighbour may be waiting for room here
                        sleep(0.0002)
                border.closed.clear()
        self._has_unsent = self._has_unsent and not everyone
        return sent

    def _make_room(self, border: _Border) -> None:
        if len(border.batch) > _FULL:
            border.close_batch(border.told)
        if len(border.batch) == 0:
            write_head(border.batch, self._me)

    def _take_in(self) -> None:
        datagrams: list[bytes] = _receive(self._by_district[self._me].inbox)
        for datagram in datagrams:
            at: i64 = HEAD
            last: i64 = len(datagram) - 8
            self._by_district[sender_in(datagram, 0)].heard = read_i64_le(datagram, last)
            while at < last:
                if (node := sender_in(datagram, at)) >= 0:
                    self._reached[node] = read_i64_le(datagram, at + HEAD)
                    at += HEAD + 8
                    continue
                end = end_of(datagram, at)
                ends = read_i64_le(datagram, end)
                sender, receiver = ends >> _NODE_BITS, ends & (1 << _NODE_BITS) - 1
                self.carry(
                    sender, receiver, due_of(datagram, at), read_message(datagram, at), tag_of(datagram, at)
                )
                at = end + 8
