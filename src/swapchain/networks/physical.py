"""What `--physical` gives a scenario: nodes that add no time of their own, and clients that keep every route full.

journal/physical-scenarios.md has the measurements behind the number of clients.
"""

from collections import Counter
from collections.abc import Sequence
from itertools import accumulate, pairwise
from math import ceil
from random import Random
from typing import Final

from msgspec.structs import asdict, replace

from swapchain.formats.scenario_model import Ask, Demand, Load, Scenario
from swapchain.networks.demand import Partners
from swapchain.scenario.overrides import key_of
from swapchain.scenario.schema import MAX_CLIENTS

NO_TIME: Final = {"clock_error_ms": 0, "disk_ms": 0}
# A half is measured once it is made. The deadline is long, since a site would otherwise refuse a slow route's queue.
LOAD: Final = Load(kind="measure", hold_ms=0, deadline_ms=1_000_000)

_MOST_PARTNERS: Final = 10  # that a site draws
# A request stays open for about four crossings of its route after its link pairs were made. Twice that leaves no
# doubt that the route is full, so that the planner takes circuits wherever they are quicker.
_CROSSINGS: Final = 8


def with_full_routes(scenario: Scenario, clients: int | None, rng: Random) -> Scenario:
    """Each site asks for pairs with all the sites in its reach, or with ten of them. `clients` is as for `refilled`."""
    partners, ends = Partners(scenario.nodes, scenario.links), set[tuple[int, int]]()
    for site in (at for at, node in enumerate(scenario.nodes) if node.endpoint):
        near = list(partners.of(site))
        ends.update(
            (min(site, far), max(site, far)) for far in rng.sample(near, min(len(near), _MOST_PARTNERS))
        )
    demand = tuple(Demand(Ask(dst, src, **asdict(scenario.load)), 1) for src, dst in sorted(ends))
    return refilled(replace(scenario, demand=demand), clients, partners)


def keeps_filling(overrides: Sequence[str]) -> bool:
    """Whether these leave the number of clients to `refilled`."""
    keys = list(map(key_of, overrides))
    return not any(
        key == "load.demand" or (key.startswith("demand.") and key.endswith((".clients", ".rate_per_s")))
        for key in keys
    )


def refilled(scenario: Scenario, clients: int | None = None, partners: Partners | None = None) -> Scenario:
    """Gives each row of demand enough clients to fill its route, or else its share of so many `clients`.

    A memory makes at most one link pair in a link's delay, and that pair's request stays open for a few crossings of
    the whole route. So the count goes by memories and hops, and holds for any length, loss or noise.
    """
    partners, nodes = partners or Partners(scenario.nodes, scenario.links), scenario.nodes
    rows_at = Counter(end for row in scenario.demand for end in (row.ask.src, row.ask.dst))
    at_relays = max((node.memories for node in nodes if node.carries), default=0)
    counts = []
    for row in scenario.demand:
        src, dst = row.ask.src, row.ask.dst
        memories = min(nodes[end].memories / rows_at[end] for end in (src, dst))
        hops = partners.hops(src, dst)
        counts.append(ceil(_CROSSINGS * (hops + 1) * (min(memories, at_relays) if hops > 1 else memories)))
    wanted = sum(counts)
    total = min(wanted, MAX_CLIENTS) if clients is None else clients
    bounds = [0, *(so_far * total // wanted for so_far in accumulate(counts))]
    rows = zip(scenario.demand, pairwise(bounds), strict=True)
    return replace(scenario, demand=tuple(replace(row, clients=high - low) for row, (low, high) in rows))
