"""What the leader proposes: the next map, from this one and the hosts' reports. It has no clock and does no I/O."""

import dataclasses
from collections.abc import Callable
from functools import reduce
from typing import Final, TypeVar, cast

from msgspec.structs import replace

from swapchain.cluster.choosing import next_voters
from swapchain.cluster.council.rules import Rules, View
from swapchain.cluster.decisions.absences import present
from swapchain.cluster.decisions.access import with_access
from swapchain.cluster.decisions.forgetting import without_forgettable
from swapchain.cluster.decisions.handover import hand_over
from swapchain.cluster.decisions.placer import Place
from swapchain.cluster.decisions.restart import terms_after_restart, with_restart
from swapchain.cluster.decisions.review import reviewed
from swapchain.cluster.decisions.rewind import rewind_or_go_on
from swapchain.cluster.decisions.takeover import Terms, first_shards, follow
from swapchain.cluster.learnt import Learnt
from swapchain.cluster.map import FaultSet, Map, Report, RewindingReport, ServingReport

_NONE: Final = FaultSet()

_Kind = TypeVar("_Kind", bound=Report)


def _expected_back(map: Map) -> set[int]:
    if map.is_restarting:
        return set()
    flapping = {rank for rank, its in map.health.items() if its.flapping}
    return {*map.left, *flapping} - {*map.draining, *map.drained}


# The rules of a host that decides nothing.
FOLLOWING: Final[Rules[Map, Map, Report]] = Rules(
    Map, Map, RewindingReport | ServingReport, Map(), lambda _, following: following, lambda map, view: [],
    excused=_expected_back, next_voters=next_voters, lineage=lambda map: map.lineage,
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
    reports = present(view)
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
    map = _with_zones(map, reports)
    if map.rewinds:
        return rewind_or_go_on(map, _of_kind(view, RewindingReport), place, terms.asking_ends)
    return _keep_serving(map, _of_kind(view, ServingReport), place, terms)


def _with_zones(map: Map, reports: dict[int, Report]) -> Map:
    """Each host names its own zone, so a cluster can be given zones by restarting its hosts one by one."""
    named = map.zones | {rank: report.zone for rank, report in reports.items()}
    return replace(map, zones={rank: named[rank] for rank in map.members if named.get(rank)})


def _of_kind(view: View[Report], kind: type[_Kind]) -> View[_Kind]:
    """A host of the other kind could not do what the map says, so it counts as absent."""
    reports = {rank: heard for rank, heard in view.reports.items() if isinstance(heard.body, kind)}
    return cast(View[_Kind], dataclasses.replace(view, reports=reports))


def _keep_serving(map: Map, view: View[ServingReport], place: Place, terms: Terms) -> Map:
    reports = present(view)
    if map.phase == "gathering" and len(reports) < len(map.members):
        return map
    if (after_review := reviewed(map, view)) is None:
        return map
    map = with_access(after_review, reports)
    if map.restored or not map.shards:
        map = first_shards(map, place(reports, [], {}))
    map = with_restart(follow(map, view, terms_after_restart(map, terms)), view)
    return map if map.is_restarting else without_forgettable(hand_over(map, view, terms), reports)
