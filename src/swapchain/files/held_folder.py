"""A folder that is reached through a descriptor, so that no write can land in another that has taken its name."""

import os
import re
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Final

_HELD: Final = re.compile(r"/proc/self/fd/\d+")
_WORKING_FOLDER: Final = -100  # Linux's AT_FDCWD
_names: Final[dict[str, Path]] = {}


def hold(name: Path) -> int:
    return os.open(name, os.O_PATH | os.O_DIRECTORY)


def reach(descriptor: int, name: Path) -> Path:
    """A path that leads to the held folder, in this process and in those that inherit the descriptor."""
    _names[path := f"/proc/self/fd/{descriptor}"] = name
    return Path(path)


@contextmanager
def held(name: Path) -> Iterator[Path]:
    """Errors that leave the block have the folder's name in them."""
    descriptor = hold(name)
    path = reach(descriptor, name)
    try:
        yield path
    except OSError as error:
        error.filename = error.filename and with_names(str(error.filename))
        raise
    except Exception as error:
        error.args = tuple(with_names(each) if isinstance(each, str) else each for each in error.args)
        raise
    finally:
        del _names[str(path)]
        os.close(descriptor)


def from_folder(path: Path | str) -> tuple[int, bytes]:
    """A descriptor and a name, for a system call that takes both. That spares it the slow way through /proc."""
    found = _HELD.match(text := str(path))
    if found is None:
        return _WORKING_FOLDER, os.fsencode(text)
    return int(found[0].rpartition("/")[2]), os.fsencode(text[found.end() + 1 :])


def with_names(text: str) -> str:
    """For people: each held folder by its name, and any bytes of that which are not UTF-8 as escapes."""
    named = _HELD.sub(lambda found: str(_names.get(found[0], found[0])), text)
    return named.encode(errors="backslashreplace").decode()


def is_gone(descriptor: int, name: Path) -> bool:
    """Whether the name no longer leads to the open file. A disk that does not answer says nothing of that."""
    try:
        return not os.path.samestat(os.fstat(descriptor), name.stat())
    except OSError as error:
        return isinstance(error, FileNotFoundError | NotADirectoryError)
