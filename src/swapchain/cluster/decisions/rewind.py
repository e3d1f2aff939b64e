"""The leader's decisions for a run that rewinds. Whatever goes wrong, all shards start again from a checkpoint.

    gathering --> running --> finished
                   ^   |
                   |   +----> waiting, for machines or for a parcel; or stopped, by a signal
                   +----------------+

Each such start is a new generation, with a new placement. That is also how nodes are moved off a slow machine, and how
a machine that is back gets work again.
"""

from collections.abc import Set
from statistics import median
from typing import Final

from msgspec import json
from msgspec.structs import replace

from swapchain.cluster.choosing import left_out, may_fail_together
from swapchain.cluster.config import Move
from swapchain.cluster.council.rules import View
from swapchain.cluster.decisions.absences import SILENCE_IN_A_STOP, told_to_stop
from swapchain.cluster.decisions.placer import Place
from swapchain.cluster.map import Ending, Map, Record, RewindingReport, Saved, Shard
from swapchain.cluster.tolerance import are_enough_for_a_run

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
_CROWDED: Final = 0.88  # of the time that most machines' cores give, a crowded one's give less than this

Reports = dict[int, RewindingReport]


def rewind_or_go_on(map: Map, view: View[RewindingReport], place: Place, asking_ends: int) -> Map:
    """After the time `asking_ends`, only the run's drain is left."""
    lives = _lives(map, view)
    if lives is None or map.phase == "finished":
        return map
    if map.phase == "stopped" and lives.items() & map.lives.items():  # only new hosts resume it
        return map
    if map.phase == "gathering" and len(lives) < map.machines:  # a council's first map needs every machine
        return map
    if not are_enough_for_a_run(map, lives.keys()):
        return _with(replace(map, phase="waiting"), lacking="") if map.phase == "running" else map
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
    if not (map.generation or map.kept):
        return _begin(map, _in_touch(map, reports), place)
    if map.phase != "running" or lost or _is_broken(map, reports):
        following = _rewind(map, _in_touch(map, reports), place, {})
        alarms = map.rewinding.alarms + following.rewinding.recoveries - map.rewinding.recoveries
        return _with(following, alarms=min(alarms, _MOST_ALARMS))
    if any(reports[rank].generation != map.generation for rank in map.ranks):
        return map
    return _go_on(map, reports, place, asking_ends)


