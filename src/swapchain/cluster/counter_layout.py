"""The layout of a host's shared array of counters. Each node has a slot, which only it and the host look at."""

from typing import Final

SLOT: Final = 16  # 64-bit cells; whole cache lines, so that nodes do not slow each other

COMMANDS: Final = 0  # written by the host: how many commands it has sent to this incarnation
ASK_SETTLED: Final = 1  # written by the host: 0, or what SETTLED is to be about
SETTLED: Final = (
    2  # that, if there was nothing left to do at the end of its last turn, and otherwise its negative
)
MESSAGES: Final = 3
LATE: Final = 4
DELIVERED: Final = 5
MEMORIES: Final = 6  # a running mean of the memories in use, in thousandths
POLICY_ERRORS: Final = 7
TRACE_TIME: Final = 8  # with the next, the `End` of its trace. From here on, cells outlast an incarnation
TRACE_LENGTH: Final = 9

# For ASK_SETTLED. Only the first is cheap enough to answer at each turn of a busy node.
OF_CLIENTS: Final = 1  # a site's built-in ones
OF_NODE: Final = 2

COUNTS: Final = (MESSAGES, LATE, DELIVERED, POLICY_ERRORS)  # the cells that add up over a run
