"""Draws a case in which the nodes of a long route restart at once, while bookings are on their way to them."""

from random import Random

from msgspec.structs import replace

from swapchain.explore.case import ClientStep
from swapchain.explore.random_clients import submit
from swapchain.explore.random_networks import round_ms, time_scale
from swapchain.explore.tight_circuits import longest_route
from swapchain.formats.scenario_model import Ask, Fault, Scenario
from swapchain.planning.network import Network


def with_timetables(rng: Random, scenario: Scenario) -> Scenario:
    """With swaps that are good enough for them."""
    return replace(
        scenario,
        hardware=replace(scenario.hardware, swap_success=max(scenario.hardware.swap_success, 0.9)),
        protocol=replace(scenario.protocol, scheduler="calendar", policy="", cutoff_ms=None),
    )


def draw_quick_restarts(rng: Random, scenario: Scenario) -> tuple[tuple[Fault, ...], list[ClientStep]]:
    """What is on a node's own link dies with it, so each dies before the booking has reached that link."""
    route, unit = longest_route(scenario), time_scale(scenario)
    delays = [span.out / 1000 for span in Network(scenario).along(route)]
    ask = Ask(route[0], route[-1], "measure", 1, round_ms(2 * unit), min_fidelity=0)
    faults, steps = [], []
    for number in range(8):
        at, place = round(4 * unit * number, 3), rng.randrange(2, len(route))
        steps.append(ClientStep(at, scenario.nodes[ask.src].name, submit(scenario, ask, f"k{number}")))
        dies = at + sum(delays[: place - 1]) * rng.uniform(0.5, 1)
        faults.append(Fault(round(dies, 3), "kill", (route[place],), for_ms=0.001))
    return tuple(faults), steps
