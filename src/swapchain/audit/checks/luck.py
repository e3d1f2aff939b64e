"""A circuit records only the tries that work. This checks that it had the time and the memories for those that fail."""

from typing import Final

import numpy as np

from swapchain.audit.checks.entanglement import Chains
from swapchain.audit.findings import Findings, ms
from swapchain.audit.rows import Rows, firsts

MOST_SURPRISE: Final = 70.0  # an honest link is flagged with a chance below e to the minus this


def check_luck(circuits: Chains, findings: Findings) -> None:
    """Between a circuit's first and last load on a link, no more tries can have been made than if every memory of
    the smaller node had tried whenever it could: once a tick, and once it could know that its last try had failed.
    """
    context, links = circuits.context, circuits.context.scenario.links
    starts = np.flatnonzero(firsts(circuits.rank * len(links) + (circuits.side >> 1)))
    if not len(starts):
        return
    link, loaded = circuits.side.take(starts) >> 1, circuits.halves["loaded"].copy()
    first, last = np.minimum.reduceat(loaded, starts), np.maximum.reduceat(loaded, starts)
    # The larger node may load slots that the smaller never does.
    worked = np.minimum(*(np.add.reduceat(circuits.side & 1 == side, starts) for side in (0, 1))) - 1
    ticks = (last - first + 2 * context.clock_error) // context.least_periods.take(link) + 1
    tries, success = ticks * context.link_memories.take(link), context.link_success.take(link)
    success = context.schedule.highest_chance(
        success.astype(float), link, first - context.clock_error, last + context.clock_error
    )
    findings.flag(
        "physics",
        surprise(worked, tries, success) > MOST_SURPRISE,
        last,
        lambda i: (
            f"{circuits.describe(starts[i])} was followed by {worked[i]} more that worked by {ms(last[i])}, but "
            f"there was room for only {tries[i]} tries there, each with a chance of {success[i]:g}"
        ),
    )


def surprise(worked: Rows, tries: Rows, success: Rows) -> Rows:
    """By Chernoff's bound, at least so many tries work with a chance of at most e to the minus this."""
    expected = np.maximum(tries * success, 1e-300)
    above = np.maximum(worked, expected)
    bound: Rows = above * np.log(above / expected) - (above - expected)
    return bound
