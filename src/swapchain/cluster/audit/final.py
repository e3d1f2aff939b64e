"""The audit of a run on many machines. No trace leaves its machine: only the rows that one phase hands the next.

Each shard maps its own nodes. It then reduces the chains and ledgers that have an end there, and fetches the
rest of their rows from those that have any, which are its neighbours on the map. The leader tells it who they are.
"""

import os
import zlib
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from secrets import token_hex
from shutil import rmtree
from time import monotonic
from typing import Any, Final

from msgspec import json, msgpack
from msgspec.structs import replace

from swapchain.audit import live
from swapchain.audit.context import RunContext
from swapchain.audit.findings import ms
from swapchain.audit.pipeline.checkpoint import (
    Checkpoint,
    Round,
    RoundExchange,
    checkpoint_of,
    kept_trace_states,
)
from swapchain.audit.pipeline.partial_result import PartialResult
from swapchain.audit.pipeline.phases import Auditor, Buckets
from swapchain.audit.pipeline.workers import Workers, default_workers, unread
from swapchain.audit.saved import conclude
from swapchain.audit.summary import Summary, summarise
from swapchain.audit.traces import TraceState
from swapchain.cluster.audit import returned
from swapchain.cluster.audit.returned_share import Share, adopt
from swapchain.cluster.control.api import (
    AuditInput,
    GetAuditInput,
    GetEarlierShare,
    GetRows,
    PhaseRequest,
    PhaseResult,
)
from swapchain.cluster.control.child_messages import RunAuditPhase, RunFinalAudit
from swapchain.cluster.map import Map
from swapchain.cluster.net.rpc import RpcConnection, ask
from swapchain.cluster.run_dir import scratch_of
from swapchain.cluster.shard_context import ShardContext
from swapchain.errors import RunFailed
from swapchain.formats.folder import DrainCounts, EngineFacts, joined_setbacks

Result = tuple[list[TraceState], PartialResult]
Index = list[tuple[int, str, list[int]]]  # as `RunFolder.audit_index` gives it
Holder = tuple[int, str, int, int]  # a round, a table, a bucket, and a shard that has such rows
_SHARE_TIMEOUT: Final = 60.0  # wall seconds


def run_command(context: ShardContext, command: RunFinalAudit | RunAuditPhase) -> bytes:
    if isinstance(command, RunAuditPhase):
        return phase_answer(context, command.request, _do_phase(context, command.request))
    summary = conclude(context.folder) if context.audits_alone else _lead(context, command.shards)
    summary.wall_s = round(monotonic() - command.started, 3)
    return json.format(json.encode(summary)) + b"\n"


