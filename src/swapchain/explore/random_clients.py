"""Draws what outside clients do: requests for many pairs, cancels from either end, and keys that come again."""

from random import Random
from typing import Final

from msgspec.structs import replace

from swapchain.client_protocol import messages
from swapchain.explore.case import ClientStep
from swapchain.explore.random_networks import draw_ask, round_ms, time_scale, usually
from swapchain.formats.scenario_model import Ask, Scenario

_A_DAY_MS: Final = 86_400_000  # the longest deadline that a client may give


def submit(scenario: Scenario, ask: Ask, key: str) -> messages.Submit:
    deadline, hold = min(ask.deadline_ms, _A_DAY_MS), round_ms(ask.hold_ms)
    peer = scenario.nodes[ask.dst].name
    return messages.Submit(
        peer, key, ask.kind, ask.pairs, deadline, hold, min_fidelity=ask.min_fidelity, priority=ask.priority
    )


def draw_steps(
    rng: Random, scenario: Scenario, duration: float, healed: float, requests: int
) -> list[ClientStep]:
    """Requests come within `duration`. Their keys come again until just after the last fault has `healed`."""
    steps: list[ClientStep] = []
    unit, sites = time_scale(scenario), [node.name for node in scenario.nodes if node.endpoint]
    for number in range(requests):
        ask, at = draw_ask(rng, scenario), rng.uniform(0, duration)
        ask = replace(ask, pairs=rng.choice((1, 3, 10, 40, 40)), hold_ms=min(ask.hold_ms, unit / 3))
        ask = usually(rng, replace(ask, min_fidelity=0), ask)  # so that few are refused
        if rng.random() < 0.3:  # likely to pass while pairs are under way
            ask = replace(ask, deadline_ms=round_ms(unit * rng.uniform(0.3, 2.5)))
        site, command = scenario.nodes[ask.src].name, submit(scenario, ask, f"k{number}")
        command.confirmed = ask.kind == "keep" and rng.random() < 0.1
        steps.append(ClientStep(round_ms(at), site, command))
        for _ in range(rng.choice((0, 0, 1, 1, 2))):
            steps.append(_cancel(rng, steps[-1].at_ms, unit, site, command))
        for _ in range(rng.choice((0, 1, 3))):
            later = rng.choice((at, rng.uniform(at, healed + unit), healed + unit))
            again = usually(rng, command, replace(command, pairs=command.pairs + 1), share=0.2)
            steps.append(ClientStep(round_ms(later), site, again))
    for _ in range(usually(rng, 0, 1, 3) if steps else 0):
        steps.append(ClientStep(round_ms(rng.uniform(0, healed + unit)), rng.choice(sites)))
    return sorted(steps, key=lambda step: step.at_ms)


def _cancel(rng: Random, at: float, unit: float, site: str, request: messages.Submit) -> ClientStep:
    """From either end, at some time or just as a pair has come."""
    cancel = messages.Cancel(request.peer, request.key)
    if rng.random() < 0.5:
        site, cancel = request.peer, messages.Cancel(site, request.key, incoming=True)
    if rng.random() < 0.5:
        return ClientStep(at, site, cancel, after_pairs=rng.randint(1, min(request.pairs, 8)))
    return ClientStep(round_ms(at + unit * rng.uniform(0, 2)), site, cancel)
