"""Judges a range of seeds on many cores."""

import faulthandler
import sys
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures.process import BrokenProcessPool
from dataclasses import dataclass, field
from functools import partial
from typing import Final

from swapchain.explore.case import Case
from swapchain.explore.random_cases import draw_case
from swapchain.explore.trial import CaseResult, Failure, judge
from swapchain.scenario.load import with_overrides
from swapchain.worker_pool import WorkerPool

_STUCK_S: Final = 900


@dataclass
class SearchResult:
    cases: int = 0
    requests: int = 0  # delivered
    reached: Counter[str] = field(default_factory=Counter)  # cases that took each rare path
    failures: dict[int, Failure] = field(default_factory=dict)  # by seed
    broken_off: str = ""  # why the later seeds have no verdict


def case_for_seed(seed: int, overrides: Sequence[str] = ()) -> Case:
    case = draw_case(seed)
    return case._replace(scenario=with_overrides(case.scenario, overrides)) if overrides else case


def search(
    seeds: range, workers: int, overrides: Sequence[str] = (), keep_going: bool = False,
    progress: Callable[[SearchResult], None] | None = None,
) -> SearchResult:  # fmt: skip
    """Stops at the failure with the lowest seed, unless told to keep going."""
    found = SearchResult()
    pool = WorkerPool(workers, "spawn")
    try:
        verdicts = pool.map(partial(_judge_seed, overrides), seeds, chunksize=min(len(seeds) // 500 + 1, 20))
        for seed, verdict in zip(seeds, verdicts, strict=True):
            found.cases += 1
            found.requests += verdict.requests
            found.reached.update(verdict.reached)
            if verdict.failures:
                found.failures[seed] = verdict.failures[0]
            if progress:
                progress(found)
            if found.failures and not keep_going:
                break
    except BrokenProcessPool:
        found.broken_off = f"a worker died or hung, at seed {seeds[found.cases]} or soon after"
    finally:
        pool.shutdown(cancel_futures=True)
    return found


def _judge_seed(overrides: Sequence[str], seed: int) -> CaseResult:
    # Only this can end a loop in compiled code that never lets simulated time pass.
    faulthandler.dump_traceback_later(_STUCK_S, exit=True, file=sys.stderr)
    try:
        return judge(case_for_seed(seed, overrides))
    finally:
        faulthandler.cancel_dump_traceback_later()
