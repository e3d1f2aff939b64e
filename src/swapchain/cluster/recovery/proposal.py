"""Works out the next generation, and has it accepted."""

from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from swapchain.cluster.config import Generation, HostConfig
from swapchain.cluster.recovery.messages import Accept, Holdings, Plan, Promise, Report
from swapchain.cluster.recovery.peers import Peers, Unavailable


class Incomplete(Exception):
    """These machines lack a part of the checkpoint."""


def is_quorum(reports: Collection[Report], machines: int) -> bool:
    """Whether they know all that any majority has accepted, even if one that has just started has an old folder."""
    if len(reports) == machines:
        return True
    trusted = len(reports) - (not all(report.sure for report in reports))
    return any(r.known for r in reports) and 2 * len(reports) > machines and 2 * trusted >= machines


def propose(
    config: HostConfig, peers: Peers, number: int, reports: dict[int, Report], factors: dict[int, float]
) -> None:
    """A generation of the machines of these reports, with their shares changed by these factors, if any.

    Raises `Unavailable` if one does not go along.
    """
    ranks = sorted(reports)
    with ThreadPoolExecutor(len(ranks)) as pool:
        answers = pool.map(lambda rank: peers.ask(rank, Promise(number), Holdings | None), ranks)
        held = dict(zip(ranks, answers, strict=True))
        if any(held[rank] is None or held[rank].life != reports[rank].life for rank in ranks):
            raise Unavailable
        plan = _plan(config, number, reports, held, factors)
        if not all(list(pool.map(lambda rank: peers.ask(rank, Accept(plan), bool), ranks))):
            raise Unavailable


def _plan(
    config: HostConfig, number: int, reports: dict[int, Report], held: dict[int, Holdings],
    factors: dict[int, float],
) -> Plan:  # fmt: skip
    ranks, votes = sorted(held), [holdings.votes for holdings in held.values()]
    latest = max(votes, key=lambda one: one.age())
    same = [one for one in votes if one.age()[0] == latest.age()[0]]
    start = max(same, key=lambda one: one.age()[2]).kept
    hosts_file, lives = reports[config.rank].identity["hosts file"], {r: held[r].life for r in ranks}
    plan, last = Plan(Generation(number, ranks), hosts_file, lives, start, {}), latest.plan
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
    placement = _place(config, reports, before if alike else [], factors)
    time = start.time if start else 0
    return replace(plan, generation=Generation(number, ranks, placement, time, recoveries, bool(factors)))


def _place(
    config: HostConfig, reports: dict[int, Report], before: list[int], factors: dict[int, float]
) -> list[int]:
    """The machines keep their shares from `before`. One that had none gets the mean for each of its cores."""
    from swapchain.cluster.placement.partition import divide, weigh  # with NumPy
    from swapchain.cluster.placement.shifting import loads_of, shift
    from swapchain.planning.network import Network

    ranks = sorted(reports)
    if set(before) == set(ranks) and not factors:
        return before
    given = any(machine.cores != 1 for machine in config.machines)
    cores = {rank: config.machines[rank].cores if given else float(reports[rank].cores) for rank in ranks}
    weights = weigh(Network(config.scenario))
    if staying := set(before).intersection(ranks):
        loads = loads_of(weights, before)
        mean = sum(loads[rank] for rank in staying) / sum(cores[rank] for rank in staying)
        shares = {rank: (loads[rank] or mean * cores[rank]) * factors.get(rank, 1) for rank in ranks}
        return shift(weights, before, shares)
    return [ranks[part] for part in divide(weights, list(cores.values()))]
