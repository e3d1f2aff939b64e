"""What the user's code has set in the libraries that a function uses. Each is read back, for the copy to set again."""

import ast
import re
import sys
from collections.abc import Iterator, Mapping
from contextlib import suppress
from enum import Enum
from importlib import import_module
from inspect import isroutine
from numbers import Number
from types import ModuleType
from typing import Any, Final, NamedTuple

from swapchain.errors import BadInput
from swapchain.plugins.libraries import is_own

# These are read back even if no source shows them, as in a notebook.
_ALWAYS: Final = b"""
import decimal, numpy
decimal.getcontext().prec = decimal.getcontext().rounding = ...
numpy.seterr(...)
"""
_SETTER: Final = re.compile(r"\b(set(?!_?state)(?=\w*$)|update$)")  # a generator's state is no setting
_OF_THE_PROCESS: Final = frozenset({"os", "sys", "gc", "signal", "multiprocessing", "builtins"})
_SETS_NOTHING: Final = re.compile(
    r"^(atexit|logging|matplotlib|pathlib|pprint|shutil|subprocess|swapchain|threading|time|warnings)\."
    r"|(seed|state)$"
)
_PLAIN: Final = (Number, str, bytes, Enum, type(None))


class Setting(NamedTuple):
    statement: str  # such as `mpmath.mp.dps = value`
    value: object


def settings_in(sources: Mapping[str, bytes], libraries: set[str]) -> dict[str, Setting]:
    """By what reads each. The sources are by module. What an import sets, and cannot be read back, is refused."""
    used = {name for name in libraries - _OF_THE_PROCESS if name in sys.modules and not is_own(name)}
    places = _places_of_objects(used)
    modules = [_Module(name, text, used, places) for name, text in {"": _ALWAYS, **sources}.items()]
    nodes = [node for module in modules for node in ast.walk(module.tree)]
    stored = {node.attr for node in nodes if isinstance(node, ast.Attribute) and type(node.ctx) is ast.Store}
    if any(isinstance(node, ast.Name) and node.id == "setattr" for node in nodes):
        stored |= {word for module in modules for word in re.findall(r"\b[a-z]\w*", ast.unparse(module.tree))}
    at_import, found = _run_at_import(modules), dict[str, Setting]()
    for module in modules:
        for node in ast.walk(module.tree):
            found |= module.set_by(node, node in at_import)
        # Under whatever name these then go, only attributes that the sources name can have been set.
        for place, value in module.handed_on():
            found |= {f"{place}.{name}": _attribute(place, value, name) for name in _settable(value, stored)}
    return found


def set_again(statement: str, value: object) -> None:
    with suppress(ImportError):
        import_module(re.split(r"[^\w.]", statement)[0])  # as far as that names modules
    exec(statement, {"value": value}, sys.modules)


class _Module:
    """A module of the user's. A place is the full name of a part of a library, such as `mpmath.mp.dps`."""

    def __init__(self, name: str, text: bytes, libraries: set[str], places: dict[int, str]) -> None:
        self.name, self.tree, self._libraries = name, ast.parse(text), libraries
        self._variables = vars(sys.modules[name]) if name else {}
        held = {each: places[id(value)] for each, value in self._variables.items() if id(value) in places}
        self._places = held | dict(_imported(self.tree))

    def set_by(self, node: ast.AST, is_at_import: bool) -> dict[str, Setting]:
        match node:
            case ast.Attribute(ctx=ast.Store()) | ast.Subscript(ctx=ast.Store()) if place := self._place(
                node
            ):
                try:
                    return {place: Setting(f"{place} = value", _read(place))}
                except Exception as error:  # any other means that it has not been made
                    if is_at_import and isinstance(error, NameError):
                        raise _refusal(place, "a setting") from error
            case ast.Call(called) if place := self._place(called):
                return _read_after_call(place)
            case ast.Expr(ast.Call(called) as call) if is_at_import and (place := self._place(called)):
                if not _read_after_call(place):
                    if _SETTER.search(place) and not place.startswith("logging."):  # loggers are copied
                        raise _refusal(place, "a setting")
                    is_work = self.name == "__main__" or "(" in place or self._is_given_data(call)
                    if not (is_work or _SETS_NOTHING.search(place)):
                        raise _refusal(place, "which seems to make a setting")
        return {}

    def handed_on(self) -> Iterator[tuple[str, object]]:
        """The libraries' objects that it gives another name, or passes to a function."""
        looked_into = {node.value for node in ast.walk(self.tree) if isinstance(node, ast.Attribute)}
        for node in ast.walk(self.tree):
            if isinstance(node, ast.Name | ast.Attribute) and node not in looked_into:
                with suppress(AttributeError):
                    if re.fullmatch(r"[\w.]+", place := self._place(node)):
                        yield place, _read(place)

    def _place(self, node: ast.AST) -> str:
        """Empty if it is in none of the libraries."""
        root = re.split(r"\W", text := ast.unparse(node))[0]
        place = self._places.get(root, "")
        return place + text.removeprefix(root) if place.partition(".")[0] in self._libraries else ""

    def _is_given_data(self, call: ast.Call) -> bool:
        """A call whose result is dropped works on that, as `heapq.heapify(TABLE)` does, or else on its library."""
        given = (node for each in (*call.args, *call.keywords) for node in ast.walk(each))
        names = {node.id for node in given if isinstance(node, ast.Name)} - self._places.keys()
        values = ((vars(sys.modules["builtins"]) | self._variables).get(name, []) for name in names)
        return not all(callable(value) or isinstance(value, _PLAIN) for value in values)


