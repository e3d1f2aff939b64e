"""Which of two ends books a request: the one with the longer queue or, if they are in each other's way, the first.

Two ends that are both short of memories each fill their own calendar, and decline the other's bookings. Their
requests then wait in the calendars, so neither queue grows and neither end would give way.
"""

from typing import Final, final

from mypy_extensions import i64

_MUTUAL: Final = 4  # base timeouts within which the two ends must have postponed each other's bookings
_GIVES_WAY: Final = 16  # base timeouts for which the end with the higher number then leaves the booking


@final
class BookingEnd:
    def __init__(self, me: i64, base_timeout: i64) -> None:
        self._me: Final = me
        self._base_timeout: Final = base_timeout
        self._long: Final = base_timeout // 2  # a shorter wait, or difference between two, may be chance
        self._any_given = False  # which spares the usual request a look at `_giving_way`
        self._postponed: Final[dict[int, int]] = {}  # by peer: when this end last did that to its booking
        self._giving_way: Final[dict[int, int]] = {}  # by peer: until when

    def on_postponed(self, now: i64, peer: i64, delay: i64) -> None:
        """This end has declined the peer's booking, and named a start so much later."""
        if peer < self._me and delay > self._long:
            self._postponed[peer] = now

    def on_declined(self, now: i64, peer: i64, delay: i64) -> None:
        """The same has happened to this end's booking, on its way to the peer."""
        if (
            delay > self._long
            and peer in self._postponed
            and now < self._postponed[peer] + _MUTUAL * self._base_timeout
        ):
            self._giving_way[peer], self._any_given = now + _GIVES_WAY * self._base_timeout, True

    def gives_way(self, now: i64, peer: i64, backlog: i64, peer_backlog: i64) -> bool:
        """Whether the peer should book a new request. A backlog is how long requests wait in an end's queue."""
        if self._any_given and peer in self._giving_way:
            if peer_backlog:
                self._giving_way[peer], self._any_given = now + _GIVES_WAY * self._base_timeout, True
            if now < self._giving_way[peer]:
                return peer_backlog > backlog - self._long
            del self._giving_way[peer]
            self._any_given = bool(self._giving_way)
        both_queue = peer < self._me and peer_backlog > self._long
        return peer_backlog > (backlog - self._long if both_queue else backlog + self._long)
