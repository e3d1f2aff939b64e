"""Says which files there are, and raises if the disk cannot tell.

`glob` and `os.path.exists` take an error for "no such file", and so do `Path`'s methods from Python 3.14 on.
A failing disk would then read as a folder in which nothing has happened.
"""

import errno
import os
import stat
from fnmatch import filter as names_like
from pathlib import Path
from typing import Final

_NOTHING_THERE: Final = (errno.ENOENT, errno.ENOTDIR, errno.ELOOP)


def exists(path: Path | str, follow_symlinks: bool = True) -> bool:
    return _mode(path, follow_symlinks) != 0


def is_file(path: Path | str) -> bool:
    return stat.S_ISREG(_mode(path))


def is_dir(path: Path | str, follow_symlinks: bool = True) -> bool:
    return stat.S_ISDIR(_mode(path, follow_symlinks))


def is_symlink(path: Path | str) -> bool:
    return stat.S_ISLNK(_mode(path, follow_symlinks=False))


def matching(folder: Path, pattern: str, skip_forbidden: bool = False) -> list[Path]:
    """As `sorted(folder.glob(pattern))`. With `skip_forbidden`, a folder that we may not list counts as empty."""
    found = [folder]
    for part in pattern.split("/"):
        if part == "**":
            for path in found:  # which grows
                within = (path / name for name in _names(path, skip_forbidden))
                found += [inner for inner in within if is_dir(inner, follow_symlinks=False)]
        elif not part:
            found = list(filter(is_dir, found))
        elif skip_forbidden or set(part) & set("*?["):
            found = [path / name for path in found for name in names_like(_names(path, skip_forbidden), part)]
        else:
            found = [path / part for path in found if exists(path / part)]
    return sorted(found)


def _mode(path: Path | str, follow_symlinks: bool = True) -> int:
    try:
        return os.stat(path, follow_symlinks=follow_symlinks).st_mode
    except ValueError:  # no file can have such a name
        return 0
    except OSError as error:
        if error.errno in _NOTHING_THERE:
            return 0
        raise


def _names(folder: Path, skip_forbidden: bool) -> list[str]:
    try:
        return os.listdir(folder)
    except ValueError:
        return []
    except OSError as error:
        if error.errno in _NOTHING_THERE or (skip_forbidden and isinstance(error, PermissionError)):
            return []
        raise
