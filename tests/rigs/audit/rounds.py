"""Audits a run in live rounds, so that the result can be compared with one audit at the end."""

import msgspec
from rigs.audit.forging import Run

from swapchain.audit import schedule
from swapchain.audit.check import audit_tables
from swapchain.client_protocol.messages import Cancel, Submit
from swapchain.explore.case import Case, ClientStep, Script
from swapchain.explore.simulation import ScriptedSimulation
from swapchain.scenario.load import load_scenario

OF_THE_MACHINE = ("wall", "speed", "cpu_s", "peak_memory_mb", "audited_live_until_ms")
RESTARTS = '{at_ms=1500, do="kill", nodes=["clover"], for_ms=20}, {at_ms=2000, do="wipe", nodes=["beech"], for_ms=20}'


def result(run):
    tables = audit_tables(run, 1)
    summary = msgspec.to_builtins(tables.summary)
    kept = {key: value for key, value in summary.items() if not any(word in key for word in OF_THE_MACHINE)}
    return kept, tables.requests.tobytes(), tables.pairs.tobytes()


def with_rounds(monkeypatch, every):
    """Makes `sim` hold a round every so many simulated microseconds."""

    def due(self, limit):
        until = limit()
        self._until = until if (now := until >= self._until + every) else self._until
        return now

    monkeypatch.setattr(schedule.RoundSchedule, "due", due)


def serve_outside_clients(path, drop_traces, faults=RESTARTS):
    """Sites that restart, one of them with an empty disk, are told of old requests again. An old one is cancelled."""
    settings = ["duration_ms=3000", "hardware.fade_ms=30", "load.deadline_ms=300", f"fault=[{faults}]"]
    asks = [Submit("clover", f"k{n}", ("keep", "measure")[n % 2], 2, 300, 1) for n in range(60)]
    steps = [ClientStep(50 * n, "beech", ask) for n, ask in enumerate(asks)]
    steps += [ClientStep(2960, "beech", Cancel("clover", "k1")), ClientStep(2970, "beech", asks[2])]
    simulation = ScriptedSimulation(Case(load_scenario(None, settings), Script(tuple(steps))), path)
    simulation.run(None, drop_traces)
    simulation.close_sockets()
    return Run(path)
