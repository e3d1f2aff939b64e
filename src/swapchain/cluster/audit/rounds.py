"""The live audit of a run on many machines. A round needs all shards, and the first leads it.

Every shard keeps the same checkpoint, and the rows and trace states of its own nodes. So a lost machine takes with it
only what its traces would have told. Where parcels copy them, the rows stay with the shard that reduced them instead.
No shard saves a checkpoint before all have that round's rows on their disks.
"""

import os
from pathlib import Path
from secrets import token_hex
from shutil import rmtree
from typing import Final

import numpy as np
from msgspec.structs import replace

from swapchain.audit import live
from swapchain.audit.context import RunContext
from swapchain.audit.pipeline.checkpoint import (
    Checkpoint,
    Round,
    RoundExchange,
    checkpoint_of,
    kept_trace_states,
    save_trace_states,
)
from swapchain.audit.pipeline.exchange import FileExchange, Pieces, Scatter
from swapchain.audit.pipeline.ledger_bucket import SHELVES
from swapchain.audit.pipeline.partial_result import PartialResult
from swapchain.audit.pipeline.workers import Workers, default_workers, unread
from swapchain.audit.rows import ACT, HALF
from swapchain.audit.traces import skip_to
from swapchain.cluster.audit import returned
from swapchain.cluster.audit.final import (
    Phases,
    RemoteExchange,
    Result,
    ask_all,
    fetch_from_returned,
    latest_checkpoint,
    phase_answer,
    reduce,
    squeezed,
    squeezed_checkpoint,
    store_shared_inputs,
)
from swapchain.cluster.control.api import AuditProgress, GetProgress, PhaseRequest
from swapchain.cluster.control.child_messages import RunAuditPhase, RunLiveAuditRound
from swapchain.cluster.run_dir import scratch_of
from swapchain.cluster.shard_context import ShardContext
from swapchain.files.presence import exists, matching
from swapchain.formats.folder import RunFolder
from swapchain.formats.trace_ends import note_end, noted_end

# What a round leaves for later goes to the machine of each row's node. With the field that decides a row's bucket.
_LEFT: Final = {"halves-waiting": (HALF, "chain"), "acts-waiting": (ACT, "id")} | {
    f"{table}-{fate}": layout for table, layout in SHELVES.items() for fate in ("waiting", "shelved")
}


def run_command(context: ShardContext, command: RunLiveAuditRound | RunAuditPhase) -> bytes:
    """At the nodes' own priority: at a lower one, a run that keeps every core busy would never finish a round."""
    if isinstance(command, RunLiveAuditRound) or command.request.phase == "map":
        _renew_ends(context)
    if isinstance(command, RunAuditPhase):
        return phase_answer(context, command.request, _do_phase(context, command.request))
    if context.audits_alone:
        live.advance(context.folder, command.until)
    else:
        _lead(context)
    return b""


def _renew_ends(context: ShardContext) -> None:
    """`reached` may have been deleted or replaced along with the traces."""
    for node in context.places:
        if (end := context.trace_end(node)) > noted_end(trace := context.folder.trace(node)):
            note_end(trace, end)


def _lead(context: ShardContext) -> None:
    shards = context.ranks
    progress: list[AuditProgress] = ask_all(context, shards, GetProgress(), AuditProgress)
    until = min(of_shard.until for of_shard in progress)
    checkpoint = latest_checkpoint([of_shard.checkpoint for of_shard in progress])
    if checkpoint is None:
        checkpoint = Checkpoint.first(RunContext(context.folder), shared=True)
        checkpoint.buckets = checkpoint.buckets.by_machine(context.placement)
    origin = max(of_shard.origin for of_shard in progress)
    if until <= max(checkpoint.until, origin):
        return
    # Once a round has passed the start of every heir, none has any use for a lost shard.
    back = returned.earlier_faults(context) if checkpoint.until <= origin else {}
    faults = returned.all_faults(back, [of_shard.faults for of_shard in progress])
    epoch, earlier = context.shard.epoch, squeezed_checkpoint(checkpoint)
    request = PhaseRequest(
        "map",
        token_hex(8),
        shards,
        epoch,
        b"",
        None,
        faults,
        b"",
        earlier,
        until,
        [each.number for each in back],
    )
    phases = Phases(context, checkpoint.buckets)
    trace_states = phases.run(request, checkpoint.totals)
    request, states = replace(request, faults=[], checkpoint=b""), squeezed(trace_states)
    for phase in ("chains", "ledgers"):
        phases.run(replace(request, phase=phase, trace_states=states), checkpoint.totals)
    phases.run(replace(request, phase="keep"), checkpoint.totals)
    shares = len(shards) if context.config.rewinds else 0
    checkpoint.end_round(RunContext(context.folder), trace_states, until, shares)
    phases.run(replace(request, phase="commit", checkpoint=squeezed_checkpoint(checkpoint)), PartialResult())


