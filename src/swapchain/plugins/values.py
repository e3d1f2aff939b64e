"""What the import left at the top of the user's modules, be it from a file, a library or the environment."""

import os
import subprocess
import sys
from collections.abc import Collection
from contextlib import suppress
from functools import cache
from hashlib import sha256
from importlib import import_module
from pathlib import Path
from time import sleep
from types import FunctionType, ModuleType
from typing import Any, Final, NamedTuple

from swapchain.plugins.own_code import OwnCode, Survey, cells_of, public
from swapchain.plugins.reads import ALL_NAMES, has_suffix


class Value(NamedTuple):
    texts: list[str]  # those in it that look like files' names. A log's may differ each time
    digests: list[str]  # of all the rest, and then of each text


_imported: Final[dict[str, None]] = {}  # the modules that a scenario has named, in order
_own: Final[set[str]] = set()
_first: Final[dict[str, Value]] = {}  # by `module.name`, before any call could change it
reached: Final[dict[str, Value]] = {}  # those of them that a loaded function can reach
_environment: Final[dict[str, str]] = {}  # as the last import left it, since a call may change it
_given: Final[dict[str, str | None]] = {}  # the variables that an import has set, as they were before


def note_values(module: str, function: str, code: OwnCode, environment: dict[str, str]) -> None:
    """Right after the import, which began in that environment."""
    _imported[module] = None
    _environment.update({**os.environ, ALL_NAMES: " ".join(sorted(os.environ))})
    for name, _ in os.environ.items() - environment.items():
        _given.setdefault(name, environment.get(name))
    new = (sys.modules.keys() & code.modules) - _own
    _own.update(new)
    for each in new:
        for name, value in public(vars(sys.modules[each])).items():
            _first[f"{each}.{name}"] = _value_of(value)
    reached.update(
        {name: _first[name] for name in sorted(_first.keys() & {*code.names, f"{module}.{function}"})}
    )


def homes() -> dict[str, str]:
    """The folder of each module that a scenario has named, as it is spelled and without its links."""
    files = {module: getattr(sys.modules.get(module), "__file__", None) for module in _imported}
    return {
        name: os.path.dirname(path)
        for module, file in files.items()
        if file
        for name, path in [(module, os.path.abspath(file)), (f"{module}/real", os.path.realpath(file))]
    }


def variable(name: str) -> str:
    return _digest_of(_environment.get(name))


def all_variables() -> dict[str, str]:
    return {name: variable(name) for name in _environment}


def digest_of_text(text: str) -> str:
    return _digest_of(os.path.normpath(text) if os.path.isabs(text) else text)


def _digest_of(text: str | None) -> str:
    return sha256(ascii(text).encode()).hexdigest()[:16]


def differs_each_time(name: str, place: int) -> bool:
    """Whether another import gives another of its digests, as with the time, or its texts in another order."""
    first = reached[name].digests
    again = _imported_again(tuple(_imported)).get(name, first)
    return again[place : place + 1] != [first[place]] or (again != first and sorted(again) == sorted(first))


def variable_differs_each_time(name: str) -> bool:
    """Whether the import sets it, and another import sets it otherwise."""
    first = [variable(name)]
    return name in _given and _imported_again(tuple(_imported)).get(f"${name}", first) != first


@cache
def _imported_again(modules: tuple[str, ...]) -> dict[str, list[str]]:
    sleep(1)  # for a clock that counts whole seconds
    code = "import sys; from swapchain.plugins.values import print_values; print_values(sys.argv[1:])"
    given = {name: text for name, text in {**os.environ, **_given}.items() if text is not None}
    printed = subprocess.run(
        [sys.executable, "-P", "-c", code, *modules],
        input=" ".join([*_own, "/", *reached]),
        capture_output=True,
        text=True,
        errors="replace",
        env=given | {"PYTHONPATH": os.pathsep.join(path or "." for path in sys.path)},
    ).stdout
    lines = (line.split() for line in printed.splitlines())
    return {words[1]: words[2:] for words in lines if len(words) > 2 and words[0] == __name__}


def print_values(modules: Collection[str]) -> None:
    own, names = map(str.split, sys.stdin.read().split("/"))
    _own.update(own)
    for module in modules:
        import_module(module)
    for name, text in os.environ.items():
        print(f"\n{__name__}", f"${ascii(name)[1:-1]}", _digest_of(text))
    for name in names:
        module, _, member = name.rpartition(".")
        with suppress(KeyError):
            print(f"\n{__name__}", name, *_value_of(vars(sys.modules[module])[member]).digests, flush=True)


def _value_of(value: object) -> Value:
    found = _Data(set())
    found.add_value(value)
    found.finish()
    return Value(found.texts, [found.state.hexdigest()[:16], *map(digest_of_text, found.texts)])


def _is_plain(key: object) -> bool:
    return type(key) in (str, int, float, bool) or (type(key) is tuple and all(map(_is_plain, key)))


class _Data(Survey):
    """It takes in no globals, and nothing that depends on where the files lie or how many cores there are."""

    def __init__(self, named: set[str]) -> None:
        super().__init__(named)
        self.texts: list[str] = []

    def _word(self, value: object) -> str:
        if isinstance(value, Path) or (type(value) is str and (has_suffix(value) or os.path.isabs(value))):
            self.texts.append(str(value))
            return "a file"
        return "the environment" if value is os.environ else super()._word(value)  # its reads are heard

    def _parts(self, value: Any) -> list[Any]:
        if type(value) is dict and all(
            map(_is_plain, value)
        ):  # a set or a library's threads may have ordered it
            return sorted(value.items(), key=lambda item: repr(item[0]))
        kind = type(value).__name__ if str(type(value).__module__).startswith("polars.") else ""
        if kind in ("DataFrame", "Series"):  # whose pickles show how the work was shared out
            frame = value.to_frame() if kind == "Series" else value
            return [repr((frame.columns, sorted(map(repr, frame.iter_rows()))))]
        if kind == "LazyFrame":  # its files count instead
            return []
        return super()._parts(value)

    def _parts_of_code(self, value: Any) -> list[Any]:
        if isinstance(value, FunctionType):
            return [
                value.__code__,
                value.__defaults__,
                value.__kwdefaults__,
                vars(value),
                cells_of(value),
            ]
        if isinstance(value, ModuleType) or value.__module__ not in _own:
            return [value.__name__]
        return [public(vars(value)), *value.__bases__]

    def _use_library(self, name: str) -> None:
        pass
