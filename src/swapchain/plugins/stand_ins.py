"""What a copy has in place of a few libraries' functions, which would reach outside it with no audit event."""

import sys
from collections.abc import Callable, Iterator, MutableMapping
from functools import partial
from types import ModuleType
from typing import Any, Final, NoReturn

from swapchain.plugins.file_guard import refuse

OF_THE_ENVIRONMENT: Final = frozenset({"environ", "environb", "getenv", "getenvb"})
# By library, whether a name is among them.
_REPLACED: Final[dict[str, Callable[[str], bool]]] = {
    "os": OF_THE_ENVIRONMENT.__contains__,
    "importlib": "import_module".__eq__,
    "sys": "modules".__eq__,
    "polars": lambda name: name.startswith(("read_", "scan_")),
}


class Environment(MutableMapping[str, str]):
    """The variables that the code spells out, as they were when it was sealed. One that was not set is None."""

    def __init__(self) -> None:
        self.sealed: dict[str, str | None] = {}

    def __getitem__(self, name: str) -> str:
        if name not in self.sealed:
            refuse(f"read the environment variable {name!r} by a computed name")
        if (value := self.sealed[name]) is None:
            raise KeyError(name)
        return value

    def __setitem__(self, name: str, value: str) -> None:
        self.sealed[name] = value

    def __delitem__(self, name: str) -> None:
        self.sealed[name] = None

    def __iter__(self) -> Iterator[str]:
        refuse("listed the environment")

    def __len__(self) -> int:
        return len([*iter(self)])

    def replacements(self) -> dict[str, Any]:
        """For `os`."""

        def getenv(key: str, default: Any = None) -> Any:
            return self.get(key, default)

        return {"environ": self, "environb": self, "getenv": getenv, "getenvb": getenv}


def replaced_objects() -> dict[int, tuple[ModuleType, str]]:
    """By id, for code that has imported one by its name."""
    return {
        id(value): (sys.modules[library], name)
        for library in _REPLACED.keys() & sys.modules.keys()
        for name, value in vars(sys.modules[library]).items()
        if _REPLACED[library](name)
    }


def stand_in(library: ModuleType, replacements: dict[str, Any]) -> ModuleType:
    """The library itself, if nothing of it is replaced."""
    if (is_replaced := _REPLACED.get(library.__name__)) is None:
        return library
    module = ModuleType(library.__name__)
    for name in filter(is_replaced, vars(library)):
        setattr(module, name, replacements.get(name, partial(_read, name)))
    vars(module)["__getattr__"] = partial(getattr, library)
    return module


def _read(function: str, *_: object, **__: object) -> NoReturn:
    refuse(f"used Polars' {function}", "read the table")
