"""The secret bits that BBM92 could distil from the delivered pairs, in the limit of long keys."""

from math import fsum, log2
from typing import Final

import numpy as np

from swapchain.audit.checks.ledger_set import ledger_keys
from swapchain.audit.rows import Rows
from swapchain.formats.entries import ID_NODES

_UNIT: Final = 2**32  # error rates are summed in whole parts of this, so the order of the sums has no effect

Errors = dict[
    int, tuple[int, int, int]
]  # by ledger: a count of pairs, and the sums of their error rates in X and Z


def errors_of(pairs: Rows) -> Errors:
    """Pairs of unknown fidelity are left out."""
    known = ~np.isnan(pairs["fidelity"])
    ends, werner = pairs["ends"][known], (1 - pairs["fidelity"][known]) * (2 / 3)
    keys, places, counts = np.unique(
        ledger_keys(ends[:, 0], ends[:, 1]), return_inverse=True, return_counts=True
    )
    sums = np.zeros((2, len(keys)), np.int64)
    for total, bias in zip(sums, ("bias_x", "bias_z"), strict=True):
        np.add.at(total, places, np.rint((werner + pairs[bias][known]) * _UNIT).astype(np.int64))
    return dict(zip(keys.tolist(), zip(counts.tolist(), *sums.tolist(), strict=True), strict=True))


def add_errors(totals: Errors, more: Errors) -> None:
    for ledger, (count, x, z) in more.items():
        before = totals.get(ledger, (0, 0, 0))
        totals[ledger] = before[0] + count, before[1] + x, before[2] + z


def secret_bits(totals: Errors, readout: Rows) -> float:
    """Each two sites make one key of all their pairs, and get 1 - h(error in X) - h(error in Z) bits a pair.

    `readout` is what each node's measurement keeps of an eigenvalue.
    """
    bits = []
    for ledger, (count, *sums) in totals.items():
        read = float(readout[ledger // ID_NODES] * readout[ledger % ID_NODES])
        lost = sum(_entropy((1 - read) / 2 + read * errors / count / _UNIT) for errors in sums)
        bits.append(count * max(1 - lost, 0))
    return fsum(bits)


def _entropy(chance: float) -> float:
    return -sum(p * log2(p) for p in (chance, 1 - chance) if p > 0)