def _do_phase(context: ShardContext, request: PhaseRequest) -> Result:
    folder, shard, totals = context.folder, context.number, PartialResult()
    scratch = scratch_of(folder, request.attempt)
    if request.checkpoint:
        store_shared_inputs(context, request)
    preludes: dict[int, Path] = {}
    if request.phase == "map" and request.returned:
        begun = returned.begin_preludes(context, scratch / "preludes")
        preludes = fetch_from_returned(context, request.returned, begun)
    run_context = RunContext(folder)
    with checkpoint_of(run_context, exclusive=True, whole=False) as checkpoint:
        mine = [checkpoint.trace_states[node] for node in context.places]
        exchange = (RemoteExchange if context.config.rewinds else _ShardExchange)(
            context, request, checkpoint
        )
        this_round = Round(run_context, checkpoint, exchange, request.until)
        if request.phase == "map":
            this_round.preludes = preludes
            for node in preludes.keys() - kept_trace_states(folder, checkpoint).keys():
                skip_to(preludes[node], checkpoint.trace_states[node], checkpoint.until)
            workers = default_workers(sum(unread(folder, trace_state) for trace_state in mine))
            with Workers(this_round, totals, workers) as pool:
                mine = pool.map(mine)
            rmtree(scratch / "preludes", ignore_errors=True)
            save_trace_states(scratch, shard, request.until, mine)
            return mine, totals
        if request.phase in ("chains", "ledgers"):
            reduce(this_round, request, request.shards.index(shard), totals)
            # Each phase has a process of its own, and the leader needs no rows.
            if request.phase == "chains":
                (scratch / "crossings-of-pairs").write_bytes(b"".join(totals.crossings))
                totals.crossings = []
            else:
                totals.crossings.append((scratch / "crossings-of-pairs").read_bytes())
                is_new = not matching(folder.path, f"results/*-{checkpoint.rounds - 1}-{shard}.parquet")
                replaced = [each.number for each in context.shard.earlier if is_new]
                live.write_results(folder, totals, checkpoint.rounds, shard, replaced)
        elif request.phase == "keep":
            with live.next_round(
                run_context, checkpoint, request.until, str(shard), list(context.places)
            ) as path:
                if isinstance(exchange, _ShardExchange):
                    _gather(folder, exchange, checkpoint, path, shard)
                for made in filter(exists, [*matching(scratch, "surveys-*"), *map(scratch.joinpath, _LEFT)]):
                    made.rename(path / made.name)
        else:
            rmtree(scratch)
            if not context.config.rewinds:  # or the copier does, once other machines have the round
                live.let_go(folder, checkpoint.rounds, mine)
    return [], totals


def _gather(
    folder: RunFolder, exchange: RemoteExchange, checkpoint: Checkpoint, path: Path, shard: int
) -> None:
    for table, (kind, field) in _LEFT.items():
        rows, out = (
            exchange.rows(f"{table}-by-shard", shard, kind),
            Scatter(RoundExchange(folder, path, checkpoint, last=False), table, str(shard)),
        )
        of_chains, buckets = field in ("chain", "id"), checkpoint.buckets
        out.add(
            rows,
            buckets.of_chains(rows[field]) if of_chains else buckets.of_ledgers(rows["node"], rows[field]),
        )
        out.flush()


class _ShardExchange(RemoteExchange):
    """Sorts what is left for later by shard."""

    def write_all(self, table: str, source: str, by_bucket: Pieces) -> None:
        if table not in _LEFT:
            return super().write_all(table, source, by_bucket)
        rows = np.frombuffer(b"".join(by_bucket.values()), _LEFT[table][0])
        out = Scatter(FileExchange(self.path), f"{table}-by-shard", str(os.getpid()))
        out.add(rows, np.array(self._context.placement).take(rows["node"]))
        out.flush()
