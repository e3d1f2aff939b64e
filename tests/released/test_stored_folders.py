"""What earlier releases stored opens whole. `make.py` made the archives, with those versions."""

import csv
import json

import pytest
from released.make import POLICY
from rigs.cluster.rig import HANG_TIMEOUT
from rigs.stored_folders import (
    RELEASED,
    expected,
    history,
    unpack,
)

import swapchain
from swapchain.client import connect

FORMATS = ["format1", "format4", "format5", "format6", "format7", "format7-0.5.0", "format8"]
RUNS = [(stored, name) for stored in FORMATS for name in ("sim", "up", "killed", "faulted", "checkpoint")]
RUNS += [(stored, "shared") for stored in FORMATS[1:]]
# The rest of a summary tells of the audit itself, or is new.
SAME = [
    *("submitted", "refused", "accepted", "delivered", "expired", "failed", "unsettled", "reasons"),
    *("pairs_delivered", "pairs_confirmed", "pairs_leased", "pairs_one_sided", "uses_before_result"),
    *("window_ms", "delivered_per_sim_s", "wait_ms", "by_hops", "by_kind", "faults_fired"),
    *("records_audited", "audited_live_until_ms", "violations"),
]


@pytest.fixture(params=FORMATS)
def stored(request):
    return RELEASED / request.param


def keys_of(old, new):
    """`new`, without the keys that were added since `old`. No length of route, or reason, is such a key."""
    if not isinstance(old, dict) or (old.keys() != new.keys() and not old.keys() & {"p50", "delivered"}):
        return new
    return {key: keys_of(old[key], new[key]) for key in old}


def exit_status(name):
    """A killed host's traces are unsealed, so something stays unchecked."""
    return int(name in ("killed", "faulted"))


@pytest.mark.parametrize(("stored", "name"), RUNS, indirect=["stored"])
def test_check_gives_the_same_counts(rig, stored, name):
    folder, before = unpack(rig, stored, name), expected(stored, name)["summary"]
    rig.do("check", folder, status=exit_status(name))
    after = rig.summary(folder)
    before = {key: before[key] for key in SAME}
    if stored.name == "format5" and name in ("up", "killed", "faulted"):
        # That release took the wait of a cancelled request, one of the three with four hops, for a whole one.
        before["by_hops"]["4"]["wait_p99_at_least"] = True
    assert keys_of(before, after) == before
    assert after["delivered"] > 20


def test_pairs_that_were_purified_with_a_fixed_rotation_keep_their_figures(rig):
    stored = RELEASED / "format7-0.5.0"
    folder, before = unpack(rig, stored, "purified"), expected(stored, "purified")["summary"]
    rig.do("check", folder)
    before = {key: before[key] for key in (*SAME, "secret_bits_per_sim_s")}
    assert keys_of(before, rig.summary(folder)) == before
    assert before["secret_bits_per_sim_s"] > 0
    assert swapchain.Run(folder).routes["purifications"].sum() == 97


def test_a_folder_would_break_the_rules_that_it_predates(rig):
    folder = unpack(rig, RELEASED / "format1", "up")
    header = json.loads((folder / "run.json").read_text())
    (folder / "run.json").write_text(json.dumps(header | {"format": 4}))
    rig.do("check", folder, status=1)
    assert any("had its commit in time" in finding for finding in rig.summary(folder)["findings"]["use"])


@pytest.mark.parametrize(("stored", "name"), RUNS, indirect=["stored"])
def test_report_is_written(rig, stored, name):
    folder = unpack(rig, stored, name)
    rig.do("report", folder, status=exit_status(name))
    assert "<svg" in (folder / "report.html").read_text()


