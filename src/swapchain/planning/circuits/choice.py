"""Decides between a timetable and a circuit for a route. journal/circuit-plans.md has the measurements."""

from math import prod
from typing import Final

from swapchain.formats.scenario_model import micros
from swapchain.planning.circuits.plan import CircuitRoute, is_prescribed, is_shared
from swapchain.planning.network import Network
from swapchain.planning.orders import ORDERS
from swapchain.planning.timetables.plan import Plan

_GOOD_HOP: Final = 0.86  # the chance that one try and one swap both work
_GOOD_SWAPS: Final = 0.6  # the chance that all of a route's swaps do
# A circuit must be so many times cheaper, since it takes time to fill and to empty. Beside other sites' bookings it
# also packs worse than chains do, and a timetable's estimate leaves out the time that aborts give back.
_GAIN: Final = 1.3
_SHARED_GAIN: Final = 5.0
_MANY_TRIES: Final = 1000  # for one link pair. A circuit skips those that fail, so it need not be cheaper


def circuits_may_serve(network: Network, plan: Plan) -> bool:
    """Under `auto`, good hardware keeps its timetables without the cost of planning a circuit."""
    protocol = network.scenario.protocol
    if protocol.scheduler != "auto":
        return network.greedy
    if is_prescribed(network):
        return True
    if protocol.order not in ORDERS:  # a researcher's own order makes timetables
        return False
    spans = network.along(plan.table.nodes)
    swaps: float = network.swap_success ** (len(spans) - 1)
    chance: float = swaps * prod([span.success for span in spans])
    return swaps < _GOOD_SWAPS or bool(chance < _GOOD_HOP ** len(spans))


def circuit_wins(network: Network, route: CircuitRoute, plan: Plan) -> bool:
    if not route.works or is_prescribed(network):
        return route.works
    many_tries = min([hop.chance for hop in route.timing.hops]) * _MANY_TRIES < 1
    gain = 1 / _GAIN if many_tries else _SHARED_GAIN if is_shared(network) else _GAIN
    return route.cost_per_utility() * gain < plan.cost_per_utility


def keeps_to_cutoff(network: Network, plan: Plan) -> bool:
    """Whether no link of a timetable is older at the last swap than the scenario's own cut-off allows."""
    cutoff, table = network.scenario.protocol.cutoff_ms, plan.table
    return cutoff is None or bool(max(table.ready[1:-1], default=0) <= micros(cutoff))
