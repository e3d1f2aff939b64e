"""Draws a case in which a site restarts at once, while its peers hold long leases on its pairs.

Among ordinary cases, those leases are nearly always over before the site could load a memory again.
"""

from random import Random

from msgspec.structs import replace

from swapchain.explore.case import ClientStep
from swapchain.explore.first_pair import first_pair
from swapchain.explore.random_clients import submit
from swapchain.explore.random_networks import round_ms, usually
from swapchain.formats.scenario_model import Action, Ask, Fault, Scenario
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner

_DEATHS: tuple[Action, ...] = ("kill", "kill", "wipe")
_PEERS_FAULTS: tuple[Action, ...] = ("partition", "pause", "kill")


def draw_held_pairs(rng: Random, scenario: Scenario) -> tuple[tuple[Fault, ...], list[ClientStep]]:
    """In each round the site has pairs with every peer, dies, and then asks for more. One peer may not answer."""
    planner, hardware = Planner(Network(scenario)), scenario.hardware
    fade, sites = hardware.fade_ms, planner.network.endpoints
    gap = 2 * fade + 10 * (planner.network.base_timeout / 1000 + hardware.disk_ms)
    faults: list[Fault] = []
    steps: list[ClientStep] = []

    def ask_at(at: float, ask: Ask) -> None:
        steps.append(
            ClientStep(round(at, 3), scenario.nodes[ask.src].name, submit(scenario, ask, f"k{len(steps)}"))
        )

    for number in range(6):
        site, *peers = rng.sample(sites, len(sites))
        at, opens = gap * number, [0]
        for peer in peers:
            src, dst = rng.sample((site, peer), 2)
            hold = round_ms(fade * rng.choice((0.01, 0.3, 0.6)))
            ask = Ask(src, dst, "keep", 2, round_ms(gap), hold, min_fidelity=0)
            ask_at(at, ask)
            opens.append(sum(first_pair(planner, ask) or ()))
        dies = round(at + max(opens) / 1000 * rng.uniform(0.2, 2), 3)
        faults.append(
            Fault(dies, rng.choice(_DEATHS), (site,), for_ms=usually(rng, 0.001, round_ms(fade / 20)))
        )
        if rng.random() < 0.5:
            struck, lasts = round(dies + fade / 20 * rng.random(), 3), round_ms(fade * rng.uniform(0, 0.5))
            faults.append(Fault(struck, rng.choice(_PEERS_FAULTS), (peers[0],), for_ms=lasts))
        ask_at(dies + 0.002, replace(ask, src=site, dst=peers[-1], pairs=4, hold_ms=round_ms(fade / 100)))
    return tuple(faults), steps
