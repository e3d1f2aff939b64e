"""A deadline runs from the first submission."""

import pytest
from rigs.faults.exploring import swapchain
from rigs.planted import Bug, Edit, plant

from swapchain import simulate
from swapchain.runtime.workload import Workload

DEADLINE = 500  # ms


@pytest.fixture
def scenario(tmp_path):
    """More is asked than the line can serve, so requests wait for admission when their site dies."""
    (tmp_path / "nodes.csv").write_text("name,role\nwest,endpoint\neast,endpoint\nr,relay\n")
    (tmp_path / "links.csv").write_text("a,b,delay_ab_ms,delay_ba_ms\nwest,r,3,3\nr,east,3,3\n")
    rows = "".join(f"{at},west,east,12\n" * 2 for at in range(0, 400, 2))
    (tmp_path / "trace.csv").write_text(f"at_ms,src,dst,pairs\n{rows}")
    (tmp_path / "scenario.toml").write_text(
        f'duration_ms = 1500\n[network]\nnodes = "nodes.csv"\nlinks = "links.csv"\n[load]\ntrace = "trace.csv"\n'
        f'deadline_ms = {DEADLINE}\n[[fault]]\nat_ms = 400\ndo = "kill"\nnodes = ["west"]\nfor_ms = 300\n'
    )
    return tmp_path / "scenario.toml"


@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
@pytest.mark.parametrize("do", ["kill", "wipe"])
def test_a_crash_does_not_restart_a_deadline(scenario, scheduler, do):
    run = simulate(scenario, {"protocol.scheduler": scheduler, "fault.0.do": do})
    assert run.held
    pairs = run.pairs.join(run.requests.select("request", "submitted_ms"), on="request")
    assert (pairs["opened_a_ms"] - pairs["submitted_ms"]).max() < DEADLINE
    assert run.requests["submitted_ms"].max() < 400


def test_the_audit_finds_a_deadline_that_was_restarted(scenario, tmp_path):
    restarts = Bug("outcome", "", (Edit(Workload.ask, "stamp_of(state) - lead", "now"),))
    result = swapchain("sim", scenario, "--out", tmp_path / "out", env=plant(restarts, tmp_path / "copy"))
    assert result.returncode == 1 and "but has its deadline at" in result.stdout
