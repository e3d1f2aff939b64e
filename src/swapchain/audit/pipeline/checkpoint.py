"""What the audit of a live run leaves in `DIR/audit/`, and how a later round goes on from it.

A round runs the three phases on the records and writes since the round before. Chains that may still be under way
wait for the next round, and so do the whole of a circuit and the rows of a request until they are over. The keys
and entries of outside clients' requests, and all rows of a ledger that has lost both disks, are *shelved* for later.

    audit/checkpoint   where each trace and disk has been read to, each ledger's state, and what was found so far
    audit/N/           what round N has shelved, packed. The latest also has `contents`, and waiting rows in frames

On many machines the checkpoint is *shared*. Each machine has the same one, and the rows of its own nodes. Their
trace states are in the latest round's `surveys-RANK`, so the machines' folders can be copied into one.
"""

import fcntl
import zlib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import product
from pathlib import Path
from shutil import rmtree
from typing import Final

import msgspec
import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace

from swapchain.audit.checks.entanglement import check_made_in_this_life
from swapchain.audit.checks.ledger_state import LedgerState
from swapchain.audit.context import RunContext
from swapchain.audit.pipeline import checkpoint_file, contents
from swapchain.audit.pipeline.checkpoint_file import SCRATCH
from swapchain.audit.pipeline.exchange import FileExchange, Pieces, Spool
from swapchain.audit.pipeline.frames import framed, transposed, unframed
from swapchain.audit.pipeline.ledger_bucket import SHELVES, TABLES, LedgerBucket
from swapchain.audit.pipeline.partial_result import PartialResult
from swapchain.audit.pipeline.phases import Auditor, Buckets
from swapchain.audit.rows import ACT, BIAS_BYTES, HALF, IDENTITY, NEVER, Rows, find, pick
from swapchain.audit.traces import TraceState, skip_to
from swapchain.errors import BadInput
from swapchain.files.presence import exists, matching
from swapchain.formats.entries import ID_NODES
from swapchain.formats.folder import RunFolder
from swapchain.formats.records import CIRCUIT, IN_CIRCUIT, PAIR
from swapchain.formats.scenario_model import micros
from swapchain.own_process import trim_heap

# Up to format 3, which was the shared one, every ledger was shelved. Format 1 has no `misses`, and needs none.
FORMAT: Final = 4
_PATIENCE: Final = 100
WAITING: Final = ("halves", "acts", *TABLES)
ROW_TYPES: Final = {"halves": HALF, "acts": ACT} | {table: kind for table, (kind, _) in SHELVES.items()}
LATE_ACTS: Final = "late_acts"  # in `sums`: those that name a chain which an earlier round has checked


