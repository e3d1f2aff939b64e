"""The tables of requests, pairs and crossings as Parquet files, in parts, under `DIR/results/`.

A part has a file `TABLE-NAME.parquet` for each. The name of a live round's is its number and its machine's rank, and
the other rows are in the parts `last`, `last1` and so on. The columns are the fields of `rows.REQUEST`, `rows.PAIR`
and `rows.CROSSING`, with `_a` and `_b` for the two ends', and null for what did not happen. To take half the room,
times are stored as differences, which `scan` undoes.
"""

import os
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from io import BytesIO
from pathlib import Path
from threading import get_ident
from typing import Final, Literal
from zlib import crc32

import numpy as np
import polars as pl

from swapchain.audit.rows import CROSSING, NO_GRADE, NONE, PAIR, REQUEST, Rows
from swapchain.formats.entries import ID_NODES
from swapchain.formats.folder import RunFolder

Table = Literal["requests", "pairs", "crossings"]
KINDS: Final[dict[Table, np.dtype[np.void]]] = {"requests": REQUEST, "pairs": PAIR, "crossings": CROSSING}

_BEFORE_SUM: Final = b"swapchain crc32 "
_SUM_SIZE: Final = 8
_PLANNED: Final = pl.col("chain") // ID_NODES
_LOADED: Final = pl.col("loaded_a").fill_null(_PLANNED)
# The columns that count from another, which may only be one of an earlier step.
_STEPS: Final[dict[Table, list[dict[str, pl.Expr]]]] = {
    "requests": [dict.fromkeys(("submitted", "accepted", "ended"), pl.col("id") // ID_NODES)],
    "pairs": [
        {"loaded_a": _PLANNED, "request": pl.col("chain")},
        dict.fromkeys(("loaded_b", "opened_a", "opened_b", "expiry", "delivered", "voided"), _LOADED),
    ],
    "crossings": [],
}
_MAY_LACK: Final = (
    "submitted",
    "accepted",
    "ended",
    "loaded",
    "opened",
    "expiry",
    "delivered",
    "voided",
    "position",
)


def part_file(folder: Path, table: Table, name: str) -> Path:
    return folder / f"{table}-{name}.parquet"


def last_part(number: int) -> str:
    return f"last{number or ''}"


def round_files(folder: RunFolder, table: Table, rounds: int) -> list[Path]:
    """Those of the first so many rounds, in order. A later one's are left from an attempt that was cut short."""

    def parts(kind: str) -> dict[str, Path]:
        found = (folder.glob(f"{home}results/{kind}-*-*.parquet") for home in ("kept/*/", ""))
        return {file.name.removeprefix(kind): file for of_home in found for file in of_home}

    void = parts("void")
    files = {name: file for name, file in parts(table).items() if name not in void}
    numbered = sorted((int(name.split("-")[1]), name) for name in files)
    return [files[name] for number, name in numbered if number < rounds]


def void_part(folder: Path, name: str) -> None:
    """Wherever that part lies, it no longer counts."""
    folder.mkdir(exist_ok=True)
    pl.DataFrame().write_parquet(folder / f"void-{name}.parquet")


def write_part(folder: Path, name: str, *tables: list[bytes]) -> list[Path]:
    """The tables are in the order of `KINDS`."""
    folder.mkdir(exist_ok=True)
    return list(map(partial(_write_table, folder, name), KINDS, tables))


def _write_table(folder: Path, name: str, table: Table, parts: list[bytes]) -> Path:
    columns = _stored(np.frombuffer(b"".join(parts), KINDS[table]))
    frame = pl.LazyFrame(columns).with_columns(
        pl.when(pl.col(key) != NONE).then(key) for key in columns if key.startswith(_MAY_LACK)
    )
    for step in reversed(_STEPS[table]):
        frame = frame.with_columns(pl.col(key) - base for key, base in step.items())
    frame.collect().write_parquet(
        buffer := BytesIO(), compression_level=1, row_group_size=1 << 16,
        metadata={"checksum": (_BEFORE_SUM + b"0" * _SUM_SIZE).decode()},
    )  # fmt: skip
    place, digits = _checksum(buffer.getvalue())
    buffer.getbuffer()[place] = digits
    draft = (
        folder / f".{table}.{os.getpid()}.{get_ident()}"
    )  # another process may be reading or writing the same part
    try:
        draft.write_bytes(buffer.getbuffer())  # so that a full disk is an OSError like any other
        draft.replace(part_file(folder, table, name))
    finally:
        draft.unlink(missing_ok=True)
    return part_file(folder, table, name)


def is_sound(file: Path) -> bool:
    """The files of releases before 0.5.0 have no checksum, and need only open."""
    if _BEFORE_SUM in (contents := file.read_bytes()):
        place, digits = _checksum(contents)
        return contents[place] == digits
    with suppress(pl.exceptions.PolarsError):
        return bool(pl.read_parquet_schema(contents))
    return False


def _checksum(contents: bytes) -> tuple[slice, bytes]:
    """Where it stands in the file's metadata, and what it is for all the other bytes."""
    start, view = contents.rindex(_BEFORE_SUM) + len(_BEFORE_SUM), memoryview(contents)
    return slice(start, start + _SUM_SIZE), b"%08x" % crc32(view[start + _SUM_SIZE :], crc32(view[:start]))


def scan(files: Sequence[Path], table: Table) -> pl.LazyFrame:
    """The rounds of earlier releases have no `voided`, `route` or `has_wait`, and no NO_GRADE."""
    schema = pl.DataFrame(_stored(np.zeros(0, KINDS[table]))).schema
    frame = pl.scan_parquet(
        list(files), glob=False, hive_partitioning=False, schema=schema, missing_columns="insert"
    )
    for step in _STEPS[table]:
        frame = frame.with_columns(pl.col(key) + base for key, base in step.items())
    if table == "pairs":
        graded = pl.any_horizontal(pl.col("loaded_a", "loaded_b", "position").is_not_null())
        return frame.with_columns(pl.when(graded).then("grade").otherwise(pl.lit(NO_GRADE, pl.UInt8)))
    if table != "requests":
        return frame
    wait = pl.when(pl.col("has_wait").fill_null(True)).then(pl.col("ended") - pl.col("submitted"))
    return frame.with_columns(wait=wait).drop("has_wait")


def read_rows(file: Path, table: Table) -> Rows:
    frame = scan([file], table).with_columns(pl.col(pl.Int64).fill_null(NONE)).collect()
    rows = np.zeros(frame.height, KINDS[table])
    for key, values in _columns(rows).items():
        values[:] = frame[key].to_numpy()
    return rows


def _stored(rows: Rows) -> dict[str, Rows]:
    columns = {key: np.ascontiguousarray(values) for key, values in _columns(rows).items()}
    if "wait" in columns:
        columns["has_wait"] = columns.pop("wait") != NONE
    return columns


def _columns(rows: Rows) -> dict[str, Rows]:
    columns: dict[str, Rows] = {}
    for name in rows.dtype.names or ():
        values = rows[name]
        columns |= (
            {f"{name}_a": values[:, 0], f"{name}_b": values[:, 1]} if values.ndim > 1 else {name: values}
        )
    return columns
