"""What the audit of a live run leaves in `DIR/audit/`, and how a later round goes on from it.

A round runs the first two phases on the records since the round before. Chains that may still be under way
wait for the next round, and so does the whole of a circuit until it is over. A ledger can tell of a pair any time
later, so the third phase waits for the last.

    audit/checkpoint   where each trace has been read to, and what was found so far
    audit/N/           round N's `told`, `ends` and `misses`, packed, and, for the latest round, its waiting chains

On many machines the checkpoint is *shared*. Each machine has the same one, and the rows of its own nodes. Their
trace states are in the latest round's `trace_states-RANK`, so the machines' folders can be copied into one.
"""

import fcntl
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Final

import msgspec
import numpy as np
from msgspec import Struct, field

from swapchain.audit.context import RunContext
from swapchain.audit.pipeline.exchange import FileExchange
from swapchain.audit.pipeline.partial_result import PartialResult
from swapchain.audit.pipeline.phases import Auditor, Buckets
from swapchain.audit.rows import ACT, END, IDENTITY, MISS, NEVER, Rows, find, pick
from swapchain.audit.traces import TraceState, read_chunks
from swapchain.errors import BadInput
from swapchain.formats.entries import ID_NODES
from swapchain.formats.folder import RunFolder
from swapchain.formats.records import CIRCUIT, IN_CIRCUIT
from swapchain.formats.scenario_model import micros

FORMAT: Final = 2  # format 1 has no `misses`, and needs none
SHARED_FORMAT: Final = 3
KEPT: Final = {"told": ACT.itemsize, "ends": END.itemsize, "misses": MISS.itemsize}
WAITING: Final = {"halves": "halves-waiting", "acts": "acts-waiting"}


