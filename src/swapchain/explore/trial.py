"""Runs one case in `sim`, and judges it: by the audit, by what its clients saw, and by whether it recovered."""

import os
import traceback
from collections.abc import Iterator
from pathlib import Path
from tempfile import TemporaryDirectory
from time import process_time
from typing import Final, NamedTuple

import msgspec

from swapchain.audit.check import Tables, audit_tables
from swapchain.collector import without_collector
from swapchain.explore import promises
from swapchain.explore.case import Case
from swapchain.explore.coverage import rare_paths
from swapchain.explore.history import History
from swapchain.explore.idle_routes import refusals_when_idle
from swapchain.explore.recovery import failed_probes
from swapchain.explore.rules import Rules
from swapchain.explore.simulation import ScriptedSimulation

RECORD_FILE: Final = "clients.jsonl"
_BOTH_DISKS_LOST: Final = "lost with both ends' disks"  # the one gap in an audit that faults may cause
_IN_MEMORY: Final = "/dev/shm" if os.access("/dev/shm", os.W_OK) else None


class Failure(NamedTuple):
    kind: str  # one of the audit's headings, or of those in docs/explore.md
    message: str


class CaseResult(NamedTuple):
    failures: tuple[Failure, ...]  # the first of each kind
    reached: frozenset[str] = frozenset()  # rare paths
    requests: int = 0  # delivered


def judge(case: Case, cpu_s: float = 60, out: Path | None = None) -> CaseResult:
    """A simulation that takes more than `cpu_s` is stopped, and fails. `out` keeps its run folder."""
    with TemporaryDirectory(prefix="swapchain-explore-", dir=_IN_MEMORY) as scratch:
        simulation = ScriptedSimulation(case, out or Path(scratch))
        try:
            return _judge(case, simulation, cpu_s)
        except OSError:
            raise  # the machine's fault, not the protocol's
        except Exception as error:
            place = traceback.extract_tb(error.__traceback__)[-1]
            if out:
                traceback.print_exc()
            return CaseResult(
                (Failure("exception", f"{error!r} at {Path(place.filename).name}:{place.lineno}"),)
            )
        finally:
            simulation.close_sockets()
            if out:
                lines = [line._asdict() for line in simulation.lines()]
                (out / RECORD_FILE).write_bytes(msgspec.json.Encoder().encode_lines(lines))


def _judge(case: Case, simulation: ScriptedSimulation, cpu_s: float) -> CaseResult:
    give_up_at = process_time() + cpu_s

    def watch(now: int, delivered: int) -> None:
        if process_time() > give_up_at:
            raise KeyboardInterrupt  # the engine then closes its folder, so that it can be audited

    with without_collector():  # as under `sim` and `run`
        simulation.run(watch)
    folder, endless = simulation.folder, process_time() > give_up_at
    tables = audit_tables(folder, workers=1)
    failures = [Failure(heading, findings[0]) for heading, findings in tables.summary.findings.items()]
    if endless:
        return CaseResult((*failures, Failure("endless", f"still running after {cpu_s} s of CPU")))
    if tables.summary.interrupted:
        raise KeyboardInterrupt
    history = History(*case, folder.faults(), simulation.lines())
    for kind, findings in _checks(simulation, tables, history).items():
        if message := next(findings, None):
            failures.append(Failure(kind, message))
    return CaseResult(tuple(failures), rare_paths(folder, tables, history), tables.summary.delivered)


def _checks(simulation: ScriptedSimulation, tables: Tables, history: History) -> dict[str, Iterator[str]]:
    rules = Rules(history, simulation.planner, simulation.folder)
    return {
        "unchecked": (
            gap for gap in tables.summary.unchecked if not (history.lost and _BOTH_DISKS_LOST in gap)
        ),
        "keys": promises.keys(history),
        "events": promises.events(history),
        "unended": promises.outcomes(history),
        "left open": (
            f"{site} still has request {request} open after the drain"
            for site, peer, request in simulation.left_open
            if frozenset((site, peer)) not in history.lost
        ),
        "unanswered": (
            f"{client.site} never answered {step}"
            for client in simulation.clients.values()
            for step in client.unanswered.values()
        ),
        "one-sided": rules.sent_lease_decides(),
        "grade": rules.grades_are_kept(),
        "verdict": rules.every_pair_has_a_verdict(),
        "cancel": rules.cancels_last(),
        "restoring": rules.one_copy_is_restored_at_once(),
        "repeated fault": rules.faults_strike_once(),
        "old chain": rules.old_chains_are_ignored(),
        "idle route": refusals_when_idle(history, simulation.planner.network, tables.requests),
        "recovery": failed_probes(history, simulation.planner),
    }
