"""Imports the package from the copy that `running_copy` has made. Its modules keep the paths of the installed files.

A child runs this file's text before it has the package, so it imports only a little of the standard library.
"""

import marshal
import mmap
import os
import sys
from importlib.machinery import EXTENSION_SUFFIXES, ExtensionFileLoader, ModuleSpec, SourceFileLoader
from importlib.util import module_from_spec, spec_from_file_location
from itertools import count
from types import ModuleType
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

Entry = tuple[int, int, float, str]  # a file's offset, size and time, and the path of its own if it has one
Index = dict[str, Entry]  # by the installed file's path


class Copy:
    """The file at `path` has the contents, and then their index. In `sys.path_hooks`, it stands for its folders."""

    def __init__(self, path: str, start: int, length: int) -> None:
        with open(path, "rb") as file:
            self._store = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
        self.index: Index = marshal.loads(self._store[start : start + length])
        self.loads = count()  # of compiled modules
        self._folders = {name.rpartition("/")[0] for name in self.index}

    def use(self) -> None:
        sys.path_hooks.insert(0, self)
        for folder in self._folders:
            sys.path_importer_cache.pop(folder, None)

    def load_package(self, folder: str) -> None:
        """In a child, in place of the module that is being imported under the package's name."""
        self.use()
        spec = self.spec("swapchain", folder)
        assert spec and spec.loader
        sys.modules[spec.name] = package = module_from_spec(spec)
        spec.loader.exec_module(package)

    def __call__(self, folder: str) -> "_Finder":
        if folder not in self._folders:
            raise ImportError(folder)
        return _Finder(self, folder)

    def spec(self, name: str, stem: str) -> ModuleSpec | None:
        """`stem` is the module's path without a suffix."""
        for base, within in (f"{stem}/__init__", [stem]), (stem, None):
            for path in (base + suffix for suffix in (*EXTENSION_SUFFIXES, ".py")):
                if path in self.index:
                    loader = (_Source if path.endswith(".py") else _Compiled)(name, path, self)
                    return spec_from_file_location(
                        name, path, loader=loader, submodule_search_locations=within
                    )
        return None

    def read(self, path: str) -> bytes:
        if path not in self.index:
            raise FileNotFoundError(path)
        start, size, _, _ = self.index[path]
        return self._store[start : start + size]

    def is_still_installed(self, path: str) -> bool:
        try:
            found = os.stat(path)
        except OSError:
            return False
        return (found.st_size, found.st_mtime) == self.index[path][1:3]


def in_use() -> Copy | None:
    """A child has this class twice, so it goes by the name."""
    return next((hook for hook in sys.path_hooks if type(hook).__name__ == Copy.__name__), None)  # type: ignore[return-value]


class _Finder:
    def __init__(self, copy: Copy, folder: str) -> None:
        self._copy, self._folder = copy, folder

    def find_spec(self, name: str, target: ModuleType | None = None) -> ModuleSpec | None:
        return self._copy.spec(name, f"{self._folder}/{name.rpartition('.')[2]}")


class _Source(SourceFileLoader):
    """While its source is still the installed one, it shares Python's cache of bytecode with all other processes."""

    def __init__(self, name: str, path: str, copy: Copy) -> None:
        super().__init__(name, path)
        self._copy = copy

    def path_stats(self, path: str) -> dict[str, float]:
        return dict(zip(("size", "mtime"), self._copy.index[path][1:3], strict=True))

    def get_data(self, path: str) -> bytes:
        if path.endswith(".pyc") and self._copy.is_still_installed(self.path):
            return super().get_data(path)
        return self._copy.read(path)

    def set_data(self, path: str, data: "ReadableBuffer", *, _mode: int = 0o666) -> None:
        if self._copy.is_still_installed(self.path):
            super().set_data(path, data, _mode=_mode)


class _Compiled(ExtensionFileLoader):
    def __init__(self, name: str, path: str, copy: Copy) -> None:
        super().__init__(name, path)
        self._copy = copy

    def create_module(self, spec: ModuleSpec) -> ModuleType:
        from swapchain.files.descriptors import memory_file

        if shared := self._copy.index[self.path][3]:
            return self._load(shared)
        with open(memory_file(), "wb") as file:
            file.write(self._copy.read(self.path))
            file.flush()
            # The C library would take a path that it has seen before for the module that it has from there.
            return self._load(f"/proc/self/fd/{'/' * next(self._copy.loads)}{file.fileno()}")

    def _load(self, path: str) -> ModuleType:
        module = super().create_module(ModuleSpec(self.name, self, origin=path))
        module.__file__ = self.path
        return module
