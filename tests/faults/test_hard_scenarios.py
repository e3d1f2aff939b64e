"""The packaged scenarios that each stand for one failure at scale, under `sim`."""

import os
import subprocess
import sys

import pytest
from rigs.faults.rig import audited

from swapchain.formats import records
from swapchain.formats.entries import DELIVERED
from swapchain.scenario.load import PACKAGED, load_scenario

SHORT = ("duration_ms=1500", "warmup_ms=500")


def packaged(name, *settings):
    return load_scenario(PACKAGED / name, settings)


def assert_sites_emptied_their_memories(run):
    for site in (node.name for node in run.folder.scenario().nodes if node.endpoint):
        emptied = len(run.records(site, records.RELEASE)) + len(run.records(site, records.MEASURE))
        assert len(run.records(site, records.LOAD)) == emptied


def test_crash8_strands_sixteen_endpoints_and_gets_every_memory_back(tmp_path):
    run = audited(packaged("crash8"), tmp_path)
    assert (run.summary.faults_fired, run.summary.peak_stranded_endpoints) == (2, 16)
    assert run.summary.starved_clients == 0
    assert_sites_emptied_their_memories(run)
    swaps = run.records("hub", records.SWAP)
    assert len(set(swaps["id"])) == len(swaps)
    assert swaps["time"].max() > 3_100_000  # the hub works again after its wipe


def test_amnesia_loses_nothing(tmp_path):
    scenario = packaged("amnesia")
    run = audited(scenario, tmp_path)
    assert run.summary.faults_fired == 9
    requests = run.tables.requests
    afterwards = requests[(requests["outcome"] == DELIVERED) & (requests["submitted"] > 7_000_000)]
    assert set(afterwards[["src", "dst"]].tolist()) == {(row.ask.src, row.ask.dst) for row in scenario.demand}


def test_skew12_delivers_kept_pairs_over_twelve_hops(tmp_path):
    summary = audited(packaged("skew12", *SHORT), tmp_path).summary
    assert summary.by_hops["12"].keep_delivered > 10
    assert summary.pairs_one_sided == 0


def test_skew12_is_too_far_for_a_confirm_and_says_by_how_much(tmp_path):
    summary = audited(packaged("skew12", *SHORT, "protocol.commit=confirmed"), tmp_path).summary
    assert summary.pairs_leased == summary.pairs_confirmed == 0
    cause = summary.refusal_notes["too_far"].partition(". ")[0]
    needed, available = (float(word) for word in cause.split() if "." in word)
    assert needed > available == 49


def test_crowd300_starves_no_client(tmp_path):
    summary = audited(packaged("crowd300", "duration_ms=2500", "warmup_ms=500"), tmp_path).summary
    assert (summary.starved_clients, summary.expired, summary.pairs_one_sided) == (0, 0, 0)


@pytest.mark.parametrize("commit", ["auto", "leased"])
@pytest.mark.parametrize("order", ["auto", "parallel", "nested", "sequential"])
def test_no_pair_is_one_sided_without_faults_or_loss(tmp_path, order, commit):
    noise = ("channel.jitter_ms=0.5", "channel.duplicate=0.1", "hardware.clock_error_ms=0.5")
    choices = (f"protocol.order={order}", f"protocol.commit={commit}")
    scenario = packaged("demo", "fault=[]", "duration_ms=700", *noise, *choices)
    run = audited(scenario, tmp_path)
    assert run.summary.pairs_delivered > 50
    assert not run.tables.pairs["one_sided"].any() and not run.tables.pairs["void"].any()


POLICIES = ["swap_asap", "nested", "sequential"]


def circuits(policy, scheduler="greedy"):
    """Settings under which every route has circuits, with one of the built-in policies."""
    if scheduler == "auto":
        return "protocol.scheduler=auto", f"protocol.policy=swapchain.policies.{policy}:policy"
    return "protocol.scheduler=greedy", f"protocol.order={'parallel' if policy == 'swap_asap' else policy}"


@pytest.mark.parametrize("scheduler", ["greedy", "auto"])
@pytest.mark.parametrize("policy", ["swap_asap", "nested"])
def test_circuits_deliver_kept_pairs_over_the_twelve_skewed_hops(tmp_path, policy, scheduler):
    summary = audited(packaged("skew12", *SHORT, *circuits(policy, scheduler)), tmp_path).summary
    assert summary.by_hops["12"].keep_delivered > 10 and summary.pairs_one_sided == 0


def test_the_twelve_skewed_hops_are_too_far_for_a_sequential_circuit(tmp_path):
    summary = audited(packaged("skew12", *SHORT, *circuits("sequential")), tmp_path).summary
    assert summary.reasons.keys() == {"too_far"} and summary.accepted == 0


@pytest.mark.parametrize("policy", POLICIES)
def test_circuits_starve_none_of_300_clients(tmp_path, policy):
    scenario = packaged(
        "crowd300", "duration_ms=2500", "warmup_ms=500", "protocol.commit=auto", *circuits(policy)
    )
    summary = audited(scenario, tmp_path).summary
    assert (summary.starved_clients, summary.pairs_one_sided) == (0, 0)


@pytest.mark.parametrize("policy", ["sequential"])
@pytest.mark.parametrize(("commit", "duration_ms"), [("leased", 2500), ("auto", 3250)])
def test_sequential_circuits_serve_all_300_clients_if_leased_or_given_longer(
    tmp_path, policy, commit, duration_ms
):
    """Confirms take up to a quarter of the rate, so each client's turn comes that much later."""
    settings = (f"duration_ms={duration_ms}", "warmup_ms=500", f"protocol.commit={commit}")
    scenario = packaged("crowd300", *settings, *circuits(policy))
    summary = audited(scenario, tmp_path).summary
    assert (summary.starved_clients, summary.pairs_one_sided) == (0, 0)


@pytest.mark.parametrize("policy", POLICIES)
def test_circuits_get_every_memory_back_after_the_hub_dies_with_eight_swaps_in_flight(tmp_path, policy):
    run = audited(packaged("crash8", *circuits(policy)), tmp_path)
    assert (run.summary.faults_fired, run.summary.peak_stranded_endpoints) == (2, 16)
    assert run.summary.starved_clients == 0
    assert_sites_emptied_their_memories(run)
    assert run.records("hub", records.SWAP)["time"].max() > 3_100_000


_SIMULATE = """
import pathlib, sys
from swapchain.sim.simulation import simulate
from swapchain.scenario.load import load_scenario
simulate(load_scenario("amnesia", sys.argv[2:]), pathlib.Path(sys.argv[1]))
"""


def test_traces_depend_on_the_seed_and_not_on_pythons_hashing(tmp_path):
    def traces(hash_seed, seed):
        out = tmp_path / f"{hash_seed}-{seed}"
        command = [sys.executable, "-c", _SIMULATE, out, f"seed={seed}", "warmup_ms=0", "duration_ms=2200"]
        subprocess.run(command, env=os.environ | {"PYTHONHASHSEED": hash_seed}, cwd=tmp_path, check=True)
        return {file.name: file.read_bytes() for file in (out / "traces").iterdir()}

    assert traces("1", 1) == traces("2", 1) != traces("1", 2)
