"""What `status`, `fault`, the metrics and the live page make of the shards' own answers."""

from pathlib import Path
from threading import RLock
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace

from swapchain.cluster import counter_layout
from swapchain.cluster.config import Machine
from swapchain.cluster.control.api import HostStatus
from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.host.commands import _sum
from swapchain.cluster.learnt import Learnt
from swapchain.cluster.map import FaultSet, Map, ShardReport
from swapchain.cluster.shard import control_server
from swapchain.cluster.shard.faults.live_faults import LiveFaults
from swapchain.errors import RunFailed
from swapchain.formats.scenario_model import Fault
from swapchain.monitor import page, readings
from swapchain.monitor.metrics import _of_the_cluster
from swapchain.monitor.overview import describe, overview, problems
from swapchain.monitor.readings import Reading, SiteCounts
from swapchain.runtime import tally
from swapchain.scenario.load import load_scenario

KILL = Fault(do="kill", at_ms=100, for_ms=20, nodes=(0,))


@pytest.fixture
def shard(monkeypatch):
    """The answer of one that has a single node, and started at `origin`."""
    monkeypatch.setattr(control_server, "QubitService", MagicMock())
    monkeypatch.setattr(control_server, "failure_of", lambda *_: "")

    def shard(origin=0, fault=KILL, losses=(), slow_clients=(), node=0, phase="running"):
        context = MagicMock(places={node: 0}, has_holders=False, report=ShardReport(0, 1))
        context.feed.map.return_value = Map(faults=FaultSet({0: fault}))
        context.slot.return_value = memoryview(bytes(8 * counter_layout.SLOT)).cast("q")
        context.hold_budgets.warnings.return_value = slow_clients
        part = MagicMock(healed=-1, alive={})
        part.state.phase, part.state.origin, part.state.room_warning = phase, origin, ""
        part.reached.return_value, part.speed.return_value, part.rate.return_value = 200_000, 1.0, 0.0
        part.waiting_for.return_value, part.taken_hold.return_value = "", [0] * (phase == "running")
        part.in_force.return_value, part.total.return_value = {0: fault}, 0
        part.armed.return_value, part.held.return_value = ({0: [0]}, {}) if fault.when else ({}, {0: [0]})
        part.known.return_value = Learnt(dict.fromkeys(losses, 1))
        server = control_server.ControlServer(context, RLock(), *[part] * 9, LiveFaults(context))
        return server._status(True)

    return shard


def machine(*shards):
    return _sum([*shards], HostStatus("running", *[0] * 8))


def view(*shards):
    return overview(load_scenario("demo"), (Machine("here", 7400),), {0: machine(*shards)})


def gauges(seen):
    return {gauge.name: sample.value for gauge in _of_the_cluster(seen) for sample in gauge.samples}


def test_a_fault_is_confirmed_only_if_its_shard_was_there_for_it(shard):
    control = MagicMock()
    control._command.return_value = 0
    control._await.return_value = [machine(shard(origin=119_999))]
    assert ControlClient.inject(control, KILL) == 0
    control._await.return_value = [machine(shard(origin=120_000))]
    with pytest.raises(RunFailed, match="may not have been carried out"):
        ControlClient.inject(control, KILL)


def test_a_running_shard_does_not_confirm_a_fault_for_an_heir_that_is_starting_beside_it(shard):
    assert machine(shard(node=1), shard(phase="gathering")).taken_hold == []
    assert machine(shard(), shard(node=1, phase="gathering")).taken_hold == [0]


@pytest.mark.parametrize("losses", [[], ["a loss"]])
def test_a_slow_client_is_shown_but_raises_no_alarm_for_ledgers(shard, losses):
    seen = view(shard(losses=losses, slow_clients=["a slow client"]))
    assert "a slow client" in seen.warnings
    assert gauges(seen)["swapchain_warnings"] == len(losses)


def test_the_check_fails_after_a_loss(shard):
    assert any("a loss" in problem for problem in problems(view(shard(losses=["a loss"]))))


def test_a_waiting_fault_is_shown_as_waiting_and_explains_no_dead_node(shard):
    seen = view(shard(fault=Fault(do="kill", at_ms=100, nodes=(0,), when="after_swap")))
    assert "has not fired, and waits" in [*describe(seen)][-1]
    assert [gauges(each)["swapchain_nodes_faulted"] for each in (seen, view(shard()))] == [0, 1]


