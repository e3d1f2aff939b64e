"""The auditor holds a link's own pairs to the rule for claims. It must notice each forgery."""

import shutil

import numpy as np
import pytest
from rigs.audit.forging import Run, change, remove, repeat, result, says
from rigs.faults.switches import star

from swapchain.audit import live
from swapchain.audit.check import audit_tables
from swapchain.audit.traces import chain_records
from swapchain.formats import records as r
from swapchain.sim.simulation import simulate


@pytest.fixture(scope="module")
def _clean_switch(tmp_path_factory):
    hardware = ("stock=2", "relay_memories=12", "endpoint_memories=4", "link_success=0.3", "fade_ms=10")
    scenario = star(3, "duration_ms=300", *(f"hardware.{each}" for each in hardware), delay=0.2)
    return simulate(scenario, tmp_path_factory.mktemp("switch")).path


@pytest.fixture
def run(_clean_switch, tmp_path, monkeypatch):
    monkeypatch.setattr("swapchain.audit.findings.SHOWN", 10_000)
    return Run(shutil.copytree(_clean_switch, tmp_path / "run"))


def test_the_run_is_clean_and_its_pairs_can_be_followed(run):
    tables = audit_tables(run)
    assert (tables.summary.findings, tables.summary.unchecked) == ({}, [])
    acts = chain_records(run, tables.pairs["chain"][20])
    assert np.count_nonzero(acts["kind"] == r.LOAD) == 4 and np.count_nonzero(acts["kind"] == r.SWAP) == 1


def test_rounds_find_the_same(tmp_path):
    """The run is several times as long as a round waits for a batch."""
    scenario = star(3, "duration_ms=3000", "hardware.stock=1", "hardware.fade_ms=8", delay=0.1)
    run = Run(simulate(scenario, tmp_path / "run").path)
    records = run.read("a")
    run.write("a", sooner(1)(records, np.flatnonzero(records["kind"] == r.CLAIM)[9]))
    whole = result(run)
    for until in range(400_123, 3_000_000, 400_000):
        live.advance(run, until)
    assert result(run) == whole


def sooner(by):
    """Moves a claim back in time, past the records that it then precedes."""

    def forge(records, at):
        records["time"][at] -= by
        return records[np.argsort(records["time"], kind="stable")]

    return forge


@pytest.mark.parametrize(
    ("node", "forge", "heading", "words"),
    [
        ("r", repeat, "memory", "claimed memory"),
        ("r", remove, "memory", "the other side never claimed that pair"),
        ("r", change(value=1), "memory", "claimed that pair for another"),
        ("r", sooner(50), "physics", "its herald could not have arrived"),
        ("a", remove, "memory", "but it held chain -"),
        ("a", change(c=1), "memory", "claimed that pair for another"),
        ("a", sooner(1), "physics", "the claim could not have arrived"),
    ],
)
def test_a_forged_claim_is_noticed(run, node, forge, heading, words):
    records = run.read(node)
    at = next(at for at in np.flatnonzero(records["kind"] == r.CLAIM) if age(records, at) < 1000)
    run.write(node, forge(records, at))
    says(run, heading, words)


def age(records, claim):
    loads = records[:claim][
        (records["kind"][:claim] == r.LOAD) & (records["a"][:claim] == records["a"][claim])
    ]
    return records["time"][claim] - loads["time"][-1]


def test_two_pairs_of_one_tick_cannot_be_taken_for_each_other(run):
    """Their circuits see the same tries and times either way."""
    records = run.read("a")
    loads = np.flatnonzero(records["kind"] == r.LOAD)
    for at in loads[:-1][(np.diff(loads) == 1) & (np.diff(records["time"][loads]) == 0)][:5]:
        records["c"][[at, at + 1]] = records["c"][[at + 1, at]]
    run.write("a", records)
    says(run, "memory", "claimed that pair")


def test_a_half_that_nobody_claimed_cannot_be_used(run):
    records = run.read("a")
    records["kind"][np.flatnonzero((records["kind"] == r.RELEASE) & (records["id"] < 0))[0]] = r.MEASURE
    run.write("a", records)
    says(run, "memory", "it was not claimed")
