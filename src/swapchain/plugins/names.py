"""How a scenario names a function: `module:function`, or `module:function(name=value, ...)` with its parameters."""

import ast
import re
from collections.abc import Mapping
from typing import Any, NamedTuple


class FunctionName(NamedTuple):
    module: str
    function: str
    parameters: Mapping[str, Any]

    @classmethod
    def parse(cls, text: str) -> "FunctionName":
        """Raises `ValueError`. Nothing in the text is run."""
        parts = re.fullmatch(r"((?!\d)\w+(?:\.(?!\d)\w+)*):((?!\d)\w+) ?(\(.*\))?", text)
        if not parts:
            raise ValueError('must have the form "module:function"')
        try:
            call = ast.parse(f"f{parts[3] or '()'}", mode="eval").body
            if isinstance(call, ast.Call) and isinstance(call.func, ast.Name) and not call.args:
                parameters = {each.arg: ast.literal_eval(each.value) for each in call.keywords if each.arg}
                if len(parameters) == len(call.keywords):
                    return cls(parts[1], parts[2], parameters)
        except (SyntaxError, ValueError, TypeError, RecursionError, MemoryError):
            pass
        raise ValueError(
            "must give each parameter once, as name=value, with a finite number, quoted text or a list"
        )

    def __str__(self) -> str:
        parameters = ", ".join(f"{name}={value!r}" for name, value in sorted(self.parameters.items()))
        return f"{self.module}:{self.function}" + (f"({parameters})" if parameters else "")
