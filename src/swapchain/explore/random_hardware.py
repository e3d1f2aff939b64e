"""Draws T1 and T2, swap and readout errors, links that dephase, and nodes and links with hardware of their own.

Own times are no longer than the scenario's, which therefore still set a case's time scale.
"""

from random import Random

from msgspec.structs import replace

from swapchain.explore.random_networks import round_ms, usually
from swapchain.formats.scenario_model import Hardware, Link, Modelled, Scenario, micros


def with_real_hardware(rng: Random, scenario: Scenario) -> Scenario:
    """About one case in three has some of it."""
    if rng.random() < 0.2:
        plain = replace(scenario.hardware, coherence_ms=Hardware().coherence_ms)
        scenario = replace(scenario, hardware=replace(plain, **_noise(rng, scenario.hardware)))
    if rng.random() < 0.8:
        return scenario
    hardware = scenario.hardware
    nodes = [
        replace(node, hardware=_own(rng, hardware)) if rng.random() < 0.5 else node for node in scenario.nodes
    ]
    links = scenario.links
    if part := micros(hardware.attempt_ms) // 6:
        links = tuple(replace(link, attempt_ms=part * rng.choice((0, 2, 3, 6)) / 1000) for link in links)
    return replace(scenario, nodes=tuple(nodes), links=links)


def with_dephasing(rng: Random, scenario: Scenario) -> Scenario:
    """In one case in twelve, about half of the links that may dephase do, or else have a model."""
    if rng.random() >= 1 / 12:
        return scenario
    links = [
        replace(link, noise="dephasing") if link.fidelity >= 0.5 and rng.random() < 0.5 else link
        for link in scenario.links
    ]
    # One link has no model, or a note would say that `[hardware]`'s values have no effect.
    links[1:] = [
        with_biased_errors(rng, link) if link.noise and rng.random() < 0.4 else link for link in links[1:]
    ]
    return replace(scenario, links=tuple(links))


def with_slow_devices(rng: Random, scenario: Scenario) -> Scenario:
    """Few emitters, swaps that take time and tries that outlast their heralds, or some of these."""
    delay = min(max(max(link.delay_ab_ms for link in scenario.links), 0.01), scenario.hardware.fade_ms / 10)

    def time() -> float:
        return round_ms(delay * rng.choice((0.05, 0.5, 1.5)))

    hardware = replace(
        scenario.hardware, emitters=rng.choice((None, 1, 1, 2, 4)), swap_ms=rng.choice((0, time(), time()))
    )
    nodes, links = list(scenario.nodes), list(scenario.links)
    for at in rng.sample(range(len(nodes)), rng.choice((0, 1, len(nodes) // 2))):
        own = ("emitters", rng.choice((1, 1, 3, 64))), ("swap_ms", time())
        nodes[at] = replace(nodes[at], hardware=nodes[at].hardware + own)
    if rng.random() < 0.4:
        links[1:] = [
            with_biased_errors(rng, link, time()) if link.fidelity >= 0.5 else link for link in links[1:]
        ]
    return replace(scenario, hardware=hardware, nodes=tuple(nodes), links=tuple(links))


def with_biased_errors(rng: Random, link: Link, attempt_ms: float = 0) -> Link:
    """With its errors divided among X, Y and Z at random."""
    weights = [rng.choice((1e-9, rng.random())) for _ in "xyz"]
    x, y, z = (weight / sum(weights) for weight in weights)
    errors = [(1 - link.fidelity) * share for share in (x, y, z)]
    modelled = Modelled(link.success, link.fidelity, (x, y, z), attempt_ms, link.a)
    return replace(
        link,
        noise=None,
        model=f"{__name__}:given(success={link.success}, {errors=}, {attempt_ms=})",
        modelled=modelled,
    )


def given(link: object, success: float, errors: list[float], attempt_ms: float) -> list[float]:
    """A link model."""
    return [success, attempt_ms, *(1 - 2 * (sum(errors) - own) for own in errors)]


def with_transit(rng: Random, scenario: Scenario) -> Scenario:
    """In one case in eight, some sites also relay, and some relays are also sites."""
    if rng.random() >= 1 / 8:
        return scenario
    nodes = [
        replace(node, endpoint=True, transit=True) if node.memories > 1 and rng.random() < 0.5 else node
        for node in scenario.nodes
    ]
    return replace(scenario, nodes=tuple(nodes))


def _noise(rng: Random, hardware: Hardware) -> dict[str, float]:
    t2 = round_ms(hardware.memory_times_ms()[1] * rng.choice((0.1, 1, 1, 10)))
    times: dict[str, float] = rng.choice(
        ({"coherence_ms": t2}, {"t2_ms": t2}, {"t1_ms": t2, "t2_ms": 2 * t2}, {"t1_ms": 10 * t2, "t2_ms": t2})
    )
    if "t1_ms" not in times and hardware.t1_ms is not None:
        times = {"coherence_ms": t2}  # a T2 alone could be more than twice the scenario's T1
    return times | {
        "swap_error": usually(rng, 0.01, 0, 0.1, 1),
        "readout_error": usually(rng, 0.002, 0, 0.05, 0.5),
    }


def _own(rng: Random, hardware: Hardware) -> tuple[tuple[str, float], ...]:
    own = _noise(rng, hardware) if rng.random() < 0.7 else {}
    if rng.random() < 0.3:
        own["swap_success"] = rng.choice((1, 0.9, 0.5))
    if rng.random() < 0.3:
        own |= {"fade_ms": round_ms(hardware.fade_ms * rng.choice((0.2, 0.5, 0.8))), "fade_spread_ms": 0}
    for key in ("clock_error_ms", "disk_ms"):
        if rng.random() < 0.3:
            own[key] = round(getattr(hardware, key) * rng.choice((0, 0.3)), 3)
    return tuple(own.items())
