"""One-sided pairs on `continental` for each `protocol.second_route`, and what it costs, in `sim`.

Arguments are overrides, as for --set.
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from typing import get_args

from msgspec.structs import replace

from swapchain.audit.check import audit_tables
from swapchain.formats.scenario_model import Fault, SecondRoute
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import simulate

CRASHES = 200


def audited(scenario):
    with TemporaryDirectory() as path:
        summary = audit_tables(simulate(scenario, Path(path)), workers=1).summary
    assert summary.exit_status == 0, (summary.findings, summary.unchecked)
    return summary


def with_crashes(scenario):
    relays = [number for number, node in enumerate(scenario.nodes) if not node.endpoint]
    victims = enumerate(Random(scenario.seed).sample(relays, CRASHES))
    return replace(scenario, faults=tuple(Fault(800 + 10 * n, "kill", (r,), for_ms=200) for n, r in victims))


def row(choice):
    settings = ["duration_ms=3000", "warmup_ms=1000", f"protocol.second_route={choice}", *sys.argv[1:]]
    scenario = load_scenario("continental", settings)
    calm, crashing = audited(scenario), audited(with_crashes(scenario))
    lossy = audited(
        load_scenario("continental", [*settings, "channel.loss=0.001", "protocol.link_repair=false"])
    )
    return (
        f"| `{choice}` | {crashing.pairs_one_sided / CRASHES:.2f} | {lossy.pairs_one_sided} "
        f"| {calm.delivered_per_sim_s:,.0f} | {calm.messages_per_request:.1f} |"
    )


if __name__ == "__main__":
    print("| Second route | One-sided per crash | One-sided at 0.1% loss | Requests/s | Message-hops |")
    print("|---" * 5 + "|")
    with ProcessPoolExecutor() as pool:
        print(*pool.map(row, get_args(SecondRoute)), sep="\n")
