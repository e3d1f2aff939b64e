"""Rebuilds what was really entangled with what, from the halves of some whole chains."""

from dataclasses import dataclass
from functools import cached_property
from typing import Final

import numpy as np

from swapchain.audit.checks.min_delays import MinDelays
from swapchain.audit.claimed_loads import CLAIMED
from swapchain.audit.context import RunContext
from swapchain.audit.findings import Findings, ms
from swapchain.audit.groups import most
from swapchain.audit.rows import NEVER, RowIndex, Rows, distinct, find, firsts, one_of, pick, stable_order
from swapchain.audit.traces import TraceState
from swapchain.formats import records as r
from swapchain.formats.entries import ID_NODES

_CONSUMES: Final = one_of(r.SWAP, r.MEASURE, r.TELEPORT, r.PURIFY)


def check_made_in_this_life(
    context: RunContext, halves: Rows, trace_states: list[TraceState], findings: Findings
) -> None:
    """For halves whose chains an earlier round has let go. A site that restarts forgets the chains that it has made."""
    own = pick(halves, (context.maker(halves["chain"]) == halves["node"]) & (halves["chain"] > 0))
    for chain, node, loaded in own[["chain", "node", "loaded"]].tolist():
        state, made = trace_states[node], chain // ID_NODES + context.clock_error
        if not state.gaps and any(made < boot <= loaded for boot in state.boots[1:]):
            what = f"{context.name(node)}'s half of chain {chain}, loaded at {ms(loaded)},"
            findings.add("memory", loaded, f"{what} reuses the identity of one from before its restart")


def _at_node(nodes: Rows, times: Rows) -> Rows:
    """Numbers that are in order of node and then of time."""
    keys: Rows = (nodes << 47) + np.clip(times, 0, (1 << 47) - 1)
    return keys


@dataclass
class Paths:
    """Where the entanglement leads from each of some halves."""

    last: Rows  # the half at which it stops
    whole: Rows  # that half is at another endpoint
    hops: Rows
    correction: Rows
    state: Rows  # three eigenvalues, from all the noise but the two ends' storage
    known_at: Rows  # the earliest time at which the first half's node can know of every swap


