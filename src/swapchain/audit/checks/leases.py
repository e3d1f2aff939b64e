"""Checks what the ends leased, opened and used against what their halves really were: the first promise."""

from collections.abc import Callable

import numpy as np

from swapchain.audit.checks.disturbances import FaultMap
from swapchain.audit.checks.entanglement import Chains
from swapchain.audit.checks.min_delays import MinDelays
from swapchain.audit.findings import Findings, Heading, ms
from swapchain.audit.noise import biases, fidelities
from swapchain.audit.rows import (
    ACT,
    END,
    HEARD_ALL,
    HEARD_COMMIT,
    JOINED,
    MISS,
    NEVER,
    UNKNOWN_THERE,
    Rows,
    distinct,
    find,
    join,
    pick,
    stable_order,
)
from swapchain.audit.traces import TraceState
from swapchain.formats import records as r
from swapchain.formats.entries import CONFIRMED, LEASED, MEASURED

_NOTHING = np.zeros(1, ACT)
_NOTHING["time"] = NEVER


def _rides(leases: Rows, loaded: Rows) -> Rows:
    rides: Rows = (leases["kind"] == r.LEASE) & (leases["time"] == loaded) & (leases["flags"] != MEASURED)
    return rides


def _unused_tries(chains: Chains, acts: Rows, held: Rows) -> Rows:
    """Of the leases that rode a herald, those on tries that are not their end's half of the chain.

    That half is the try that the end opened or, failing that, its first that made a link pair.
    """
    known = np.flatnonzero(held >= 0)
    acts, held = acts.take(known), held.take(known)
    rode = np.flatnonzero(_rides(acts, chains.halves["loaded"].take(held)))
    opened = np.zeros(len(chains.halves), bool)
    opened[pick(held, acts["kind"] == r.OPEN)] = True
    tries = held.take(rode)
    real = distinct(pick(tries, opened.take(tries) | (chains.across.take(tries) >= 0)))
    first = np.unique(chains.rank.take(real) << 16 | chains.node.take(real), return_index=True)[1]
    the_half = opened
    the_half[real.take(first)] = True
    return known.take(pick(rode, ~the_half.take(tries)))


