"""The events that a program has been sent and has not taken yet, each once, however often it reconnects."""

from collections import OrderedDict, deque
from collections.abc import Container
from itertools import count

from swapchain.client.cursor import Cursor
from swapchain.client_protocol.messages import Accepted, Ended, Event, Opened, Void, Welcome, subject


class Inbox:
    def __init__(self, cursors: dict[str, int], wants_history: bool = True) -> None:
        self.wants_history = wants_history
        self.cursors = cursors
        self.run = ""  # that the events are of
        self._unfinished: dict[str, Accepted] = {}
        self._unconfirmed: dict[str, Accepted] = {}  # those that the latest connection has yet to introduce
        self._unsettled: dict[str, dict[str, None]] = {}  # by request: its opened pairs with no verdict
        self._events: OrderedDict[int, Event] = OrderedDict()  # by number, in order of arrival
        self._by_request: dict[str, deque[int]] = {}
        self._incoming: dict[int, Accepted] = {}
        self._in_order = True  # whether those are oldest first
        self._numbers = count()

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
        return next((each for each in self._unconfirmed.values() if each.peer not in still_to_come), None)

    def add(self, event: Event) -> None:
        if isinstance(event, Accepted):
            self._unconfirmed.pop(event.request, None)
            if event.request in self._unsettled:  # each connection introduces it anew
                return
            self._unsettled[event.request], self._unfinished[event.request] = {}, event
        elif isinstance(event, Opened):
            self._unsettled[event.request][event.pair] = None
        elif isinstance(event, Ended):
            # A site that has crashed has forgotten which pairs opened there, so it cannot void them by name.
            for pair in self._unsettled.pop(event.request):
                self._file(Void(event.request, event.peer, self._before(event), pair))
            del self._unfinished[event.request]
        else:
            self._unsettled[event.request].pop(event.pair, None)
        if not isinstance(event, Accepted | Opened):
            self.cursors[event.peer] = event.cursor = Cursor(
                event.cursor, self.run, subject(event), event.history
            )
        self._file(event)

    def _before(self, event: Ended) -> Cursor:
        last = self.cursors.get(event.peer)
        return last if isinstance(last, Cursor) else Cursor(event.cursor - 1, self.run)

    def take(self) -> Event | None:
        return self.take_of(next(iter(self._events.values())).request) if self._events else None

    def take_of(self, request: str) -> Event | None:
        numbers = self._by_request.get(request)
        if numbers is None:
            return None
        number = numbers.popleft()
        if not numbers:
            del self._by_request[request]
        self._incoming.pop(number, None)
        return self._events.pop(number)

    def take_incoming(self, peer: str | None, key: str | None) -> Accepted | None:
        if not self._in_order:  # a request's identity begins with the time of its submission
            self._incoming = dict(sorted(self._incoming.items(), key=lambda item: int(item[1].request)))
            self._in_order = True
        for event in self._incoming.values():
            if peer in (None, event.peer) and key in (None, event.key):
                self.take_of(event.request)
                return event
        return None

    def put_back(self, event: Event) -> None:
        """It was taken, but never reached the program. It is the next to be taken."""
        number = self._file(event)
        self._events.move_to_end(number, last=False)
        self._by_request[event.request].rotate()

    def exhausted(self, request: str) -> bool:
        return request not in self._unsettled and request not in self._by_request

    def _file(self, event: Event) -> int:
        number = next(self._numbers)
        self._events[number] = event
        self._by_request.setdefault(event.request, deque()).append(number)
        if isinstance(event, Accepted) and event.incoming:
            self._in_order &= int(event.request) >= int(
                next(reversed(self._incoming.values()), event).request
            )
            self._incoming[number] = event
        return number
