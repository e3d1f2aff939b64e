"""The keys and values that `--vary` names."""

import re
from collections.abc import Iterable
from decimal import Decimal
from typing import Final

from swapchain.errors import BadInput
from swapchain.scenario.rules import shown
from swapchain.scenario.words import Typed, value_of

MAX_RUNS: Final = 1_000_000
_NUMBER: Final = r"\s*(\d{1,18}(?:\.\d{1,18})?)\s*"


def parse_axes(texts: Iterable[str]) -> dict[str, list[str]]:
    """Reads each `--vary KEY=A,B,C`, where a value may also be START:STOP:STEP, or START:STOP for steps of 1."""
    axes: dict[str, list[str]] = {}
    for text in texts:
        key, equals, words = (part.strip() for part in text.partition("="))
        if not (key and equals and words):
            raise BadInput(f"--vary {shown(text)}: must be key=values, such as hardware.fade_ms=30,40,50")
        if key in axes:
            raise BadInput(f"--vary: {key} is given twice; put all its values in one list")
        axes[key] = [Typed(value) for word in _split(key, words) for value in _expand(key, word)]
    return axes


def _split(key: str, text: str) -> list[str]:
    """At each comma that is not inside a list, table or string, or a function's parameters."""
    words: list[str] = []
    for part in text.split(","):
        if words and _unfinished(key, words[-1]):
            words[-1] += f",{part}"
        else:
            words.append(part.lstrip())
    return [word.strip() for word in words]


def _unfinished(key: str, word: str) -> bool:
    try:
        bare = value_of(key, word) == word
    except BadInput:
        return True
    return bare and (":" in word or key.endswith("link_model")) and word.count("(") > word.count(")")


def _expand(key: str, word: str) -> list[str]:
    if not word:
        raise BadInput(f'--vary: {key}: has an empty value; write "" if that is meant')
    if not (steps := re.fullmatch(f"{_NUMBER}:{_NUMBER}(?::{_NUMBER})?", word)):
        return [word]
    start, stop, step = map(Decimal, steps.groups("1"))
    if not (step and 0 <= (stop - start) / step < MAX_RUNS):
        raise BadInput(f"--vary: {key}: {word} must rise from START to STOP, in at most {MAX_RUNS:,} steps")
    return [f"{start + n * step:f}" for n in range(int((stop - start) / step) + 1)]
