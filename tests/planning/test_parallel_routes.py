"""Routes that share no relay, and have one memory for each side of a link, add up their closed forms."""

import networkx as nx
import pytest
from msgspec.structs import replace
from rigs.faults.rig import A, B, audited, network

import swapchain
from swapchain.formats.scenario_model import Ask
from swapchain.scenario.settings import as_texts

BARE = "clock_error_ms=0", "disk_ms=0", "fade_ms=1e5", "coherence_ms=1e12", "swap_success=1"
EQUAL, UNEQUAL = (0.3, 0.3, 0.3), (0.8, 0.3, 0.1)


def every_route(graph, src, dst):
    return sorted(nx.all_simple_paths(graph, src, dst))


def side_by_side(chances, **protocol):
    """Both links of a route have the same chance, and a delay of 1 ms."""
    scenario = network(
        [f"{site} r{n} 1" for n in range(len(chances)) for site in "ab"],
        *(f"hardware.{each}" for each in BARE), "duration_ms=2300", "warmup_ms=300",
        *as_texts({f"protocol.{key}": value for key, value in protocol.items()}),
        clients=[(Ask(A, B, "measure", deadline_ms=1e6), 60)],
    )  # fmt: skip
    return replace(
        scenario,
        nodes=tuple(
            replace(node, memories=len(chances) if node.name in "ab" else 2) for node in scenario.nodes
        ),
        links=tuple(replace(link, success=chances[max(link.a, link.b) - 2]) for link in scenario.links),
    )


@pytest.mark.parametrize(
    ("chances", "protocol"),
    [
        (EQUAL, {}),
        (UNEQUAL, {"route": every_route}),
        (UNEQUAL, {"route": every_route, "scheduler": "greedy"}),
        (UNEQUAL, {}),
        (EQUAL, {"scheduler": "greedy"}),
        (UNEQUAL, {"scheduler": "greedy"}),
    ],
)
def test_a_crowd_gets_the_sum_of_the_routes(tmp_path, chances, protocol):
    closed_form = sum(1000 * p * (2 - p) / (3 - 2 * p) for p in chances)
    rate = audited(side_by_side(chances, **protocol), tmp_path).summary.pairs_per_sim_s
    assert rate == pytest.approx(closed_form, rel=0.1)


def test_the_ceiling_counts_circuits_that_run_side_by_side(tmp_path):
    scenario = side_by_side(EQUAL, route=every_route, scheduler="greedy")
    assert audited(scenario, tmp_path).summary.pairs_per_sim_s < 1.5 * swapchain.plan(scenario).ceiling_per_s
