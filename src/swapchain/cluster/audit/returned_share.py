"""What the live audit's rounds had left on a machine that is back after a takeover: its nodes' rows and trace states.

An heir takes over both for the nodes whose earlier traces it has fetched. Without them, those traces are read only from
the last round on, and have a gap before that.
"""

from collections.abc import Collection
from pathlib import Path
from zlib import crc32

import numpy as np
from msgspec import msgpack

from swapchain.audit.pipeline.checkpoint import (
    ROW_TYPES,
    Checkpoint,
    kept_trace_states,
    packed,
    save_trace_states,
    unpacked,
)
from swapchain.audit.pipeline.contents import list_contents
from swapchain.audit.pipeline.frames import unframed
from swapchain.audit.traces import TraceState
from swapchain.files.durable import sync
from swapchain.formats.folder import RunFolder

Share = dict[str, bytes]  # the files of a machine's `audit/`, by their names in its folder


def adopt(
    folder: RunFolder, shard: int, checkpoint: Checkpoint, share: Share, nodes: Collection[int]
) -> None:
    """If this is cut short, the folder's share no longer fits its contents, and is given up as a whole."""
    states, written = [], []
    for name, data in share.items():
        if Path(name).name.startswith("surveys-"):
            states += msgpack.decode(data, type=tuple[int, list[TraceState]])[1]
    if not (states := [state for state in states if state.node in nodes]):
        return
    mine = [state.node for state in states]
    for name, data in share.items():
        if len(parts := Path(name).parts) == 5 and (rows := _rows_of(mine, parts[2], data)):
            short = f"{crc32(name.encode()):x}-for-{min(mine)}"  # however often the rows have moved
            written.append(file := (folder.path / name).with_name(short))
            file.parent.mkdir(parents=True, exist_ok=True)
            file.write_bytes(rows)
    latest = folder.path / "audit" / str(checkpoint.rounds - 1)
    save_trace_states(
        latest, shard, checkpoint.until, [*kept_trace_states(folder, checkpoint).values(), *states]
    )
    list_contents(folder.path, checkpoint.rounds, checkpoint.until, str(shard))
    for path in {
        *latest.iterdir(),
        *written,
        *(home for file in written for home in file.parents[:4]),
        latest,
    }:
        sync(path)


def _rows_of(nodes: list[int], table: str, data: bytes) -> bytes:
    name, _, fate = table.rpartition("-")
    rows = np.frombuffer(unpacked(data, name) if fate == "packed" else unframed(data), ROW_TYPES[name])
    own = rows[np.isin(rows["node"], nodes)].tobytes()
    return packed(own, name) if own and fate == "packed" else own
