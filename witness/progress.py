"""Waits for a cluster to serve again, and finds that out as a client would."""

import asyncio
import itertools
from collections.abc import Iterable

from witness.network import ALL_SITES, DISTANT, ISLAND_LINKS, LINKS, peers_of
from witness.program import Program

Placement = dict[str, int]  # each node's machine
Couple = tuple[str, str]


def couples(placement: Placement, ranks: Iterable[int]) -> list[Couple]:
    """Every two sites that have a route on these machines alone."""
    ranks = set(ranks)
    up = {node for node, rank in placement.items() if rank in ranks}
    links = [link for link in LINKS + ISLAND_LINKS if set(link) <= up]

    def reached(site: str) -> set[str]:
        seen, queue = {site}, [site]
        while queue:
            node = queue.pop()
            new = {other for link in links if node in link for other in link} - seen
            seen |= new
            queue += new - set(ALL_SITES)  # no route passes through a site
        return seen

    return [(a, b) for a, b in itertools.combinations(ALL_SITES, 2) if b in reached(a)]


async def served(programs: dict[str, Program], between: list[Couple]) -> None:
    await asyncio.gather(*(programs[site].get_a_pair(peer) for site, peer in between))


async def whole(programs: dict[str, Program], placement: Placement) -> None:
    """Returns once every ledger has two copies again, so that another folder may be lost.

    A site answers only from a reconciled ledger. A machine serves two of its own sites only while it has a mirror.
    """
    await asyncio.gather(*(program.reconciled() for program in programs.values()))
    every = [(a, b) for a in ALL_SITES for b in peers_of(a) if placement[a] == placement[b]]
    every.sort(
        key=lambda couple: DISTANT not in couple
    )  # each machine's last counts, and near sites are quicker
    together = {placement[a]: (a, b) for a, b in every}
    await served(programs, list(together.values()))
