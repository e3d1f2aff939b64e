"""Judges the machines of a cluster that stays up: which are there, which are fit, and which must give up their nodes.

The evidence is what the hosts report and how steadily the leader hears them. The verdicts go into the map, as
`lives` and `health`. A machine is blamed only while most others are sound, because moving its nodes would not help
against a fault that most of them share.
"""

from typing import Final

from msgspec.structs import replace

from swapchain.cluster.choosing import left_out
from swapchain.cluster.council.rules import View
from swapchain.cluster.decisions.slowness import with_slowness
from swapchain.cluster.health import SOUND, Health
from swapchain.cluster.map import Map, ServingReport, Shard, ShardReport

# In wall seconds.
_RECONNECTING: Final = 3.0  # after an election, in which shards may still miss each other
_JUST_NOW: Final = 1.0
_GONE_AFTER: Final = 60.0  # of unbroken silence, after which a machine is lost rather than flapping

# A machine is flapping if its recent silences add up to the wait for a takeover.
_RECENT: Final = 20  # of those waits
_FEWEST_SILENCES: Final = 3  # so each counts for a third of that wait at most

Reports = dict[int, ServingReport]  # by rank, of the hosts that may have a right to serve
News = dict[int, ShardReport]  # by number, of the shards that are in force


def judge(map: Map, view: View[ServingReport], reports: Reports, take_over_after: float | None) -> Map:
    """Brings `lives` and `health` up to date. What a new leader has not yet heard about stays as it was."""
    lives = {rank: life for rank, life in map.lives.items() if not view.lapsed(rank)}
    lives |= {rank: view.reports[rank].life for rank in reports}
    mended = {rank for rank, report in reports.items() if report.mended} - _apart(map, reports)
    flapping = _flapping(map, view, take_over_after) if take_over_after else set()
    all_are_needed = len(map.fit() & lives.keys()) < 2  # for a write's two copies

    def health_of(rank: int) -> Health:
        was = map.health_of(rank)
        health = replace(
            was,
            bad_disk=reports[rank].ailing if rank in reports else was.bad_disk and rank in lives,
            cut_off=was.cut_off and rank in lives and rank not in mended,
        )
        if all_are_needed or view.silent_s(rank) > _GONE_AFTER or _is_steady(view, rank, was.probation_s):
            return replace(health, flapping=False)
        if rank in flapping and not was.flapping:
            return replace(health, flapping=True, flaps=was.flaps + 1)
        return health

    health = {rank: its for rank in map.members if (its := health_of(rank)) != SOUND}
    map = replace(map, lives=lives, last_lives=map.last_lives | lives, health=health)
    return with_slowness(map, reports, takes_over=bool(take_over_after))


def _is_steady(view: View[ServingReport], rank: int, seconds: float) -> bool:
    """Whether this leader has heard the machine for so long with no break."""
    return view.led_s > seconds and not view.lapsed(rank) and not view.silences(rank, seconds)


def _flapping(map: Map, view: View[ServingReport], wait_s: float) -> set[int]:
    """The machines that have just fallen silent once too often."""
    share_s = wait_s / _FEWEST_SILENCES
    shares = {
        rank: sum(min(length / share_s, 1) for length in view.silences(rank, _RECENT * wait_s))
        for rank in map.members
    }
    flapping = {r for r in map.members if shares[r] >= _FEWEST_SILENCES and view.silences(r, _JUST_NOW)}
    steady = {rank for rank in map.fit() if shares.get(rank, 0) <= _FEWEST_SILENCES / 2}
    return flapping if 2 * len(steady) > len(map.lives.keys() | flapping) else set()


def _apart(map: Map, reports: Reports) -> set[int]:
    """The machines without which all hosts can call each other, if most would be left."""
    misses = {rank: report.misses for rank, report in reports.items() if not report.ailing}
    # A machine with work gives way to those without only if that leaves more machines.
    apart = min(left_out(misses, {*map.ranks} - {*map.cut_off}), left_out(misses, ()), key=len)
    return apart if 2 * len(apart) < len(misses) else set()


def stuck(map: Map, news: News, reports: Reports) -> set[int]:
    """The machines whose shards cannot go on, if most others are sound. If all share one disk, they all wait."""
    running = [shard for shard in map.shards if shard.number in news]
    found = {s.rank for s in running if news[s.number].stuck or reports[s.rank].overdue}
    return found if 2 * len(map.lives.keys() - found - {*map.ailing}) > len(map.lives) else set()


def cut_off(map: Map, view: View[ServingReport], news: News, reports: Reports, takes_over: bool) -> set[int]:
    """The machines that must give way, so that the rest all reach each other.

    A shard that is starting holds nobody up, so it gives way to one that serves, and only if it can start elsewhere.
    """
    if view.led_s < _RECONNECTING * view.stretch or any(shard.state == "ending" for shard in map.shards):
        return set()
    serving = {shard.rank for shard in map.shards if shard.is_live}
    out = {*map.cut_off} - {shard.rank for shard in map.shards if shard.state != "away"}
    apart = _apart(map, reports)
    # Without takeovers the hosts' word stops a shard that serves only if more machines can then come back.
    if (takes_over or not serving or len(apart) < len(out)) and (cut := apart - out):
        return cut
    needed = serving | (map.lives.keys() - {*map.ranks, *map.ailing})  # a spare may hold copies
    misses: dict[int, set[int]] = {rank: set() for rank in needed}
    for shard in map.shards:
        if shard.number in news and (shard.is_live or takes_over):
            misses.setdefault(shard.rank, set()).update(needed.intersection(news[shard.number].misses))
    return left_out(misses, serving)


def is_given_up(map: Map, shard: Shard, view: View[ServingReport], reports: Reports, wait_s: float) -> bool:
    """Whether a shard that is away has waited long enough for its own machine."""
    health = map.health_of(shard.rank)
    if health.flapping or health.is_relieved or (shard.rank in reports and reports[shard.rank].overdue):
        return True
    # A machine that this leader has never heard has mostly been silent since before the election.
    silent_s = view.silent_s(shard.rank) + view.timing.election_s * (shard.rank not in view.reports)
    # A starved host has a longer right to serve, and after that as long as any other to come back.
    extra_s = (view.reports.get(shard.rank) or view).extra_s
    return silent_s - max(extra_s, (view.shared_stretch - 1) * view.timing.right_s) > wait_s
