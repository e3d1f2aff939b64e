"""Which code of the user's a run depends on, so that nothing made with other code is passed off as current.

There are two digests. That of the sources covers the files of a function's module and of all the user's modules that
it may import. That of the state covers the objects as this process has them, which a notebook may have loaded before an
edit, or changed since.
"""

import dis
import gc
import hashlib
import os
import site
import sys
import sysconfig
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import cache
from importlib.machinery import ModuleSpec, PathFinder
from importlib.metadata import distribution, packages_distributions
from importlib.util import find_spec, resolve_name
from pathlib import Path
from types import BuiltinFunctionType, CodeType, FunctionType, ModuleType
from typing import Any, Final, NamedTuple

_PLAIN: Final = (type(None), bool, int, float, complex, str, bytes)
_INSTALLED: Final = tuple({*site.getsitepackages(), site.getusersitepackages()})
_STANDARD: Final = (sysconfig.get_path("stdlib"), sysconfig.get_path("platstdlib"))
_SWAPCHAIN: Final = str(Path(__file__).parent.parent)
# Libraries that take in nothing from outside the process but through Python's `open`, which `Reads` hears.
_SELF_CONTAINED: Final = frozenset({
    "abc", "bisect", "builtins", "cmath", "collections", "contextlib", "copy", "copyreg", "dataclasses", "decimal",
    "enum", "fractions", "functools", "hashlib", "heapq", "itertools", "math", "networkx", "numbers", "numpy",
    "operator", "random", "re", "statistics", "string", "struct", "swapchain", "thread", "types", "typing",
})  # fmt: skip


class OwnCode(NamedTuple):
    sources: bytes
    state: bytes
    modules: dict[str, Path]  # the files of the sources, by name
    # Whether the functions can reach no library or object that may read a file or a setting unheard.
    self_contained: bool
    native: bool  # whether they can reach a library that may open files by other means than Python's
    words: frozenset[str]  # the texts and paths that they can reach, if so
    names: frozenset[str]  # as `module.name`, what they can reach at the top of the user's modules

    def named_files(self, parameters: object) -> set[str]:
        """The files that they or these name, from the current folder, from a module's, or from one that they name."""
        given = Survey(set())
        given.add_value(parameters if self.native else None)
        given.finish()
        words = {os.path.expanduser(word) for word in self.words | given.words if "\0" not in word}
        folders = {"", *filter(os.path.isdir, words), *(str(file.parent) for file in self.files)}
        return set(
            filter(os.path.isfile, (os.path.join(folder, word) for folder in folders for word in words))
        )

    @property
    def files(self) -> frozenset[Path]:
        return frozenset(self.modules.values())

    @property
    def digest(self) -> bytes:
        return self.sources + self.state


def is_library_file(path: Path) -> bool:
    return any(map(path.is_relative_to, (*_INSTALLED, *_STANDARD, _SWAPCHAIN)))


def is_native(module: str) -> bool:
    """Whether this library may open files by other means than Python's."""
    top = module.partition(".")[0].lstrip("_")
    is_standard = not sys.stdlib_module_names.isdisjoint((top, f"_{top}", f"__{top}"))
    return top not in _SELF_CONTAINED and (not is_standard or top in ("ctypes", "dbm", "sqlite3"))


def survey(functions: Iterable[tuple[str, object]]) -> OwnCode:
    """Of loaded functions, each with the module that the scenario names for it."""
    functions = list(functions)
    found = Survey({module.partition(".")[0] for module, _ in functions})
    for _, function in functions:
        found.add_value(function)
    found.finish()
    # What else their modules hold has done its reading by now.
    reach = found.self_contained, found.native
    words, names = frozenset(found.words if found.native else ()), frozenset(found.names)
    found.homes += [module for module, _ in functions]
    while found.homes:
        found.add_module(found.homes.pop())
        found.finish()
    sources = hashlib.sha256(repr(sorted(found.sources.items())).encode())
    return OwnCode(sources.digest(), found.state.digest(), found.modules, *reach, words, names)


