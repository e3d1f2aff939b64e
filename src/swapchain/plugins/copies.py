"""Copies of the user's functions, with all that they refer to, for another process."""

import csv
import gc
import os
import sqlite3
import sys
from collections import ChainMap
from collections.abc import Collection, Mapping
from contextlib import ExitStack, closing, suppress
from dis import opmap
from functools import cache, lru_cache, partial, wraps
from io import BufferedWriter, BytesIO, StringIO, TextIOWrapper
from threading import Lock, RLock, local
from types import CodeType, ModuleType
from typing import Any, ClassVar, Final

from swapchain.plugins import reads
from swapchain.plugins.own_code import is_native

_KEYWORDS: Final = "keywords follow", ...  # in a cache's key
_CSV_WRITER: Final = type(csv.writer(StringIO()))
_NEW_LOCKS: Final = {type(Lock()): lambda _: (Lock, ()), type(RLock()): lambda _: (RLock, ())}


def is_importable(function: Any) -> bool:
    module, own = getattr(function, "__module__", ""), getattr(function, "__name__", "")
    return module != "__main__" and getattr(sys.modules.get(module), own, None) is function


def copy_of(
    function: Any,
    modules: Collection[str],
    recipes: Mapping[int, Any] = {},
    reducers: Mapping[type, Any] = {},
    tables: Mapping[str, str] = {},
) -> bytes:
    """Of the function and, if any of its code has an `import` statement, of these whole modules by their names.

    A notebook's cached helpers are copied too. Left to itself, cloudpickle would only name them. Those of the modules
    keep what they hold, since it may have come from a file. `recipes` has the results of `__reduce__` for some ids,
    and `reducers` gives them for some types. A cache's entry that has no copy is made again, so the copy then loads
    only while the `tables` have these digests.
    """
    import cloudpickle

    loaded = {name: sys.modules[name] for name in modules}
    imported: dict[str, ModuleType] = {}
    recipes = dict(recipes)

    def reduce_cached(helper: Any) -> Any:
        if is_importable(helper) and helper.__module__ not in loaded:
            return helper.__name__
        held, needed = [], dict[str, str]()
        for key, result in _held_by(helper) if loaded else []:
            if _can_be_copied((key, result), recipes, reducers):
                held.append((key, result))
            elif _holds_no_data(result):
                continue
            elif _can_be_copied((key, result), recipes, reducers, logs := dict[int, Any]()):
                recipes.update(logs)
                held.append((key, result))
            else:
                needed.update(tables)
        return _cached, (helper.__wrapped__, helper.cache_parameters(), held, needed)

    class Pickler(cloudpickle.Pickler):  # type: ignore[misc]
        dispatch_table: ClassVar[Any] = ChainMap(
            {type(cache(id)): reduce_cached, **reducers}, cloudpickle.Pickler.dispatch_table
        )

        def reducer_override(self, value: object) -> Any:
            if isinstance(value, CodeType) and opmap["IMPORT_NAME"] in value.co_code[::2]:
                imported.update(loaded)
            return recipes.get(id(value)) or super().reducer_override(value)

    with ExitStack() as undo:
        for name in loaded.keys() - cloudpickle.list_registry_pickle_by_value():
            cloudpickle.register_pickle_by_value(loaded[name])
            undo.callback(cloudpickle.unregister_pickle_by_value, loaded[name])
        Pickler(copy := BytesIO()).dump((function, imported))  # which is full by the time that its turn comes
    return copy.getvalue()


def copy_for_successor(function: Any, modules: Collection[str]) -> bytes:
    """For a process that has tried to import the modules again. It has its own of such things as their connections.

    A native library's object is not among those, since the import may have filled it from a table that has changed.
    """
    recipes: dict[int, Any] = {}
    for module in modules:
        for name, value in vars(sys.modules[module]).items():
            if _is_a_log(value):
                recipes[id(value)] = _reopening(value)
            elif isinstance(value, sqlite3.Connection | sqlite3.Cursor):
                recipes[id(value)] = _database, (module, name, _in_memory(value), reads.tables(of_calls=True))
            elif type(value) not in _NEW_LOCKS and _holds_no_data(value):
                recipes[id(value)] = _namesake, (module, name)
            elif isinstance(value, local):
                recipes[id(value)] = _namesake, (module, name), vars(value)
    return copy_of(function, modules, recipes, _NEW_LOCKS, reads.tables())


def _is_a_log(file: object) -> bool:
    return (
        isinstance(file, TextIOWrapper)
        and isinstance(file.buffer, BufferedWriter)  # a compressed one could not go on as plain text
        and not (file.closed or file.readable())
        and os.path.isfile(str(file.name))
    )


def _reopening(log: Any) -> Any:
    return _reopen, (os.path.abspath(log.name), log.encoding)


def _recipe_for_log(value: Any) -> Any:
    """For an uncompressed log, or a CSV writer to one. Otherwise None."""
    if isinstance(value, _CSV_WRITER) and _recipe_for_log(file := _file_of(value)):
        dialect = {name: getattr(value.dialect, name) for name in dir(value.dialect) if name[0] != "_"}
        return partial(csv.writer, **dialect), (file,)
    if _is_a_log(value):
        return _reopening(value)
    return None


