"""Makes a Python hash each text as every such Python does. This module is quick to load."""

import os
import sys
from typing import Final

FIXED_HASHES: Final = {"PYTHONHASHSEED": "0"}


def has_fixed_hashes() -> bool:
    return not sys.flags.hash_randomization


def fix_hashes_of_children() -> None:
    os.environ.update(FIXED_HASHES)


def restart_with_fixed_hashes(program: str) -> None:
    """Only if the arguments are those that this process was started with, and not a caller's own.

    A Python that ignores its environment would ignore the seed too. Then a plain one runs `program` without the rest.
    """
    if has_fixed_hashes() or sys.orig_argv[1 - len(sys.argv) :] != sys.argv[1:]:
        return
    arguments, environment = sys.orig_argv[1:], dict(os.environ)
    if sys.flags.ignore_environment:
        arguments = ["-c", f"import sys; sys.path[:] = {sys.path!r}; {program}", *sys.argv[1:]]
        environment = {name: value for name, value in environment.items() if not name.startswith("PYTHON")}
    os.execve(sys.executable, [sys.executable, *arguments], environment | FIXED_HASHES)
