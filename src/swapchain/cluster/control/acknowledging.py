"""`swapchain status --acknowledge`."""

from time import monotonic, sleep
from typing import Final

from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.learnt import Acknowledge, Learnt
from swapchain.errors import RunFailed

# In wall seconds.
_PATIENCE: Final = 60.0
_LOOK_EVERY: Final = 0.1


def acknowledge(control: ControlClient, seen: Learnt) -> None:
    """Returns once the council has it. A loss that is found meanwhile is not covered."""
    deadline, request = monotonic() + _PATIENCE, Acknowledge(seen.losses)
    while seen.unacknowledged():
        if monotonic() > deadline:
            raise RunFailed(
                f"{control.path}: the machines have not agreed in {_PATIENCE:g} s, so the losses may not count as "
                "acknowledged yet"
            )
        seen = Learnt(seen.losses, control.ask_any(request, Learnt).acknowledged)
        sleep(_LOOK_EVERY)
