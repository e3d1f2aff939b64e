"""A backup's file: a line that names the format, the folder's blocks as compressed MessagePack, and their SHA-256."""

import os
from collections.abc import Iterator
from hashlib import sha256
from pathlib import Path
from time import time_ns
from typing import BinaryIO, Final

from msgspec import json, msgpack
from msgspec.structs import replace
from zstandard import ZstdCompressor, ZstdDecompressor

from swapchain.cluster.admission import MAP
from swapchain.cluster.backup.new_folder import new_folder
from swapchain.cluster.backup.unagreed import unagreed_verdicts
from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.cluster.control.file_stream import Block, read_blocks, write_blocks
from swapchain.cluster.map import Map
from swapchain.cluster.net.rpc import LENGTH
from swapchain.errors import BadInput
from swapchain.files.durable import read_json, sync, write_durably
from swapchain.files.presence import is_file, matching
from swapchain.formats.folder import RunFolder
from swapchain.formats.lineage import Restore
from swapchain.storage.stamps import note_lineage

_KIND: Final = b"swapchain backup "
_HEAD: Final = _KIND + b"1\n"
_DIGEST: Final = sha256().digest_size
_AT_ONCE: Final = 1 << 20  # bytes


def pack(folder: Path, path: Path) -> None:
    """The file is durable when this returns. Only its owner may read it, since it has the clients' bits."""
    with open(path, "x+b", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(_HEAD)
        with ZstdCompressor().stream_writer(file, closefd=False) as stream:
            for block in read_blocks(folder, filter(is_file, matching(folder, "**/*"))):
                stream.write(LENGTH.pack(len(body := msgpack.encode(block))) + body)
            stream.write(LENGTH.pack(0))
        file.write(_digest(file, file.tell()))
    sync(path)


def restore(path: Path, out: Path) -> None:
    if not is_file(path):
        raise BadInput(f"{path}: is not a file")
    with path.open("rb") as file:
        _check(file, path)
        with new_folder(out) as draft:
            write_blocks(draft, _blocks(file))
            RunFolder(draft).header()  # which refuses a later release's
            _note_restore(RunFolder(draft))


def _note_restore(folder: RunFolder) -> None:
    map = read_json(folder.path / MAP, Map)
    restore = Restore(
        HighWaterMark(folder.path).time, time_ns() // 1000, unagreed=(*unagreed_verdicts(folder),)
    )
    lineage = replace(map.lineage, restores=(*map.lineage.restores, restore))
    note_lineage(folder.disks, lineage)
    # Only its owner may read the map, since it may have the key of the certificate for teams.
    write_durably(folder.path / MAP, json.encode(replace(map, lineage=lineage)), 0o600)


def _check(file: BinaryIO, path: Path) -> None:
    head, size = file.read(len(_HEAD)), file.seek(0, os.SEEK_END)
    if not head.startswith(_KIND):
        raise BadInput(f"{path}: is not a file that `swapchain backup` has made, or its start is damaged")
    if _digest(file, size - _DIGEST) != file.read():
        raise BadInput(f"{path}: is damaged or incomplete, so nothing is restored from it")
    if head != _HEAD:
        raise BadInput(f"{path}: is the backup of a later swapchain; upgrade")


def _digest(file: BinaryIO, length: int) -> bytes:
    """Of its first so many bytes, after which it is left."""
    digest = sha256()
    for start in range(file.seek(0), length, _AT_ONCE):
        digest.update(file.read(min(_AT_ONCE, length - start)))
    return digest.digest()


def _blocks(file: BinaryIO) -> Iterator[Block]:
    file.seek(len(_HEAD))
    stream = ZstdDecompressor().stream_reader(file)
    while length := LENGTH.unpack(stream.read(LENGTH.size))[0]:
        yield msgpack.decode(stream.read(length), type=Block)
