"""The file `audit/checkpoint`, for those who only hand it on. It loads nothing heavy, since a host uses it."""

import zlib
from contextlib import suppress
from typing import Final, TypeVar

from msgspec import DecodeError, Struct, msgpack

from swapchain.files.durable import sync, write_durably
from swapchain.files.presence import exists
from swapchain.formats.folder import RunFolder

SCRATCH: Final = ".audit-"  # begins the name of each folder that an audit needs only while it runs

_T = TypeVar("_T")


class _Head(Struct):
    rounds: int
    until: int = 0
    checksum: bytes = b""


def decode(data: bytes, kind: type[_T]) -> _T | None:
    """None if it is damaged. Those of earlier releases have no checksum."""
    with suppress(DecodeError, UnicodeError):
        if not msgpack.decode(data, type=_Head).checksum or zlib.crc32(data[:-4]).to_bytes(4) == data[-4:]:
            return msgpack.decode(data, type=kind)
    return None


def rounds_in(data: bytes) -> int:
    return head.rounds if (head := decode(data, _Head)) else 0


def until_in(data: bytes) -> int:
    return head.until if (head := decode(data, _Head)) else 0


def read(folder: RunFolder) -> bytes:
    file = folder.path / "audit" / "checkpoint"
    return file.read_bytes() if exists(file) else b""


def write(folder: RunFolder, data: bytes) -> None:
    if not exists(home := folder.path / "audit"):
        home.mkdir(exist_ok=True)
        sync(folder.path)
    write_durably(home / "checkpoint", data)