def _read(place: str) -> Any:
    return eval(place, {}, sys.modules)


def _read_after_call(place: str) -> dict[str, Setting]:
    """A library's table whole, or else a setter's value by its getter. Empty if it is neither."""
    owner, _, method = place.rpartition(".")
    with suppress(Exception):
        changes = method in ("add", "append", "clear", "extend", "insert", "pop", "remove", "update")
        if changes and "(" not in owner and type(table := _read(owner)) in (dict, list, set):
            refill = "extend" if type(table) is list else "update"
            return {owner: Setting(f"{owner}.clear(); {owner}.{refill}(value)", table.copy())}
        if _SETTER.search(place):
            value = _read(reading := _SETTER.sub("get", place) + "()")
            return {reading: Setting(place + ("(**value)" if isinstance(value, dict) else "(value)"), value)}
    return {}


def _attribute(place: str, owner: object, name: str) -> Setting:
    return Setting(f"{place}.{name} = value", getattr(owner, name))


def _settable(owner: object, names: set[str]) -> Iterator[str]:
    for name in sorted(names.intersection(dir(owner))):
        with suppress(AttributeError, TypeError):
            if isinstance(value := getattr(owner, name), _PLAIN) and not isroutine(owner):
                setattr(owner, name, value)
                yield name


def _refusal(place: str, what: str) -> BadInput:
    return BadInput(
        f"cannot be copied to the nodes, because of {place}, {what} that cannot be read back. "
        "Make it in the call, and not at the module's top"
    )


def _places_of_objects(libraries: set[str]) -> dict[int, str]:
    """By `id`, for `from mpmath import *` and for `context = mpmath.mp`."""
    return {
        id(value): f"{library}.{name}"
        for library in sorted(libraries)
        for name, value in vars(sys.modules[library]).items()
        if name[0] != "_" and not isinstance(value, (*_PLAIN, tuple, ModuleType))
    }


def _run_at_import(modules: list[_Module]) -> set[ast.AST]:
    """What is at the top of an imported module, and in the functions that only such code calls by name."""
    functions = [
        node for each in modules for node in ast.walk(each.tree) if isinstance(node, ast.FunctionDef)
    ]
    found = {node for each in modules for node in _outside_functions(each.tree, each.name == "__main__")}
    while True:
        called = {ast.unparse(node.func).rpartition(".")[2] for node in found if isinstance(node, ast.Call)}
        later = (node for each in functions for node in ast.walk(each) if isinstance(node, ast.Call))
        called -= {ast.unparse(node.func).rpartition(".")[2] for node in later}
        if not (reached := [each for each in functions if each.name in called]):
            return found
        functions = [each for each in functions if each not in reached]
        found |= {node for each in reached for node in _outside_functions(each, False)}


def _outside_functions(parent: ast.AST, is_the_script: bool) -> Iterator[ast.AST]:
    for node in ast.iter_child_nodes(parent):
        is_for_a_script = isinstance(node, ast.If) and ast.unparse(node.test) == "__name__ == '__main__'"
        if not isinstance(node, ast.FunctionDef) and (is_the_script or not is_for_a_script):
            yield node
            yield from _outside_functions(node, is_the_script)


def _imported(tree: ast.AST) -> Iterator[tuple[str, str]]:
    for node in ast.walk(tree):
        if isinstance(node, ast.ImportFrom) and not node.level:
            yield from ((each.asname or each.name, f"{node.module}.{each.name}") for each in node.names)
        for each in node.names if isinstance(node, ast.Import) else ():
            yield (each.asname, each.name) if each.asname else (top := each.name.partition(".")[0], top)
