"""The pace that a shard sets while another is away, and when it lets the run end."""

from itertools import count
from unittest.mock import Mock

import pytest

from swapchain.cluster.config import RunOptions
from swapchain.cluster.control.census import Extremes, Most, ShardState
from swapchain.cluster.map import Map, Shard
from swapchain.cluster.shard.ending import Ending
from swapchain.cluster.shard.run_control import RunController
from swapchain.planning.network import Network
from swapchain.protocol.interfaces import NEVER
from swapchain.scenario.load import load_scenario


class Host:
    def __init__(self, **census):
        context, injector = Mock(hosts=[]), Mock()
        self.membership = Mock(state=ShardState("running"), most=Most(**census))
        context.planner.network, context.config.options = Network(load_scenario("demo")), RunOptions()
        context.feed.map.return_value = Map()
        injector.real.in_force.return_value, injector.schedule.next_time.return_value = False, NEVER
        injector.next_stop.return_value = NEVER
        context.right_to_serve.not_before.return_value = 0
        self._time = Mock(still_for=0.0, reached=lambda: 0, unused=lambda: 1, has_passed=lambda _: False)
        self._bridge = Mock(skip_to=lambda: 0, spoils_the_run=lambda: False)
        self._controller = RunController(context, Mock(), injector, self._time, self.membership, self._bridge)

    def pace(self, measured, silent):
        self._time.steady_speed.return_value, self._bridge.silent.return_value = measured, silent
        self._controller.step()
        return self._time.step.call_args.args[1]


def test_a_host_that_joins_while_a_machine_is_away_does_not_slow_the_others():
    first = Host()
    assert first.pace(0.8, silent=[]) is None
    assert first.pace(0.0, silent=[2]) == 0.8
    joined = Host(usual_speed=first.membership.state.usual_speed)
    assert joined.pace(0.0, silent=[2]) == 0.8
    joined.membership.most = Most()
    assert joined.pace(0.0, silent=[0, 2]) == 0.8


def test_after_a_takeover_time_is_not_paced_until_the_ledgers_have_had_time_to_reconcile():
    host = Host(hurry_to=10**6)
    assert host.pace(0.0, silent=[2]) is None
    host._time.reached = lambda: 10**6
    assert host.pace(0.0, silent=[2]) is not None


def test_down_gives_up_on_a_majority_only_once_that_has_been_missing_for_long():
    controller = (host := Host())._controller
    host.membership.state.closing, host._time.still_for = True, 30.0
    controller._wall, controller._time.may_end_at = count().__next__, NEVER  # a second for each step
    for held, seconds, over in [(True, 30, False), (False, 3, False), (True, 1, False), (False, 11, True)]:
        controller._context.right_to_serve.is_held.return_value = held
        for _ in range(seconds):
            host.pace(0.0, silent=[])
        assert controller.over == over


@pytest.mark.parametrize("state", ["serving", "starting", "ending", "away"])
def test_a_drain_ends_only_once_every_shard_serves_whatever_an_older_census_says(state):
    context = Mock(bounds=Mock(earliest=lambda: 0))
    context.planner.network = Network(load_scenario("demo"))
    context.feed.map.return_value = Map(shards=(Shard(0, 1, (0,), 0), Shard(1, 1, (1,), 1, state)))
    processes = Mock(answers_due=lambda: False, unsettled=list)
    injector = Mock(holds_time=bool, healing=bool, rolling_back=bool, last_undo=int, next_heal=lambda: NEVER)
    injector.schedule.next_time.return_value = NEVER
    ending = Ending(context, processes, injector, Mock(unused=lambda: 1))
    all_settled = Extremes(most=Most(at=1, answered=1))
    assert ending.is_over(all_settled, hopeful=True) == (state == "serving")
