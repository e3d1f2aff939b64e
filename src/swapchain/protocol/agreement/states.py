"""The states of one end of a pair, and the only moves between them.

    unleased --lease--> waiting --commit--> committed --open--> open --use or expiry--> spent

Nothing frees a half that is `COMMITTED` or `OPEN` but its application and its expiry.
"""

from typing import Final

from mypy_extensions import i64

UNLEASED: Final = 0
WAITING: Final = 1  # leased, and without the commit
COMMITTED: Final = 2
OPEN: Final = 3
# The rest are over: the half is gone.
SPENT: Final = 4  # it opened
MISSED: Final = 5  # it had the commit, and did not open
UNHEARD: Final = 6  # its lease expired without the commit
ABORTED: Final = 7  # no pair can have come of it, at either end
STATES: Final = ("unleased", "waiting", "committed", "open", "spent", "missed", "unheard", "aborted")

LEASE: Final = 0
WITHDRAW: Final = 1  # the lease was on tries of which none worked
COMMIT: Final = 2
OPENING: Final = 3
USE: Final = 4
EXPIRY: Final = 5
ABORT: Final = 6
EVENTS: Final = ("lease", "withdraw", "commit", "opening", "use", "expiry", "abort")

MOVES: Final = {
    UNLEASED: {LEASE: WAITING, ABORT: ABORTED},
    WAITING: {COMMIT: COMMITTED, WITHDRAW: UNLEASED, ABORT: ABORTED, EXPIRY: UNHEARD},
    COMMITTED: {OPENING: OPEN, EXPIRY: MISSED},
    OPEN: {USE: SPENT, EXPIRY: SPENT},
    UNHEARD: {COMMIT: MISSED},
}

_ILLEGAL: Final = 255
_ROW: Final = 8
_TABLE: Final = bytes(
    [MOVES.get(state, {}).get(event, _ILLEGAL) for state in range(len(STATES)) for event in range(_ROW)]
)


class IllegalMove(Exception):
    """A bug in this node. It stops, which costs time, where going on could break a promise."""


def after(state: i64, event: i64) -> i64:
    following = i64(_TABLE[state * _ROW + event])
    if following == _ILLEGAL:
        raise IllegalMove(f"an end that is {STATES[state]} can have no {EVENTS[event]}")
    return following
