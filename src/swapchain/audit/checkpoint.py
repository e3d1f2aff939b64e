"""What the audit of a live run leaves in `DIR/audit/`, and how a later round goes on from it.

A round runs the first two phases on the records since the round before. Chains that may still be under way
wait for the next round. A ledger can tell of a pair any time later, so the third phase waits for the last.

    audit/checkpoint   where each trace has been read to, and what was found so far
    audit/N/           round N's `told`, `ends` and `misses`, packed, and, for the latest round, its waiting chains
"""

import fcntl
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Final

import msgspec
import numpy as np
from msgspec import Struct

from swapchain.audit.exchange import FileExchange
from swapchain.audit.phases import Auditor, Buckets
from swapchain.audit.rows import ACT, END, MISS, NEVER, Rows, pick
from swapchain.audit.tally import Tally
from swapchain.audit.traces import Survey
from swapchain.audit.world import World
from swapchain.errors import BadInput
from swapchain.formats.entries import ID_NODES
from swapchain.scenario.model import micros

FORMAT: Final = 2  # format 1 has no `misses`, and needs none
KEPT: Final = {"told": ACT.itemsize, "ends": END.itemsize, "misses": MISS.itemsize}
WAITING: Final = {"halves": "halves-waiting", "acts": "acts-waiting"}


class Checkpoint(Struct):
    format: int
    rounds: int
    until: int
    buckets: Buckets
    surveys: list[Survey]
    tally: Tally


def audit_folder(world: World) -> Path:
    return world.folder.path / "audit"


@contextmanager
def checkpoint_of(world: World, exclusive: bool = False) -> Iterator[Checkpoint]:
    """The latest checkpoint, or an empty one. No other process starts a round while this is open."""
    file = audit_folder(world) / "checkpoint"
    with (world.folder.path / "run.json").open("rb") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX if exclusive else fcntl.LOCK_SH)
        if file.exists():
            checkpoint = msgspec.msgpack.decode(file.read_bytes(), type=Checkpoint)
            if checkpoint.format > FORMAT:
                raise BadInput(
                    f"{file}: has format {checkpoint.format}, newer than this swapchain's; upgrade"
                )
            yield checkpoint
        else:
            # The run's length is not known yet, so the network's size decides the buckets.
            nodes, endpoints = len(world.names), int(world.endpoint.sum())
            buckets = Buckets(chains=1 + nodes // 16, ledgers=2 * endpoints)
            yield Checkpoint(FORMAT, 0, -NEVER, buckets, [Survey(node) for node in range(nodes)], Tally())


def pack(exchange: FileExchange, table: str, bucket: int) -> None:
    """Byte by byte down the columns, rows are much alike and compress well."""
    if rows := exchange.read(table, bucket):
        exchange.write(
            f"{table}-packed", bucket, "rows", zlib.compress(_transposed(rows, (-1, KEPT[table])), 1)
        )


def _transposed(data: bytes, shape: tuple[int, int]) -> bytes:
    return np.frombuffer(data, np.uint8).reshape(shape).T.tobytes()


class _RoundExchange(FileExchange):
    def __init__(self, path: Path, earlier: list[Path]) -> None:
        super().__init__(path)
        self._earlier = [FileExchange(folder) for folder in earlier]

    def read(self, table: str, bucket: int) -> bytes:
        packed = [earlier.read(f"{table}-packed", bucket) for earlier in self._earlier if table in KEPT]
        parts = [_transposed(zlib.decompress(data), (KEPT[table], -1)) for data in packed if data]
        parts += [last.read(WAITING[table], bucket) for last in self._earlier[-1:] if table in WAITING]
        return b"".join([*parts, super().read(table, bucket)])


class Round(Auditor):
    """Goes on from a checkpoint, and writes under `path`. Without `until` it is the last round."""

    def __init__(self, world: World, checkpoint: Checkpoint, path: Path, until: int = NEVER) -> None:
        earlier = [audit_folder(world) / str(number) for number in range(checkpoint.rounds)]
        super().__init__(world, _RoundExchange(path, earlier), checkpoint.buckets)
        self.until = until
        # A chain is over within 100 of each thing that it can wait for. One that is not becomes unchecked.
        disk_and_jitter = micros(world.scenario.hardware.disk_ms + world.scenario.channel.jitter_ms)
        horizon = 100 * (world.fade + int(world.delay_in.max(initial=0)) + disk_and_jitter)
        self._settled_before, self._settled_now = checkpoint.until - horizon, until - horizon

    def reducers(self) -> list[tuple[Callable[[int, list[Survey]], Tally], int]]:
        return super().reducers()[: None if self.until == NEVER else 1]

    def chain_rows(self, bucket: int, tally: Tally) -> tuple[Rows, Rows]:
        halves, acts = super().chain_rows(bucket, tally)
        tally.findings.skip(
            "chains that loaded a memory after they had been audited",
            len(np.unique(halves["chain"][halves["chain"] // ID_NODES < self._settled_before])),
        )
        return self._settled(halves, "halves", "chain", bucket), self._settled(acts, "acts", "id", bucket)

    def _settled(self, rows: Rows, table: str, chain: str, bucket: int) -> Rows:
        planned = rows[chain] // ID_NODES
        waiting = planned >= self._settled_now
        if waiting.any():
            self.exchange.write(WAITING[table], bucket, "rows", pick(rows, waiting).tobytes())
        return pick(rows, ~waiting & (planned >= self._settled_before))
