"""What a shard and its bridge share. It outlives the bridge's process, which may be killed at any instruction.

It goes by links, since those stay the same whichever shards their far ends come to be in.
"""

import socket
from typing import Final

from mypy_extensions import i64

from swapchain.cluster.clock.shared import SharedCells

TICK: Final = 0.05  # wall seconds

# The head. The shard writes the first.
TICKS: Final = 0
TICKS_SEEN: Final = 1
SKIP_TO: Final = 2  # another shard went on without this one until then
STARTED: Final = 3
LOOKS: Final = 4  # for a jump in time
FLUSH: Final = 5  # written by the shard: its nodes have sent all that they send before this time
_HEAD: Final = 6

# A row for each link that leaves the shard.
FAR_EPOCH: Final = 0  # or NO_EPOCH, or 0 before the bridge has read a map
CUT: Final = 1  # the nodes here do not wait for the link
BREAKS: Final = 2  # how often something may have been lost
LEFT_BEHIND: Final = 3  # the nodes here went on without the link until then
UNHEARD: Final = 4  # ticks, for which a live shard has sent no heartbeat
FLUSHED: Final = 5  # all that was sent over it before this time is in the inbox here
_ROW: Final = 6

NO_EPOCH: Final = -1  # the far node is in no live shard


class BridgeState:
    """Make it before forking. The shard puts calls from other bridges into `handing`; they come out of `taking`."""

    def __init__(self, links: int) -> None:
        shared = SharedCells(_HEAD + _ROW * links)
        self.cells = shared.cells
        self.head: i64 = shared.first
        self._rows = shared.view()[_HEAD : _HEAD + _ROW * links]
        self.handing, self.taking = socket.socketpair(type=socket.SOCK_DGRAM)
        self.handing.setblocking(False)

    def row(self, link: i64) -> i64:
        return self.head + _HEAD + _ROW * link

    def column(self, cell: int) -> list[int]:
        """That cell of each row."""
        return self._rows[cell::_ROW].tolist()
