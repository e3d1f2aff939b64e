"""The values that leave a party, as messages and results.

NetQASM's outcome is a `Future`: an `int` that is 0 to JSON and `copy`, and that reads its true value from a connection.
"""

import copyreg
from collections.abc import Iterable, Mapping, Set
from copy import deepcopy
from dataclasses import fields, is_dataclass
from math import isfinite
from typing import TypeVar

from netqasm.sdk.futures import Array, Future, RegFuture

T = TypeVar("T")


def _entries(array: Array) -> list[int | None]:
    if (entries := array[:]) is None:
        raise ValueError("an array has no values until its subroutine is flushed and returns it")
    return list(entries)


for _kind in (Future, RegFuture):
    copyreg.pickle(_kind, lambda outcome: (int, (int(outcome),)))
copyreg.pickle(Array, lambda array: (list, (_entries(array),)))


def snapshot(message: T) -> T:
    """A copy that the sender can no longer change, with the outcomes' values in their place."""
    return deepcopy(message)


def for_json(value: object) -> object:
    """What JSON has no type for, such as a complex number or NaN, is given as its text."""
    if isinstance(value, Array):
        return for_json(_entries(value))
    if not getattr(
        getattr(value, "index", None), "is_unique", True
    ):  # pandas would keep one row of each name
        return for_json(value.reset_index())  # type: ignore[attr-defined]
    for method in ("to_dict", "tolist"):  # of tables and arrays, whose text leaves entries out
        if hasattr(value, method):
            return for_json(getattr(value, method)())
    if value is None or isinstance(value, bool | str) or (isinstance(value, float) and isfinite(value)):
        return value
    if isinstance(value, int):
        return int(value)
    if is_dataclass(value):
        return {field.name: for_json(getattr(value, field.name)) for field in fields(value)}
    if isinstance(value, Mapping):
        named = {str(snapshot(key)): for_json(each) for key, each in value.items()}
        if len(named) < len(value):
            raise TypeError("two keys of its result have the same text, so JSON cannot tell them apart")
        return named
    if isinstance(value, Set):
        return sorted(map(for_json, value), key=str)
    if isinstance(value, Iterable) and not isinstance(value, bytes):
        return [for_json(each) for each in value]
    if str(value) == object.__repr__(value):
        raise TypeError(
            f"its result has a {type(value).__name__}, which has no form in JSON; return its values"
        )
    return str(value)
