"""The leader's decisions for a cluster that never goes back. Only what was lost starts again.

    starting --> serving --> ending --> away --> starting, with a higher epoch, on its own machine or on heirs

A shard is away once its machine's right to serve has run out, or its host has ended it. Only then do its neighbours go
on without it, and only then may its nodes start again. So no node ever serves in two places.
`health.py` says which machines are to blame, and this module what becomes of their shards.
"""

from collections import Counter
from collections.abc import Callable, Sequence
from itertools import takewhile
from statistics import fmean
from typing import Final, NamedTuple

from msgspec.structs import replace

from swapchain.cluster.choosing import choose, may_fail_together
from swapchain.cluster.council.rules import View
from swapchain.cluster.decisions.absences import present, told_to_stop
from swapchain.cluster.decisions.health import News, Reports, cut_off, is_given_up, judge, stuck
from swapchain.cluster.map import Map, ServingReport, Shard, ShardReport

WORTH_SPLITTING: Final = 16  # nodes
_WHOLE: Final = 0.75  # of a machine's share. A smaller shard is never split, which bounds their number


class Terms(NamedTuple):
    take_over_after: float | None  # wall seconds
    cores: Sequence[float]  # as in the hosts file
    split: Callable[[tuple[int, ...], float], list[tuple[int, ...]]]  # the first part has that fraction
    load: Callable[[tuple[int, ...]], int] = len
    asking_ends: int = 0  # the time after which only a run's drain is left

    def cores_of(self, rank: int) -> float:
        return self.cores[rank] if rank < len(self.cores) else fmean(self.cores)


def first_shards(map: Map, placement: list[int]) -> Map:
    nodes: dict[int, list[int]] = {}
    for node, rank in enumerate(placement):
        nodes.setdefault(rank, []).append(node)
    shards = (Shard(r, 0, tuple(its), r, "away", copies=(r,)) for r, its in sorted(nodes.items()))
    if not map.restored:
        return replace(map, shards=tuple(shards))
    (whole,) = map.shards
    heirs = (whole.heir(map.machines + each.rank, each.rank, each.nodes) for each in shards)
    return replace(map, shards=tuple(heirs) if map.machines > 1 else map.shards, restored=False)


def follow(map: Map, view: View[ServingReport], terms: Terms) -> Map:
    reports = present(view)
    told = {(its.number, its.epoch): its for report in reports.values() for its in report.shards}
    terms = terms if len(map.members) > 2 else terms._replace(take_over_after=None)
    map = judge(replace(map, stretch=view.stretch), view, reports, terms.take_over_after)
    voters = reports[view.rank].voters if view.rank in reports else ()
    map = _with_signals(map, reports, voters if terms.take_over_after else ())
    # Once the nodes have stopped, silence holds nobody up. The audit itself says how long it waits.
    over = any(report.over for report in reports.values())
    shards = [
        s if over and s.rank not in reports else _advance(map, s, view, told.get((s.number, s.epoch)))
        for s in map.shards
    ]
    news = {s.number: told[key] for s in shards if s.state != "away" and (key := (s.number, s.epoch)) in told}
    fired = {each for its in news.values() for each in its.fired}.union(map.fired)
    just_lost = any(new.state == "away" != old.state for new, old in zip(shards, map.shards, strict=True))
    map = replace(map, phase="running", shards=_let_serve(shards, news, reports), fired=tuple(sorted(fired)))
    evicted = stuck(map, news, reports)
    if just_lost or map.stopping or map.is_restarting:
        return _evict(map, evicted)
    if over:  # a machine that is back still has its files to give
        return _start_again(_evict(map, evicted), view, reports, terms._replace(take_over_after=None))
    if not evicted and (cut := cut_off(map, view, news, reports, bool(terms.take_over_after))):
        health = {rank: replace(map.health_of(rank), cut_off=True) for rank in cut}
        return _evict(replace(map, health=map.health | health), cut)
    if terms.take_over_after:
        map = _pass_on(map, news)
        if _possible_heirs(map, reports) - evicted:
            evicted |= {rank for rank, its in map.health.items() if its.flapping}
    return _start_again(_evict(map, evicted), view, reports, terms)


def _with_signals(map: Map, reports: Reports, voters: Sequence[int]) -> Map:
    """Signals stop the cluster if they reach every machine that has work and most of all, unless the rest can go on.

    There are no `voters` if the rest would not take over.
    """
    map = replace(map, left=told_to_stop(map, reports))
    signalled = {rank for rank, report in reports.items() if report.stopping}
    working = {shard.rank for shard in map.shards if shard.state != "away"}
    too_many = 2 * len(signalled) > len(map.members) and not map.can_do_without(signalled, voters)
    stops = signalled >= working and (too_many or signalled == map.lives.keys())
    return replace(map, stopping=bool(signalled) and (stops or map.stopping))


def _advance(map: Map, shard: Shard, view: View[ServingReport], report: ShardReport | None) -> Shard:
    heard = view.reports.get(shard.rank)
    if shard.state == "away":
        return shard
    ended = heard and heard.life == shard.life and heard.body.generation >= shard.epoch and report is None
    if ended or view.lapsed(shard.rank, shard.life):
        times = (its.reached for report in present(view).values() for its in report.shards)
        # Until it serves, the others go on without it.
        reached = min(filter(None, times), default=0) if shard.served >= shard.epoch else shard.reached
        return replace(shard, state="away", reached=reached)
    if report and report.start and report.start not in shard.starts[-1:]:
        shard = replace(shard, starts=(*shard.starts, report.start))
    if report and report.wants and report.wants.version == shard.version:
        former = tuple(sorted({*shard.former, *shard.copies} - {*report.wants.copies}))
        return replace(
            shard,
            copies=report.wants.copies,
            version=shard.version + 1,
            former=former,
            whole=False,
            unlisted=None,
        )
    if report is None:
        return shard
    whole = report.whole == shard.version
    return replace(shard, whole=whole, former=_still_needed(map, shard) if whole else shard.former)


