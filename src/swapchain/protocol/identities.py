"""Identities that are unique by construction: the node's number, and a clock reading that it uses once."""

from typing import Final

from swapchain.formats.entries import ID_NODES

# A burst of identities borrows readings from the future. A restarted node must not use those again, and
# cannot know how many there were, so the lead is limited and every incarnation starts beyond it.
MAX_STAMP_LEAD: Final = 1000
# An identity is kept in 64 signed bits, which hold about 4.46 years of microseconds. No request may last
# until this time, and chains and pairs get their identities before their request's deadline.
LAST_TIME: Final = (1 << 63) // ID_NODES - 1_000_000


def stamp_of(identity: int) -> int:
    return identity // ID_NODES


def first_stamp(boot: int, clock_error: int) -> int:
    return boot + MAX_STAMP_LEAD + 2 * clock_error + 1 if boot else 1


class Identities:
    def __init__(self, me: int, first: int) -> None:
        self._me = me
        self._next = first

    def available_at(self) -> int:
        return self._next - MAX_STAMP_LEAD

    def take(self, now: int) -> int:
        """A fresh identity. `now` must have reached `available_at`, and not `LAST_TIME`."""
        stamp = max(self._next, now)
        self._next = stamp + 1
        return stamp * ID_NODES + self._me
