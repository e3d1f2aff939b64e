"""Turns a function's `view.state` into bytes after each call, and back before the next.

So a checkpoint holds only bytes, a call that fails changes nothing, and an earlier call can be repeated as it was.
The bytes can name no code but a few containers.
"""

import pickle
import sys
from collections import Counter, OrderedDict, defaultdict, deque
from importlib import import_module
from io import BytesIO
from typing import Any, Final

from swapchain.plugins.plugin import WrongAnswer


def save_state(state: dict[Any, Any]) -> bytes:
    file = BytesIO()
    _Saver(file, protocol=5).dump(state)
    return file.getvalue()


def load_state(saved: bytes) -> dict[Any, Any]:
    state: dict[Any, Any] = _Loader(BytesIO(saved)).load() if saved else {}
    return state


def _array(contents: bytes, kind: str, shape: tuple[int, ...] | None) -> object:
    """With no shape it is a scalar."""
    array = import_module("numpy").frombuffer(contents, kind)
    return array[0] if shape is None else array.reshape(shape).copy()


def _matrix(array: object) -> object:
    return import_module("numpy").asmatrix(array)


_CONTAINERS: Final = (Counter, OrderedDict, defaultdict, deque, complex, range)
_NAMED: Final[dict[tuple[str, str], Any]] = {
    (each.__module__, each.__name__): each
    for each in (*_CONTAINERS, _array, _matrix, dict, float, int, list, set)
}


class _Saver(pickle.Pickler):
    def reducer_override(self, each: Any) -> Any:
        """It is not called for numbers, texts, lists, tuples, dicts and sets."""
        kind = type(each)
        if kind in _CONTAINERS or any(each is named for named in _NAMED.values()):
            return NotImplemented
        numpy = sys.modules.get("numpy")
        if numpy and isinstance(each, numpy.ndarray | numpy.generic) and each.dtype.kind in "biufcU":
            plain = numpy.asarray(each)
            if kind is numpy.matrix:
                return _matrix, (plain,)
            if kind in (numpy.ndarray, each.dtype.type):
                return _array, (plain.tobytes(), plain.dtype.str, each.shape if each is plain else None)
        raise WrongAnswer(
            f"put {each!r:.80} in view.state, which holds only numbers, texts, NumPy arrays and Python's containers"
        )


class _Loader(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        return _NAMED[module, name]
