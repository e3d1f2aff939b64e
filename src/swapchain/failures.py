"""Plain messages for the failures that are no fault of swapchain's: bad input, a full disk, a limit of the machine."""

import errno
import resource
import sqlite3
import traceback
from concurrent.futures import BrokenExecutor

from swapchain.errors import BadInput, RunFailed
from swapchain.files.held_folder import with_names
from swapchain.files.space import is_no_room


def explain(error: BaseException) -> str | None:
    """None if the error is a bug, whose traceback should be shown."""
    message = _explain(error)
    return message and with_names(message)


def _explain(error: BaseException) -> str | None:
    if isinstance(error, BadInput | RunFailed):
        return str(error)
    if isinstance(error, OSError):
        return _explain_system(error)
    if is_no_room(error):
        return "the disk is full"
    if isinstance(error, sqlite3.OperationalError) and error.sqlite_errorcode & 0xFF in (
        sqlite3.SQLITE_CANTOPEN,
        sqlite3.SQLITE_IOERR,
    ):
        return f"a ledger cannot be used: {error}; check the disk's free space, and `ulimit -n` and `-f`"
    if isinstance(error, RuntimeError) and str(error) == "can't start new thread":
        return _too_many_processes() + _too_little_address_space()
    if isinstance(error, BrokenExecutor):
        return "a worker process was killed, perhaps for want of memory"
    return "there is not enough memory" if isinstance(error, MemoryError) else None


def is_bad_input(error: BaseException) -> bool:
    return isinstance(error, BadInput) or (isinstance(error, OSError) and error.errno == errno.ENAMETOOLONG)


def describe(error: BaseException) -> str:
    """The plain message, or else the traceback."""
    return explain(error) or with_names("".join(traceback.format_exception(error)))


def _explain_system(error: OSError) -> str:
    if error.errno == errno.EAGAIN:
        return _too_many_processes()
    if error.errno == errno.EMFILE:
        return f"too many files are open: the limit is {_limit(resource.RLIMIT_NOFILE)}; raise `ulimit -Hn`"
    message = "the disk is full" if error.errno == errno.ENOSPC else error.strerror or str(error)
    return f"{error.filename}: {message}" if error.filename else message


def _too_many_processes() -> str:
    return (
        f"no more processes or threads can be started: `ulimit -u` is {_limit(resource.RLIMIT_NPROC)}; raise that "
        "or the container's limit, or use `swapchain sim`"
    )


def _too_little_address_space() -> str:
    limit = resource.getrlimit(resource.RLIMIT_AS)[0]
    hint = f". `ulimit -v` is {limit >> 10}, which may be too little for the threads' stacks"
    return "" if limit == resource.RLIM_INFINITY else hint


def _limit(kind: int) -> str:
    limit = resource.getrlimit(kind)[0]
    return "unlimited" if limit == resource.RLIM_INFINITY else str(limit)
