"""Carries the user's modules over to a process that takes this one's place, whatever has become of their files."""

import sys
from collections.abc import Sequence
from importlib.abc import MetaPathFinder, SourceLoader
from importlib.machinery import ModuleSpec
from importlib.util import spec_from_file_location
from os import fsdecode
from types import ModuleType

from swapchain.formats.scenario_model import Scenario
from swapchain.plugins.plugin import present_code

Modules = dict[str, tuple[bytes, bytes]]  # by name, its file's path and its source


def keep_modules(scenario: Scenario) -> Modules:
    """Those behind its own order, policy and routing rule, as they are now."""
    code = present_code(scenario)
    files = code.modules if code else {}
    return {name: (bytes(file), file.read_bytes()) for name, file in files.items() if file.suffix == ".py"}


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
        return spec_from_file_location(fullname, fsdecode(file), loader=_Loader(fsdecode(file), source))


class _Loader(SourceLoader):
    def __init__(self, file: str, source: bytes) -> None:
        self._file = file
        self._source = source

    def get_filename(self, fullname: str) -> str:
        return self._file

    def get_data(self, path: str) -> bytes:
        if path == self._file:
            return self._source
        with open(path, "rb") as file:  # for `pkgutil.get_data`
            return file.read()
