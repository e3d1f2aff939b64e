"""A host's part in the audit. The work itself is done in child processes, so that the host stays light."""

import os
import signal
from shutil import rmtree
from threading import Event
from time import monotonic, sleep
from typing import Final

from msgspec import json

from swapchain.cluster.brief import Failed
from swapchain.cluster.control import Collect, Outcome, Rows, Share, Step, Verdict
from swapchain.cluster.gossip import Gossip
from swapchain.cluster.nursery import Child, Nursery
from swapchain.cluster.orders import Audit, AuditPast, AuditStep, Order
from swapchain.cluster.premises import Premises
from swapchain.compiled import is_compiled
from swapchain.cores import usable_cores
from swapchain.errors import RunFailed
from swapchain.failures import describe
from swapchain.formats.folder import EngineFacts
from swapchain.formats.records import SIZE
from swapchain.storage.files import write_durably
from swapchain.storage.space import announced_full, drop_reserve, log

SCRATCH: Final = ".audit"
_GONE: Final = 10.0  # wall seconds of silence, after which a machine is left out of the audit
_ROUND_EVERY: Final = 10.0  # wall seconds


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
        self._round_failure = ""
        self._next_round = monotonic() + _ROUND_EVERY

    def audit_the_past(self, reached: int) -> None:
        """With `drop_traces`: start another round of the live audit, if the last is done.

        A round that fails, as on a full disk, loses nothing, and the next one takes in its records.
        """
        try:
            self._advance_round(reached)
        except (RunFailed, OSError) as error:
            self._next_round = monotonic() + _ROUND_EVERY
            if (words := describe(error)) != self._round_failure:
                self._round_failure = words
                log(f"Traces are kept until the live audit succeeds again: {words}")

    def _advance_round(self, reached: int) -> None:
        if self._round is not None and self._round.channel.has_word():
            ended, self._round = self._round, None
            self._finish(ended)
            self._next_round, self._round_failure = monotonic() + _ROUND_EVERY, ""
        if self._premises.brief.terms.drop_traces and self._round is None and monotonic() > self._next_round:
            self._round = self._nursery.spawn(AuditPast(reached - 2 * self._premises.planner.network.beat))

    def hand_in(self, facts: EngineFacts) -> None:
        """The nodes have stopped. The counts of the folder's earlier uses are added to this one's."""
        if self._round is not None:
            os.kill(self._round.pid, signal.SIGKILL)  # a round that is cut short loses nothing
            self._nursery.reap(self._round)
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
        self._share = Share(facts, faults, records, usable_cores())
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
        rmtree(self._folder.path / SCRATCH, ignore_errors=True)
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

    def answer(self, request: Collect | Step | Rows | Verdict) -> object:
        self._handed_in.wait()
        if isinstance(request, Collect):
            return self._share
        if isinstance(request, Rows):
            files = (self._folder.path / SCRATCH / request.table / str(request.bucket)).glob("*")
            return b"".join(file.read_bytes() for file in sorted(files))
        if isinstance(request, Verdict):
            self._record(request.summary)
            return None
        try:
            return Outcome(self._call(AuditStep(request)))
        except RunFailed as error:
            return Outcome(b"", str(error))

    def _record(self, summary: bytes) -> None:
        rmtree(self._folder.path / SCRATCH, ignore_errors=True)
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
