"""A priority queue of numbers: a binary heap in two arrays, where `heapq` would need a tuple for each item."""

from librt.vecs import append, vec
from mypy_extensions import i64


class Heap:
    """Gives back the item with the least weight first, and of equal weights the least item."""

    def __init__(self) -> None:
        self.size: i64 = 0
        self._weights = vec[float]()
        self._items = vec[i64]()

    def push(self, weight: float, item: i64) -> None:
        at = self.size
        self.size += 1
        if at == len(self._items):
            self._weights = append(self._weights, weight)
            self._items = append(self._items, item)
        self._rise(at, weight, item)

    def lower(self, weight: float, item: i64) -> None:
        """Give an item that is in the heap a lesser weight."""
        at: i64 = 0
        while self._items[at] != item:
            at += 1
        self._rise(at, weight, item)

    def _rise(self, at: i64, weight: float, item: i64) -> None:
        weights, items = self._weights, self._items
        while at and _before(weight, item, weights[parent := at - 1 >> 1], items[parent]):
            weights[at] = weights[parent]
            items[at] = items[parent]
            at = parent
        weights[at] = weight
        items[at] = item

    def first(self) -> i64:
        return self._items[0]

    def pop(self) -> i64:
        weights, items = self._weights, self._items
        size = self.size = self.size - 1
        first, weight, item = items[0], weights[size], items[size]
        at: i64 = 0
        while (child := 2 * at + 1) < size:
            if child + 1 < size and _before(
                weights[child + 1], items[child + 1], weights[child], items[child]
            ):
                child += 1
            if _before(weight, item, weights[child], items[child]):
                break
            weights[at] = weights[child]
            items[at] = items[child]
            at = child
        weights[at] = weight
        items[at] = item
        return first


def _before(weight: float, item: i64, other_weight: float, other_item: i64) -> bool:
    return weight < other_weight or (weight == other_weight and item < other_item)
