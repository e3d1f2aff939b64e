"""A sweep's finished runs, a line each, so that it can be stopped at any moment and go on later."""

from contextlib import suppress
from pathlib import Path
from typing import Any, Final

import msgspec
from msgspec import Struct

from swapchain.errors import BadInput
from swapchain.sweep.grid import Point

FORMAT: Final = 3
EARLIER: Final = "earlier_version"  # a column that marks the runs taken from a log of an earlier format


class Line(Struct):
    format: int
    key: str
    figures: dict[str, Any]


class Logbook:
    """With no folder, it lasts only as long as the object."""

    def __init__(self, folder: Path | None) -> None:
        self.done: dict[str, dict[str, Any]] = {}
        self._earlier: dict[str, dict[str, Any]] = {}
        self._file = folder and folder / "runs.jsonl"
        if self._file:
            self._open(self._file)

    def _open(self, file: Path) -> None:
        folder = file.parent
        if folder.exists() and not file.is_file() and (not folder.is_dir() or any(folder.iterdir())):
            raise BadInput(f"{folder}: is neither empty nor an earlier sweep's folder; choose another --out")
        folder.mkdir(parents=True, exist_ok=True)
        file.touch()
        written = file.read_bytes()
        for text in written.splitlines():
            with suppress(msgspec.DecodeError):  # a line that a kill cut short; its run is done again
                line = msgspec.json.decode(text, type=Line)
                if line.format > FORMAT:
                    raise BadInput(f"{file}: has format {line.format}, newer than this swapchain's; upgrade")
                (self.done if line.format == FORMAT else self._earlier)[line.key] = line.figures
        if written and not written.endswith(b"\n"):
            self._append(b"")

    def holds(self, point: Point) -> bool:
        """If so, its figures are in `done`, under its key."""
        for key in point.earlier_keys:
            if key in self._earlier:
                self.done.setdefault(point.key, self._earlier[key] | {EARLIER: True})
        return point.key in self.done

    def add(self, key: str, figures: dict[str, Any]) -> None:
        self.done[key] = figures
        self._append(msgspec.json.encode(Line(FORMAT, key, figures)))

    def _append(self, line: bytes) -> None:
        if self._file:
            with self._file.open("ab") as file:
                file.write(line + b"\n")
