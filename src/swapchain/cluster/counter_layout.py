"""The layout of a host's shared array of counters. Each node has a slot, which only it and the host look at."""

from typing import Final

from mypy_extensions import i64

SLOT: Final = 64  # 64-bit cells; whole cache lines, so that nodes do not slow each other

COMMANDS: Final = 0  # written by the host: how many commands it has sent to this incarnation
ASK_SETTLED: Final = 1  # written by the host: 0, or what SETTLED is to be about
SETTLED: Final = (
    2  # that, if there was nothing left to do at the end of its last turn, and otherwise its negative
)
MESSAGES: Final = 3
LATE: Final = 4
DELIVERED: Final = 5
MEMORIES: Final = 6  # in use
MEMORIES_SINCE: Final = 7  # the time since which they have been so many
MEAN_MEMORIES: Final = 8  # their `running_mean` up to that time
POLICY_ERRORS: Final = 9
TRACE_TIME: Final = 10  # with the next, the `End` of its trace. From here on, cells outlast an incarnation
TRACE_LENGTH: Final = 11
EVER_DELIVERED: Final = 12  # also on other machines, and before the cluster was last started
MOVING: Final = 13  # written by the host: 0, or the number of the handover that waits for the site
ANSWERED: Final = 14  # that, once each submission of its built-in clients is refused or on the disk
OLDEST_REQUEST: Final = 15  # the identity of the site's oldest open request, or 0
TALLY: Final = 16  # the rest of a site's slot has the cells of `runtime.tally`

# For ASK_SETTLED. Only the first is cheap enough to answer at each turn of a busy node.
OF_CLIENTS: Final = 1  # a site's built-in ones
OF_NODE: Final = 2

COUNTS: Final = (MESSAGES, LATE, DELIVERED, POLICY_ERRORS)  # the cells that add up over a run

PARTS: Final = 1 << 20  # of a memory, in a mean
_LATELY: Final = 1 << 17  # microseconds


def running_mean(mean: i64, count: i64, elapsed: i64) -> i64:
    """In `PARTS`, once the count has lasted so long. It goes by simulated time, since an idle node takes no turns."""
    if elapsed >= _LATELY:
        return PARTS * count
    return mean + (PARTS * count - mean) * elapsed // _LATELY if elapsed > 0 else mean