def test_what_a_stuck_shard_has_delivered_is_unknown(shard):
    seen = view(HostStatus("gathering", *[0] * 8, stuck=True))
    state = page.state(Reading(0.0, seen.machines, seen, {}, [], []))
    assert "Delivered an unknown number of requests" in state["lines"] and "time_s" not in state
    assert "swapchain_delivered_requests" not in gauges(seen)
    assert "counting only the nodes that answer" in " ".join(describe(view(shard())))


def test_a_machine_gives_the_open_waits_of_all_its_shards():
    shards = [HostStatus("running", *[0] * 8, open_for={site: 7 + site}) for site in (0, 1)]
    assert machine(*shards).open_for == {0: 7, 1: 8}


def test_no_rate_is_given_for_simulated_time_that_stands_still(shard):
    seen = view(replace(shard(), speed=0.0, delivered_per_wall_s=30.0))
    assert "lately 30 per wall second, counting" in " ".join(describe(seen))


@pytest.fixture
def hosts(monkeypatch):
    """Two machines for a `Reader`. One that has no status is silent, and the clock shows how long it was waited for."""
    hosts = SimpleNamespace(now=0.0, statuses={})
    info = MagicMock(machines=(Machine("a", 1), Machine("b", 1)))

    def ask(control, rank, request, kind, timeout):
        if rank in hosts.statuses:
            return hosts.statuses[rank]
        hosts.now += timeout
        raise TimeoutError

    monkeypatch.setattr(
        ControlClient, "__init__", lambda self, _: vars(self).update(info=info, _wrong_key=False)
    )
    monkeypatch.setattr(ControlClient, "ask", ask)
    monkeypatch.setattr(readings, "RunFolder", lambda _: MagicMock(scenario=lambda: load_scenario("demo")))
    for module in readings, page:
        monkeypatch.setattr(module, "monotonic", lambda: hosts.now)
    hosts.reader = readings.Reader(Path("lab"))
    return hosts


def test_a_reading_is_as_old_as_its_question_and_a_silent_machine_ages_only_the_first(hosts, shard):
    hosts.statuses[0], ages = machine(shard()), []
    for pause in (1, 1, 1, 60):
        hosts.now += pause
        ages.append(page.state(hosts.reader.read())["age_s"])
    assert ages == [5, 0.5, 0.5, 5]


def test_the_watched_count_does_not_fall_while_an_heir_catches_up(hosts):
    counts = []
    for count in (12, 10, 13):
        hosts.now += 1
        hosts.statuses[0] = HostStatus("running", *[0] * 8, ever_delivered={0: count})
        counts.append(hosts.reader.read().view.delivered)
    assert counts == [12, 12, 13]


def test_a_count_that_lacks_a_sites_answer_is_a_lower_bound_and_no_metric(shard):
    sites = [number for number, node in enumerate(load_scenario("demo").nodes) if node.endpoint]
    learnt = Learnt(delivered=dict.fromkeys(sites, 10))
    for heard, text in ((sites, f"{11 * len(sites)}"), (sites[1:], f"at least {11 * len(sites) - 1}")):
        seen = view(replace(shard(), ever_delivered=dict.fromkeys(heard, 11), learnt=learnt))
        assert f"Delivered {text} requests" in " ".join(describe(seen))
        assert ("swapchain_delivered_requests" in gauges(seen)) == (heard == sites)


def test_so_is_one_whose_site_has_yet_to_hear_from_its_peers(shard):
    sites = {number: 1 for number, node in enumerate(load_scenario("demo").nodes) if node.endpoint}
    for has_heard in (0, 1):
        seen = view(replace(shard(), ever_delivered=sites, tallies={0: [has_heard] * tally.CELLS}))
        assert ("Delivered at least" in " ".join(describe(seen))) != has_heard


def test_the_live_page_shows_refusals(shard):
    site = SiteCounts(0, 0, {"delivered": 0}, {"too_far": 2, "no_route": 0}, [], 0.0, 0.0)
    state = page.state(Reading(0.0, {}, view(shard()), {"a": site, "b": site}, [], []))
    assert state["lines"][-1].startswith("Refused   4 as too_far, since")
