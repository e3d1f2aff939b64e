"""Functions and data frames as the values of keys. Each gets a name that other processes on this machine can load."""

import sys
from contextlib import suppress
from functools import cache, partial
from hashlib import sha256
from importlib import invalidate_caches
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from swapchain.errors import BadInput
from swapchain.plugins.names import FunctionName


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
    module, own = getattr(function, "__module__", ""), getattr(function, "__name__", "")
    if module != "__main__" and getattr(sys.modules.get(module), own, None) is function:
        return f"{module}:{own}"
    import cloudpickle

    try:
        copy = cloudpickle.dumps(function)
    except Exception as error:
        raise BadInput(f"{own or function} cannot be copied to the nodes: {error}") from error
    own = own if own.isidentifier() else "function"
    file = _kept("copy_{}.py", f"from pickle import loads\n\n{own} = loads({copy!r})\n".encode())
    if str(file.parent) not in sys.path:
        sys.path.append(str(file.parent))
    invalidate_caches()
    return f"{file.stem}:{own}"


def _kept(pattern: str, content: bytes) -> Path:
    """A file that is named by its content, and lasts as long as this process."""
    file = Path(_folder().name) / pattern.format(sha256(content).hexdigest()[:12])
    if not file.exists():
        file.write_bytes(content)
    return file


@cache
def _folder() -> TemporaryDirectory[str]:
    return TemporaryDirectory(prefix="swapchain-")
