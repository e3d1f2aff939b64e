"""The files that the user's own code reads while it is imported or called, and the variables that its calls read.

Python's own `open` is heard. A native library's is not, so a file counts as read if the code names it to one.
"""

import os
import re
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import cache, partial
from glob import glob, has_magic
from hashlib import sha256
from importlib.util import source_from_cache
from inspect import currentframe
from pathlib import Path, PosixPath
from threading import current_thread, main_thread
from traceback import walk_stack
from types import FrameType
from typing import Any, Final, TypeVar

from swapchain.plugins.own_code import is_library_file, is_native
from swapchain.plugins.watchdog import allow_tracing

_T = TypeVar("_T")

# Bytes from which a file counts by its size and date: in a call, whose time is limited, and otherwise.
_LARGE: Final = 16 << 20
_HUGE: Final = 1 << 30
_FEW: Final = 1000  # items of an argument, among which names are looked for
_SUFFIX: Final = re.compile(r"\.[A-Za-z]\w*$")

# Digests of the files that were read at an import or may be read unheard, as they were at first.
named: Final[dict[str, str]] = {}
written: Final[set[str]] = set()  # the paths of those that the code is known to write
# The names that it has given to a native library: at an import, and in calls.
_handed: Final[tuple[set[str], set[str]]] = set(), set()
_named_in_calls: Final[set[str]] = set()
variables: Final[set[str]] = set()  # the names that its calls have looked up in the environment
ALL_NAMES: Final = "*"  # as if a variable had the names of all that are set


class Reads:
    """Within `with`, it notes each such file but those of Python and its libraries."""

    def __init__(self) -> None:
        self.digests: dict[str, str] = {}  # of each as it was first opened, by the name that the code gave
        self._paths: set[str] = set()
        self.listening = self._hooked = False

    def __enter__(self) -> None:
        if not self._hooked:
            self._hooked = True
            sys.addaudithook(self._hear)
            _hear_variables()
        self.listening = True

    def __exit__(self, *_: object) -> None:
        self.listening = False

    def files(self) -> set[Path]:
        """A compiled module counts as its source."""
        return set(map(Path, list(self._paths)))

    def _hear(self, event: str, arguments: tuple[Any, ...]) -> None:
        if self.listening and event == "open":
            path, _, flags = arguments
            if isinstance(path, int) or _is_digesting():
                return
            if flags & (os.O_WRONLY | os.O_APPEND | os.O_TRUNC):
                written.add(os.path.abspath(os.fsdecode(path)))
            elif not _library_starts():
                self._note(os.fsdecode(path))
        elif self.listening and event == "sqlite3.connect":
            name = re.sub(r"^file:([^?]*).*", r"\1", os.fsdecode(arguments[0]))
            if os.path.isfile(name):
                presume([name])
            else:  # it is about to be made
                written.add(os.path.abspath(name))

    def _note(self, name: str) -> None:
        name = source_from_cache(name) if _is_cached(name) else name
        path = os.path.abspath(name)
        if path in self._paths or not _is_the_users(path):
            return
        if os.path.isfile(path) or not os.path.exists(path):  # one that is missing may come
            self._paths.add(path)
            self.digests[name] = _digest_now(name)


@cache
def _hear_variables() -> None:
    """Python announces no such read, but all of them pass through these two methods."""
    kind: Any = type(os.environ)
    plain_get, plain_names = kind.__getitem__, kind.__iter__

    def hear(name: str) -> None:
        if name not in variables and _in_a_call() and not _library_starts():
            variables.add(name)

    def get(environment: object, key: object) -> object:
        if isinstance(key, str | bytes):
            hear(os.fsdecode(key))
        return plain_get(environment, key)

    def names(environment: object) -> object:
        hear(ALL_NAMES)
        return plain_names(environment)

    kind.__getitem__, kind.__iter__ = get, names


def presume(names: Iterable[str]) -> None:
    for name in names:
        if name not in named:
            named[name] = _digest_now(name)
        if _in_a_call():
            _named_in_calls.add(name)


def following_names(function: Callable[[], _T]) -> _T:
    """Presumes each file whose name the user's code gives meanwhile to a native library. A debugger goes first.

    Only the main thread does so, since no other makes the calls of a run that has checkpoints.
    """
    if sys.gettrace() is not None or current_thread() is not main_thread():
        return function()
    allow_tracing()
    try:
        sys.settrace(_see_call)
        return function()
    finally:
        if sys.gettrace() is _see_call:
            sys.settrace(None)


def _see_call(frame: FrameType, *_: object) -> Any:
    if not _in_a_native_library(frame) or frame.f_back is None or _in_a_native_library(frame.f_back):
        return None
    handed = _handed[_in_a_call()]
    names = {
        name for name in _names_in([*frame.f_locals.values()]) if name not in handed and _is_a_source(name)
    }
    if not names or _library_starts():
        return None
    handed.update(names)
    presume(names)
    frame.f_trace_lines = False
    return partial(_see_end, _dates_of(names))


