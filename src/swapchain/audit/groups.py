"""Numbers for identities, and what each group of rows comes to.

A table by number has one row more at its end, which stands for what has no number. So the place -1 needs no care.
"""

from typing import Final

import numpy as np

from swapchain.audit.rows import NEVER, RowIndex, Rows, distinct

_SPREAD: Final = 0x61C8864680B583EB


def keyed(*parts: Rows) -> Rows:
    """One word for each row of these columns. Two different rows have the same with a chance of 1 in 2**64."""
    keys: Rows = parts[0].astype(np.int64)
    for part in parts[1:]:
        keys = keys * _SPREAD + part
    return keys


class Numbering:
    """Gives each different row of some columns a number from 0."""

    def __init__(self, *parts: Rows) -> None:
        keys = keyed(*parts)
        self._index = RowIndex(known := distinct(keys))
        self.numbers = self._index.find(keys)
        self.size = len(known) + 1

    def find(self, *parts: Rows) -> Rows:
        return self._index.find(keyed(*parts))

    def is_first(self) -> Rows:
        first: Rows = first_of(self.numbers, self.size).take(self.numbers) == np.arange(len(self.numbers))
        return first


def least(groups: Rows, values: Rows, size: int, none: int = NEVER) -> Rows:
    found = np.full(size, none)
    np.minimum.at(found, groups, values.astype(np.int64))
    found[-1] = none
    return found


def most(groups: Rows, values: Rows, size: int, none: int = 0) -> Rows:
    found = np.full(size, none)
    np.maximum.at(found, groups, values.astype(np.int64))
    found[-1] = none
    return found


def count(groups: Rows, size: int) -> Rows:
    return np.bincount(groups[groups >= 0], minlength=size)


def first_of(groups: Rows, size: int) -> Rows:
    """Each group's first row, or -1."""
    found = least(groups, np.arange(len(groups)), size)
    return np.where(found < NEVER, found, -1)


def last_of(groups: Rows, size: int) -> Rows:
    return most(groups, np.arange(len(groups)), size, -1)


def at(values: Rows, places: Rows, none: int = 0) -> Rows:
    """`none` where the place is -1."""
    return np.concatenate((values, [none])).take(places)


def running_count(groups: Rows, counted: Rows) -> Rows:
    """For each row, how many of its group's rows up to and including it are counted."""
    order = np.argsort(groups, kind="stable")
    ordered, totals = groups.take(order), np.cumsum(counted.take(order))
    running = np.empty(len(groups), np.int64)
    running[order] = totals - np.append(0, totals).take(np.searchsorted(ordered, ordered))
    return running
