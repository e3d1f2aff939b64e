"""A host's part of the council, on its disk.

It is written whole to each of two files in turn, and counts as saved once both are synced. So a power cut or damage
spoils one at most, and the other lacks nothing that was promised. If neither is sound, the folder counts as empty.
The files are overwritten in place and have room to spare, so that a full disk seldom stops the council.
"""

import os
import struct
import zlib
from functools import reduce
from pathlib import Path
from typing import Any, Final, Generic

from msgspec import DecodeError, msgpack

from swapchain.cluster.council.records import NO_TERM, Seats, Snapshot, Stored
from swapchain.cluster.council.rules import MOST_VOTERS, C, Rules, S
from swapchain.errors import BadInput
from swapchain.files.durable import sync
from swapchain.files.presence import exists
from swapchain.files.space import allocate, overwrite_in_place, with_reserve

FILES: Final = ("council-a", "council-b")

_MAGIC: Final = b"swapchain council 1\n"
_HEAD: Final = struct.Struct(f"<{len(_MAGIC)}sQI")  # then the length and checksum of what follows
_SPARE: Final = 64 << 10  # bytes, beyond twice the content


class Store(Generic[S, C]):
    """Making it reads the folder into `found`. It raises `OSError` if a file that may be sound cannot be read."""

    def __init__(self, rules: Rules[S, C, Any], folder: Path) -> None:
        self.found: Stored[S, C] | None = None
        self.checksum = 0  # of what was found, or else saved last
        self._folder = folder
        self._paths = [folder / name for name in FILES]  # in the order of writing
        failure = None
        for path in list(self._paths):
            try:
                content = _read(path)
            except OSError as error:
                failure, content = error, None
            if content is not None:
                self.found, self.checksum = _decode(rules, path, content), zlib.crc32(content)
                self._paths.sort(key=lambda other: other == path)  # it may be the only sound one
                return
        if failure:
            raise failure

    def save(self, stored: Stored[S, C]) -> None:
        """After an `OSError` it may be called again. The file that failed is then written first."""
        content = msgpack.encode(stored)
        data = _HEAD.pack(_MAGIC, len(content), checksum := zlib.crc32(content)) + content
        for _ in FILES:
            with_reserve(lambda: self._write(self._paths[0], data))
            self._paths.reverse()
        self.checksum = checksum

    def _write(self, path: Path, data: bytes) -> None:
        if not exists(path):
            self._folder.mkdir(parents=True, exist_ok=True)
            overwrite_in_place(self._folder)
        with open(path, "r+b", opener=lambda name, flags: os.open(name, flags | os.O_CREAT, 0o600)) as file:
            size = os.fstat(file.fileno()).st_size
            if not size:
                sync(self._folder)
                sync(self._folder.parent)
            if size < len(data) + _SPARE // 2:
                allocate(file.fileno(), 2 * len(data) + _SPARE)
            file.write(data)
            file.flush()
            os.fdatasync(file.fileno())


def read_state(rules: Rules[S, Any, Any], folder: Path, pending: bool = False) -> S | None:
    """The state that a host last saved here, if it had applied anything. The council may have gone on since.

    With `pending`, it also has the changes that were not known to be committed.
    """
    if not (found := Store(rules, folder).found) or not (found.snapshot.index or pending):
        return None
    changes = (entry.change for entry in found.pending if pending and entry.change is not None)
    return reduce(rules.apply, changes, found.snapshot.state)


def admit(rules: Rules[S, C, Any], folder: Path, hosts: int) -> None:
    """Let a host count as restarted in a council that has yet to meet, which then does not need every host."""
    if not (store := Store(rules, folder)).found:
        seats = Seats(0, tuple(range(hosts))[:MOST_VOTERS], (), {})
        store.save(Stored(NO_TERM, True, Snapshot(0, NO_TERM, seats, rules.initial), ()))


def _read(path: Path) -> bytes | None:
    """None if the file is missing or damaged."""
    try:
        data = path.read_bytes()
    except FileNotFoundError:
        return None
    if len(data) < _HEAD.size:
        return None
    magic, length, checksum = _HEAD.unpack_from(data)
    content = data[_HEAD.size : _HEAD.size + length]
    return (
        content
        if (magic, length, checksum) == (_MAGIC, len(content), zlib.crc32(content)) and length
        else None
    )


def _decode(rules: Rules[S, C, Any], path: Path, content: bytes) -> Stored[S, C]:
    """A sound file that cannot be understood is no damage, and must not be overwritten."""
    kind: Any = Stored
    try:
        stored: Stored[S, C] = msgpack.decode(content, type=kind[rules.state_type, rules.change_type])
    except DecodeError as error:
        raise BadInput(f"{path}: was written by another version of swapchain: {error}") from None
    return stored
