"""Turns a machine's folder of a release up to 0.3.0, whose hosts had no council under `up`, into today's.

Nothing else knows the files in `OLD_FILES`. A host converts its own folder before it meets the others, and changes no
old file in doing so. Until the cluster has made its first decision, each start therefore converts it anew, and the
earlier release can still use it. The old files go once the council has listed whole copies of every ledger.
"""

from pathlib import Path
from shutil import rmtree
from typing import Final

from swapchain.files.presence import exists, is_dir

OLD_FILES: Final = (
    *("mirrors.db", "mirrors.db-wal", "mirrors.db-shm", "mirror.json", "last-mirrored", "in-doubt"),
    *(
        "reservations",
        "takeovers.json",
        "placement.json",
        "disks/placed",
        "faults/armed.json",
        "faults/doubted.json",
    ),
)


def has_old_files(home: Path) -> bool:
    return any(exists(home / name) for name in OLD_FILES)


def remove_old_files(home: Path) -> None:
    for path in map(home.joinpath, OLD_FILES):
        rmtree(path) if is_dir(path) else path.unlink(missing_ok=True)
