"""Work that is done in a forked copy of this process, so that all the memory that it takes goes back afterwards."""

import ctypes
import os
import signal
from collections.abc import Callable
from typing import Final

_PR_SET_PDEATHSIG: Final = 1
_prctl: Final = ctypes.CDLL(None).prctl


def end_with_parent() -> None:
    _prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))


def in_forked_copy(work: Callable[[], bytes]) -> bytes:
    """Waits for its result. Raises `OSError` if there is no room for a copy, or that ends without one."""
    parent, (reading, writing) = os.getpid(), os.pipe()
    with open(reading, "rb", buffering=0) as results:
        with open(writing, "wb") as result:
            if not (pid := os.fork()):
                try:
                    end_with_parent()
                    if os.getppid() == parent:
                        result.write(work())
                        result.close()
                        os._exit(0)
                finally:
                    os._exit(1)
        found = results.readall()
    if code := os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]):
        raise ChildProcessError(f"a forked process ended with status {code}")
    return found
