"""What `fault` and the metrics make of a shard's own answer."""

from threading import RLock
from unittest.mock import MagicMock

import pytest

from swapchain.cluster import counter_layout
from swapchain.cluster.config import Machine
from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.host.commands import _sum
from swapchain.cluster.map import FaultSet, Map, ShardReport
from swapchain.cluster.shard import control_server
from swapchain.cluster.shard.faults.live_faults import LiveFaults
from swapchain.errors import RunFailed
from swapchain.formats.scenario_model import Fault
from swapchain.monitor.metrics import _of_the_cluster
from swapchain.monitor.overview import describe, overview, problems
from swapchain.scenario.load import load_scenario

KILL = Fault(do="kill", at_ms=100, for_ms=20, nodes=(0,))


@pytest.fixture
def answer(monkeypatch):
    """Of a machine whose one shard has node 0, and started at `origin`."""
    monkeypatch.setattr(control_server, "QubitService", MagicMock())
    monkeypatch.setattr(control_server, "failure_of", lambda *_: "")

    def answer(origin=0, fault=KILL, losses=(), slow_clients=()):
        context = MagicMock(places={0: 0}, has_holders=False, report=ShardReport(0, 1))
        context.feed.map.return_value = Map(faults=FaultSet({0: fault}))
        context.slot.return_value = memoryview(bytes(8 * counter_layout.SLOT)).cast("q")
        context.hold_budgets.warnings.return_value = slow_clients
        part = MagicMock(losses=losses, healed=-1)
        part.state.phase, part.state.origin = "running", origin
        part.reached.return_value, part.speed.return_value, part.rate.return_value = 200_000, 1.0, 0.0
        part.waiting_for.return_value, part.taken_hold.return_value = "", [0]
        part.in_force.return_value, part.total.return_value = {0: fault}, 0
        server = control_server.ControlServer(context, RLock(), *[part] * 9, LiveFaults(context))
        return {0: _sum([server._status(True)], control_server.HostStatus("running", *[0] * 8))}

    return answer


def view(statuses):
    return overview(load_scenario("demo"), (Machine("here", 7400),), statuses)


def test_a_fault_is_confirmed_only_if_its_shard_was_there_for_it(answer):
    control = MagicMock()
    control._command.return_value = 0
    control._await.return_value = [*answer(origin=119_999).values()]
    assert ControlClient.inject(control, KILL) == 0
    control._await.return_value = [*answer(origin=120_000).values()]
    with pytest.raises(RunFailed, match="may not have been carried out"):
        ControlClient.inject(control, KILL)


@pytest.mark.parametrize("losses", [[], ["a loss"]])
def test_a_slow_client_is_shown_but_raises_no_alarm_for_ledgers(answer, losses):
    seen = view(answer(losses=losses, slow_clients=["a slow client"]))
    gauges = {gauge.name: gauge.samples[0].value for gauge in _of_the_cluster(seen)}
    assert "a slow client" in seen.warnings
    assert gauges["swapchain_warnings"] == len(losses)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the check ignores a loss")
def test_the_check_fails_after_a_loss(answer):
    assert any("a loss" in problem for problem in problems(view(answer(losses=["a loss"]))))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is shown as if it had fired")
def test_a_waiting_fault_is_shown_as_waiting(answer):
    waiting = Fault(do="kill", at_ms=100, nodes=(0,), when="after_swap")
    assert "wait" in [*describe(view(answer(fault=waiting)))][-1]