def _see_end(dates: dict[str, object], frame: FrameType, event: str, _: object) -> None:
    """Returning None leaves it in place."""
    if event == "return":
        _note_writes(dates)


@contextmanager
def finding_logs() -> Iterator[None]:
    """A named file that changes meanwhile is taken to be written by the code, so this must be brief."""
    dates = _dates_of(list(named))
    yield
    _note_writes(dates)


def _dates_of(names: Iterable[str]) -> dict[str, object]:
    dates: dict[str, object] = dict.fromkeys(names)
    for name in dates:
        with suppress(OSError):
            dates[name] = (found := os.stat(name)).st_mtime_ns, found.st_size
    return dates


def _note_writes(dates: dict[str, object]) -> None:
    written.update(os.path.abspath(name) for name, date in _dates_of(dates).items() if date != dates[name])


def _in_a_native_library(frame: FrameType) -> bool:
    return _is_native_source(frame.f_code.co_filename, frame.f_globals.get("__package__") or "")


@cache
def _is_native_source(file: str, package: str) -> bool:
    return bool(package) and is_native(package) and is_library_file(Path(file))


def _names_in(values: Iterable[Any], depth: int = 2) -> Iterator[str]:
    """It runs none of a library's code, whose objects may be only half made."""
    for value in values:
        if type(value) is PosixPath or issubclass(type(value), str):
            yield os.path.expanduser(value) if "\0" not in str(value) else ""
        elif depth and type(value) in (tuple, list, dict) and len(value) <= _FEW:
            yield from _names_in(value.values() if isinstance(value, dict) else value, depth - 1)


def has_suffix(name: str) -> bool:
    return bool(_SUFFIX.search(name))


def _is_a_source(name: str) -> bool:
    """A file, a folder other than one that holds the current, a pattern, or a file that may come."""
    if os.path.isdir(name):
        return not Path.cwd().is_relative_to(os.path.abspath(name))
    return (os.path.isfile(name) or has_suffix(name)) and _is_the_users(os.path.abspath(name))


def _is_the_users(path: str) -> bool:
    return not (path.startswith(("/proc/", "/sys/")) or is_library_file(Path(path)))


def has_digests(name: str, digests: set[str]) -> bool:
    """Whether they fit it now, in a call or outside one."""
    others = digests - {_digest_of(name, _LARGE)}
    return not others or others == {_digest_of(name, _HUGE)}


def _digest_now(name: str) -> str:
    return _digest_of(name, _LARGE if _in_a_call() else _HUGE)


def _in_a_call() -> bool:
    return any(calls.listening for _, calls in list(_reads.values()))


def _digest_of(name: str, large: int) -> str:
    """Of a file, of all that a pattern matches, or of a folder's Parquet files. Empty if it cannot be read."""
    pattern = os.path.join(name, "**", "*.parquet") if os.path.isdir(name) else name
    if os.path.isfile(name) or not has_magic(pattern):
        return _digest_of_file(name, large)
    files = sorted(glob(pattern, recursive=True))
    root = next(folder for folder in Path(pattern).parents if not has_magic(str(folder)))  # it may move
    digests = [(os.path.relpath(file, root), _digest_of_file(file, large // len(files))) for file in files]
    return sha256(repr(digests).encode()).hexdigest()


def _digest_of_file(file: str, large: int) -> str:
    with suppress(OSError):
        if (found := os.stat(file)).st_size > large:
            return f"{found.st_size} {int(found.st_mtime)}"
        if os.path.isfile(file):
            return sha256(Path(file).read_bytes()).hexdigest()
    return ""


def _is_digesting() -> bool:
    return any(frame.f_code is _digest_of_file.__code__ for frame, _ in walk_stack(currentframe()))


def _library_starts() -> bool:
    """Whether a library is being imported. What it then reads, such as its settings, is not the user's doing."""
    for frame, _ in walk_stack(currentframe()):
        if frame.f_code.co_name == "<module>" and frame.f_globals.get("__name__") != "__main__":
            return is_library_file(Path(frame.f_code.co_filename))
        if frame.f_globals.get("__name__") == "swapchain.plugins.plugin":
            break
    return False


def _is_cached(path: str) -> bool:
    return path.endswith(f".{sys.implementation.cache_tag}.pyc")


_reads: Final[dict[str, tuple[Reads, Reads]]] = {}


def reads_of(module: str) -> tuple[Reads, Reads]:
    """In the life of this process: while the module was imported, and while its functions were called."""
    return _reads.get(module) or _reads.setdefault(module, (Reads(), Reads()))


def tables(of_calls: bool = False) -> dict[str, str]:
    """Digests of the files that the code, or only its calls, may have read and did not write."""
    found = {name: named[name] for name in list(_named_in_calls if of_calls else named)} | read_in_calls()
    return {name: digest for name, digest in found.items() if os.path.abspath(name) not in written}


def read_in_calls() -> dict[str, str]:
    """Digests, by name, for all calls in the life of this process."""
    return {
        name: digest for _, calls in list(_reads.values()) for name, digest in calls.digests.copy().items()
    }
