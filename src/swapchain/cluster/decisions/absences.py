"""Which machines the leader does without, in a cluster of either kind."""

from collections.abc import Mapping
from typing import Final, TypeVar

from swapchain.cluster.council.rules import View
from swapchain.cluster.map import Map, Report

# In wall seconds.
OTHERS_WITHIN: Final = 5.0  # for a signal to all machines to be heard of
SILENCE_IN_A_STOP: Final = (
    10.0  # so much is borne if all who are heard are stopping. Going back would lose work
)

_Kind = TypeVar("_Kind", bound=Report)


def present(view: View[_Kind]) -> dict[int, _Kind]:
    """The reports of the hosts that may have a right to serve, in the order of their ranks."""
    return {rank: heard.body for rank, heard in sorted(view.reports.items()) if not view.lapsed(rank)}


def told_to_stop(map: Map, reports: Mapping[int, Report]) -> tuple[int, ...]:
    """And not back yet."""
    return tuple(
        sorted({rank for rank, its in reports.items() if its.stopping} | {*map.left} - reports.keys())
    )
