"""One run of a sweep: what a worker does, on whichever machine it is."""

from contextlib import nullcontext
from functools import partial
from math import inf
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, Final

import msgspec
import numpy as np

from swapchain.audit.check import audit_tables
from swapchain.audit.rows import Rows
from swapchain.errors import RunFailed
from swapchain.formats.entries import DELIVERED
from swapchain.formats.scenario_model import Scenario
from swapchain.fresh_process import in_a_fresh_process, needs_a_fresh_process
from swapchain.plugins.file_guard import noting_reads
from swapchain.plugins.seals import THIS_BUILD
from swapchain.scenario.notes import note
from swapchain.sealing import tried
from swapchain.sim.simulation import simulate
from swapchain.sweep.grid import Point
from swapchain.sweep.repeaterless import beside_the_bound
from swapchain.sweep.result_log import READ_FILES

Figures = dict[str, Any]

# What describes the machine rather than the network, and what is no single number.
_LEFT_OUT: Final = (
    *("scenario", "engine", "processes", "speed", "cpu_s", "peak_memory_mb", "rates_trusted", "interrupted"),
    *(
        "refusal_notes",
        "window_ms",
        "findings",
        "unchecked",
        "audited_live_until_ms",
        "earlier_policy_errors",
    ),
    *("compiled", "real_faults", "node_crashes", "node_errors", "policy_errors", "first_policy_error"),
)


def run_point(point: Point, scratch: Path | None = None, cores: int = 1) -> Figures:
    """Simulates and audits it. Returns its summary's figures, with dots in the keys of nested ones."""
    scenario = point.resolve()
    for seal in point.seals:  # sealing it again here might read other tables than its digest stands for
        if seal.made_by != THIS_BUILD:
            raise RunFailed(f"{seal.function} was sealed with {seal.made_by}, and a worker has {THIS_BUILD}")
    if needs_a_fresh_process(point.seals):
        return in_a_fresh_process(partial(run_point, point, scratch, cores))
    if point.seals:
        scenario = tried(scenario)  # so that what a library reads on its first use does not count
        cores = 1  # and only this process's reads are noted
    with (
        TemporaryDirectory(prefix="swapchain-sweep-", dir=scratch) as path,
        noting_reads() if point.seals else nullcontext() as reads,
    ):
        tables = audit_tables(simulate(scenario, Path(path), durable=False, cores=cores), workers=cores)
    summary, pairs = tables.summary, tables.pairs
    if summary.interrupted:
        raise KeyboardInterrupt
    summary.raise_policy_errors()
    if reads:
        note("your code reads files in its calls, so no later sweep reuses these runs. Read them at its top")
    start, stop = (1000 * ms for ms in summary.window_ms or (0, 0))
    fidelities = pairs["fidelity"][(start <= pairs["delivered"]) & (pairs["delivered"] < stop)]
    kept = {k: v for k, v in msgspec.to_builtins(summary).items() if k not in _LEFT_OUT and "wall" not in k}
    return {
        "held": summary.exit_status == 0,
        "served_share": _served_share(scenario, tables.requests, summary.unsubmitted, start, stop),
        "fidelity": round(float(np.mean(fidelities)), 6) if len(fidelities) else None,
        **_flat(kept),
        **beside_the_bound(scenario, summary.secret_bits_per_sim_s),
        **({READ_FILES: True} if reads else {}),
    }


def _served_share(
    scenario: Scenario, requests: Rows, unsubmitted: int, start: float, stop: float
) -> float | None:
    """Of those who asked in the window, the share that got anything. An open-loop request is a client of its own.

    A share of requests would not do: a client that is refused for good asks once, and a served one all the time.
    """
    demand = scenario.demand
    asking = [1000 * row.start_ms < stop and 1000 * (row.stop_ms or inf) > start for row in demand]
    clients = np.flatnonzero(np.repeat(asking, [row.clients for row in demand])) if demand else np.empty(0)
    delivered, ended, submitted = requests["outcome"] == DELIVERED, requests["ended"], requests["submitted"]
    served = np.isin(clients, requests["client"][delivered & (start <= ended) & (ended < stop)])
    singles = delivered[(requests["client"] < 0) & (start <= submitted) & (submitted < stop)]
    everyone = np.concatenate([served, singles, np.zeros(unsubmitted, bool)])
    return round(float(everyone.mean()), 6) if len(everyone) else None


def _flat(figures: Figures, prefix: str = "") -> Figures:
    flat: Figures = {}
    for key, value in figures.items():
        flat |= _flat(value, f"{prefix}{key}.") if isinstance(value, dict) else {prefix + key: value}
    return flat
