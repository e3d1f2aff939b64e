"""Draws a case in which links need several rounds, and requests are cancelled while their first pairs are under way.

Among ordinary cases, a cancel hardly ever falls between an end's lease on one round and its next round.
"""

from random import Random

from msgspec.structs import replace

from swapchain.client_protocol.messages import Cancel
from swapchain.explore.case import ClientStep
from swapchain.explore.first_pair import first_pair
from swapchain.explore.lost_commits import with_long_leases
from swapchain.explore.random_clients import submit
from swapchain.explore.random_networks import draw_ask, round_ms
from swapchain.formats.scenario_model import Fault, Scenario
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner


def with_many_rounds(rng: Random, scenario: Scenario) -> Scenario:
    """Sites have one or two memories, and so few tries in a round."""
    scenario, success, memories = with_long_leases(rng, scenario), rng.choice((0.3, 0.5)), rng.choice((1, 2))
    sites = {number for number, node in enumerate(scenario.nodes) if node.endpoint}
    return replace(
        scenario,
        nodes=tuple(replace(node, memories=memories) if node.endpoint else node for node in scenario.nodes),
        links=tuple(replace(k, success=success) if {k.a, k.b} & sites else k for k in scenario.links),
        protocol=replace(scenario.protocol, scheduler="calendar", commit="leased", policy="", cutoff_ms=None),
    )


def draw_early_cancels(rng: Random, scenario: Scenario) -> tuple[tuple[Fault, ...], list[ClientStep]]:
    """One request after another. Either end cancels it, before its first pair should open or just after."""
    planner, hardware, steps = Planner(Network(scenario)), scenario.hardware, []
    gap = 2 * hardware.fade_ms + 10 * hardware.disk_ms
    for number in range(80):
        ask = replace(
            draw_ask(rng, scenario), kind="keep", pairs=2, deadline_ms=round_ms(gap), min_fidelity=0
        )
        at, command = round(gap * number, 3), submit(scenario, ask, f"k{number}")
        site, peer = scenario.nodes[ask.src].name, command.peer
        lead, opens = first_pair(planner, ask) or (0, 0)
        cancelled = round(at + (lead + opens * rng.uniform(0, 1.1)) / 1000, 3)
        steps.append(ClientStep(at, site, command))
        if rng.random() < 0.7:
            steps.append(ClientStep(cancelled, site, Cancel(peer, command.key)))
        else:
            steps.append(ClientStep(cancelled, peer, Cancel(site, command.key, incoming=True)))
    return (), steps
