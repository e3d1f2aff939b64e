"""What the leader proposes: the next map, from this one and the hosts' reports. It has no clock and does no I/O."""

import dataclasses
from collections.abc import Callable, Collection
from functools import reduce
from typing import Final

from msgspec import json
from msgspec.structs import replace

from swapchain.cluster.config import Move
from swapchain.cluster.council.rules import Rules, View
from swapchain.cluster.decisions.absences import SILENCE_IN_A_STOP, left_out, told_to_stop
from swapchain.cluster.decisions.access import with_access, without_doubts
from swapchain.cluster.decisions.handover import hand_over
from swapchain.cluster.decisions.takeover import Terms, first_shards, follow
from swapchain.cluster.learnt import Learnt
from swapchain.cluster.map import Ending, FaultSet, Map, Record, Report, Saved, Shard

# In wall seconds.
_DOUBTFUL_AFTER: Final = 0.75  # a few reports are missing, or a new leader has had none
_PROBATION: Final = 5.0  # for a machine that has been left behind twice. It doubles each time
_REST: Final = 300.0  # and so does this

_MOST_ALARMS: Final = 7
_FORGOTTEN: Final = 0.25  # of an alarm, at each checkpoint
_MANY: Final = 8  # of so many machines, doing without a slow one costs less than trying it with less
# Of a machine's share, a move leaves it less than these.
_RELIEF: Final = 0.75
_FAR_BEHIND: Final = 0.6
_NONE: Final = FaultSet()

Reports = dict[int, Report]
# Each node's rank, from the machines that are to have work, the last placement, and factors for their shares.
# It raises `TimeoutError` while it is still at work, since a leader that is silent for so long is replaced.
Place = Callable[[Reports, list[int], dict[int, float]], list[int]]

# The rules of a host that decides nothing.
FOLLOWING: Final[Rules[Map, Map, Report]] = Rules(
    Map, Map, Report, Map(), lambda _, following: following, lambda map, view: [],
    excused=lambda map: {*map.left} - {*map.draining, *map.drained}, lineage=lambda map: map.lineage,
)  # fmt: skip


def rules(first: Callable[[], Map], place: Place, terms: Terms) -> Rules[Map, Map, Report]:
    """A council that has decided nothing yet goes on from the `first` map. Each decision bears its leader's life."""

    def changes(map: Map, view: View[Report]) -> list[Map]:
        try:
            following = decide(map if map.council else first(), view, place, terms)
        except TimeoutError:
            return []
        if following == map or following.phase == "gathering":
            return []
        return [replace(following, lineage=following.lineage.extended(view.life))]

    return dataclasses.replace(FOLLOWING, decide=changes, gone=lambda map: {*map.drained, *first().drained})


def decide(map: Map, view: View[Report], place: Place, terms: Terms) -> Map:
    """Returns an equal map if there is nothing to decide. What a lost machine had reported last is kept too."""
    following = _decide(map, view, place, terms)
    learnt = reduce(Learnt.merged, (heard.body.learnt for heard in view.reports.values()), map.learnt)
    return replace(following, learnt=learnt) if following != map or learnt.is_news_after(map.learnt) else map


def _decide(map: Map, view: View[Report], place: Place, terms: Terms) -> Map:
    reports = {rank: heard.body for rank, heard in view.reports.items() if not view.lapsed(rank)}
    if asked := [its.faults for report in reports.values() for its in report.shards if its.faults != _NONE]:
        map = replace(map, faults=reduce(FaultSet.merged, asked, map.faults))
    if map.phase == "gathering" or all(shard.state == "away" for shard in map.shards):
        # No node runs, so the user's code may be sealed anew, unless some host is still up with the last copy.
        offers = sorted(
            (not its.runs_them, r, its.seals) for r, its in reports.items() if its.seals is not None
        )
        if not offers:
            return map
        map = replace(map, seals=offers[0][2])
    if map.rewinds:
        return _decide_on_a_run(map, view, place)
    if map.phase == "gathering" and len(reports) < len(map.members):
        return map
    if (certain := without_doubts(with_access(map, reports), reports, view)) is None:
        return map
    map = certain
    if verdicts := [its.put_back for its in reports.values() if its.put_back is not None]:
        map = replace(map, put_back=all(verdicts))
    if map.restored or not map.shards:
        map = first_shards(map, place(reports, [], {}))
    return hand_over(follow(map, view, terms), view, terms)


