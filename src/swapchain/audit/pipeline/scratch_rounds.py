"""Audits a finished run with long ledgers in rounds, whose files are in a scratch folder."""

import gc
from collections.abc import Iterator
from pathlib import Path
from shutil import rmtree
from tempfile import TemporaryFile
from weakref import finalize

from swapchain.audit.context import RunContext
from swapchain.audit.pipeline.checkpoint import Checkpoint, Round, RoundExchange, audit_folder, pack_shelves
from swapchain.audit.pipeline.partial_result import PartialResult
from swapchain.audit.pipeline.round_sizes import round_ends
from swapchain.audit.pipeline.workers import Workers, default_workers
from swapchain.files.presence import matching
from swapchain.formats.folder import RunFolder

Part = tuple[list[bytes], list[bytes], list[bytes]]  # rows of requests, pairs and crossings


class StoredParts:
    """Each round's rows of the tables, in a file with no name that lasts as long as this object."""

    def __init__(self, folder: Path) -> None:
        self._file = TemporaryFile(dir=folder)  # noqa: SIM115
        self._sizes: list[list[int]] = []
        finalize(self, self._file.close)

    def take_from(self, totals: PartialResult) -> None:
        tables = totals.requests, totals.pairs, totals.crossings
        self._sizes.append([sum(map(self._file.write, rows)) for rows in tables])
        self._file.flush()
        totals.requests, totals.pairs, totals.crossings = [], [], []

    def __iter__(self) -> Iterator[Part]:
        self._file.seek(0)
        for requests, pairs, crossings in self._sizes:
            yield [self._file.read(requests)], [self._file.read(pairs)], [self._file.read(crossings)]


def needs_rounds(context: RunContext, checkpoint: Checkpoint) -> bool:
    """Rounds need each file as it was at their time. A disk that was set back, or a folder copied early, is not."""
    facts = context.facts
    if checkpoint.rounds or context.disk_faults or len(context.folder.homes) > 1:
        return False
    if facts is None or facts.interrupted or facts.disk_full:
        return False
    return any(round_ends(context, checkpoint, audit_folder(context), facts.end))


def all_but_the_last(
    context: RunContext, checkpoint: Checkpoint, scratch: Path, workers: int, keep_rows: bool
) -> tuple[Round, StoredParts]:
    """Moves the checkpoint on, in memory. Returns the round that is left, and the rows of the others."""
    parts, home = StoredParts(scratch.parent), scratch / "audit"

    def exchange(last: bool) -> RoundExchange:
        for pattern in (f"{checkpoint.rounds - 1}/spool/", f"{checkpoint.rounds - 2}/*-waiting/"):
            for used in matching(home, pattern):
                rmtree(used)
        (path := home / str(checkpoint.rounds)).mkdir(parents=True)
        return RoundExchange(RunFolder(scratch), path, checkpoint, last)

    for until, records in round_ends(context, checkpoint, home, context.end([])):
        this_round = Round(context, checkpoint, files := exchange(last=False), until)
        this_round.keep_rows = keep_rows
        with Workers(this_round, checkpoint.totals, min(workers, default_workers(records))) as pool:
            checkpoint.trace_states = pool.run_phases(checkpoint.trace_states)
        pack_shelves(files.path, checkpoint.buckets, "rows")
        if not context.faults:  # a round keeps them in case some are to come
            checkpoint.totals.crossings = []
        parts.take_from(checkpoint.totals)
        checkpoint.end_round(context, checkpoint.trace_states, until, 1)
        gc.collect()  # a round in this process leaves its arrays in cycles
    return Round(context, checkpoint, exchange(last=True)), parts
