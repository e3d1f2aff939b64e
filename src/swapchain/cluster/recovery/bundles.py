"""Compresses parts of files into *bundles*, which are what hosts store and copy, and expands them again.

A bundle has one checkpoint's new parts of one kind of file. Most become needless together, and it is deleted whole
once the rest have been `carried_over`.
"""

import os
import re
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from itertools import chain
from pathlib import Path
from typing import BinaryIO, Final, NamedTuple

from swapchain.cluster.recovery.messages import Block, Files
from swapchain.errors import RunFailed
from swapchain.formats.records import PAGE, SIZE
from swapchain.formats.trace_sums import page_totals, sound_pages

_BLOCK: Final = 1 << 19  # bytes
_THREADS: Final = 4


class Part(NamedTuple):
    """Of the file of that name, unless its `content` is given."""

    name: str
    start: int
    end: int
    content: bytes | None = None


def bundle(folder: Path, parts: list[Part], copies: Path, prefix: str) -> Files:
    """The bundles are made in `copies`, with names that start with the prefix."""
    pieces = [(part, start) for part in parts for start in range(part.start, part.end, _BLOCK)]
    files: Files = {part.name: [] for part in parts}
    bundles: dict[str, BinaryIO] = {}
    copies.mkdir(exist_ok=True)
    with ExitStack() as stack, ThreadPoolExecutor(_THREADS) as pool:
        for (part, start), data in zip(pieces, pool.map(partial(_compress, folder), pieces), strict=True):
            name = _bundle_for(part.name, prefix)
            out = bundles[name] = bundles.get(name) or stack.enter_context((copies / name).open("wb"))
            files[part.name].append(Block(name, out.tell(), len(data), start, min(start + _BLOCK, part.end)))
            out.write(data)
    return files


def carried_over(files: Files, copies: Path, prefix: str) -> Files:
    """Moves the blocks out of bundles that are mostly needless, into new ones whose names start with the prefix.

    Otherwise the last few records of one quiet node would keep a checkpoint's traces of all nodes for ever.
    """
    needed = Counter[str]()
    for block in chain.from_iterable(files.values()):
        needed[block.bundle] += block.size
    sparse = {name for name, size in needed.items() if 2 * size < (copies / name).stat().st_size}
    bundles: dict[str, BinaryIO] = {}

    def move(file: str, block: Block) -> Block:
        name = _bundle_for(file, prefix)
        out = bundles[name] = bundles.get(name) or stack.enter_context((copies / name).open("wb"))
        offset = out.tell()
        out.write(read(copies / block.bundle, block.offset, block.size))
        return Block(name, offset, block.size, block.start, block.end)

    with ExitStack() as stack:
        return {
            file: [move(file, block) if block.bundle in sparse else block for block in blocks]
            for file, blocks in files.items()
        }


def _bundle_for(file: str, prefix: str) -> str:
    return prefix + re.sub("[^a-z]+", "-", f"-{file}")


def expand(folder: Path, files: Files, data: Iterator[bytes]) -> None:
    """`data` has what the bundles hold of each block, in turn."""
    from zstandard import ZstdDecompressor, ZstdError

    decompress = ZstdDecompressor().decompress
    for name, blocks in files.items():
        (path := folder / name).parent.mkdir(parents=True, exist_ok=True)
        with path.open("wb") as file:
            for block in blocks:
                file.seek(block.start)
                try:
                    file.write(_transposed(name, decompress(next(data)), (SIZE, -1)))
                except ZstdError:
                    raise RunFailed(
                        f"the checkpoint's copy of {name}, in copies/{block.bundle}, is damaged"
                    ) from None


def is_sound(copies: Path, files: Files) -> bool:
    """Whether every block has its checksum."""
    from zstandard import ZstdDecompressor, ZstdError

    decompress = ZstdDecompressor().decompress
    try:
        for block in chain.from_iterable(files.values()):
            decompress(read(copies / block.bundle, block.offset, block.size))
    except (ZstdError, OSError, MemoryError):  # a damaged head may ask for any amount
        return False
    return True


def _compress(folder: Path, piece: tuple[Part, int]) -> bytes:
    from zstandard import ZstdCompressor

    part, start = piece
    size = min(_BLOCK, part.end - start)
    if part.content is None and part.name.endswith(".trace"):
        data = _read_trace(folder / part.name, start, size)
    elif part.content is None:
        data = read(folder / part.name, start, size)
    else:
        data = part.content[start - part.start : start - part.start + size]
    return ZstdCompressor(1, write_checksum=True).compress(_transposed(part.name, data, (-1, SIZE)))


def _read_trace(path: Path, start: int, size: int) -> bytes:
    """A copy has no sums, so what is damaged or missing becomes a hole."""
    skipped = start % PAGE
    pages = sound_pages(path, start - skipped, skipped + size + PAGE - 1, page_totals)
    return pages[skipped : skipped + size].ljust(size, b"\0")


def _transposed(name: str, data: bytes, shape: tuple[int, int]) -> bytes:
    """Byte by byte down the columns, a trace compresses better and sooner."""
    import numpy as np

    return np.frombuffer(data, np.uint8).reshape(shape).T.tobytes() if name.endswith(".trace") else data


def read(path: Path, start: int, size: int) -> bytes:
    with path.open("rb", buffering=0) as file:
        if len(data := os.pread(file.fileno(), size, start)) < size:
            raise FileNotFoundError(f"{path} has lost its end")
    return data
