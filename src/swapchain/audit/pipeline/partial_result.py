"""What a bucket adds to the audit's result. Partial results merge in any order, and encode with msgspec."""

from collections import Counter, defaultdict
from typing import Final

import numpy as np
from msgspec import Struct, field

from swapchain.audit.checks.ledger_set import ledger_keys
from swapchain.audit.checks.ledger_state import LedgerState
from swapchain.audit.findings import Findings, Provisional
from swapchain.audit.key_rate import Errors, add_errors, errors_of
from swapchain.audit.pipeline.waits import EXPIRED, UNSERVED, WAITS, condensed, without_repeats
from swapchain.audit.routes import RouteCounts
from swapchain.audit.rows import NONE, OUTCOMES, REASONS, REFUSED, Rows, distinct, pick
from swapchain.formats import entries as e

LOST_LEDGERS: Final = "lost_ledgers"  # in `sums`


class PartialResult(Struct):
    findings: Findings = field(default_factory=Findings)
    provisional: Provisional = field(default_factory=Provisional)
    ledgers: dict[int, LedgerState] = {}  # by key, after a round that is not the last
    # Keyed by a name in `Summary`, or by "what/which", such as "reason/too_far" or "delivered/keep/3".
    sums: dict[str, float] = {}
    clients: dict[int, int] = {}  # each closed-loop client's deliveries in the measurement window
    turned_away: set[int] = set()  # closed-loop clients that were refused for good
    waits: list[bytes] = []  # `WAITS` rows, of the accepted requests that were submitted in that window
    shortest: dict[int, int] = {}  # by ledger, the fewest hops of a request's last pair
    errors: Errors = {}  # of the pairs that were delivered in that window
    stranded: list[tuple[int, int, int]] = []  # a site, and from when until when it held a stranded half
    peak_stranded: int = 0  # sites, among the spans that have been let go
    routes: RouteCounts = field(default_factory=RouteCounts)
    requests: list[bytes] = []  # `REQUEST`, `PAIR` and `CROSSING` rows, if they were asked for
    pairs: list[bytes] = []
    crossings: list[bytes] = []

    def add(self, name: str, amount: float) -> None:
        self.sums[name] = self.sums.get(name, 0) + amount

    def merge(self, other: "PartialResult") -> None:
        self.findings.merge(other.findings)
        self.provisional.merge(other.provisional)
        self.ledgers |= other.ledgers
        for ledger, hops in other.shortest.items():
            self.shortest[ledger] = min(hops, self.shortest.get(ledger, hops))
        for name, amount in other.sums.items():
            self.add(name, amount)
        for client, count in other.clients.items():
            self.clients[client] = self.clients.get(client, 0) + count
        add_errors(self.errors, other.errors)
        self.turned_away |= other.turned_away
        self.waits += other.waits
        self.stranded += other.stranded
        self.routes.merge(other.routes)
        self.requests += other.requests
        self.pairs += other.pairs
        self.crossings += other.crossings

    def condense(self, past: int) -> None:
        """After a round. No half that was loaded before `past` is still to be checked."""
        self.waits = [without_repeats(condensed(self.waits)).tobytes()]
        self.peak_stranded = self.most_stranded()
        self.stranded = [span for span in self.stranded if span[2] > past]

    def most_stranded(self) -> int:
        """The most sites that are within one of their spans at one time."""
        held: dict[int, int] = defaultdict(int)
        peak, now = self.peak_stranded, 0
        steps = [
            (at, step, node)
            for node, *times in self.stranded
            for at, step in zip(times, (1, -1), strict=True)
        ]
        for _, step, node in sorted(steps):
            now += (held[node] + step > 0) - (held[node] > 0)
            held[node] += step
            peak = max(peak, now)
        return peak

    def count_requests(self, requests: Rows, window: tuple[int, int], end: int) -> None:
        """A request that is still open has waited until the run's `end`."""
        outcome, reason, client = requests["outcome"], requests["reason"], requests["client"]
        accepted = requests["accepted"] != NONE
        self.add("submitted", len(requests))
        self.add("accepted", int(accepted.sum()))
        for number, count in enumerate(np.bincount(outcome)[: len(OUTCOMES)].tolist()):
            self.add("unsettled" if number == e.OPEN else OUTCOMES[number], count)
        for number, count in Counter(reason[(outcome == REFUSED) | (outcome == e.FAILED)].tolist()).items():
            self.add(f"reason/{REASONS[number]}", count)
        self.turned_away.update(client[(outcome == REFUSED) & np.isin(reason, e.PERMANENT)].tolist())

        served = pick(requests, (outcome == e.DELIVERED) & _within(requests["ended"], window))
        self.clients = dict(Counter(served["client"][served["client"] >= 0].tolist()))
        self._add_by_route("delivered", served["measure"], served["hops"], np.ones(len(served)))
        keys, routed = ledger_keys(requests["src"], requests["dst"]), requests["hops"] > 0
        for route in distinct(keys[routed] << 16 | requests["hops"][routed]).tolist():
            self.shortest.setdefault(route >> 16, route & 0xFFFF)
        known = (requests["wait"] != NONE) | (requests["ended"] == NONE)
        counted = accepted & known & _within(requests["submitted"], window)
        waited, waits = pick(requests, counted), np.zeros(np.count_nonzero(counted), WAITS)
        so_far = np.maximum(end - waited["submitted"], 0)
        waits["wait"] = waits["total"] = waits["longest"] = np.where(
            waited["wait"] == NONE, so_far, waited["wait"]
        )
        # A request whose pairs' route no trace shows counts under no route, and not under the shortest.
        pairless = keys * (requests["pairs"] == 0)
        waits["count"], waits["hops"], waits["ledger"] = 1, waited["hops"], pairless[counted]
        waits["measure"], outcome = waited["measure"], waited["outcome"]
        waits["cut_short"] = np.select([outcome == e.DELIVERED, outcome == e.EXPIRED], [0, EXPIRED], UNSERVED)
        self.waits.append(waits.tobytes())

    def count_pairs(self, pairs: Rows, window: tuple[int, int]) -> None:
        delivered = pairs["position"] != NONE
        self.add("pairs_delivered", int(delivered.sum()))
        self.add("pairs_confirmed", int((delivered & (pairs["grade"] == e.CONFIRMED)).sum()))
        self.add("pairs_leased", int((delivered & (pairs["grade"] == e.LEASED)).sum()))
        self.add("pairs_void", int((~delivered & (pairs["void"] | pairs["one_sided"])).sum()))
        self.add("delivered_beside_void", int(delivered.sum()))
        self.add("pairs_one_sided", int(pairs["one_sided"].sum()))
        inside = pick(pairs, delivered & _within(pairs["delivered"], window))
        add_errors(self.errors, errors_of(inside))
        measured = inside["grade"] == e.MEASURED
        self._add_by_route("pairs", measured, inside["hops"], np.ones(len(inside)))
        self._add_by_route("known", measured, inside["hops"], ~np.isnan(inside["fidelity"]))
        self._add_by_route("fidelity", measured, inside["hops"], np.nan_to_num(inside["fidelity"]))

    def void_pairs(self) -> int | None:
        """None if a round of an earlier release has counted delivered pairs, since it counted no void ones."""
        whole = self.sums.get("delivered_beside_void") == self.sums.get("pairs_delivered")
        return int(self.sums.get("pairs_void", 0)) if whole else None

    def _add_by_route(self, what: str, measure: Rows, hops: Rows, amounts: Rows) -> None:
        totals = np.bincount(2 * hops.astype(np.int64) + measure, amounts)
        for key in np.flatnonzero(totals):
            self.add(f"{what}/{'measure' if key % 2 else 'keep'}/{key // 2}", float(totals[key]))


def _within(times: Rows, window: tuple[int, int]) -> Rows:
    return (window[0] <= times) & (times < window[1])
