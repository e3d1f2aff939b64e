"""Seals a function of the user's: imports it once, and keeps a copy, its sources and its libraries' versions."""

import os
import sys
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from importlib import import_module
from importlib.abc import MetaPathFinder
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from importlib.util import find_spec, spec_from_file_location
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any, Final

from msgspec.structs import replace

from swapchain import __version__
from swapchain.errors import BadInput
from swapchain.formats.seal import Seal, SourceFile
from swapchain.plugins.libraries import is_own, version_of
from swapchain.plugins.loading import Loader
from swapchain.plugins.names import is_of_a_session

_THIS_PYTHON: Final = f"Python {sys.version_info[0]}.{sys.version_info[1]} "
THIS_BUILD: Final = f"{_THIS_PYTHON}and swapchain {__version__}"
_of_this_session: Final[dict[str, Seal]] = {}  # functions that no import gives, by the names that they got


def seal(function: str) -> Seal:
    """Of `module:function` as this process has it. The messages of `BadInput` follow the function's name."""
    if function in _of_this_session:
        return _of_this_session[function]
    module, _, name = function.partition(":")
    _look_in_the_current_folder()
    before = set(sys.modules)
    try:
        found = getattr(import_module(module), name)
        if not callable(found):
            raise TypeError(f"it is no function, but of the type {type(found).__name__}")
    except (Exception, SystemExit) as error:
        missing = isinstance(error, ModuleNotFoundError)
        hint = "; it must be in the current folder or on PYTHONPATH" if missing else ""
        raise BadInput(f"cannot be loaded: {type(error).__name__}: {error}{hint}") from error
    return _seal(function, found, {module, *sys.modules.keys() - before})


def seal_object(function: object) -> str:
    """For one that has no name to import it by. Returns a name under which `seal` gives it, in this process."""
    own = getattr(function, "__name__", "")
    try:
        made = _seal("", function, set())
    except BadInput as error:
        raise BadInput(f"{own or function} {error}") from error
    name = f"copy_{made.identity[:12]}:{own if own.isidentifier() else 'function'}"
    _of_this_session[name] = replace(made, function=name, sources=())
    return name


def _seal(name: str, function: object, modules: set[str]) -> Seal:
    from swapchain.plugins.copies import copy_of  # with cloudpickle, which most runs do without
    from swapchain.plugins.library_settings import Setting, settings_in

    def settings_for(used: set[str]) -> dict[str, Setting]:
        texts = {source.module: source.text for source in _sources(modules | used, with_the_script=True)}
        return settings_in(texts, {each.partition(".")[0] for each in used})

    copy = copy_of(function, settings_for)
    versions = {each.partition(".")[0]: version_of(each) for each in sorted(copy.modules) if not is_own(each)}
    made = Seal(
        name, copy.pickled, tuple(map(os.fsencode, copy.code_files)), tuple(copy.libraries),
        _sources(modules | copy.modules), tuple(each for each in sorted(versions.items()) if each[1]), THIS_BUILD,
    )  # fmt: skip
    return replace(made, identity=made.identify(), may_hash=copy.may_hash)


def _sources(modules: Iterable[str], with_the_script: bool = False) -> tuple[SourceFile, ...]:
    """Of those that are the user's, of their packages, and of the loaded ones that they import."""
    from swapchain.plugins.copies import imports_of

    waiting, found = set(modules), dict[str, SourceFile | None]()
    while waiting:
        found[name := waiting.pop()] = None
        is_wanted = is_own(name) and (with_the_script or name != "__main__")
        file = getattr(sys.modules[name], "__file__", None) if is_wanted else None
        waiting.add(name.rpartition(".")[0])
        if file:
            with suppress(OSError, SyntaxError, ValueError):  # it has changed since it was imported
                text = Path(file).read_bytes()
                found[name] = SourceFile(name, os.fsencode(os.path.abspath(file)), text)
                waiting |= {
                    *imports_of(compile(text, file, "exec", dont_inherit=True), sys.modules[name].__package__)
                }
        waiting -= found.keys()
    return tuple(source for _, source in sorted(found.items()) if source)


