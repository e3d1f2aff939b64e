"""A pair may open at one end only, or be void, only where a fault, a loss or a late message can be the cause."""

from shutil import rmtree

import numpy as np
import pytest
from msgspec.structs import replace
from rigs.audit.forging import UNEXPLAINED, audit_both_ways, withhold

from swapchain.audit import live
from swapchain.audit.check import audit, audit_tables
from swapchain.formats import entries as e
from swapchain.formats import records as r
from swapchain.formats.folder import FaultEvent


@pytest.fixture(autouse=True)
def show_all(monkeypatch):
    monkeypatch.setattr("swapchain.audit.findings.SHOWN", 10_000)


def says(run, words):
    return any(
        words in finding for findings in audit_both_ways(run).findings.values() for finding in findings
    )


def hold(run, do, name, start, stop, number=0):
    run.log_faults(
        [FaultEvent(time, number, do, time == stop, (run.number(name),)) for time in (start, stop)]
    )


@pytest.mark.parametrize("commit", ["leased", "confirmed"])
def test_only_a_fault_near_the_pair_in_space_and_time_excuses_it(demo, commit):
    run = demo(f"protocol.commit={commit}", "duration_ms=1200", "hardware.fade_ms=25")
    at = withhold(run, r.OPEN, r.COMMIT) if commit == "leased" else withhold(run, r.OPEN)
    assert says(run, UNEXPLAINED)
    hold(run, "kill", "n4", 0, 1000, 0)  # long before
    hold(run, "kill", "n4", at + 100_000, at + 200_000, 1)  # after the lease
    hold(run, "kill", "fern", at - 1000, at, 2)  # a site carries no transit
    # A lease keeps to the chain, and a confirm to routes that are quick enough.
    far = run.number("s3")
    run.set_scenario(
        links=tuple(
            replace(k, delay_ab_ms=20, delay_ba_ms=20) if far in (k.a, k.b) else k
            for k in run.scenario().links
        ),
    )
    hold(run, "kill", "s3" if commit == "confirmed" else "n5", at - 1000, at, 3)
    assert says(run, UNEXPLAINED)
    hold(run, "pause", "n4", at - 1000, at, 4)
    assert not says(run, UNEXPLAINED)


def test_a_fault_beside_the_chain_can_stop_a_confirm(demo):
    run = demo("protocol.commit=confirmed")
    at = withhold(run, r.OPEN)
    assert says(run, UNEXPLAINED)
    hold(run, "kill", "n5", at - 1000, at)
    assert not says(run, UNEXPLAINED)


@pytest.mark.parametrize("facts", [{"late_messages": 1}, {"interrupted": True}])
def test_the_real_machines_can_excuse_a_pair(run, facts):
    withhold(run, r.OPEN, r.COMMIT)
    run.set_header(engine="run")
    assert says(run, UNEXPLAINED)
    run.set_facts(**facts)
    assert not says(run, UNEXPLAINED)


def test_a_second_machine_is_no_excuse_since_its_outages_are_logged(run):
    withhold(run, r.OPEN, r.COMMIT)
    run.set_header(engine="run")
    run.set_facts(machines=2)
    assert says(run, UNEXPLAINED)


@pytest.mark.parametrize("commit", ["leased", "auto"])
def test_nothing_but_its_own_end_excuses_a_commit_that_came_in_time(demo, commit):
    """Under `auto` the pair is planned as `confirmed`, and up to format 5 the end had to fall back."""
    run = demo(f"protocol.commit={commit}", "channel.loss=0.001")
    if commit == "auto":
        run.set_header(format=5)
    at = withhold(run, r.OPEN)
    hold(run, "kill", "n4", at - 1000, at)
    assert says(run, "clover had its commit in time")
    hold(run, "pause", "clover", at - 1000, at + 1000, 1)
    assert not says(run, "had its commit in time")


def test_only_folders_of_formats_2_to_5_are_held_to_falling_back(demo):
    run = demo("channel.loss=0.001", "protocol.commit=auto")
    withhold(run, r.OPEN)
    for first, now, held in [(1, 1, False), (4, 4, True), (5, 5, True), (5, 6, False), (6, 6, False)]:
        run.set_header(format=now, first_format=first)
        assert says(run, "had its commit in time") == held


def test_only_an_earlier_release_may_have_opened_a_confirmed_pair_without_the_result_there(demo):
    run = demo("channel.loss=0.001", "protocol.scheduler=calendar")
    at = withhold(run, r.OPEN, r.COMMIT)
    there, records = run.read("clover"), run.read("beech")
    opens = (records["kind"] == r.OPEN) & (records["b"] == run.number("clover"))
    alone = (
        opens
        & ~np.isin(records["id"], there["id"][there["kind"] == r.OPEN])
        & (abs(records["time"] - at) < 50_000)
    )
    assert (records["flags"][alone] >> 2).tolist() == [e.CONFIRMED]
    records["flags"][alone] &= 3
    run.write("beech", records)
    assert says(run, "where it was planned as confirmed")
    for first, now in [(5, 5), (5, 6)]:
        run.set_header(format=now, first_format=first)
        assert not says(run, "planned as confirmed") and not says(run, "no commit to confirm")
        assert audit(run).uses_without_result == 1


