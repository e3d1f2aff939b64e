"""Functions and data frames as the values of keys. Each gets a name that this process can load it by."""

from contextlib import suppress
from functools import cache, partial
from hashlib import sha256
from pathlib import Path
from tempfile import TemporaryDirectory
from threading import Lock
from typing import Any, Final

from swapchain.errors import BadInput
from swapchain.files.durable import write_durably
from swapchain.files.presence import exists
from swapchain.plugins.libraries import is_importable
from swapchain.plugins.names import FunctionName
from swapchain.plugins.seals import seal_object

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
    """Its own name if it can be imported. Any other, such as a notebook's, is sealed at once."""
    if isinstance(function, partial) and not function.args:
        name = str(FunctionName.parse(name_of(function.func))._replace(parameters=function.keywords))
        with suppress(ValueError):  # a parameter cannot be written out
            return str(FunctionName.parse(name))
    if is_importable(function) and "." not in function.__qualname__:
        return f"{function.__module__}:{function.__qualname__}"
    return seal_object(function)


def _kept(pattern: str, content: bytes) -> Path:
    """A file that is named by its content, and lasts as long as this process."""
    with _KEEPING:
        file = Path(_folder().name) / pattern.format(sha256(content).hexdigest()[:12])
        if not exists(file):
            write_durably(file, content)
    return file


@cache
def _folder() -> TemporaryDirectory[str]:
    return TemporaryDirectory(prefix="swapchain-")