def _decide_on_a_run(map: Map, view: View[Report], place: Place) -> Map:
    lives = _lives(map, view)
    if lives is None or map.phase == "finished":
        return map
    if map.phase == "stopped" and lives.items() & map.lives.items():  # only new hosts resume it
        return map
    if not _are_enough(map, lives):
        return replace(map, phase="waiting", lacking="") if map.phase == "running" else map
    reports = {rank: view.reports[rank].body for rank in lives}
    lost = any(lives.get(rank) != map.lives.get(rank) for rank in map.ranks)
    map = replace(
        map,
        lives=lives,
        stretch=view.stretch,
        left=told_to_stop(map, reports),
        leaving=tuple(rank for rank, report in reports.items() if report.leaving),
        stopping={reports[rank].stopping for rank in lives.keys() & map.ranks} == {True},
    )
    if map.phase != "running" or lost or _is_broken(map, reports):
        following = _rewind(map, _in_touch(map, reports), place, {})
        return replace(
            following, alarms=min(map.alarms + following.recoveries - map.recoveries, _MOST_ALARMS)
        )
    if any(reports[rank].generation != map.generation for rank in map.ranks):
        return map
    return _go_on(map, reports, place)


def _lives(map: Map, view: View[Report]) -> dict[int, int] | None:
    """Of the hosts that are there. None while in doubt, so that machines that fail together are lost together."""
    patience = replace(map, stretch=view.stretch).patience
    lost_s, doubtful_s = view.timing.right_s * patience, _DOUBTFUL_AFTER * patience
    lives = {r: heard.life for r, heard in sorted(view.reports.items()) if view.silent_s(r) <= lost_s}
    if view.led_s < doubtful_s and len(lives) < map.machines and lives != map.lives:
        return None
    if lives != map.lives and any(view.silent_s(rank) > doubtful_s for rank in lives):
        return None
    if all(view.reports[rank].body.stopping for rank in lives) and any(
        view.silent_s(rank) < SILENCE_IN_A_STOP for rank in map.ranks if rank not in lives
    ):
        return None
    return lives


def _are_enough(map: Map, ranks: Collection[int]) -> bool:
    """A council's first map needs every machine. Later, the loss of half of them at once is waited out."""
    if map.phase == "gathering":
        return len(ranks) == map.machines
    return 2 * len(ranks) > map.machines or 2 * len(map.lives.keys() & ranks) > len(map.lives)


def _is_broken(map: Map, reports: Reports) -> bool:
    """Whether the shards cannot go on, though all their hosts are there."""
    working = {rank: reports[rank] for rank in map.ranks}
    ours = [report for report in working.values() if report.generation == map.generation]
    if any(report.summary for report in ours) and all(report.summary or report.failed for report in ours):
        return False
    # The shards may still be fetching the checkpoint that they start from.
    holders = map.holders if map.kept and map.kept.generation < map.generation else {}
    return (
        any(report.failed for report in ours)
        or len(_in_touch(map, working)) < len(working)
        or any((map.kept, o) not in working[rank].holds for o, ranks in holders.items() for rank in ranks)
    )


def _in_touch(map: Map, reports: Reports) -> Reports:
    out = left_out({rank: report.misses for rank, report in reports.items()}, set(map.ranks))
    return {rank: report for rank, report in reports.items() if rank not in out}


