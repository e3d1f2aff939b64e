"""Ends some work, as a kill would, just before its so-manyth change to a folder's list of files."""

import os
import sys
from multiprocessing import get_context

_CHANGES, _KILLED = ("os.rename", "os.remove", "os.mkdir", "os.rmdir", "os.link"), 9


def is_killed_at(step, work):
    """False if the work had fewer steps, and is done."""

    def hear(event, _):
        nonlocal step
        if event in _CHANGES and not (step := step - 1):
            os._exit(_KILLED)

    (process := get_context("fork").Process(target=lambda: (sys.addaudithook(hear), work()))).start()
    process.join()
    assert process.exitcode in (0, _KILLED)
    return process.exitcode == _KILLED
