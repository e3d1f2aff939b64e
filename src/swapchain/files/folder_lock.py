"""The lock on a run folder's scenario.json. An engine holds it alone, and audits of a folder at rest share it."""

import fcntl
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from time import monotonic, sleep
from typing import Final

from swapchain.errors import BadInput

_LONGEST_AUDIT: Final = 30.0  # wall seconds for which an engine waits


def _gets(file: int, kind: int) -> bool:
    try:
        fcntl.flock(file, kind | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


@contextmanager
def reading(folders: Iterable[Path]) -> Iterator[bool]:
    """No engine starts in these folders meanwhile. It yields False if one is there already."""
    with ExitStack() as stack:
        files = [stack.enter_context((path / "scenario.json").open("rb")).fileno() for path in folders]
        for file in files:  # closing would not do, since a process that is forked meanwhile has it too
            stack.callback(fcntl.flock, file, fcntl.LOCK_UN)
        held = [_gets(file, fcntl.LOCK_SH) for file in files]
        yield all(held)


def in_use(folders: Iterable[Path]) -> bool:
    """Whether an engine is running in one of them."""
    with reading(folders) as at_rest:
        return not at_rest


def take(folder: Path, lock: int) -> bool:
    """For an engine, which waits for any audits. False if another engine has it. `lock` is open for writing."""
    deadline = monotonic() + _LONGEST_AUDIT
    while not _gets(lock, fcntl.LOCK_EX):
        if in_use([folder]):
            return False
        if monotonic() > deadline:
            raise BadInput(
                f"{folder}: is being audited, as by `check` or `report`; try again when that is done"
            )
        sleep(0.02)
    return True
