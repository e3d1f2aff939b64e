"""What checkpoints cost: runs with them and without, in turn.

python benchmarks/checkpoints.py ROUNDS run continental --set duration_ms=20000 [--checkpoint-s S]
"""

import json
import subprocess
import sys
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory
from time import sleep

from swapchain.checkpoints.folder import Checkpoints
from swapchain.formats.folder import RunFolder


def measure(arguments: list[str]) -> dict[str, float]:
    with TemporaryDirectory() as scratch:
        out, kept = Path(scratch) / "run", {0}
        command = [str(Path(sys.executable).with_name("swapchain")), *arguments, "--out", str(out)]
        run = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while run.poll() is None:
            kept.add(Checkpoints(RunFolder(out)).kept())
            sleep(0.1)
        assert run.returncode == 0, command
        summary = json.loads((out / "summary.json").read_text())
    figures = {key: summary[key] for key in ("delivered_per_wall_s", "cpu_s", "peak_memory_mb")}
    return figures | {"checkpoints": len(kept) - 1}


def main(rounds: int, arguments: list[str]) -> None:
    runs: dict[str, list[dict[str, float]]] = {"without": [], "with": []}
    for _ in range(rounds):
        for name, done in runs.items():
            done.append(measure(arguments + ["--checkpoint-s", "0"] * (name == "without")))
            print(name, *(f"{key} {value:,.1f}" for key, value in done[-1].items()), sep="; ", flush=True)
    without, with_them = (median(run["delivered_per_wall_s"] for run in done) for done in runs.values())
    print(f"Checkpoints cost {1 - with_them / without:.1%} of the wall rate.")


if __name__ == "__main__":
    main(int(sys.argv[1]), sys.argv[2:])
