"""Draws what bears on circuits: the scheduler, poor links and swaps, a cut-off, a policy and the times of tries."""

from random import Random

from msgspec.structs import replace

from swapchain.explore import bad_policies
from swapchain.explore.random_networks import round_ms, usually
from swapchain.formats.scenario_model import Scenario


def with_circuits(rng: Random, scenario: Scenario) -> Scenario:
    """About two cases in five may have circuits. Under `auto`, only routes with poor hardware get them."""
    scenario, protocol = _with_odd_times(rng, scenario), scenario.protocol
    if protocol.scheduler == "calendar" and rng.random() < 0.8:
        return scenario
    if protocol.scheduler == "calendar" or rng.random() < 0.2:
        protocol, scenario = replace(protocol, scheduler="auto"), _with_poor_hardware(rng, scenario)
    if rng.random() < 0.25:
        protocol = replace(
            protocol, cutoff_ms=round_ms(scenario.hardware.fade_ms * 10 ** rng.uniform(-2, 0.3))
        )
    if rng.random() < 0.3:
        (name,) = rng.choices(bad_policies.NAMES, (4, 2, 3, 1, 1, 0))
        protocol = replace(protocol, policy=f"{bad_policies.__name__}:{name}")
    return replace(scenario, protocol=protocol)


def may_give_no_pair(scenario: Scenario) -> bool:
    """Whether the scenario's own policy or cut-off may rightly keep every circuit from making a pair."""
    protocol = scenario.protocol
    short = protocol.cutoff_ms is not None and protocol.cutoff_ms < scenario.hardware.fade_ms
    return protocol.scheduler != "calendar" and (short or bool(protocol.policy))


def _with_poor_hardware(rng: Random, scenario: Scenario) -> Scenario:
    swap, link = rng.choice((0.3, 0.5, 0.5, 0.7, 0.9)), rng.choice((1, 1, 0.3, 0.05))
    return replace(
        scenario,
        hardware=replace(scenario.hardware, swap_success=swap),
        links=tuple(replace(k, success=min(k.success, link)) for k in scenario.links),
    )


def _with_odd_times(rng: Random, scenario: Scenario) -> Scenario:
    """A few cases have an attempt period, and some of those have links with no delay."""
    if rng.random() < 0.9:
        return scenario
    attempt = round_ms(scenario.hardware.fade_ms * rng.choice((0.002, 0.02, 0.02, 0.1, 0.4)))
    instant = usually(rng, 0, 0.5, 1, 1, share=0.5)  # the share of links
    links = [
        replace(k, delay_ab_ms=0, delay_ba_ms=0) if rng.random() < instant else k for k in scenario.links
    ]
    return replace(scenario, hardware=replace(scenario.hardware, attempt_ms=attempt), links=tuple(links))
