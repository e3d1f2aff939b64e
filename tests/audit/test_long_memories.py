"""Rounds keep only what is under way, however long a memory could last, and give the whole audit's result."""

import pytest
from rigs.audit.forging import Run
from rigs.audit.rounds import result, with_rounds

from swapchain.audit.check import last_round
from swapchain.audit.rows import REQUEST
from swapchain.client_protocol.messages import Submit
from swapchain.explore.case import Case, ClientStep, Script
from swapchain.explore.simulation import ScriptedSimulation
from swapchain.scenario.load import load_scenario

LASTING = ["duration_ms=5000", "hardware.fade_ms=100000", "hardware.coherence_ms=1e8", "fault=[]"]
CUT = 'fault=[{at_ms=700, do="partition", nodes=["clover"], for_ms=2500}]'
PAUSE = 'fault=[{at_ms=700, do="pause", nodes=["n4"], for_ms=2500}]'
KILL = 'fault=[{at_ms=700, do="kill", nodes=["n4"], for_ms=50}]'
DEATH = 'fault=[{at_ms=700, do="kill", nodes=["n4"]}]'
CHANGE = 'network.schedule="{}"'


def play(path, settings, hold_ms, drop_traces):
    steps = [ClientStep(500, "beech", Submit("clover", "held", "keep", 1, 9000, hold_ms))] * bool(hold_ms)
    case = Case(load_scenario(None, [*LASTING, *settings]), Script(tuple(steps)))
    (simulation := ScriptedSimulation(case, path)).run(None, drop_traces)
    simulation.close_sockets()
    return Run(path)


@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
@pytest.mark.parametrize(
    ("settings", "hold_ms", "most_left"),
    [([], 0, 0.5), (["channel.loss=0.05"], 0, 0.6), ([], 2000, 1), ([CUT], 0, 1), ([PAUSE], 0, 1), ([KILL], 0, 0.6),
     ([DEATH], 0, 0.6), ([CHANGE], 0, 0.6)],
    ids=["calm", "loss", "a long hold", "a cut", "a pause", "a crash", "a death", "a schedule"],
)  # fmt: skip
def test_rounds_check_what_is_over(tmp_path, monkeypatch, scheduler, settings, hold_ms, most_left):
    monkeypatch.setattr("swapchain.audit.pipeline.checkpoint._PATIENCE", 8)
    (schedule := tmp_path / "schedule.csv").write_text("at_ms,a,b,link_success\n700,n3,n4,0.5\n")
    settings = [each.format(schedule) if each == CHANGE else each for each in settings]
    settings = [*settings, f"protocol.scheduler={scheduler}"]
    expected = result(play(tmp_path / "whole", settings, hold_ms, False))
    with_rounds(monkeypatch, 400_000)
    streamed = play(tmp_path / "streamed", settings, hold_ms, None)
    assert not expected[0]["unchecked"] and result(streamed) == expected
    left = len(b"".join(last_round(streamed, 1, True).requests)) // REQUEST.itemsize
    assert left <= most_left * expected[0]["submitted"]
