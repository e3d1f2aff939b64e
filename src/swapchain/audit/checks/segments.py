"""Splits circuits into segments, which the other checks then take as they take chains.

A segment is all the halves that link pairs and successful swaps ever tied together. One that reaches both ends is a
pair, and the ends' PAIR records give it the identity that the ledger knows.
"""

import numpy as np

from swapchain.audit.checks.entanglement import Chains
from swapchain.audit.checks.luck import check_luck
from swapchain.audit.checks.purification import PurifiedSegments
from swapchain.audit.context import RunContext
from swapchain.audit.findings import Findings, ms
from swapchain.audit.rows import IDENTITY, Rows, find, firsts, pick
from swapchain.audit.traces import TraceState
from swapchain.formats import records as r


def segment_numbers(across: Rows, partner: Rows) -> Rows:
    """For each half, the place of the first half of its segment. A half with no such neighbour has -1."""
    own = numbers = np.arange(len(across))
    across, partner = np.where(across < 0, own, across), np.where(partner < 0, own, partner)
    while True:
        least = np.minimum(numbers, np.minimum(numbers.take(across), numbers.take(partner)))
        least = least.take(least)
        if np.array_equal(least, numbers):
            return numbers
        numbers = least


def split(
    context: RunContext, halves: Rows, acts: Rows, trace_states: list[TraceState], findings: Findings
) -> tuple[Chains, Rows]:
    """The segments of some whole circuits, and their LEASE, COMMIT and OPEN acts, which now name their segments.

    A half's `chain` becomes its pair's identity. It stays the circuit if no end gave the segment one.
    """
    circuits = Chains(context, halves, findings)
    circuits.check_tries()
    circuits.check_routes()
    check_luck(circuits, findings)
    numbers = segment_numbers(circuits.across, circuits.partner)
    held = _halves_at_ends(circuits, acts)
    acts, held = pick(acts, held >= 0), pick(held, held >= 0)
    names = acts["kind"] == r.PAIR
    halves = circuits.halves.copy()
    halves["chain"] = _identities(circuits, numbers, pick(acts, names), held[names], findings)
    whole = np.array([not trace_state.gaps for trace_state in trace_states]).take(acts["node"])
    findings.flag(
        "use",
        (acts["kind"] == r.COMMIT) & whole & ~np.isin(held, held[names]),
        acts["time"],
        lambda i: f"{circuits.describe(held[i])} had a commit at {ms(acts['time'][i])}, but was never named",
    )
    acts["id"], acts["peer"], acts["attempt"] = (
        numbers.take(held),
        halves["peer"][held],
        halves["attempt"][held],
    )
    acts["flags"][acts["kind"] == r.LEASE] &= ~np.uint8(r.IN_CIRCUIT)
    if (halves["ended_by"] == r.PURIFY).any():
        return PurifiedSegments(circuits, halves, findings, numbers), pick(acts, ~names)
    return Chains(context, halves, findings, numbers), pick(acts, ~names)


def _halves_at_ends(circuits: Chains, acts: Rows) -> Rows:
    """The half that each act is about, or -1. An end has one link in a circuit, so its try says which."""
    at = np.flatnonzero(circuits.context.endpoint.take(circuits.node))
    keys = _key(circuits.rank.take(at), circuits.node.take(at), circuits.halves["attempt"].take(at))
    order = np.argsort(keys, kind="stable")
    tries = np.where(acts["kind"] == r.OPEN, acts["attempt"], acts["c"])
    found = find(keys.take(order), _key(circuits.ranks.find(acts["id"].copy()), acts["node"], tries))
    return np.append(at.take(order), -1).take(found)


def _key(rank: Rows, nodes: Rows, tries: Rows) -> Rows:
    keys: Rows = (rank << 16 | nodes) << 16 | tries
    return keys


def _identities(circuits: Chains, numbers: Rows, names: Rows, held: Rows, findings: Findings) -> Rows:
    """An end's half has the identity that its end gave it, and any other half has its segment's."""
    order = np.lexsort((names["time"], numbers.take(held)))
    names, held = names.take(order), held.take(order)
    pairs, first = names["value"], firsts(numbers.take(held))
    earliest = np.flatnonzero(first).take(np.cumsum(first) - 1)
    sequencers = circuits.context.maker(circuits.halves["chain"].take(held))

    def named(i: int) -> str:
        return f"{circuits.describe(held[i])} was named pair {pairs[i]} at {ms(names['time'][i])}"

    findings.flag(
        "memory",
        pairs != pairs.take(earliest),
        names["time"],
        lambda i: f"{named(i)}, but that pair had the identity {pairs[earliest[i]]}",
    )
    findings.flag(
        "memory",
        circuits.context.maker(pairs) != sequencers,
        names["time"],
        lambda i: f"{named(i)}, but that identity is not {circuits.context.name(sequencers[i])}'s to give",
    )
    of_segments = np.zeros(len(numbers), np.int64)
    of_segments[numbers.take(held[first])] = pairs[first]
    identities = np.where(of_segments.take(numbers) > 0, of_segments.take(numbers), circuits.halves["chain"])
    identities[held] = pairs
    return identities


def pair_identities(context: RunContext, acts: Rows) -> Rows:
    """The PAIR acts that make an identity, with that as their `id`, so that all its uses meet in one bucket."""
    made = pick(acts, (acts["kind"] == r.PAIR) & (context.maker(acts["value"]) == acts["node"]))
    made["id"], made["value"] = made["value"].copy(), made["id"].copy()
    made["kind"] = IDENTITY
    return made


def check_pair_identities(context: RunContext, made: Rows, loaded_for: Rows, findings: Findings) -> None:
    """No pair has the identity of another, or one that some half was `loaded_for`."""
    made = made.take(np.lexsort((made["time"], made["id"])))
    findings.flag(
        "memory",
        ~firsts(made["id"]) | np.isin(made["id"], loaded_for),
        made["time"],
        lambda i: (
            f"{context.name(made['node'][i])} gave a half of circuit {made['value'][i]} the identity "
            f"{made['id'][i]} at {ms(made['time'][i])}, but that identity is used twice"
        ),
    )
