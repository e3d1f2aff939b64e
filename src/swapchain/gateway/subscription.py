"""One client's place in its application's events.

With each peer, a subscription is either *behind*, and fed from the index as fast as it reads, or *live*, and
sent each event as it happens. Either way a request is introduced, with `accepted`, before its other events.
"""

from collections import deque
from collections.abc import Callable
from typing import Final

from msgspec.structs import astuple

from swapchain.client_protocol.messages import Accepted, Ask, Ended, Event, Opened, Refusal, Status, Submit
from swapchain.gateway.connection import Connection
from swapchain.gateway.request_index import RequestIndex, Topic

_PER_TURN: Final = 128  # verdicts


class Subscription:
    def __init__(self, connection: Connection, index: RequestIndex, cursors: dict[str, int]) -> None:
        self.connection = connection
        self.retries: deque[Submit | Ask] = deque()  # commands that had to wait, and can now be tried again
        self.waiting = 0  # commands that still wait
        self._index = index
        self._behind = cursors
        self._introduced: set[str] = set()  # and not ended yet

    def on_event(self, status: Status, event: Event | None) -> None:
        """An event has just happened to this request; None stands for its acceptance."""
        if status.peer in self._behind and not isinstance(event, Opened):
            return
        self._introduce(status)
        if event is not None:
            self.connection.send(event)
        if isinstance(event, Ended):
            self._introduced.discard(status.request)
        self.connection.flush()

    def expect(self, status: Status) -> None:
        """Introduce a request now if any of its events are still to come, so that the client can tell."""
        if status.outcome == "open" or self._behind.get(status.peer, status.cursor) < status.cursor:
            self._introduce(status)

    def catch_up(self, reconciled: Callable[[str], bool]) -> bool:
        """Send a little of what the client has missed. Returns whether more could be sent."""
        if self.connection.unsent:
            return bool(self._behind)
        room = _PER_TURN
        for peer in [peer for peer in self._behind if reconciled(peer)]:
            room -= self._resend(Topic(self.connection.app, peer), room)
            if not room:
                return True
        return False

    def _resend(self, topic: Topic, most: int) -> int:
        index, peer = self._index, topic.peer
        rows = index.verdicts(topic, self._behind[peer], most)
        for cursor, request, line in rows:
            status = index.status(peer, request)
            self._introduce(status)
            self.connection.send_line(line)
            self._behind[peer] = cursor
            if status.outcome != "open" and cursor == status.cursor:
                self._introduced.discard(request)
        if len(rows) < most:
            self._go_live(topic)
        return len(rows)

    def _go_live(self, topic: Topic) -> None:
        cursor, last = self._behind.pop(topic.peer), self._index.last_cursor(topic)
        if cursor > last:
            raise Refusal(
                "history_lost",
                f"the cursor for {topic.peer} is {cursor}, but the ledger ends at {last}: it is from another "
                "run or application, or both sites have lost their disks",
            )
        for status in self._index.unfinished_of(topic):
            self._introduce(status)

    def _introduce(self, status: Status) -> None:
        if status.request not in self._introduced:
            self._introduced.add(status.request)
            self.connection.send(Accepted(*astuple(status)[: len(Accepted.__struct_fields__)]))
