"""Small files that must survive a power cut or a full disk."""

import os
from pathlib import Path
from typing import TypeVar

from msgspec import DecodeError, json

from swapchain.errors import BadInput
from swapchain.files.space import with_reserve

_T = TypeVar("_T")


def read_json(path: Path, kind: type[_T]) -> _T:
    try:
        return json.decode(path.read_bytes(), type=kind)
    except (DecodeError, UnicodeDecodeError) as error:
        raise BadInput(f"{path}: is damaged: {error}") from None


def write_durably(path: Path, content: bytes, mode: int = 0o644) -> None:
    """The file has its old content or its new one, whatever happens."""
    draft = path.with_name(f"{path.name}.new")

    def write() -> None:
        try:
            with open(draft, "wb", opener=lambda name, flags: os.open(name, flags | os.O_SYNC, mode)) as file:
                file.write(content)
            draft.replace(path)
        finally:
            draft.unlink(missing_ok=True)

    with_reserve(write)
    sync(path.parent)


def append_lines(path: Path, lines: bytes) -> None:
    """Add all the lines or none, after the file's last whole line."""

    def write() -> None:
        with path.open("a+b", buffering=0) as file:
            start = file.tell()
            if start and os.pread(file.fileno(), 1, start - 1) != b"\n":
                start = file.truncate(len(whole_lines(path)))
            try:
                rest = lines
                while rest:
                    rest = rest[file.write(rest) :]
            except OSError:
                file.truncate(start)
                raise

    with_reserve(write)


def whole_lines(path: Path) -> bytes:
    """A power cut can leave the last line unfinished."""
    text = path.read_bytes()
    return text[: text.rfind(b"\n") + 1]


def boot_id() -> str:
    """It differs from machine to machine, and after a power cut."""
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def sync(path: Path) -> None:
    file = os.open(path, os.O_RDONLY)
    try:
        os.fsync(file)
    finally:
        os.close(file)
