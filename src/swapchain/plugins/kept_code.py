"""Carries the user's modules over to a process that takes this one's place, whatever has become of their files.

There they are imported again, with the files that Python read for them. If that may not give the same functions, since
a value or another file has changed, copies of the functions take their place.
"""

import builtins
import io
import os
import pickle
import sys
from collections.abc import Sequence
from contextlib import suppress
from importlib.abc import MetaPathFinder, SourceLoader
from importlib.machinery import ModuleSpec
from importlib.util import spec_from_file_location
from os import fsdecode
from pathlib import Path
from tempfile import TemporaryFile
from types import ModuleType
from typing import Any, Final

from msgspec import json

from swapchain.errors import BadInput
from swapchain.formats.scenario_model import Scenario
from swapchain.plugins import evidence
from swapchain.plugins.copies import copy_for_successor
from swapchain.plugins.plugin import Plugin, files_read_at_import, own_functions, present_code

Modules = dict[str, tuple[bytes, bytes]]  # by name, its file's path and contents; see also `_name_of`
_FUNCTIONS: Final = (
    ""  # under this name, the evidence of what the functions were, and their copy if they have one
)


def keep_modules(scenario: Scenario) -> Modules:
    """Those behind its own order, policy and routing rule, as they are now."""
    if (code := present_code(scenario)) is None:
        return {}
    kept = {name: file for name, file in code.modules.items() if file.suffix == ".py"}
    kept |= {_name_of(file): file for file in files_read_at_import(scenario) if file.is_file()}
    try:
        copy = copy_for_successor(own_functions(scenario), sys.modules.keys() & code.modules)
    except Exception:
        copy = b""
    found = evidence.without_variables(evidence.gather(set(kept.values())))  # the successor inherits those
    record = json.encode(found if copy else evidence.repeatable(found))
    return {name: (bytes(file), file.read_bytes()) for name, file in kept.items()} | {
        _FUNCTIONS: (record, copy)
    }


def _name_of(file: str | bytes | Path) -> str:
    """Of a file that is read, and not imported."""
    return ascii(os.path.abspath(fsdecode(file)))


def use_modules(modules: Modules, scenario: Scenario) -> None:
    """From now on they are imported from here. Raises `BadInput` if the functions cannot be had as they were."""
    sys.meta_path.insert(0, _Finder(modules))
    if _FUNCTIONS not in modules:
        return
    Plugin.have_passed_trial = True
    record, copy = modules[_FUNCTIONS]
    will_do = False  # whether the new import will, if the copy fails
    try:
        own_functions(scenario)
        if not (change := evidence.first_change([json.decode(record)])):
            return
        # With the same files and variables, it is the clock that gives an output another name.
        graver = evidence.first_change([evidence.without_labels(json.decode(record))])
        problem, will_do = f"it began with {graver or change}", not graver
    except BadInput as error:
        problem = str(error)
    with suppress(Exception):
        functions, copied = pickle.loads(copy)
        sys.modules.update(copied)
        for module, name, function in functions:
            setattr(sys.modules.setdefault(module, ModuleType(module)), name, function)
        return
    if not will_do:
        raise BadInput(
            f"the scenario's own code could not be copied, and cannot be loaded as it was: {problem}"
        )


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
            if set(mode) & set("wax+") or (content := self._kept(file)) is None:
                return plain_open(file, mode, *arguments, **options)
            with TemporaryFile() as copy:
                copy.write(content)
                copy.seek(0)
                return plain_open(
                    file, mode, *arguments, **options | {"opener": lambda *_: os.dup(copy.fileno())}
                )

        def stat_kept(path: Any, **options: Any) -> os.stat_result:
            if (content := self._kept(path)) is None:
                return plain_stat(path, **options)
            with TemporaryFile() as hollow:
                hollow.truncate(len(content))
                return os.fstat(hollow.fileno())

        builtins.open, io.open, os.stat = open_kept, open_kept, stat_kept
        try:
            super().exec_module(module)
        finally:
            builtins.open, io.open, os.stat = plain_open, plain_open, plain_stat

    def _kept(self, file: object) -> bytes | None:
        kept = self._modules.get(_name_of(file)) if isinstance(file, str | bytes | Path) else None
        return kept[1] if kept else None

    def get_filename(self, fullname: str) -> str:
        return self._file

    def get_data(self, path: str) -> bytes:
        if path == self._file:
            return self._source
        with open(path, "rb") as file:  # for `pkgutil.get_data`
            return file.read()
