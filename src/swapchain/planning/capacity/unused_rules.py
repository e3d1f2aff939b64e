"""Tells the user, before a run, of requests for which one of the scenario's own functions will not be followed.

`scenario.notes` has the cases that the settings alone decide. Those here depend on the plan for each kind of request.
"""

from collections.abc import Iterator
from time import process_time
from typing import Final

from swapchain.formats.scenario_model import micros
from swapchain.planning.capacity.demand import DemandClass, plan_demand
from swapchain.planning.circuits.pooling import asks_to_pool
from swapchain.planning.deadlines import graded_for
from swapchain.planning.need import need_of
from swapchain.planning.network import Network, Path
from swapchain.planning.orders import ORDERS
from swapchain.planning.planner import Planner
from swapchain.planning.routes.custom_route import MOST_PATHS, CustomRoute
from swapchain.scenario.notes import note

_SECONDS: Final = 2.0  # of CPU time, after which no further kind of request is planned

# The scenario's key, what becomes of its function, and why.
_Finding = tuple[str, str, str]


def note_unused_rules(planner: Planner) -> None:
    """Gives one note for each cause, with the first requests that it applies to.

    A large demand is not planned in full. Neighbouring sites and close deadlines come first, as the likeliest cases.
    """
    network, protocol = planner.network, planner.network.scenario.protocol
    if not (protocol.policy or protocol.route or protocol.switch or protocol.order not in ORDERS):
        return
    time_up, noted = process_time() + _SECONDS, set[tuple[str, str]]()
    for demand in plan_demand(planner, lambda ask: ask.deadline_ms * (ask.dst not in network.spans[ask.src])):
        sites = f"from {network.names[demand.ask.src]} to {network.names[demand.ask.dst]}"
        for key, what, why in _findings(planner, demand) if demand.offer.serves() else ():
            if (key, why) not in noted:
                noted.add((key, why))
                note(f"protocol.{key}: {what} for requests {sites}, because {why}")
        if process_time() > time_up:
            break
    if planner.own_route is not None and planner.own_route.gave_too_many:
        note(f"protocol.route: gives more than {MOST_PATHS} routes, and only the first {MOST_PATHS} are used")


def _findings(planner: Planner, demand: DemandClass) -> Iterator[_Finding]:
    network, protocol, circuits = planner.network, planner.network.scenario.protocol, demand.offer.circuits
    ask = demand.ask
    hurried = bool(graded_for(planner, ask.src, ask.dst, need_of(ask), micros(ask.deadline_ms)).within)
    if protocol.policy and protocol.scheduler != "calendar":
        if not circuits:
            why = "no circuit meets their deadline" if hurried else "no circuit works on their routes"
            yield "policy", "is not asked", f"{why}, so that timetables serve them"
        elif any(len(route.nodes) == 2 for route in circuits):
            yield "policy", "is not asked on the direct link", "only relays ask a policy"
    if protocol.order not in ORDERS and circuits:
        yield "order", "has no effect", "circuits serve them, and an order of your own makes only timetables"
    if protocol.switch and asks_to_pool(network, demand.offer.nodes()):
        if demand.offer.purifies():
            yield "switch", "is not asked", "they need purification"
        elif not circuits or not all(route.timing.claim_delay for route in circuits):
            yield "switch", "is not asked", "their route or their deadline leaves no time for a claim"
    if planner.own_route is not None:
        yield from _unused_routes(network, planner.own_route, demand, hurried)


def _unused_routes(
    network: Network, rule: CustomRoute, demand: DemandClass, hurried: bool
) -> Iterator[_Finding]:
    offer = demand.offer
    used = [route.nodes for route in offer.circuits] or [plan.table.nodes for plan in offer.plans]
    if offer.purifies():
        why = "circuits that purify keep to one route"
    elif hurried:
        why = "that route is too slow for their deadline, or does not fit them otherwise"
    else:
        why = "that route is too long for the memories, or too noisy for their min_fidelity"
    for path in rule.paths(used[0][0], used[0][-1], frozenset()):
        if path not in used:
            yield "route", f"{_words(network, path)} is not used", why
    if rule.sees_load and offer.circuits and (offer.purifies() or hurried):
        why = "circuits that purify or have a very close deadline keep the routes of an idle network"
        yield "route", "cannot follow the load", why


def _words(network: Network, path: Path) -> str:
    return "-".join(network.names[node] for node in path)
