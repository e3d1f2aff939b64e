"""How many cores this process may use."""

import os
from collections.abc import Iterator
from contextlib import suppress
from math import ceil
from pathlib import Path

from swapchain.files.presence import exists


def usable_cores(root: Path = Path("/")) -> int:
    """The cores that it may run on, or fewer if a container's CPU quota would not keep them all busy."""
    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    return min([cores, *map(ceil, _quotas(root))])


def _quotas(root: Path) -> Iterator[float]:
    """In cores."""
    for place, is_old in control_groups("cpu", root):
        names = ("cpu.cfs_quota_us", "cpu.cfs_period_us") if is_old else ("cpu.max",)
        with suppress(OSError, ValueError):  # there is no such file, or it says "max"
            quota, period = map(int, " ".join((place / name).read_text() for name in names).split())
            if quota > 0:
                yield quota / period


def control_groups(controller: str, root: Path) -> Iterator[tuple[Path, bool]]:
    """The folders of the process's control group and of those above it, each with whether it is of version 1."""
    membership = root / "proc/self/cgroup"
    for line in membership.read_text().splitlines() if exists(membership) else ():
        _, controllers, group = line.split(":", 2)
        if not controllers or controller in controllers.split(","):
            for folder in (Path(group), *Path(group).parents):
                yield root / "sys/fs/cgroup" / controllers / folder.relative_to("/"), bool(controllers)
