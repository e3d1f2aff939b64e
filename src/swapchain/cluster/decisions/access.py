"""The leader's decisions on tokens, and on where clients elsewhere find the hosts."""

from functools import reduce
from typing import Final

from msgspec.structs import replace

from swapchain.cluster.access import Access
from swapchain.cluster.council.rules import View
from swapchain.cluster.map import Map, ServingReport

_CLEARED_WITHIN: Final = 5.0  # wall seconds from an election


def with_access(map: Map, reports: dict[int, ServingReport]) -> Map:
    """A machine that is away keeps its address, since it may be the first to come back."""
    changes = (change for report in reports.values() for change in report.access)
    addresses = map.listening | {rank: report.listening for rank, report in reports.items()}
    return replace(
        map,
        access=reduce(Access.merged, changes, map.access),
        listening={rank: its for rank, its in sorted(addresses.items()) if its and rank not in map.drained},
    )


def without_doubts(map: Map, reports: dict[int, ServingReport], view: View[ServingReport]) -> Map | None:
    """None while a new leader awaits a host that has heard more. A doubt that nobody clears revokes."""
    doubts = [report.doubt for report in reports.values() if report.doubt]
    cleared = {*map.cleared, *(report.clears for report in reports.values())}
    access = reduce(Access.merged, (its.revocation for its in doubts if its.life not in cleared), map.access)
    if access != map.access and view.led_s < _CLEARED_WITHIN * view.stretch:
        return None
    return replace(map, access=access, cleared=tuple(sorted({its.life for its in doubts} & cleared)))
