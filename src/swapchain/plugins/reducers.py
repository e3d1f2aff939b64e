"""How to copy the common things that cloudpickle cannot copy, or copies wrongly."""

import gc
import logging
from collections.abc import Callable
from functools import cache, lru_cache, wraps
from io import StringIO, TextIOWrapper
from threading import Lock, RLock, local
from typing import Any, Final, NewType, ParamSpec, TypeVar, TypeVarTuple
from weakref import WeakKeyDictionary

import cloudpickle

_KEYWORDS: Final = "keywords follow", ...  # in a cache's key


def _reduce_cache(helper: Any) -> Any:
    """With what it holds, since that may have come from a file.

    Only the garbage collector is shown that. It sees the type, then a bounded cache's key, result and type for each
    entry, and then the dictionary of entries.
    """
    seen = gc.get_referents(helper)
    entries = next(each for each in seen if type(each) is dict)
    if helper.cache_parameters()["maxsize"] is not None:
        links = [place for place, each in enumerate(seen) if _name_of(each) == "_lru_list_elem"]
        entries = {seen[place - 2]: seen[place - 1] for place in links[: helper.cache_info().currsize]}
    keys = (key if isinstance(key, tuple) else (key,) for key in entries)
    plain = (tuple(_KEYWORDS if type(each) is object else each for each in key) for key in keys)
    held = dict(zip(plain, entries.values(), strict=True))
    return _cached, (helper.__wrapped__, helper.cache_parameters(), bool(held)), held, None, None, _refill


def _name_of(kind: object) -> str:
    return kind.__name__ if isinstance(kind, type) else ""


def _cached(function: Any, parameters: dict[str, Any], was_filled: bool) -> Any:
    @wraps(function)
    def as_before(*arguments: Any, **options: Any) -> Any:
        key = arguments + (sum(options.items(), (_KEYWORDS,)) if options else ())
        key += tuple(map(type, (*arguments, *options.values()))) if parameters["typed"] else ()
        return helper.held[key] if key in helper.held else function(*arguments, **options)

    helper: Any = lru_cache(**parameters)(as_before if was_filled else function)
    return helper


def _refill(helper: Any, held: dict[Any, Any]) -> None:
    def clear() -> None:
        held.clear()
        type(helper).cache_clear(helper)

    helper.held, helper.cache_clear = held, clear


def _reduce_file(file: TextIOWrapper) -> Any:
    """A `with` at a module's top leaves a closed one behind."""
    return (_closed_file, ()) if file.closed else cloudpickle.Pickler.dispatch_table[TextIOWrapper](file)


def _closed_file() -> StringIO:
    (file := StringIO()).close()
    return file


def _reduce_logger(logger: logging.Logger) -> Any:
    return _logger, (logger.name, logger.getEffectiveLevel())


def _logger(name: str, level: int) -> logging.Logger:
    """In a process that has not run the import, which may have set up handlers, it writes to standard error."""
    logger = logging.getLogger(name)
    if not logger.hasHandlers() and level < logger.getEffectiveLevel():
        logger.setLevel(level)
        logger.addHandler(logging.StreamHandler())
    return logger


REDUCERS: Final[dict[Any, Callable[[Any], Any]]] = {
    type(cache(id)): _reduce_cache,
    type(Lock()): lambda _: (Lock, ()),
    type(RLock()): lambda _: (RLock, ()),
    local: lambda own: (local, (), vars(own)),
    TextIOWrapper: _reduce_file,
    logging.Logger: _reduce_logger,
    logging.RootLogger: _reduce_logger,
    WeakKeyDictionary: lambda table: (WeakKeyDictionary, (dict(table),)),  # `singledispatch` has one
    # These would be looked up in their modules.
    NewType: lambda kind: (NewType, (kind.__name__, kind.__supertype__)),
    **dict.fromkeys((TypeVar, ParamSpec, TypeVarTuple), lambda each: (type(each), (each.__name__,))),
}
