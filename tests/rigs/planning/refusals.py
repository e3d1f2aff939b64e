"""Asks a planner for a request, again and on changed hardware."""

from msgspec.structs import replace
from rigs.faults.rig import A, B, network

from swapchain.formats.scenario_model import Ask


def asked(links, *settings, **terms):
    """One request between the sites a and b."""
    return network(links, "duration_ms=20", "warmup_ms=0", *settings, requests=[(Ask(A, B, **terms), 10)])


def changed(scenario, a, b, **values):
    ends = {number for number, node in enumerate(scenario.nodes) if node.name in (a, b)}
    links = (replace(link, **values) if {link.a, link.b} == ends else link for link in scenario.links)
    return replace(scenario, links=tuple(links))


def repeated(scenario, times=20):
    """Its request comes so many times, each time to an idle network."""
    arrivals = tuple(replace(scenario.arrivals[0], at_ms=100 + 300 * i) for i in range(times))
    return replace(scenario, arrivals=arrivals, duration_ms=100 + 300 * times)
