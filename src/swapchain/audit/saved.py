"""The audit's result and tables, kept in the run folder, so that looking at a run does not audit it each time.

They are used only while every file that the audit read still has its size and time of change.
"""

import hashlib
from collections.abc import Iterable
from concurrent.futures import BrokenExecutor, ThreadPoolExecutor
from contextlib import suppress
from itertools import count
from pathlib import Path
from time import monotonic
from typing import TYPE_CHECKING, Final

import msgspec
from msgspec import Struct

from swapchain import __version__
from swapchain.audit import live
from swapchain.audit.check import LastRound, last_round
from swapchain.audit.pipeline.scratch_rounds import Part
from swapchain.audit.routes import RouteUse
from swapchain.audit.rows import PAIR, REQUEST
from swapchain.audit.summary import Summary
from swapchain.files.presence import matching
from swapchain.formats.folder import RunFolder
from swapchain.storage.write_log import lap_file

if TYPE_CHECKING:
    from swapchain.audit.columns import Table

FILE: Final = "results/last.json"
_EVIDENCE: Final = ("run.json", "scenario.json", "engine.json", "faults/*", "audit/**/*", "results/*-*-*")
_WORTH_SAVING: Final = 32_000_000  # bytes of traces. Fewer are audited sooner than Polars is loaded.
_BYTES_A_PART: Final = 8_000_000  # of the rows of pairs
_MOST_PARTS: Final = 8


class Saved(Struct):
    """The last round's rows are in the parts beside it."""

    evidence: str
    summary: Summary
    busy: list[int]
    earlier_rounds: int
    sizes: list[int]  # of those parts' files
    routes: list[RouteUse]
    end: int

    def files(self, home: Path) -> "dict[Table, list[Path]]":
        from swapchain.audit.columns import KINDS, last_part, part_file

        numbers = range(len(self.sizes) // len(KINDS))
        return {table: [part_file(home, table, last_part(n)) for n in numbers] for table in KINDS}


def conclude(folder: RunFolder) -> Summary:
    """The audit with which a run ends. It saves a large run's tables, if there is room."""
    started = monotonic()
    with suppress(OSError, BrokenExecutor):
        live.finish(folder)
    large = sum(trace.stat().st_size for trace in matching(folder.path, "traces/*.trace")) >= _WORTH_SAVING
    evidence = fingerprint(folder) if large else ""
    sizes: list[int] = []

    def keep(rows: Part, stored: Iterable[Part]) -> None:
        sizes.clear()
        with suppress(OSError):
            sizes.extend(_write_tables(folder.path, rows, stored))

    last = (
        last_round(folder, None, True, live.load_columns, keep) if large else last_round(folder, None, False)
    )
    if sizes:
        with suppress(OSError):
            _note(folder.path, last, evidence, sizes)
    last.summary.audit_wall_s = round(monotonic() - started, 3)
    return last.summary


def save(path: Path, last: LastRound, evidence: str) -> Saved:
    """Into this folder's `results`."""
    sizes = _write_tables(path, (last.requests, last.pairs, last.crossings), last.stored)
    return _note(path, last, evidence, sizes)


def _write_tables(path: Path, rows: Part, stored: Iterable[Part]) -> list[int]:
    """Returns their files' sizes. The rows that are in memory are written in parts, side by side."""
    from swapchain.audit.columns import last_part, write_part

    def write(number: int, part: Part) -> list[Path]:
        return write_part((path / FILE).parent, last_part(number), *part)

    requests, pairs, crossings = rows
    parts = min(1 + sum(map(len, pairs)) // _BYTES_A_PART, _MOST_PARTS, len(pairs) or 1)
    own, *others = [(requests[n::parts], pairs[n::parts], crossings[n::parts]) for n in range(parts)]
    with ThreadPoolExecutor(_MOST_PARTS) as pool:
        written = pool.map(write, count(1), others)
        files = [write(0, own), *written, *map(write, count(parts), stored)]
    return [file.stat().st_size for of_table in zip(*files, strict=True) for file in of_table]


def _note(path: Path, last: LastRound, evidence: str, sizes: list[int]) -> Saved:
    saved = Saved(
        evidence, last.summary, last.busy, last.earlier_rounds, sizes, list(last.routes.uses()), last.end
    )
    (path / FILE).write_bytes(msgspec.json.encode(saved))
    return saved


def load(folder: RunFolder, evidence: str) -> Saved | None:
    from swapchain.audit.columns import is_sound

    with suppress(OSError, msgspec.DecodeError):
        saved = msgspec.json.decode((file := folder.path / FILE).read_bytes(), type=Saved)
        parts = [part for of_table in saved.files(file.parent).values() for part in of_table]
        sizes = [part.stat().st_size for part in parts]
        if sizes and (saved.evidence, saved.sizes) == (evidence, sizes) and all(map(is_sound, parts)):
            return saved
    return None


def fingerprint(folder: RunFolder) -> str:
    digest = hashlib.sha256(f"{__version__} {REQUEST} {PAIR} {Summary.__struct_fields__}".encode())
    files = [file for pattern in _EVIDENCE for file in folder.glob(pattern)]
    for number, node in enumerate(folder.scenario().nodes):
        files.append(folder.trace(number))
        if node.endpoint:  # SQLite may keep a log beside a disk
            files += [disk := folder.disk(number), disk.with_name(f"{disk.name}-wal")]
            files += [lap_file(disk.parent, 0), lap_file(disk.parent, 1)]
    for file in files:
        with suppress(FileNotFoundError):
            status = file.stat()
            digest.update(f"{file.name} {status.st_size} {status.st_mtime_ns}\n".encode())
    return digest.hexdigest()
