"""The events that a program has been sent and has not taken yet, each once, however often it reconnects.

A site defers a long history, which leaves a *gap* in one peer's verdicts until the program has read it. Later verdicts
wait behind the gap for those who take all events in order. One who follows a request need not wait for them, unless
that request has verdicts in the gap too.
"""

from collections import OrderedDict
from collections.abc import Container
from typing import Any, Final, cast

from mypy_extensions import mypyc_attr

from swapchain.client.cursor import Cursor
from swapchain.client.incoming import Incoming
from swapchain.client_protocol.messages import (
    Accepted,
    Deferred,
    Ended,
    Event,
    Opened,
    Page,
    Request,
    Status,
    Verdict,
    Void,
    Welcome,
    subject,
)

# A `Cursor`, or a plain number. Compiled code would keep only the number of anything that is declared as an `int`.
_AnyCursor = Any
_MOST_TAKEN: Final = 64  # events that a request's list may begin with, unless as many follow


class Gap:
    def __init__(self, after: _AnyCursor, until: int, spanning: set[str]) -> None:
        self.after = after  # the cursor of the last verdict before it
        self.until = until  # and of its own last
        self.spanning = spanning  # the unfinished requests that have verdicts in it, or may have
        self.later: dict[int, Verdict] = {}  # by number, the untaken verdicts behind it
        self.filed = 0  # the last number that had been given out by its latest page


@mypyc_attr(acyclic=True)
class _Filed:
    def __init__(self, number: int, event: Event) -> None:
        self.number, self.event = number, event


class _Untaken:
    """The events of one request are those of `filed` from `first` on. A deque would take longer to make than to use."""

    def __init__(self, only: _Filed) -> None:
        self.filed = [only]
        self.first = 0

    def take(self) -> _Filed:
        taken = self.filed[self.first]
        self.first += 1
        if self.first >= _MOST_TAKEN and 2 * self.first >= len(self.filed):
            self.filed, self.first = self.filed[self.first :], 0
        return taken

    def move_to_front(self, number: int) -> None:
        place = self.first
        while self.filed[place].number != number:
            place += 1
        if place != self.first:
            self.filed.insert(self.first, self.filed.pop(place))


