"""Ctrl-C may strike just after `sim` has written something, and before it has noted that."""

import builtins
import signal
from contextlib import contextmanager

from swapchain.audit.check import audit
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import simulate
from swapchain.storage.store import Store


def assert_stops_soundly(out):
    summary = audit(simulate(load_scenario(None, ["fault=[]", "duration_ms=1e5"]), out, jobs=1))
    assert summary.interrupted and not summary.findings


def test_a_piece_of_a_trace_is_not_written_twice(tmp_path, monkeypatch):
    plain = open

    @contextmanager
    def interrupted(file, mode):
        with plain(file, mode) as opened:
            yield opened
        if file.stat().st_size:
            monkeypatch.undo()
            raise KeyboardInterrupt

    monkeypatch.setattr(
        builtins, "open", lambda *given, **named: (interrupted if "ab" in given else plain)(*given, **named)
    )
    assert_stops_soundly(tmp_path)


def test_a_lot_of_a_ledger_is_not_written_twice(tmp_path, monkeypatch):
    counts = []

    def overwrite(self, after, writes, plain=Store.overwrite):
        plain(self, after, writes)
        counts.append((writes[0], self.last()[0]))
        if len(counts) == 1:
            raise KeyboardInterrupt

    monkeypatch.setattr(Store, "overwrite", overwrite)
    assert_stops_soundly(tmp_path)
    assert [each for each in counts if each[0] == counts[0][0]] == [counts[0]] * 2


def test_a_first_ctrl_c_waits_for_the_end_of_the_step(tmp_path):
    steps = []
    folder = simulate(
        load_scenario(None), tmp_path, lambda *_: steps.append(signal.raise_signal(signal.SIGINT)), jobs=1
    )
    assert len(steps) == 1 and folder.facts().interrupted
