"""What a host and its bridge share. It outlives the bridge's process, which may be killed at any instruction."""

import socket
from typing import Final

from mypy_extensions import i64

from swapchain.cluster.clock.shared import SharedCells

TICK: Final = 0.05  # wall seconds

# The head. The host writes the first.
TICKS: Final = 0
TICKS_SEEN: Final = 1
SKIP_TO: Final = 2  # another machine went on without this one until then
STARTED: Final = 3
LOOKS: Final = 4  # for a jump in time
FLUSH: Final = 5  # written by the host: its nodes have sent all that they send before this time
_HEAD: Final = 6

# A row for each machine.
SILENT: Final = 0
BREAKS: Final = 1  # how often something may have been lost
LEFT_BEHIND: Final = 2  # this machine went on without that one until then
UNHEARD: Final = 3  # ticks
FLUSHED: Final = 4  # all that that machine's nodes sent before this time is in the inboxes here
_ROW: Final = 5


class BridgeState:
    """Make it before forking. The host puts calls from other bridges into `handing`; they come out of `taking`."""

    def __init__(self, machines: int) -> None:
        shared = SharedCells(_HEAD + _ROW * machines)
        self.cells = shared.cells
        self.head: i64 = shared.first
        self.handing, self.taking = socket.socketpair(type=socket.SOCK_DGRAM)
        self.handing.setblocking(False)

    def row(self, rank: i64) -> i64:
        return self.head + _HEAD + _ROW * rank
