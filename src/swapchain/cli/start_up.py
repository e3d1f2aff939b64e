"""What the command's process does first. It is quick to load, so that it can come before the commands' modules."""

import os
import signal
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Final

from swapchain.cluster.host_command import host_ahead
from swapchain.first_process import leave_a_reaper_if_first
from swapchain.hashes import fix_hashes_of_children, restart_with_fixed_hashes

_CALL_OWN_CODE: Final = frozenset({"sim", "run", "up", "host", "plan", "buy", "sweep", "explore", "netqasm"})


@contextmanager
def started_up() -> Iterator[None]:
    """It may start the process anew. Entering it again does no harm."""
    if _CALL_OWN_CODE.intersection(sys.argv[1:2]):
        restart_with_fixed_hashes("from swapchain.__main__ import main; main()")
    fix_hashes_of_children()
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # or importing NumPy spins a thread on every core
    # If the parent ignored it, the kernel would reap this process's children before they could be waited for.
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    if sys.argv[1:2] in (["host"], ["run"]):
        leave_a_reaper_if_first()
    with host_ahead(sys.argv[1:2] == ["run"]):
        yield
