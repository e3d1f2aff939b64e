"""A host's share of the live audit, as it goes into a parcel. Traces are dropped only behind shares that have copies.

The hosts' parcels may be from different rounds. A checkpoint has the audit of the earliest of those, so each parcel
has all the rounds since the last checkpoint's.
"""

from pathlib import Path
from typing import Final

from msgspec import Struct, msgpack
from msgspec.structs import replace

from swapchain.files.presence import exists, is_file, matching
from swapchain.formats.folder import RunFolder

CHECKPOINT: Final = "audit/checkpoint"


class _Rounds(Struct):
    rounds: int
    shared: bool = False


def read_checkpoint(folder: RunFolder) -> tuple[int, bytes]:
    """The audit's own, with how many rounds it has."""
    file = folder.path / CHECKPOINT
    content = file.read_bytes() if exists(file) else b""
    return msgpack.decode(content, type=_Rounds).rounds if content else 0, content


def for_parcel(folder: RunFolder) -> tuple[int, dict[str, bytes]]:
    """How many rounds there are, and by name the checkpoint and any files that only the parcel has.

    One machine keeps the states of its traces in the checkpoint. Several keep them beside it.
    """
    rounds, content = read_checkpoint(folder)
    if not rounds or msgpack.decode(content, type=_Rounds).shared:
        return rounds, {CHECKPOINT: content}
    from swapchain.audit.pipeline.checkpoint import Checkpoint  # with NumPy

    alone = msgpack.decode(content, type=Checkpoint)
    return rounds, {
        CHECKPOINT: replace(alone, shared=True, trace_states=[]).encode(),
        f"audit/{rounds - 1}/surveys-0": msgpack.encode((alone.until, alone.trace_states)),
    }


def dropped_alone(folder: RunFolder) -> dict[int, int]:
    """As `let_go`, for a run on one machine."""
    from swapchain.audit import live
    from swapchain.audit.pipeline.checkpoint import Checkpoint

    alone = msgpack.decode(read_checkpoint(folder)[1], type=Checkpoint)
    return live.let_go(folder, alone.rounds, alone.trace_states)


def files(folder: RunFolder, rounds: int) -> list[Path]:
    """What so many rounds have left. None of it changes."""
    found = [*matching(folder.path, "audit/[0-9]*/**/*"), *matching(folder.path, "results/*-*-*.parquet")]
    return [file for file in found if round_of(file.relative_to(folder.path)) < rounds and is_file(file)]


def round_of(name: Path) -> int:
    return int(name.parts[1] if name.parts[0] == "audit" else name.stem.split("-")[-2])


def is_for_all(name: Path) -> bool:
    """Any host may need the state of any trace. Of every other file, just one host must have a copy."""
    return name.name.startswith("surveys-")


def let_go(folder: RunFolder, rounds: int) -> dict[int, int]:
    """Of all that so many rounds have made needless. Returns how many bytes each trace has lost at its start."""
    from swapchain.audit import live  # with NumPy
    from swapchain.audit.traces import TraceState

    files = matching(folder.path, f"audit/{rounds - 1}/surveys-*")
    parts = [msgpack.decode(file.read_bytes(), type=tuple[int, list[TraceState]])[1] for file in files]
    return live.let_go(folder, rounds, [s for part in parts for s in part if exists(folder.trace(s.node))])
