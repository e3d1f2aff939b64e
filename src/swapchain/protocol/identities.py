"""Identities that are unique by construction: a clock reading, and one of the node's own numbers."""

from typing import Final, final

from mypy_extensions import i64

from swapchain.formats.entries import ID_NODES

# A burst of identities borrows readings from the future. A restarted node must not use those again, and
# cannot know how many there were, so the lead is limited and every incarnation starts beyond it.
MAX_STAMP_LEAD: Final = 1000
# An identity is kept in 64 signed bits, which hold about 4.46 years of microseconds. No request may last
# until this time, and chains and pairs get their identities before their request's deadline.
LAST_TIME: Final = (1 << 63) // ID_NODES - 1_000_000


def stamp_of(identity: i64) -> i64:
    return identity // ID_NODES


def is_made_by(identity: i64, node: i64, nodes: i64) -> bool:
    """A compiled test for `maker_of`."""
    return identity % ID_NODES % nodes == node


def first_stamp(boot: i64, clock_error: i64) -> i64:
    return boot + MAX_STAMP_LEAD + 2 * clock_error + 1 if boot else 1


@final
class Identities:
    """Once the lead is used up, the latest stamp serves again, with each of the node's aliases in turn."""

    def __init__(self, me: i64, first: i64, nodes: i64) -> None:
        self._me = me
        self._next = first
        self._nodes = nodes
        self._alias: i64 = ID_NODES  # the next one. An earlier incarnation may have used them all

    def available_at(self) -> i64:
        return self._next - MAX_STAMP_LEAD - i64(self._alias < ID_NODES)

    def take(self, now: i64) -> i64:
        """A fresh identity. `now` must have reached `available_at`, and not `LAST_TIME`."""
        if self._next - now > MAX_STAMP_LEAD:
            alias, self._alias = self._alias, self._alias + self._nodes
            return (self._next - 1) * ID_NODES + alias
        stamp = max(self._next, now)
        self._next, self._alias = stamp + 1, self._me + self._nodes
        return stamp * ID_NODES + self._me
