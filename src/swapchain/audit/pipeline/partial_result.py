"""What a bucket adds to the audit's result. Partial results merge in any order, and encode with msgspec."""

from collections import Counter
from typing import Final

import numpy as np
from msgspec import Struct, field

from swapchain.audit.findings import Findings
from swapchain.audit.rows import NONE, OUTCOMES, REFUSED, Rows, pick
from swapchain.formats import entries as e

# One for each accepted request that was submitted in the measurement window. Exact percentiles need them all.
WAIT: Final = np.dtype([("ms", "<f4"), ("hops", "<u2"), ("measure", "?"), ("expired", "?")])


class PartialResult(Struct):
    findings: Findings = field(default_factory=Findings)
    # Keyed by a name in `Summary`, or by "what/which", such as "reason/too_far" or "delivered/keep/3".
    sums: dict[str, float] = {}
    clients: dict[int, int] = {}  # each closed-loop client's deliveries in the measurement window
    turned_away: set[int] = set()  # closed-loop clients that were refused for good
    waits: list[bytes] = []
    stranded: list[tuple[int, int, int]] = []
    requests: list[bytes] = []  # `REQUEST` and `PAIR` rows, if they were asked for
    pairs: list[bytes] = []

    def add(self, name: str, amount: float) -> None:
        self.sums[name] = self.sums.get(name, 0) + amount

    def merge(self, other: "PartialResult") -> None:
        self.findings.merge(other.findings)
        for name, amount in other.sums.items():
            self.add(name, amount)
        for client, count in other.clients.items():
            self.clients[client] = self.clients.get(client, 0) + count
        self.turned_away |= other.turned_away
        self.waits += other.waits
        self.stranded += other.stranded
        self.requests += other.requests
        self.pairs += other.pairs

    def count_requests(self, requests: Rows, window: tuple[int, int]) -> None:
        outcome, reason, client = requests["outcome"], requests["reason"], requests["client"]
        accepted = requests["accepted"] != NONE
        self.add("submitted", len(requests))
        self.add("accepted", int(accepted.sum()))
        for number, count in Counter(outcome.tolist()).items():
            self.add("unsettled" if number == e.OPEN else OUTCOMES[number], count)
        for number, count in Counter(reason[(outcome == REFUSED) | (outcome == e.FAILED)].tolist()).items():
            self.add(f"reason/{e.REASONS[number]}", count)
        self.turned_away.update(client[(outcome == REFUSED) & np.isin(reason, e.PERMANENT)].tolist())

        served = pick(requests, (outcome == e.DELIVERED) & _within(requests["ended"], window))
        self.clients = dict(Counter(served["client"][served["client"] >= 0].tolist()))
        self._add_by_route("delivered", served["measure"], served["hops"], np.ones(len(served)))
        counted = accepted & (requests["wait"] != NONE) & _within(requests["submitted"], window)
        waited = pick(requests, counted)
        waits = np.zeros(len(waited), WAIT)
        waits["ms"], waits["hops"] = waited["wait"] / 1000, _usual_hops(requests)[counted]
        waits["measure"], waits["expired"] = waited["measure"], waited["outcome"] == e.EXPIRED
        self.waits.append(waits.tobytes())

    def count_pairs(self, pairs: Rows, window: tuple[int, int]) -> None:
        delivered = pairs["position"] != NONE
        self.add("pairs_delivered", int(delivered.sum()))
        self.add("pairs_confirmed", int((delivered & (pairs["grade"] == e.CONFIRMED)).sum()))
        self.add("pairs_leased", int((delivered & (pairs["grade"] == e.LEASED)).sum()))
        self.add("pairs_one_sided", int(pairs["one_sided"].sum()))
        inside = pick(pairs, delivered & _within(pairs["delivered"], window))
        measured = inside["grade"] == e.MEASURED
        self._add_by_route("pairs", measured, inside["hops"], np.ones(len(inside)))
        self._add_by_route("known", measured, inside["hops"], ~np.isnan(inside["fidelity"]))
        self._add_by_route("fidelity", measured, inside["hops"], np.nan_to_num(inside["fidelity"]))

    def _add_by_route(self, what: str, measure: Rows, hops: Rows, amounts: Rows) -> None:
        totals = np.bincount(2 * hops.astype(np.int64) + measure, amounts)
        for key in np.flatnonzero(totals):
            self.add(f"{what}/{'measure' if key % 2 else 'keep'}/{key // 2}", float(totals[key]))


def _usual_hops(requests: Rows) -> Rows:
    """A request that got no pair counts under the shortest route that served its two sites.

    Without it, a route's waits would be those of its lucky requests alone.
    """
    hops, ends = requests["hops"], (requests["src"], requests["dst"])
    sites, places = np.unique(
        np.minimum(*ends).astype(np.int64) << 16 | np.maximum(*ends), return_inverse=True
    )
    shortest = np.full(len(sites), 1 << 16)
    np.minimum.at(shortest, places[hops > 0], hops[hops > 0])
    return np.where(hops > 0, hops, shortest[places] % (1 << 16))


def _within(times: Rows, window: tuple[int, int]) -> Rows:
    return (window[0] <= times) & (times < window[1])
