"""The latest time in a folder's files. The clock's mark alone will not do, since a restored one may be older."""

from collections.abc import Iterable
from contextlib import suppress
from typing import Final

from swapchain.files.presence import matching
from swapchain.formats.folder import RunFolder
from swapchain.formats.trace_ends import end_of

_IMPOSSIBLE: Final = 1 << 47  # no identity has room for such a time, so only damage can give one


def latest_time(folder: RunFolder, nodes: Iterable[int], of_disks: Iterable[int]) -> int:
    """Of these nodes' traces, of what rollbacks have set aside, and of the disks' last writes. -1 if there is none."""
    times = [*of_disks, *(end.time for end in map(end_of, map(folder.trace, nodes)) if end.length)]
    for file in matching(folder.disks, "*.until-*[0-9]"):
        with suppress(ValueError):
            times.append(int(file.name.rpartition("-")[2]))
    return max((time for time in times if time < _IMPOSSIBLE), default=-1)
