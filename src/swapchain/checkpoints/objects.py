"""Saves any graph of a node's objects, compiled or interpreted, and loads it again. No class needs a method for that.

It is `pickle`, with three changes. An object is saved blank at first, and its fields later, so a chain of any length
takes no recursion. What the loading process has anyway is saved by name. And a file can make only objects of
`_MODULES`, `_CLASSES` and some plain containers. It can run no `__init__` of theirs, set no field of an object that was
there before, and choose no path outside the folder. `setup.py` lets compiled classes be made blank, and their `Final`
fields be set.

A lambda cannot be saved. A `set` may come back in another order, so no result may depend on that.
"""

import builtins
import ctypes
import pickle
import sys
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable, Mapping, Sequence
from enum import Enum
from functools import cache, partial
from importlib import import_module
from io import BytesIO
from itertools import chain
from operator import attrgetter
from pathlib import Path
from types import BuiltinMethodType, FunctionType, MethodType, ModuleType
from typing import Any, ClassVar, Final

import mypy_extensions
from librt.strings import BytesWriter
from librt.vecs import vec
from msgspec import Struct

_MODULES: Final = tuple(  # whose classes open no file
    f"swapchain.{name}."
    for name in (
        "cluster.net.codec", "cluster.node.local_faults", "cluster.node.runtime", "formats.entries", "formats.routes",
        "formats.scenario_model", "hardware", "noise", "planning", "policies", "protocol", "runtime.applications",
        "runtime.callback_timer", "runtime.crash_points", "runtime.event_queue", "runtime.faults",
        "runtime.node_runtime", "runtime.tally", "runtime.workload", "sim.scheduler", "storage.index",
        "storage.packing",
    )
)  # fmt: skip
_CLASSES: Final = {  # of other modules. Those that open files find them by the fields that `_Loader._set` checks
    "swapchain.formats.folder": ("DrainCounts", "EngineFacts", "FaultEvent", "SeenSetback"),
    "swapchain.formats.link_timeline": ("LinkTimeline",),
    "swapchain.runtime.trace_files": ("BufferedTrace",),
    "swapchain.sim.disk": ("SimDisk",),
    "swapchain.sim.simulation": ("Simulation",),
}
# These instructions of `pickle` call anything that they are given, or set its fields.
_BARRED: Final = (
    pickle.BUILD + pickle.INST + pickle.OBJ + pickle.NEWOBJ_EX + pickle.EXT1 + pickle.EXT2 + pickle.EXT4
)
_VALUES: Final = (type(None), int, float, str, bytes, type, ModuleType)  # whose identity cannot matter
_VecKind = tuple[int, str, str, bool]  # its depth, its items' module and class, and whether None is one
_NUMBERS: Final[dict[object, _VecKind]] = {
    vec[mypy_extensions.i64]: (1, "mypy_extensions", "i64", False),
    vec[mypy_extensions.u8]: (1, "mypy_extensions", "u8", False),
    vec[float]: (1, "builtins", "float", False),
}
_BOX: Final = (
    ctypes.c_char * 16
)  # what follows the head of a `vec` object: its length, and its items' address
_PROTOCOL: Final = 5

Names = Mapping[str, object]


def save(root: object, names: Names) -> bytes:
    """A path is saved as a part of `names["folder"]`. A `_folder` must be `names["run_folder"]`."""
    file = BytesIO()
    known = {id(each): (name, each) for name, each in names.items() if not isinstance(each, _VALUES)}
    # Entering them in both sides' memos spares a call of `persistent_id` for every number and string.
    file.write(pickle.PROTO + bytes([_PROTOCOL]))
    for name, _ in known.values():
        file.write(pickle.PERSID + name.encode() + b"\n" + pickle.MEMOIZE + pickle.POP)
    saver = _Saver(file, names.get("folder"))
    saver.memo = {key: (number, each) for number, (key, (_, each)) in enumerate(known.items())}
    saver.dump(root)
    while saver.unfilled:
        unfilled, saver.unfilled = saver.unfilled, defaultdict(list)
        saver.dump([(objects, _fields(kind, objects)) for kind, objects in unfilled.items()])
    saver.dump(None)
    return file.getvalue()