class Ends:
    """One row for each half that was leased or opened. `acts` are LEASE, COMMIT and OPEN records."""

    def __init__(
        self, chains: Chains, acts: Rows, min_delays: MinDelays, has_trace_gap: Rows, findings: Findings
    ) -> None:
        self._chains, self._context, self._findings = chains, chains.context, findings
        acts = acts.take(stable_order(acts["time"]))
        acts = acts.take(stable_order(acts["id"]))  # searches are much quicker for keys that come in order
        rank = chains.ranks.find(acts["id"].copy())
        held = chains.locate(rank, acts["node"], acts["peer"], acts["attempt"])
        claims = (acts["kind"] != r.COMMIT) & (held >= 0)
        if not chains.of_circuits:
            claims[_unused_tries(chains, acts, held)] = False
        self.at = at = np.flatnonzero(np.bincount(held[claims]))
        self.half = chains.halves.take(at)
        self.lease = self._once(acts, held, claims & (acts["kind"] == r.LEASE), "leased")
        self.open = self._once(acts, held, claims & (acts["kind"] == r.OPEN), "opened")
        commits = acts["kind"] == r.COMMIT
        visits, first = np.unique((rank << 16 | acts["node"])[commits], return_index=True)
        found = find(visits, chains.rank[at] << 16 | self.half["node"])
        self.commit = join([pick(acts, commits).take(first), _NOTHING]).take(found)

        self.rode = _rides(self.lease, self.half["loaded"]) & (not chains.of_circuits)
        self.opened = self.open["time"] < NEVER
        self.measured = (self.lease["flags"] == MEASURED) & ~self.opened
        self.far = np.where(self.opened, self.open["b"], self.lease["b"])
        consumed = (self.half["ended_by"] == r.MEASURE) | (self.half["ended_by"] == r.TELEPORT)
        self.used = np.where(consumed, self.half["ended"], NEVER)
        self.clear = ~has_trace_gap[chains.rank[at]]

        self.paths = chains.walk(at, self.far, min_delays)
        self.other = chains.halves.take(self.paths.last)
        self.joined = self.paths.whole & (self.other["node"] == self.far)
        self._other_end = np.where(self.joined, find(at, self.paths.last), -1)
        self._crossing = min_delays.delays(self.other["node"], self.half["node"])
        self.expiry = self.lease["value"]
        if chains.of_circuits:  # the commit has the pair's expiry, and a lease only limits it
            committed = self.commit["time"] < NEVER
            agreed = np.where(committed, self.commit["value"], NEVER)
            self.expiry = np.minimum(self.expiry, np.where(committed, agreed, self._far(agreed)))

    def _once(self, acts: Rows, held: Rows, chosen: Rows, verb: str) -> Rows:
        acts, held = pick(acts, chosen), held[chosen]
        again = np.ones(len(acts), bool)
        again[np.unique(self._chains.rank[held] << 16 | acts["node"], return_index=True)[1]] = False
        self._findings.flag(
            "memory",
            again,
            acts["time"],
            lambda i: (
                f"{self._chains.describe(held[i])} was {verb} at {ms(acts['time'][i])}, "
                f"but that end had {verb} that identity before"
            ),
        )
        halves, first = np.unique(held, return_index=True)
        return join([acts.take(first), _NOTHING]).take(find(halves, self.at))

    def _far(self, values: Rows, missing: int = NEVER) -> Rows:
        """The values at each half's true other end."""
        return np.where(self._other_end >= 0, values[self._other_end], missing)

    def _flag(self, heading: Heading, wrong: Rows, verb: str, times: Rows, but: Callable[[int], str]) -> None:
        name = self._context.name
        self._findings.flag(
            heading,
            wrong,
            times,
            lambda i: (
                f"{name(self.half['node'][i])} {verb} pair {self.half['chain'][i]} with {name(self.far[i])} "
                f"at {ms(times[i])}, but {but(i)}"
            ),
        )

    def check(self, trace_states: list[TraceState]) -> None:
        self._findings.skip(
            "both ends' hold on, and the correction and fidelity of, pairs that cross a gap in a trace",
            self._pairs_with_trace_gaps(),
        )
        self._check_opens()
        if self._chains.of_circuits:
            self._check_commits()
        self._check_uses()
        self._check_leases_kept(trace_states)
        self._check_physics()

    def _pairs_with_trace_gaps(self) -> int:
        seen = self.opened | (self.measured & (self.commit["time"] < NEVER))
        return len(np.unique(self.half["chain"][seen & ~self.clear]))

    def _check_opens(self) -> None:
        when, lease = self.open["time"], self.lease

        def flag(wrong: Rows, but: Callable[[int], str]) -> None:
            self._flag("use", self.opened & wrong, "opened", when, but)

        flag(lease["time"] > when, lambda i: "it held no lease")
        flag(self.clear & ~self.joined, self._where_it_stops)
        known, far_lease = self.clear & self.joined, self._far(lease["time"])
        flag(known & (far_lease > when), lambda i: "the other end held no lease")
        known &= (far_lease <= when) & (lease["time"] <= when)
        same = self._far(lease["b"], 0) == self.half["node"]
        if not self._chains.of_circuits:
            same &= self._far(lease["value"]) == lease["value"]
        flag(known & ~same, lambda i: "the two ends' leases differ")
        far_request = self._far(self.open["value"])
        differ = self._far(self.opened, False) & (far_request != self.open["value"])
        flag(known & differ, lambda i: f"for request {self.open['value'][i]}, not {far_request[i]} as there")
        far_commit = self._far(self.commit["time"])
        confirmed = self.open["flags"] >> 2 == CONFIRMED
        if self._context.scenario.protocol.commit == "confirmed":
            flag(lease["flags"] == LEASED, lambda i: "it was planned as leased, which nobody had asked for")
        if not self._context.may_fall_back:
            planned = lease["flags"] == CONFIRMED
            flag(planned & ~confirmed, lambda i: "only as leased, where it was planned as confirmed")
            confirmed |= planned
        flag(known & confirmed & (far_commit > when), lambda i: "the other end had no commit to confirm")

    def _check_commits(self) -> None:
        """Each end of a circuit works out the pair's expiry for itself, and both must find the same."""
        when, expiry, leased = self.commit["time"], self.commit["value"], self.lease["time"]
        committed, known = when < NEVER, self.clear & self.joined

        def flag(wrong: Rows, but: Callable[[int], str]) -> None:
            self._flag("use", committed & wrong, "took a commit for", when, but)

        far_leased, far_expiry = self._far(leased), self._far(np.where(committed, expiry, NEVER))
        flag(self.clear & ~self.joined & ~self.opened, self._where_it_stops)
        flag(known & (np.maximum(leased, far_leased) > when), lambda i: "the ends had not both leased")
        least = np.minimum(self.lease["value"], self._far(self.lease["value"]))
        flag(
            known & (np.maximum(leased, far_leased) <= when) & (expiry > least),
            lambda i: f"until {ms(expiry[i])}, where a lease ends at {ms(least[i])}",
        )
        flag(
            known & (far_expiry < expiry),
            lambda i: f"until {ms(expiry[i])}, where the other end's expires at {ms(far_expiry[i])}",
        )
        opened = self.open["time"]
        self._flag("use", self.clear & (opened < when), "opened", opened, lambda i: "it had no commit")

    def _where_it_stops(self, i: int) -> str:
        last = self._chains.describe(self.paths.last[i])
        return f"they were never joined: the entanglement stops at {last}"

    def _check_uses(self) -> None:
        used = (self.used < NEVER) & ~self.measured
        self._flag(
            "use", used & (self.used < self.open["time"]), "used", self.used, lambda i: "it was not open"
        )
        # The last moment at which each end relied on its pair.
        when = np.where(used, self.used, self.open["time"])
        expiry = self.expiry
        late = self.opened & (self.lease["time"] < NEVER) & (when > expiry)
        self._flag("use", late, "used", when, lambda i: f"its lease expired at {ms(expiry[i])}")

        other = self.other
        rightly_used = self._far(used & self.opened, False) & (other["ended"] < other["fades"])
        lost = np.where(rightly_used, NEVER, np.minimum(other["ended"], other["fades"]))
        self._flag(
            "use",
            self.opened & self.clear & self.joined & (lost < when),
            "used",
            when,
            lambda i: f"the other end's half {self._loss(other[i])} at {ms(lost[i])}",
        )

    @staticmethod
    def _loss(half: np.void) -> str:
        if half["fades"] <= half["ended"]:
            return "faded"
        return {r.RELEASE: "was released", r.LOAD: "was loaded over"}.get(half["ended_by"], "was consumed")

    def _check_leases_kept(self, trace_states: list[TraceState]) -> None:
        half, expiry, promised = self.half, self.expiry, self.lease["value"]
        committed = np.minimum(self.commit["time"], self._far(self.commit["time"])) < NEVER
        leased = (self.lease["time"] < NEVER) & ~self.measured
        self._flag(
            "use",
            leased & (half["fades"] < promised),
            "leased",
            self.lease["time"],
            lambda i: f"until {ms(promised[i])}, and its half fades at {ms(half['fades'][i])}",
        )
        keeps, lost = leased & (self.used == NEVER), half["ended"]
        # A gap may hide the try that the end kept, and the other tries that rode its herald are rightly released.
        keeps &= self.clear | ~self.rode | (half["ended_by"] != r.RELEASE)
        for i in np.flatnonzero(
            keeps & (half["ended_by"] == r.LOAD) & (lost < np.minimum(expiry, half["fades"]))
        ):
            keeps[i] = self._relied_on(int(i), trace_states)
        self._flag(
            "use",
            keeps & committed & (lost < np.minimum(expiry, half["fades"])),
            "lost the committed",
            lost,
            lambda i: f"had leased it until {ms(expiry[i])}: its half {self._loss(half[i])}",
        )
        self._flag(
            "memory",
            keeps & (half["ended_by"] == r.LOAD) & (half["ended"] < np.minimum(expiry, half["fades"])),
            "loaded over",
            half["ended"],
            lambda i: f"had leased it until {ms(expiry[i])}",
        )

    def _relied_on(self, i: int, trace_states: list[TraceState]) -> bool:
        """As a restarted end loaded over a leased half: did the other end have, or later take, a lease on the chain?"""
        rank, lost = self._chains.rank[self.at], self.half["ended"][i]
        for far in range(*np.searchsorted(rank, [rank[i], rank[i] + 1])):
            half, lease = self.half[far], self.lease[far]
            if half["node"] == self.far[i] and lease["time"] < NEVER:
                crashed = any(lease["time"] <= boot <= lost for boot in trace_states[half["node"]].boots[1:])
                if not crashed and lost < min(half["ended"], self.expiry[far]):
                    return True
        return False

    def _check_physics(self) -> None:
        known, truth = self.clear & self.joined, self.paths.correction
        heard = np.minimum(self.commit["time"], self.open["time"])
        far_lease = self._far(self.lease["time"])
        known_at = np.maximum(
            self.paths.known_at, np.where(far_lease < NEVER, far_lease + self._crossing, -NEVER)
        )
        # The other end can pass on what it knows, which may be quicker than any path through relays alone.
        known_at = np.minimum(known_at, self._far(heard) + self._crossing)
        self._flag(
            "physics",
            known & (heard < known_at),
            "knew of",
            heard,
            lambda i: (
                f"messages about its swaps and the other lease could not arrive before {ms(known_at[i])}"
            ),
        )
        told = np.where(self.opened, self.open["flags"], self.commit["flags"]) & 3
        self._flag(
            "physics",
            known & (heard < NEVER) & (told != truth),
            "took a correction for",
            heard,
            lambda i: f"it is {told[i]} where the swaps give {truth[i]}",
        )
        claimed, ceiling = self.open["c"] / r.FIDELITY_UNIT, self._ceiling()
        self._flag(
            "physics",
            known & self.opened & (claimed > ceiling),
            "opened",
            self.open["time"],
            lambda i: f"claimed fidelity {claimed[i]:.5f} where the truth is at most {ceiling[i]:.5f}",
        )

    def _state(self, until: Rows, far_until: Rows, slack: Rows | int = 0) -> Rows:
        """With the two ends' storage, less `slack` between them."""
        here, there = (
            (until - self.half["loaded"]).clip(min=0),
            (far_until - self.other["loaded"]).clip(min=0),
        )
        share, storage = (1 - slack / (here + there).clip(min=1)).clip(min=0), self._context.noise.storage
        ends = storage(self.half["node"], here * share) * storage(self.other["node"], there * share)
        state: Rows = self.paths.state * ends
        return state

    def _ceiling(self) -> Rows:
        """The fidelity at this end's opening, allowing for each node's clock and for rounding."""
        when = self.open["time"]
        slack = 2 * self._context.clock_error * (self.paths.hops + 1)
        state = self._state(np.minimum(when, self.used), np.minimum(when, self.other["ended"]), slack)
        return fidelities(state) + 1 / r.FIDELITY_UNIT

    def uses_before_result(self) -> tuple[int, int]:
        """How many `leased` pairs were used before the other end had the commit, and how many it never had in time."""
        leased = self.opened & (self.open["flags"] >> 2 == LEASED) & self.clear & self.joined
        far_commit = self._far(self.commit["time"])
        early = leased & (self.used < far_commit)
        return int(early.sum()), int((early & (far_commit >= self.expiry)).sum())

    def spread(self, values: Rows, missing: int) -> Rows:
        """One value for each of the chains' halves."""
        spread = np.full(len(self._chains.halves), missing, values.dtype)
        spread[self.at] = values
        return spread

    def misses(self, faults: FaultMap) -> Rows:
        """`MISS` rows, for the `keep` pairs that opened at the other end only and the `measure` pairs that may have."""
        error, expiry, commit = self._context.clock_error, self.expiry, self.commit["time"]
        far_commit = self._far(commit)
        late = self.measured & (commit >= expiry - error) & (np.minimum(commit, far_commit) < NEVER)
        unopened = ~self.opened & (self._far(self.open["time"]) < NEVER)
        needed = np.select(
            [self.lease["flags"] == LEASED, self.lease["flags"] == CONFIRMED], [HEARD_ALL, HEARD_COMMIT]
        )
        heard = needed * (commit < expiry - 2 * error)
        rows = []
        for i in np.flatnonzero(self.clear & (self.lease["time"] < NEVER) & (late | unopened)).tolist():
            chain, node, far = int(self.half["chain"][i]), int(self.half["node"][i]), int(self.far[i])
            halves = self._chains.halves_of(self._chains.rank[self.at[i]])
            nodes = [node] if heard[i] == HEARD_ALL else halves["node"].tolist()
            faulted = faults.on_nodes(nodes, halves["loaded"].min(), expiry[i]) or (
                # A confirm is not bound to the chain's own route.
                self.lease["flags"][i] == CONFIRMED and faults.on_a_route(far, node, far_commit[i], expiry[i])
            )
            rows.append((chain, node, far, expiry[i], heard[i], faulted))
        return np.array(rows, MISS)

    def truth(self) -> Rows:
        """`END` rows, to check the ledgers against."""
        half, ends = self.half, np.zeros(len(self.at), END)
        for field in ("chain", "node", "loaded"):
            ends[field] = half[field]
        ends["far"], ends["request"], ends["expiry"] = self.far, self.open["value"], self.expiry
        ends["grade"] = np.where(self.opened, self.open["flags"] >> 2, MEASURED)
        joined = self.joined & self.clear
        unknown_there = (self._far(self.commit["time"]) == NEVER) & self._chains.of_circuits
        ends["flags"], ends["opened"] = joined * JOINED | unknown_there * UNKNOWN_THERE, self.open["time"]
        ends["hops"], ends["correction"] = self.paths.hops * self.joined, self.paths.correction
        measured = half["ended_by"] == r.MEASURE
        ends["basis"], ends["bit"] = half["basis"] * measured, half["result"] * measured
        # A half that no application used counts as stored until the pair opened.
        opened = np.minimum(self.open["time"], self._far(self.open["time"]))
        until = np.where(self.used < NEVER, self.used, opened)
        state = self._state(until, self._far(until))
        ends["ceiling"], ends["fidelity"] = self._ceiling(), fidelities(state)
        ends["bias_x"], ends["bias_z"] = biases(state)
        unmeasured = self._far(self.measured & measured, False) == 0
        ends["fidelity"][~joined] = np.nan
        return pick(ends, self.opened | (self.measured & measured & (~unmeasured | ~self.clear)))
