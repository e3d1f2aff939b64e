"""Keeps a call from taking in anything that its sealed copy lacks: a file, a database or a module of the user's."""

import os
import sys
from collections.abc import Callable
from functools import cache
from inspect import currentframe
from pathlib import Path
from threading import local
from traceback import walk_stack
from typing import Any, Final, NoReturn, TypeVar

from swapchain.plugins.libraries import is_own_file

_T = TypeVar("_T")

# While these are at work, what is read is for a library's import or version, a traceback, a debugger or a time zone.
_INNOCENT: Final = frozenset(
    {"importlib._bootstrap", "importlib.metadata", "linecache", "bdb", "pdb", "zoneinfo"}
)
_SYSTEM: Final = ("/proc/", "/sys/", "/usr/share/", "<")  # Python opens `<unknown>` for a syntax error
_EVENTS: Final = frozenset({"open", "exec", "sqlite3.connect", "subprocess.Popen"})


class Unsealed(Exception):
    """A call has reached for something outside its copy."""


class _Call(local):
    is_on = False
    breach: Unsealed | None = None


_call: Final = _Call()


def guarded(function: Callable[[], _T]) -> _T:
    """Raises `Unsealed` also if the function has caught it, as one does whose table is optional."""
    _listen()
    _call.is_on, _call.breach = True, None
    try:
        result = function()
    finally:
        _call.is_on = False
    if _call.breach is not None:
        raise _call.breach
    return result


def refuse(deed: str, remedy: str = "read it") -> NoReturn:
    _call.breach = Unsealed(
        f"it {deed} in a call. A run keeps only what your module has after its import, so {remedy} at the module's top"
    )
    raise _call.breach


@cache
def _listen() -> None:
    """A hook can never be removed, so a process with no own code gets none."""
    sys.addaudithook(_hear)


def _hear(event: str, arguments: tuple[Any, ...]) -> None:
    if event not in _EVENTS or not _call.is_on:
        return
    _call.is_on = False  # looking may itself open a file
    try:
        _judge(event, *arguments)
    finally:
        _call.is_on = True


def _judge(event: str, what: Any, *details: Any) -> None:
    if event == "exec":
        is_import = what.co_filename.endswith(".py") and _is_at_work({"importlib._bootstrap"})
        if is_import and _is_the_users(what.co_filename):
            refuse(f"imported {what.co_filename} by a computed name", "import it")
    elif isinstance(what, int) or _is_at_work(_INNOCENT):
        return
    elif event == "subprocess.Popen":
        refuse(f"started {os.fsdecode(what)}", "run it")
    elif event == "sqlite3.connect":
        if os.fsdecode(what) not in ("", ":memory:"):
            refuse(f"opened the database {os.fsdecode(what)}")
    elif not details[1] & os.O_WRONLY and _is_the_users(os.fsdecode(what)):  # a log changes no answer
        refuse(f"opened {os.fsdecode(what)}")


def _is_the_users(name: str) -> bool:
    return not name.startswith(_SYSTEM) and is_own_file(Path(name).absolute())


def _is_at_work(modules: frozenset[str] | set[str]) -> bool:
    for frame, _ in walk_stack(currentframe()):
        if frame.f_code is guarded.__code__:
            break
        if frame.f_globals.get("__name__") in modules:
            return True
    return False
