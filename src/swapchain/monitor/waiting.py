"""Why a cluster's time stands still."""

from collections.abc import Iterable
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from swapchain.cluster.control.api import HostStatus


def waiting_for(statuses: "Iterable[HostStatus]") -> str:
    """What the hosts wait for. One that only waits for the others adds nothing if those say why."""
    reasons = dict.fromkeys(status.waiting_for for status in statuses if status.waiting_for)
    return "; ".join(reason for reason in reasons if reason != "other machines" or len(reasons) == 1)
