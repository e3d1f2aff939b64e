"""Carries the user's modules over to a process that takes this one's place, whatever has become of their files.

The files that they read while they are imported go with them.
"""

import builtins
import io
import os
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from importlib.abc import MetaPathFinder, SourceLoader
from importlib.machinery import ModuleSpec
from importlib.util import spec_from_file_location
from os import fsdecode
from pathlib import Path
from tempfile import TemporaryFile
from types import ModuleType
from typing import Any

from swapchain.formats.scenario_model import Scenario
from swapchain.plugins.plugin import files_read_at_import, present_code

Modules = dict[str, tuple[bytes, bytes]]  # by name, its file's path and contents; see also `_name_of`


def keep_modules(scenario: Scenario) -> Modules:
    """Those behind its own order, policy and routing rule, as they are now."""
    code = present_code(scenario)
    files = code.modules if code else {}
    kept = {name: file for name, file in files.items() if file.suffix == ".py"}
    kept |= {_name_of(file): file for file in files_read_at_import(scenario) if file.is_file()}
    return {name: (bytes(file), file.read_bytes()) for name, file in kept.items()}


def _name_of(file: str | bytes | Path) -> str:
    """Of a file that is read, and not imported."""
    return ascii(os.path.abspath(fsdecode(file)))


def use_modules(modules: Modules) -> None:
    """From now on they are imported from here."""
    sys.meta_path.insert(0, _Finder(modules))


class _Finder(MetaPathFinder):
    def __init__(self, modules: Modules) -> None:
        self._modules = modules

    def find_spec(
        self, fullname: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        if fullname not in self._modules:
            return None
        file, source = self._modules[fullname]
        return spec_from_file_location(
            fullname, fsdecode(file), loader=_Loader(fsdecode(file), source, self._modules)
        )


class _Loader(SourceLoader):
    def __init__(self, file: str, source: bytes, modules: Modules) -> None:
        self._modules = modules
        self._file = file
        self._source = source

    def exec_module(self, module: ModuleType) -> None:
        """Meanwhile `open` and `os.stat` give each kept file as it was."""
        plain_open: Any = io.open
        plain_stat = os.stat

        def open_kept(file: Any, mode: str = "r", *arguments: Any, **options: Any) -> Any:
            with self._copy_of(None if set(mode) & set("wax+") else file) as copy:
                opener = {} if copy is None else {"opener": lambda *_: os.dup(copy)}
                return plain_open(file, mode, *arguments, **options | opener)

        def stat_kept(path: Any, **options: Any) -> os.stat_result:
            with self._copy_of(path) as copy:
                return plain_stat(path, **options) if copy is None else os.fstat(copy)

        builtins.open, io.open, os.stat = open_kept, open_kept, stat_kept
        try:
            super().exec_module(module)
        finally:
            builtins.open, io.open, os.stat = plain_open, plain_open, plain_stat

    @contextmanager
    def _copy_of(self, file: object) -> Iterator[int | None]:
        """A descriptor, if it is kept."""
        if not isinstance(file, str | bytes | Path) or _name_of(file) not in self._modules:
            yield None
            return
        with TemporaryFile() as copy:
            copy.write(self._modules[_name_of(file)][1])
            copy.seek(0)
            yield copy.fileno()

    def get_filename(self, fullname: str) -> str:
        return self._file

    def get_data(self, path: str) -> bytes:
        if path == self._file:
            return self._source
        with open(path, "rb") as file:  # for `pkgutil.get_data`
            return file.read()
