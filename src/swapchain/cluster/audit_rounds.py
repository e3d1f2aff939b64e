"""The live audit of a run on many machines, for `--drop-traces`. A round needs all of them, and the first leads it.

Every host keeps the same checkpoint, and the rows and surveys of its own nodes. So a machine that is lost takes with it
only what its traces would have told. No host saves a checkpoint before all have that round's rows on their disks.
"""

import os
from pathlib import Path
from secrets import token_hex
from shutil import rmtree
from typing import Final

import numpy as np
from msgspec import msgpack
from msgspec.structs import replace

from swapchain.audit import live
from swapchain.audit.check import default_workers, map_phase, reduce_phase, unread
from swapchain.audit.checkpoint import WAITING, Checkpoint, Round, checkpoint_of, save_surveys
from swapchain.audit.exchange import FileExchange, Scatter
from swapchain.audit.rows import ACT, END, HALF, MISS
from swapchain.audit.tally import Tally
from swapchain.audit.traces import Survey
from swapchain.audit.world import World
from swapchain.cluster.assize import Result, Spread, ask_all, latest_checkpoint, run_step, take_in
from swapchain.cluster.bailiff import scratch_of
from swapchain.cluster.control import Past, Recall, Step
from swapchain.cluster.orders import AuditPast, AuditStep
from swapchain.cluster.premises import Premises

# What a round's second phase leaves for later, which goes to the machine of each row's node.
_LEFT: Final = {"ends": END, "misses": MISS, WAITING["halves"]: HALF, WAITING["acts"]: ACT}


def carry_out(premises: Premises, order: AuditPast | AuditStep) -> bytes:
    """At the nodes' own priority: at a lower one, a run that keeps every core busy would never finish a round."""
    if isinstance(order, AuditStep):
        return msgpack.encode(_step(premises, order.step))
    if len(premises.hosts) == 1:
        live.advance(premises.folder, order.until)
    else:
        _lead(premises)
    return b""


def _lead(premises: Premises) -> None:
    party = list(range(len(premises.hosts)))
    pasts: list[Past] = ask_all(premises, party, Recall(), Past)
    until = min(past.until for past in pasts)
    checkpoint = latest_checkpoint([past.checkpoint for past in pasts])
    checkpoint = checkpoint or Checkpoint.first(World(premises.folder), shared=True)
    if until <= max(checkpoint.until, 0):
        return
    faults = {rank: past.faults for rank, past in enumerate(pasts)}
    step = Step("map", token_hex(8), party, (0, 0), None, faults, b"", msgpack.encode(checkpoint), until)
    surveys = run_step(premises, step, checkpoint.tally)
    step = replace(step, faults={}, checkpoint=b"")
    run_step(premises, replace(step, phase="chains", surveys=msgpack.encode(surveys)), checkpoint.tally)
    run_step(premises, replace(step, phase="keep"), checkpoint.tally)
    checkpoint.rounds, checkpoint.until = checkpoint.rounds + 1, until
    run_step(premises, replace(step, phase="commit", checkpoint=msgpack.encode(checkpoint)), Tally())


def _step(premises: Premises, step: Step) -> Result:
    folder, rank, tally = premises.folder, premises.brief.rank, Tally()
    scratch = scratch_of(folder, step.attempt)
    if step.checkpoint:
        take_in(premises, step)
    world = World(folder)
    with checkpoint_of(world, exclusive=True) as checkpoint:
        mine = [checkpoint.surveys[node] for node in premises.places]
        exchange = _Sorter(premises, step, checkpoint.rounds)
        this_round = Round(world, checkpoint, exchange, step.until)
        if step.phase == "map":
            workers = default_workers(sum(unread(folder, survey) for survey in mine))
            mine = map_phase(this_round, mine, tally, workers) if mine else []
            save_surveys(scratch, rank, step.until, mine)
            return mine, tally
        if step.phase == "chains":
            exchange.prefetch("reach")
            buckets = range(rank, checkpoint.buckets.chains, len(step.party))
            surveys = msgpack.decode(step.surveys, type=list[Survey])
            workers = default_workers(exchange.size() // HALF.itemsize)
            reduce_phase(this_round.reduce_chains, buckets, surveys, tally, workers)
        elif step.phase == "keep":
            with live.next_round(world, checkpoint, str(rank), list(premises.places)) as path:
                _keep(exchange, checkpoint, path, rank)
        else:
            rmtree(scratch)
            live.drop_traces(folder, mine)
    return [], tally


def _keep(exchange: Spread, checkpoint: Checkpoint, path: Path, rank: int) -> None:
    for table, kind in _LEFT.items():
        rows, out = (
            exchange.rows(f"{table}-by-rank", rank, kind),
            Scatter(FileExchange(path), table, str(rank)),
        )
        if table in WAITING.values():
            out.add(rows, checkpoint.buckets.of_chains(rows["chain" if kind == HALF else "id"]))
        else:
            out.add(rows, checkpoint.buckets.of_ledgers(rows["node"], rows["far"]))
        out.flush()
    for made in (*exchange.path.glob("told"), *exchange.path.glob("surveys-*")):
        made.rename(path / made.name)


class _Sorter(Spread):
    """Sorts what is left for later by machine."""

    def size(self) -> int:
        return sum(file.stat().st_size for file in self.path.glob("halves/*/*"))

    def write(self, table: str, bucket: int, source: str, data: bytes) -> None:
        if table not in _LEFT:
            return super().write(table, bucket, source, data)
        rows = np.frombuffer(data, _LEFT[table])
        out = Scatter(FileExchange(self.path), f"{table}-by-rank", str(os.getpid()))
        out.add(rows, np.array(self._premises.placement).take(rows["node"]))
        out.flush()
