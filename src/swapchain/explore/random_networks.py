"""Draws a small network, its hardware and its load. Most values are ordinary, and a few are poor or odd."""

from itertools import combinations
from random import Random
from typing import TypeVar, get_args

from swapchain.formats.scenario_model import (
    Arrival,
    Ask,
    Channel,
    Demand,
    Hardware,
    Link,
    Node,
    Protocol,
    Scenario,
    SecondRoute,
)

T = TypeVar("T")


def usually(rng: Random, usual: T, *odd: T, share: float = 0.25) -> T:
    return rng.choice(odd) if rng.random() < share else usual


def round_ms(ms: float) -> float:
    """A time that reads well in a scenario file, in whole microseconds, and never zero."""
    return max(round(float(f"{ms:.4g}"), 3), 0.001)


def time_scale(scenario: Scenario) -> float:
    """Milliseconds in which a chain can be booked, made and settled: the unit of a case's times."""
    hardware, jitter = scenario.hardware, scenario.channel.jitter_ms
    delays = sorted(max(k.delay_ab_ms, k.delay_ba_ms, hardware.attempt_ms) + jitter for k in scenario.links)
    holding = min(hardware.fade_ms, 50 * delays[-1])
    return max(holding, 1) + 2 * sum(delays[-6:]) + 6 * hardware.disk_ms + 8 * hardware.clock_error_ms


def draw_network(rng: Random) -> Scenario:
    scale = usually(rng, 1, 0.002, 0.05, 20)  # of every time
    hardware = _hardware(rng, scale)
    sites, relays = rng.choice((2, 2, 3, 3, 4, 5)), rng.choice((0, 1, 2, 3, 4, 4, 5, 6, 8, 11))
    roles = [True] * sites + [False] * relays
    rng.shuffle(roles)
    nodes = tuple(
        Node(f"n{number:02}", site, _memories(rng, site, hardware)) for number, site in enumerate(roles)
    )
    longest = scale * rng.choice((0.01, 1, 3, 3, 6, 6, 20))
    links = tuple(_link(rng, ends, longest, hardware) for ends in _edges(rng, roles))
    channel = Channel(
        usually(rng, 0.0, 0.002, 0.02, 0.05, 0.2, share=0.45),
        usually(rng, 0.0, 0.01, 0.1, 0.4),
        usually(rng, 0.0, round_ms(longest / 20), round_ms(longest / 3), round_ms(longest * 2), share=0.35),
    )
    protocol = Protocol(
        usually(rng, "auto", "parallel", "nested", "sequential", share=0.5),
        usually(rng, "auto", "confirmed", "leased", "leased", share=0.5),
        usually(rng, "calendar", "greedy"),
        rng.choice(get_args(SecondRoute)),
        link_repair=Random(str(links)).random() < 0.5,  # without it, every loss reaches the layers above
    )
    return Scenario(nodes, links, hardware=hardware, channel=channel, protocol=protocol)


def draw_small_network(rng: Random) -> Scenario:
    """A message can cross it many times within the longest lease."""
    while True:
        scenario = draw_network(rng)
        jitter = scenario.channel.jitter_ms
        crossing = sum(k.delay_ab_ms + k.delay_ba_ms + 2 * jitter for k in scenario.links)
        if 3 <= len(scenario.nodes) <= 7 and crossing + scenario.hardware.disk_ms <= 20:
            return scenario


def _hardware(rng: Random, scale: float) -> Hardware:
    fade = scale * usually(rng, 50, 8, 20, 200, 2000)
    return Hardware(
        relay_memories=rng.choice((2, 3, 4, 8, 16)),
        endpoint_memories=rng.choice((1, 2, 4, 8, 32)),
        fade_ms=round_ms(fade),
        fade_spread_ms=usually(rng, round_ms(fade / 50), 0, round_ms(fade / 3)),
        link_success=usually(rng, 0.9, 1, 1, 0.6, 0.3, 0.1, share=0.5),
        swap_success=usually(rng, 0.98, 1, 0.8, 0.5),
        link_fidelity=usually(rng, 0.99, 1, 0.8, 0.25),
        coherence_ms=round_ms(scale * usually(rng, 1000, 20, 1e9)),
        clock_error_ms=usually(rng, round_ms(scale / 10), 0, round_ms(scale), round_ms(3 * scale), share=0.4),
        disk_ms=usually(rng, round_ms(2 * scale), 0, round_ms(scale / 10), round_ms(25 * scale), share=0.4),
    )


def _memories(rng: Random, site: bool, hardware: Hardware) -> int:
    usual = hardware.endpoint_memories if site else hardware.relay_memories
    return usually(rng, usual, 1, 2, 5, share=0.05)


def _edges(rng: Random, roles: list[bool]) -> list[tuple[int, int]]:
    """A line or a tree of relays, with chords, and sites hung on it. Now and then two sites are neighbours."""
    sites = [number for number, site in enumerate(roles) if site]
    relays = [number for number, site in enumerate(roles) if not site]
    rng.shuffle(relays)
    reach, chords = rng.choice((1, 1, 2, 9)), rng.choice((0, 0.1, 0.3))
    edges = [(relays[i], rng.choice(relays[max(i - reach, 0) : i])) for i in range(1, len(relays))]
    edges += [pair for pair in combinations(relays, 2) if rng.random() < chords]
    edges += [pair for pair in combinations(sites, 2) if not relays or rng.random() < 0.05]
    for place, site in enumerate(sites if relays else ()):
        edges.append((site, relays[-place] if place < 2 else rng.choice(relays)))
        edges += [(site, rng.choice(relays))] * (rng.random() < 0.4)
    return sorted({(min(edge), max(edge)) for edge in edges})


def _link(rng: Random, ends: tuple[int, int], longest: float, hardware: Hardware) -> Link:
    there, back = (round_ms(longest * usually(rng, rng.uniform(0.1, 1), 0, 4, share=0.05)) for _ in range(2))
    return Link(
        *ends, there, back, usually(rng, hardware.link_success, 1, 0.4, share=0.1), hardware.link_fidelity
    )


def draw_ask(rng: Random, scenario: Scenario) -> Ask:
    src, dst = rng.sample([number for number, node in enumerate(scenario.nodes) if node.endpoint], 2)
    fade = scenario.hardware.fade_ms
    return Ask(
        src,
        dst,
        rng.choice(("keep", "keep", "measure")),
        usually(rng, 1, 2, 3, 20),
        round_ms(time_scale(scenario) * rng.choice((0.3, 1, 2, 5, 10, 20))),
        usually(rng, round_ms(fade / 50), 0, round_ms(fade / 3)),
        usually(rng, 0.5, 0, 0, 0.8, 0.95, share=0.5),
        # Drawn apart, so that a seed gives the same case but for its priorities.
        usually(Random(hash(rng.getstate()[1])), 1, 0.001, 0.5, 4, 1000, share=0.5),
    )


def draw_load(rng: Random, scenario: Scenario, duration: float) -> tuple[list[Demand], list[Arrival]]:
    """Closed-loop clients, and open-loop requests in a few bursts."""
    demand = [Demand(draw_ask(rng, scenario), rng.choice((1, 1, 2, 3, 6))) for _ in range(rng.randint(1, 3))]
    arrivals = []
    for _ in range(rng.choice((0, 0, 1, 3))):
        arrival = Arrival(draw_ask(rng, scenario), round_ms(rng.uniform(0, 0.99 * duration)))
        arrivals += [arrival] * rng.choice((1, 2, 15))
    return demand, arrivals
