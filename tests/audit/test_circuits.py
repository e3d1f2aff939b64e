"""A circuit's pairs are held to all that a chain's are. Each forgery must be noticed, by the check made for it."""

import shutil

import numpy as np
import pytest
from msgspec.structs import replace
from rigs.audit.forging import (
    Run,
    blocks,
    change,
    flip,
    remove,
    repeat,
    result,
    says,
    void_pair,
)

from swapchain.audit import live
from swapchain.audit.check import audit, audit_tables
from swapchain.audit.checks.segments import segment_numbers
from swapchain.audit.pipeline.contents import list_contents
from swapchain.audit.pipeline.frames import unframed
from swapchain.audit.rows import ACT
from swapchain.audit.traces import chain_records
from swapchain.formats import entries as e
from swapchain.formats import records as r
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import simulate

CIRCUITS = ("protocol.scheduler=greedy", "hardware.swap_success=0.7")


@pytest.fixture(scope="module")
def _clean_circuits(tmp_path_factory):
    scenario = load_scenario(None, [*CIRCUITS, "duration_ms=700", "warmup_ms=0", "fault=[]"])
    return simulate(scenario, tmp_path_factory.mktemp("circuits")).path


@pytest.fixture
def run(_clean_circuits, tmp_path, monkeypatch):
    monkeypatch.setattr("swapchain.audit.findings.SHOWN", 10_000)
    return Run(shutil.copytree(_clean_circuits, tmp_path / "run"))


def kept_pairs(run):
    """Those that beech, the sequencer, and clover were delivered."""
    pairs = audit_tables(run).pairs
    between = (pairs["ends"] == [run.number("beech"), run.number("clover")]).all(axis=1)
    return pairs["chain"][between & (pairs["position"] >= 0) & (pairs["grade"] != e.MEASURED)]


def forge_pair(run, pair, node, kind, forge):
    """`node` may be "relay", for the one that swapped last."""
    acts = chain_records(run, pair)
    number = acts["node"][acts["kind"] == r.SWAP][-1] if node == "relay" else run.number(node)
    act = acts[(acts["node"] == number) & (acts["kind"] == kind)][0]
    name = run.scenario().nodes[number].name
    records = run.read(name)
    (at,) = np.flatnonzero(np.all([records[field] == act[field] for field in r.FIELDS], axis=0))
    run.write(name, forge(records, at))


def test_the_run_is_clean_and_has_rebuilt_segments(run):
    summary, records = audit(run), run.read("n3")
    assert (summary.exit_status, summary.findings, summary.unchecked) == (0, {}, [])
    assert (records["flags"][records["kind"] == r.LOAD] & r.IN_CIRCUIT).all()
    assert not records["c"][records["kind"] == r.SWAP].all() and len(kept_pairs(run)) > 10


FORGERIES = [
    ("relay", r.LOAD, repeat, "memory", "reuses the identity"),
    ("relay", r.LOAD, change(b=100), "physics", "not neighbours"),
    ("relay", r.LOAD, flip("flags", 1), "physics", "made no link pair"),
    ("relay", r.LOAD, change(time=-300), "physics", "made no link pair"),
    ("relay", r.SWAP, flip("c", 1), "use", "never joined"),
    ("relay", r.SWAP, flip("flags", 1), "physics", "swaps give"),
    ("relay", r.SWAP, change(time=25_000), "physics", "could not arrive before"),
    ("clover", r.LEASE, remove, "use", "the other end held no lease"),
    ("clover", r.LEASE, remove, "use", "had not both leased"),
    ("clover", r.LEASE, repeat, "memory", "had leased that identity before"),
    ("clover", r.LEASE, change(value=-45_000), "use", "where a lease ends at"),
    ("clover", r.LEASE, change(value=20_000), "use", "its half fades at"),
    ("clover", r.LEASE, change(b=1), "use", "leases differ"),
    ("clover", r.PAIR, change(value=e.ID_NODES), "memory", "but that pair had the identity"),
    ("clover", r.PAIR, remove, "use", "was never named"),
    ("beech", r.PAIR, change(value=1), "memory", "is not beech's to give"),
    ("beech", r.PAIR, repeat, "memory", "that identity is used twice"),
    ("clover", r.COMMIT, change(value=-1), "use", "where the other end's expires at"),
    ("beech", r.COMMIT, change(value=-1), "use", "where the other end's expires at"),
    ("clover", r.COMMIT, change(value=-60_000), "use", "its lease expired"),
    ("clover", r.COMMIT, remove, "use", "it had no commit"),
    ("clover", r.OPEN, remove, "use", "it never opened"),
    ("clover", r.OPEN, repeat, "memory", "had opened that identity before"),
    ("clover", r.OPEN, change(value=1), "outcome", "not accepted yet"),
    ("clover", r.OPEN, change(c=500), "physics", "claimed fidelity"),
    ("clover", r.MEASURE, change(kind=r.RELEASE - r.MEASURE), "use", "lost the committed"),
    ("clover", r.DELIVER, remove, "order", "never told of delivered pair"),
]


