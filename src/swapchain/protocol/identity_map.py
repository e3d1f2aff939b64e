"""A mapping from identities, or node numbers, to objects, which looks at no object but the one that it returns.

A `dict` needs an object for each key, and follows three pointers to compare it. With hundreds of nodes taking turns,
each of those is a cache miss. This is a hash table with linear probing, over an array of machine words.
"""

from typing import Final, Generic, TypeVar, cast

from librt.vecs import vec
from mypy_extensions import i64

_T = TypeVar("_T")
_FREE: Final = -1
_FEWEST: Final = 16  # places; there are always at least twice as many as keys


class IdentityMap(Generic[_T]):
    """Keys are never negative."""

    def __init__(self) -> None:
        self._keys = vec[i64]([_FREE] * _FEWEST)
        self._values = vec[object]([None] * _FEWEST)  # a list's items would be one more pointer away
        self._count: i64 = 0

    def __contains__(self, key: i64) -> bool:
        return self._keys[self._place(key)] == key

    def __len__(self) -> int:
        return self._count

    def __getitem__(self, key: i64) -> _T:
        place = self._place(
            key
        )  # not `_find`: every message comes here, and a call costs as much as the search
        if self._keys[place] != key:
            raise KeyError(key)
        return cast(_T, self._values[place])

    def get(self, key: i64) -> _T | None:
        place = self._place(key)
        return cast(_T, self._values[place]) if self._keys[place] == key else None

    def __setitem__(self, key: i64, value: _T) -> None:
        place = self._place(key)
        self._values[place] = value
        if self._keys[place] == _FREE:
            self._keys[place] = key
            self._count += 1
            if 2 * self._count > len(self._keys):
                self._grow()

    def __delitem__(self, key: i64) -> None:
        self._vacate(self._find(key))

    def _vacate(self, gap: i64) -> None:
        mask = len(self._keys) - 1
        self._count -= 1
        place = gap + 1 & mask
        while (later := self._keys[place]) != _FREE:  # a key moves back if a search for it passes the gap
            if place - _hash(later) & mask >= place - gap & mask:
                self._keys[gap] = later
                self._values[gap] = self._values[place]
                gap = place
            place = place + 1 & mask
        self._keys[gap] = _FREE
        self._values[gap] = None

    def pop(self, key: i64) -> _T | None:
        place = self._place(key)
        if self._keys[place] != key:
            return None
        value = cast(_T, self._values[place])
        self._vacate(place)
        return value

    def keys(self) -> list[int]:
        """A copy, in order."""
        return sorted([key for key in self._keys if key != _FREE])

    def values(self) -> list[_T]:
        """A copy, in the order of the keys."""
        return [cast(_T, self._values[self._place(key)]) for key in self.keys()]

    def unordered(self) -> list[_T]:
        """The `values` in an order that depends only on what was done to the map, which is quicker."""
        return [cast(_T, self._values[at]) for at in range(len(self._keys)) if self._keys[at] != _FREE]

    def _find(self, key: i64) -> i64:
        place = self._place(key)
        if self._keys[place] == _FREE:
            raise KeyError(key)
        return place

    def _place(self, key: i64) -> i64:
        """Where the key is, or would go."""
        mask = len(self._keys) - 1
        place = _hash(key) & mask
        while self._keys[place] != key and self._keys[place] != _FREE:
            place = place + 1 & mask
        return place

    def _grow(self) -> None:
        keys, values = self._keys, self._values
        self._keys = vec[i64]([_FREE] * (2 * len(keys)))
        self._values = vec[object]([None] * (2 * len(keys)))
        for old in range(len(keys)):
            if keys[old] != _FREE:
                place = self._place(keys[old])
                self._keys[place] = keys[old]
                self._values[place] = values[old]


def _hash(key: i64) -> i64:
    return ((key ^ key >> 16) & 0xFFFFFFFF) * 0x61C88647 >> 24