def load(saved: bytes, names: Names) -> Any:
    try:
        return _Loader(BytesIO(saved), names).load_all()
    except pickle.UnpicklingError:
        raise
    except Exception as error:
        raise pickle.UnpicklingError(repr(error)) from error


def fields_of(name: str, owner: object) -> dict[str, object]:
    """For `names`: the fields of an object that every process makes alike."""
    fields = owner.__getstate__()
    assert isinstance(fields, dict)
    return {f"{name}.{field}": value for field, value in fields.items()}


def constants() -> dict[str, object]:
    """For `names`: the modules' own objects, which may be compared by identity, and the built-in policies."""
    return {
        f"{module.__name__}:{name}": value
        for module in _modules()
        for name, value in vars(module).items()
        if _is_constant(name, value)
    }


def _is_constant(name: str, value: object) -> bool:
    is_policy = name == "policy" and _holds_ours(getattr(value, "__module__", ""))
    plain = name.startswith("__") or isinstance(value, _VALUES) or type(value).__module__ == "typing"
    return not plain and (is_policy or not callable(value))


def prepare() -> None:
    """Before forking nodes: look at every module now, or each node would copy all their pages to do so."""
    for kind in chain.from_iterable(_classes().values()):
        if _starts_blank(kind):
            _getter(kind)
            _recipe(kind)


class _Saver(pickle.Pickler):
    def __init__(self, file: BytesIO, folder: Any) -> None:
        super().__init__(file, _PROTOCOL)
        self.unfilled: dict[Any, list[object]] = defaultdict(list)
        self._folder = folder
        self._vecs: dict[bytes, object] = {}

    def reducer_override(self, each: Any) -> Any:
        kind: Any = type(each)
        if _starts_blank(kind):
            self.unfilled[kind].append(each)
            return _recipe(kind)
        if isinstance(each, vec):
            return self._vec(each)
        if isinstance(each, MethodType | BuiltinMethodType) and _is_ours(type(each.__self__)):
            return _method, (each.__self__, each.__name__)
        if kind is partial:
            return _partial, (each.func, each.args, each.keywords)
        if kind is BytesWriter:
            return _writer, (each.getvalue(),)
        if kind is memoryview:
            return _view, (each.obj, each.format)
        if isinstance(each, Path):
            return _path, (self._folder, str(each.relative_to(self._folder)))
        named = isinstance(each, type | FunctionType | BuiltinMethodType)
        if named and not _may_be_called(each):
            raise pickle.PicklingError(f"a checkpoint cannot hold {each!r}")
        return NotImplemented

    def _vec(self, box: Any) -> Any:
        """Compiled fields that share a `vec` each give another box, with the same length and address in it."""
        contents = _BOX.from_address(id(box) + object.__basicsize__).raw
        if len(box) and (first := self._vecs.setdefault(contents, box)) is not box:
            return _same, (first,)
        if (kind := _NUMBERS.get(type(box))) is not None:
            view = memoryview(box)
            return _numbers, (kind, view.tobytes(), view.format)
        empty = box[:0]
        for kind, example in _kinds_named(repr(empty)):
            if example == empty:
                return _vec, (kind, list(box))
        raise pickle.PicklingError(f"a checkpoint cannot hold a {empty!r}")


