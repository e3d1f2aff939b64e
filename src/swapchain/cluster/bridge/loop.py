"""The bridge's process. To this shard's nodes it is one more neighbour, which stands for all those elsewhere.

It sends each shard the batches for it, and then the bounds of its links that have risen. It waits for a shard for as
long as the map has that as live. Then it *cuts* those links, until it is connected to the next shard that has their far
nodes. That one skips to the time that this one has got to meanwhile, as after a pause.
"""

import os
import select
import ssl
from time import monotonic
from typing import Final

from librt.strings import read_i64_le
from librt.vecs import append, vec
from mypy_extensions import i64

from swapchain.cluster import _native
from swapchain.cluster.bridge.connection import (
    ALL_SENT,
    COUNT,
    HEARTBEAT,
    NO_LINK,
    UNTIL,
    WENT_ON,
    BridgeConnection,
)
from swapchain.cluster.bridge.connector import Connector
from swapchain.cluster.bridge.idle_reports import Border, IdleReports
from swapchain.cluster.bridge.state import (
    BREAKS,
    CUT,
    FAR_EPOCH,
    FLUSH,
    FLUSHED,
    LEFT_BEHIND,
    LOOKS,
    NO_EPOCH,
    SKIP_TO,
    STARTED,
    TICKS,
    TICKS_SEEN,
    UNHEARD,
    BridgeState,
)
from swapchain.cluster.clock.bounds import Bounds
from swapchain.cluster.map import Map, Shard
from swapchain.cluster.net.inboxes import try_send
from swapchain.protocol.interfaces import NEVER

_receive: Final = _native.receive
_TRAILER: Final = 16  # bytes, after a batch in the bridge's inbox: its link here, and its first due time

# A packet costs both machines far more than what is in it. What holds the other up is the least of the bounds, so one
# is sent as soon as that has risen by a part of the round trip of their quickest link. The other bounds wait for that,
# or for a share of the wall time that this round trip takes. journal/sending-by-the-least-bound.md has the figures.
_PARTS: Final = 8
_GAP: Final = 0.4
_IDLE_GAP: Final = 0.05  # while no node has work
_LONGEST_TRIP: Final = 0.02  # wall seconds
# In round trips of the quickest link to another shard. Bounds cross a shorter interval as soon.
_JUMP: Final = 2


