"""Draws a case in which a site falls silent just after its requests have left, and is killed well after that.

The word that they are durable is then lost. So the other site ends or cancels requests that it has not acknowledged.
"""

from random import Random

from msgspec.structs import replace

from swapchain.client_protocol.messages import Cancel
from swapchain.explore.case import ClientStep
from swapchain.explore.random_clients import submit
from swapchain.explore.random_networks import draw_ask, round_ms, time_scale
from swapchain.formats.scenario_model import Fault, Scenario

_REQUESTS = 8  # in each round


def draw_late_words(rng: Random, scenario: Scenario) -> tuple[tuple[Fault, ...], list[ClientStep]]:
    unit, disk = time_scale(scenario), scenario.hardware.disk_ms
    faults: list[Fault] = []
    steps: list[ClientStep] = []
    for number in range(4):
        at, ask = (40 * unit + 10 * disk) * number + unit, draw_ask(rng, scenario)
        ask = replace(ask, pairs=1, deadline_ms=round_ms(unit * rng.uniform(1, 3)), min_fidelity=0)
        site, spread = scenario.nodes[ask.src].name, 2 * disk + unit * rng.choice((0.01, 0.5))
        for each in range(_REQUESTS):
            command = submit(scenario, ask, f"k{number}-{each}")
            steps.append(ClientStep(round(at + spread * each / _REQUESTS, 3), site, command))
            if rng.random() < 0.2:
                cancel = Cancel(site, command.key, incoming=True)
                steps.append(ClientStep(round(at + spread, 3), command.peer, cancel, after_pairs=1))
        silent, killed = round(at + spread, 3), round(at + spread + 20 * unit, 3)
        faults += [
            Fault(silent, "partition", (ask.src,), for_ms=round_ms(10 * unit), one_way=True),
            Fault(killed, "kill", (ask.src,), for_ms=round_ms(unit / 10)),
        ]
    return tuple(faults), steps
