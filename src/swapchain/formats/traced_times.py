"""`traced`: for each node, a time that its trace has reached. It tells a trace from an older copy after a crash.

It lies beside `traces/`, so that it does not come back with that folder. It is never synced, since a power cut gives
every trace a gap anyway.
"""

import os
import struct
from contextlib import suppress
from pathlib import Path
from typing import Final

FILE: Final = "traced"
_TIME: Final = struct.Struct("<q")


def _place(trace: Path) -> tuple[Path, int]:
    return trace.parent.with_name(FILE), int(trace.stem) * _TIME.size


def note_traced(trace: Path, time: int) -> None:
    """Once the trace has a record of this time. A disk that takes no write keeps the earlier time."""
    path, offset = _place(trace)
    with suppress(OSError), open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o644), "wb", buffering=0) as file:
        os.pwrite(file.fileno(), _TIME.pack(time), offset)


def traced_until(trace: Path) -> int:
    """0 if nothing is known."""
    path, offset = _place(trace)
    with suppress(OSError, struct.error), path.open("rb", buffering=0) as file:
        return int(_TIME.unpack(os.pread(file.fileno(), _TIME.size, offset))[0])
    return 0