def _file_of(writer: Any) -> Any:
    """Only the garbage collector is told of the `write` that it calls."""
    return next((each.__self__ for each in gc.get_referents(writer) if hasattr(each, "__self__")), None)


def _reopen(log: str, encoding: str) -> Any:
    return open(log, "a", buffering=1, encoding=encoding)


def _in_memory(handle: Any) -> dict[str, bytes]:
    """The contents of a connection's or a cursor's databases that have no file, by their names."""
    database, images = getattr(handle, "connection", handle), {}
    with suppress(sqlite3.Error):  # it is closed
        # Unlike its own cursors, this one gives plain rows.
        for _, name, file in sqlite3.Cursor(database).execute("PRAGMA database_list").fetchall():
            if not file:
                with suppress(sqlite3.Error):  # it is empty
                    images[os.fsdecode(name)] = database.serialize(name=os.fsdecode(name))
    return images


def _namesake(module: str, name: str) -> Any:
    return getattr(sys.modules[module], name)


def _database(module: str, name: str, images: dict[str, bytes], tables: Mapping[str, str]) -> Any:
    """The new import's, which has its settings and functions, with the contents that it had."""
    handle = _namesake(module, name)
    if not isinstance(handle, sqlite3.Connection | sqlite3.Cursor):  # a call made it, and will again
        _require(tables if images else {})
        return handle
    if "main" in images and images["main"] != _in_memory(handle).get("main"):
        _refill(getattr(handle, "connection", handle), images["main"])
    if any(image != _in_memory(handle).get(each) for each, image in images.items() if each != "main"):
        raise ValueError("only the main database can be refilled")
    return handle


def _refill(database: Any, image: bytes) -> None:
    """Not with its own `deserialize`, which frees what an unfinished query still uses."""
    for cursor in gc.get_referrers(database):
        if isinstance(cursor, sqlite3.Cursor):
            with suppress(sqlite3.Error):  # it is closed
                sqlite3.Cursor.execute(cursor, "")  # ends its query
    database.rollback()
    with closing(sqlite3.connect(":memory:")) as source:
        source.deserialize(image[:18] + b"\1\1" + image[20:])  # these two bytes may say that it has a WAL
        source.backup(database)


def _require(tables: Mapping[str, str]) -> None:
    if not all(reads.has_digests(name, {digest}) for name, digest in tables.items()):
        raise ValueError("a part would be made again from another table")


def _holds_no_data(value: Any) -> bool:
    """Whether it is a handle for which a new one will do."""
    if isinstance(value, sqlite3.Connection | sqlite3.Cursor):
        return not _in_memory(value)
    if isinstance(value, local):
        return all(map(_holds_no_data, vars(value).values()))
    return _is_a_handle(value) and not is_native(type(value).__module__)


def _is_a_handle(value: Any) -> bool:
    """Something that cannot be copied itself, and not merely for what it holds."""
    try:
        value.__reduce_ex__(4)
    except Exception:
        return not (isinstance(value, type) or hasattr(value, "__globals__") or _can_be_copied(value))
    return False


def _can_be_copied(
    value: object,
    recipes: Collection[int] = (),
    reducers: Collection[type] = (),
    logs: dict[int, Any] | None = None,
) -> bool:
    """If `logs` is given, it gets recipes for those that the value holds."""
    import cloudpickle

    class Pickler(cloudpickle.Pickler):  # type: ignore[misc]
        def persistent_id(self, part: object) -> bool | None:
            if logs is not None and (recipe := _recipe_for_log(part)):
                logs[id(part)] = recipe
                if isinstance(part, _CSV_WRITER):
                    return self.persistent_id(_file_of(part))
                return True
            return id(part) in recipes or type(part) in reducers or None

    try:
        Pickler(BytesIO()).dump(value)
    except Exception:
        return False
    return True


def _held_by(helper: Any) -> list[tuple[tuple[Any, ...], Any]]:
    """An `lru_cache`'s keys and results, which only the garbage collector is shown.

    It sees the type, then a bounded cache's key, result and type for each entry, and then the dictionary of entries.
    """
    seen = gc.get_referents(helper)
    entries = next(each for each in seen if type(each) is dict)
    if helper.cache_parameters()["maxsize"] is not None:
        links = [place for place, each in enumerate(seen) if getattr(each, "__name__", 0) == "_lru_list_elem"]
        entries = {seen[place - 2]: seen[place - 1] for place in links[: helper.cache_info().currsize]}
    keys = (key if type(key) is tuple else (key,) for key in entries)
    plain = (tuple(_KEYWORDS if type(each) is object else each for each in key) for key in keys)
    return list(zip(plain, entries.values(), strict=True))


def _cached(
    function: Any,
    parameters: dict[str, Any],
    held: list[tuple[tuple[Any, ...], Any]],
    tables: Mapping[str, str] = {},
) -> Any:
    @wraps(function)
    def as_before(*arguments: Any, **options: Any) -> Any:
        key = arguments + (sum(options.items(), (_KEYWORDS,)) if options else ())
        key += tuple(map(type, (*arguments, *options.values()))) if parameters["typed"] else ()
        return known[key] if key in known else function(*arguments, **options)

    _require(tables)
    known = dict(held)
    return lru_cache(**parameters)(as_before if held else function)
