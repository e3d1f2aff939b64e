"""The time and the count of the whole run, from the answers of its hosts."""

from collections.abc import Collection
from typing import TYPE_CHECKING

from swapchain.cluster.control.census import STARTING

if TYPE_CHECKING:
    from swapchain.cluster.control.api import HostStatus


def foremost(statuses: "Collection[HostStatus]") -> "HostStatus":
    """The host whose phase and time are the cluster's. A spare has no time, and one that joins is still starting."""
    return max(statuses, key=lambda status: (status.nodes > 0, status.phase not in STARTING, status.now))


def delivered(statuses: "Collection[HostStatus]") -> tuple[int, bool]:
    """The requests of the whole run, and whether they may be more, since some site's count is only the last one known.

    A machine that was cut off may still answer for sites that have moved. The larger count holds.
    """
    heard = [each for status in statuses for each in status.ever_delivered.items()]
    counts = dict(
        sorted([*heard, *(each for status in statuses for each in status.learnt.delivered.items())])
    )
    since_start = sum(status.delivered for status in statuses)
    return max(sum(counts.values()), since_start), len(dict(heard)) < len(counts)
