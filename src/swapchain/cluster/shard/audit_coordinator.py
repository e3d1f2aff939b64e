"""Coordinates a shard's part in the audit. The work is done in child processes, so that the shard stays light."""

import os
import signal
import zlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from shutil import rmtree
from threading import Event, Lock
from time import monotonic
from typing import Final

from msgspec import json

from swapchain.audit.pipeline import checkpoint_file
from swapchain.audit.schedule import RoundSchedule
from swapchain.checkpoints.folder import Checkpoints
from swapchain.cluster.config import Failed
from swapchain.cluster.control.api import (
    AuditDone,
    AuditInput,
    AuditProgress,
    GetAuditInput,
    GetEarlierCheckpoint,
    GetEarlierSize,
    GetLaterCheckpoint,
    GetProgress,
    GetRows,
    PhaseRequest,
    PhaseResult,
)
from swapchain.cluster.control.child_messages import (
    LoadAudit,
    RunAuditPhase,
    RunFinalAudit,
    RunLiveAuditRound,
)
from swapchain.cluster.control.fork_server import Child, ForkServer
from swapchain.cluster.control.membership import Membership
from swapchain.cluster.map import Shard
from swapchain.cluster.net.rpc import ask
from swapchain.cluster.run_dir import scratch_of
from swapchain.cluster.shard_context import ShardContext
from swapchain.compiled import is_compiled
from swapchain.cores import usable_cores
from swapchain.errors import BadInput, RunFailed
from swapchain.failures import describe
from swapchain.files.durable import read_json, write_durably
from swapchain.files.held_folder import with_names
from swapchain.files.presence import exists
from swapchain.files.space import announced_full, drop_reserve, log
from swapchain.formats.fault_sums import lost_fault_files, note_fault_files
from swapchain.formats.folder import EngineFacts
from swapchain.formats.records import SIZE
from swapchain.formats.trace_sums import add_sums

# All in wall seconds.
_GONE: Final = 15.0  # of silence, after which a machine is left out of the audit
_RETRY_AFTER: Final = (1.0, _GONE + 1)  # the second is for a machine that has failed to count as gone
_POLL_EVERY: Final = 0.01
_ASK_WITHIN: Final = 5.0

_MOST_EARLIER: Final = 16  # of one shard in the map, before a round is due however small the traces are
_ASKED_FOR_CHECKPOINT: Final = 3  # shards, since two folders may be lost


