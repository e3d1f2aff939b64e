"""The command that repeats a run, and what it cannot repeat."""

import shlex
from typing import Any

import polars as pl
from msgspec.structs import replace

from swapchain.formats.records import OUTSIDE
from swapchain.report.results import RunResults
from swapchain.report.tallies import collected
from swapchain.scenario.settings import as_word
from swapchain.scenario.write import to_source


def outside_requests(run: RunResults) -> pl.LazyFrame:
    """A request whose submission is in no trace may be anybody's."""
    return run.rows("requests").filter(pl.col("submitted").is_not_null(), client=OUTSIDE)


def how_to_repeat(run: RunResults) -> dict[str, Any]:
    summary, live, words = (
        run.summary,
        run.evidence.commands,
        ["swapchain", run.summary.engine, run.given],
    )
    if live.faults:
        faults = (*run.scenario.faults, *(fault for _, fault in sorted(live.faults.items())))
        words += ["--set", f"fault={as_word(to_source(replace(run.scenario, faults=faults)).keys['fault'])}"]
    left_out = {
        "its heals": live.heals(),
        "its real crashes and stops": summary.real_faults,
        "its outside clients' requests": collected(outside_requests(run).select(pl.len())).item(),
        "the time at which it was stopped": summary.interrupted
        or run.window_ms[1] < run.scenario.duration_ms,
    }
    return {
        "repeat": shlex.join(words),
        "not_repeated": [what for what, happened in left_out.items() if happened],
    }
