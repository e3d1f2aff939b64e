"""A host's part in the audit. The work itself is done in child processes, so that the host stays light."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from shutil import rmtree
from threading import Event, Lock
from time import monotonic
from typing import Final

from msgspec import json

from swapchain.cluster.config import Failed
from swapchain.cluster.control.api import (
    AuditDone,
    AuditInput,
    AuditPhase,
    AuditProgress,
    GetAuditInput,
    GetProgress,
    GetRows,
    PhaseResult,
)
from swapchain.cluster.control.child_messages import Audit, AuditPast, AuditStep
from swapchain.cluster.control.fork_server import Child, ForkServer
from swapchain.cluster.control.heartbeat import STARTING, Membership
from swapchain.cluster.host_context import HostContext
from swapchain.cluster.net.rpc import ask
from swapchain.cluster.run_dir import scratch_of
from swapchain.compiled import is_compiled
from swapchain.cores import usable_cores
from swapchain.errors import RunFailed
from swapchain.failures import describe
from swapchain.files.durable import write_durably
from swapchain.files.space import announced_full, drop_reserve, log
from swapchain.formats.folder import EngineFacts
from swapchain.formats.records import SIZE

# All in wall seconds.
_GONE: Final = 15.0  # of silence, after which a machine is left out of the audit
_RETRY_AFTER: Final = (1.0, _GONE + 1)  # the second is for a machine that has failed to count as gone
_LOOK_EVERY: Final = 0.01
_ROUND_EVERY: Final = 10.0


class AuditCoordinator:
    def __init__(
        self, context: HostContext, fork_server: ForkServer, membership: Membership, started: float
    ) -> None:
        self._context = context
        self._folder = context.folder
        self._fork_server = fork_server
        self._membership = membership
        self._started = started
        self._share: AuditInput | None = None
        self._handed_in = Event()
        self._summary = b""
        self._judged = Event()
        self._round: Child | None = None
        self._complete_until = 0
        self._mapped = ""  # the attempt whose rows this life has made, and still has
        self._one_step = Lock()
        self._step_child: Child | None = None
        self._round_failure = ""
        self._next_round = monotonic() + _ROUND_EVERY

    def audit_the_past(self, reached: int) -> None:
        """With `drop_traces`: start another round of the live audit, if the last is done.

        A round that fails, as on a full disk, loses nothing, and the next one takes in its records.
        """
        self._complete_until = reached - 2 * self._context.planner.network.base_timeout
        try:
            self._advance_round()
        except (RunFailed, OSError) as error:
            self._next_round = monotonic() + _ROUND_EVERY
            if (words := describe(error)) != self._round_failure:
                self._round_failure = words
                log(f"Traces are kept until the live audit succeeds again: {words}")

    def _advance_round(self) -> None:
        if self._round is not None and self._round.channel.has_message():
            ended, self._round = self._round, None
            self._finish(ended)
            self._next_round, self._round_failure = monotonic() + _ROUND_EVERY, ""
        config = self._context.config
        if (
            config.options.drop_traces
            and not config.rank
            and self._round is None
            and monotonic() > self._next_round
        ):
            self._round = self._fork_server.spawn(AuditPast(self._complete_until))

    def hand_in(self, facts: EngineFacts) -> None:
        """The nodes have stopped. The counts of the folder's earlier uses are added to this one's."""
        if self._round is not None:
            self._kill(self._round)  # a round that is cut short loses nothing
        self._end_steps()
        folder, file = self._folder, self._folder.path / "host.json"
        facts.compiled, facts.disk_full = is_compiled(), announced_full()
        if file.exists():
            before = json.decode(file.read_bytes(), type=EngineFacts)
            facts.messages += before.messages
            facts.late_messages += before.late_messages
            facts.speed = facts.speed or before.speed
        write_durably(file, json.encode(facts))
        folder.write_facts(facts)
        traces = filter(Path.exists, map(folder.trace, self._context.places))
        records = sum(trace.stat().st_size for trace in traces) // SIZE
        faults = folder.faults(self._context.config.rank)
        self._share = AuditInput(facts, faults, records, usable_cores(), self._checkpoint())
        self._handed_in.set()

    def verdict(self) -> bytes:
        """The summary's JSON, or that of `Failed` if there can be none.

        The first machine that is left leads the audit, and starts again if another drops out or comes back.
        """
        while not self._judged.is_set():
            ranks = self._ranks()
            if ranks[0] == self._context.config.rank:
                self._lead(ranks)
            else:
                self._judged.wait(_LOOK_EVERY)
        return self._summary

    def give_up(self, error: Exception) -> None:
        """In place of a summary, whoever waits for the verdict is told why there is none."""
        self._clear_scratch()
        words = (
            f"{describe(error)}\nThe nodes have stopped, and their traces and ledgers are kept. "
            f"Once that is put right, `swapchain check {self._folder.path}` audits them."
        )
        log(words)
        self._summary = json.encode(Failed(words, bad_input=False))
        self._judged.set()

    def await_verdict(self) -> bytes:
        self._judged.wait()
        return self._summary

    def answer(self, request: GetAuditInput | GetProgress | AuditPhase | GetRows | AuditDone) -> object:
        if isinstance(request, GetProgress):
            return AuditProgress(
                self._complete_until, self._folder.faults(self._context.config.rank), self._checkpoint()
            )
        if isinstance(request, GetRows):
            scratch = scratch_of(self._folder, request.attempt)
            files = self._folder.audit_rows(scratch, request.table, request.bucket, request.rounds)
            if request.attempt != self._mapped:  # so some of them may be gone
                raise ConnectionAbortedError
            return files
        if isinstance(request, AuditPhase) and request.until:
            return self._take_step(request)
        self._handed_in.wait()
        if isinstance(request, GetAuditInput):
            return self._share
        if isinstance(request, AuditDone):
            self._record(request.summary)
            return None
        if request.phase == "map":
            self._end_steps()
        return self._take_step(request)

    def _ranks(self) -> list[int]:
        """A host that is starting has nothing to hand in yet."""
        others = self._membership.heard_within(_GONE)
        return sorted([self._context.config.rank, *(r for r, s in others.items() if s.phase not in STARTING)])

    def _lead(self, ranks: list[int]) -> None:
        """Until there is a verdict, or another party. An attempt also fails if a former leader's has got in its way."""
        for delay in (*(_RETRY_AFTER if len(ranks) > 1 else ()), None):
            try:
                child = self._fork_server.spawn(Audit(ranks, self._started))
                while not child.channel.has_message():
                    if self._outdated(ranks, _LOOK_EVERY):
                        return self._kill(child)
                summary = self._finish(child)
                with ThreadPoolExecutor(len(ranks)) as pool:
                    pool.map(partial(self._send_verdict, summary), ranks[1:])
                return self._record(summary)
            except (RunFailed, OSError) as error:
                if self._outdated(ranks, delay or 0.0):
                    return
                if delay is None:
                    self.give_up(error)

    def _outdated(self, ranks: list[int], seconds: float) -> bool:
        """Whether this party's audit has become needless within that time."""
        deadline = monotonic() + seconds
        while self._ranks() == ranks and not self._judged.is_set():
            if monotonic() >= deadline:
                return False
            self._judged.wait(_LOOK_EVERY)
        return True

    def _send_verdict(self, summary: bytes, rank: int) -> None:
        with suppress(OSError):
            ask(self._context.hosts[rank], self._context.config.key, AuditDone(summary), None, _GONE)

    def _checkpoint(self) -> bytes:
        file = self._folder.path / "audit" / "checkpoint"
        return file.read_bytes() if file.exists() else b""

    def _take_step(self, step: AuditPhase) -> PhaseResult:
        """It goes no further with an attempt that this life has not begun, or has left."""
        with self._one_step:
            over = self._membership.state.phase == "auditing" if step.until else self._judged.is_set()
            if over or (step.phase != "map" and step.attempt != self._mapped):
                return PhaseResult(b"", "it has left that attempt at the audit")
            try:
                if step.phase == "map":
                    self._clear_scratch()
                child = self._step_child = self._fork_server.spawn(AuditStep(step))
                try:
                    result = child.answer("the audit")
                finally:
                    self._step_child = None
                    self._fork_server.reap(child)
            except RunFailed as error:
                return PhaseResult(b"", str(error))
            self._mapped = step.attempt
            return PhaseResult(result)

    def _end_steps(self) -> None:
        while not self._one_step.acquire(timeout=0.01):
            if (child := self._step_child) is not None:
                with suppress(ProcessLookupError):
                    os.kill(child.pid, signal.SIGKILL)
        self._one_step.release()

    def _clear_scratch(self) -> None:
        self._mapped = ""
        for scratch in self._folder.path.glob(scratch_of(self._folder, "*").name):
            rmtree(scratch, ignore_errors=True)

    def _record(self, summary: bytes) -> None:
        self._clear_scratch()
        write_durably(self._folder.path / "summary.json", summary)
        drop_reserve()
        self._summary = summary
        self._judged.set()

    def _kill(self, child: Child) -> None:
        os.kill(child.pid, signal.SIGKILL)
        self._fork_server.reap(child)

    def _finish(self, child: Child) -> bytes:
        try:
            return child.answer("the audit")
        finally:
            self._fork_server.reap(child)