def _begin(map: Map, reports: Reports, place: Place) -> Map:
    """A crowded machine would hold all others up, however few nodes it had. Of many, a few rest from the start."""
    least = _CROWDED * median(report.given for report in reports.values())
    crowded = sorted((report.given, rank) for rank, report in reports.items() if report.given < least)
    resting: dict[int, Record] = {}
    for _, rank in crowded[: len(reports) // _MANY]:
        if _may_rest(map, rank, reports.keys() - resting.keys()):
            resting[rank] = Record(rests=1, idle_s=_REST)
    working = {rank: report for rank, report in reports.items() if rank not in resting}
    return _rewind(_with(map, records=map.rewinding.records | resting), working, place, {})


def _may_rest(map: Map, rank: int, working: Set[int]) -> bool:
    """Only machines with work hold checkpoints, so those must not come to lie in one zone."""
    return may_fail_together(map, working) or not may_fail_together(map, working - {rank})


def _with(map: Map, **changes: object) -> Map:
    return replace(map, rewinding=replace(map.rewinding, **changes))


def _lives(map: Map, view: View[RewindingReport]) -> dict[int, int] | None:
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


def _is_broken(map: Map, reports: Reports) -> bool:
    """Whether the shards cannot go on, though all their hosts are there."""
    working = {rank: reports[rank] for rank in map.ranks}
    ours = [report for report in working.values() if report.generation == map.generation]
    if any(report.summary for report in ours) and all(report.summary or report.failed for report in ours):
        return False
    # The shards may still be fetching the checkpoint that they start from.
    holders = map.rewinding.holders if map.kept and map.kept.generation < map.generation else {}
    return (
        any(report.failed for report in ours)
        or len(_in_touch(map, working)) < len(working)
        or any((map.kept, o) not in working[rank].holds for o, ranks in holders.items() for rank in ranks)
    )


def _in_touch(map: Map, reports: Reports) -> Reports:
    misses = {rank: report.misses for rank, report in reports.items()}
    holders = [{*ranks} for ranks in _holders(map, reports).values()] if any(misses.values()) else []
    out = left_out(misses, set(map.ranks), holders)
    return {rank: report for rank, report in reports.items() if rank not in out}


def _holders(map: Map, reports: Reports) -> dict[int, list[int]]:
    origins = map.kept.ranks if map.kept else ()
    return {o: [rank for rank, its in reports.items() if (map.kept, o) in its.holds] for o in origins}


def _go_on(map: Map, reports: Reports, place: Place, asking_ends: int) -> Map:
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
        map = _with(replace(map, kept=kept), rounds=rounds, alarms=max(map.rewinding.alarms - _FORGOTTEN, 0))
    if any(report.stopping or report.summary for report in working.values()):
        return map
    if (move := working[map.ranks[0]].move) and map.time >= move.time:
        return _move(map, working, move, place)
    # Machines are given work right after a checkpoint, when going back costs least, and only if it is not the last.
    if before < map.time and 2 * map.time - before < asking_ends:
        ready = {r: its for r, its in reports.items() if r in working or _wants_work(map, its)}
        if len(ready := _in_touch(map, ready)) > len(working):
            return _rewind(map, ready, place, {})
    return map


def _wants_work(map: Map, report: RewindingReport) -> bool:
    return report.rested and report.generation == map.generation and not report.stopping


def _move(map: Map, working: Reports, move: Move, place: Place) -> Map:
    """Beside a busy program a node waits for its core at every turn, however few there are. Such a machine rests."""
    slow = min(factors := move.factors, key=factors.__getitem__)
    record = map.rewinding.records.get(slow, Record())
    least = _RELIEF if record.relieved or move.crowded else _FAR_BEHIND * (len(working) >= _MANY)
    if (
        factors[slow] < least
        and 2 * (len(working) - 1) > map.machines
        and _may_rest(map, slow, working.keys())
    ):
        record = replace(record, rests=record.rests + 1, idle_s=_REST * 2**record.rests)
        working, factors = {rank: its for rank, its in working.items() if rank != slow}, {slow: 0.0}
    records = map.rewinding.records | {
        slow: replace(record, relieved=record.relieved or factors[slow] < _RELIEF)
    }
    return _rewind(_with(map, records=records), working, place, factors)


def _rewind(map: Map, reports: Reports, place: Place, factors: dict[int, float]) -> Map:
    """These machines start new shards from the kept checkpoint. A move has `factors` for their shares."""
    holders = _holders(map, reports)
    if lacking := [origin for origin, ranks in holders.items() if not ranks]:
        what = f"what machine {lacking[0]} had at the last checkpoint, at {map.time / 1000:,.0f} ms"
        return _with(
            replace(map, phase="waiting", summary=b""), lacking=f"no machine that answers has {what}"
        )
    records, slow = dict(map.rewinding.records), min(factors, key=factors.__getitem__, default=None)
    for rank in () if factors else set(map.ranks) - reports.keys():
        losses = (record := records.get(rank, Record())).losses
        records[rank] = replace(record, losses=losses + 1, idle_s=_PROBATION * (2**losses - 1))
    nodes: dict[int, list[int]] = {rank: [] for rank in reports}
    for node, rank in enumerate(place(reports, map.placement(), factors)):
        nodes[rank].append(node)
    generation = map.generation + 1
    shards = (Shard(r, generation, tuple(its), r, life=map.lives[r]) for r, its in nodes.items())
    return _with(
        replace(
            map, phase="running", generation=generation, shards=tuple(shards), summary=b"", audited_by=[]
        ),
        lacking="",
        records=records,
        holders=holders,
        moved=None if slow is None else (slow, 1 - factors[slow]),
        recoveries=map.rewinding.recoveries + (generation > 1 and not factors),
    )
