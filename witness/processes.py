"""Finds and signals processes, and only those that descend from this one."""

import ctypes
import os
import signal
import socket
import time
from collections.abc import Container, Iterable
from contextlib import ExitStack, suppress
from pathlib import Path

# By number, since a Python that was built for older kernels, as conda's is, has no functions for them.
_PIDFD_SEND_SIGNAL, _PIDFD_OPEN, _PIDFD_GETFD = 424, 434, 438
_LIBC = ctypes.CDLL(None, use_errno=True)


def _call(number: int, *arguments: int | None) -> int:
    if (result := int(_LIBC.syscall(number, *arguments))) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def adopt_orphans() -> None:
    """Keeps detached processes among our descendants, so that we kill ours and nobody else's."""
    pr_set_child_subreaper = 36
    _LIBC.prctl(pr_set_child_subreaper, 1, 0, 0, 0)


def send(pids: Iterable[int], number: signal.Signals) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            process = _call(_PIDFD_OPEN, pid, 0)  # from here on, the number cannot pass to another process
            try:
                if _is_descendant(pid):
                    _call(_PIDFD_SEND_SIGNAL, process, number, None, 0)
            finally:
                os.close(process)


def reset_connections(pids: Iterable[int], ports: Container[int]) -> int:
    """Resets these processes' TCP connections from or to these ports, and returns how many there were."""
    count = 0
    for pid in filter(_is_descendant, pids):
        with suppress(OSError), ExitStack() as stack:
            stack.callback(os.close, process := _call(_PIDFD_OPEN, pid, 0))
            for link in Path(f"/proc/{pid}/fd").iterdir():
                with suppress(OSError):
                    if link.readlink().name.startswith("socket:"):
                        count += _reset(process, int(link.name), ports)
    return count


def _reset(process: int, file: int, ports: Container[int]) -> bool:
    copy, no_address = _call(_PIDFD_GETFD, process, file, 0), bytes(16)
    with socket.socket(fileno=copy) as its:
        if (its.family, its.type) != (socket.AF_INET, socket.SOCK_STREAM):
            return False
        wanted = any(port in ports for _, port in (its.getpeername(), its.getsockname()))
        return wanted and not _LIBC.connect(copy, no_address, len(no_address))


def descendants(root: int) -> list[int]:
    """Those that have not ended, each before its own children."""
    found, parents = [], [root]
    while parents:
        with suppress(OSError):
            for children in Path(f"/proc/{parents.pop()}/task").glob("*/children"):
                with suppress(OSError):
                    for pid in map(int, children.read_text().split()):
                        parents.append(pid)
                        if _state(pid) != "Z":
                            found.append(pid)
    return found


def freeze(root: int) -> list[int]:
    """Stops a process and all below it. Returns those that were not stopped already."""
    seen: list[int] = []
    stopped: list[int] = []
    while new := [pid for pid in [root, *descendants(root)] if pid not in seen]:
        running = [pid for pid in new if _state(pid) != "T"]
        send(running, signal.SIGSTOP)
        seen += new
        stopped += running
    return stopped


def wait_until_still(pids: list[int], states: str) -> None:
    while any(_state(pid) not in states for pid in pids):
        time.sleep(0.002)


def parent(pid: int) -> int:
    return int(_stat(pid)[1])


def _state(pid: int) -> str:
    """As `ps` shows it: `T` if stopped, and `Z` if it has ended."""
    try:
        return _stat(pid)[0]
    except OSError:
        return "Z"


def _stat(pid: int) -> list[str]:
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def _is_descendant(pid: int) -> bool:
    """Goes up and not down, because a list of children misses those whose parent is just dying."""
    ancestor = pid
    while ancestor > 1:
        try:
            ancestor = parent(ancestor)
        except OSError:  # it has ended; if that was an ancestor, the process has a new one by now
            return ancestor != pid and _is_descendant(pid)
        if ancestor == os.getpid():
            return True
    return False
