"""Small files that must survive a power cut or a full disk."""

import os
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Final, TypeVar
from zlib import crc32

from msgspec import DecodeError, json

from swapchain.errors import BadInput
from swapchain.files.presence import is_dir, is_file, matching
from swapchain.files.space import with_reserve

_T = TypeVar("_T")
_SUM: Final = b',"crc32":'


def read_json(path: Path, kind: type[_T]) -> _T:
    with decoding(path):
        return json.decode(checked_json(path.read_bytes()), type=kind)


def summed_json(content: object) -> bytes:
    """Of a structure, with a last field that has the checksum of all before it. A wrong digit is still JSON."""
    body = json.encode(content)[:-1]
    return b"%s%s%d}" % (body, _SUM, crc32(body))


def checked_json(stored: bytes) -> bytes:
    """Raises if it has a checksum that is wrong."""
    body, summed, rest = stored.rpartition(_SUM)
    if summed and rest.rstrip() != b"%d}" % crc32(body):
        raise DecodeError("its checksum is wrong")
    return stored


@contextmanager
def decoding(path: Path) -> Iterator[None]:
    try:
        yield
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


def sync_tree(folder: Path) -> None:
    """All that it holds, and the way to it. What `cp` or `tar` has just written is only in memory.

    The folders of hosts within it are left to those. This process must have none of its SQLite files open, since
    closing any descriptor of a file drops the process's locks on it.
    """

    def sync_if_ours(path: Path) -> None:
        with suppress(FileNotFoundError, PermissionError):
            if is_file(path) or is_dir(path):
                sync(path)

    tops = [top for top in folder.iterdir() if not top.name.startswith("host-")]
    # A top may be a link to another disk, with that disk's `lost+found` in it.
    within = [path for top in tops for path in matching(top, "**/*", skip_forbidden=True)]
    real = folder.resolve()
    parents = [parent for parent in real.parents if parent.stat().st_dev == real.stat().st_dev]
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(sync_if_ours, (*within, *tops, folder, *parents)))
