"""Lets a write to a mapped file wait for room, as any other write of a node does.

A file system that copies on write needs new room even for blocks that were allocated. If it has none, the kernel
sends SIGBUS, and repeats the write once the handler returns. Python's own handlers run too late for that.
The same signal comes if somebody has emptied the file.
"""

import ctypes
import os
import signal
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from tempfile import TemporaryFile
from time import sleep
from typing import Any, Final

from swapchain.files.space import announced_full, extend, succeeds, when_it_works

_SA_SIGINFO: Final = 4
_ROOM: Final = 512 << 10  # bytes
_RETRY: Final = 0.05  # wall seconds


class _Info(ctypes.Structure):
    """The start of Linux's `siginfo_t`. The code is positive if a memory access has raised the signal."""

    _fields_ = (
        ("number", ctypes.c_int),
        ("error", ctypes.c_int),
        ("code", ctypes.c_int),
        ("address", ctypes.c_size_t),
    )


_Handler: Final = ctypes.CFUNCTYPE(None, ctypes.c_int, ctypes.POINTER(_Info), ctypes.c_void_p)


class _Action(ctypes.Structure):
    _fields_ = (
        ("handler", _Handler),
        ("mask", ctypes.c_char * 128),
        ("flags", ctypes.c_int),
        ("restorer", ctypes.c_void_p),
    )


_never_freed: Final[list[_Action]] = []
# By descriptor, the sizes of the mapped files that each write replaces whole. One that is emptied only needs its size.
rewritten_whole: Final[dict[int, int]] = {}


def _regrow(address: int) -> bool:
    """Gives the file that is mapped there its page back, after a hole. False unless the file was too short."""
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        span, _, offset, _, _, *path = line.split(maxsplit=5)
        start, end = (int(edge, 16) for edge in span.split(b"-"))
        if start <= address < end and path:
            with suppress(OSError), open(path[0], "r+b", buffering=0) as file:
                if os.fstat(file.fileno()).st_size <= int(offset, 16) + address - start:
                    when_it_works(partial(os.posix_fallocate, file.fileno(), int(offset, 16), end - start))
                    return True
    return False


def wait_for_room_on_sigbus(
    folder: Path, meanwhile: Callable[[int], None], bears_holes: Callable[[int], bool] = lambda address: False
) -> None:
    """`meanwhile` is called now and then with the address. Any other SIGBUS still ends the process."""
    libc = ctypes.CDLL(None)

    def probe() -> None:
        with TemporaryFile(dir=f"{folder}/.") as file:
            extend(file.fileno(), _ROOM)

    def handle(number: int, info: Any, _: int) -> None:
        may_work = False
        try:
            may_work = info[0].code > 0 and bears_holes(info[0].address) and _regrow(info[0].address)
            for file, size in rewritten_whole.items():
                if info[0].code > 0 and not os.fstat(file).st_size:
                    when_it_works(partial(os.ftruncate, file, size))
                    may_work = True
            if info[0].code > 0 and (announced_full() or not succeeds(probe)):
                when_it_works(probe, partial(meanwhile, info[0].address))
                sleep(_RETRY)
                may_work = True
        finally:
            if not may_work:
                libc.signal(number, None)
                signal.raise_signal(number)

    _never_freed.append(action := _Action(_Handler(handle), b"", _SA_SIGINFO))
    libc.sigaction(signal.SIGBUS, ctypes.byref(action), None)
