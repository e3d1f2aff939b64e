"""Works out the next generation, and has it accepted."""

from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from msgspec.structs import replace

from swapchain.cluster.config import Generation
from swapchain.cluster.recovery.messages import Accept, Holdings, Plan, Promise, Report
from swapchain.cluster.recovery.peers import Peers, Unavailable
from swapchain.cluster.recovery.placer import Placer
from swapchain.formats.folder import new_run_id


class Incomplete(Exception):
    """These machines lack a part of the checkpoint."""


def is_quorum(reports: Collection[Report], machines: int) -> bool:
    """Whether they know all that any majority has accepted, even if one that has just started has an old folder."""
    if len(reports) == machines:
        return True
    trusted = len(reports) - (not all(report.sure for report in reports))
    return any(r.known for r in reports) and 2 * len(reports) > machines and 2 * trusted >= machines


class Proposal(NamedTuple):
    """A generation of the machines of these reports. A move has `factors` for their shares."""

    number: int
    reports: dict[int, Report]
    factors: dict[int, float]
    rests: int | None


def propose(placer: Placer, peers: Peers, proposal: Proposal) -> None:
    """Raises `Unavailable` if a machine does not go along."""
    number, reports, _, _ = proposal
    ranks = sorted(reports)
    with ThreadPoolExecutor(len(ranks)) as pool:
        answers = pool.map(lambda rank: peers.ask(rank, Promise(number), Holdings | None), ranks)
        held = dict(zip(ranks, answers, strict=True))
        if any(held[rank] is None or held[rank].life != reports[rank].life for rank in ranks):
            raise Unavailable
        plan = _plan(placer, proposal, held)
        if not all(list(pool.map(lambda rank: peers.ask(rank, Accept(plan), bool), ranks))):
            raise Unavailable


def _plan(placer: Placer, proposal: Proposal, held: dict[int, Holdings]) -> Plan:
    number, reports, factors, rests = proposal
    ranks, votes = sorted(held), [holdings.votes for holdings in held.values()]
    latest = max(votes, key=lambda one: one.age())
    same = [one for one in votes if one.age()[0] == latest.age()[0]]
    start = max(same, key=lambda one: one.age()[2]).kept
    hosts_file, lives = reports[ranks[0]].identity["hosts file"], {r: held[r].life for r in ranks}
    last = latest.plan
    run_id = (last.generation.run_id if last else "") or new_run_id()
    plan = Plan(Generation(number, ranks, run_id=run_id), hosts_file, lives, start, {}, rests=rests)
    if last is None:
        return plan
    if last.summary:
        return replace(plan, summary=last.summary, audited_by=last.audited_by)
    nodes: dict[int, list[int]] = {}
    for rank, holdings in held.items():
        for saved, origin, its_nodes in holdings.parcels:
            if saved == start:
                plan.holders.setdefault(origin, []).append(rank)
                nodes[origin] = its_nodes
    if start and (lacking := sorted(set(start.ranks) - nodes.keys())):
        raise Incomplete(
            f"no machine that answers has what machine {lacking[0]} had at the last checkpoint, "
            f"at {start.time / 1000:,.0f} ms"
        )
    ran = any(holdings.ran for holdings in held.values()) or not any(r.sure for r in reports.values())
    recoveries = last.generation.recoveries + (ran and not factors)
    before = [origin for _, origin in sorted((node, origin) for origin, its in nodes.items() for node in its)]
    # On other machines, what was learnt of their speeds no longer holds.
    alike = last.hosts_file == hosts_file
    placement = placer.place(reports, before if alike else [], factors)
    time = start.time if start else 0
    generation = Generation(number, ranks, placement, time, recoveries, bool(factors), run_id)
    return replace(plan, generation=generation)
