"""The simulations that `setup.py` runs in a scratch folder, so that the compiler learns which code is hot."""

from pathlib import Path
from typing import Final

from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import simulate

_RUNS: Final = {
    "continental": ["warmup_ms=0", "duration_ms=600"],
    "amnesia": ["channel.loss=0.01"],
    "crowd300": ["warmup_ms=0", "duration_ms=1500", "protocol.scheduler=greedy"],
}

if __name__ == "__main__":
    for name, settings in _RUNS.items():
        simulate(load_scenario(name, settings), Path(f"run-{name}"), durable=False, jobs=1)
