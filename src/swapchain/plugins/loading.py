"""Loads what `copies` has made. The copy's modules are its own: it neither sees nor changes those of this process."""

import builtins
import pickle
import sys
from collections import ChainMap
from collections.abc import Sequence
from contextlib import suppress
from importlib import import_module
from importlib.util import resolve_name
from io import BytesIO
from types import CellType, CodeType, FunctionType, ModuleType, resolve_bases
from typing import Any, Final

from swapchain.plugins.file_guard import refuse
from swapchain.plugins.libraries import is_own
from swapchain.plugins.stand_ins import Environment, stand_in

LOADER: Final = object()  # in a copy, it stands for the `Loader` that is loading it


class Loader(pickle.Unpickler):
    def __init__(self, copy: bytes, code_files: Sequence[str], imports: Sequence[str]) -> None:
        self._file, self._length = BytesIO(copy), len(copy)
        super().__init__(self._file)
        self.imported: set[str] = set()  # libraries
        self.within: list[str] = []  # the variables that lead to what is being loaded
        self._code_files = code_files
        self._environment = Environment()
        self._libraries: dict[str, ModuleType] = {}
        self._modules: dict[str, ModuleType] = {}  # that the code may import
        self._replacements = self._environment.replacements() | {
            "import_module": self._import_module,
            "modules": ChainMap(self._modules, sys.modules),
        }
        self._builtins = vars(builtins) | {"__import__": self._import}
        for name in imports:
            with suppress(ImportError):  # the code may only have an attribute of that name
                import_module(name)

    def function(self) -> Any:
        function = self.load()
        while self._file.tell() < self._length:
            self.load()
        return function

    def persistent_load(self, pid: Any) -> Any:
        return self if pid is ... else pid

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        if is_own(module):
            raise pickle.UnpicklingError(f"{module}.{name} is pickled only by its name")
        self.imported.add(module)
        return found

    def library(self, name: str) -> ModuleType:
        if name not in self._libraries:
            self._libraries[name] = stand_in(import_module(name), self._replacements)
        return self._libraries[name]

    def set_environment(self, variables: dict[str, str | None]) -> None:
        self._environment.sealed.update(variables)

    def module(self, name: str, package: str | None) -> ModuleType:
        module = ModuleType(name)
        vars(module).update(__package__=package, __builtins__=self._builtins)
        return module

    def offer(self, module: ModuleType) -> None:
        self._modules[module.__name__] = module

    def enter(self, variable: str) -> None:
        self.within.append(variable)

    def leave(self) -> None:
        self.within.pop()

    def code(self, code: CodeType, file: int) -> CodeType:
        return code.replace(co_filename=self._code_files[file])

    def _import(
        self, name: str, globals: Any = None, locals: Any = None, fromlist: Sequence[str] = (), level: int = 0
    ) -> ModuleType:
        package = globals["__package__"] if level else None
        module = self._import_module("." * level + name, package)
        if fromlist and module.__name__ in self._libraries:
            builtins.__import__(name, None, None, fromlist)  # which may name submodules
        return module if fromlist else self._import_module(name.partition(".")[0])

    def _import_module(self, name: str, package: str | None = None) -> ModuleType:
        if (name := resolve_name(name, package)) in self._modules:
            return self._modules[name]
        if name not in self._libraries and import_module(name) and is_own(name):
            refuse(f"imported {name} by a computed name", "import it")
        return self.library(name)


def new_cell() -> CellType:
    return CellType()


def new_function(code: CodeType, module: ModuleType, name: str, cells: list[CellType]) -> FunctionType:
    return FunctionType(code, vars(module), name, None, tuple(cells))


def fill(function: FunctionType, state: tuple[dict[str, Any], dict[int, Any], object]) -> None:
    """Loading the last part has set the variables that the function uses."""
    attributes, cells, _ = state
    for name, value in attributes.items():
        setattr(function, name, value)
    for place, value in cells.items():
        (function.__closure__ or ())[place].cell_contents = value


def new_class(
    library: Any, metaclass: type, name: str, bases: tuple[type, ...], variables: dict[str, Any], *_: object
) -> Any:
    """By the `library`'s base of the user's metaclass, which would do again what it did at the import."""
    if (resolved := resolve_bases(bases)) is not bases:  # such as `Generic[T]`
        variables["__orig_bases__"] = bases
    return library.__new__(metaclass, name, resolved, variables)


def order_subclasses(classes: list[type]) -> None:
    for each in classes:
        type.__setattr__(each, "__bases__", each.__bases__)  # which makes it the last subclass of each


def order_variables(module: ModuleType, names: list[str]) -> None:
    variables = vars(module)
    for name in filter(variables.__contains__, names):
        variables[name] = variables.pop(name)


def same(value: object) -> object:
    return value


def between(_: None, value: object, __: None) -> object:
    return value


def real_library(name: str) -> ModuleType:
    return import_module(name)