def load(made: Seal) -> Any:
    """A new copy of the function. This runs the user's code."""
    _look_in_the_current_folder()  # for a compiled module of theirs
    try:
        return Loader(made.copy, [*map(os.fsdecode, made.code_files)], made.imports).function()
    except Exception as error:
        needed = "".join(f", {name} {version}" for name, version in made.libraries)
        raise BadInput(
            f"was sealed with {made.made_by}{needed}, and cannot be loaded here: {type(error).__name__}: {error}"
        ) from error


def is_of_this_python(made: Seal) -> bool:
    """A copy has bytecode, which no other version of Python can run."""
    return made.made_by.startswith(_THIS_PYTHON)


def for_this_build(made: Seal) -> Seal:
    """A copy that cannot be loaded is sealed again from its stored sources, whose import may now find other tables.

    Another release's copy can be loaded, unless it refers to some name of swapchain's that has moved.
    """
    if made.made_by == THIS_BUILD:
        return made
    if is_of_this_python(made):
        with suppress(BadInput):
            load(made)
            return replace(made, made_by=THIS_BUILD)
    if is_of_a_session(made.function):
        raise BadInput(f"was defined in a Python session, so its copy needs {made.made_by}")
    with _importing_from(made.sources):
        again = seal(made.function)
    return replace(again, sources=made.sources, origin=made.origin or made.identity, trials=made.trials)


def is_gone(function: str) -> bool:
    """Whether no import would find its module or package. This runs none of the user's code."""
    _look_in_the_current_folder()
    top = function.partition(":")[0].partition(".")[0]
    return top not in sys.modules and find_spec(top) is None


def edited_source(made: Seal) -> Path | None:
    """The first that is now otherwise. One that is gone has not been edited."""
    _look_in_the_current_folder()
    for source in made.sources:
        with suppress(OSError):
            if (file := _file_now(source)).read_bytes() != source.text:
                return file
    return None


def _file_now(source: SourceFile) -> Path:
    """Where an import would find it, since the project may have been moved or copied."""
    spec, folders = None, sys.path
    for part in source.module.split("."):
        spec = PathFinder.find_spec(part, folders)
        folders = list(spec.submodule_search_locations or ()) if spec else []
    return Path(spec.origin if spec and spec.origin else os.fsdecode(source.path))


def _look_in_the_current_folder() -> None:
    if "" not in sys.path:
        sys.path.append("")  # last, so that no file in it can hide a library


@contextmanager
def _importing_from(sources: Sequence[SourceFile]) -> Iterator[None]:
    """The modules that this process has under those names are put aside meanwhile."""
    sys.meta_path.insert(0, finder := _StoredModules(sources))
    aside = {name: sys.modules.pop(name) for name in finder.names & sys.modules.keys()}
    try:
        yield
    finally:
        sys.meta_path.remove(finder)
        for name in finder.names:
            sys.modules.pop(name, None)
        sys.modules.update(aside)


class _StoredModules(MetaPathFinder):
    def __init__(self, sources: Sequence[SourceFile]) -> None:
        self._sources = {source.module: source for source in sources}
        parts = [name.split(".") for name in self._sources]
        self.names = {".".join(each[:end]) for each in parts for end in range(1, len(each) + 1)}

    def find_spec(
        self, name: str, path: object = None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        if source := self._sources.get(name):
            return spec_from_file_location(name, os.fsdecode(source.path), loader=_StoredModule(source))
        return ModuleSpec(name, None, is_package=True) if name in self.names else None


class _StoredModule(SourceFileLoader):
    def __init__(self, source: SourceFile) -> None:
        super().__init__(source.module, os.fsdecode(source.path))
        self._text = source.text

    def get_code(self, fullname: str) -> CodeType:
        return compile(self._text, self.path, "exec", dont_inherit=True)
