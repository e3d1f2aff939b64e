"""How a file that was copied or put back differs from the original. A block-level snapshot shows neither sign."""

from contextlib import suppress
from pathlib import Path

Birth = tuple[int, int]


def birth(path: Path) -> Birth | None:
    """Of a file that is never changed. No copy of it has the same."""
    with suppress(FileNotFoundError):
        status = path.stat()
        return status.st_ino, status.st_ctime_ns
    return None


def is_backdated(path: Path) -> bool:
    """A backup program gives a file its old time of writing, but cannot give it its old time of change."""
    status = path.stat()
    return status.st_ctime_ns != status.st_mtime_ns
