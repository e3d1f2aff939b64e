"""Draws a case in which a peer's answer to a restarted site is held up, and reaches a later incarnation.

That one has an older disk, and the answer says nothing of what the two have agreed since.
"""

from random import Random

from msgspec.structs import replace

from swapchain.explore.case import ClientStep
from swapchain.explore.random_clients import submit
from swapchain.explore.random_networks import draw_ask, round_ms, time_scale
from swapchain.formats.scenario_model import Fault, Scenario
from swapchain.planning.network import Network
from swapchain.planning.routes.router import Router


def late_update(rng: Random, scenario: Scenario, site: int, peer: int, killed: float) -> list[Fault]:
    """The site dies at that time, and again some units of the scenario's `time_scale` later."""
    network, unit = Network(scenario), time_scale(scenario)
    router = Router(network)
    there, back = router.fastest(site, peer), router.fastest(peer, site)
    if len(back) < 3:  # what is on its last link dies with the site
        return []
    down, delays = round_ms(unit / 20), [span.out / 1000 for span in network.along(there)]
    answered = round(killed + down + sum(delays), 3)
    lasts, held = round_ms(len(delays) * network.jitter / 1000 + 0.002), round_ms(unit * rng.uniform(3, 8))
    again = round(answered + held - unit / 2, 3)
    return [
        Fault(killed, "kill", (site,), for_ms=down),
        Fault(answered, "slow", links=((peer, back[1]),), for_ms=lasts, by_ms=held),
        Fault(again, "rollback", (site,), for_ms=down, to_ms=rng.choice((0, killed, killed))),
        Fault(again, "partition", (site,), for_ms=round_ms(2 * unit), one_way=True),
    ]


def with_late_messages(rng: Random, scenario: Scenario) -> Scenario:
    """Link repair would send a held message again, and drop it when it comes."""
    return replace(
        scenario,
        channel=replace(scenario.channel, loss=0.0),
        protocol=replace(scenario.protocol, link_repair=False),
    )


def draw_late_updates(rng: Random, scenario: Scenario) -> tuple[tuple[Fault, ...], list[ClientStep]]:
    """In each round the site has a request before its first death, one between the two, and one afterwards."""
    unit = time_scale(scenario)
    faults: list[Fault] = []
    steps: list[ClientStep] = []
    for number in range(4):
        at, ask = 24 * unit * number, draw_ask(rng, scenario)
        ask = replace(ask, kind="measure", pairs=1, deadline_ms=round_ms(2 * unit), min_fidelity=0)
        faults += late_update(rng, scenario, ask.src, ask.dst, round(at + 3 * unit, 3))
        for later in (0, 4, 16):
            command = submit(scenario, ask, f"k{len(steps)}")
            steps.append(ClientStep(round(at + later * unit, 3), scenario.nodes[ask.src].name, command))
    return tuple(faults), steps
