"""While a backup holds a lock on a machine's folder, no write leaves the file that it is in.

Otherwise it could move from a file that is copied late to one that was copied early. The one lock covers the
machine's shards, also those that it inherits meanwhile, and its copies of other machines' ledgers.
Backup scripts for earlier releases lock `disks/log-0` instead.
"""

import fcntl
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path


@contextmanager
def unless_backed_up(home: Path) -> Iterator[bool]:
    """Gives False if a backup is under way. Otherwise none begins inside this."""
    with _shared(home / "disks" / "log-0") as free:
        pass  # its own mover needs that lock
    with _shared(home) as held:
        yield free and held


def home_of(disks: Path) -> Path:
    """The folder of the machine that has a shard's `disks/`."""
    folder = disks.parent
    inherited = folder.name.isdecimal() and folder.parent.name == "shards"
    return folder.parent.parent if inherited else folder


@contextmanager
def _shared(path: Path) -> Iterator[bool]:
    with ExitStack() as stack:
        free = True
        try:
            with suppress(FileNotFoundError):
                stack.callback(os.close, file := os.open(path, os.O_RDONLY))
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            free = False
        yield free
