"""The leader's decisions for `swapchain restart`.

    answering --> stopping --> stopped

While they are *answering*, the sites answer their built-in clients as before a handover, and voters that are away lose
their seats, since a start of all would wait for them. While they are *stopping*, the shards agree on a time and go on
to it. Until then the restart is called off if a machine comes or goes. Once they are *stopped*, the shards are ended,
and no shard starts again until every host has made way for its successor.
"""

from typing import Final

from msgspec.structs import replace

from swapchain.cluster.council.rules import View
from swapchain.cluster.decisions.absences import present
from swapchain.cluster.decisions.takeover import Terms
from swapchain.cluster.map import Map, Restart, ServingReport

_LOADS_WITHIN: Final = 10.0  # wall seconds, for a successor that is slower than the rest


def with_restart(map: Map, view: View[ServingReport]) -> Map:
    reports = present(view)
    shards = [its for report in reports.values() for its in report.shards]
    is_ending = any(its.closing or its.over or its.stopping for its in reports.values())
    is_calm = map.is_at_rest and not is_ending and not any(its.stuck for its in shards)
    restart = map.restart
    if restart.stage == "stopped":
        is_asked = any(its.restart == map.lives for its in reports.values()) and not map.is_restarting
        return replace(map, restart=Restart(map.lives, "answering")) if is_asked and is_calm else map
    if map.lives != restart.lives or not is_calm:
        return replace(map, restart=Restart())
    if reports.keys() != {*map.lives, view.rank}:  # this leader is new
        return map
    if restart.stage == "answering":
        is_ready = map.lives.keys() >= {*reports[view.rank].voters} and not any(
            its.owes_answers for its in shards
        )
        return replace(map, restart=replace(restart, stage="stopping")) if is_ready else map
    times = {its.stands_at for its in shards}
    if 0 not in times and (None in times or len(times) > 1):
        return map
    ending = tuple(replace(shard, state="ending") if shard.is_live else shard for shard in map.shards)
    time = 0 if 0 in times else max(filter(None, times), default=0)
    return replace(map, shards=ending, restart=Restart(restart.lives, "stopped", time, map.generation))


def terms_after_restart(map: Map, terms: Terms) -> Terms:
    """A machine whose successor is still loading keeps its nodes for longer than one that is simply silent."""
    is_awaited = any(s.state == "away" and s.life == map.restart.lives.get(s.rank) for s in map.shards)
    if is_awaited and terms.take_over_after:
        return terms._replace(take_over_after=max(terms.take_over_after, _LOADS_WITHIN))
    return terms
