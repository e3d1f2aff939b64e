"""`swapchain drain`: asks the council for it, and waits until the machine is out."""

from contextlib import suppress
from time import monotonic, sleep
from typing import Final

from swapchain.cluster.control.api import Drain
from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.map import Map
from swapchain.errors import BadInput, RunFailed

_LOOK_EVERY: Final = 0.3  # wall seconds


def drain_machine(control: ControlClient, rank: int, wait_s: float) -> Map:
    """Returns the map without it."""
    control.require_up("goes on by itself if a machine's host is stopped")
    deadline = monotonic() + wait_s
    while rank not in (map := control.map()).drained:
        if not map.shards:
            control.answering()
        elif rank not in map.draining:
            _check(map, rank)
            with suppress(RunFailed):
                map = control.ask_any(Drain(rank), Map)
        if monotonic() > deadline:
            fate = "That goes on" if rank in map.draining else "That may not have begun"
            raise RunFailed(
                f"machine {rank} is not drained after {wait_s:g} s. {fate}; see `swapchain status`"
            )
        sleep(_LOOK_EVERY)
    control.fetch_statuses()  # from which a launcher's folder learns of it
    return map


def _check(map: Map, rank: int) -> None:
    if rank not in map.members:
        raise BadInput(f"there is no machine {rank}; the ranks are {', '.join(str(r) for r in map.members)}")
    if len(map.staying() - {rank}) < 2:
        raise BadInput(
            f"without machine {rank}, fewer than two sound machines would be up, and each write needs a copy. "
            "To go down to one machine, back the cluster up and restore it there"
        )
