"""Finds the requests that have a route, but that not even an idle network could give a pair by their deadline."""

from math import inf
from typing import Final

from swapchain.formats.entries import TOO_FAR
from swapchain.planning.network import Network
from swapchain.planning.planner import Need, Planner, PlanSet
from swapchain.planning.timetables.plan import Plan

HOPELESS: Final = 1e-6  # a chance of a pair. It is so small that no error in an estimate can matter


def last_moments(network: Network) -> int:
    """A pair that opened so shortly before its deadline might open at one end only, as its lease ends."""
    return 3 * network.clock_error + network.margin


def too_soon(network: Network, offer: PlanSet, plans: list[Plan], allowed: int) -> str:
    """Why no pair can come in the time allowed, or nothing. `plans` are the timetables now in use."""
    times = [plan.lead + plan.table.opens + plan.table.hold for plan in plans]
    for circuits in offer.circuits:
        table = circuits.plan(1).table
        times.append(
            table.lead
            + max(network.crossing(table.nodes), circuits.timing.oldest * bool(table.stages))
            + table.hold
        )
    nodes = offer.nodes()
    least = min(times) + max(network.disks[nodes[0]], network.disks[nodes[-1]]) + last_moments(network)
    deadline = f"and the deadline allows {allowed / 1000:,.2f} ms"
    likely = offer.plans and offer.plans[0].chance >= HOPELESS
    if not likely and allowed * (rate := offer.rough_rate(network)) < HOPELESS:
        mean = min(1 / rate if rate else inf, 1e303) / 1000
        return f"a pair takes about {mean:.2g} ms or more, {deadline}"
    return "" if allowed > least else f"a pair takes at least {least / 1000:,.2f} ms, {deadline}"


def within(network: Network, offer: PlanSet, allowed: int) -> PlanSet:
    """The offer, or the refusal that a site gives a request with so much time."""
    note = too_soon(network, offer, offer.plans, allowed) if offer.serves() else ""
    return PlanSet([], TOO_FAR, note) if note else offer


def graded_for(planner: Planner, src: int, dst: int, need: Need, allowed: int) -> Need:
    """As `Planner.graded`, but also `leased` if no confirmed pair could come in the time allowed."""
    graded, network = planner.graded(src, dst, need), planner.network
    if need.confirmed or not graded.confirmed or network.scenario.protocol.commit == "confirmed":
        return graded
    offer = planner.offer(src, dst, graded)
    if allowed < offer.ample and offer.serves() and too_soon(network, offer, offer.plans, allowed):
        return Need(False, need.hold, False, need.min_fidelity, True)
    offer.ample = min(offer.ample, float(allowed))
    return graded
