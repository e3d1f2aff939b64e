"""What each disk holds of each stream, from the rows that were read of it."""

from collections import defaultdict
from typing import Final

import numpy as np

from swapchain.audit.checks.ledger_state import Prefix
from swapchain.audit.context import RunContext
from swapchain.audit.findings import Findings
from swapchain.audit.rows import CUT, NEVER, Rows, firsts, stable_order
from swapchain.audit.traces import TraceState
from swapchain.formats import entries as e
from swapchain.formats import records as r

_PLACE_BITS: Final = 40
NO_ROWS: Final = np.zeros(0, np.int64)
# An entry's tag, the record that tells an application of it, and the field of the entry that the record names.
_TOLD_BY: Final = (
    (e.REQUEST_TAG, r.ACCEPT, "request"),
    (e.CANCEL_TAG, r.CANCEL, "request"),
    (e.ENDED_TAG, r.OUTCOME, "request"),
    (e.DELIVERED_TAG, r.DELIVER, "chain"),
    (e.VOID_TAG, r.VOID, "chain"),
)


def check_one_ledger_each(
    context: RunContext, node: int, chains: Rows, peers: Rows, findings: Findings
) -> None:
    """Of the delivered pairs on one site's disk. This needs no trace, so it also holds where one is lost."""
    order = np.argsort(chains)
    chains, peers = chains.take(order), peers.take(order)
    findings.flag(
        "memory",
        (chains[1:] == chains[:-1]) & (peers[1:] != peers[:-1]),
        chains[1:] // e.ID_NODES,
        lambda i: (
            f"{context.name(node)} has pair {chains[i]} as delivered both with "
            f"{context.name(peers[i : i + 2].min())} and with {context.name(peers[i : i + 2].max())}"
        ),
    )


class Copies:
    """`rows` are `COPY` rows in the order of their writes, each of which replaces all from its place on."""

    def __init__(self, rows: Rows, trace_states: list[TraceState]) -> None:
        self.rows, self.digests, self.tags = rows, rows["digest"].copy(), rows["tag"].copy()
        readings = np.array([state.reading if state.disk else -1 for state in trace_states])
        self.current = np.flatnonzero(readings.take(rows["node"]) == rows["reading"])
        keys = ((rows["node"].astype(np.int64) * e.ID_NODES + rows["peer"]) * 2 + rows["stream"]).take(
            self.current
        )
        order = stable_order(keys)
        keys, order = keys.take(order), self.current.take(order)
        starts = np.flatnonzero(new := firsts(keys))
        places = np.cumsum(new) << _PLACE_BITS | rows["place"].take(order)
        lowest = np.minimum.accumulate(places[::-1])[::-1]
        alive = (places < np.append(lowest[1:], NEVER)) & (self.tags.take(order) != CUT)
        parts = np.split(order[alive], np.append(0, np.cumsum(alive)).take(starts))[1:]
        first_places = (lowest.take(starts) & (1 << _PLACE_BITS) - 1).tolist()
        self._held: dict[int, tuple[int, Rows]] = defaultdict(
            lambda: (NEVER, NO_ROWS),
            zip(keys.take(starts).tolist(), zip(first_places, parts, strict=True), strict=True),
        )

    def of(self, node: int, peer: int, stream: int) -> tuple[int, Rows]:
        """The lowest place that was written, and the numbers of the rows that stand from there on."""
        return self._held[(node * e.ID_NODES + peer) * 2 + stream]

    def told_of(self, told: Rows) -> Rows:
        """For each row, whether one of these `TOLD` rows tells of its entry."""
        found = np.zeros(len(self.rows), bool)
        for tag, kind, field in _TOLD_BY:
            tagged = self.tags == tag
            found[tagged] = np.isin(self.rows[field][tagged], told["id"][told["kind"] == kind])
        return found

    def extended(self, prefix: Prefix, rows: Rows) -> Prefix:
        if not len(rows):
            return prefix
        weights = np.arange(2 * prefix.count + 1, 2 * (prefix.count + len(rows)), 2, dtype=np.uint64)
        digest = (prefix.digest + int(self.digests.take(rows) @ weights)) % (1 << 64)
        delivered = int(np.count_nonzero(self.tags.take(rows) == e.DELIVERED_TAG))
        return Prefix(prefix.count + len(rows), digest, prefix.delivered + delivered)
