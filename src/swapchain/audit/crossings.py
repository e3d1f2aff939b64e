"""Which links each pair crossed, for the report on what a fault has cost.

A pair has one `CROSSING` row, which names its `route`. A route has a row for each side of each of its links, with a
`chain` of 0. Its name is a hash of those, so that all rounds and machines arrive at the same.
"""

import numpy as np

from swapchain.audit.rows import CROSSING, Rows, find, firsts, pick


def crossings(halves: Rows, pairs: Rows) -> tuple[Rows, Rows]:
    """The rows of these pairs, which are in order, and those of their routes."""
    owners = find(pairs, halves["chain"].copy())
    sides = owners << 32 | halves["node"].astype(np.int64) << 16 | halves["peer"]
    sides = np.sort(pick(sides, (owners >= 0) & (halves["flags"] & 1 > 0)))
    owners, sides = np.divmod(pick(sides, firsts(sides)), 1 << 32)
    starts = np.flatnonzero(firsts(owners))
    of_pairs = np.zeros(len(starts), CROSSING)
    of_pairs["chain"] = pairs.take(owners.take(starts))
    of_pairs["route"] = np.add.reduceat(_mixed(sides), starts)

    examples = np.zeros(len(starts), bool)
    examples[np.unique(of_pairs["route"], return_index=True)[1]] = True
    lengths = np.diff(starts, append=len(sides))
    sides = pick(sides, examples.repeat(lengths))
    of_routes = np.zeros(len(sides), CROSSING)
    of_routes["node"], of_routes["peer"] = np.divmod(sides, 1 << 16)
    of_routes["route"] = of_pairs["route"][examples].repeat(lengths[examples])
    return of_pairs, of_routes


def once_each(of_routes: Rows) -> Rows:
    keys = _mixed(of_routes["route"]) + (of_routes["node"].astype(np.int64) << 16 | of_routes["peer"])
    return of_routes.take(np.unique(keys, return_index=True)[1])


def _mixed(numbers: Rows) -> Rows:
    """SplitMix64."""
    mixed = numbers.astype(np.uint64) + np.uint64(0x9E3779B97F4A7C15)
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1)):
        mixed = (mixed ^ mixed >> np.uint64(shift)) * np.uint64(factor)
    return mixed.view(np.int64)
