"""Sets published waiting times and fidelities beside ours. Run it from the repository's root.

python benchmarks/published.py [SEEDS]

It exits with status 1 if one of ours is more than three standard errors away.
"""

import sys
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from itertools import product, repeat
from math import prod
from multiprocessing import get_context
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from scipy.sparse import dok_array, identity
from scipy.sparse.linalg import spsolve

import swapchain
from swapchain.cores import usable_cores
from swapchain.formats.scenario_model import Demand, Link, Node, Scenario
from swapchain.scenario.settings import load

EXAMPLES = Path(__file__).parent.parent / "examples" / "published"
PUBLISHED = {
    "four_links": {"slots": 1.388770},
    "two_links": {"slots": 5.6},
    "rare_links": {"slots": 149.7},
    "doubling": {"slots": 242},
    "doubling_cutoffs": {"slots": 472, "fidelity": 0.780},
}
# Swap-asap with swaps that fail: the links, their success, the swaps' success and the cut-off in slots.
CHAINS = {
    f"{links} links, p = {p}, q = {q}, m = {m}": (links, p, q, m)
    for links in range(2, 7)
    for p, q, m in ((1, 0.5, 2), (0.7, 0.7, 2), (0.4, 0.8, 4))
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


Segment = tuple[int, int, int]  # its two nodes, and its age
State = tuple[Segment, ...]


def mean_wait(links: int, link_success: float, swap_success: float, cutoff: int) -> float:
    """The exact wait of swap-asap in slots, from an empty chain, by the Markov chain of Iñesta et al.'s model.

    A state is the segments at the start of a slot. One may be used at the age `cutoff`. This uses nothing of swapchain.
    """
    numbers: dict[State, int] = {(): 0}
    states: list[State] = [()]
    steps: dict[tuple[int, int], float] = defaultdict(float)
    for state in states:  # which grows meanwhile
        for linked, chance in _tries(state, links, link_success):
            for joined, further in _swaps(linked, swap_success):
                if any(right - left == links for left, right, _ in joined):
                    continue
                after = tuple((left, right, age + 1) for left, right, age in joined if age < cutoff)
                if after not in numbers:
                    numbers[after] = len(states)
                    states.append(after)
                steps[numbers[state], numbers[after]] += chance * further
    matrix = dok_array((len(states), len(states)))
    for place, chance in steps.items():
        matrix[place] = chance
    return float(spsolve((identity(len(states)) - matrix).tocsc(), np.ones(len(states)))[0])


def _tries(state: State, links: int, success: float) -> Iterator[tuple[State, float]]:
    """A link tries if both its memories are free, even within a segment that has been swapped past it."""
    busy = {left for left, _, _ in state} | {right - 1 for _, right, _ in state}
    free = [link for link in range(links) if link not in busy]
    for works in product((False, True), repeat=len(free)):
        new = [(link, link + 1, 0) for link, worked in zip(free, works, strict=True) if worked]
        yield tuple(sorted([*state, *new])), success ** len(new) * (1 - success) ** (len(free) - len(new))


def _swaps(state: State, success: float) -> Iterator[tuple[State, float]]:
    """All relays swap at once, so one failure loses a whole run of segments that meet."""
    runs: dict[int, list[Segment]] = {}  # by their right ends
    for segment in state:
        runs[segment[1]] = [*runs.pop(segment[0], []), segment]
    outcomes: list[list[tuple[Segment | None, float]]] = []
    for run in runs.values():
        chance = success ** (len(run) - 1)
        joined = run[0][0], run[-1][1], max(age for _, _, age in run)
        outcomes.append([(joined, chance), (None, 1 - chance)] if chance < 1 else [(joined, 1.0)])
    for choice in product(*outcomes):
        yield tuple(sorted(s for s, _ in choice if s is not None)), prod(chance for _, chance in choice)


def chain(links: int, link_success: float, swap_success: float, cutoff: int) -> Scenario:
    """The example `four_links`, at another length and with other hardware."""
    four = load(EXAMPLES / "four_links.toml", {"protocol.cutoff_ms": cutoff})
    sites = (0, links)
    return replace(
        four,
        nodes=tuple(Node(f"n{i}", i in sites, 1 if i in sites else 2) for i in range(links + 1)),
        links=tuple(Link(i, i + 1, 0, 0, link_success, 0.99) for i in range(links)),
        hardware=replace(four.hardware, link_success=link_success, swap_success=swap_success),
        demand=(Demand(replace(four.demand[0].ask, dst=links), 1),),
    )


def sample(name: str, overrides: dict[str, Any]) -> Samples:
    """One audited run. Its one client asks for a pair at a time, so a request's wait is a pair's."""
    run = swapchain.simulate(chain(*CHAINS[name]) if name in CHAINS else EXAMPLES / f"{name}.toml", overrides)
    assert run.held and run.summary.delivered == run.summary.submitted, run.summary
    return {"slots": run.requests["wait_ms"].to_numpy(), "fidelity": run.pairs["fidelity"].to_numpy()}


def compare(name: str, runs: list[Samples]) -> Iterator[Comparison]:
    expected = {"slots": round(mean_wait(*CHAINS[name]), 6)} if name in CHAINS else PUBLISHED[name]
    for quantity, published in expected.items():
        values = np.concatenate([run[quantity] for run in runs])
        error = values.std(ddof=1) / len(values) ** 0.5
        yield Comparison(quantity, published, values.mean(), error, len(values))


def main(seeds: int) -> int:
    print(
        "| Scenario | Quantity | Published | Ours | Pairs | Standard errors away |\n|---|---|---|---|---|---|"
    )
    furthest = 0.0
    with ProcessPoolExecutor(usable_cores(), get_context("spawn")) as pool:
        for name in (*PUBLISHED, *CHAINS):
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
