"""Checks that a node had no more tries under way than it has emitters."""

import numpy as np

from swapchain.audit.checks.luck import MOST_SURPRISE
from swapchain.audit.context import RunContext
from swapchain.audit.findings import Findings, ms
from swapchain.audit.rows import Rows, pick
from swapchain.formats import records as r


def check_emitters(context: RunContext, node: int, records: Rows, findings: Findings) -> None:
    """For a stretch of one trace. A restart ends all tries."""
    if not context.emitters[node]:
        return
    crowded = pick(records, records["kind"] == r.FAILED)
    _check_under_way(context, node, crowded["time"], crowded["a"], findings)
    for life in np.split(records, np.flatnonzero(records["kind"] == r.BOOT)):
        loads = pick(life, life["kind"] == r.LOAD)
        links = context.sides(np.full(len(loads), node), loads["b"]) >> 1
        loads, links = pick(loads, links >= 0), pick(links, links >= 0)
        _check_recorded(context, node, loads["time"], links, findings)
        if (worked := loads["flags"] & 1 > 0).any():
            _check_unrecorded(context, node, loads["time"][worked], links[worked], findings)


def _check_recorded(context: RunContext, node: int, times: Rows, links: Rows, findings: Findings) -> None:
    over = np.sort(times + context.least_periods.take(links))
    _check_under_way(
        context, node, times, 1 + np.arange(len(times)) - over.searchsorted(times, "right"), findings
    )


def _check_under_way(
    context: RunContext, node: int, times: Rows, under_way: Rows, findings: Findings
) -> None:
    findings.flag(
        "physics",
        under_way > context.emitters[node],
        times,
        lambda i: (
            f"{context.name(node)} had {under_way[i]} tries under way at {ms(times[i])}, but has emitters for "
            f"{context.emitters[node]}"
        ),
    )


def _check_unrecorded(context: RunContext, node: int, times: Rows, links: Rows, findings: Findings) -> None:
    """A circuit records only tries that work, and each of those stands for some emitter time on average.

    Imagine a bet of `stake` on each microsecond of that time, at fair odds. By Ville's inequality, it multiplies
    its capital by e to the power x with a chance of at most e to the minus x.
    """
    periods, count = context.least_periods.take(links), context.emitters[node]
    worth = periods / context.link_success.take(links).clip(min=1e-30)
    stake = 0.5 / np.median(worth)
    capital = np.cumsum(np.log1p(stake * worth)) - stake * count * (times - times[0])
    gain = capital - np.minimum.accumulate(capital) - stake * count * periods.max()
    if gain.max() > MOST_SURPRISE:
        time = int(times[np.argmax(gain > MOST_SURPRISE)])
        findings.add(
            "physics",
            time,
            f"by {ms(time)}, more of {context.name(node)}'s tries had worked than its emitters had time for",
        )
