"""What the planner expects of purified routes, and what audited `sim` runs give. Times are simulated."""

from pathlib import Path
from tempfile import TemporaryDirectory
from time import process_time

import swapchain
from swapchain.planning.need import need_of
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner

LINE12 = Path(__file__).parents[1] / "examples" / "purification" / "line12.toml"
BUSY = {"load.pairs": 100, "duration_ms": 6000, "warmup_ms": 2000, "load.deadline_ms": 100_000}
CASES = [
    {"load.min_fidelity": 0.8},
    {},
    {"load.kind": "measure"},
    {"load.min_fidelity": 0.97},
    {"load.min_fidelity": 0.8, "hardware.coherence_ms": 2000},
    {"load.min_fidelity": 0.8, "hardware.t2_ms": 5000},
    {"load.min_fidelity": 0.8, "hardware.swap_error": 0.005, "hardware.readout_error": 0.002},
    {"load.min_fidelity": 0.8, "hardware.link_success": 0.3},
    {"load.min_fidelity": 0.8, "hardware.relay_memories": 6},
    {"channel.loss": 0.01},
    {"hardware.link_model": "single_click(alpha=0.05)"},
    {"load.min_fidelity": 0.999},
    {"load.min_fidelity": 0.8, "hardware.coherence_ms": 300},
]


def main() -> None:
    for case in CASES:
        scenario = swapchain.load(LINE12, BUSY | case)
        ask, began = scenario.demand[0].ask, process_time()
        offer = Planner(Network(scenario)).offer(ask.src, ask.dst, need_of(ask))
        print(f"{case}, planned in {process_time() - began:.2f} CPU s")
        if not offer.purifies():
            print(f"  {offer.note}")
            continue
        route = offer.circuits[0]
        rate, fidelity = route.estimate()
        with TemporaryDirectory() as folder:
            summary = swapchain.simulate(scenario, out=Path(folder) / "run").summary
        assert summary.held
        rounds = sorted({(high - low, rounds) for low, high, rounds in route.timing.stages})
        print(
            f"  (links, rounds) {rounds}: expected {rate * 1e6:.0f} pairs/s at {fidelity:.3f}, and got "
            f"{summary.pairs_per_sim_s:.0f} at {summary.by_hops['12'].fidelity:.3f}; "
            f"{summary.secret_bits_per_sim_s:.0f} secret bits/s"
        )


if __name__ == "__main__":
    main()
