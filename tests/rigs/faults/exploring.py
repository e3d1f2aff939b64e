"""Runs the explorer, and demands that it finds a planted bug."""

import subprocess
import sys

from rigs.planted import plant

from swapchain.explore.random_cases import SLOW_DEVICES

_SEARCH = """
import sys
from swapchain.explore.random_cases import draw_case
from swapchain.explore.trial import judge
cases = [(seed, 3) for seed in {seeds}]
for seed, cpu_s in cases:
    failures = judge(draw_case(seed), cpu_s).failures
    if any(failure.kind in sys.argv[2:] and sys.argv[1] in failure.message for failure in failures):
        sys.exit(0)
    if cpu_s < 60 and any(failure.kind == "endless" for failure in failures):  # or the machine is slow
        cases.append((seed, 60))
sys.exit(1)
"""


def swapchain(*arguments, **options):
    command = [sys.executable, "-c", "from swapchain.cli.main import main; main()", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, **options)


def assert_found(planted, folder, text, kinds, seeds=range(400)):
    """Only the cases of `SLOW_DEVICES` have emitters, or swaps and tries that take time."""
    seeds = SLOW_DEVICES if any("emitters" in key for key in planted.needs) else seeds
    command = [sys.executable, "-c", _SEARCH.format(seeds=seeds), text, *kinds]
    result = subprocess.run(command, env=plant(planted, folder), capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
