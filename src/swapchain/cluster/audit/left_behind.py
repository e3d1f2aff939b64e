"""The folder of a shard that was taken over. It stays where it is, and its host answers for it once that is back."""

import os
import shutil
from contextlib import suppress
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from swapchain.audit.pipeline import checkpoint_file
from swapchain.audit.pipeline.contents import lacking
from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.cluster.control.api import (
    EarlierTrace,
    GetEarlierCheckpoint,
    GetEarlierFaults,
    GetEarlierShare,
    GetEarlierSize,
    GetEarlierTrace,
)
from swapchain.cluster.map import Earlier
from swapchain.errors import BadInput
from swapchain.files.durable import read_json, write_durably
from swapchain.files.presence import exists, is_file, matching
from swapchain.formats.fault_sums import lost_fault_files
from swapchain.formats.folder import FaultEvent, RunFolder
from swapchain.formats.records import PAGE, RECORD, SEAL, SIZE
from swapchain.formats.trace_ends import falls_short
from swapchain.formats.trace_sums import first_kept, sound_pages, sums_file
from swapchain.runtime.trace_files import trace_length

PIECE: Final = 1024 * PAGE  # of a trace
_EPOCH: Final = "traces/epoch"  # the last in which the shard has started here, unless that was the first
_WHOLE: Final = "traces/whole"  # no power cut or copying can have cost the traces' ends
_READ: Final = "traces/read"  # the audit has asked for them
_SHARE: Final = "retired"  # has its `audit`, whose rows would count twice once an heir has them too


def note_epoch(folder: RunFolder, epoch: int) -> None:
    write_durably(folder.path / _EPOCH, b"%d" % epoch)


def retire(folder: RunFolder, shard: Earlier) -> None:
    """As soon as the host knows of the takeover, since a reboot would hide whether the traces are whole."""
    if not exists(folder.path / "traces"):
        return
    with suppress(BadInput):
        epoch = read_json(file, int) if exists(file := folder.path / _EPOCH) else 1
        mark = HighWaterMark(folder.path)
        kept = folder.has_ended() or (mark.cache_survived and mark.time >= shard.reached)
        if epoch >= shard.served and kept and not exists(folder.path / _WHOLE):
            folder.sync_evidence()
            write_durably(folder.path / _WHOLE, b"")
    for pattern in "engine.json", "reserve", "traces/*.history*":  # an heir makes its own
        for file in matching(folder.path, pattern):
            file.unlink(missing_ok=True)
    if exists(folder.path / "audit"):
        (folder.path / _SHARE).mkdir(exist_ok=True)
        shutil.move(folder.path / "audit", folder.path / _SHARE)


def let_go(folder: RunFolder) -> None:
    """Once a round of the live audit has passed its heirs' starts. The report still needs its results and faults."""
    for rows in matching(folder.path, f"{_SHARE}/audit/*/"):
        shutil.rmtree(rows)
    for trace in matching(folder.path, "traces/*.trace"):
        sums_file(trace).unlink(missing_ok=True)
        os.truncate(trace, 0)  # its name shows that the folder was not lost


def left_no_gap(folder: RunFolder) -> bool:
    """Whether the audit has had the whole of its traces. Otherwise the audit must go on naming it."""
    return exists(folder.path / _WHOLE) and exists(folder.path / _READ)


def answer(folder: RunFolder, shard: Earlier, request: object) -> object:
    if isinstance(request, GetEarlierFaults):
        with suppress(BadInput):
            if matching(folder.path, "traces/*.trace") and not lost_fault_files(folder):
                return _ended(folder.faults(shard.number), shard.reached)
    if isinstance(request, GetEarlierCheckpoint):
        return checkpoint_file.read(RunFolder(folder.path / _SHARE))
    if isinstance(request, GetEarlierSize):
        return sum(512 * trace.stat().st_blocks for trace in filter(exists, map(folder.trace, request.nodes)))
    if isinstance(request, GetEarlierShare):
        return _share(folder.path / _SHARE, request)
    if isinstance(request, GetEarlierTrace):
        if request.until is None:  # or else it is a backup that asks
            with suppress(OSError):
                (folder.path / _READ).touch()
        return read_trace(folder, request, exists(folder.path / _WHOLE))
    return None


def read_trace(folder: RunFolder, request: GetEarlierTrace, whole: bool) -> EarlierTrace | None:
    """Its node may be writing, if the request ends with a time that it has passed."""
    if not (length := trace_length(trace := folder.trace(request.node))):
        return None
    with trace.open("rb") as file:  # rounds may have dropped its start
        offset = request.offset or first_kept(file.fileno()) * PAGE
    data = sound_pages(trace, offset, PIECE)[: max(length - offset, 0)]
    if request.until is not None:
        times = memoryview(data).cast("q")[:: SIZE // 8]
        end = next((SIZE * n for n, time in enumerate(times) if time > request.until), len(data))
        whole &= not data[end:] or RECORD.unpack_from(data, end)[-2:] != (1, SEAL)  # of a gap
        data = data[:end]
    return EarlierTrace(data, whole and not falls_short(trace), offset)


def evidence(folder: RunFolder, only_results: bool) -> list[Path]:
    others = "traces/*", "faults/*", f"{_SHARE}/**/*", "reached"
    patterns = "results/*-*-*.parquet", *(() if only_results else others)
    return [file for pattern in patterns for file in matching(folder.path, pattern) if is_file(file)]


def _share(home: Path, request: GetEarlierShare) -> dict[str, bytes]:
    """Nothing, unless it is whole, and of that very round."""
    latest = home / "audit" / str(request.rounds - 1)
    if not exists(latest) or lacking([home], request.rounds, request.until, 0):
        return {}
    shelves = [file for n in range(request.rounds) for file in matching(home, f"audit/{n}/*-packed/*/*")]
    files = [*matching(latest, "surveys-*"), *matching(latest, "*-waiting/*/*"), *shelves]
    return {str(file.relative_to(home)): file.read_bytes() for file in files}


def _ended(events: list[FaultEvent], time: int) -> list[FaultEvent]:
    """The real faults that were in force ended with the shard."""
    undone = {event.fault for event in events if event.undone}
    lasting = [event for event in events if event.fault < 0 and event.fault not in undone]
    return events + [replace(event, time=max(time, event.time), undone=True) for event in lasting]
