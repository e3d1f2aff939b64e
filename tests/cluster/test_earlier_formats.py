"""What an upgrade must keep of the release before it. No process is started."""

import pytest
from msgspec import Struct, json

from swapchain.audit.context import RunContext
from swapchain.cluster.config import HostConfig, Machine, RunOptions
from swapchain.cluster.founding.greeting import Greeting, identity
from swapchain.cluster.founding.roll import Roll
from swapchain.cluster.map import Map
from swapchain.cluster.run_dir import ClusterInfo, read_cluster_info, write_cluster_info
from swapchain.formats.folder import FORMAT, RunFolder
from swapchain.scenario.load import load_scenario

MACHINES = tuple(Machine("127.0.0.1", port) for port in (1, 2, 3))


def roll_of(rank, run="run", **more):
    config = HostConfig("", load_scenario("demo"), RunOptions(stay_up=True), b"key", MACHINES, rank)
    return Roll(config, Greeting(rank, {}, rank, Map(run, rewinds=False), **more))


@pytest.mark.parametrize(("run", "learnt"), [("run", 5), ("another", FORMAT)])
def test_the_first_format_passes_from_host_to_host_of_one_run(run, learnt):
    rolls = roll_of(0, run, first_format=5), roll_of(1), roll_of(2)
    for rank in (1, 2):
        rolls[rank].hear(rank - 1, rolls[rank - 1].own)
    assert rolls[2].own.first_format == learnt


@pytest.mark.parametrize(("theirs", "hint"), [("protocol.commit=auto", True), ("seed=77", False)])
def test_hosts_whose_scenarios_differ_only_in_the_earlier_default_name_it(theirs, hint):
    scenarios = load_scenario("demo", ["protocol.commit=confirmed"]), load_scenario("demo", [theirs])
    configs = [HostConfig("", each, RunOptions(), b"key", MACHINES, r) for r, each in enumerate(scenarios)]
    rolls = [Roll(c, Greeting(c.rank, identity(c), 1, Map())) for c in configs]
    for roll, other in (rolls, rolls[::-1]):
        assert not roll.hear(other.own.rank, other.own)
        assert ("--set protocol.commit=auto" in roll.mismatches[other.own.rank]) == hint


def test_a_folder_that_inherits_old_records_is_audited_by_their_rules(tmp_path):
    folder = RunFolder.create(tmp_path, load_scenario("demo"), "run")
    folder.note_first_format(FORMAT)
    assert folder.header().first_format is None and not RunContext(folder).may_fall_back
    for first in (5, 6):
        folder.note_first_format(first)
        assert RunContext(folder).may_fall_back and not RunContext(folder).must_fall_back


class FirstOptions(Struct):
    drop_traces: bool = False


class FirstInfo(Struct):
    terms: FirstOptions


@pytest.mark.parametrize("drop_traces", [None, False, True])
def test_the_first_releases_can_read_what_a_waiting_host_has_written(tmp_path, drop_traces):
    options = RunOptions(drop_traces=drop_traces, take_over_after=None)
    write_cluster_info(tmp_path, ClusterInfo(MACHINES, options, 0), bytes(32))
    old = json.decode((tmp_path / "cluster.json").read_bytes(), type=FirstInfo)
    assert old.terms.drop_traces == bool(drop_traces) and read_cluster_info(tmp_path).options == options
