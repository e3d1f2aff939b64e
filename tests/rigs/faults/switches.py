"""A star of sites around one switch."""

from itertools import combinations

from msgspec.structs import replace
from rigs.faults.rig import network

from swapchain.formats.scenario_model import Ask

SLOTTED = (
    "hardware.link_success=0.1", "hardware.swap_success=0.9", "hardware.attempt_ms=1", "hardware.clock_error_ms=0",
    "hardware.disk_ms=0", "hardware.fade_ms=1000", "hardware.coherence_ms=1e18", "hardware.endpoint_memories=1",
)  # fmt: skip


def star(sites, *settings, delay=0, priority=1, faults=()):
    """One memory for each side of each link, and four clients between every two sites. The first have the priority."""
    asks = [Ask(a, b, hold_ms=0, min_fidelity=0) for a, b in combinations(range(sites), 2)]
    asks[0] = replace(asks[0], priority=priority)
    return network(
        [f"r {site} {delay}" for site in "abcdefghijkl"[:sites]], *SLOTTED, f"hardware.relay_memories={sites}",
        *settings, clients=[(ask, 4) for ask in asks], faults=faults,
    )  # fmt: skip
