"""The identities, positions and cursors that clients are told, none of which is given out a second time.

The protocol takes identities from its clock, and positions and cursors from counts. A backup, a copy or a snapshot sets
all three back. So each start that cannot prove that it continues the last one notes a *jump*: a number from the wall
clock, which nothing has set back. `cluster/continuity.py` has that proof. What follows is numbered from the jump:

    identity    the jump, followed by the protocol's identity in 19 digits
    position    a ledger's first outside pair since then has the jump as its position, and later ones count on
    cursor      likewise, for each application's first verdict

No ledger gives a verdict every wall microsecond, so every later jump lies beyond these numbers, whatever it goes on
from. Both sites work out the same numbers from their ledger alone.
"""

from bisect import bisect_right
from collections.abc import Sequence

from swapchain.formats.entries import IDENTITY_LIMIT
from swapchain.formats.lineage import Restore
from swapchain.protocol.identities import first_stamp, stamp_of
from swapchain.protocol.ledger.stream import Stream


class Numbering:
    def __init__(self, restores: Sequence[Restore], clock_error: int) -> None:
        self._first_stamps = [first_stamp(each.time, clock_error) for each in restores]
        self._wall_times = [0, *(each.wall_time for each in restores)]
        # The latest first, each with the place of the first unagreed verdict by ledger.
        self._starts = [
            (each, {(a, b): place for a, b, place in each.unagreed})
            for each in reversed(restores)
            if each.at_start
        ]
        self.last_jump = self._wall_times[-1]

    def name(self, identity: int) -> str:
        """Of a request or a pair. `own_identity` is the way back."""
        if not self._first_stamps:
            return str(identity)
        return str(self.least_position(identity) * IDENTITY_LIMIT + identity)

    def least_position(self, identity: int) -> int:
        """The last jump before that identity was made, or 0."""
        stamps = self._first_stamps
        return self._wall_times[bisect_right(stamps, stamp_of(identity))] if stamps else 0

    def jump_before(self, me: int, verdicts: Stream, place: int) -> int:
        """The last one before the verdict at that place of the sequencer's stream was agreed, or 0."""
        if self._starts:
            boot, sites = verdicts.epoch_before(place), (min(me, verdicts.peer), max(me, verdicts.peer))
            for start, unagreed in self._starts:
                if boot >= start.time or place >= unagreed.get(sites, place + 1):
                    return start.wall_time
        return 0
