"""Tells a trace from an older one that has been put in its place, however long that is."""

import os
from pathlib import Path

from swapchain.formats.records import RECORD, SIZE
from swapchain.runtime.trace_files import trace_length


def ends_before(trace: Path, time: int) -> bool:
    """For a node that is not running. Any trace has reached time 0."""
    if not time or not (length := trace_length(trace)):
        return time > 0
    with trace.open("rb", buffering=0) as file:
        return bool(RECORD.unpack(os.pread(file.fileno(), SIZE, length - SIZE))[0] < time)
