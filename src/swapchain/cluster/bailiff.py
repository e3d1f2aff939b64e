"""A host's part in the audit. The work itself is done in child processes, so that the host stays light."""

import os
import signal
from contextlib import suppress
from pathlib import Path
from shutil import rmtree
from threading import Event, Lock
from time import monotonic, sleep
from typing import Final

from msgspec import json

from swapchain.cluster.brief import Failed
from swapchain.cluster.control import Collect, Outcome, Past, Recall, Rows, Share, Step, Verdict
from swapchain.cluster.gossip import Gossip
from swapchain.cluster.nursery import Child, Nursery
from swapchain.cluster.orders import Audit, AuditPast, AuditStep, Order
from swapchain.cluster.premises import Premises
from swapchain.compiled import is_compiled
from swapchain.cores import usable_cores
from swapchain.errors import RunFailed
from swapchain.failures import describe
from swapchain.formats.folder import EngineFacts, RunFolder
from swapchain.formats.records import SIZE
from swapchain.storage.files import write_durably
from swapchain.storage.space import announced_full, drop_reserve, log

_GONE: Final = 10.0  # wall seconds of silence, after which a machine is left out of the audit
_ROUND_EVERY: Final = 10.0  # wall seconds


def scratch_of(folder: RunFolder, until: int | str = 0) -> Path:
    """Where the audit's phases leave their rows, or those of a round of the live audit."""
    return folder.path / (f".audit-until-{until}" if until else ".audit")


class Bailiff:
    def __init__(self, premises: Premises, nursery: Nursery, gossip: Gossip, started: float) -> None:
        self._premises = premises
        self._folder = premises.folder
        self._nursery = nursery
        self._gossip = gossip
        self._started = started
        self._share: Share | None = None
        self._handed_in = Event()
        self._summary = b""
        self._judged = Event()
        self._round: Child | None = None
        self._complete_until = 0
        self._mapped_until = 0  # the round whose rows are in the scratch folder
        self._one_step = Lock()
        self._step_child: Child | None = None
        self._round_failure = ""
        self._next_round = monotonic() + _ROUND_EVERY

    def audit_the_past(self, reached: int) -> None:
        """With `drop_traces`: start another round of the live audit, if the last is done.

        A round that fails, as on a full disk, loses nothing, and the next one takes in its records.
        """
        self._complete_until = reached - 2 * self._premises.planner.network.beat
        try:
            self._advance_round()
        except (RunFailed, OSError) as error:
            self._next_round = monotonic() + _ROUND_EVERY
            if (words := describe(error)) != self._round_failure:
                self._round_failure = words
                log(f"Traces are kept until the live audit succeeds again: {words}")

    def _advance_round(self) -> None:
        if self._round is not None and self._round.channel.has_word():
            ended, self._round = self._round, None
            self._finish(ended)
            self._next_round, self._round_failure = monotonic() + _ROUND_EVERY, ""
        brief = self._premises.brief
        if (
            brief.terms.drop_traces
            and not brief.rank
            and self._round is None
            and monotonic() > self._next_round
        ):
            self._round = self._nursery.spawn(AuditPast(self._complete_until))

    def hand_in(self, facts: EngineFacts) -> None:
        """The nodes have stopped. The counts of the folder's earlier uses are added to this one's."""
        if self._round is not None:
            os.kill(self._round.pid, signal.SIGKILL)  # a round that is cut short loses nothing
            self._nursery.reap(self._round)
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
        records = sum(folder.trace(node).stat().st_size for node in self._premises.places) // SIZE
        faults = folder.faults(self._premises.brief.rank)
        self._share = Share(facts, faults, records, usable_cores(), self._checkpoint())
        self._handed_in.set()

    def verdict(self) -> bytes:
        """The summary's JSON, or that of `Failed` if there can be none.

        The first machine that is left leads the audit, and starts again if another drops out.
        """
        while not self._judged.is_set():
            party = sorted(self._gossip.present(_GONE))
            if party[0] != self._premises.brief.rank:
                self._judged.wait(0.1)
                continue
            try:
                self._record(self._call(Audit(party, self._started)))
            except (RunFailed, OSError) as error:
                sleep(_GONE + 1 if len(party) > 1 else 0)
                if sorted(self._gossip.present(_GONE)) == party:
                    self.give_up(error)
        return self._summary

    def give_up(self, error: Exception) -> None:
        """In place of a summary, whoever waits for the verdict is told why there is none."""
        rmtree(scratch_of(self._folder), ignore_errors=True)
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

    def answer(self, request: Collect | Recall | Step | Rows | Verdict) -> object:
        if isinstance(request, Recall):
            return Past(
                self._complete_until, self._folder.faults(self._premises.brief.rank), self._checkpoint()
            )
        if isinstance(request, Rows):
            if request.until not in (0, self._mapped_until):
                raise ConnectionAbortedError
            scratch = scratch_of(self._folder, request.until)
            return self._folder.audit_rows(scratch, request.table, request.bucket, request.rounds)
        if isinstance(request, Step) and request.until:
            return self._take_step(request)
        self._handed_in.wait()
        if isinstance(request, Collect):
            return self._share
        if isinstance(request, Verdict):
            self._record(request.summary)
            return None
        try:
            return Outcome(self._call(AuditStep(request)))
        except RunFailed as error:
            return Outcome(b"", str(error))

    def _checkpoint(self) -> bytes:
        file = self._folder.path / "audit" / "checkpoint"
        return file.read_bytes() if file.exists() else b""

    def _take_step(self, step: Step) -> Outcome:
        """Of a round of the live audit. It goes no further with one that this life has not begun, or has left."""
        with self._one_step:
            if self._gossip.standing.phase == "auditing" or (
                step.phase != "map" and step.until != self._mapped_until
            ):
                return Outcome(b"", "it has left that round")
            try:
                if step.phase == "map":
                    self._mapped_until = 0
                child = self._step_child = self._nursery.spawn(AuditStep(step))
                try:
                    result = child.answer("the audit")
                finally:
                    self._step_child = None
                    self._nursery.reap(child)
            except RunFailed as error:
                return Outcome(b"", str(error))
            self._mapped_until = step.until
            return Outcome(result)

    def _end_steps(self) -> None:
        while not self._one_step.acquire(timeout=0.01):
            if (child := self._step_child) is not None:
                with suppress(ProcessLookupError):
                    os.kill(child.pid, signal.SIGKILL)
        self._one_step.release()

    def _record(self, summary: bytes) -> None:
        for scratch in (
            scratch_of(self._folder),
            *self._folder.path.glob(scratch_of(self._folder, "*").name),
        ):
            rmtree(scratch, ignore_errors=True)
        write_durably(self._folder.path / "summary.json", summary)
        drop_reserve()
        self._summary = summary
        self._judged.set()

    def _call(self, order: Order) -> bytes:
        return self._finish(self._nursery.spawn(order))

    def _finish(self, child: Child) -> bytes:
        try:
            return child.answer("the audit")
        finally:
            self._nursery.reap(child)