class Checkpoint(Struct):
    format: int
    rounds: int
    until: int
    buckets: Buckets
    trace_states: list[TraceState] = field(name="surveys")
    totals: PartialResult = field(name="tally")

    @classmethod
    def first(cls, context: RunContext, shared: bool = False) -> "Checkpoint":
        # The run's length is not known yet, so the network's size decides the buckets.
        nodes, endpoints = len(context.names), int(context.endpoint.sum())
        buckets = Buckets(chains=1 + nodes // 16, ledgers=2 * endpoints)
        trace_states = [] if shared else [TraceState(node) for node in range(nodes)]
        return cls(SHARED_FORMAT if shared else FORMAT, 0, -NEVER, buckets, trace_states, PartialResult())


def audit_folder(context: RunContext) -> Path:
    return context.folder.path / "audit"


@contextmanager
def checkpoint_of(context: RunContext, exclusive: bool = False) -> Iterator[Checkpoint]:
    """The latest checkpoint, or an empty one. No other process starts a round while this is open."""
    file = audit_folder(context) / "checkpoint"
    with (context.folder.path / "run.json").open("rb+" if exclusive else "rb") as lock:  # as NFS requires
        fcntl.flock(lock, fcntl.LOCK_EX if exclusive else fcntl.LOCK_SH)
        if file.exists():
            checkpoint = msgspec.msgpack.decode(file.read_bytes(), type=Checkpoint)
            if checkpoint.format > SHARED_FORMAT:
                raise BadInput(
                    f"{file}: has format {checkpoint.format}, newer than this swapchain's; upgrade"
                )
            if checkpoint.format == SHARED_FORMAT:
                kept = kept_trace_states(context.folder, checkpoint)
                nodes = range(len(context.names))
                checkpoint.trace_states = [
                    kept.get(n) or _lost_trace_state(context, n, checkpoint.until) for n in nodes
                ]
            yield checkpoint
        else:
            yield Checkpoint.first(context)


def save_trace_states(path: Path, rank: int, until: int, trace_states: list[TraceState]) -> None:
    path.mkdir(parents=True, exist_ok=True)
    (path / f"surveys-{rank}").write_bytes(msgspec.msgpack.encode((until, trace_states)))


def kept_trace_states(folder: RunFolder, checkpoint: Checkpoint) -> dict[int, TraceState]:
    """By node, those that this folder has of a shared checkpoint."""
    files = folder.path.glob(f"audit/{checkpoint.rounds - 1}/surveys-*")
    parts = [msgspec.msgpack.decode(file.read_bytes(), type=tuple[int, list[TraceState]]) for file in files]
    return {
        trace_state.node: trace_state
        for until, trace_states in parts
        if until == checkpoint.until
        for trace_state in trace_states
    }


def _lost_trace_state(context: RunContext, node: int, until: int) -> TraceState:
    """The node's machine has lost its part of the audit so far. What its trace has of that time is left out."""
    trace_state = TraceState(node)
    for first, chunk in read_chunks(context.folder.trace(node)):
        if chunk["time"][0] >= until:
            break
        trace_state.read = first + int(np.searchsorted(chunk["time"], until))
    if trace_state.read:
        trace_state.note_hole(until)
    return trace_state


def pack(exchange: FileExchange, table: str, bucket: int, source: str) -> None:
    """Byte by byte down the columns, rows are much alike and compress well."""
    if rows := exchange.read(table, bucket):
        exchange.write(
            f"{table}-packed", bucket, source, zlib.compress(_transposed(rows, (-1, KEPT[table])), 1)
        )


def _transposed(data: bytes, shape: tuple[int, int]) -> bytes:
    return np.frombuffer(data, np.uint8).reshape(shape).T.tobytes()


class RoundExchange(FileExchange):
    """Writes under `path`, and also reads what so many earlier rounds have left."""

    def __init__(self, folder: RunFolder, path: Path, rounds: int) -> None:
        super().__init__(path)
        self._folder = folder
        self._rounds = rounds

    def read(self, table: str, bucket: int) -> bytes:
        parts, rounds = [], list(range(self._rounds))
        if rounds and table in KEPT:
            packed = self._files(f"{table}-packed", bucket, rounds)
            parts = [_transposed(zlib.decompress(data), (KEPT[table], -1)) for data in packed]
        elif rounds and table in WAITING:
            parts = self._files(WAITING[table], bucket, rounds[-1:])
        return b"".join([*parts, *self._files(table, bucket, [])])

    def _files(self, table: str, bucket: int, rounds: list[int]) -> list[bytes]:
        return self._folder.audit_rows(self.path, table, bucket, rounds)


class Round(Auditor):
    """Goes on from a checkpoint. Without `until` it is the last round."""

    def __init__(
        self, context: RunContext, checkpoint: Checkpoint, exchange: RoundExchange, until: int = NEVER
    ) -> None:
        super().__init__(context, exchange, checkpoint.buckets)
        self.until = until
        # A chain is over within 100 of each thing that it can wait for. One that is not becomes unchecked.
        disk_and_jitter = micros(context.scenario.hardware.disk_ms + context.scenario.channel.jitter_ms)
        horizon = 100 * (context.fade + int(context.delay_in.max(initial=0)) + disk_and_jitter)
        self._settled_before, self._settled_now = checkpoint.until - horizon, until - horizon
        self._read_before = checkpoint.until - context.fade  # every half loaded by then has been seen

    def reducers(self) -> list[tuple[Callable[[int, list[TraceState]], PartialResult], int]]:
        return super().reducers()[: None if self.until == NEVER else 1]

    def chain_rows(self, bucket: int, totals: PartialResult) -> tuple[Rows, Rows]:
        halves, acts = super().chain_rows(bucket, totals)
        circuits, last = self._circuits(halves, acts, totals)
        of_halves, of_acts = _last(halves["chain"], circuits, last), _last(acts["id"], circuits, last)
        made_late = (acts["kind"] == IDENTITY) & (of_acts < self._settled_before)
        totals.findings.skip(
            "chains that loaded a memory after they had been audited",
            len(np.union1d(halves["chain"][of_halves < self._settled_before], acts["id"][made_late])),
        )
        return self._settled(halves, "halves", of_halves, bucket), self._settled(
            acts, "acts", of_acts, bucket
        )

    def _circuits(self, halves: Rows, acts: Rows, totals: PartialResult) -> tuple[Rows, Rows]:
        """The circuits in order of identity, and the later of each one's last record and its booked end."""
        loads, booked = pick(halves, halves["flags"] & IN_CIRCUIT > 0), pick(acts, acts["kind"] == CIRCUIT)
        circuits, places = np.unique(np.append(loads["chain"], booked["id"]), return_inverse=True)
        first, last = np.full(len(circuits), NEVER), circuits // ID_NODES
        np.minimum.at(first, places, np.append(loads["loaded"], np.full(len(booked), -NEVER)))
        np.maximum.at(last, places, np.append(loads["loaded"], booked["value"]))
        own = find(circuits, acts["id"])
        np.maximum.at(last, own[own >= 0], acts["time"][own >= 0])
        # An earlier round has taken such a circuit's first rows, which its tries can no longer be held against.
        resumed = (circuits // ID_NODES < self._settled_before) & (first >= self._read_before)
        totals.findings.skip(
            "the tries of circuits that went on after they had been audited", int(np.count_nonzero(resumed))
        )
        # One that has waited until now is still to be audited, even if its booked end was lost with a machine.
        waited = first < self._read_before
        last[waited] = np.maximum(last[waited], self._settled_before)
        return circuits, last

    def _settled(self, rows: Rows, table: str, last: Rows, bucket: int) -> Rows:
        waiting = last >= self._settled_now
        if waiting.any():
            self.exchange.write(WAITING[table], bucket, "rows", pick(rows, waiting).tobytes())
        return pick(rows, ~waiting & (last >= self._settled_before))


def _last(identities: Rows, circuits: Rows, last: Rows) -> Rows:
    """The time from which a row's horizon runs. A chain's is when it was planned."""
    planned: Rows = identities // ID_NODES
    if not len(circuits):
        return planned
    places = find(circuits, identities)
    return np.where(places >= 0, last.take(places), planned)
