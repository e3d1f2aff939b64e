"""Notes of a run's last writes and last jump, in this machine's memory, where no snapshot of a disk has them.

Those of writes are kept for each jump, since the folders of two histories may take turns on one machine.
"""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from hashlib import blake2b
from pathlib import Path
from time import time_ns
from typing import Final

SIGN: Final = ".witnessed"  # an empty file beside a site's trace
_MEMORY: Final = "/dev/shm"
_APART: Final = 10**10  # two jumps that one machine makes for one run. A ledger takes weeks to count so far
_CELL: Final = 8  # bytes


class Witness:
    """The time of each site's last write. Where the machine's memory takes no file, it knows nothing."""

    def __init__(self, run: str, last_jump: int, rank: int, of_copies: bool = False) -> None:
        self._name = f"{run} {last_jump} {rank}" + " copies" * of_copies
        self._file: int | None = None

    def begin(self, sign: Path) -> None:
        """The `sign` then tells the site's folder to expect these notes."""
        with suppress(OSError):
            self._file = _open(self._name, os.O_CREAT)
            sign.touch()

    def is_there(self) -> bool:
        with suppress(OSError), _opened(self._name, 0):
            return True
        return False

    def note(self, site: int, time: int) -> None:
        with suppress(OSError):
            if self._file is None:
                self._file = _open(self._name, os.O_CREAT)
            _write(self._file, site, time)

    def times(self, sites: list[int]) -> dict[int, int]:
        with suppress(OSError), _opened(self._name, 0) as file:
            return {site: time for site in sites if (time := _read(file, site))}
        return {}


def next_jump(run: str, last_jump: int, is_likely: bool) -> int:
    """The wall time, but well beyond the earlier ones. One that `is_likely` to be made counts among those at once."""
    jump = time_ns() // 1000
    jump = jump if jump > last_jump else last_jump + _APART
    with suppress(OSError), _opened(run, os.O_CREAT * is_likely) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        jump = max(jump, _read(file, 0) + _APART)
        if is_likely:
            _write(file, 0, jump)
    return jump


def path_of(name: str) -> str:
    return f"{_MEMORY}/swapchain-{os.getuid()}-{blake2b(name.encode(), digest_size=16).hexdigest()}"


def _open(name: str, flags: int) -> int:
    path = path_of(name)
    file = os.open(path, os.O_RDWR | os.O_NOFOLLOW | os.O_NONBLOCK | flags, 0o600)
    if os.fstat(file).st_uid != os.geteuid():
        os.close(file)
        raise PermissionError(path)
    return file


@contextmanager
def _opened(name: str, flags: int) -> Iterator[int]:
    file = _open(name, flags)
    try:
        yield file
    finally:
        os.close(file)


def _read(file: int, cell: int) -> int:
    return int.from_bytes(os.pread(file, _CELL, _CELL * cell), signed=True)


def _write(file: int, cell: int, number: int) -> None:
    os.pwrite(file, number.to_bytes(_CELL, signed=True), _CELL * cell)
