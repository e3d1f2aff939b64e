"""How lossy a link has lately been, and so how often to repeat a message on it.

Age is counted in messages sent, not in time, so a quiet link keeps what it has learnt.
"""

from typing import Final

from mypy_extensions import i64

_HALF_LIFE: Final = 1024  # messages
_MEMORY: Final = 4096  # messages without a loss, after which a link is clean again
_FEWEST: Final = 100  # a loss among the first few messages counts as one in so many
# A link that has been warned assumes a rate, until it has sent so many messages that it would have noticed that rate.
_ASSUMED_AT_FIRST: Final = 0.01
_AT_FIRST: Final = 768
_ASSUMED_LATER: Final = 2e-4  # calls for one repeat of what is decisive
BURST: Final = 3  # so many lost in a row would have taken their repeats with them
_MOST_REPEATS: Final = 5
# The loss that may be left on one hop. A chain takes about 100 hops, of which a few are decisive.
_LEFT: Final = 3e-4
_LEFT_IF_DECISIVE: Final = 3e-6


class LossRate:
    """Every `sent` is the count of the link's messages in this incarnation of the node."""

    def __init__(self, sent: i64) -> None:
        self.warned = False  # of loss nearby
        self._lost = 0.0
        self._counted_from: i64 = max(sent - _HALF_LIFE, i64(0))
        self._last_gap: i64 = sent

    def on_gap(self, sent: i64, length: i64) -> None:
        self._last_gap = sent
        if length < BURST:
            self._lost += float(length)

    def clean(self, sent: i64) -> bool:
        return sent - self._last_gap > _MEMORY

    def repeats(self, sent: i64, decisive: bool) -> i64:
        if sent - self._counted_from >= 2 * _HALF_LIFE:
            self._counted_from += _HALF_LIFE
            self._lost /= 2
        rate = self._lost / float(max(sent - self._counted_from, i64(_FEWEST)))
        if self.warned and sent < _MEMORY:
            rate = max(rate, _ASSUMED_AT_FIRST if sent < _AT_FIRST else _ASSUMED_LATER)
        left, goal = rate, _LEFT_IF_DECISIVE if decisive else _LEFT
        repeats: i64 = 0
        while left > goal and repeats < _MOST_REPEATS:
            left *= rate
            repeats += 1
        return repeats
