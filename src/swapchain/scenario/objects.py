"""Functions and data frames as the values of keys. Each gets a name that other processes on this machine can load."""

import sys
from collections.abc import Collection
from contextlib import suppress
from functools import cache, partial
from hashlib import sha256
from importlib import invalidate_caches
from pathlib import Path
from tempfile import TemporaryDirectory
from threading import Lock
from typing import Any, Final

from swapchain.errors import BadInput
from swapchain.files.durable import write_durably
from swapchain.plugins.copies import copy_of, is_importable
from swapchain.plugins.names import FunctionName

_KEEPING: Final = Lock()


def is_frame(value: object) -> bool:
    """Of Polars or pandas. Neither is imported for this."""
    return any(kind.__name__ in ("DataFrame", "LazyFrame") for kind in type(value).__mro__)


def file_of(frame: Any) -> str:
    """The frame as a CSV file, so that it gets the same checks as one."""
    try:
        if hasattr(type(frame), "to_csv"):
            text = frame.to_csv(index=any(frame.index.names))
        else:
            text = frame.lazy().collect().write_csv()
    except Exception as error:
        raise BadInput(f"the data frame is no plain table of names and numbers: {error}") from error
    return str(_kept("data-frame-{}.csv", text.encode()))


def name_of(function: Any) -> str:
    """Its own name if it can be imported. Any other, such as a notebook's, gets a module that holds a copy."""
    if isinstance(function, partial) and not function.args:
        name = str(FunctionName.parse(name_of(function.func))._replace(parameters=function.keywords))
        with suppress(ValueError):  # a parameter cannot be written out
            return str(FunctionName.parse(name))
    if is_importable(function):
        return f"{function.__module__}:{function.__name__}"
    return name_of_copy(function)


def name_of_copy(function: Any, modules: Collection[str] = ()) -> str:
    """What it refers to in these loaded modules is copied too, and not imported anew."""
    own = getattr(function, "__name__", "")
    try:
        copy = copy_of(function, modules)
    except Exception as error:
        raise BadInput(f"{own or function} cannot be copied to the nodes: {error}") from error
    own = own if own.isidentifier() else "function"
    text = f"from pickle import loads\nimport sys\n\n{own}, _modules = loads({copy!r})\nsys.modules.update(_modules)\n"
    file = _kept("copy_{}.py", text.encode())
    if str(file.parent) not in sys.path:
        sys.path.append(str(file.parent))
    invalidate_caches()
    sys.modules.pop(file.stem, None)  # what it refers to by name may have been loaded anew since
    return f"{file.stem}:{own}"


def _kept(pattern: str, content: bytes) -> Path:
    """A file that is named by its content, and lasts as long as this process."""
    with _KEEPING:
        file = Path(_folder().name) / pattern.format(sha256(content).hexdigest()[:12])
        if not file.exists():
            write_durably(file, content)
    return file


@cache
def _folder() -> TemporaryDirectory[str]:
    return TemporaryDirectory(prefix="swapchain-")
