"""With any one file of a sound run gone or damaged, `check` finds no violation, and says what it could not check."""

import json
import os
import shutil
from contextlib import contextmanager
from random import Random
from unittest.mock import patch

import numpy as np
import pytest
from rigs.audit.forging import Run
from rigs.audit.rounds import serve_outside_clients
from typer.testing import CliRunner

from swapchain.audit import live
from swapchain.audit.check import audit, audit_tables
from swapchain.audit.saved import conclude
from swapchain.audit.summary import write_summary
from swapchain.cli.main import app
from swapchain.errors import BadInput
from swapchain.formats import records as r
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import simulate

FIGURES = ("submitted", "delivered", "pairs_delivered", "wait_ms", "records_audited", "faults_fired")


def overwrite(file, draw, fill):
    data = bytearray(file.read_bytes())
    start = draw.randrange(len(data)) // 512 * 512
    data[start : start + 512] = fill(len(data[start : start + 512]))
    file.write_bytes(data)


def flip_bit(file, draw):
    data = bytearray(file.read_bytes())
    data[draw.randrange(len(data))] ^= 1 << draw.randrange(8)
    file.write_bytes(data)


DAMAGE = {
    "deleted": lambda file, _: file.unlink(),
    "emptied": lambda file, _: os.truncate(file, 0),
    "cut short": lambda file, draw: os.truncate(file, draw.randrange(file.stat().st_size)),
    "zeroed": lambda file, draw: overwrite(file, draw, bytes),
    "garbled": lambda file, draw: overwrite(file, draw, draw.randbytes),
    "flipped": flip_bit,
}


@contextmanager
def put_back(*files):
    contents = [file.read_bytes() for file in files]
    yield
    for file, content in zip(files, contents, strict=True):
        file.write_bytes(content)


def check_with_damage(path, file, how):
    """A run may pass only if the damage has made no difference."""
    summary = path / "summary.json"
    sound, name = json.loads(summary.read_bytes()), str(file.relative_to(path))
    with put_back(file, summary):
        DAMAGE[how](file, Random(name))
        done = CliRunner().invoke(app, ["check", str(path)])
        if isinstance(done.exception, BadInput):
            assert file.name in ("run.json", "scenario.json", "cluster.json") and file.name in str(
                done.exception
            )
            return
        assert done.exception is None or isinstance(done.exception, SystemExit), (name, done.exception)
        found = json.loads(summary.read_bytes())
        assert not found["findings"], name
        assert done.exit_code == bool(found["unchecked"]), name
        assert found["unchecked"] or all(found[key] == sound[key] for key in FIGURES), name


@pytest.fixture(scope="module")
def _served(tmp_path_factory):
    return serve_outside_clients(tmp_path_factory.mktemp("served") / "run", False).path


@pytest.fixture
def served(_served, tmp_path, monkeypatch):
    """It has faults, and outside clients."""
    monkeypatch.setattr("swapchain.audit.pipeline.checkpoint._PATIENCE", 8)
    return Run(shutil.copytree(_served, tmp_path / "run"))


def drop(run):
    for until in (1_200_000, 2_200_000):
        live.advance(run, until, workers=1)


@pytest.mark.parametrize("how", DAMAGE)
@pytest.mark.parametrize("dropped", [False, True])
def test_any_one_file(served, how, dropped):
    if dropped:
        drop(served)
    write_summary(served, summary := audit(served))
    assert summary.held
    # Of the many files of one table, one will do.
    files = {
        file.parent.parent
        if file.parent.name.isdecimal() and not file.name.startswith("contents")
        else file: file
        for file in sorted(served.path.rglob("*"))
        if file.is_file() and file.stat().st_size
    }
    for file in files.values():
        check_with_damage(served.path, file, how)


@pytest.mark.parametrize("part", ["audit/0", "audit/1", "audit/1/told-waiting", "faults"])
def test_a_missing_folder_is_named(served, part):
    drop(served)
    shutil.rmtree(served.path / part)
    summary = audit(served)
    assert not summary.findings and any(part in line for line in summary.unchecked)


def test_a_violation_outlasts_the_files_of_the_round_that_found_it(served):
    records = served.read("clover")
    records["flags"][np.flatnonzero(records["kind"] == r.OPEN)[5]] ^= 1
    served.write("clover", records)
    drop(served)
    shutil.rmtree(served.path / "audit/1")
    assert audit(served).violations["physics"] == 1


def test_rounds_go_on_without_the_files_of_earlier_ones(served):
    whole = audit(served)
    drop(served)
    shutil.rmtree(served.path / "audit/1")
    live.advance(served, 2_700_000, workers=1)
    tables = audit_tables(served)
    assert not tables.summary.findings and any("audit/1" in line for line in tables.summary.unchecked)
    assert tables.summary.delivered == whole.delivered and len(tables.requests) == tables.summary.submitted
    assert len(list(served.path.glob("damaged/results-*/requests-*"))) == 2


def test_a_trace_that_is_lost_after_the_last_round_is_unchecked(served):
    drop(served)
    assert conclude(served).held
    served.trace(served.number("n4")).unlink()
    assert list(audit(served).trace_gaps) == ["n4"]


@pytest.mark.parametrize(("node", "sealed"), [("n4", False), ("beech", False), ("clover", True)])
def test_rounds_read_on_behind_a_gap_wherever_they_end(served, node, sealed):
    """A power cut leaves a hole, or takes the trace's end, so that the next host seals it as lost."""
    records = served.read(node)
    first, last = np.searchsorted(records["time"], [400_000, 1_510_000])  # clover is dead by then
    records[first:last] = 0
    if sealed:
        records[last - 1] = (records["time"][last], 0, 0, 0, 0, 0, 1, r.SEAL)
        records = np.delete(records, slice(first, last - 1))
    served.write(node, records)
    whole = audit(served)
    with patch("swapchain.audit.live.sync"):
        for until in range(300_000, 3_000_000, 300_000):
            live.advance(served, until, workers=1)
    found = audit(served)
    assert not found.findings and found.trace_gaps == whole.trace_gaps
    assert (found.delivered, found.pairs_delivered) == (whole.delivered, whole.pairs_delivered)


def test_what_lies_between_two_gaps_is_checked(served):
    relay, site = served.read("n4"), served.read("clover")
    for time in (200_000, 2_800_000):
        relay[np.searchsorted(served.read("n4")["time"], time)] = 0
    served.write("n4", relay)
    opened = (site["kind"] == r.OPEN) & (site["b"] == served.number("beech")) & (site["time"] > 1_000_000)
    site["flags"][np.flatnonzero(opened)[0]] ^= 1
    served.write("clover", site)
    assert audit(served).violations["physics"] == 1


def test_a_trace_that_is_deleted_while_sim_runs(tmp_path):
    deleted = []

    def delete(now, _):
        if now > 300_000 and not deleted:
            deleted.append(max(tmp_path.glob("run/traces/*.trace"), key=lambda trace: trace.stat().st_size))
            deleted[0].unlink()

    summary = audit(simulate(load_scenario(None, ["duration_ms=1500", "fault=[]"]), tmp_path / "run", delete))
    assert deleted and not summary.findings and len(summary.trace_gaps) == 1