def _still_needed(map: Map, shard: Shard) -> tuple[int, ...]:
    """While all the listed copies are in one zone, the former holders in others keep theirs, unless they are to go."""
    if not (shard.former and may_fail_together(map, shard.copies)):
        return ()
    going = {*map.leaving, *map.draining, *map.drained}
    return tuple(r for r in shard.former if r not in going and not may_fail_together(map, [*shard.copies, r]))


def _let_serve(shards: list[Shard], news: News, reports: Reports) -> tuple[Shard, ...]:
    """At a cluster's start they wait for each other, so that no link is cut. Only the very first waits for all."""
    ready = {number for number, its in news.items() if its.ready}
    held_up = {number for number, its in news.items() if its.waiting_for and its.epoch > 1}
    coming = {s.number for s in shards if s.rank in reports and not (s.unwanted or reports[s.rank].ailing)}
    if coming - ready - held_up and not any(shard.is_live for shard in shards):
        return tuple(shards)
    return tuple(
        replace(s, state="serving", served=s.epoch) if s.state == "starting" and s.number in ready else s
        for s in shards
    )


def _pass_on(map: Map, news: News) -> Map:
    """A shard that has long called a holder in vain, though that is there, tries each other machine once."""

    def moved(shard: Shard) -> Shard:
        awaited = map.lives.keys() & news[shard.number].awaits if shard.number in news else ()
        if not awaited or shard.state != "starting" or shard.unlisted:
            return shard
        tried = {each.rank for each in takewhile(lambda each: not each.served, reversed(shard.earlier))}
        others = choose(
            map, 1, map.staying() - tried - {shard.rank}, cost=lambda rank: (rank not in awaited,)
        )
        return replace(shard, state="ending", heirs=((others[0], shard.nodes),)) if others else shard

    return replace(map, shards=tuple(moved(shard) for shard in map.shards))


def _evict(map: Map, ranks: set[int]) -> Map:
    """Tells these machines to end their shards."""
    ended = {s.number: s.rank for s in map.shards if s.rank in ranks and s.state in ("starting", "serving")}
    shards = (replace(s, state="ending", unwanted=True) if s.number in ended else s for s in map.shards)
    before = {rank: map.health_of(rank) for rank in ended.values()}
    health = {rank: replace(its, evictions=its.evictions + 1) for rank, its in before.items()}
    return replace(map, shards=tuple(shards), health=map.health | health)


def _possible_heirs(map: Map, reports: Reports) -> set[int]:
    able = {rank for rank, report in reports.items() if not report.overdue}
    return able & map.staying() - {shard.rank for shard in map.shards if shard.unwanted}


def _start_again(map: Map, view: View[ServingReport], reports: Reports, terms: Terms) -> Map:
    epoch, wait_s = map.generation + 1, terms.take_over_after
    shards = [shard for shard in map.shards if shard.state != "away"]
    there = {rank for rank, report in reports.items() if not report.stopping}
    sound = _possible_heirs(map, reports)
    # No number is used twice, since a shard's heirs have higher ones.
    number = max([map.machines, *(shard.number + 1 for shard in map.shards)])
    for lost in (shard for shard in map.shards if shard.state == "away"):
        fresh = replace(lost, epoch=epoch, state="starting", unwanted=False, whole=False, heirs=())
        planned = lost.heirs if sound.issuperset(rank for rank, _ in lost.heirs) else ()
        is_due = lost.rank in map.leaving or (wait_s and is_given_up(map, lost, view, reports, wait_s))
        if planned or (sound and lost.rank not in sound and is_due):
            for rank, nodes in planned or inherit(map, lost, shards, sound, terms):
                shards.append(replace(fresh.heir(number, rank, nodes), life=map.lives[rank]))
                number += 1
        elif lost.rank in there and not (lost.unwanted and lost.rank in map.ailing):
            shards.append(replace(fresh, life=map.lives[lost.rank]))
        else:
            shards.append(lost)
    generation = max([map.generation, *(shard.epoch for shard in shards)])
    return replace(map, shards=tuple(sorted(shards, key=lambda s: s.number)), generation=generation)


def inherit(
    map: Map, lost: Shard, others: list[Shard], sound: set[int], terms: Terms
) -> list[tuple[int, tuple[int, ...]]]:
    """A spare takes all. Otherwise the holders are best, since they have the least to fetch.

    Machines that have been in trouble before come last. Two heirs that are equally good share a large shard.
    """
    loads: Counter[int] = Counter()
    for shard in others:
        loads[shard.rank] += len(shard.nodes)

    def cost(rank: int) -> tuple[int, bool, bool, float]:
        health, load = map.health_of(rank), loads[rank]
        return health.troubles, load > 0, rank not in lost.copies, load / terms.cores_of(rank)

    heirs = choose(map, 2, sound, cost=cost)
    share = sum(len(shard.nodes) for shard in map.shards) / len(map.members)
    alike = len(heirs) == 2 and cost(heirs[0])[:2] == cost(heirs[1])[:2] and loads[heirs[0]]
    splits = alike and len(lost.nodes) >= max(WORTH_SPLITTING, _WHOLE * share)
    return list(zip(heirs, terms.split(lost.nodes, 0.5) if splits else [lost.nodes], strict=False))
