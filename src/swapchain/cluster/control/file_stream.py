"""Copies files from one folder to another, as *blocks* that a connection or an archive can carry."""

import os
from collections.abc import Iterable, Iterator
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from typing import Final

from swapchain.cluster.net.rpc import RpcConnection
from swapchain.errors import BadInput

_SIZE: Final = 1 << 20  # bytes

Block = tuple[str, int, bytes]  # a file's name, an offset, and what is there


def read_blocks(folder: Path, files: Iterable[Path]) -> Iterator[Block]:
    """Without the start of a trace that has been dropped, which may stand for terabytes."""
    for path in files:
        with path.open("rb", buffering=0) as file:
            found = os.fstat(file.fileno())
            start = file.seek(0, os.SEEK_DATA) if found.st_blocks and path.suffix == ".trace" else 0
            for offset in range(start, found.st_size or 1, _SIZE):
                yield str(path.relative_to(folder)), offset, file.read(_SIZE)


def write_blocks(folder: Path, blocks: Iterable[Block]) -> None:
    for name, of_file in groupby(blocks, itemgetter(0)):
        if name.startswith("/") or ".." in Path(name).parts:
            raise BadInput(f"{name}: is no file of a run folder")
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        with (folder / name).open("wb") as file:
            for _, offset, data in of_file:
                file.seek(offset)
                file.write(data)


def send_files(connection: RpcConnection, folder: Path, files: Iterable[Path]) -> None:
    for block in read_blocks(folder, files):
        connection.send(block)
    connection.send(None)


def fetch_files(connection: RpcConnection, request: object, folder: Path) -> None:
    connection.send(request)
    write_blocks(folder, iter(lambda: connection.receive(Block | None), None))
