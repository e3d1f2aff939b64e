"""Draws what outside clients do: requests for many pairs, cancels from either end, and keys that come again."""

from random import Random
from typing import Final

from msgspec.structs import replace

from swapchain.client_protocol import messages
from swapchain.explore.case import ClientStep
from swapchain.explore.random_networks import draw_ask, tidy, time_scale, usually
from swapchain.formats.scenario_model import Ask, Scenario

_A_DAY_MS: Final = 86_400_000  # the longest deadline that a client may give


def submit(world: Scenario, ask: Ask, key: str) -> messages.Submit:
    deadline, hold = min(ask.deadline_ms, _A_DAY_MS), tidy(ask.hold_ms)
    peer = world.nodes[ask.dst].name
    return messages.Submit(peer, key, ask.kind, ask.pairs, deadline, hold, min_fidelity=ask.min_fidelity)


def draw_steps(
    dice: Random, world: Scenario, duration: float, healed: float, requests: int
) -> list[ClientStep]:
    """Requests come within `duration`. Their keys come again until just after the last fault has `healed`."""
    steps: list[ClientStep] = []
    unit, sites = time_scale(world), [node.name for node in world.nodes if node.endpoint]
    fade = world.hardware.fade_ms
    # Greedy chains that block each other go on trying until they fade, which on short links costs much CPU time.
    sizes = (1, 3) if world.protocol.scheduler == "greedy" and fade > 5 * unit else (1, 3, 10, 40, 40)
    for number in range(requests):
        ask, at = draw_ask(dice, world), dice.uniform(0, duration)
        ask = replace(ask, pairs=dice.choice(sizes), hold_ms=min(ask.hold_ms, unit / 3))
        ask = usually(dice, replace(ask, min_fidelity=0), ask)  # so that few are refused
        if dice.random() < 0.3:  # likely to pass while pairs are under way
            ask = replace(ask, deadline_ms=tidy(unit * dice.uniform(0.3, 2.5)))
        site, command = world.nodes[ask.src].name, submit(world, ask, f"k{number}")
        command.confirmed = ask.kind == "keep" and dice.random() < 0.1
        steps.append(ClientStep(tidy(at), site, command))
        for _ in range(dice.choice((0, 0, 1, 1, 2))):
            steps.append(_cancel(dice, steps[-1].at_ms, unit, site, command))
        for _ in range(dice.choice((0, 1, 3))):
            later = dice.choice((at, dice.uniform(at, healed + unit), healed + unit))
            again = usually(dice, command, replace(command, pairs=command.pairs + 1), share=0.2)
            steps.append(ClientStep(tidy(later), site, again))
    for _ in range(usually(dice, 0, 1, 3) if steps else 0):
        steps.append(ClientStep(tidy(dice.uniform(0, healed + unit)), dice.choice(sites)))
    return sorted(steps, key=lambda step: step.at_ms)


def _cancel(dice: Random, at: float, unit: float, site: str, request: messages.Submit) -> ClientStep:
    """From either end, at some time or just as a pair has come."""
    cancel = messages.Cancel(request.peer, request.key)
    if dice.random() < 0.5:
        site, cancel = request.peer, messages.Cancel(site, request.key, incoming=True)
    if dice.random() < 0.5:
        return ClientStep(at, site, cancel, after_pairs=dice.randint(1, min(request.pairs, 8)))
    return ClientStep(tidy(at + unit * dice.uniform(0, 2)), site, cancel)
