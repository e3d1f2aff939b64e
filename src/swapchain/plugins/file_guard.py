"""Keeps a call from taking in anything that its sealed copy lacks: a file, a database or a module of the user's."""

import os
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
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
    counters: int | None = None  # the kernel's file of them, while `noting_reads`
    reads: list[int]


_call: Final = _Call()


def guarded(function: Callable[[], _T]) -> _T:
    """Raises `Unsealed` also if the function has caught it, as one does whose table is optional."""
    _listen()
    _call.is_on, _call.breach = True, None
    before = _bytes_read()
    try:
        result = function()
    finally:
        _call.is_on = False
    if read := _bytes_read()[0] - sum(before):
        _call.reads[:] = [read]
    if _call.breach is not None:
        raise _call.breach
    return result


@contextmanager
def noting_reads() -> Iterator[list[int]]:
    """The list is empty until a call reads something. Only the kernel's count shows that of compiled code."""
    _call.reads = []
    with ExitStack() as stack:
        with suppress(FileNotFoundError):  # a sandbox may keep no count
            _call.counters = stack.enter_context(open("/proc/thread-self/io", "rb")).fileno()
            stack.callback(setattr, _call, "counters", None)
        yield _call.reads


def _bytes_read() -> tuple[int, int]:
    """By this thread so far, and by this look."""
    if _call.counters is None:
        return 0, 0
    text = os.pread(_call.counters, 32, 0)
    return int(text.split()[1]), len(text)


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
