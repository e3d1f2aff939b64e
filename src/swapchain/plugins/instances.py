"""Copies an object of a user's class as it is, and puts it together again without running any of their methods.

`pickle` hands the contents to the class's `__new__`, `__init__`, `__setitem__`, `append` or `__setattr__`. A class that
turns milliseconds into microseconds there would do so a second time. So its library's base class does that work.
"""

import copyreg
import sys
from collections.abc import Callable
from enum import Enum
from threading import local
from typing import Any, Final

_HOOKS: Final = frozenset({"__reduce__", "__reduce_ex__", "__getstate__", "__setstate__"})
_NEW_OBJECT: Final = vars(copyreg)["__newobj__"]


def reduce_instance(value: Any, is_own: Callable[[str], bool]) -> Any:
    """A class that says how it is pickled is taken at its word."""
    kind = type(value)
    own = [each for each in kind.__mro__ if is_own(each.__module__)]
    defined = {name for each in own for name in vars(each)}
    if defined & _HOOKS or kind in copyreg.dispatch_table or isinstance(value, Enum):
        return _reduce_as_it_says(value)
    layout: Any = kind
    while layout in own:
        layout = layout.__base__
    base: Any = next(each for each in kind.__mro__ if each not in own and layout in each.__mro__)
    if base is local:
        return _blank, (kind, base, ()), (vars(value), None), None, None, set_attributes
    if isinstance(reduced := value.__reduce_ex__(5), str):
        return reduced
    padded: tuple[Any, ...] = (*reduced, None, None, None)
    make, arguments, state, items, entries = padded[:5]
    added = None  # by the subclass, if the base leaves that out
    if make is kind or isinstance(value, getattr(sys.modules.get("numpy"), "ndarray", ())):
        variables, slots = _attributes_of(value)
        added = variables, {name: each for name, each in (slots or {}).items() if not hasattr(base, name)}
    if state is not None and not hasattr(kind, "__setstate__"):
        state, added = None, _as_pair(state)
    if make is kind:
        make, arguments = _made_by_base, (kind, base, arguments)
    elif make is _NEW_OBJECT and "__getnewargs__" in defined:  # as in a named tuple
        make, arguments = _blank, (kind, base, getattr(base, "__getnewargs__", lambda _: ())(value))
    elif make is _NEW_OBJECT:
        make, arguments = _blank, (kind, base, arguments[1:])
    contents = items and [*base.__iter__(value)], entries and [*base.items(value)]
    return make, arguments, (base, state, added, *contents), None, None, _fill


def _reduce_as_it_says(value: Any) -> Any:
    """`pickle` would ask the `__getattr__` of an empty object for `__setstate__`."""
    if not hasattr(type(value), "__getattr__") or hasattr(type(value), "__setstate__"):
        return NotImplemented
    make, arguments, state, items, entries = (*value.__reduce_ex__(5), None, None, None)[:5]
    if not isinstance(state, dict):
        return NotImplemented
    return make, arguments, (state, None), items, entries, set_attributes


def reduce_wrapper(value: Any) -> Any:
    """Of a library's decorator, which would look for the user's function in its module."""
    kind: Any = type(value)
    if kind.__reduce__ is object.__reduce__ or not isinstance(value.__reduce__(), str):
        return NotImplemented
    return _blank, (kind, object, ()), _attributes_of(value), None, None, set_attributes


def _attributes_of(value: object) -> tuple[Any, Any]:
    return _as_pair(object.__getstate__(value))


def _as_pair(state: Any) -> tuple[Any, Any]:
    """Those of its dictionary, and those of its slots."""
    return state if isinstance(state, tuple) else (state, None)


def _blank(kind: type, base: Any, arguments: tuple[Any, ...]) -> Any:
    return base.__new__(kind, *arguments)


def _made_by_base(kind: type, base: Any, arguments: tuple[Any, ...]) -> Any:
    value = _blank(kind, base, arguments)
    if base.__init__ is not object.__init__:
        base.__init__(value, *arguments)
    return value


def _fill(value: Any, parts: tuple[Any, ...]) -> None:
    base, state, added, items, entries = parts
    for item in items or ():
        base.append(value, item)
    for key, item in entries or ():
        base.__setitem__(value, key, item)
    if state is not None:
        value.__setstate__(state)
    set_attributes(value, added or (None, None))


def set_attributes(value: object, attributes: tuple[Any, Any]) -> None:
    variables, slots = attributes
    if variables:
        vars(value).update(variables)
    for name, each in (slots or {}).items():
        object.__setattr__(value, name, each)
