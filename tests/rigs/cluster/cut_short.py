"""Ends some work at each of its changes to a folder in turn."""

import errno
import os
import sys
import traceback

_CHANGES = "os.rename", "os.remove", "os.mkdir", "os.rmdir", "os.link"
_KILLED, _FULL = 9, 10


def is_cut_short(work, step, by):
    """Does the `work` in a child, which meets a `kill` or a `full disk` at that step. False if it has fewer steps."""
    if pid := os.fork():
        status = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        assert status in (0, _KILLED, _FULL)
        return bool(status)

    def count(event, arguments):
        nonlocal step
        if event in _CHANGES and (step := step - 1) == -1:
            if by == "kill":
                os._exit(_KILLED)
            raise OSError(errno.ENOSPC, "No space left on device")

    try:
        sys.addaudithook(count)
        work()
        os._exit(_FULL if step < 0 else 0)
    except BaseException as error:
        traceback.print_exc()
        os._exit(_FULL if getattr(error, "errno", 0) == errno.ENOSPC else 1)
