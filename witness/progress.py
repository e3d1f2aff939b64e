"""Waits for a cluster to serve again, and finds that out as a client would."""

import asyncio
import itertools
import json
from collections.abc import Iterable
from contextlib import closing, suppress

from witness.cluster import ADDRESS_FOLDERS, Cluster
from witness.network import ALL_SITES, DISTANT, ISLAND_LINKS, LINKS, peers_of
from witness.program import Program, dial

WELCOME_S = 5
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


async def welcomed(cluster: Cluster, site: str, rank: int) -> bool:
    """Whether a client on this machine reaches the site by one of the two address files, as the manual says."""
    for folder in ADDRESS_FOLDERS:
        with suppress(OSError, ValueError):
            address, reader, writer = await dial(*cluster.address_on(rank, folder, site))
            with closing(writer):
                writer.write(json.dumps({"type": "hello", "token": address["token"]}).encode() + b"\n")
                answer = json.loads(await asyncio.wait_for(reader.readline(), WELCOME_S))
            if (answer.get("site"), answer.get("proof")) == (site, address["proof"]):
                return True
    return False


async def whole(programs: dict[str, Program], placement: Placement) -> None:
    """Returns once every ledger has two copies again, so that another folder may be lost.

    A site answers only from a reconciled ledger. A machine serves two of its own sites only while it has a holder.
    """
    await asyncio.gather(*(program.reconciled() for program in programs.values()))
    every = [(a, b) for a in ALL_SITES for b in peers_of(a) if placement[a] == placement[b]]
    every.sort(
        key=lambda couple: DISTANT not in couple
    )  # each machine's last counts, and near sites are quicker
    together = {placement[a]: (a, b) for a, b in every}
    await served(programs, list(together.values()))
