"""Puts two sites' acts in the order of simulated time, though either site may be ahead in wall time."""

from time import monotonic, sleep
from typing import Final

from swapchain.cluster.clock.bounds import Bounds

# In wall seconds.
_LOOK_SOON: Final = 0.0001
_LOOK_LATER: Final = 0.01
_PATIENCE: Final = (
    10.0  # longer than a program may hold the clock. A host that handles a crash may wait for the caller
)


def await_passing(bounds: Bounds, place: int, time: int) -> bool:
    """Whether the node has come to handle every event up to and including that time."""
    began = monotonic()
    while not bounds.has_passed(place, time):
        if (waited := monotonic() - began) > _PATIENCE:
            return False
        sleep(min(_LOOK_SOON + waited / 8, _LOOK_LATER))
    return True