def _lead(context: ShardContext, shards: list[int]) -> Summary:
    inputs: list[AuditInput] = ask_all(context, shards, GetAuditInput(), AuditInput)
    started, records = monotonic(), sum(of_shard.records for of_shard in inputs)
    workers = min(sum(of_shard.cores for of_shard in inputs), max(len(shards), records // 150_000))
    buckets = Buckets.for_records(records, workers).by_machine(context.placement)
    facts = _combine(dict(zip(shards, (each.facts for each in inputs), strict=True)), context.feed.map())
    earlier = latest_checkpoint([of_shard.checkpoint for of_shard in inputs])
    checkpoint, totals = (squeezed_checkpoint(earlier), earlier.totals) if earlier else (b"", PartialResult())
    back = returned.earlier_faults(context)
    request = PhaseRequest(
        "map",
        token_hex(8),
        shards,
        context.shard.epoch,
        msgpack.encode(buckets),
        facts,
        returned.all_faults(back, [of_shard.faults for of_shard in inputs]),
        b"",
        checkpoint,
        returned=[each.number for each in back],
    )
    phases = Phases(context, earlier.buckets if earlier and earlier.rounds else buckets)
    trace_states = phases.run(request, totals)
    request = replace(request, faults=[], trace_states=squeezed(trace_states), checkpoint=b"")
    for phase in ("chains", "ledgers"):
        phases.run(replace(request, phase=phase), totals)
    summary = summarise(RunContext(context.folder), trace_states, totals, monotonic() - started)
    summary.audited_live_until_ms = earlier.dropped_until_ms if earlier else None
    summary.unchecked[:0] = _not_audited(context, shards, trace_states)
    return summary


def _not_audited(context: ShardContext, shards: list[int], trace_states: list[TraceState]) -> list[str]:
    map, name = context.feed.map(), context.config.name
    absent = [
        f"all that {name([shard.rank])}, recorded: it took no part in the audit"
        for shard in map.shards
        if shard.number not in shards
    ]
    lost = [
        f"what {name([earlier.rank])}, had recorded when it was lost at about {ms(earlier.reached)}: "
        "the others took over its nodes and ledgers, but not its traces"
        for shard in map.shards
        for earlier in shard.earlier
        if earlier.served
        and any(earlier.reached <= stop for node in shard.nodes for _, stop in trace_states[node].gaps)
    ]
    return list(dict.fromkeys(absent + lost))


def squeezed(message: object) -> bytes:
    """For what passes through the leader, and grows with the network."""
    return zlib.compress(msgpack.encode(message), 1)


def squeezed_checkpoint(checkpoint: Checkpoint) -> bytes:
    return zlib.compress(checkpoint.encode(), 1)


def latest_checkpoint(files: list[bytes]) -> Checkpoint | None:
    checkpoints = filter(None, [Checkpoint.decode(zlib.decompress(f)) for f in dict.fromkeys(files) if f])
    return max(checkpoints, key=lambda checkpoint: checkpoint.rounds, default=None)


class Phases:
    """Leads the shards through one attempt. Each says which rows it has, and hears who has those that it needs."""

    def __init__(self, context: ShardContext, buckets: Buckets) -> None:
        self._context, self._buckets = context, buckets
        self._indexes: dict[int, Index] = {}  # by shard, after the last phase

    def run(self, request: PhaseRequest, totals: PartialResult) -> list[TraceState]:
        """Has every shard do it, and adds what they find to `totals`. Returns the states of their traces."""
        trace_states: list[TraceState] = []
        requests = [replace(request, holders=squeezed(its)) for its in self._holders(request).values()]
        with ThreadPoolExecutor(len(requests)) as pool:
            answers = list(pool.map(partial(_ask, self._context, kind=PhaseResult), request.shards, requests))
        for shard, answer in zip(request.shards, answers, strict=True):
            found = msgpack.decode(zlib.decompress(answer.result), type=tuple[Result, Index])
            (states, its_totals), self._indexes[shard] = found
            trace_states += [replace(trace_state, memories=b"") for trace_state in states]
            totals.merge(its_totals)
        return sorted(trace_states, key=lambda trace_state: trace_state.node)

    def _holders(self, request: PhaseRequest) -> dict[int, list[Holder]]:
        """For each shard in turn. They may be of tables that the phase does not read."""
        readers: dict[tuple[bool, int], list[int]] = defaultdict(list)  # by bucket, or by district
        for place, shard in enumerate(request.shards):
            if request.phase in ("chains", "ledgers"):
                buckets = self._buckets.share(request.phase, place, len(request.shards))
            else:
                buckets = range(shard, shard + (request.phase == "keep"))
            for bucket in buckets:
                readers[False, bucket].append(shard)
            for district in self._buckets.districts_of_chains(buckets) if request.phase == "chains" else ():
                readers[True, district].append(shard)
        holders: dict[int, list[Holder]] = {shard: [] for shard in request.shards}
        for holder, index in self._indexes.items():
            for number, table, held in index:
                for bucket in held:
                    for reader in readers.get((table == "min-delays", bucket), ()):
                        if reader != holder:
                            holders[reader].append((number, table, bucket, holder))
        return holders


def phase_answer(context: ShardContext, request: PhaseRequest, result: Result) -> bytes:
    return squeezed((result, context.folder.audit_index(scratch_of(context.folder, request.attempt))))


def ask_all(context: ShardContext, shards: list[int], request: object, kind: Any) -> list[Any]:
    with ThreadPoolExecutor(len(shards)) as pool:
        return list(pool.map(lambda shard: _ask(context, shard, request, kind), shards))


def _ask(context: ShardContext, shard: int, request: object, kind: Any) -> Any:
    with _blaming(context, shard):
        answer = ask(context.address(shard), context.config.key, request, kind, None)
        if isinstance(answer, PhaseResult) and answer.failure:
            raise OSError(answer.failure)
    return answer


@contextmanager
def _blaming(context: ShardContext, shard: int) -> Iterator[None]:
    """A machine that drops out is no bug, and needs no traceback."""
    try:
        yield
    except OSError as error:
        raise RunFailed(f"{context.config.name([context.machine_of(shard)])}: {error}") from None


def _combine(by_shard: dict[int, EngineFacts], map: Map) -> EngineFacts:
    """The map speaks for the shards that are gone."""
    parts = list(by_shard.values())
    facts = replace(
        # The speed is from a machine that was there throughout.
        max(parts, key=lambda part: (len(part.setbacks), part.wall_s)),
        setbacks=joined_setbacks([map.learnt.setbacks, *(part.setbacks for part in parts)]),
        processes=len(map.placement()),
        machines=len(map.ranks),
        compiled=all(part.compiled for part in parts),
        node_crashes=sum(part.node_crashes for part in parts),
        policy_errors=sum(part.policy_errors for part in parts),
        earlier_policy_errors=sum(part.earlier_policy_errors for part in parts),
        first_policy_error=next((p.first_policy_error for p in parts if p.first_policy_error), None),
        node_errors=[error for part in parts for error in part.node_errors],
        losses=[loss for part in parts for loss in part.losses],
        lost_inputs=sorted({name for part in parts for name in part.lost_inputs}),
        punctual_ends=sorted({end for part in parts for end in part.punctual_ends}),
        first_end=min(part.end for part in parts),
        end=max(part.end for part in parts),
        messages=sum(part.messages for part in parts),
        drain=DrainCounts.of_all([part.drain for part in parts]),
        late_messages=sum(part.late_messages for part in parts),
        cpu_s=sum(part.cpu_s for part in parts),
        peak_memory_mb=sum(part.peak_memory_mb for part in parts),
        interrupted=any(part.interrupted for part in parts),
        refusal_notes={reason: note for part in parts for reason, note in part.refusal_notes.items()},
    )
    map.learnt.add_to(facts, but=by_shard)
    return facts


def _do_phase(context: ShardContext, request: PhaseRequest) -> Result:
    folder, place, totals = context.folder, request.shards.index(context.number), PartialResult()
    if request.phase == "map":
        store_shared_inputs(context, request)
        fetch_from_returned(context, request.returned, {node: folder.trace(node) for node in context.places})
    run_context = RunContext(folder)
    with checkpoint_of(run_context, whole=False) as earlier:
        exchange = RemoteExchange(context, request, earlier)
    auditor = (
        Round(run_context, earlier, exchange)
        if earlier.rounds
        else Auditor(run_context, exchange, msgpack.decode(request.buckets, type=Buckets))
    )
    if request.phase == "map":
        # The first shard also stands in for those that are missing, and finds their traces missing.
        shards = {context.number} | (set() if place else set(context.placement) - set(request.shards))
        trace_states = [
            earlier.trace_states[node] for node, shard in enumerate(context.placement) if shard in shards
        ]
        workers = default_workers(sum(unread(folder, trace_state) for trace_state in trace_states))
        with Workers(auditor, totals, workers) as pool:
            return pool.map(trace_states), totals
    reduce(auditor, request, place, totals)
    return [], totals


def fetch_from_returned(context: ShardContext, back: list[int], traces: dict[int, Path]) -> dict[int, Path]:
    """Puts the earlier parts before these traces, and takes over their share of the audit. Returns those that grew."""
    if not back:
        return {}
    folder, config = context.folder, context.config
    with checkpoint_of(RunContext(folder), exclusive=True, whole=False) as checkpoint:
        fetched = returned.fetch_earlier_traces(context, traces, back, checkpoint.until)
        adopted = kept_trace_states(folder, checkpoint)  # also by a round that was cut short
        for shard, nodes in fetched.items():
            new = set(nodes).difference(adopted)
            if new and checkpoint.rounds and checkpoint.shares == 0 and not checkpoint.werner_rounds:
                request = GetEarlierShare(shard, checkpoint.rounds, checkpoint.until)
                with suppress(OSError):
                    share = ask(returned.host_of(context, shard), config.key, request, Share, _SHARE_TIMEOUT)
                    adopt(folder, context.number, checkpoint, share, new)
    return {node: traces[node] for nodes in fetched.values() for node in nodes}


def reduce(auditor: Auditor, request: PhaseRequest, place: int, totals: PartialResult) -> None:
    """This shard's part of the second or third phase. `place` is its place among the shards."""
    trace_states = msgpack.decode(zlib.decompress(request.trace_states), type=list[TraceState])
    parts = len(request.shards)
    if request.phase == "chains":
        for district in auditor.buckets.districts_of_chains(auditor.buckets.share("chains", place, parts)):
            auditor.min_delays(district)  # which every worker needs
    with Workers(
        auditor, totals, default_workers(sum(state.read for state in trace_states) // parts)
    ) as pool:
        pool.reduce("chains" if request.phase == "chains" else "ledgers", trace_states, place, parts)


def store_shared_inputs(context: ShardContext, request: PhaseRequest) -> None:
    """The folder gets the whole run's facts and faults, which every check needs, and its latest checkpoint."""
    folder = context.folder
    folder.learn_faults(request.faults)
    if request.facts is not None:
        folder.write_facts(request.facts)
    if checkpoint := latest_checkpoint([request.checkpoint]):
        if not kept_trace_states(folder, checkpoint) or (
            checkpoint.shares == 0 and checkpoint.lacking(folder)
        ):
            rmtree(folder.path / "audit", ignore_errors=True)  # what is left of its share must go too
        live.save(folder, checkpoint)


class RemoteExchange(RoundExchange):
    """Writes to this machine, and reads from all that have rows."""

    def __init__(self, context: ShardContext, request: PhaseRequest, earlier: Checkpoint) -> None:
        super().__init__(
            context.folder, scratch_of(context.folder, request.attempt), earlier, last=not request.until
        )
        self._context = context
        self._request = request
        self._connections: dict[
            tuple[int, int], RpcConnection
        ] = {}  # by process and shard: workers are forked
        self._holders: dict[tuple[int, str, int], set[int]] = defaultdict(set)  # by round, table and bucket
        holders = msgpack.decode(zlib.decompress(request.holders), type=list[Holder])
        for number, table, bucket, shard in holders:
            self._holders[number, table, bucket].add(shard)

    def _files(self, table: str, bucket: int, rounds: list[int]) -> list[bytes]:
        holders = {
            shard for number in rounds or [-1] for shard in self._holders.get((number, table, bucket), ())
        }
        request = GetRows(table, bucket, rounds, self._request.attempt)
        for shard in sorted(holders):
            with _blaming(self._context, shard):
                self._connection(shard).send(request)
        files = super()._files(table, bucket, rounds)
        for shard in sorted(holders):
            with _blaming(self._context, shard):
                files += self._connection(shard).receive(list[bytes])
        return files

    def _connection(self, shard: int) -> RpcConnection:
        key = os.getpid(), shard
        if key not in self._connections:
            self._connections[key] = RpcConnection.call(
                self._context.address(shard), self._context.config.key, None
            )
        return self._connections[key]
