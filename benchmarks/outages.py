"""What a short outage costs in `sim`, in milliseconds of full service. Arguments pick the networks."""

import itertools
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec.structs import replace

from swapchain.audit.check import audit_tables
from swapchain.formats.scenario_model import Ask, Demand, Fault, Link, Node, Scenario
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import simulate

LENGTHS = (5, 20, 60, 200, 600)  # ms
BETWEEN, OUTAGES = 1011, 12
KINDS = (("pause", "relay"), ("partition", "relay"), ("kill", "relay"), ("pause", "site"), ("kill", "site"))


def small(*paths):
    """Sites 0 and 1, with eight clients, joined by these paths of 1 ms links."""
    nodes = tuple(Node(f"n{n}", n < 2, 32 if n < 2 else 16) for n in range(max(map(max, paths)) + 1))
    links = tuple(Link(a, b, 1.0, 1.0, 0.9, 0.99) for path in paths for a, b in itertools.pairwise(path))
    return Scenario(nodes, links, demand=(Demand(Ask(0, 1), 8),))


def networks():
    """Each with the relay and the site that fail."""
    skew = load_scenario("skew12")
    number = [node.name for node in skew.nodes].index
    return {
        "line": (small((0, 2, 3, 4, 1)), {"relay": 3, "site": 1}),
        "ring": (small((0, 2, 3, 4, 1), (0, 5, 6, 7, 8, 1)), {"relay": 3, "site": 1}),
        "skew12": (skew, {"relay": number("r06"), "site": number("east")}),
    }


def rate(scenario, action, node, length):
    period = BETWEEN + length
    faults = [Fault(500 + n * period, action, (node,), for_ms=length) for n in range(OUTAGES) if length]
    scenario = replace(scenario, warmup_ms=500, duration_ms=500 + OUTAGES * period, faults=tuple(faults))
    with TemporaryDirectory() as folder:
        summary = audit_tables(simulate(scenario, Path(folder)), workers=1).summary
    assert summary.exit_status == 0, (summary.findings, summary.unchecked)
    return summary.delivered_per_sim_s


def main(names):
    print(f"{'outage, ms':26}", *(f"{length:5}" for length in LENGTHS))
    with ProcessPoolExecutor(5) as pool:
        for name, (scenario, victims) in networks().items():
            if names and name not in names:
                continue
            usual = rate(scenario, "pause", 0, 0)
            for action, role in KINDS:
                runs = [pool.submit(rate, scenario, action, victims[role], length) for length in LENGTHS]
                costs = [
                    (1 - run.result() / usual) * (BETWEEN + n) for run, n in zip(runs, LENGTHS, strict=True)
                ]
                print(f"{f'{name}: {action} {role}':26}", *(f"{cost:5.0f}" for cost in costs), flush=True)


if __name__ == "__main__":
    main(sys.argv[1:])
