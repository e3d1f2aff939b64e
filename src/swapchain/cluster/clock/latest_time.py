"""The latest time in a folder's files. The clock's mark alone will not do, since a restored one may be older."""

import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Final

from swapchain.formats.folder import RunFolder
from swapchain.formats.records import RECORD, SIZE
from swapchain.runtime.trace_files import trace_length

_IMPOSSIBLE: Final = 1 << 47  # no identity has room for such a time, so only damage can give one


def latest_time(folder: RunFolder, nodes: Iterable[int], of_disks: Iterable[int]) -> int:
    """Of these nodes' traces, of what rollbacks have set aside, and of the disks' last writes. -1 if there is none."""
    times = [*of_disks, *(_last_record(folder.trace(node)) for node in nodes)]
    for file in folder.disks.glob("*.until-*[0-9]"):
        with suppress(ValueError):
            times.append(int(file.name.rpartition("-")[2]))
    return max((time for time in times if time < _IMPOSSIBLE), default=-1)


def _last_record(trace: Path) -> int:
    if not (length := trace_length(trace)):
        return -1
    with trace.open("rb") as file:
        return int(RECORD.unpack(os.pread(file.fileno(), SIZE, length - SIZE))[0])