class Checkpoint(Struct):
    format: int
    rounds: int
    until: int
    buckets: Buckets
    trace_states: list[TraceState] = field(name="surveys")
    totals: PartialResult = field(name="tally")
    shared: bool = False
    settled: int | None = None  # the chains that were planned before then have been checked
    shelves: list[int] = []  # the rounds that have shelved something
    shelves_all: bool = False
    traces_from: int | None = None  # if they have been dropped only until then, and not `until`
    werner_rounds: int = 0  # the first so many are from before format 4, and their `ends` have no biases
    shares: int | None = None  # as `contents.lacking` takes them
    checksum: bytes = b""  # of all that precedes it in the file, so it must stay the last field

    def __post_init__(self) -> None:
        if self.format < FORMAT:
            self.shared, self.shelves, self.shelves_all = self.format == 3, list(range(self.rounds)), True
            self.format, self.werner_rounds = FORMAT, self.rounds

    @classmethod
    def first(cls, context: RunContext, shared: bool = False) -> "Checkpoint":
        # The run's length is not known yet, so the network's size decides the buckets.
        nodes, endpoints = len(context.names), int(context.endpoint.sum())
        buckets = Buckets(chains=8 + nodes // 8, ledgers=max(endpoints, 1))
        trace_states = [] if shared else [TraceState(node) for node in range(nodes)]
        return cls(FORMAT, 0, -NEVER, buckets, trace_states, PartialResult(), shared)

    def encode(self) -> bytes:
        body = msgspec.msgpack.encode(replace(self, checksum=bytes(4)))[:-4]
        return body + zlib.crc32(body).to_bytes(4)

    @classmethod
    def decode(cls, data: bytes) -> "Checkpoint | None":
        """None if it is damaged, or if several machines of 0.4.0 have each made its rounds from their own rows."""
        found = checkpoint_file.decode(data, cls)
        return None if found and found.shares == 0 and not found.shared else found

    def lacking(self, folder: RunFolder) -> list[str]:
        return contents.lacking(folder.homes, self.rounds, self.until, self.shares)

    def given_up(self, context: RunContext, files: list[str]) -> "Checkpoint":
        """An empty one, for an audit of what the traces and disks still have. Violations are not forgotten."""
        first = Checkpoint.first(context)
        first.totals.findings = self.totals.findings
        lost = f"{', '.join(files)} is missing or damaged"
        first.totals.findings.skip(
            f"what was audited during the run, as far as its traces were dropped: {lost}"
        )
        return first

    @property
    def dropped_until_ms(self) -> float | None:
        return (self.until if self.traces_from is None else self.traces_from) / 1000 if self.rounds else None

    def end_round(
        self,
        context: RunContext,
        trace_states: list[TraceState],
        until: int,
        shares: int,
        stopped: bool = False,
    ) -> None:
        """Once the round's results are in `totals`."""
        self.shares = shares
        states = self.totals.ledgers.values()
        if any(state.shelved or state.outside_until == until for state in states):
            self.shelves.append(self.rounds)
        self.settled = _settled(context, _settled_before(context, self), trace_states, until, stopped)
        self.rounds, self.until = self.rounds + 1, until
        self.totals.condense(min([self.settled, *(state.until for state in states if not state.shelved)]))
        trim_heap()  # or each worker of the next round would copy the free pages that it fills


def horizon(context: RunContext, wait: int) -> int:
    """`_PATIENCE` times each thing that a chain can wait for, if a memory waits for so long."""
    disk_and_jitter = context.disk + micros(context.scenario.channel.jitter_ms)
    return _PATIENCE * (wait + int(context.delay_in.max(initial=0)) + disk_and_jitter)


def _settled_before(context: RunContext, checkpoint: Checkpoint) -> int:
    settled = checkpoint.settled
    return checkpoint.until - horizon(context, context.fade) if settled is None else settled


def _settled(
    context: RunContext, before: int, trace_states: list[TraceState], until: int, stopped: bool
) -> int:
    """Up to when chains were planned that are over, once the traces have been read to `until`.

    Every chain is over within the horizon of a memory's whole life. One that is not becomes unchecked. Memories can
    last far longer than chains need them, so a shorter horizon also counts. That runs from the last time by which all
    halves that had been loaded, and all leases that had been sent, are seen to be over.
    """
    if stopped:
        return max(before, context.made_at(until * ID_NODES))
    seen_over = min(min(state.held_since, until - state.longest_lease) for state in trace_states)
    return max(
        before, until - horizon(context, context.fade), seen_over - horizon(context, context.usual_wait)
    )


def audit_folder(context: RunContext) -> Path:
    return context.folder.path / "audit"


@contextmanager
def checkpoint_of(context: RunContext, exclusive: bool = False, whole: bool = True) -> Iterator[Checkpoint]:
    """The latest checkpoint, or an empty one. No other process starts a round while this is open.

    It is given up if the folder should have the `whole` of what the rounds have left, and lacks some.
    """
    file = audit_folder(context) / "checkpoint"
    _clear_scratch(context.folder)
    with (context.folder.path / "run.json").open("rb+" if exclusive else "rb") as lock:  # as NFS requires
        fcntl.flock(lock, fcntl.LOCK_EX if exclusive else fcntl.LOCK_SH)
        if not exists(file):
            checkpoint = Checkpoint.first(context)
        elif (found := Checkpoint.decode(file.read_bytes())) is None:
            checkpoint = Checkpoint.first(context).given_up(context, ["audit/checkpoint"])
        elif (checkpoint := found).format > FORMAT:
            raise BadInput(f"{file}: has format {checkpoint.format}, newer than this swapchain's; upgrade")
        elif whole and (files := checkpoint.lacking(context.folder)):
            checkpoint = checkpoint.given_up(context, files)
        elif checkpoint.shared:
            kept, nodes = kept_trace_states(context.folder, checkpoint), range(len(context.names))
            checkpoint.trace_states = [kept.get(node) or TraceState(node) for node in nodes]
            for node in nodes - kept.keys():  # its machine has lost its part of the audit so far
                skip_to(context.folder.trace(node), checkpoint.trace_states[node], checkpoint.until)
        yield checkpoint


def _clear_scratch(folder: RunFolder) -> None:
    """Of audits that were killed. One that runs has the checkpoint open.

    That does not hold for an attempt on many machines, whose scratch is left to its engine.
    """
    with suppress(OSError):
        if left := {*matching(folder.path, f"{SCRATCH}*")} - {*matching(folder.path, f"{SCRATCH}attempt-*")}:
            with (folder.path / "run.json").open("rb+") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                for scratch in left:
                    rmtree(scratch)


def save_trace_states(path: Path, rank: int, until: int, trace_states: list[TraceState]) -> None:
    path.mkdir(parents=True, exist_ok=True)
    (path / f"surveys-{rank}").write_bytes(msgspec.msgpack.encode((until, trace_states)))


def kept_trace_states(folder: RunFolder, checkpoint: Checkpoint) -> dict[int, TraceState]:
    """By node, those that this folder has of a shared checkpoint."""
    files = folder.glob(f"audit/{checkpoint.rounds - 1}/surveys-*")
    kept: dict[int, TraceState] = {}
    for file in files:
        with suppress(msgspec.DecodeError, UnicodeError):
            until, trace_states = msgspec.msgpack.decode(file.read_bytes(), type=tuple[int, list[TraceState]])
            kept |= {state.node: state for state in trace_states if until == checkpoint.until}
    return kept


def pack_shelves(path: Path, buckets: Buckets, source: str) -> None:
    exchange = FileExchange(path)
    for table, bucket in product(SHELVES, range(buckets.ledgers)):
        if rows := exchange.read(f"{table}-shelved", bucket):
            exchange.write(f"{table}-packed", bucket, source, packed(rows, table))


def packed(rows: bytes, table: str) -> bytes:
    return zlib.compress(transposed(rows, (-1, SHELVES[table][0].itemsize)), 1)


def unpacked(data: bytes, table: str) -> bytes:
    return transposed(zlib.decompress(data), (SHELVES[table][0].itemsize, -1))


def _filled(data: bytes, table: str, lacking: int) -> bytes:
    """Rows that lack their last so many bytes get zeros there."""
    if not lacking:
        return data
    rows = np.frombuffer(data, np.uint8).reshape(-1, TABLES[table][0].itemsize - lacking)
    return np.pad(rows, ((0, 0), (0, lacking))).tobytes()


class RoundExchange(FileExchange):
    """Writes under `path`, and also reads what earlier rounds have left. Only the `last` takes up their shelves.

    The other rounds are held to save room, so they compress their rows.
    """

    def __init__(self, folder: RunFolder, path: Path, earlier: Checkpoint, last: bool) -> None:
        super().__init__(path)
        self._folder, self._werner_rounds, self._last = folder, earlier.werner_rounds, last
        self._latest = [earlier.rounds - 1] * (earlier.rounds > 0)
        self._shelves = earlier.shelves.copy() if last else []
        self._newest_first = earlier.shelves[::-1]
        # Machines fetch each other's files by bucket. Before any round, no checkpoint says if there are several.
        alone = not earlier.shared and (earlier.rounds > 0 or not last)
        self._spool = Spool(path / "spool") if alone else None

    def write_all(self, table: str, source: str, by_bucket: Pieces) -> None:
        if not self._last and (kind := ROW_TYPES.get(table.removesuffix("-waiting"))) is not None:
            by_bucket = {bucket: framed(rows, kind.itemsize) for bucket, rows in by_bucket.items()}
        if self._spool and not table.endswith(("-waiting", "-shelved")):
            return self._spool.write_all(table, source, by_bucket)
        super().write_all(table, source, by_bucket)

    def read(self, table: str, bucket: int) -> bytes:
        parts = []
        for lacking, old in ((BIAS_BYTES * (table == "ends"), True), (0, False)):
            shelves, latest = (
                [n for n in rounds if (n < self._werner_rounds) == old]
                for rounds in (self._shelves, self._latest)
            )
            if shelves and table in TABLES:
                for data in self._files(f"{table}-packed", bucket, shelves):
                    columns, size = zlib.decompress(data), TABLES[table][0].itemsize
                    parts.append(_filled(transposed(columns, (size - lacking, -1)), table, lacking))
            if latest and table in WAITING:
                files = self._files(f"{table}-waiting", bucket, latest)
                parts += [_filled(unframed(data), table, lacking) for data in files]
        return b"".join([*parts, *map(unframed, self._files(table, bucket, []))])

    def shelves(self, table: str, bucket: int) -> Iterator[bytes]:
        for number in self._newest_first:
            for data in self._files(f"{table}-packed", bucket, [number]):
                yield unpacked(data, table)

    def _files(self, table: str, bucket: int, rounds: list[int]) -> list[bytes]:
        if self._spool and not rounds:
            return [self._spool.read(table, bucket)]
        return self._folder.audit_rows(self.path, table, bucket, rounds)


class Round(Auditor):
    """Goes on from a checkpoint. Without `until` it is the last round.

    If the nodes have `stopped` by then, no chain is under way, although the run may be taken up again.
    """

    def __init__(
        self,
        context: RunContext,
        checkpoint: Checkpoint,
        exchange: RoundExchange,
        until: int = NEVER,
        stopped: bool = False,
    ) -> None:
        super().__init__(context, exchange, checkpoint.buckets)
        self.until, self.number, self.keep_rows = until, checkpoint.rounds, until < NEVER
        self.faded_by = NEVER if stopped else until - context.fade
        self._settled_before, self._stopped = _settled_before(context, checkpoint), stopped
        self.since = checkpoint.until
        # Every half that was loaded by then has been seen.
        self._read_before = max(checkpoint.until - context.fade, self._settled_before)
        self._shelves_all, states = checkpoint.shelves_all, checkpoint.totals.ledgers
        self._states: list[dict[int, LedgerState]] = [{} for _ in range(self.buckets.ledgers)]
        for key, bucket in zip(states, self.buckets.of_keys(np.array(list(states), np.int64)), strict=True):
            self._states[bucket][key] = states[key]

    def _settled_now(self, trace_states: list[TraceState]) -> int:
        return _settled(self.context, self._settled_before, trace_states, self.until, self._stopped)

    def ledger_states(self, bucket: int) -> dict[int, LedgerState]:
        return self._states[bucket]

    def check_ledgers(self, ledgers: LedgerBucket, bucket: int) -> None:
        shelves = self.exchange.shelves("entries", bucket)
        if self.until == NEVER:
            return ledgers.check_all(shelves)
        settled, circuits = (
            self.context.made_at(self._settled_now(ledgers.trace_states) * ID_NODES),
            self.exchange.rows("circuits", bucket, ACT),
        )
        left = ledgers.check_what_is_over(settled, circuits, self._shelves_all, shelves)
        for tables, suffix in zip(left, ("waiting", "shelved"), strict=True):
            for table, rows in tables.items():
                if len(rows):
                    self.exchange.write(f"{table}-{suffix}", bucket, "rows", rows.tobytes())

    def chain_rows(
        self, bucket: int, trace_states: list[TraceState], totals: PartialResult
    ) -> tuple[Rows, Rows]:
        halves, acts = super().chain_rows(bucket, trace_states, totals)
        circuits, last = self._circuits(halves, acts, totals)
        of_halves, of_acts = _last(halves["chain"], circuits, last), _last(acts["id"], circuits, last)
        totals.add(LATE_ACTS, int(np.count_nonzero(of_acts < self._settled_before)))
        made_late = (acts["kind"] == IDENTITY) & (of_acts < self._settled_before)
        totals.findings.skip(
            "chains that loaded a memory after they had been audited",
            len(np.union1d(halves["chain"][of_halves < self._settled_before], acts["id"][made_late])),
        )
        check_made_in_this_life(
            self.context, pick(halves, of_halves < self._settled_before), trace_states, totals.findings
        )
        # Either end's records of a waiting circuit hold up its ledger, since the other's machine may be lost.
        of_ends = (acts["kind"] == CIRCUIT) | (acts["kind"] == PAIR)
        settled = self._settled_now(trace_states)
        self._to_ledgers("circuits", pick(acts, of_ends & (of_acts >= settled)), "b")
        return (
            self._over(halves, "halves", of_halves, settled, bucket),
            self._over(acts, "acts", of_acts, settled, bucket),
        )

    def _circuits(self, halves: Rows, acts: Rows, totals: PartialResult) -> tuple[Rows, Rows]:
        """The circuits in order of identity, and the later of each one's last record and its booked end."""
        loads = pick(halves, (halves["flags"] & IN_CIRCUIT > 0) & (halves["chain"] > 0))
        booked = pick(acts, acts["kind"] == CIRCUIT)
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

    def _over(self, rows: Rows, table: str, last: Rows, settled: int, bucket: int) -> Rows:
        waiting = last >= settled
        if waiting.any():
            self.exchange.write(f"{table}-waiting", bucket, "rows", pick(rows, waiting).tobytes())
        return pick(rows, ~waiting & (last >= self._settled_before))


def _last(identities: Rows, circuits: Rows, last: Rows) -> Rows:
    """The time from which a row's horizon runs. A chain's is when it was planned, and a batch's when it began."""
    planned: Rows = abs(identities) // ID_NODES
    if not len(circuits):
        return planned
    places = find(circuits, identities)
    return np.where(places >= 0, last.take(places), planned)
