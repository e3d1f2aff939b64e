"""The value of a word that is typed after `--set KEY=`."""

import ast
import re
import tomllib
from contextlib import suppress
from typing import Final

from swapchain.errors import BadInput
from swapchain.scenario.rules import shown

_OPENINGS: Final = ("[", "{", '"', "'")


class Typed(str):
    """A word from the command line, as opposed to a program's text."""


def is_parameter(key: str) -> bool:
    """Whether it names a parameter of a link model, or of a function of the user's."""
    return (
        re.match(r"\s*(protocol\.(policy|route|order|admit|queue|switch)|hardware\.link_model)\.", key)
        is not None
    )


def value_of(key: str, word: str) -> object:
    """A TOML value, for a parameter also a Python literal, or else a bare word."""
    try:
        value = tomllib.loads(f"value = {word}")["value"]
    except (ValueError, RecursionError) as error:
        if is_parameter(key):
            with suppress(SyntaxError, ValueError, TypeError, RecursionError, MemoryError):
                return ast.literal_eval(word.title() if word in ("TRUE", "FALSE") else word)
        if word.startswith((*_OPENINGS, "(") if is_parameter(key) else _OPENINGS):
            kind = "TOML value or Python literal" if is_parameter(key) else "TOML value"
            raise BadInput(f"--set: {key}: {shown(word)} is not a {kind}: {error}") from None
        return float(word) if re.fullmatch(r"\d*\.\d+|\d+\.", word) else word
    return word if key == "name" and not isinstance(value, str) else value


def number_in(word: str) -> float | None:
    """None if the word is no number."""
    value = None if word.startswith(_OPENINGS) else value_of("", word)
    return value if isinstance(value, int | float) and not isinstance(value, bool) else None
