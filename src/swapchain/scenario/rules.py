"""What a single value may be, whether it comes from a TOML key or from a CSV cell.

A rule returns the value in its one canonical form, or raises `Unfit` with the cause. The caller knows
the place, and adds it.
"""

import difflib
import unicodedata
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from typing import Any

from swapchain.errors import BadInput
from swapchain.plugins.names import FunctionName

INVISIBLE = dict.fromkeys(map(ord, "\u00ad\u200b\u200e\u200f\u2060\ufeff"))
FORMULA_OR_COMMENT = "=+-@#"
LONGEST_NAME = 100


class Unfit(ValueError):
    """A value breaks its rule. The message is the cause, without the place."""


def tidy(text: str) -> str:
    """Text that looks the same becomes the same: accents composed, spaces single, nothing invisible."""
    if not text.isascii():
        text = unicodedata.normalize("NFC", text.translate(INVISIBLE))
    return " ".join(text.split())


def shown(value: object) -> str:
    """A user's value, fit for a one-line message."""
    text = str(value).lower() if isinstance(value, bool) else repr(value)
    return text if len(text) <= 60 else f"{text[:57]}..."


def nearest(word: str, known: Collection[str]) -> str | None:
    """The known word that this one may be a misspelling or a part of."""
    folded = {name.casefold(): name for name in known}
    word = word.casefold()[:LONGEST_NAME]
    near = difflib.get_close_matches(word, folded, n=1, cutoff=0.7)
    near = near or [name for name in folded if len(word) > 2 and word in name]
    return folded[near[0]] if near else None


def suggest(word: str, known: Collection[str]) -> str:
    """The end of a message about an unknown word: the nearest known one, or else all if they are few."""
    if near := nearest(word, known):
        return f"; did you mean {near!r}?"
    return f"; choose from {', '.join(known)}" if 0 < len(known) <= 12 else ""


class Rule:
    def check(self, value: object) -> Any:
        raise NotImplementedError

    def at(self, place: str, value: object) -> Any:
        try:
            return self.check(value)
        except Unfit as cause:
            raise BadInput(f"{place}: {cause}") from None


@dataclass(frozen=True)
class Number(Rule):
    low: float
    high: float
    whole: bool = False
    above: bool = False  # `low` itself is out
    below: bool = False  # `high` itself is out

    @property
    def is_share(self) -> bool:
        """Whether it may be given in percent."""
        return self.high <= 1

    def check(self, value: object) -> float:
        if isinstance(value, bool) or not isinstance(value, int | float):
            raise Unfit(f"must be a number, with no quotes or unit, not {shown(value)}")
        inside = self.low <= value <= self.high  # false for nan
        if not inside or (self.above and value == self.low) or (self.below and value == self.high):
            low = f"{'above' if self.above else 'at least'} {self.low:,}"
            high = f"{'below' if self.below else 'at most'} {self.high:,}"
            raise Unfit(f"must be {low} and {high}, not {shown(value)}")
        if self.whole and value != int(value):
            raise Unfit(f"must be a whole number, not {value}")
        return int(value) if self.whole else float(value)


class Text(Rule):
    def check(self, value: object) -> str:
        if not isinstance(value, str):
            raise Unfit(f"must be text in quotes, not {shown(value)}")
        if "\0" in value:
            raise Unfit(f"{shown(value)} holds a control character")
        return value.strip()


class Choice(Text):
    def __init__(self, words: Iterable[str]) -> None:
        self.words = tuple(words)

    def check(self, value: object) -> str:
        word = tidy(super().check(value)).casefold()
        if word not in self.words:
            raise Unfit(f"unknown value {shown(value)}{suggest(word, self.words)}")
        return word


class Plugin(Text):
    """A user's own code, as a `FunctionName`, or empty for none. It is imported only when a run needs it."""

    def check(self, value: object) -> str:
        name = super().check(value)
        try:
            return name and str(FunctionName.parse(name))
        except ValueError as cause:
            raise Unfit(f"{shown(value)} {cause}") from None


class Order(Choice):
    """A built-in swap order, or a `Plugin`."""

    def check(self, value: object) -> str:
        return Plugin().check(value) if isinstance(value, str) and ":" in value else super().check(value)


@dataclass(frozen=True)
class OrAuto(Rule):
    """A number, or "auto", which leaves it to the planner and is stored as None."""

    number: Number

    def check(self, value: object) -> float | None:
        if value is None or (isinstance(value, str) and tidy(value).casefold() == "auto"):
            return None
        return self.number.check(value)


class Name(Text):
    """A name that stays plain text wherever it is written later: terminal, CSV file or spreadsheet."""

    def check(self, value: object) -> str:
        name = tidy(super().check(value))
        if not 0 < len(name) <= LONGEST_NAME:
            raise Unfit(f"{shown(name)} must have 1 to {LONGEST_NAME} characters")
        if name[0] in FORMULA_OR_COMMENT:
            raise Unfit(f"{shown(name)} starts with {name[0]}, as a formula or a comment does; rename it")
        if any(unicodedata.category(letter) in ("Cc", "Cs") for letter in name):
            raise Unfit(f"{shown(name)} holds a control character")
        return name


class Flag(Rule):
    def check(self, value: object) -> bool:
        if not isinstance(value, bool):
            raise Unfit(f"must be true or false, not {shown(value)}")
        return value


@dataclass(frozen=True)
class ListOf(Rule):
    item: Rule
    example: str
    length: int | None = None

    def check(self, value: object) -> tuple[Any, ...]:
        if not isinstance(value, list) or not value or self.length not in (None, len(value)):
            raise Unfit(f"must be a list such as {self.example}, not {shown(value)}")
        return tuple(self.item.check(each) for each in value)


class NodeName(Rule):
    """The name of a node of one network; gives its number. Letter case matters only where it must."""

    def __init__(self, names: Iterable[str]) -> None:
        self.names = list(names)
        self.numbers = {name: number for number, name in enumerate(self.names)}
        self.folded: dict[str, list[str]] = {}
        for name in self.numbers:
            self.folded.setdefault(name.casefold(), []).append(name)

    def check(self, value: object) -> int:
        if isinstance(value, bool) or not isinstance(value, str | int):
            raise Unfit(f"must be a node's name, not {shown(value)}")
        name = tidy(str(value))
        if name in self.numbers:
            return self.numbers[name]
        alike = self.folded.get(name.casefold(), [])
        if len(alike) > 1:
            raise Unfit(f"{name!r} could be {' or '.join(map(repr, alike))}")
        if not alike:
            raise Unfit(f"unknown node {shown(name)}{suggest(name, self.numbers)}")
        return self.numbers[alike[0]]