@pytest.mark.parametrize(("node", "kind", "forge", "heading", "words"), FORGERIES)
def test_a_forged_record_is_noticed(run, node, kind, forge, heading, words):
    forge_pair(run, kept_pairs(run)[5], node, kind, forge)
    says(run, heading, words)


def test_a_pair_may_not_have_the_identity_of_a_circuit(run):
    def rename(records, at):
        records["value"][at] = records["id"][at]
        return records

    forge_pair(run, kept_pairs(run)[5], "beech", r.PAIR, rename)
    says(run, "memory", "that identity is used twice")


def test_a_try_is_unique_among_segments_that_never_met(run):
    records = run.read("beech")
    loads = np.flatnonzero(records["kind"] == r.LOAD)
    loads = loads[records["id"][loads] == records["id"][loads[0]]]
    records["c"][loads[-1]] = records["c"][loads[0]]
    run.write("beech", records)
    says(run, "memory", "reuses the identity")


def test_a_pair_has_the_records_of_its_own_halves_only(run):
    pairs = audit_tables(run).pairs
    delivered = pairs[pairs["position"] >= 0]
    assert set(delivered["grade"]) >= {e.MEASURED, e.CONFIRMED}
    for pair in delivered[:: len(delivered) // 20]:
        acts = chain_records(run, pair["chain"])
        counts = np.bincount(acts["kind"], minlength=r.PAIR + 1)
        assert (counts[r.LOAD], counts[r.SWAP]) == (2 * pair["hops"], pair["hops"] - 1)
        assert counts[[r.LEASE, r.PAIR, r.COMMIT, r.DELIVER]].tolist() == [2] * 4
        assert np.bitwise_xor.reduce(acts["flags"][acts["kind"] == r.SWAP]) == pair["correction"]


def test_segments_are_numbered_whatever_the_order_of_their_halves():
    places = np.random.default_rng(1).permutation(300)
    across, partner = np.full((2, 300), -1)
    for path in np.split(places, [2, 200, 201]):
        for ties, first in ((across, 0), (partner, 1)):
            one, other = path[first:-1:2], path[first + 1 :: 2]
            ties[one], ties[other] = other, one
    numbers = segment_numbers(across, partner)
    assert [set(numbers[path]) for path in np.split(places, [2, 200, 201])] == [
        {path.min()} for path in np.split(places, [2, 200, 201])
    ]


@pytest.mark.parametrize("name", ["n3", "beech", "clover"])
def test_a_gap_in_a_trace_is_unchecked_and_no_violation(run, name):
    records = run.read(name)
    records[len(records) // 3 : len(records) // 2] = 0
    run.write(name, records)
    summary = audit(run)
    assert summary.findings == {} and summary.unchecked


@pytest.mark.parametrize("name", ["beech", "clover"])
@pytest.mark.parametrize("kind", [r.LOAD, r.PAIR, r.LEASE, r.COMMIT, r.OPEN])
def test_one_lost_record_of_a_pair_is_no_violation(run, name, kind):
    def blank(records, at):
        records[at] = 0
        return records

    forge_pair(run, kept_pairs(run)[5], name, kind, blank)
    summary = audit(run)
    assert summary.findings == {} and summary.unchecked


def test_a_pair_may_be_void_for_a_restart_that_came_before_its_identity(run):
    """The sequencer goes on leasing until it hears that the follower has forgotten the circuit."""
    pair = next(p for p in kept_pairs(run)[5:] if p - chain_records(run, p)["id"][0] > 10_000 * e.ID_NODES)
    booked = chain_records(run, pair)["id"][0] // e.ID_NODES
    for name in ("beech", "clover"):
        forge_pair(run, pair, name, r.OPEN, remove)
    void_pair(run, pair)
    records = run.read("clover")
    for time, excused in ((booked - 2000, False), (booked + 2000, True)):
        boot = records[:1].copy()
        boot["time"] = time
        run.write("clover", np.insert(records, np.searchsorted(records["time"], time), boot))
        found = audit(run).findings["outcome"]
        assert any(f"pair {pair} is void, but neither end missed it" in words for words in found) != excused


@pytest.fixture
def long_run(demo):
    """Short memories make a short horizon. Forged corrections give findings to compare."""
    fault = 'fault=[{at_ms = 300, do = "kill", nodes = ["n4"], for_ms = 200}]'
    run = demo(*CIRCUITS, "duration_ms=4000", "hardware.fade_ms=20", "hardware.disk_ms=0.5", fault)
    records = run.read("beech")
    records["flags"][np.flatnonzero(records["kind"] == r.OPEN)[::7]] ^= 1
    run.write("beech", records)
    return run


def test_processes_chunks_and_live_rounds_give_one_result(long_run, monkeypatch):
    whole, before = result(long_run), blocks(long_run)
    assert result(long_run, workers=3) == whole
    monkeypatch.setattr("swapchain.audit.traces.CHUNK", 997)
    for until in range(310_000, 4_000_000, 455_555):
        found = live.advance(long_run, until)
    assert found.counts["physics"] > 0 and blocks(long_run) < before / 3
    assert result(long_run) == whole


def test_a_circuit_that_outlasts_the_horizon_waits_for_its_end(run):
    """Its last load is put off until long after the live rounds, and repeats its first try."""
    records = run.read("beech")
    booked = np.flatnonzero(records["kind"] == r.CIRCUIT)[0]
    again = records[(records["kind"] == r.LOAD) & (records["id"] == records["id"][booked])][:1]
    again["time"], again["value"], records["time"][-1] = 50_000_000, 50_050_000, 60_000_000
    unbooked = np.insert(records, -1, again)
    records["value"][booked] = 50_000_000
    early = Run(shutil.copytree(run.path, run.path.with_name("early")))
    for each, trace in ((run, np.insert(records, -1, again)), (early, unbooked)):
        each.write("beech", trace)
        live.advance(each, 20_000_000)
        live.advance(each, 40_000_000)
    says(run, "memory", "reuses the identity", audit)
    assert any("went on after they had been audited" in line for line in audit(early).unchecked)


def test_a_waiting_circuit_is_audited_even_if_its_booked_end_is_lost(run):
    """As when the sequencer's machine is replaced between two live rounds."""
    records = run.read("beech")
    records["value"][records["kind"] == r.CIRCUIT], records["time"][-1] = 50_000_000, 60_000_000
    run.write("beech", records)
    live.advance(run, 20_000_000)
    lost = 0
    for file in run.path.glob("audit/0/acts-waiting/*/*"):
        acts = np.frombuffer(unframed(file.read_bytes()), ACT)
        lost += np.count_nonzero(acts["kind"] == r.CIRCUIT)
        acts[acts["kind"] != r.CIRCUIT].tofile(file)
    list_contents(run.path, 1, 20_000_000, "rows")
    summary = audit(run)
    assert lost and not any(summary.violations.values()) and not summary.unchecked


def test_circuits_that_skip_their_failed_tries_do_not_pass(demo):
    """Nine tries in ten have succeeded, where the scenario allows one in a thousand."""
    run = demo(*CIRCUITS)
    run.set_scenario(links=tuple(replace(link, success=0.001) for link in run.scenario().links))
    summary = audit(run)
    assert summary.violations["physics"] and all(
        "tries there" in line for line in summary.findings["physics"]
    )


def test_a_relay_may_load_more_than_the_end_beside_it_has_memories_for(tmp_path):
    """A relay that lends memories between its sides tries on slots that the end never uses."""
    (tmp_path / "nodes.csv").write_text(
        "name,role\na,endpoint\nq,relay\nr,relay\ns,relay\nt,relay\nz,endpoint\n"
    )
    (tmp_path / "links.csv").write_text(
        "a,b,delay_ab_ms,delay_ba_ms,link_success\n"
        "a,q,1.659,1.827,0.16057\nq,r,0.938,1.170,0.20946\nr,s,2.278,2.311,0.20673\n"
        "s,t,0.857,1.365,0.21074\nt,z,2.258,1.006,0.28664\n"
    )
    (tmp_path / "demand.csv").write_text("src,dst,clients\na,z,1\n")
    (tmp_path / "scenario.toml").write_text(
        'duration_ms = 30000\nnetwork = {nodes = "nodes.csv", links = "links.csv"}\n'
        'load = {demand = "demand.csv", pairs = 60000, hold_ms = 1.164, deadline_ms = 31000}\n'
        'protocol = {order = "nested", commit = "confirmed"}\n'
        "[hardware]\nfade_ms = 89.875\nfade_spread_ms = 1.798\nswap_success = 1\ncoherence_ms = 292.13\n"
        "clock_error_ms = 0.023\ndisk_ms = 0\nendpoint_memories = 2\n"
    )
    summary = audit(simulate(load_scenario(str(tmp_path / "scenario.toml"), []), tmp_path / "out"))
    assert summary.held and summary.pairs_delivered > 500