class _Loader(pickle._Unpickler):  # noqa: SLF001
    """The one that is written in Python, since only its instructions can be changed."""

    stack: list[Any]

    def __init__(self, file: BytesIO, names: Names) -> None:
        super().__init__(file)
        self._names = names
        self._callable: dict[int, object] = {}  # by id, as is the next
        self._blanks: dict[int, object] = {}

    def load_all(self) -> Any:
        root = self.load()
        while batch := self.load():
            for blanks, fields in batch:
                if isinstance(fields, tuple):
                    names = _field_names(blanks[0].__class__)
                    for place, name in enumerate(names):
                        self._set(blanks, name, fields[0][place :: len(names)])
                else:
                    for blank, named in zip(blanks, fields, strict=True):
                        for name, value in named.items():
                            self._set([blank], name, [value])
        return root

    def _set(self, blanks: list[object], name: str, values: Sequence[Any]) -> None:
        for blank, value in zip(blanks, values, strict=True):
            if id(blank) not in self._blanks or name.startswith("__"):
                raise pickle.UnpicklingError(f"{name} is no field of a saved object")
            if (name == "_folder" and value is not self._names["run_folder"]) or (
                name == "_path" and not (isinstance(value, Path) and self._names["folder"] in value.parents)
            ):
                raise pickle.UnpicklingError(f"{value} is outside the run's folder")
            setattr(blank, name, value)

    def _reduce(self) -> None:
        arguments, function = self.stack.pop(), self.stack.pop()
        if id(function) not in self._callable:
            raise pickle.UnpicklingError(f"{function!r} is none of swapchain's classes")
        self.stack.append(made := function(*arguments))
        if function is _blank:
            self._blanks[id(made)] = made

    dispatch: ClassVar[dict[int, Callable[[Any], None]]] = {
        code: step
        for code, step in pickle._Unpickler.dispatch.items()  # noqa: SLF001
        if code not in _BARRED
    } | {pickle.REDUCE[0]: _reduce}

    def persistent_load(self, name: str) -> object:
        module, colon, constant = name.partition(":")
        if not colon:
            return self._names[name]
        if not _holds_ours(module) or not _is_constant(constant, found := vars(_module(module))[constant]):
            raise pickle.UnpicklingError(f"{name} is none of swapchain's constants")
        return found

    def find_class(self, module: str, name: str) -> Any:
        found = _OTHERS.get((module, name)) or vars(_module(module)).get(name)
        if not _may_be_called(found):
            raise pickle.UnpicklingError(f"{module}.{name} is none of swapchain's classes")
        self._callable[id(found)] = found
        return found


def _holds_ours(module: str) -> bool:
    return f"{module}.".startswith(_MODULES)


def _module(name: str) -> ModuleType:
    if not _holds_ours(name) and name not in _CLASSES:
        raise pickle.UnpicklingError(f"{name} holds none of swapchain's classes")
    return import_module(name)


def _modules() -> list[ModuleType]:
    return [module for name, module in sorted(sys.modules.items()) if _holds_ours(name)]


@cache
def _classes() -> dict[str, list[type]]:
    """By their plain names."""
    classes: dict[str, list[type]] = {}
    for module in (mypy_extensions, builtins, *_modules()):
        for name, each in vars(module).items():
            if isinstance(each, type) and each.__module__ == module.__name__:
                classes.setdefault(name, []).append(each)
    return classes


def _is_ours(kind: object) -> bool:
    return isinstance(kind, type) and (
        _holds_ours(kind.__module__) or kind.__name__ in _CLASSES.get(kind.__module__, ())
    )


def _may_be_called(each: object) -> bool:
    """A class that starts blank may not: its `__init__` could do anything, such as load a policy."""
    return (_is_ours(each) and not _starts_blank(each)) or each in _OTHERS.values()


@cache
def _starts_blank(kind: Any) -> bool:
    """Not if it is made from its fields, or hashed by them."""
    by_value = kind.__hash__ not in (object.__hash__, None) or issubclass(kind, Struct | Enum | list | dict)
    return _is_ours(kind) and not by_value


@cache
def _recipe(kind: type) -> tuple[Callable[[str, str], object], tuple[str, str]]:
    return _blank, (kind.__module__, kind.__name__)


