"""A relay, and all that an endpoint has in common with one: taking bookings and passing messages on."""

from typing import Final

from mypy_extensions import i64

from swapchain.formats import records
from swapchain.planning import timetable
from swapchain.protocol.detours import report_blocked
from swapchain.protocol.held_starts import HeldStarts
from swapchain.protocol.identity import stamp_of
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.kit import Kit
from swapchain.protocol.messages import (
    Abort,
    Book,
    Event,
    Herald,
    Lease,
    Ping,
    Post,
    post_along,
)
from swapchain.protocol.part import Part
from swapchain.protocol.pricing import OwnPrice
from swapchain.protocol.row import Row
from swapchain.protocol.swap import Swap

_MOST_ROWS: Final = 4096
_LOOKS: Final = 256  # parts for each `tidy`, on average: a lease may last thousands of beats


class Node:
    def __init__(self, kit: Kit) -> None:
        self.kit: Final = kit
        self.parts: Final = IdentityMap[Part]()
        self.price: Final = OwnPrice(kit)
        self._held: Final = HeldStarts(kit.calendar)
        self._tidy_at = 0
        self._may_look = 0
        self._rows = IdentityMap[Row]()
        self.first_stamp = kit.first_stamp
        for watch in kit.watches.values():
            watch.on_down, watch.on_up = self._on_down, self.report_unblocked

    def receive(self, now: int, sender: int, message: Event) -> None:
        if isinstance(message, Post):
            if message.place < message.last:
                self.forward(now, message)
            elif mail := message.mail:
                self.on_mail(now, message.node(0), mail)
        elif isinstance(message, Herald):
            if (part := self._live_part(message.chain)) is not None:
                part.side(sender).on_herald(now, message)
        elif isinstance(message, Lease):
            if (part := self._live_part(message.chain)) is not None:
                part.on_lease(now, sender, message)
        elif isinstance(message, Book):
            self._on_book(now, message)
        elif isinstance(message, Abort):
            if (part := self._live_part(message.chain)) is not None:
                part.on_abort(now, sender, message)
        elif isinstance(message, Ping):
            self.kit.watches[sender].on_ping(now, message)

    def flush(self, now: int) -> None:
        """Called after each event, to send together what it left to send."""

    def settled(self) -> bool:
        """Whether the node has nothing left to do."""
        return all(part.idle() for part in self.parts.unordered())

    def on_mail(self, now: int, sender: int, mail: bytes) -> None:
        """Mail has reached the end of its path, which only a relay's never does."""

    def planner_restarted(self, planner: int, chain: int) -> bool:
        """At the last node of a chain: whether it has heard of a restart of the end that booked the chain."""
        return False

    def on_put_off(self, now: int, planner: int, delay: int) -> None:
        """The last node of a chain has declined its booking, and named a start so much later."""

    def make_part(self, row: Row, book: Book) -> Part:
        return Swap(self.kit, row, book.chain, book.start, book.expiry, self.parts)

    def review_prices(self, now: int) -> None:
        self.price.review(now, 0)

    def tidy(self, now: int) -> None:
        """Now and then, drop the parts that were kept on file, or whose last message never came."""
        if now >= self._tidy_at:
            self._tidy_at = now + 4 * self.kit.network.beat
            self.review_prices(now)
            self._may_look += _LOOKS
            if self._may_look >= len(self.parts):
                self._may_look = 0
                for part in self.parts.unordered():
                    if part.idle() and now > max(part.expiry, part.filed_until):
                        part.finish(now)

    def forward(self, now: int, post: Post) -> None:
        """Send a post one hop on. A link that seems down is still tried."""
        port = self.kit.ports[post.node(post.place + 1)]
        if post.doubt:
            watch = self.kit.watches[port.neighbour]
            watch.askers[post.node(0)] = post.path_to_next()
            if post.place + 1 == post.last and not post.mail:  # a scout, at the link that it was sent to
                watch.waiting[post.node(0)] = post.path_to_next()
            watch.doubt(now)
        if port.down:
            self.report_blocked(now, post.path_to_next())
        port.send(post.passed_on())

    def report_blocked(self, now: int, path: tuple[int, ...]) -> None:
        """The last link of a path, which is this node's, is down."""
        report_blocked(self.kit, path)

    def report_unblocked(self, now: int, path: tuple[int, ...]) -> None:
        report_blocked(self.kit, path, over=True)

    def _live_part(self, chain: i64) -> Part | None:
        part = self.parts.get(chain)
        return None if part is None or part.over else part

    def _row(self, book: Book) -> Row:
        row = self._rows.get(book.table_id)
        if row is None:
            if len(self._rows) >= _MOST_ROWS:
                self._rows = IdentityMap[Row]()
            row = self._rows[book.table_id] = Row(self.kit, timetable.decode(book.table))
        return row

    def _on_down(self, now: int, neighbour: int) -> None:
        """Give up the chains that are booked over a dead link, and tell the ends on this side of it at once."""
        paths = self.kit.watches[neighbour].askers.copy()
        for part in [part for part in self.parts.values() if not part.over]:
            nodes, place = part.row.nodes, part.row.place
            if neighbour == part.row.previous:
                paths[nodes[-1]] = nodes[place - 1 :][::-1]
            elif neighbour == part.row.ahead.port.neighbour:
                paths[nodes[0]] = nodes[: place + 2]
        for path in paths.values():
            self.report_blocked(now, path)
        for part in self.parts.values():  # the aborts go second, so that no retry takes the same route
            if neighbour in (part.row.previous, part.row.ahead.port.neighbour):
                part.fail(now, records.UNWANTED)

    def _on_book(self, now: int, book: Book) -> None:
        """A booking that may be a repeat gets no answer: this life or the last may have contributed to its chain."""
        row = self._row(book)
        chain = book.chain
        new = (
            now < book.start + row.first_load
            and stamp_of(chain) >= self.first_stamp
            and chain not in self.parts
            and not (row.last and self.planner_restarted(row.nodes[0], chain))
        )
        booked = new and self._answer(now, row, book)
        if new:
            self.price.on_booking(row)
        if row.last:
            if book.mail:
                self.on_mail(now, row.nodes[0], book.mail)
        elif booked:
            row.ahead.port.send(book)
        elif book.mail:
            row.ahead.port.send(post_along(row.nodes, book.mail, place=row.place + 1))

    def _answer(self, now: int, row: Row, book: Book) -> bool:
        """Take the booking, or decline it with the first start that would do."""
        self.tidy(now)
        kit, part = self.kit, self.make_part(row, book)
        self._held.release(now, book.request, book.start)
        start = kit.calendar.earliest(now, row.claims, max(part.start, kit.usable_from), book.urgent)
        blocked = row.ahead.port.down and not row.last
        if blocked:
            self.report_blocked(now, row.nodes[: row.place + 2])
        elif start == part.start and start < now + kit.calendar.reach:
            part.begin()
            return True
        part.finish(now)
        kit.trace.record(records.ABORT, part.chain, 0, 0, 0, records.DECLINED)
        if blocked or part.start < kit.usable_from:  # no sign of a crowd, so it must not be remembered as one
            retry = min(kit.usable_from, part.start + 2 * kit.network.beat)  # the wait may yet be cut short
            row.behind.port.send(Abort(part.chain, records.UNWANTED, retry))
        else:
            # A relay names its first gap, even one before the start. An urgent booking must get past other nodes too.
            soonest = max(start, now + row.restart) if row.last or book.urgent else now + row.restart
            start = kit.calendar.earliest(now, row.claims, soonest, book.urgent)
            if row.last:  # an end holds no start: it has a queue of its own, which the booking would jump
                self.on_put_off(now, row.planner, start - part.start)
            else:
                self._held.hold(book.request, row.claims, start, now + row.rebooking)
            row.behind.port.send(Abort(part.chain, records.DECLINED, start))
            self.price.on_no_room()
        return False