class Chains:
    """`halves`, sorted so that the two halves of a link pair are neighbours, and how they are tied.

    With `segments`, which has a number for each half, each segment of a circuit counts as one chain.
    """

    def __init__(
        self, context: RunContext, halves: Rows, findings: Findings, segments: Rows | None = None
    ) -> None:
        self.of_circuits = segments is not None
        self.context, self._findings = context, findings
        sides = context.sides(halves["node"], halves["peer"])
        self.halves = halves
        findings.flag(
            "physics",
            sides < 0,
            halves["loaded"],
            lambda i: f"{self.describe(i)} has no link: the two nodes are not neighbours",
        )
        self.ids = distinct(chain := halves["chain"].copy() if segments is None else segments)
        self.ranks = RowIndex(self.ids)
        rank = self.ranks.find(chain)
        keys = self._key(rank, sides, halves["attempt"])
        order = stable_order(keys)[np.count_nonzero(sides < 0) :]
        self.halves = halves.take(order)
        self._keys, self.rank, self.side = keys.take(order), rank.take(order), sides.take(order)
        # The fields that are read most, since NumPy is slow on those of packed rows.
        self.node, self._loaded, self._ended, self._ended_by = (
            self.halves[field].copy() for field in ("node", "loaded", "ended", "ended_by")
        )

        facing = self._keys[:-1] ^ 1 == self._keys[1:]
        together, succeeded = (
            abs(np.diff(self._loaded)) <= 2 * context.clock_error,
            self.halves["flags"] & 1 > 0,
        )
        made = np.flatnonzero(facing & together & succeeded[:-1] & succeeded[1:])
        self.across = np.full(len(order), -1)
        self.across[made], self.across[made + 1] = made + 1, made

    def _key(self, rank: Rows, sides: Rows, attempts: Rows) -> Rows:
        """Orders halves by chain, link, try and side. Negative where there is no such chain or link."""
        link = rank << len(self.context.delay_in).bit_length() | sides >> 1
        keys: Rows = link << 17 | attempts.astype(np.int64) << 1 | sides & 1
        return keys

    def describe(self, i: int) -> str:
        half, name = self.halves[i], self.context.name
        whole = "chain"
        if half["flags"] & r.IN_CIRCUIT:
            whole = "batch" if half["chain"] < 0 else "circuit or pair" if self.of_circuits else "circuit"
        return (
            f"{name(half['node'])}'s half of {whole} {half['chain']} (try {half['attempt']} with "
            f"{name(half['peer'])}, loaded at {ms(half['loaded'])})"
        )

    def locate(self, rank: Rows, nodes: Rows, peers: Rows, attempts: Rows) -> Rows:
        return find(self._keys, self._key(rank, self.context.sides(nodes, peers), attempts))

    @cached_property
    def partner(self) -> Rows:
        """The half that a successful swap joined each to, or -1."""
        halves = self.halves
        partner, joined_by_swap = np.full(len(halves), -1), np.flatnonzero(halves["joined_by_swap"])
        partner[joined_by_swap] = self.locate(
            *(
                values.take(joined_by_swap)
                for values in (self.rank, self.node, halves["partner_peer"], halves["partner_attempt"])
            )
        )
        return partner

    @cached_property
    def heralded(self) -> Rows:
        """The earliest time at which each half's node can know of its link pair."""
        theirs, context = self._loaded.take(self.across), self.context
        known: Rows = theirs + self._herald_delays(theirs)
        if context.try_times.any():
            known = np.maximum(known, np.minimum(theirs, self._loaded) + context.try_times.take(self.side))
        return known

    def halves_of(self, rank: int) -> Rows:
        start, stop = np.searchsorted(self.rank, [rank, rank + 1])
        return self.halves[start:stop]

    def has_trace_gap(self, trace_states: list[TraceState], acts: Rows) -> Rows:
        """For each chain: did it touch a node at a time that the node's trace leaves out?"""
        gapped = np.zeros(len(self.ids), bool)
        gaps = sorted((state.node, *gap) for state in trace_states for gap in state.gaps)
        nodes, starts, stops = np.array([(-1, 0, 0), *gaps], np.int64).T
        starts = _at_node(nodes, starts - 2 * self.context.fade)
        stopped_by = np.maximum.accumulate(_at_node(nodes, stops + self.context.fade))
        until = loaded = self._loaded
        if gaps and self.of_circuits:  # a measured half may be leased any time later
            last_acts = np.full(len(self.ids), -NEVER)
            np.maximum.at(last_acts, self.ranks.find(acts["id"].copy()), acts["time"])
            until = np.maximum(loaded, last_acts.take(self.rank))
        for who in ("node", "peer") if gaps else ():
            node = self.halves[who].astype(np.int64)
            last_begun = starts.searchsorted(_at_node(node, until), "right") - 1
            gapped[self.rank[_at_node(node, loaded) <= stopped_by.take(last_begun)]] = True
        return gapped

    def check_tries(self) -> None:
        halves = self.halves
        self._findings.flag(
            "memory",
            self._keys[1:] == self._keys[:-1],
            halves["loaded"][1:],
            lambda i: (
                f"{self.describe(i + 1)} reuses the identity of one loaded at {ms(halves['loaded'][i])}"
            ),
        )

    def check_routes(self) -> None:
        """One identity is one path, with two links at a relay and one at an endpoint."""
        visit = self.rank << 16 | self.node
        on_link = np.cumsum(firsts(self._keys >> 17)) - 1
        # Of each side of each link of a chain.
        visits = np.full(2 * (on_link[-1] + 1 if len(visit) else 0), -1)
        visits[2 * on_link + (self.side & 1)] = visit
        links = _sorted(pick(visits, visits >= 0))
        at_ends = pick(links, ~self.context.carries.take(links & 0xFFFF))
        self._reused(_repeated(links, 3), "on more than two links of")
        self._reused(_repeated(at_ends, 2), "on two links of")
        self._reused(at_ends[2:][at_ends[2:] >> 16 == at_ends[:-2] >> 16], "at a third endpoint,")

    def check_swaps(self) -> None:
        """A chain swaps once at a relay. So does a segment, which a second swap would bend back on its route."""
        swapped = pick(self.rank << 16 | self.node, self._ended_by == r.SWAP)
        self._reused(_repeated(_sorted(swapped), 3), "for two swaps at")
        if self.context.swap_times.any():
            began = self._ended - self.context.swap_times.take(self.node)
            self._findings.flag(
                "physics",
                (self._ended_by == r.SWAP) & (self.across >= 0) & (began < self.heralded),
                self._ended,
                lambda i: (
                    f"{self.describe(i)} was swapped by {ms(self._ended[i])}, less than swap_ms after its herald"
                ),
            )

    def _reused(self, visits: Rows, how: str) -> None:
        chains = self.halves["chain"].take(np.searchsorted(self.rank, visits >> 16))
        self._findings.flag(
            "memory",
            np.ones(len(visits), bool),
            chains >> 16,
            lambda i: (
                f"the identity of chain {chains[i]} was used {how} {self.context.name(visits[i] & 0xFFFF)}"
            ),
        )

    def check_ticks(self) -> None:
        """Hardware with an attempt period makes link pairs only at its multiples."""
        if self.context.ticks.any():
            period = self.context.ticks.take(self.side).clip(min=1)
            off = abs((self._loaded + period // 2) % period - period // 2)
            self._findings.flag(
                "physics",
                (self.across >= 0) & (off > self.context.clock_error),
                self._loaded,
                lambda i: f"{self.describe(i)} made a link pair {ms(off[i])} away from the hardware's tick",
            )

    def check_schedule(self) -> None:
        """A link makes no pair while the schedule has closed it."""
        context, loaded = self.context, self._loaded
        if context.schedule.timelines:
            since, until = loaded - context.clock_error, loaded + context.clock_error
            chance = context.schedule.highest_chance(np.ones(len(loaded)), self.side >> 1, since, until)
            self._findings.flag(
                "physics",
                (self.across >= 0) & (chance == 0),
                loaded,
                lambda i: f"{self.describe(i)} made a link pair while the schedule had closed that link",
            )

    def link_states(self, halves: Rows) -> Rows:
        """Of the link pairs that these halves were loaded as."""
        context, sides = self.context, self.side.take(halves)
        if not context.schedule.timelines:
            return context.noise.link(sides)
        other = self.across.take(halves)
        lower = np.where((other >= 0) & (self.node.take(other) < self.node.take(halves)), other, halves)
        usual = context.link_fidelity.take(sides >> 1)
        return context.noise.link_at(
            sides, context.schedule.fidelity(usual, sides >> 1, self._loaded.take(lower))
        )

    def _herald_delays(self, sent: Rows) -> Rows:
        """The least. Any later message that names a try tells as much as its herald."""
        context, delays = self.context, self.context.delay_in.take(self.side)
        if not context.schedule.timelines:
            return delays
        since, until = sent - context.clock_error, sent + context.clock_error
        own = context.schedule.least_delay(delays, self.side, since, until)
        return context.schedule.least_delay(own, self.side, since, until + own)

    def check_heralds(self, leased: Rows, rode: Rows, has_trace_gap: Rows) -> None:
        """A node acts on a half only when it can know that the link pair exists.

        A lease that `rode` the herald claims no such thing. Its end may learn from the commit, which `Ends` checks.
        """
        consumed = np.where(_CONSUMES.take(self._ended_by), self._ended, NEVER)
        acted = np.minimum(consumed, np.where(rode, NEVER, leased))
        # The other side may never have heard a claim. `check_claims` sees that pair whole.
        alone = (self.across < 0) & (self.halves["flags"] & CLAIMED == 0)
        heralded = self.heralded
        self._findings.flag(
            "physics",
            (acted < NEVER) & alone & ~has_trace_gap.take(self.rank),
            acted,
            lambda i: f"{self.describe(i)} was acted on at {ms(acted[i])}, but that try made no link pair",
        )
        self._findings.flag(
            "physics",
            (self.across >= 0) & (acted < heralded) & ~rode,
            acted,
            lambda i: (
                f"{self.describe(i)} was acted on at {ms(acted[i])}, "
                f"before its herald could arrive at {ms(heralded[i])}"
            ),
        )

    def walk(self, starts: Rows, fars: Rows, min_delays: MinDelays) -> Paths:
        """Follow links and swaps from each start. A site that also relays is an end only if `fars` names it."""
        halves, context, count = self.halves, self.context, len(starts)
        node, across, result = self.node, self.across, halves["result"].copy()
        partner, noise = self.partner, context.noise
        stored, ends = self._ended - self._loaded, node[starts]
        hops, correction, known_at = np.zeros((3, count), np.int64)
        paths = Paths(
            starts.copy(), np.zeros(count, bool), hops, correction, np.ones((count, 3)), known_at - NEVER
        )
        going = np.flatnonzero(self._ended_by[starts] != r.SWAP)
        here = starts[going]
        for _ in context.names:  # no path is longer, unless a reused identity has tied it into a loop
            onward = np.flatnonzero((here := across.take(here)) >= 0)
            if not len(onward):
                break
            going, here = going.take(onward), here.take(onward)
            paths.last[going] = here
            paths.hops[going] += 1
            paths.state[going] *= self.link_states(here)
            onward = np.flatnonzero(partner.take(here) >= 0)
            going, swapped = going.take(onward), here.take(onward)
            paths.last[going] = here = partner.take(swapped)
            paths.correction[going] ^= result.take(swapped)
            relays = node.take(swapped)
            paths.state[going] *= noise.swap(relays) * noise.storage(
                relays, stored.take(swapped) + stored.take(here)
            )
            heard = self._ended.take(swapped) + min_delays.delays(relays, ends.take(going))
            paths.known_at[going] = np.maximum(paths.known_at.take(going), heard)
        last = node.take(paths.last)
        at_end = context.endpoint.take(last) & (~context.carries.take(last) | (last == fars))
        paths.whole = at_end & (paths.hops > 0) & (self._ended_by.take(paths.last) != r.SWAP)
        return paths

    def stranded(self, committed: Rows) -> list[tuple[int, int, int]]:
        """(endpoint, from, until) for each half held for a chain that a killed relay left unfinished."""
        halves, (deaths, shift) = self.halves, self.context.relay_deaths
        until, spans = np.minimum(self._ended, halves["fades"]), list[tuple[int, int, int]]()
        if not len(deaths):
            return spans
        waiting = np.flatnonzero(self.context.endpoint.take(self.node) & ~committed)
        ranks = self.rank.take(waiting)
        held_until = most(ranks, until.take(waiting), len(self.ids) + 1).take(self.rank)
        begun = np.flatnonzero(self._loaded < held_until)
        relays = self.node.take(begun).astype(np.int64) << shift
        first, stop = (
            deaths.searchsorted(relays + times.take(begun)) for times in (self._loaded, held_until)
        )
        hits = np.column_stack([self.rank.take(begun), first, stop])[first < stop].tolist()
        for rank, death in sorted({(rank, death) for rank, *among in hits for death in range(*among)}):
            died = int(deaths[death]) % (1 << shift)
            for i in waiting[slice(*ranks.searchsorted([rank, rank + 1]))]:
                if until[i] > died:
                    spans.append((int(self.node[i]), max(died, int(self._loaded[i])), int(until[i])))
        return spans


def _sorted(values: Rows) -> Rows:
    """For values that are not negative. Narrow ones sort twice as fast."""
    return np.sort(values.astype(np.min_scalar_type(values.max(initial=1 << 16)))).astype(np.int64)


def _repeated(values: Rows, times: int) -> Rows:
    """Those of the sorted values that occur at least so many times."""
    later = values[times - 1 :]
    return np.unique(later[later == values[: len(later)]])