class BridgeLoop:
    """`places` are of this shard's nodes."""

    def __init__(
        self,
        bounds: Bounds,
        inboxes: list[int],
        state: BridgeState,
        places: dict[int, int],
        connector: Connector,
    ) -> None:
        leaving = bounds.leaving
        self._bounds = bounds
        self._state = state
        self._cells = state.cells
        self._head: i64 = state.head
        self._connector = connector
        self._reports = IdleReports(connector.name[0])
        self._places = [places[span.near] for span in leaving]
        self._inbox, self._inboxes = inboxes[0], dict(zip(self._places, inboxes[1:], strict=True))
        self._map = Map()
        self._peers: list[BridgeConnection] = []  # the live shards that it has links to
        self._routes: list[tuple[BridgeConnection | None, int]] = [(None, 0)] * len(leaving)
        self._worth_a_jump: i64 = _JUMP * min(span.out + span.back for span in leaving)
        self._flushed: i64 = 0
        self._untils = vec[i64]([0] * len(leaving))
        self._by_file: dict[int, BridgeConnection] = {}
        self._poll = select.epoll()
        self._poll.register(bounds.bridge_alert, select.EPOLLIN)
        for link in range(len(leaving)):
            self._cells[state.row(link) + BREAKS] += self._cells[self._head + STARTED]
        self._cells[self._head + STARTED] = 1
        self._follow_map()
        bounds.leave([])  # the last bridge may have died as it was about to wake a node

    def run(self) -> None:
        bounds, poll, any_file = self._bounds, self._poll, self._poll.fileno()
        look_at = 0.0  # 0: once there is an update
        while True:
            if look_at:  # `epoll` alone would wait whole milliseconds
                ready = _native.await_readable(any_file, max(look_at - monotonic(), 0.0))
                events = poll.poll(0) if ready else []
            else:
                events = poll.poll()
            alerted = False
            changed = vec[i64]()
            for file, what in events:
                peer = self._by_file.get(file)
                if peer is None:
                    alerted = True
                elif what == select.EPOLLOUT:
                    self._send(peer)
                else:
                    changed = self._read_records(peer, changed)
            bounds.pass_on(changed)
            if alerted:
                os.eventfd_read(bounds.bridge_alert)
                self._keep_connections()
            wall, idle = monotonic(), not bounds.any_awake()
            if alerted or idle or 0 < look_at <= wall:
                look_at = self._send_updates(wall, idle, idle and self._try_to_jump())

    def _read_records(self, peer: BridgeConnection, changed: vec[i64]) -> vec[i64]:
        """Adds the places whose links have new bounds."""
        bounds, cells = self._bounds, self._cells
        try:
            peer.receive()
        except OSError:
            self._disconnect(peer)
        while peer.next_record():
            if peer.kind == UNTIL:
                changed = self._raise_entering(peer.link, peer.time, changed)
            elif peer.kind == HEARTBEAT:
                self._set(peer, UNHEARD, 0)
            elif peer.kind == WENT_ON:
                cells[self._head + SKIP_TO] = max(cells[self._head + SKIP_TO], peer.time)
            elif peer.kind == ALL_SENT:
                self._set(peer, FLUSHED, peer.time)
            elif peer.kind == COUNT:
                peer.received = peer.time
            elif peer.link == NO_LINK:
                self._reports.take(peer.number, peer.body)
            else:
                place = self._places[peer.link]
                while not try_send(bounds, place, self._inboxes[place], peer.body):
                    pass
                bounds.entered(peer.link, peer.time)
                peer.received += 1
        return changed

    def _raise_entering(self, link: i64, until: i64, changed: vec[i64]) -> vec[i64]:
        if until <= self._bounds.entering(link):
            return changed
        return append(changed, self._bounds.set_entering(link, until))

    def _try_to_jump(self) -> bool:
        """Returns whether this shard's next event is so far off that the others should hear of it."""
        bounds = self._bounds
        earliest = bounds.own_earliest()
        if earliest < bounds.earliest() + self._worth_a_jump:
            return False
        self._sort_batches()  # so that the counts have all that was sent before
        borders = {
            peer.number: Border(peer.sent, peer.received, min([bounds.entering(link) for link in peer.links]))
            for peer in self._peers
        }
        self._cells[self._head + LOOKS] += 1
        self._reports.make((bounds.highest(), self._cells[self._head + LOOKS]), earliest, borders)
        time, group = self._reports.quiet_group()
        changed = vec[i64]()
        for peer in self._peers:
            if peer.number in group:
                for link in peer.links:
                    span = bounds.leaving[link]
                    changed = self._raise_entering(
                        link, time + bounds.lookahead(span.far, span.back), changed
                    )
        bounds.pass_on(changed)
        return True

    def _send_updates(self, wall: float, idle: bool, reporting: bool) -> float:
        """Returns when to look again, or 0 if the nodes are to say when."""
        untils = self._untils
        self._bounds.read_leaving(untils)
        self._sort_batches()
        look_at = 0.0
        for peer in self._peers:
            reports = self._reports.new_reports_for(peer.number, peer.reported) if reporting else []
            if peer.connection is None or not (reports or self._has_new_bounds(peer)):
                continue
            trip = min(self._bounds.wall_seconds(peer.round_trip), _LONGEST_TRIP)
            gap, least = (_IDLE_GAP if idle else _GAP) * trip, self._least_bound(peer)
            due = peer.sent_at + gap
            if due <= wall or least >= peer.awaited:
                peer.awaited = least + peer.round_trip // _PARTS + 1
                self._bounds.await_leaving(peer.links, peer.awaited)
                for number in range(i64(len(peer.links))):
                    if (until := untils[peer.links[number]]) != peer.sent_bounds[number]:
                        peer.sent_bounds[number] = until
                        peer.add(UNTIL, number, until)
                if reports:
                    peer.reported = self._reports.serial
                    for report in reports:
                        peer.add_report(report)
                self._send(peer)
                peer.sent_at, due = wall, wall + gap
            look_at = min(look_at, due) if look_at else due
        if look_at:
            self._bounds.rest_bridge()
        return look_at

    def _has_new_bounds(self, peer: BridgeConnection) -> bool:
        """A batch is of no use before its link's bound has passed it."""
        for number in range(i64(len(peer.links))):
            if self._untils[peer.links[number]] != peer.sent_bounds[number]:
                return True
        return False

    def _least_bound(self, peer: BridgeConnection) -> i64:
        least: i64 = NEVER
        for link in peer.links:
            least = min(least, self._untils[link])
        return least

    def _sort_batches(self) -> None:
        batches: list[bytes] = _receive(self._inbox)
        for batch in batches:
            end: i64 = len(batch) - _TRAILER
            link = read_i64_le(batch, end)
            peer, number = self._routes[link]
            if peer is not None and not self._cells[self._state.row(link) + CUT]:
                peer.add_batch(number, read_i64_le(batch, end + 8), batch[:end])

    def _send(self, peer: BridgeConnection) -> None:
        if peer.connection is None:
            return
        blocked = peer.blocked
        try:
            peer.send()
        except OSError:
            self._disconnect(peer)
        else:
            if peer.blocked != blocked:
                self._poll.modify(peer.connection, select.EPOLLIN | (select.EPOLLOUT if peer.blocked else 0))

    def _keep_connections(self) -> None:
        cells, head = self._cells, self._head
        while not self._connector.made.empty():
            name, connection = self._connector.made.get()
            self._follow_map()
            for peer in self._peers:
                if peer.name == name:
                    self._connect(peer, connection)
        if (flush := cells[head + FLUSH]) != self._flushed:
            self._flushed = flush
            self._sort_batches()
            for peer in self._peers:
                peer.add(ALL_SENT, NO_LINK, flush)
                self._send(peer)
        if cells[head + TICKS_SEEN] != cells[head + TICKS]:
            cells[head + TICKS_SEEN] = cells[head + TICKS]
            self._follow_map()
            for (
                peer
            ) in self._peers:  # only time that the shard and the bridge were there to see counts as silence
                self._count(peer, UNHEARD)
                if peer.connection is not None and not peer.blocked:
                    peer.add(HEARTBEAT, NO_LINK, 0)
                    self._send(peer)

    def _follow_map(self) -> None:
        """A map in which this shard is not live says nothing of whom it may go on without."""
        if (map := self._connector.map()) is self._map:
            return
        live = {(shard.number, shard.epoch): shard for shard in map.shards if shard.is_live}
        if self._connector.name not in live:
            return
        self._map, leaving = map, self._bounds.leaving
        far = {span.far for span in leaving}
        beyond = {node: shard for shard in live.values() for node in far.intersection(shard.nodes)}
        links: dict[tuple[int, int], list[int]] = {}
        for link, span in sorted(enumerate(leaving), key=lambda e: sorted((e[1].near, e[1].far))):
            shard = beyond.get(span.far)
            self._lead_to(link, shard)
            if shard is not None:
                links.setdefault((shard.number, shard.epoch), []).append(link)
        for gone in [peer for peer in self._peers if peer.name not in links]:
            self._peers.remove(gone)
            self._disconnect(gone)
        for name in links.keys() - {peer.name for peer in self._peers}:
            round_trip = min([leaving[link].out + leaving[link].back for link in links[name]])
            self._peers.append(BridgeConnection(name, links[name], round_trip))
            self._connector.connect(name)
        self._routes = [(None, 0)] * len(leaving)
        for peer in self._peers:
            for number, link in enumerate(links[peer.name]):
                self._routes[link] = peer, number

    def _lead_to(self, link: int, shard: Shard | None) -> None:
        """A bridge that was killed may have been in the middle of this, or of `_connect`."""
        cells, row = self._cells, self._state.row(link)
        epoch = NO_EPOCH if shard is None else shard.epoch
        if epoch != cells[row + FAR_EPOCH] and (shard is None or cells[row + FAR_EPOCH]):
            cells[row + BREAKS] += 1
            cells[row + CUT], cells[row + UNHEARD] = 1, 0
        cells[row + FAR_EPOCH] = epoch
        if cells[row + CUT]:
            self._bounds.pass_on(vec[i64]([self._bounds.set_entering(link, NEVER)]))

    def _connect(self, peer: BridgeConnection, connection: ssl.SSLSocket) -> None:
        """From now on the nodes wait for its links."""
        bounds, cells = self._bounds, self._cells
        self._disconnect(peer)
        peer.connection, self._by_file[connection.fileno()] = connection, peer
        self._poll.register(connection, select.EPOLLIN)
        went_on: i64 = 0
        for link in peer.links:
            row = self._state.row(link)
            if cells[row + CUT]:
                bounds.set_entering(link, 0)
                _native.fence()
                cells[row + LEFT_BEHIND] = bounds.highest() + 1
                cells[row + BREAKS] += 1
                cells[row + CUT] = 0
            went_on = max(went_on, cells[row + LEFT_BEHIND])
        peer.add(WENT_ON, NO_LINK, went_on)
        self._send(peer)

    def _disconnect(self, peer: BridgeConnection) -> None:
        if peer.connection is not None:
            self._count(peer, BREAKS)
            self._poll.unregister(peer.connection)
            del self._by_file[peer.connection.fileno()]
            peer.reset()
            self._connector.connect(peer.name)

    def _set(self, peer: BridgeConnection, cell: i64, value: i64) -> None:
        for link in peer.links:
            self._cells[self._state.row(link) + cell] = value

    def _count(self, peer: BridgeConnection, cell: i64) -> None:
        for link in peer.links:
            self._cells[self._state.row(link) + cell] += 1
