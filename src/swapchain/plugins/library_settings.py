"""What the user's code has set in the libraries that a function uses. Each is read back, for the copy to set again."""

import ast
import re
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from importlib import import_module
from typing import Final, NamedTuple

from swapchain.errors import BadInput
from swapchain.plugins.libraries import is_own

# These are read back even if no source shows them, as in a notebook.
_ALWAYS: Final = b"""
import decimal, numpy
decimal.getcontext().prec = decimal.getcontext().rounding = ...
numpy.seterr(...)
"""
_SETTER: Final = re.compile(r"\b(set(?!_?state)(?=\w*$)|update$)")  # a generator's state is no setting
_OF_THE_PROCESS: Final = frozenset({"os", "sys", "gc", "signal", "multiprocessing"})


class Setting(NamedTuple):
    statement: str  # such as `mpmath.mp.dps = value`
    value: object


def settings_in(sources: Iterable[bytes], libraries: set[str]) -> dict[str, Setting]:
    """By what reads each. One that a module's top makes, and that cannot be read back, is refused."""
    used = {name for name in libraries - _OF_THE_PROCESS if name in sys.modules and not is_own(name)}
    found = {}
    for tree in map(ast.parse, (_ALWAYS, *sources)):
        functions = (each for each in ast.walk(tree) if isinstance(each, ast.FunctionDef))
        in_functions = {node for each in functions for node in ast.walk(each)}
        for node, place in _changes(tree):
            if place.partition(".")[0] not in used:
                continue
            is_call = isinstance(node, ast.Expr)
            reading = _SETTER.sub("get", place) + "()" if is_call else place
            try:
                value = eval(reading, {}, sys.modules)
            except Exception as error:
                if node in in_functions or not (is_call or isinstance(error, NameError)):
                    continue  # it has not been made
                raise BadInput(
                    f"cannot be copied to the nodes, because of {place}, a setting that cannot be read back. "
                    "Make it in the call, and not at the module's top"
                ) from error
            making = ("(**value)" if isinstance(value, dict) else "(value)") if is_call else " = value"
            found[reading] = Setting(place + making, value)
    return found


def set_again(statement: str, value: object) -> None:
    with suppress(ImportError):
        import_module(re.split(r"[^\w.]", statement)[0])  # as far as that names modules
    exec(statement, {"value": value}, sys.modules)


def _changes(tree: ast.AST) -> Iterator[tuple[ast.AST, str]]:
    """Each assignment to a part of something imported, and each call of its `set...`, with that part's full name."""
    imported = dict(_imported(tree))
    for node in ast.walk(tree):
        match node:
            case ast.Attribute(ctx=ast.Store()) | ast.Subscript(ctx=ast.Store()):
                text = ast.unparse(node)
            case ast.Expr(ast.Call(called)):
                text = ast.unparse(called)
            case _:
                continue
        if (root := re.split(r"\W", text)[0]) in imported:
            place = imported[root] + text.removeprefix(root)
            if not isinstance(node, ast.Expr) or _SETTER.search(place):
                yield node, place


def _imported(tree: ast.AST) -> Iterator[tuple[str, str]]:
    for node in ast.walk(tree):
        if isinstance(node, ast.ImportFrom) and not node.level:
            yield from ((each.asname or each.name, f"{node.module}.{each.name}") for each in node.names)
        for each in node.names if isinstance(node, ast.Import) else ():
            yield (each.asname, each.name) if each.asname else (top := each.name.partition(".")[0], top)
