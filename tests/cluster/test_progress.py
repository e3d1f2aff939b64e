"""The progress line that a launcher shows for its hosts."""

from msgspec.structs import replace

from swapchain.cli import progress
from swapchain.cluster.config import Machine
from swapchain.cluster.control.api import HostStatus
from swapchain.cluster.learnt import Learnt
from swapchain.monitor.overview import overview
from swapchain.scenario.load import load_scenario


def draining(waiting_for):
    return HostStatus("draining", 2_000_000, 0.5, 10, 10, 100, 0, 7, 0.0, waiting_for=waiting_for)


def test_a_drains_progress_line_says_what_it_waits_for(monkeypatch, capsys):
    monkeypatch.setattr(progress, "_EVERY_IN_A_LOG", 0.0)
    with progress.ProgressLine(None) as line:
        line.show_hosts([draining("other machines"), draining("open requests or chains at aspen")])
        line.show_hosts([draining("other machines")])
    first, second = capsys.readouterr().err.splitlines()
    assert first.endswith("; draining, waiting for open requests or chains at aspen")
    assert second.endswith("; draining, waiting for other machines")


def test_it_has_the_whole_runs_time_and_count_though_a_spare_answers_first(monkeypatch, capsys):
    monkeypatch.setattr(progress, "_EVERY_IN_A_LOG", 0.0)
    spare = HostStatus("draining", *[0] * 8, learnt=Learnt(delivered={0: 400, 1: 90}))
    with progress.ProgressLine(None) as line:
        for heard in ({0: 500, 1: 100}, {0: 500}):
            line.show_hosts([spare, replace(draining(""), ever_delivered=heard)])
    whole, partial = capsys.readouterr().err.splitlines()
    assert whole.startswith("2.00 s simulated, 600 delivered")
    assert partial.startswith("2.00 s simulated, at least 590 delivered")


def test_a_host_that_joins_does_not_set_the_clusters_phase():
    joining = HostStatus("starting", 9_000_000, 0.0, 10, 0, 0, 0, 0, 0.0)
    view = overview(load_scenario("demo"), (Machine("a", 1), Machine("b", 1)), {0: joining, 1: draining("")})
    assert (view.phase, view.time_ms, view.speed) == ("draining", 2000, 0.5)
    assert view.machines == {"a:1": "starting", "b:1": "draining"}


def test_the_line_tells_the_time_left_and_when_traces_begin_to_be_dropped(monkeypatch, capsys, tmp_path):
    clock = [0.0]
    monkeypatch.setattr(progress, "monotonic", lambda: clock[0])
    with progress.ProgressLine(3_600_000, tmp_path) as line:
        for clock[0] in (10.0, 20.0, 30.0, 40.0):
            line.show(int(clock[0] * 2e6), "going")
            if clock[0] == 20:
                (tmp_path / "audit").mkdir()
                (tmp_path / "audit" / "checkpoint").touch()
    first, second, note, _, _ = capsys.readouterr().err.splitlines()
    assert (first, second) == ("20.00 s simulated, going", "40.00 s simulated, going; about 30 min left")
    assert "dropped; --keep-traces keeps them" in note