def _holders(map: Map, reports: Reports) -> dict[int, list[int]]:
    origins = map.kept.ranks if map.kept else ()
    return {o: [rank for rank, its in reports.items() if (map.kept, o) in its.holds] for o in origins}


def _go_on(map: Map, reports: Reports, place: Place) -> Map:
    """All is well with the shards."""
    working = {rank: reports[rank] for rank in map.ranks}
    if all(report.summary or report.failed for report in working.values()):
        summary = max(report.summary for report in working.values())
        stopped = json.decode(summary, type=Ending).interrupted
        return replace(map, phase="stopped" if stopped else "finished", summary=summary, audited_by=map.ranks)
    before, (time, *others) = map.time, {report.copied for report in working.values()}
    if time > before and not others:
        kept = Saved(map.generation, time, tuple(map.ranks))
        rounds = min(report.rounds for report in working.values())
        map = replace(map, kept=kept, rounds=rounds, alarms=max(map.alarms - _FORGOTTEN, 0))
    if any(report.stopping or report.summary for report in working.values()):
        return map
    if (move := working[map.ranks[0]].move) and map.time >= move.time:
        return _move(map, working, move, place)
    # Machines are given work right after a checkpoint, when going back costs least, and only if it is not the last.
    if before < map.time and 2 * map.time - before < map.asking_ends:
        ready = {r: its for r, its in reports.items() if r in working or _wants_work(map, its)}
        if len(ready := _in_touch(map, ready)) > len(working):
            return _rewind(map, ready, place, {})
    return map


def _wants_work(map: Map, report: Report) -> bool:
    return report.rested and report.generation == map.generation and not report.stopping


def _move(map: Map, working: Reports, move: Move, place: Place) -> Map:
    """Beside a busy program a node waits for its core at every turn, however few there are. Such a machine rests."""
    slow = min(factors := move.factors, key=factors.__getitem__)
    record = map.records.get(slow, Record())
    least = _RELIEF if record.relieved or move.crowded else _FAR_BEHIND * (len(working) >= _MANY)
    if factors[slow] < least and 2 * (len(working) - 1) > map.machines:
        record = replace(record, rests=record.rests + 1, idle_s=_REST * 2**record.rests)
        working, factors = {rank: its for rank, its in working.items() if rank != slow}, {slow: 0.0}
    records = map.records | {slow: replace(record, relieved=record.relieved or factors[slow] < _RELIEF)}
    return _rewind(replace(map, records=records), working, place, factors)


def _rewind(map: Map, reports: Reports, place: Place, factors: dict[int, float]) -> Map:
    """These machines start new shards from the kept checkpoint. A move has `factors` for their shares."""
    holders = _holders(map, reports)
    if lacking := [origin for origin, ranks in holders.items() if not ranks]:
        what = f"what machine {lacking[0]} had at the last checkpoint, at {map.time / 1000:,.0f} ms"
        return replace(map, phase="waiting", lacking=f"no machine that answers has {what}", summary=b"")
    records, slow = dict(map.records), min(factors, key=factors.__getitem__, default=None)
    for rank in () if factors else set(map.ranks) - reports.keys():
        losses = (record := records.get(rank, Record())).losses
        records[rank] = replace(record, losses=losses + 1, idle_s=_PROBATION * (2**losses - 1))
    nodes: dict[int, list[int]] = {rank: [] for rank in reports}
    for node, rank in enumerate(place(reports, map.placement(), factors)):
        nodes[rank].append(node)
    generation = map.generation + 1
    return replace(
        map,
        phase="running",
        lacking="",
        records=records,
        generation=generation,
        shards=tuple(
            Shard(rank, generation, tuple(its), rank, life=map.lives[rank]) for rank, its in nodes.items()
        ),
        holders=holders,
        moved=None if slow is None else (slow, 1 - factors[slow]),
        recoveries=map.recoveries + (generation > 1 and not factors),
        summary=b"",
        audited_by=[],
    )
