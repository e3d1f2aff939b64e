"""The leader's decisions on tokens, and on where clients elsewhere find the hosts."""

from functools import reduce

from msgspec.structs import replace

from swapchain.cluster.access import Access
from swapchain.cluster.map import Map, ServingReport


def with_access(map: Map, reports: dict[int, ServingReport]) -> Map:
    """A machine that is away keeps its address, since it may be the first to come back."""
    changes = (change for report in reports.values() for change in report.access)
    addresses = map.listening | {rank: report.listening for rank, report in reports.items()}
    return replace(
        map,
        access=reduce(Access.merged, changes, map.access),
        listening={rank: its for rank, its in sorted(addresses.items()) if its and rank not in map.drained},
    )
