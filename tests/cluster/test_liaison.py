"""The time that a shard reports is one that every live shard has got to. A lost shard's traces are judged by it."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from swapchain.cluster.control.census import Census, Extremes, Least, ShardState, extremes_of, unheard
from swapchain.cluster.map import ShardReport
from swapchain.cluster.shard import liaison

OWN_TIME = 1_800_000


def census_of(*parts):
    return Census(0, extremes_of(parts), extremes_of(parts))


def at(time):
    return Extremes(Least(reached=time))


def reported(monkeypatch, *censuses):
    """What a running shard reports after each."""
    coming, times = iter(censuses), []
    membership = SimpleNamespace(state=ShardState("running"), census=next(coming), most=Extremes().most)
    context = SimpleNamespace(report=ShardReport(1, 1), right_to_serve=Mock())

    def next_census(_):
        times.append(context.report.reached)
        membership.census = next(coming)

    monkeypatch.setattr(liaison, "sleep", next_census)
    monkeypatch.setattr(liaison, "AwakeClock", lambda _: lambda: float(len(times)))
    time, bridge = SimpleNamespace(reached=lambda: OWN_TIME), SimpleNamespace(missed=tuple)
    with pytest.raises(StopIteration):
        liaison.Liaison(context, time, membership, bridge, SimpleNamespace(misses=()))._work(Mock())
    return times


def test_a_shard_that_a_new_leader_never_heard_is_not_taken_to_have_gone_on(monkeypatch):
    heard, not_heard = census_of(at(165_000), at(170_000)), census_of(unheard(True), at(OWN_TIME))
    assert reported(monkeypatch, heard, not_heard, census_of(at(OWN_TIME))) == [165_000, 165_000, OWN_TIME]


def test_a_shard_that_is_alone_reports_its_own_time(monkeypatch):
    assert reported(monkeypatch, census_of()) == [OWN_TIME]