@pytest.mark.parametrize(
    ("stored", "name", "pair"),
    [("format1", "sim", "void"), ("format1", "up", "confirmed"), ("format1", "killed", "measured"),
     ("format4", "sim", "confirmed"), ("format4", "killed", "measured")],
    indirect=["stored"],
)  # fmt: skip
def test_explain_draws_a_pair(rig, stored, name, pair):
    folder = unpack(rig, stored, name)
    assert f"{expected(stored, name)['summary']['pairs_delivered']} delivered" in rig.do("explain", folder)
    rig.do("explain", folder, pair, "--out", "pair.svg")
    assert "<svg" in (rig.path / "pair.svg").read_text()


def test_a_sim_folder_can_be_repeated(rig, stored):
    rig.do("sim", unpack(rig, stored, "sim"), "--out", rig.out)
    assert rig.summary()["faults_fired"] == 4


@pytest.mark.parametrize("name", ["up", "killed", "faulted", "checkpoint"])
def test_up_resumes_and_a_repeated_key_gets_its_old_answer(rig, stored, name):
    folder, before = unpack(rig, stored, name), expected(stored, name)
    rig.do("up", "--out", folder)
    with connect(folder, "west", app="old", timeout_s=HANG_TIMEOUT) as site:
        for key, told in before["told"].items():
            request = site.submit("east", key, **told["terms"])
            assert request.request == told["request"]
            assert history(site, request) == told["pairs"]
        assert site.ask("east", "cancelled").reason == "cancelled"
        ((_, position, _, _),) = history(site, site.submit("east", "new", kind="measure"))
        assert position > max(pair[1] for told in before["told"].values() for pair in told["pairs"])
    rig.do("down", folder, status=exit_status(name))
    after = rig.summary(folder)
    assert not any(after["violations"].values()), after["findings"]
    assert (after["delivered"], after["unsettled"]) == (before["summary"]["delivered"] + 1, 0)


def test_the_command_that_began_a_live_folder_goes_on_with_the_default_of_its_time(rig):
    folder = unpack(rig, RELEASED / "format7", "up")
    written = swapchain.write_scenario(swapchain.load(folder), rig.path / "written")
    named = written.read_text()
    assert 'commit = "auto"' in named
    written.write_text(named.replace('commit = "auto"', ""))
    assert "another scenario" in rig.do(
        "up", written, "--set", "protocol.commit=confirmed", "--out", folder, status=2
    )
    rig.do("up", written, "--out", folder)
    rig.do("down", folder)
    assert swapchain.load(folder).protocol.commit == "auto"


def test_up_seals_the_policy_that_an_earlier_release_only_named(rig):
    folder, told = (
        unpack(rig, RELEASED / "format6", "policy"),
        expected(RELEASED / "format6", "policy")["told"]["kept"],
    )
    (rig.path / "own.py").write_text(POLICY)
    rig.do("up", "--out", folder)
    with connect(folder, "west", app="old", timeout_s=HANG_TIMEOUT) as site:
        assert history(site, site.ask("east", "kept")) == told["pairs"]
        assert history(site, site.submit("east", "new"))
    rig.do("down", folder)
    assert (folder / "sealed-code.json").exists()


def test_a_sweep_goes_on_from_its_finished_runs(rig, stored):
    folder, scenario = unpack(rig, stored, "sweep"), RELEASED / "scenario"
    log, rows = (folder / "runs.jsonl").read_text().splitlines(), figures(folder)
    as_then = ("--set", "protocol.scheduler=calendar") * (stored.name in FORMATS[:2])  # the default then
    rig.do("sweep", scenario, *as_then, "--vary", "hardware.fade_ms=30,50", "--seeds", 3, "--out", folder)
    now = (folder / "runs.jsonl").read_text().splitlines()
    assert (now[:4], len(now)) == (log, 6)
    assert len(rows) == 4 and rows < figures(folder)
    marked = figures(folder, ("seed", "earlier_version"))
    assert marked == {("1", "true"), ("2", "true"), ("3", "false")}


def figures(folder, columns=("hardware.fade_ms", "seed", "delivered", "pairs_delivered")):
    with (folder / "results.csv").open() as file:
        return {tuple(row[column] for column in columns) for row in csv.DictReader(file)}
