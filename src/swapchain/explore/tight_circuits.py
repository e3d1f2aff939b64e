"""Draws a case with no fault, in which circuits cross several relays and their memories only just last.

Among ordinary cases, an end nearly always has the time to ask for what a relay failed to pass on.
"""

from itertools import permutations
from random import Random

from msgspec.structs import replace

from swapchain.explore.case import ClientStep
from swapchain.explore.random_clients import submit
from swapchain.explore.random_networks import draw_network, round_ms, time_scale
from swapchain.formats.scenario_model import Ask, Fault, Scenario
from swapchain.planning.network import Network
from swapchain.planning.routes.router import Router


def longest_route(scenario: Scenario) -> tuple[int, ...]:
    router = Router(network := Network(scenario))
    return max((router.fastest(a, b) for a, b in permutations(network.endpoints, 2)), key=len)


def draw_long_network(rng: Random) -> Scenario:
    while len(longest_route(scenario := draw_network(rng))) < 5:
        pass
    return scenario


def with_tight_circuits(rng: Random, scenario: Scenario) -> Scenario:
    scenario = replace(scenario, channel=replace(scenario.channel, loss=0.0, jitter_ms=0.0))
    crossing = sum(max(span.out, span.back) for span in Network(scenario).along(longest_route(scenario)))
    fade = round_ms(max(crossing / 1000, 4 * scenario.hardware.attempt_ms, 0.1) * rng.uniform(1.5, 3))
    hardware = replace(scenario.hardware, fade_ms=fade, fade_spread_ms=0, clock_error_ms=round(fade / 500, 3))
    disk = min(hardware.disk_ms, round_ms(fade / 10))  # or the case would last for millions of tries
    return replace(
        scenario,
        hardware=replace(hardware, swap_success=max(hardware.swap_success, 0.7), disk_ms=disk),
        protocol=replace(scenario.protocol, scheduler="greedy", commit="leased", policy="", cutoff_ms=None),
    )


def draw_far_requests(rng: Random, scenario: Scenario) -> tuple[tuple[Fault, ...], list[ClientStep]]:
    """One in each direction of the longest route. The second's deadline passes while its pairs are under way."""
    route, unit, steps = longest_route(scenario), time_scale(scenario), list[ClientStep]()
    for src, dst, deadline in ((route[0], route[-1], 20), (route[-1], route[0], rng.uniform(1, 4))):
        hold = round_ms(scenario.hardware.fade_ms / 100)
        ask = Ask(src, dst, "keep", 60, round_ms(deadline * unit), hold, min_fidelity=0)
        at, command = round_ms(10 * unit * len(steps)), submit(scenario, ask, f"k{len(steps)}")
        steps.append(ClientStep(at, scenario.nodes[src].name, command))
    return (), steps