@pytest.fixture
def lossy(demo):
    """A run with both a one-sided pair and a void `measure` pair."""
    unhelped = ("protocol.link_repair=false", "protocol.second_route=never", "hardware.fade_ms=25")
    for seed in range(1, 30):
        run = demo("channel.loss=0.1", *unhelped, "duration_ms=1500", f"seed={seed}")
        pairs = audit_tables(run).pairs
        if pairs["one_sided"].any() and (pairs["void"] & (pairs["grade"] == e.MEASURED)).any():
            return run
        rmtree(run.path)
    pytest.fail("no seed gives such a run")


def test_the_pairs_that_loss_splits_are_violations_without_the_loss(lossy):
    assert audit(lossy).exit_status == 0
    lossy.set_scenario(channel=replace(lossy.scenario().channel, loss=0.0))
    found = audit(lossy).findings["use"]
    assert sum(" opened at " in words for words in found) == audit(lossy).pairs_one_sided
    assert any("is void, and had its commit at" in words for words in found)
    live.advance(lossy, 20_000_000)
    assert audit(lossy).findings["use"] == found


def test_a_folder_of_format_1_is_not_held_to_later_rules(run):
    withhold(run, r.OPEN, r.COMMIT)
    hold(run, "wipe", "fern", 800_000, 900_000)
    hold(run, "wipe", "fern", 950_000, 990_000)
    run.set_header(format=1)
    assert not says(run, UNEXPLAINED) and not says(run, "again at")


def test_the_end_that_missed_a_pair_hears_its_verdict_too(lossy):
    pairs = audit_tables(lossy).pairs
    pair = pairs[pairs["one_sided"]][0]
    name = lossy.scenario().nodes[pair["ends"][pair["opened"].argmin()]].name
    records = lossy.read(name)
    lossy.write(name, records[(records["id"] != pair["chain"]) | (records["kind"] != r.VOID)])
    assert says(lossy, f"pair {pair['chain']} is void, but {name} was told that request")


def test_a_pair_is_delivered_before_its_request_ends(run):
    records = run.read("clover")
    at = np.flatnonzero((records["kind"][:-1] == r.DELIVER) & (records["kind"][1:] == r.OUTCOME))[3]
    records[[at, at + 1]] = records[[at + 1, at]]
    run.write("clover", records)
    assert says(run, "that its request had ended")


@pytest.mark.parametrize(
    ("do", "again", "twice"), [("wipe", 150, True), ("kill", 150, False), ("kill", 300, True)]
)
def test_a_fault_is_not_carried_out_twice(run, do, again, twice):
    """The second log is another host's, or a replaced one's, which may go on holding a node."""
    hold(run, do, "fern", 800_100, 800_200)
    run.log_faults([FaultEvent(800_000 + again, 0, do, False, (run.number("fern"),))], host=1)
    assert says(run, f"fault 0 ({do}) was carried out on fern again") == twice


def test_an_heir_may_go_on_holding_a_site_that_a_fault_has_wiped(run):
    hold(run, "wipe", "fern", 800_100, 800_200)
    run.log_faults([FaultEvent(800_150, 0, "kill", False, (run.number("fern"),))], host=1)
    assert not says(run, "again")


def test_the_whole_hold_is_owed_where_nothing_was_late(run):
    records = run.read("clover")
    at = np.flatnonzero(records["kind"] == r.OPEN)[5]
    records["value"][(records["kind"] == r.LEASE) & (records["id"] == records["id"][at])] = records["time"][
        at
    ]
    run.write("clover", records)
    assert says(run, "less than the hold")


def test_a_delivered_pair_meets_the_scenarios_min_fidelity(run):
    demand = run.scenario().demand
    run.set_scenario(demand=tuple(replace(row, ask=replace(row.ask, min_fidelity=0.97)) for row in demand))
    assert says(run, "0.97000 asked for")


def test_a_crash_excuses_a_void_pair_although_both_traces_have_an_earlier_gap(demo):
    for nth in range(1, 30):  # until the crash takes the record of a pair that opened at both ends
        run = demo(
            f'fault=[{{at_ms = 400, do = "kill", nodes = ["beech"], when = "mid_sync", nth = {nth}, for_ms = 20}}]'
        )
        pairs = audit_tables(run).pairs
        if len(void := pairs[pairs["void"] & (pairs["opened"] >= 0).all(axis=1)]):
            break
        rmtree(run.path)
    for node in void[0]["ends"]:
        name = run.scenario().nodes[node].name
        records = run.read(name)
        records[40:60] = 0
        run.write(name, records)
    assert audit(run).findings == {}
