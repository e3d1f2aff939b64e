"""The secret bits that BBM92 could distil from the delivered pairs, in the limit of long keys."""

from math import fsum, log2
from typing import Final

import numpy as np

from swapchain.audit.checks.ledger_set import ledger_keys
from swapchain.audit.rows import Rows

_UNIT: Final = 2**32  # error rates are summed in whole parts of this, so the order of the sums has no effect

Errors = dict[int, tuple[int, int]]  # by ledger: a count of pairs, and the sum of their error rates


def errors_of(pairs: Rows) -> Errors:
    """A Werner pair's error rate is 2 (1 - F) / 3, in X as in Z. Pairs of unknown fidelity are left out."""
    known = ~np.isnan(pairs["fidelity"])
    ends, rates = pairs["ends"][known], (1 - pairs["fidelity"][known]) * (2 / 3)
    keys, places, counts = np.unique(
        ledger_keys(ends[:, 0], ends[:, 1]), return_inverse=True, return_counts=True
    )
    sums = np.zeros(len(keys), np.int64)
    np.add.at(sums, places, np.rint(rates * _UNIT).astype(np.int64))
    return dict(zip(keys.tolist(), zip(counts.tolist(), sums.tolist(), strict=True), strict=True))


def add_errors(totals: Errors, more: Errors) -> None:
    for ledger, (count, errors) in more.items():
        count_before, errors_before = totals.get(ledger, (0, 0))
        totals[ledger] = count_before + count, errors_before + errors


def secret_bits(totals: Errors) -> float:
    """Each two sites make one key of all their pairs, and get 1 - h(error in X) - h(error in Z) bits a pair."""
    return fsum(count * max(1 - 2 * _entropy(errors / count / _UNIT), 0) for count, errors in totals.values())


def _entropy(chance: float) -> float:
    return -sum(p * log2(p) for p in (chance, 1 - chance) if p > 0)
