"""The files that the user's own code opens for reading, while it is imported or called."""

import os
import sys
from functools import cache
from importlib.util import source_from_cache
from inspect import currentframe
from pathlib import Path
from traceback import walk_stack
from typing import Any

from swapchain.plugins.own_code import is_library_file


class Reads:
    """Within `with`, it notes each such file but those of Python and its libraries."""

    def __init__(self) -> None:
        self._paths: set[str] = set()
        self._listening = self._hooked = False

    def __enter__(self) -> None:
        if not self._hooked:
            self._hooked = True
            sys.addaudithook(self._hear)
        self._listening = True

    def __exit__(self, *_: object) -> None:
        self._listening = False

    def files(self) -> set[Path]:
        """A compiled module counts as its source."""
        paths = {Path(source_from_cache(each) if _is_cached(each) else each) for each in list(self._paths)}
        return {path for path in paths if not is_library_file(path) and path.is_file()}

    def _hear(self, event: str, arguments: tuple[Any, ...]) -> None:
        if self._listening and event == "open":
            path, _, flags = arguments
            if not isinstance(path, int) and flags & os.O_ACCMODE == os.O_RDONLY and not _library_starts():
                path = os.path.abspath(os.fsdecode(path))
                if not path.startswith(("/proc/", "/sys/")):
                    self._paths.add(path)


def _library_starts() -> bool:
    """Whether a library is being imported. What it then reads, such as its settings, is not the user's doing."""
    for frame, _ in walk_stack(currentframe()):
        if frame.f_code.co_name == "<module>" and frame.f_globals.get("__name__") != "__main__":
            return is_library_file(Path(frame.f_code.co_filename))
        if frame.f_globals.get("__name__") == "swapchain.plugins.plugin":
            break
    return False


def _is_cached(path: str) -> bool:
    return path.endswith(f".{sys.implementation.cache_tag}.pyc")


@cache
def reads_of(module: str) -> tuple[Reads, Reads]:
    """In the life of this process: while the module was imported, and while its functions were called."""
    return Reads(), Reads()
