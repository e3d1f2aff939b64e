"""How much memory this process has, and how much more it may have. Sizes are bytes."""

import mmap
import re
from contextlib import suppress
from pathlib import Path

from swapchain.cores import control_groups


def own_memory() -> int:
    """Its resident pages that are of no file."""
    _, resident, shared, *_ = map(int, Path("/proc/self/statm").read_text().split())
    return (resident - shared) * mmap.PAGESIZE


def free_memory(root: Path = Path("/")) -> int:
    """What the machine has available, or less if a container or a batch job's limit is nearer."""
    rooms = [1024 * _figure(root / "proc/meminfo", "MemAvailable:")]
    for place, is_old in control_groups("memory", root):
        limit, used = ("memory.limit_in_bytes", "total_rss") if is_old else ("memory.max", "anon")
        with suppress(OSError, ValueError):  # there is no such file, or it says "max"
            rooms.append(int((place / limit).read_text()) - _figure(place / "memory.stat", used))
    return min(rooms)


def _figure(file: Path, name: str) -> int:
    found = re.search(rf"^{name} +(\d+)", file.read_text(), re.MULTILINE)
    return int(found[1]) if found else 0
