"""Shows a circuit the halves that were claimed for it as if it had loaded them, so that its checks cover those."""

from typing import Final

import numpy as np

from swapchain.audit.rows import Rows
from swapchain.formats import records as r

CLAIMED: Final = 64  # a flag of such a LOAD


def with_claimed_loads(records: Rows) -> Rows:
    """One node's records, with a LOAD for the circuit after each CLAIM. That has the real load's times."""
    is_claim = records["kind"] == r.CLAIM
    if not is_claim.any():
        return records
    at = np.flatnonzero(is_claim | (records["kind"] == r.LOAD))
    at = at.take(np.argsort(records["a"].take(at), kind="stable"))
    claimed = is_claim.take(at)
    latest = at.take(np.maximum.accumulate(np.where(claimed, 0, np.arange(len(at)))))
    claimed &= ~is_claim.take(latest) & (records["a"].take(latest) == records["a"].take(at))
    claims, loads = at[claimed], records.take(latest[claimed])
    loads["id"], loads["c"] = records["value"].take(claims), records["c"].take(claims)
    loads["flags"] |= CLAIMED
    return np.insert(records, claims + 1, loads)
