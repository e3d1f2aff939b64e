"""What passes between the districts of a simulation: messages, and how far in time each district has come.

A batch has messages as `run` writes them, each padded to whole words and followed by its sender and its receiver.
Among them are promises: a head that names a node, and then a time before which that node will send nothing more.

A promise may also be for the whole district. The neighbour may then go on until that time, plus their quickest link's
delay. By that rule alone, all districts would move in short steps, and each step would wait for the slowest. So a busy
district also lets each node go as far as its own links allow, and makes a promise whenever one on a border has moved.
"""

from os import sched_yield
from time import sleep
from typing import Final, final

from librt.strings import BytesWriter, read_i64_le, write_i64_le
from librt.vecs import vec
from mypy_extensions import i64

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
from swapchain.sim.pipes import Pipe, Pipes
from swapchain.sim.scheduler import SimScheduler

_NODE_BITS: Final = 32
_ALL_NODES: Final = 1 << _NODE_BITS  # in a promise, for the whole district
_TURNS_AT_ONCE: Final = 4  # of nodes that go ahead, before the neighbours are told
_LOOKS: Final = 2000  # into the pipes, before a district sleeps
_SHORTEST_SLEEP: Final = 0.0001  # wall seconds
_LONGEST_SLEEP: Final = 0.005


class _District:
    def __init__(self, time: int) -> None:
        self.heard: i64 = time  # how far it has come


@final
class _Border(_District):
    """A neighbouring district."""

    def __init__(self, time: int, inward: Pipe, outward: Pipe) -> None:
        super().__init__(time)
        self.inward: Final = inward
        self.outward: Final = outward
        self.delay_in: i64 = NEVER  # the least of its links'
        self.delay_out: i64 = NEVER
        self.told: i64 = time
        self.batch: Final = BytesWriter()

    def promise(self, node: i64, time: i64) -> None:
        write_head(self.batch, node)
        write_i64_le(self.batch, time)


class DistrictScheduler(SimScheduler):
    """`homes` has each node's district. All of them start at `time`."""

    def __init__(self, planner: Planner, homes: list[int], me: int, pipes: Pipes, time: int) -> None:
        super().__init__(planner, [node for node, home in enumerate(homes) if home == me])
        self._time: i64 = time  # every event before it has been handled
        self._has_unsent = False
        near: dict[int, _Border] = {}
        for node in self.nodes:
            for span in planner.network.spans[node].values():
                if (home := homes[span.far]) != me:
                    if home not in near:
                        near[home] = _Border(time, pipes.end(home, me), pipes.end(me, home))
                    border = near[home]
                    border.delay_in = min(border.delay_in, i64(span.back))
                    border.delay_out = min(border.delay_out, i64(span.out))
        borders = list(near.values())
        self._own: Final = _District(time)
        self._by_node: Final = vec[_District](
            [near.get(home, self._own) for home in homes]
        )  # of those nearby
        self._borders: Final = vec[_Border](borders)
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
        if isinstance(border, _Border):
            write_message(border.batch, due, due, message, tag)
            while len(border.batch) & 7:
                border.batch.append(0)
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
            if isinstance(border, _Border):
                border.promise(node, time)

    def _end_lap(self) -> None:
        self._time = max(self._time, self._lap_time)
        self._next_in_lap, self._lap_time = 0, NEVER
        super().run(self._time)  # which only forgets the turns that have been taken

    def _wait(self) -> None:
        """Until a pipe has news. Most waits are shorter than a core takes to wake."""
        looks: i64 = 0
        pause = _SHORTEST_SLEEP
        while not self._has_news():
            looks += 1
            if looks < _LOOKS:
                sched_yield()
            else:
                sleep(pause)
                pause = min(1.1 * pause, _LONGEST_SLEEP)

    def _has_news(self) -> bool:
        for border in self._borders:  # noqa: SIM110
            if border.inward.has_news():
                return True
        return False

    def _tell(self, everyone: bool) -> bool:
        """Or only those that will soon need to know. Returns whether anything was sent."""
        sent = False
        for border in self._borders:
            behind = self._time - border.told
            if (behind > 0 or len(border.batch) > 0) if everyone else behind > border.delay_out // 3:
                border.promise(_ALL_NODES, self._time)
                batch, border.told, sent = border.batch.getvalue(), self._time, True
                border.batch.truncate(0)
                at: i64 = 0
                while (at := border.outward.put(batch, at)) < len(batch):
                    self._take_in()  # the neighbour may be waiting for room here
                    sched_yield()
        self._has_unsent = self._has_unsent and not everyone
        return sent

    def _take_in(self) -> None:
        for border in self._borders:
            if border.inward.has_news():
                self._read(border, border.inward.take())

    def _read(self, border: _Border, batches: bytes) -> None:
        at: i64 = 0
        while at < len(batches):
            if (node := sender_in(batches, at)) >= 0:
                if node == _ALL_NODES:
                    border.heard = read_i64_le(batches, at + HEAD)
                else:
                    self._reached[node] = read_i64_le(batches, at + HEAD)
                at += HEAD + 8
                continue
            end = end_of(batches, at) + 7 & -8
            ends = read_i64_le(batches, end)
            sender, receiver = ends >> _NODE_BITS, ends & _ALL_NODES - 1
            self.carry(sender, receiver, due_of(batches, at), read_message(batches, at), tag_of(batches, at))
            at = end + 8
