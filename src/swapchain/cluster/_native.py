"""Memory fences, semaphores and datagrams. The C module of the same name takes this one's place where it is built."""

import ctypes
import os
from contextlib import suppress

_LONGEST = 1 << 17  # bytes of one datagram
_libc = ctypes.CDLL(None)
_private = (ctypes.c_int64 * 8)()
_libc.sem_init(_private, 0, 0)


def fence() -> None:
    """No read or write of shared memory moves across this call."""
    _libc.sem_post(_private)
    _libc.sem_trywait(_private)


def post(semaphore: int) -> None:
    """Let whoever waits for the POSIX semaphore at this address go on."""
    _libc.sem_post(ctypes.c_void_p(semaphore))


def await_post(semaphore: int) -> None:
    """Sleep until it has been posted, and use up all its posts."""
    address = ctypes.c_void_p(semaphore)
    while _libc.sem_wait(address):
        pass
    while not _libc.sem_trywait(address):
        pass


def receive(inbox: int) -> list[bytes]:
    """All the datagrams that have come."""
    datagrams = []
    with suppress(BlockingIOError):
        while True:
            datagrams.append(os.read(inbox, _LONGEST))
    return datagrams


def send(inbox: int, datagram: bytes) -> bool:
    """False if there is no room for it."""
    try:
        os.write(inbox, datagram)
    except BlockingIOError:
        return False
    return True
