"""Checks the pairs that links made for themselves.

The rule: one fixed side claims such a pair, for one try of one circuit. That is a relay before a site, and otherwise
the node with the lower number. The other side gives its half to that very try, and only once it can have heard of that.
"""

import numpy as np

from swapchain.audit.checks.entanglement import Chains
from swapchain.audit.checks.luck import check_luck
from swapchain.audit.context import RunContext
from swapchain.audit.findings import Findings, Heading, ms
from swapchain.audit.rows import ACT, NEVER, Rows, blank, join, pick
from swapchain.audit.traces import TraceState
from swapchain.formats.entries import ID_NODES


def check_claims(
    context: RunContext, halves: Rows, claims: Rows, trace_states: list[TraceState], findings: Findings
) -> None:
    """These are all the halves and CLAIM acts of some batches."""
    batches = Chains(context, halves, findings)
    batches.check_tries()
    batches.check_ticks()
    batches.check_schedule()
    check_luck(batches, findings)
    held = batches.locate(
        batches.ranks.find(claims["id"].copy()), claims["node"], claims["peer"], claims["attempt"]
    )
    claims, held = pick(claims, held >= 0), pick(held, held >= 0)
    of_half = np.full(len(batches.halves) + 1, -1)
    of_half[held] = np.arange(len(held))
    across = batches.across.take(held)
    theirs = join([claims, blank(ACT, time=NEVER)]).take(of_half.take(across))
    clear = ~batches.has_trace_gap(trace_states, claims).take(batches.rank.take(held))
    standing = (2 * ~context.carries + context.endpoint) * ID_NODES + np.arange(len(context.names))
    leads = standing.take(claims["node"]) < standing.take(claims["peer"])
    delay, when = context.delay_in.take(batches.side.take(held)), claims["time"]

    def flag(heading: Heading, wrong: Rows, but: str) -> None:
        findings.flag(
            heading,
            wrong,
            when,
            lambda i: (
                f"{batches.describe(held[i])} became try {claims['c'][i]} of circuit {claims['value'][i]} "
                f"at {ms(when[i])}, but {but}"
            ),
        )

    both = theirs["time"] < NEVER
    differ = (theirs["value"] != claims["value"]) | (theirs["c"] != claims["c"])
    heralded = batches.heralded.take(held)
    flag("physics", clear & (across < 0), "that try made no link pair")
    flag("physics", leads & (across >= 0) & (when < heralded), "its herald could not have arrived")
    flag("memory", clear & ~leads & (across >= 0) & ~both, "the other side never claimed that pair")
    flag("memory", ~leads & both & differ, "the other side claimed that pair for another")
    flag("physics", ~leads & both & (when < theirs["time"] + delay), "the claim could not have arrived")
