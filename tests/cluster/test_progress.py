from swapchain.cli import progress
from swapchain.cluster.control import Status


def draining(waiting_for):
    return Status("draining", 2_000_000, 0.5, 10, 10, 100, 0, 7, 0.0, waiting_for=waiting_for)


def test_a_drains_progress_line_says_what_it_waits_for(monkeypatch, capsys):
    monkeypatch.setattr(progress, "_EVERY_IN_A_LOG", 0.0)
    with progress.ProgressLine(None) as line:
        line.show_hosts([draining("other machines"), draining("open requests or chains at aspen")])
        line.show_hosts([draining("other machines")])
    first, second = capsys.readouterr().err.splitlines()
    assert first.endswith("; draining, waiting for open requests or chains at aspen")
    assert second.endswith("; draining, waiting for other machines")
