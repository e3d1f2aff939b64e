"""Draws a case in which leases are long, and a site is cut off just as its pairs are being committed.

Among ordinary cases, few pairs lose their last message while there is time left to ask for it again.
"""

from random import Random

from msgspec.structs import replace

from swapchain.explore.case import ClientStep
from swapchain.explore.first_pair import first_pair
from swapchain.explore.random_clients import submit
from swapchain.explore.random_networks import draw_ask, round_ms
from swapchain.formats.scenario_model import Fault, Scenario
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner


def with_long_leases(rng: Random, scenario: Scenario) -> Scenario:
    extra = 2 * scenario.channel.jitter_ms + scenario.hardware.attempt_ms
    fade = round_ms(max(10 * sum(k.delay_ab_ms + k.delay_ba_ms + extra for k in scenario.links), 2))
    return replace(
        scenario,
        hardware=replace(
            scenario.hardware, fade_ms=fade, fade_spread_ms=0, clock_error_ms=round_ms(fade / 500)
        ),
        channel=replace(scenario.channel, loss=0.0),
        protocol=replace(scenario.protocol, commit=rng.choice(("leased", "confirmed", "auto", "auto"))),
    )


def draw_lost_commits(rng: Random, scenario: Scenario) -> tuple[tuple[Fault, ...], list[ClientStep]]:
    """Requests, each with a cut that starts while its first pairs are made, and ends in their leases or after."""
    planner, hardware = Planner(Network(scenario)), scenario.hardware
    base_timeout = planner.network.base_timeout / 1000
    longest_hold = min(hardware.fade_ms / 2, 2 * base_timeout)
    gap = 2 * hardware.fade_ms + 10 * (base_timeout + hardware.disk_ms)
    faults, steps = [], []
    for number in range(20):
        at = round_ms(gap * number)  # by then, links that the last cut took down are in use again
        hold = round_ms(longest_hold * rng.choice((0.1, 1)))
        ask = replace(draw_ask(rng, scenario), kind="keep", pairs=4, deadline_ms=round_ms(gap), hold_ms=hold)
        ask = replace(ask, min_fidelity=0)
        steps.append(ClientStep(at, scenario.nodes[ask.src].name, submit(scenario, ask, f"k{number}")))
        if times := first_pair(planner, ask):
            lead, opens = times
            cut = at + (lead + opens * rng.uniform(0.3, 1.2)) / 1000
            lasts = rng.choice((opens / 1000, hardware.fade_ms * rng.uniform(0.5, 1.5)))
            site, one_way = rng.choice((ask.src, ask.dst)), rng.random() < 0.5
            faults.append(Fault(round(cut, 3), "partition", (site,), for_ms=round_ms(lasts), one_way=one_way))
    return tuple(faults), steps
