"""A setback is what stopped the run, and never how long one machine was away."""

from swapchain.cluster.audit.final import _combine
from swapchain.cluster.config import Beat, Past
from swapchain.cluster.host.timeline import Timeline
from swapchain.cluster.map import Map, Saved
from swapchain.formats.folder import EngineFacts, SeenSetback, joined_setbacks


def seen(*spans):
    return [SeenSetback("recovery", stopped, 0.0, after, until) for after, until, stopped in spans]


def test_machines_that_were_away_by_turns_give_each_setback_once():
    first = seen((1, 3, 60.0), (3, 4, 4.0), (4, 5, 5.0), (5, 7, 7.0))
    second = seen((1, 2, 2.0), (2, 3, 3.0), (3, 5, 90.0), (5, 7, 7.0))
    assert [each.stopped for each in joined_setbacks([first, second])] == [2, 3, 4, 5, 7]


def test_a_setback_is_listed_though_no_machine_that_saw_it_is_there_at_the_end():
    timeline, last = Timeline(), EngineFacts(1, 1.0, 0, setbacks=seen((3, 4, 4.0)))
    timeline.take(2, Beat(5000, Past(setbacks=seen((1, 2, 2.0))), None))
    map = Map(learnt=Map().learnt.merged(timeline.learnt()))
    assert [each.stopped for each in _combine({0: last}, map).setbacks] == [2, 4]


def test_a_machine_records_no_setback_for_a_time_in_which_the_others_went_on():
    timeline = Timeline()
    timeline.take(1, Beat(5000, Past(), None))
    assert timeline.before(Map(generation=3, kept=Saved(2, 9000, (0, 1)))).pending is None
    failed_start = timeline.before(Map(generation=3, kept=Saved(1, 4000, (0, 1)))).pending
    assert (failed_start.after, failed_start.until) == (1, 3)
