"""A long ledger is checked a part at a time, with the result of checking it at once."""

import shutil
from weakref import WeakSet

import msgspec
import pytest
from rigs.audit.forging import Run, write_trace
from rigs.audit.rounds import OF_THE_MACHINE, result, with_rounds

import swapchain
from swapchain.audit import live
from swapchain.audit.check import audit
from swapchain.audit.checks.copies import Copies
from swapchain.audit.pipeline.partial_result import PartialResult
from swapchain.collector import without_collector
from swapchain.formats import records as r
from swapchain.report import results
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import simulate

FAULTS = ", ".join(
    f'{{at_ms = {at_ms}, do = "{do}", nodes = ["{node}"], for_ms = 60}}'
    for at_ms, do, node in [(900, "kill", "n4"), (1700, "kill", "aspen"), (2900, "partition", "beech")]
)


def scenario(faults=FAULTS):
    return load_scenario(None, ["duration_ms=4000", "hardware.fade_ms=30", f"fault=[{faults}]"])


@pytest.fixture(scope="module")
def _finished(tmp_path_factory):
    return simulate(scenario(), tmp_path_factory.mktemp("finished")).path


@pytest.fixture
def finished(_finished, tmp_path):
    return Run(shutil.copytree(_finished, tmp_path / "run"))


@pytest.fixture
def shorten(monkeypatch):
    """Makes these ledgers count as long. Returns a list of the microseconds that each check of them then covers."""

    def shorten():
        spans, count_requests = [], PartialResult.count_requests
        monkeypatch.setattr("swapchain.audit.pipeline.checkpoint._PATIENCE", 8)
        monkeypatch.setattr("swapchain.audit.pipeline.round_sizes._RECORDS_A_SITE", 300)
        monkeypatch.setattr("swapchain.audit.pipeline.round_sizes._RECORDS_A_NODE", 0)
        monkeypatch.setattr(live, "sync", lambda path: None)

        def counting(self, requests, *others):
            spans.append(
                int(requests["submitted"].max() - requests["submitted"].min()) if len(requests) else 0
            )
            count_requests(self, requests, *others)

        monkeypatch.setattr(PartialResult, "count_requests", counting)
        return spans

    return shorten


def contents(run):
    return {file: file.is_file() and file.read_bytes() for file in run.path.rglob("*")}


def test_a_finished_run_is_checked_in_parts_and_stays_as_it_is(finished, shorten):
    expected, before, spans = result(finished), contents(finished), shorten()
    assert result(finished) == expected
    assert 0 < max(spans) < 1_500_000
    shared = msgspec.to_builtins(audit(finished, 3))
    assert {k: v for k, v in shared.items() if not any(word in k for word in OF_THE_MACHINE)} == expected[0]
    assert contents(finished) == before


def test_its_tables_are_saved_in_parts_and_found_again(finished, shorten, monkeypatch):
    whole = swapchain.Run(finished.path)
    requests, pairs, crossings = whole.requests, whole.pairs, set(whole.rows("crossings").collect().rows())
    shutil.rmtree(finished.path / "results")
    shorten()
    assert swapchain.Run(finished.path).held and (finished.path / "results/pairs-last3.parquet").exists()
    (finished.path / "results/pairs-last3.parquet").unlink()
    assert swapchain.Run(finished.path).pairs.equals(pairs)
    monkeypatch.delattr(results, "last_round")
    again = swapchain.Run(finished.path)
    assert again.requests.equals(requests) and again.pairs.equals(pairs)
    assert crossings and set(again.rows("crossings").collect().rows()) == crossings


@pytest.mark.parametrize("kind", [r.COMMIT, r.DELIVER, r.OUTCOME, r.LOAD])
def test_a_record_that_comes_again_much_later_has_the_whole_audits_findings(finished, shorten, kind):
    records = finished.read("aspen")
    early, late = ((records["kind"] == each).nonzero()[0] for each in (kind, r.SYNC))
    forged = records.take([*range(late[-9]), early[3], *range(late[-9], len(records))])
    forged["time"][late[-9]] = records["time"][late[-9]]
    write_trace(finished.trace(finished.number("aspen")), forged)
    expected, spans = result(finished), shorten()
    assert result(finished) == expected
    assert min(filter(None, spans)) < 1_500_000 < max(spans)


def test_live_rounds_are_no_longer_however_seldom_they_are_due(finished, shorten, monkeypatch, tmp_path):
    expected, spans = result(finished), shorten()
    with_rounds(monkeypatch, 2_200_000)
    streamed = simulate(scenario(), tmp_path / "streamed")
    live.finish(streamed)
    assert result(streamed) == expected
    assert 0 < max(spans) < 1_500_000


@pytest.mark.parametrize(
    "in_rounds", [lambda run: audit(run, 1), lambda run: live.advance(run, 3_900_000, workers=1)]
)
def test_rounds_in_one_process_do_not_keep_the_rows_of_earlier_ones(
    finished, shorten, monkeypatch, in_rounds
):
    alive, counts = WeakSet(), []

    def counted(*arguments):
        alive.add(copies := Copies(*arguments))
        counts.append(len(alive))
        return copies

    shorten()
    monkeypatch.setattr("swapchain.audit.pipeline.ledger_bucket.Copies", counted)
    with without_collector():
        in_rounds(finished)
    assert max(counts) <= sum(node.endpoint for node in finished.scenario().nodes) < len(counts) / 4
