"""What lost messages cost, in `sim`: python benchmarks/loss.py SCENARIO [CASE,...] [SEED,...] [KEY=VALUE ...]"""

import random
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec.structs import replace

from swapchain.audit.check import audit_tables
from swapchain.formats.folder import RunFolder
from swapchain.formats.scenario_model import Fault
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import Simulation

SETTINGS = {
    "clean": [],
    "0.1%": ["channel.loss=0.001"],
    "1%": ["channel.loss=0.01"],
    "few-1%": ["channel.loss=0.01"],  # on one link in twenty
    "5%": ["channel.loss=0.05"],
    "noisy": ["channel.duplicate=0.01", "channel.jitter_ms=0.05"],
    "noisy+1%": ["channel.duplicate=0.01", "channel.jitter_ms=0.05", "channel.loss=0.01"],
}
# The share of links that are cut again and again, for how many milliseconds, and how often a second.
CUTS = {"cuts": (1.0, 2.0, 1.0), "few-cuts": (0.05, 2.0, 10.0)}
CASES = ",".join([*SETTINGS, *CUTS])


def cuts(scenario, share, length_ms, per_second):
    """A cut also loses all that is in flight."""
    draw = random.Random(scenario.seed)
    for link in draw.sample(scenario.links, max(round(share * len(scenario.links)), 1)):
        for _ in range(round(per_second * scenario.duration_ms / 1000)):
            yield Fault(
                draw.uniform(0, scenario.duration_ms), "cut", links=((link.a, link.b),), for_ms=length_ms
            )


def measure(name, case, seed, overrides):
    scenario = load_scenario(name, [f"seed={seed}", *SETTINGS.get(case, []), *overrides])
    if case in CUTS:
        scenario = replace(scenario, faults=tuple(cuts(scenario, *CUTS[case])))
    with TemporaryDirectory() as path:
        folder = RunFolder.create(Path(path), scenario, "sim")
        simulation = Simulation(Planner(Network(scenario)), folder)
        if case == "few-1%":  # a scenario has one rate for all its links
            for link in set(scenario.links) - set(scenario.links[5::20]):
                for node, other in (link.a, link.b), (link.b, link.a):
                    simulation.runtime(node).channels[other].loss = 0
        simulation.run(None)
        s = audit_tables(folder, workers=1).summary
    assert s.exit_status == 0, (s.findings, s.unchecked)
    return (
        f"{case:9} seed {seed}: {s.delivered_per_sim_s:,.0f} a simulated second, {s.starved_clients} starved, "
        f"{s.pairs_one_sided} of {s.pairs_delivered:,} pairs one-sided, {s.refused} refused, "
        f"{s.messages_per_request:.1f} messages a request"
    )


def main(name, cases=CASES, seeds="1", *overrides):
    with ProcessPoolExecutor(5) as pool:
        runs = [
            pool.submit(measure, name, c, s, overrides) for c in cases.split(",") for s in seeds.split(",")
        ]
        for run in runs:
            print(run.result(), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