class AuditCoordinator:
    def __init__(
        self, context: ShardContext, fork_server: ForkServer, membership: Membership, started: float,
        ask_for_checkpoint: Callable[[], None],
    ) -> None:  # fmt: skip
        self._context = context
        self._folder = context.folder
        self._fork_server = fork_server
        self._membership = membership
        self._started = started
        self._input: AuditInput | None = None
        self._input_ready = Event()
        self._summary = b""
        self._finished = Event()
        self._round: Child | None = None
        self._loaded: Child | None = None
        self._reached = 0
        self._mapped = ""  # the attempt whose rows this incarnation has made, and still has
        self._inherited, self._inheriting = False, Lock()
        self._phase_lock = Lock()
        self._phase_child: Child | None = None
        self._round_failure = ""
        traces = [self._folder.trace(node) for node in context.places]
        drop = context.config.options.drop_traces
        self._schedule = RoundSchedule(
            self._folder.path, traces, drop, len(context.ranks), ask_for_checkpoint
        )
        self._shards: tuple[Shard, ...] = ()  # as last seen
        self._serving: dict[int, int] = {}  # the epoch of each of those, once all serve
        self._heirs = {shard.number for shard in context.feed.map().shards if shard.served}

    def _inherit_checkpoint(self) -> None:
        """The heirs of a shard that had every node, as a backup's has, can learn it from no other."""
        context, map = self._context, self._context.feed.map()
        of_all = set.intersection(*({each for each in shard.earlier if each.served} for shard in map.shards))
        if (last := max(of_all, key=lambda each: each.number, default=None)) and last.keeper in map.lives:
            host, request = context.hosts[last.keeper], GetEarlierCheckpoint(last.number)
            if data := ask(host, context.config.key, request, bytes, _GONE):
                checkpoint_file.write(self._folder, data)

    def learn_checkpoint(self) -> None:
        """As this shard starts again. So what the rounds have found outlasts the loss of every folder in turn."""
        context = self._context
        others = [s for s in context.feed.map().shards if s.state != "away" and s.number != context.number]
        for shard in sorted(others, key=lambda shard: shard.epoch)[:_ASKED_FOR_CHECKPOINT]:
            with suppress(OSError):
                request = GetLaterCheckpoint(self._rounds())
                if later := ask(
                    context.address(shard.number), context.config.key, request, bytes, _ASK_WITHIN
                ):
                    with self._phase_lock:
                        if checkpoint_file.rounds_in(data := zlib.decompress(later)) > self._rounds():
                            checkpoint_file.write(self._folder, data)
        self._weigh_earlier_traces()

    def _weigh_earlier_traces(self) -> None:
        """Or no round would ever be due in a cluster whose nodes often move."""
        context = self._context
        for shard in (e for e in context.shard.earlier if e.served and e.keeper in context.feed.map().lives):
            host, request = context.hosts[shard.keeper], GetEarlierSize(shard.number, context.shard.nodes)
            with suppress(OSError):
                self._schedule.inherited += ask(host, context.config.key, request, int, _ASK_WITHIN)

    def advance_live_audit(self, reached: int) -> None:
        """Start another round of the live audit, if one is due.

        None passes the time at which `down` ends the measurement window, or the checkpoint to which the run may go
        back. A round that fails, as on a full disk, loses nothing, and the next one takes in its records.
        """
        if not (own := self._membership.state).closing:
            self._reached = reached - 2 * self._context.planner.network.base_timeout
        self._schedule.urgent = own.crowded or self._membership.most.crowded
        try:
            self._advance_round()
        except (RunFailed, OSError) as error:
            self._schedule.round_failed()
            if (message := describe(error)) != self._round_failure:
                self._round_failure = message
                log(f"Traces are kept until the live audit succeeds again: {message}")
        own.in_round = self._round is not None and not self._round_failure

    @property
    def _complete_until(self) -> int:
        context, kept = self._context, Checkpoints(self._folder).kept()
        may_go_back = (context.config.options.saves_checkpoints or kept) and not context.serves
        return min(self._reached, kept) if may_go_back else self._reached

    def _follow_map(self) -> None:
        """A round would wait for ever on a paused shard, and lose the traces of a host that leaves."""
        if (shards := (map := self._context.feed.map()).shards) is self._shards:
            return
        self._shards, before = shards, self._serving
        self._serving = {s.number: s.epoch for s in shards} if map.is_calm() else {}
        if before and self._serving != before:
            self._end_round()
        if new := {shard.number for shard in shards if shard.earlier} - self._heirs:
            self._heirs |= new
            there = map.lives.keys() - {*map.ailing}
            if any(e.keeper not in there for shard in shards if shard.number in new for e in shard.earlier):
                self._schedule.wait_until_large()  # a round gives up the lost machine's traces

    def _end_round(self) -> None:
        """One that is cut short loses nothing."""
        if self._round is not None:
            self._kill(self._round)
            self._round = None
        self._kill_phases()

    def _advance_round(self) -> None:
        self._follow_map()
        if self._round is not None and self._round.pipe.has_message():
            ended, self._round = self._round, None
            self._finish(ended)
            self._schedule.round_ended()
            self._round_failure = ""
        leads = self._context.number == min(self._serving, default=None)
        if (
            leads
            and self._round is None
            and self._schedule.due(lambda: self._complete_until, self._map_needs_a_round)
        ):
            self._round = self._fork_server.spawn(RunLiveAuditRound(self._complete_until))

    def _map_needs_a_round(self) -> bool:
        """It can forget a shard's many predecessors only once a round has passed that shard's start."""
        there = self._context.feed.map().lives
        heirs = [s for s in self._shards if len(s.earlier) > _MOST_EARLIER and s.earlier[-1].keeper in there]
        origins = [start.origin for shard in heirs for start in shard.starts[-1:]]
        return bool(origins) and max(origins) >= checkpoint_file.until_in(checkpoint_file.read(self._folder))

    def prepare(self) -> None:
        """Let the process that will lead the audit load its modules, while the nodes are ended."""
        if self._parties()[0] == self._context.number:
            with suppress(RunFailed):  # there is room for more processes once the nodes are gone
                self._loaded = self._fork_server.spawn(LoadAudit())

    def publish_input(self, facts: EngineFacts, traces_closed: bool = False) -> None:
        """The nodes have stopped. What only the folder's earlier uses know is added to the facts."""
        self._end_round()
        folder, file = self._folder, self._folder.path / "host.json"
        facts.compiled, facts.disk_full = is_compiled(), announced_full()
        if exists(file):
            before = json.decode(file.read_bytes(), type=EngineFacts)
            facts.speed = facts.speed or before.speed
            facts.punctual_ends = before.punctual_ends
        for node in () if traces_closed else self._context.places:
            add_sums(folder.trace(node))
        folder.sync_evidence(with_traces=not traces_closed)
        note_fault_files(folder, self._context.number)
        facts.lost_inputs = lost_fault_files(folder)
        write_durably(file, json.encode(facts))
        folder.write_facts(facts)
        traces = filter(exists, map(folder.trace, self._context.places))
        records = sum(trace.stat().st_size for trace in traces) // SIZE
        self._input = AuditInput(facts, folder.faults(), records, usable_cores(), self._checkpoint())
        self._input_ready.set()

    def summary(self) -> bytes:
        """The summary's JSON, or that of `Failed` if there can be none.

        The first machine that is left leads the audit, and starts again if another drops out or comes back.
        """
        while not self._finished.is_set():
            shards = self._parties()
            if shards[0] == self._context.number:
                self._lead(shards)
            else:
                self._finished.wait(_POLL_EVERY)
        return self._summary

    def give_up(self, error: Exception) -> None:
        """In place of a summary, whoever waits for it is told why there is none."""
        self._clear_scratch()
        path, remedy = self._folder.path, "`swapchain check {}` audits them"
        if not (self._context.config.options.stay_up or exists(path / "engine.json")):
            remedy = "`--resume` finishes the run"
        message = with_names(
            f"{describe(error)}\nThe nodes have stopped, and their traces and ledgers are kept. "
            f"Once that is put right, {remedy.format(path)}."
        )
        log(message)
        self._summary = json.encode(Failed(message, bad_input=False))
        self._finished.set()

    def await_summary(self) -> bytes:
        self._finished.wait()
        return self._summary

    def answer(
        self,
        request: GetAuditInput | GetProgress | GetLaterCheckpoint | PhaseRequest | GetRows | AuditDone,
    ) -> object:
        if isinstance(request, GetLaterCheckpoint):
            return self._checkpoint() if self._rounds() > request.rounds else b""
        if isinstance(request, GetProgress):
            faults, origin = self._folder.faults(), self._membership.state.origin
            unused = max(self._context.bounds.highest(), origin) + 1
            return AuditProgress(self._complete_until, faults, self._checkpoint(), origin, unused)
        if isinstance(request, GetRows):
            scratch = scratch_of(self._folder, request.attempt)
            found = self._folder.audit_rows(scratch, request.table, request.bucket, request.rounds)
            if request.attempt != self._mapped:  # so some of them may be gone
                raise ConnectionAbortedError
            return found
        if isinstance(request, PhaseRequest) and request.until:
            return self._run_phase(request)
        self._input_ready.wait()
        if isinstance(request, GetAuditInput):
            return self._input
        if isinstance(request, AuditDone):
            self._record(request.summary)
            return None
        if request.phase == "map":
            self._kill_phases()
        return self._run_phase(request)

    def _parties(self) -> list[int]:
        """A shard that is starting has no input for the audit yet."""
        if self._context.config.rewinds:  # the council sees to a machine that is lost
            return self._context.ranks
        gone = self._membership.silent_for(_GONE)
        others = (shard.number for shard in self._membership.peers() if shard.is_live and shard not in gone)
        return sorted([self._context.number, *others])

    def _lead(self, shards: list[int]) -> None:
        """Until there is a summary, or the shards change.

        An attempt also fails if its process is killed, or if a former leader's interferes.
        """
        for delay in (*(_RETRY_AFTER if len(shards) > 1 else [0.0]), None):
            try:
                child = self._start_audit(RunFinalAudit(shards, self._started))
                while not child.pipe.has_message():
                    if self._outdated(shards, _POLL_EVERY):
                        return self._kill(child)
                summary = self._finish(child)
                with ThreadPoolExecutor(len(self._context.hosts)) as pool:
                    pool.map(partial(self._send_summary, summary), shards[1:])
                return self._record(summary)
            except (RunFailed, OSError) as error:
                if self._outdated(shards, delay or 0.0):
                    return
                if delay is None:
                    self.give_up(error)

    def _start_audit(self, command: RunFinalAudit) -> Child:
        child, self._loaded = self._loaded, None
        if child is not None:
            with suppress(ConnectionError):
                child.pipe.send(command)
                return child
            self._fork_server.reap(child)  # it has died while it waited
        return self._fork_server.spawn(command)

    def _outdated(self, shards: list[int], seconds: float) -> bool:
        """Whether the audit by these shards has become needless within that time."""
        deadline = monotonic() + seconds
        while self._parties() == shards and not self._finished.is_set():
            if monotonic() >= deadline:
                return False
            self._finished.wait(_POLL_EVERY)
        return True

    def _send_summary(self, summary: bytes, shard: int) -> None:
        with suppress(OSError):
            ask(self._context.address(shard), self._context.config.key, AuditDone(summary), None, _GONE)

    def _checkpoint(self) -> bytes:
        with self._inheriting, suppress(OSError):
            if not self._inherited and not self._rounds():
                self._inherit_checkpoint()
            self._inherited = True
        return zlib.compress(data, 1) if (data := checkpoint_file.read(self._folder)) else b""

    def _rounds(self) -> int:
        with suppress(OSError):  # a disk that fails must keep no host from joining
            return checkpoint_file.rounds_in(checkpoint_file.read(self._folder))
        return 0

    def _run_phase(self, request: PhaseRequest) -> PhaseResult:
        """It goes no further with an attempt that this incarnation has not begun, or has left."""
        with self._phase_lock:
            over = self._membership.state.phase == "auditing" if request.until else self._finished.is_set()
            leader = self._context.feed.map().in_force(request.shards[0], request.epoch)
            over |= leader is None or leader.state == "away"
            if over or (request.phase != "map" and request.attempt != self._mapped):
                return PhaseResult(b"", "it has left that attempt at the audit")
            try:
                if request.phase == "map":
                    self._clear_scratch()
                child = self._phase_child = self._fork_server.spawn(RunAuditPhase(request))
                try:
                    result = child.answer("the audit")
                finally:
                    self._phase_child = None
                    self._fork_server.reap(child)
            except RunFailed as error:
                return PhaseResult(b"", str(error))
            self._mapped = request.attempt
            return PhaseResult(result)

    def _kill_phases(self) -> None:
        while not self._phase_lock.acquire(timeout=0.01):
            if (child := self._phase_child) is not None:
                with suppress(ProcessLookupError):
                    os.kill(child.pid, signal.SIGKILL)
        self._phase_lock.release()

    def _clear_scratch(self) -> None:
        self._mapped = ""
        for scratch in self._folder.path.glob(scratch_of(self._folder, "*").name):  # harmless if wrong
            rmtree(scratch, ignore_errors=True)

    def _record(self, summary: bytes) -> None:
        self._clear_scratch()
        self._note_if_punctual()
        if not self._context.config.link:  # otherwise its host does
            write_durably(self._folder.path / "summary.json", summary)
        drop_reserve()
        self._summary = summary
        self._finished.set()

    def _note_if_punctual(self) -> None:
        """By now `engine.json` is of all machines. Later audits must judge this use as strictly as this one has."""
        file = self._folder.path / "host.json"
        with suppress(OSError, BadInput):
            if (facts := self._folder.facts()) and not facts.interrupted and not facts.late_messages:
                own = read_json(file, EngineFacts)
                own.punctual_ends = sorted({*facts.punctual_ends, facts.first_end or facts.end})
                write_durably(file, json.encode(own))

    def _kill(self, child: Child) -> None:
        os.kill(child.pid, signal.SIGKILL)
        self._fork_server.reap(child)

    def _finish(self, child: Child) -> bytes:
        try:
            return child.answer("the audit")
        finally:
            self._fork_server.reap(child)