@cache
def _field_names(kind: type) -> tuple[str, ...]:
    """Of a compiled class."""
    return tuple(name for name in dict.fromkeys(getattr(kind, "__mypyc_attrs__", ())) if name != "__dict__")


@cache
def _getter(kind: type) -> Callable[[object], tuple[object, ...]]:
    """It gives all of an object's fields, in one call."""
    names = _field_names(kind)
    return attrgetter(*names) if len(names) > 1 else lambda each: tuple(getattr(each, name) for name in names)


def _fields(kind: Any, objects: list[object]) -> tuple[list[object]] | list[dict[str, object]]:
    """One object's values after another's, in the order of `_field_names`, or else, more slowly, by name."""
    if not hasattr(kind, "__mypyc_attrs__"):
        return [
            {name: its for name, its in vars(each).items() if name != "__orig_class__"} for each in objects
        ]
    try:
        return (list(chain.from_iterable(map(_getter(kind), objects))),)
    except AttributeError:  # some field is not set
        names = _field_names(kind)
        return [{name: getattr(each, name) for name in names if hasattr(each, name)} for each in objects]


@cache
def _kinds_named(empty: str) -> list[tuple[_VecKind, object]]:
    """Those that print as this, such as `vec[Event | None]([])`, each with an empty `vec` to compare."""
    name = empty.removesuffix("([])").replace("vec[", "").rstrip("]")
    items = _classes().get(name.removesuffix(" | None"), [])
    kinds = [
        (empty.count("vec["), item.__module__, item.__name__, name.endswith(" | None")) for item in items
    ]
    return [(kind, _vec_type(kind)()) for kind in kinds]


@cache
def _vec_type(kind: _VecKind) -> Any:
    depth, module, name, optional = kind
    item = vars(sys.modules[module] if module in ("builtins", "mypy_extensions") else _module(module))[name]
    if depth < 1 or not isinstance(item, type):  # or this would hand out whatever has that name
        raise pickle.UnpicklingError(f"there is no vec of {module}.{name}")
    item = item | None if optional else item
    for _ in range(depth):
        item = vec.__class_getitem__(item)  # type: ignore[attr-defined]
    return item


# What a saved graph calls


def _blank(module: str, name: str) -> object:
    if not _starts_blank(kind := vars(_module(module))[name]):
        raise pickle.UnpicklingError(f"{module}.{name} is none of swapchain's classes")
    return kind.__new__(kind)


def _partial(function: Any, arguments: tuple[object, ...], keywords: dict[str, object]) -> object:
    return partial(function, *arguments, **keywords)


def _vec(kind: _VecKind, items: list[object]) -> object:
    return _vec_type(kind)(items)


def _numbers(kind: _VecKind, contents: bytes, items: str) -> object:
    return _vec_type(kind)(_view(contents, items))


def _same(box: object) -> object:
    return box


def _method(owner: object, name: str) -> object:
    found = getattr(owner, name) if _is_ours(type(owner)) and not name.startswith("__") else None
    if getattr(found, "__self__", None) is not owner or found is None:
        raise pickle.UnpicklingError(f"{name} is no method of one of swapchain's classes")
    return found


def _writer(contents: bytes) -> BytesWriter:
    writer = BytesWriter()
    writer.write(contents)
    return writer


def _view(contents: bytes | bytearray, items: Any) -> memoryview:
    return memoryview(contents).cast(items)


def _path(folder: Path, within: str) -> Path:
    if Path(within).is_absolute() or ".." in Path(within).parts:
        raise pickle.UnpicklingError(f"{within} is outside the run's folder")
    return folder / within


_OTHERS: Final[dict[tuple[str, str], Any]] = {
    (each.__module__, each.__name__): each
    for each in (
        *(_blank, _partial, _vec, _numbers, _same, _method, _writer, _view, _path),
        *(Counter, OrderedDict, defaultdict, deque, dict, float, int, list, range, set),
    )
}
