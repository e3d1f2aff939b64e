"""The identities and positions that clients are told, which no restore of a backup gives out a second time.

The protocol takes identities from its clock, and positions from its count of pairs. A restore sets both back. So it
notes the wall time, the one thing that it has not set back, and all that is made afterwards is numbered from that:

    identity    the restore's wall time in microseconds, followed by the protocol's identity in 19 digits
    position    a ledger's first outside pair since the restore has that wall time, and later ones count on from there

No ledger delivers a pair every wall microsecond. So a position never gets ahead of the wall time, and every later
restore begins beyond it, whichever backup that is of. Both sites work out the same numbers from their ledger alone.
"""

from bisect import bisect_right
from collections.abc import Sequence

from swapchain.formats.entries import IDENTITY_LIMIT
from swapchain.formats.lineage import Restore
from swapchain.protocol.identities import first_stamp, stamp_of


class Numbering:
    def __init__(self, restores: Sequence[Restore], clock_error: int) -> None:
        self._first_stamps = [first_stamp(each.time, clock_error) for each in restores]
        self._wall_times = [0, *(each.wall_time for each in restores)]

    def name(self, identity: int) -> str:
        """Of a request or a pair. `own_identity` is the way back."""
        if not self._first_stamps:
            return str(identity)
        return str(self.least_position(identity) * IDENTITY_LIMIT + identity)

    def least_position(self, identity: int) -> int:
        """The wall time of the last restore before that identity was made, or 0."""
        stamps = self._first_stamps
        return self._wall_times[bisect_right(stamps, stamp_of(identity))] if stamps else 0
