"""A run whose traces are larger than its disk waits for its audit, and one that cannot fit says so early."""

import secrets
import shutil

import pytest
from rigs.cluster.rig import EAGER_ROUNDS, some_are_dropped, until
from rigs.cluster.small_disk import SmallDiskRig

from swapchain.audit import room
from swapchain.audit.room import Forecast, Room

# It writes 5 MB of traces a simulated second, and next to no ledgers.
POOR_SWAPS = ("line8", "--set", "hardware.swap_success=0.5")
LONG = (*POOR_SWAPS, "--set", "duration_ms=12000")
FIGURES = ("delivered", "wait_ms", "violations", "unchecked")
# As if the audit were always behind, no round comes until the run has to wait for one.
NO_EARLY_ROUNDS = """
from swapchain.audit import schedule

schedule._SHARE, schedule.LEAST_BYTES = float("inf"), 2_000_000
"""
MB = 1_000_000


@pytest.fixture
def small(tmp_path):
    rig = SmallDiskRig(tmp_path)
    yield rig
    rig.dismantle()


@pytest.mark.needs("unshare", "nsenter")
@pytest.mark.parametrize(
    ("engine", "checkpoints"), [("sim", ()), ("run", ()), ("run", ("--checkpoint-s", "0")), ("host", ())]
)
def test_a_run_fits_a_disk_that_is_too_small_for_its_traces_and_their_audit(small, engine, checkpoints):
    small.do("sim", *LONG, "--keep-traces", "--out", whole := small.path / "whole")
    small.run_first(NO_EARLY_ROUNDS)
    traces = sum(file.stat().st_size for file in whole.glob("traces/*"))
    assert small.resize(traces * 2 if engine == "host" else traces * 3 // 4)  # three hosts also keep copies
    if engine == "host":
        small.write_hosts(3)
        (key := small.path / "key").write_text(secrets.token_hex(32))
        words = (
            "host",
            *LONG,
            "--hosts",
            small.path / "hosts",
            "--key",
            key,
            "--out",
            small.out,
            "--wait",
            240,
        )
        for host in [small.start(*words, "--rank", rank) for rank in range(3)]:
            small.finish(host)
    else:
        small.do(engine, *LONG, *checkpoints, "--out", small.out)
    summary = small.summary(small.out / "host-0" if engine == "host" else None)
    expected = small.summary(whole)
    assert summary["audited_live_until_ms"]
    assert {key: summary[key] for key in FIGURES} == {key: expected[key] for key in FIGURES}


@pytest.mark.needs("unshare", "nsenter")
@pytest.mark.parametrize("engine", ["sim", "run"])
def test_a_run_that_cannot_fit_says_so_early(small, engine):
    assert small.resize(400 * MB)
    run = small.start(engine, *POOR_SWAPS, "--set", "duration_ms=1e7", "--keep-traces", "--out", small.out)
    warning = next(line for line in run.stdout if "too small" in line)
    needed_mb = int(warning.partition("need another ")[2].split()[0].replace(",", ""))
    assert f"{small.out}: the disk is too small" in warning and 50_000 < needed_mb < 250_000


@pytest.mark.parametrize("engine", ["sim", "run"])
def test_a_run_that_goes_on_without_checkpoints_gives_up_its_last_and_drops_traces(rig, engine):
    rig.run_first(EAGER_ROUNDS)
    first = rig.start(
        engine, *POOR_SWAPS, "--set", "duration_ms=1e7", "--checkpoint-s", 0.1, "--out", rig.out
    )
    until((kept := rig.out / "checkpoints" / "kept").exists, "there is a checkpoint")
    first.terminate()
    rig.finish(first, None)
    rig.start(engine, "--resume", rig.out, "--checkpoint-s", 0, "--drop-traces")
    until(lambda: not kept.exists(), "the checkpoint is given up")
    until(lambda: some_are_dropped(rig.out), "traces are dropped")


@pytest.fixture
def disk(tmp_path, monkeypatch):
    """Of 100 MB. It returns a function that sets the size of a file on it."""

    def usage(_):
        used = sum(file.stat().st_size for file in tmp_path.glob("*/*"))
        return shutil._ntuple_diskusage(100 * MB, used, 100 * MB - used)

    def put(name, megabytes):
        (file := tmp_path / name).parent.mkdir(exist_ok=True)
        file.write_bytes(secrets.token_bytes(megabytes * MB))

    monkeypatch.setattr(room, "disk_usage", usage)
    monkeypatch.setattr(room, "_COUNT_EVERY", 0)
    return put


@pytest.mark.parametrize(
    ("files", "is_short"),
    [
        ({"traces/0.trace": 30}, False),
        ({"traces/0.trace": 36}, True),
        ({"traces/0.trace": 30, "disks/0.db": 20}, True),
        ({"traces/0.trace": 1, "copies/0-5-1-traces-trace": 35}, True),
        ({"traces/0.trace": 1, "disks/0.db": 98}, False),
    ],
)
def test_room_is_short_if_what_the_audit_could_free_takes_a_third_of_it(tmp_path, disk, files, is_short):
    for name, megabytes in files.items():
        disk(name, megabytes)
    assert Room(tmp_path, float("inf")).is_short() == is_short


def test_traces_that_the_audit_cannot_free_hold_the_run_up_only_once(tmp_path, disk):
    disk("traces/0.trace", 40)
    its = Room(tmp_path, float("inf"))
    assert its.is_short()
    its.give_up()
    assert not its.is_short()
    disk("traces/0.trace", 62)
    assert its.is_short()


@pytest.mark.parametrize(("end", "warns"), [(15, False), (25, True)])
def test_the_forecast_goes_by_the_ledgers_and_not_by_traces_that_will_be_dropped(tmp_path, disk, end, warns):
    (forecast := Forecast(tmp_path, end, keeps_traces=False)).look(0)
    disk("disks/0.db", 5)
    disk("traces/0.trace", 30)
    assert forecast.look(1) == warns and ("120 MB" in forecast.warning) == warns