class Survey:
    """Walks through objects, and through the user's modules that they lead to."""

    def __init__(self, named: set[str]) -> None:
        self._named = named - {"swapchain"}  # packages that are the user's wherever they are installed
        self.sources: dict[str, bytes] = {}
        self.modules: dict[str, Path] = {}
        self.state = hashlib.sha256()
        self.self_contained = True
        self.native = False
        self.names: set[str] = set()
        self.words: set[str] = set()
        self.homes: list[str] = []  # the user's modules that the objects so far come from
        self._waiting: list[object] = []
        self._seen: dict[int, tuple[int, object]] = {}  # the object is kept, so that its id stays its own

    def add_module(self, name: str) -> None:
        """If it is the user's: its file, its objects, its packages, and whatever it imports at any time."""
        if not name or name in self.sources:
            return
        if not (spec := self._own_spec(name)):
            return self._use_library(name)
        self.sources[name] = b""
        self.add_module(name.rpartition(".")[0])
        self.add_value(sys.modules.get(name))
        if spec.has_location and spec.origin:
            file = self.modules[name] = Path(spec.origin).absolute()
            with suppress(OSError, SyntaxError, ValueError):  # it is then not imported as it stands
                text = file.read_bytes()
                self.sources[name] = hashlib.sha256(text).digest()
                self._add_imports(compile(text, file, "exec", dont_inherit=True), spec.parent or "")

    def add_value(self, value: object) -> None:
        self._waiting.append(value)

    def finish(self) -> None:
        while self._waiting:
            self.state.update(f"{self._word(self._waiting.pop())}\n".encode())

    def _word(self, value: object) -> str:
        """Its parts are taken in next."""
        if isinstance(value, str | Path):
            self.words.add(str(value))
        if type(value) in _PLAIN:
            return hex(value) if type(value) is int else ascii(value)
        if not isinstance(value, tuple | frozenset | CodeType):  # the compiler may share those, or not
            if id(value) in self._seen:
                return f"@{self._seen[id(value)][0]}"
            self._seen[id(value)] = len(self._seen), value
        parts = self._parts(value)
        self._waiting += parts
        return f"{type(value).__name__} {len(parts)}"

    def _parts(self, value: Any) -> list[Any]:
        if type(value) in (tuple, list):
            return list(value)
        if type(value) is dict:
            return list(value.items())
        if isinstance(value, set | frozenset):
            return sorted(value, key=repr)
        if isinstance(value, CodeType):
            return [value.co_code, value.co_consts, value.co_names, value.co_varnames]
        if isinstance(value, ModuleType | FunctionType | type):
            return self._parts_of_code(value)
        if isinstance(value, BuiltinFunctionType) and value.__module__:
            self._use_library(value.__module__)
        if type(value).__name__ == "_lru_list_elem":  # the cache itself refers to its key and result
            return []
        if isinstance(value, property):
            return [value.fget]
        if wrapped := _attribute(value, "__wrapped__"):  # with what its cache holds, or its bound arguments
            return [wrapped, *gc.get_referents(value)]
        try:
            recipe = value.__reduce_ex__(2)
            return (
                [recipe] if isinstance(recipe, str) else [*recipe[:3], *(list(p or ()) for p in recipe[3:5])]
            )
        except Exception:  # such as a lock or an open file
            self.self_contained = False
            self._use_library(type(value).__module__)
            return []

    def _parts_of_code(self, value: Any) -> list[Any]:
        """A library's module, function or class counts by its name and version."""
        name = value.__name__ if isinstance(value, ModuleType) else str(value.__module__)
        cells = cells_of(value)
        if name in self.sources or self._own_spec(name):
            self.homes.append(name)
        elif name != "__main__":
            self._use_library(name)
            version = vars(sys.modules.get(name.partition(".")[0], sys)).get("__version__")
            return [name, value.__name__, str(version), *filter(callable, cells)]
        if isinstance(value, FunctionType):
            code, names = value.__code__, value.__globals__
            self._add_imports(code, names.get("__package__") or "")
            used = {word: names[word] for each in _codes(code) for word in each.co_names if word in names}
            self.names.update(f"{names.get('__name__')}.{word}" for word in used)
            return [code, value.__defaults__, value.__kwdefaults__, vars(value), cells, public(used)]
        if isinstance(value, ModuleType):
            self.names.update(f"{name}.{word}" for word in vars(value))
        return [public(vars(value)), *(value.__bases__ if isinstance(value, type) else ())]

    def _use_library(self, name: str) -> None:
        """`name` may also be a member of one of the user's modules."""
        top = name.partition(".")[0]
        if top.lstrip("_") not in _SELF_CONTAINED and not self._own_spec(top):
            self.self_contained = False
            self.native |= is_native(top)

    def _add_imports(self, code: CodeType, package: str) -> None:
        for each in _codes(code):
            steps = [step for step in dis.get_instructions(each) if step.opname != "EXTENDED_ARG"]
            for level, members, step in zip(steps, steps[1:], steps[2:], strict=False):
                if step.opname == "IMPORT_NAME":
                    with suppress(ImportError):
                        module = resolve_name("." * level.argval + step.argval, package)
                        for name in (module, *(f"{module}.{member}" for member in members.argval or ())):
                            self.add_module(name)

    def _own_spec(self, name: str) -> ModuleSpec | None:
        """Nothing is imported for this."""
        top, *inner = name.split(".")
        if top in ("swapchain", "__main__"):
            return None
        try:
            spec = find_spec(top)
        except (ImportError, ValueError):
            return None
        if spec is None or not (top in self._named or _is_own(top, spec)):
            return None
        for part in inner:
            folders = list(spec.submodule_search_locations or ())
            if (spec := PathFinder.find_spec(f"{spec.name}.{part}", folders)) is None:
                return None
        return spec


def _is_own(top: str, spec: ModuleSpec) -> bool:
    """All but Python itself and what came from a package index."""
    places = [spec.origin] if spec.has_location and spec.origin else spec.submodule_search_locations or []
    paths = [Path(place).absolute() for place in places]
    if any(path.is_relative_to(folder) for path in paths for folder in _INSTALLED):
        return _is_installed_from_source(top)
    return not all(map(is_library_file, paths))


@cache
def _is_installed_from_source(top: str) -> bool:
    return any(
        '"dir_info"' in (distribution(n).read_text("direct_url.json") or "") for n in _owners().get(top, ())
    )


_owners: Final = cache(packages_distributions)


def _codes(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _codes(constant)


def public(names: Any) -> dict[str, Any]:
    """Without Python's own records, such as a module's path."""
    return {
        name: value
        for name, value in names.items()
        if not name.startswith("__") or (isinstance(value, FunctionType) and name != "__annotate__")
    }


def cells_of(function: object) -> list[Any]:
    return [_attribute(cell, "cell_contents") for cell in _attribute(function, "__closure__") or ()]


def _attribute(value: object, name: str) -> Any:
    try:
        return getattr(value, name)
    except Exception:  # a user's object may raise anything
        return None
