"""How a scenario names a function: `module:function`, or `module:function(name=value, ...)` with its parameters."""

import ast
import re
from collections.abc import Mapping
from typing import Any, Final, NamedTuple, get_args

from msgspec import Struct
from msgspec.structs import asdict

from swapchain.formats.scenario_model import Link, Scenario

_TEXTS_OF_A_LINK: Final = [
    name for name, kind in Link.__annotations__.items() if str in (kind, *get_args(kind))
]


class FunctionName(NamedTuple):
    module: str
    function: str
    parameters: Mapping[str, Any]

    @classmethod
    def parse(cls, text: str, built_in: bool = False) -> "FunctionName":
        """Raises `ValueError`. Nothing in the text is run. A `built_in` one may have no module."""
        parts = re.fullmatch(r"(?:((?!\d)\w+(?:\.(?!\d)\w+)*):)?((?!\d)\w+) ?(\(.*\))?", text)
        if not parts or not (parts[1] or built_in):
            form = "function(name=value)" if built_in else "module:function"
            raise ValueError(f'must have the form "{form}"')
        try:
            call = ast.parse(f"f{parts[3] or '()'}", mode="eval").body
            if isinstance(call, ast.Call) and isinstance(call.func, ast.Name) and not call.args:
                parameters = {each.arg: ast.literal_eval(each.value) for each in call.keywords if each.arg}
                if len(parameters) == len(call.keywords):
                    return cls(parts[1] or "", parts[2], parameters)
        except (SyntaxError, ValueError, TypeError, RecursionError, MemoryError):
            pass
        raise ValueError(
            "must give each parameter once, as name=value, with a finite number, quoted text or a list"
        )

    def __str__(self) -> str:
        parameters = ", ".join(f"{name}={value!r}" for name, value in sorted(self.parameters.items()))
        return self.bare + (f"({parameters})" if parameters else "")

    @property
    def bare(self) -> str:
        """Without the parameters."""
        return f"{self.module}:{self.function}" if self.module else self.function


def is_of_a_session(function: str) -> bool:
    """Whether it is the name that a function got because no import gives it, such as a notebook's."""
    return re.match(r"copy_[0-9a-f]{12}:", function) is not None


def named_functions(scenario: Scenario) -> dict[str, str]:
    """Each `module:function` in any of its sections or links, with the first key that names it."""
    sections = {key: each for key, each in asdict(scenario).items() if isinstance(each, Struct)}
    texts = [
        (f"{key}.{name}", value) for key, each in sections.items() for name, value in asdict(each).items()
    ]
    texts += [(f"links: {name}", getattr(link, name)) for name in _TEXTS_OF_A_LINK for link in scenario.links]
    named = (each for each in reversed(texts) if isinstance(each[1], str) and re.match(r"[\w.]+:", each[1]))
    return {FunctionName.parse(text).bare: key for key, text in named}
