"""Rebuilds what was really entangled with what, from the halves of some whole chains."""

from dataclasses import dataclass
from typing import Final

import numpy as np

from swapchain.audit.findings import Findings, ms
from swapchain.audit.reach import Reach
from swapchain.audit.rows import NEVER, Rows, find, one_of, pick
from swapchain.audit.traces import Survey
from swapchain.audit.world import World
from swapchain.formats import records as r

_CONSUMES: Final = one_of(r.SWAP, r.MEASURE, r.TELEPORT)
_CHAIN_SHIFT: Final = 39


@dataclass
class Paths:
    """Where the entanglement leads from each of some halves."""

    last: Rows  # the half at which it stops
    whole: Rows  # that half is at another endpoint
    hops: Rows
    correction: Rows
    werner: Rows  # of the links and the relays' storage; the two ends' storage is left out
    news: Rows  # the earliest time at which the first half's node can know of every swap


class Chains:
    """`halves`, sorted so that the two halves of a link pair are neighbours, and how they are tied."""

    def __init__(self, world: World, halves: Rows, findings: Findings) -> None:
        self.world, self._findings = world, findings
        sides = world.sides(halves["node"], halves["peer"])
        self.halves = halves
        findings.flag(
            "physics",
            sides < 0,
            halves["loaded"],
            lambda i: f"{self.describe(i)} has no link: the two nodes are not neighbours",
        )
        self.ids, rank = np.unique(halves["chain"], return_inverse=True)
        keys = _key(rank, sides, halves["attempt"])
        order = np.argsort(keys, kind="stable")[np.count_nonzero(sides < 0) :]
        self.halves = halves = halves.take(order)
        self._keys, self.rank, self.side = keys[order], rank[order], sides[order]

        before = np.flatnonzero(self._keys[:-1] ^ 1 == self._keys[1:])
        together = abs(halves["loaded"][before] - halves["loaded"][before + 1]) <= 2 * world.clock_error
        made = before[together & halves["lucky"][before] & halves["lucky"][before + 1]]
        self.across = np.full(len(halves), -1)
        self.across[made], self.across[made + 1] = made + 1, made

    def describe(self, i: int) -> str:
        half, name = self.halves[i], self.world.name
        return (
            f"{name(half['node'])}'s half of chain {half['chain']} (try {half['attempt']} with "
            f"{name(half['peer'])}, loaded at {ms(half['loaded'])})"
        )

    def locate(self, rank: Rows, nodes: Rows, peers: Rows, attempts: Rows) -> Rows:
        return find(self._keys, _key(rank, self.world.sides(nodes, peers), attempts))

    def halves_of(self, rank: int) -> Rows:
        start, stop = np.searchsorted(self.rank, [rank, rank + 1])
        return self.halves[start:stop]

    def murky(self, surveys: list[Survey]) -> Rows:
        """For each chain: did it touch a node at a time that the node's trace leaves out?"""
        murky = np.zeros(len(self.ids), bool)
        gaps = [(survey.node, *gap) for survey in surveys for gap in survey.gaps]
        nodes, starts, stops = np.array(gaps, np.int64).reshape(-1, 3).T
        # A node's gaps are taken as one, which can only leave more unchecked.
        start, stop = np.full(len(surveys), NEVER), np.full(len(surveys), -NEVER)
        np.minimum.at(start, nodes, starts - 2 * self.world.fade)
        np.maximum.at(stop, nodes, stops + self.world.fade)
        for who in ("node", "peer") if gaps else ():
            node, loaded = self.halves[who], self.halves["loaded"]
            murky[self.rank[(start[node] <= loaded) & (loaded <= stop[node])]] = True
        return murky

    def check_identities(self) -> None:
        halves = self.halves
        self._findings.flag(
            "memory",
            self._keys[1:] == self._keys[:-1],
            halves["loaded"][1:],
            lambda i: (
                f"{self.describe(i + 1)} reuses the identity of one loaded at {ms(halves['loaded'][i])}"
            ),
        )
        # One identity is one path: two links at a relay and one at an endpoint, with one swap a relay.
        visit = self.rank << 16 | halves["node"]
        links = _distinct(visit << 16 | halves["peer"]) >> 16
        at_ends = links[self.world.endpoint[links & 0xFFFF]]
        self._reused(_repeated(links, 3), "on more than two links of")
        self._reused(_repeated(at_ends, 2), "on two links of")
        self._reused(_repeated(np.sort(visit[halves["fate"] == r.SWAP]), 3), "for two swaps at")
        self._reused(at_ends[2:][at_ends[2:] >> 16 == at_ends[:-2] >> 16], "at a third endpoint,")

    def _reused(self, visits: Rows, how: str) -> None:
        chains = self.ids[visits >> 16]
        self._findings.flag(
            "memory",
            np.ones(len(visits), bool),
            chains >> 16,
            lambda i: (
                f"the identity of chain {chains[i]} was used {how} {self.world.name(visits[i] & 0xFFFF)}"
            ),
        )

    def check_heralds(self, leased: Rows, murky: Rows) -> None:
        """A node acts on a half only when it can know that the link pair exists."""
        halves = self.halves
        acted = np.minimum(np.where(_CONSUMES[halves["fate"]], halves["ended"], NEVER), leased)
        heralded = halves["loaded"][self.across] + self.world.delay_in[self.side]
        self._findings.flag(
            "physics",
            (acted < NEVER) & (self.across < 0) & ~murky[self.rank],
            acted,
            lambda i: f"{self.describe(i)} was acted on at {ms(acted[i])}, but that try made no link pair",
        )
        self._findings.flag(
            "physics",
            (self.across >= 0) & (acted < heralded),
            acted,
            lambda i: (
                f"{self.describe(i)} was acted on at {ms(acted[i])}, "
                f"before its herald could arrive at {ms(heralded[i])}"
            ),
        )

    def walk(self, starts: Rows, reach: Reach) -> Paths:
        """Follow links and swaps from each start."""
        halves, world, count = self.halves, self.world, len(starts)
        mate = np.full(len(halves), -1)
        spliced = pick(halves, halves["spliced"])
        mate[halves["spliced"]] = self.locate(
            self.rank[halves["spliced"]], spliced["node"], spliced["mate_peer"], spliced["mate_attempt"]
        )
        stored, ends = halves["ended"] - halves["loaded"], halves["node"][starts]
        hops, correction, news = np.zeros((3, count), np.int64)
        paths = Paths(starts.copy(), np.zeros(count, bool), hops, correction, np.ones(count), news - NEVER)
        going = np.flatnonzero(halves["fate"][starts] != r.SWAP)
        for _ in world.names:  # no path is longer, unless a reused identity has tied it into a loop
            going = going[self.across[paths.last[going]] >= 0]
            if not len(going):
                break
            paths.last[going] = here = self.across[paths.last[going]]
            paths.hops[going] += 1
            paths.werner[going] *= world.werner[self.side[here]]
            paths.whole[going] = world.endpoint[halves["node"][here]] & (halves["fate"][here] != r.SWAP)
            going, here = going[mate[here] >= 0], here[mate[here] >= 0]
            paths.last[going] = mate[here]
            paths.correction[going] ^= halves["result"][here]
            paths.werner[going] *= np.exp(-(stored[here] + stored[mate[here]]) / world.coherence)
            heard = halves["ended"][here] + reach.delays(halves["node"][here], ends[going])
            paths.news[going] = np.maximum(paths.news[going], heard)
        return paths

    def stranded(self, committed: Rows) -> list[tuple[int, int, int]]:
        """(endpoint, from, until) for each half held for a chain that a killed relay left unfinished."""
        halves, spans = self.halves, []
        until = np.minimum(halves["ended"], halves["fades"])
        for relay, died in self.world.deaths:
            if self.world.endpoint[relay]:
                continue
            begun = self.rank[(halves["node"] == relay) & (halves["loaded"] <= died)]
            waiting = np.flatnonzero((until > died) & self.world.endpoint[halves["node"]] & ~committed)
            for i in waiting[np.isin(self.rank[waiting], begun)]:
                spans.append((int(halves["node"][i]), max(died, int(halves["loaded"][i])), int(until[i])))
        return spans


def _key(rank: Rows, sides: Rows, attempts: Rows) -> Rows:
    """Orders halves by chain, link, try and side. Negative where there is no such chain or link."""
    keys: Rows = rank << _CHAIN_SHIFT | (sides >> 1) << 17 | attempts.astype(np.int64) << 1 | sides & 1
    return keys


def _distinct(values: Rows) -> Rows:
    values = np.sort(values)
    return np.concatenate([values[:1], values[1:][values[1:] != values[:-1]]])


def _repeated(values: Rows, times: int) -> Rows:
    """Those of the sorted values that occur at least so many times."""
    later = values[times - 1 :]
    return _distinct(later[later == values[: len(later)]])
