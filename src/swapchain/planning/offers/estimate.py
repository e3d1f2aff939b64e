"""The rate and fidelity that `plan` prints, from a longer rehearsal than a run's planner can afford."""

from typing import Final

from swapchain.planning.estimate import Estimate
from swapchain.planning.network import Network
from swapchain.planning.plan_set import PlanSet, below_floor
from swapchain.planning.rehearsal.site import rehearse_timetable

_PAIRS: Final = 600  # after which a timetable's rehearsal ends
_EVENTS: Final = 1_000_000  # or after so many of these


def estimate(network: Network, offer: PlanSet) -> Estimate:
    """For the offer's first route."""
    if offer.circuits:
        rate, fidelity = offer.circuits[0].estimate()
    else:
        rate, fidelity = rehearse_timetable(network, offer.plans[0], _PAIRS, _EVENTS)
    return Estimate(rate * below_floor(network, offer.nodes()), fidelity)
