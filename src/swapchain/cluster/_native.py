"""What a turn needs of the system. The C module of the same name takes this one's place where it is built."""

import ctypes
import os
import select
import struct
from contextlib import suppress
from typing import Protocol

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


def copy_to(address: int, data: bytes) -> None:
    ctypes.memmove(address, data, len(data))


def inode_at(folder: int, name: bytes, least_size: int) -> int:
    """Of the file that the name leads to from that open folder, in 63 bits. It is 0 for an error or a short file."""
    try:
        status = os.stat(name, dir_fd=folder)
    except OSError:
        return 0
    return status.st_ino % (1 << 63) if status.st_size >= least_size else 0


def await_readable(file: int, seconds: float) -> bool:
    """Python's `poll` waits whole milliseconds, and its `select` takes no descriptor above 1,023."""
    wanted = ctypes.create_string_buffer(struct.pack("ihh", file, select.POLLIN, 0))
    timeout = struct.pack("ll", *divmod(int(seconds * 1e9), 10**9))
    return bool(_libc.ppoll(wanted, ctypes.c_ulong(1), timeout, None) > 0)


def receive(inbox: int) -> list[bytes]:
    """All the datagrams that have come."""
    datagrams = []
    with suppress(BlockingIOError):
        while True:
            datagrams.append(os.read(inbox, _LONGEST))
    return datagrams


def receive_joined(inbox: int) -> bytes:
    """The same, end to end."""
    return b"".join(receive(inbox))


class _Writer(Protocol):
    def getvalue(self) -> bytes: ...


def send_written(inbox: int, writer: _Writer) -> bool:
    """As `send`, for what a `BytesWriter` holds."""
    return send(inbox, writer.getvalue())


def send(inbox: int, datagram: bytes) -> bool:
    """False if there is no room for it."""
    try:
        os.write(inbox, datagram)
    except BlockingIOError:
        return False
    return True
