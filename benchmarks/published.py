"""Sets published waiting times and fidelities beside ours. Run it from the repository's root.

python benchmarks/published.py [SEEDS]

It exits with status 1 if one of ours is more than three standard errors away.
"""

import sys
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from itertools import repeat
from multiprocessing import get_context
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

import swapchain
from swapchain.cores import usable_cores

EXAMPLES = Path(__file__).parent.parent / "examples" / "published"
PUBLISHED = {
    "four_links": {"slots": 1.388770},
    "two_links": {"slots": 5.6},
    "rare_links": {"slots": 149.7},
    "doubling": {"slots": 242},
    "doubling_cutoffs": {"slots": 472, "fidelity": 0.780},
}

Samples = dict[str, Any]  # for each quantity, one value for each pair


class Comparison(NamedTuple):
    quantity: str
    published: float
    mean: float
    error: float  # the standard error of the mean
    pairs: int

    @property
    def errors_away(self) -> float:
        return (self.mean - self.published) / self.error


def sample(name: str, overrides: dict[str, Any]) -> Samples:
    """One audited run. Its one client asks for a pair at a time, so a request's wait is a pair's."""
    run = swapchain.simulate(EXAMPLES / f"{name}.toml", overrides)
    assert run.held and run.summary.delivered == run.summary.submitted, run.summary
    return {"slots": run.requests["wait_ms"].to_numpy(), "fidelity": run.pairs["fidelity"].to_numpy()}


def compare(name: str, runs: list[Samples]) -> Iterator[Comparison]:
    for quantity, published in PUBLISHED[name].items():
        values = np.concatenate([run[quantity] for run in runs])
        error = values.std(ddof=1) / len(values) ** 0.5
        yield Comparison(quantity, published, values.mean(), error, len(values))


def main(seeds: int) -> int:
    print(
        "| Scenario | Quantity | Published | Ours | Pairs | Standard errors away |\n|---|---|---|---|---|---|"
    )
    furthest = 0.0
    with ProcessPoolExecutor(usable_cores(), get_context("spawn")) as pool:
        for name in PUBLISHED:
            runs = list(pool.map(sample, repeat(name), [{"seed": seed + 1} for seed in range(seeds)]))
            for each in compare(name, runs):
                digits = 1 - int(np.floor(np.log10(each.error)))
                ours = f"{each.mean:.{digits}f} ± {each.error:.{digits}f}"
                cells = (
                    name,
                    each.quantity,
                    each.published,
                    ours,
                    f"{each.pairs:,}",
                    f"{each.errors_away:+.1f}",
                )
                print("|", " | ".join(map(str, cells)), "|", flush=True)
                furthest = max(furthest, abs(each.errors_away))
    return int(furthest > 3)


if __name__ == "__main__":
    sys.exit(main(int(sys.argv[1]) if len(sys.argv) > 1 else 8))
