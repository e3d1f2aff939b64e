"""A sweep's finished runs, a line each, so that it can be stopped at any moment and go on later."""

from contextlib import suppress
from pathlib import Path
from typing import Any, Final, TypeVar

import msgspec
from msgspec import Struct

from swapchain.errors import BadInput
from swapchain.files.presence import exists, is_dir, is_file
from swapchain.formats.scenario_model import Commit
from swapchain.sweep.grid import Point, run_key
from swapchain.sweep.versions import THIS_VERSION, UNDESCRIBED, Version

FORMAT: Final = 4
_CONFIRMED_FROM: Final = 4  # the format that came with the default of protocol.commit
EARLIER: Final = "earlier_version"  # a column that marks the runs that another version made
READ_FILES: Final = "read_files"  # marks a run whose own code did so in a call, and which is never reused
_RUNS: Final = "runs.jsonl"
_VERSIONS: Final = "versions.jsonl"  # each version that has opened the folder

_T = TypeVar("_T")


class LoggedRun(Struct):
    format: int
    key: str
    figures: dict[str, Any]


class ResultLog:
    """With no folder, it lasts only as long as the object."""

    def __init__(self, folder: Path | None) -> None:
        self.done: dict[str, dict[str, Any]] = {}
        self._folder = folder
        self.earlier: list[Version] = []  # that may have made some of the runs, newest first
        if folder:
            self._open(folder)

    def _open(self, folder: Path) -> None:
        file = folder / _RUNS
        if exists(folder) and not is_file(file) and (not is_dir(folder) or any(folder.iterdir())):
            raise BadInput(f"{folder}: is neither empty nor an earlier sweep's folder; choose another --out")
        folder.mkdir(parents=True, exist_ok=True)
        for line in _read(file, LoggedRun):
            if line.format > FORMAT:
                raise BadInput(f"{file}: has format {line.format}, newer than this swapchain's; upgrade")
            if READ_FILES not in line.figures:
                self.done[line.key] = line.figures
        versions = _read(folder / _VERSIONS, Version)
        if THIS_VERSION not in versions:
            _append(folder / _VERSIONS, msgspec.json.encode(THIS_VERSION))
        if self.done:
            self.earlier = [each for each in reversed([*UNDESCRIBED, *versions]) if each != THIS_VERSION]

    def holds(self, point: Point) -> bool:
        """If so, its figures are in `done`, under its key."""
        if point.key not in self.done:
            keys = (run_key(digest, point.seed) for digest in point.earlier_digests)
            if figures := next((self.done[key] for key in keys if key in self.done), None):
                self.done[point.key] = figures | {EARLIER: True}
        return point.key in self.done

    def add(self, key: str, figures: dict[str, Any]) -> None:
        self.done[key] = figures
        if self._folder:
            _append(self._folder / _RUNS, msgspec.json.encode(LoggedRun(FORMAT, key, figures)))


def default_commit(folder: Path | None) -> Commit | None:
    """The default of `protocol.commit` when the sweep began, if it was another. Its further runs keep to that."""
    if folder is None or not is_dir(folder) or not is_file(folder / _RUNS):
        return None
    with (folder / _RUNS).open("rb") as lines:
        for text in lines:
            with suppress(msgspec.DecodeError):
                return "auto" if msgspec.json.decode(text, type=LoggedRun).format < _CONFIRMED_FROM else None
    return None


def _read(file: Path, kind: type[_T]) -> list[_T]:
    """The file is made if it is missing. A line that a kill cut short is left out, and ended."""
    file.touch()
    written, lines = file.read_bytes(), []
    for text in written.splitlines():
        with suppress(msgspec.DecodeError):
            lines.append(msgspec.json.decode(text, type=kind))
    if written and not written.endswith(b"\n"):
        _append(file, b"")
    return lines


def _append(file: Path, line: bytes) -> None:
    with file.open("ab") as opened:
        opened.write(line + b"\n")