class Inbox:
    def __init__(self, cursors: dict[str, _AnyCursor], wants_history: bool = True) -> None:
        self.wants_history = wants_history
        self.cursors = cursors
        self.gaps: dict[str, Gap] = {}  # by peer
        self.run = ""  # that the events are of
        self._unfinished: dict[str, Accepted] = {}
        self._unconfirmed: dict[str, Accepted] = {}  # those that the latest connection has yet to introduce
        self._unsettled: dict[str, dict[str, None]] = {}  # by request: its opened pairs with no verdict
        self._events: OrderedDict[int, Event] = OrderedDict()  # by number, in the order that `take` gives
        self._by_request: dict[str, _Untaken] = {}
        self._incoming = Incoming()
        self._count = 0  # of the numbers given out
        self._taken = 0  # the number of the event that was taken last

    def on_connected(self, run: str) -> None:
        self.run, self._unconfirmed = run, dict(self._unfinished)

    def skip_history(self, welcome: Welcome) -> None:
        """A later connection goes on from where this one begins."""
        if isinstance(welcome.after, dict) and isinstance(welcome.last, dict):
            for peer, cursor in welcome.after.items():
                self.cursors.setdefault(peer, Cursor(cursor, welcome.run, history=welcome.last.get(peer, "")))
        self.wants_history = True

    def forgotten(self, still_to_come: Container[str]) -> Accepted | None:
        """An unfinished request that the site has not introduced again, with a peer whose history has all come."""
        for each in self._unconfirmed.values():
            if not self.spans_gap(each) and each.peer not in still_to_come:
                return each
        return None

    def add(self, event: Event) -> None:
        if isinstance(event, Accepted):
            if self._unconfirmed:
                self._unconfirmed.pop(event.request, None)
            self._introduce(event)
        elif isinstance(event, Opened):
            self._unsettled[event.request][event.pair] = None
            self._file(event)
        else:
            peer = event.peer
            before, gap = self.cursors.get(peer), self.gaps.get(peer)
            self.cursors[peer] = self._give_cursor(event)
            if gap and event.request in gap.spanning:
                gap.later[self._number()] = event
            else:
                self._settle(event, before, gap)

    def defer(self, deferred: Deferred) -> None:
        before = self.cursors.get(deferred.peer, 0)
        self.gaps[deferred.peer] = Gap(before, deferred.cursor, set(deferred.spanning))
        self.cursors[deferred.peer] = Cursor(deferred.cursor, self.run, history=deferred.history)

    def add_page(self, page: Page) -> None:
        """Several calls may have asked for the same one."""
        if (gap := self.gaps.get(page.peer)) is None or page.after != gap.after:
            return
        for event in page.events:
            if isinstance(event, Accepted):
                gap.spanning.add(event.request)
                self._introduce(event)
                continue
            cursor = self._give_cursor(event)
            self._settle(event, gap.after, None)
            gap.after = cursor
            if isinstance(event, Ended):
                gap.spanning.discard(event.request)
        gap.filed = self._count
        if gap.after >= gap.until:
            del self.gaps[page.peer]
            for number, verdict in gap.later.items():
                if verdict.request in gap.spanning:
                    self._settle(verdict, gap.after, None)
                else:
                    self._events[number] = verdict
                gap.after = cast(Any, verdict).cursor

    def is_past_page(self, peer: str) -> bool:
        """Whether the program has got beyond the last page of this peer's gap."""
        return self._taken >= self.gaps[peer].filed

    def is_deferred(self, request: Status) -> bool:
        gap = self.gaps.get(request.peer)
        return gap is not None and gap.after < request.cursor <= gap.until

    def spans_gap(self, request: Request) -> bool:
        gap = self.gaps.get(request.peer)
        return gap is not None and request.request in gap.spanning

    def _give_cursor(self, verdict: Verdict) -> _AnyCursor:
        cursor = verdict.cursor = Cursor(verdict.cursor, self.run, subject(verdict), verdict.history)
        return cursor

    def _number(self) -> int:
        self._count += 1
        return self._count

    def _introduce(self, request: Accepted) -> None:
        if request.request not in self._unsettled:  # each connection, and each page, introduces it anew
            self._unsettled[request.request], self._unfinished[request.request] = {}, request
            self._file(request)

    def _settle(self, verdict: Verdict, before: _AnyCursor, behind: Gap | None) -> None:
        """`before` is the cursor of an earlier verdict."""
        if isinstance(verdict, Ended):
            # A site that has crashed has forgotten which pairs opened there, so it cannot void them by name.
            for pair in self._unsettled.pop(verdict.request):
                if not isinstance(before, Cursor) or before != verdict.cursor - 1:
                    before = Cursor(verdict.cursor - 1, self.run)
                self._file(Void(verdict.request, verdict.peer, before, pair), behind)
            del self._unfinished[verdict.request]
            if self._unconfirmed:
                self._unconfirmed.pop(verdict.request, None)
        else:
            self._unsettled[verdict.request].pop(verdict.pair, None)
        self._file(verdict, behind)

    def take(self) -> Event | None:
        if not self._events:
            return None
        number = next(iter(self._events))
        request = self._events[number].request
        # A pair may have opened after a verdict that waits behind a gap.
        self._by_request[request].move_to_front(number)
        return self.take_of(request)

    def take_of(self, request: str) -> Event | None:
        if (its := self._by_request.get(request)) is None:
            return None
        taken = its.take()
        number, event = taken.number, taken.event
        if its.first == len(its.filed):
            del self._by_request[request]
        self._taken = number
        if isinstance(event, Accepted) and event.incoming:
            self._incoming.remove(event)
        if self._events.pop(number, None) is None:
            del self.gaps[event.peer].later[number]
        return event

    def take_incoming(self, peer: str | None, key: str | None) -> Accepted | None:
        if (found := self._incoming.oldest(peer, key)) is not None:
            self.take_of(found.request)
        return found

    def put_back(self, event: Event) -> None:
        """It was taken, but never reached the program. It is the next to be taken."""
        number = self._file(event)
        self._events.move_to_end(number, last=False)
        self._by_request[event.request].move_to_front(number)

    def has_unfinished(self) -> bool:
        return bool(self._unfinished)

    def exhausted(self, request: str) -> bool:
        return request not in self._unsettled and request not in self._by_request

    def _file(self, event: Event, behind: Gap | None = None) -> int:
        number, request = self._number(), event.request
        if behind is None:
            self._events[number] = event
        else:
            behind.later[number] = cast(Verdict, event)
        filed = _Filed(number, event)
        if (its := self._by_request.get(request)) is None:
            self._by_request[request] = _Untaken(filed)
        else:
            its.filed.append(filed)
        if isinstance(event, Accepted) and event.incoming:
            self._incoming.add(event)
        return number
