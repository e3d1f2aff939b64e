"""Copies a function by value, with all of the user's that it can reach. `loading` turns the copy into a function again.

cloudpickle does the classes and the code. Its copies of the rest differ from one process to the next, give a module
and its functions separate variables, and overwrite the classes of the process that loads them.
"""

import dis
import os
import re
import sys
from collections import ChainMap, Counter, deque
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from contextvars import Context
from enum import EnumType
from functools import cache
from importlib import import_module
from importlib.util import resolve_name
from inspect import get_annotations
from io import BytesIO
from itertools import chain
from threading import RLock
from types import CodeType, FunctionType, MemberDescriptorType, ModuleType
from typing import Any, ClassVar, Final, NamedTuple

import cloudpickle

from swapchain.errors import BadInput
from swapchain.plugins import loading
from swapchain.plugins.instances import reduce_instance, reduce_wrapper, set_attributes
from swapchain.plugins.libraries import is_importable, is_own
from swapchain.plugins.library_settings import Setting, set_again
from swapchain.plugins.loading import LOADER, Loader
from swapchain.plugins.reducers import REDUCERS
from swapchain.plugins.stand_ins import OF_THE_ENVIRONMENT, replaced_objects

_REGISTRY: Final = RLock()  # cloudpickle has one list of the modules that it copies
_DEEPEST: Final = 20  # variables within one another. The rest follows later, or the stack would overflow
_LEAST_ADDRESS: Final = 1 << 22
# With these functions, or these attributes, code may reach any part of its module without naming it.
_ANY_VARIABLE: Final = frozenset({"globals", "eval", "exec"})
_ANY_DEFINITION: Final = frozenset({"__subclasses__", "modules"})
# With these names code may come by a set, as it may through any library but these.
_HASHING: Final = frozenset({"set", "frozenset", "hash", "__hash__", "keys", "items", "eval", "exec"})
_WITHOUT_SETS: Final = sys.stdlib_module_names | {"numpy", "swapchain"}
_IN_A_QUERY: Final = re.compile(r"@(\w+)")  # how a text for pandas names a variable
_PYTHONS_OWN: Final = frozenset({
    "__annotate__", "__annotations__", "__builtins__", "__cached__", "__loader__", "__path__", "__spec__",
    "__warningregistry__",
})  # fmt: skip
_ATTRIBUTES: Final = ("__qualname__", "__module__", "__doc__", "__defaults__", "__kwdefaults__", "__dict__")


class Copy(NamedTuple):
    pickled: bytes
    code_files: list[str]
    libraries: list[str]
    modules: set[str]  # all that it has anything of or refers to, the user's and libraries
    may_hash: bool


class _Ties(NamedTuple):
    """By `id`."""

    addressed: dict[int, Any]  # the objects whose `id` is among the values
    shared: dict[int, Any]  # the arrays whose memory several arrays show


_NO_TIES: Final = _Ties({}, {})


def copy_of(function: object, settings_for: Callable[[set[str]], dict[str, Setting]]) -> Copy:
    """A first copy shows which libraries are used, and what is tied to an address. Then it is made again with those."""
    first, copy = _attempts(function, {}, _NO_TIES)
    settings, ties = settings_for(copy.modules), first.ties()
    if ties.addressed:
        # While the first copier lives, none of its own passing objects has the address of one of a second's.
        second = _attempts(function, {}, _NO_TIES)[0].memo.copy()
        ties = ties._replace(addressed={key: each for key, each in ties.addressed.items() if key in second})
    return _attempts(function, settings, ties)[1] if settings or any(ties) else copy


def _attempts(function: object, settings: dict[str, Setting], ties: _Ties) -> tuple["_Copier", Copy]:
    """What the code names must be copied. Of a module that it uses as a whole, the rest is copied if it can be."""
    left_out: set[str] = set()
    is_deep = False
    while True:
        copier = _Copier(left_out, is_deep, ties)
        try:
            copier.copy(function, settings)
            return copier, Context().run(copier.checked)
        except Exception as error:
            if not is_deep and RecursionError in map(type, (error, error.__cause__)):
                is_deep = True
                continue
            if not copier.spare:
                cause = f", because of {copier.within[-1]}" if copier.within else ""
                raise BadInput(
                    f"cannot be copied to the nodes{cause}: {type(error).__name__}: {error}. "
                    "Take plain values from it at the import, and use those in the calls"
                ) from error
            left_out.add(copier.spare)


def imports_of(code: CodeType, package: str | None) -> Iterator[str]:
    """The modules that it may import. Some of the names are only those of their members."""
    for each in _codes(code):
        steps = [step for step in dis.get_instructions(each) if step.opname != "EXTENDED_ARG"]
        for level, members, step in zip(steps, steps[1:], steps[2:], strict=False):
            if step.opname == "IMPORT_NAME":
                with suppress(ImportError):
                    parts = resolve_name("." * level.argval + step.argval, package).split(".")
                    yield from (".".join(parts[:end]) for end in range(1, len(parts) + 1))
                    yield from (".".join([*parts, member]) for member in members.argval or ())


def _codes(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _codes(constant)


class _Recipe:
    """Is loaded as what `reduced` describes. The pickler calls `reached` when it comes to it."""

    def __init__(self, *reduced: Any, reached: Callable[[], object] = tuple) -> None:
        self.reduced, self.reached = reduced, reached


class _Copier(cloudpickle.Pickler):  # type: ignore[misc]
    """The first record is the function. The later ones fill in modules and classes."""

    dispatch_table: ClassVar[Any] = ChainMap(REDUCERS, cloudpickle.Pickler.dispatch_table)

    def __init__(self, left_out: set[str], is_deep: bool, ties: _Ties) -> None:
        self._file = BytesIO()
        super().__init__(self._file)
        self.within: list[str] = []  # the variables that lead to what is being copied
        self.spare = ""  # the variable that no code names, if that is what is being copied
        self._spares: list[str] = []  # for each record
        self._code_files: list[str] = []
        self._modules: set[str] = set()
        self._left_out = left_out
        self._is_deep = is_deep  # objects refer to each other in chains that would overflow the stack
        self._ties = ties
        self._numbers: set[int] = set()  # that may be addresses
        self._owners: list[Any] = []  # of each array's memory
        self._names: set[str] = set()  # in the code so far
        self._words: set[str] = set()  # its constants and variables that are text
        self._has_sets = False
        self._replaced = replaced_objects()
        self._later: deque[_Recipe] = deque()
        self._last: list[_Recipe] = []  # for when all else has been loaded
        self._classes: list[Any] = []
        self._stand_ins: dict[int, tuple[object, _Recipe]] = {}  # by id, which is kept from being reused
        self._unvisited: dict[str, tuple[dict[str, Any], str]] = {}  # variables of whole modules
        self._whole: set[int] = set()
        self._texts: dict[tuple[type, object], object] = {}
        self._is_own, self._singletons = cache(is_own), cache(_singletons_of)

    def copy(self, function: object, settings: dict[str, Setting]) -> None:
        self._record(function)
        for name, (statement, value) in settings.items():
            self._record(_Recipe(set_again, (statement, self._named(name, value))))
        while self._later or self._unvisited:
            if self._later:
                self._record(self._later.popleft())
                continue
            named = (place for place, (_, name) in self._unvisited.items() if name in self._names)
            place = next(named, None) or next(iter(self._unvisited))
            variables, name = self._unvisited.pop(place)
            self.spare = "" if name in self._names and not self.spare else place
            if place not in self._left_out and not (self.spare and name == "__file__"):  # a project may move
                self._record(self._variable(variables, name))
        self.spare = ""
        for recipe in self._last:
            self._record(recipe)
        if "__subclasses__" in self._names:
            copied = {*map(id, self._classes)}
            heirs: Iterator[type] = chain.from_iterable(map(type.__subclasses__, self._classes))
            self._record(_Recipe(loading.order_subclasses, ([k for k in heirs if id(k) in copied],)))
        if self._names & OF_THE_ENVIRONMENT:
            variables = {word: os.environ.get(word) for word in sorted(self._words) if word.isidentifier()}
            self._record(_Recipe(Loader.set_environment, (LOADER, variables)))

    def checked(self) -> Copy:
        """By loading it."""
        pickled, libraries = self._file.getvalue(), self._libraries()
        loader = Loader(pickled, self._code_files, libraries)
        self.within = loader.within
        for spare in self._spares:
            self.spare = spare
            loader.load()
        modules = self._modules | loader.imported
        foreign = {name.partition(".")[0] for name in modules if not is_own(name)} - _WITHOUT_SETS
        may_hash = bool(foreign or self._has_sets or self._names & _HASHING)
        return Copy(pickled, self._code_files, libraries, modules, may_hash)

    def ties(self) -> _Ties:
        copied, views = self.memo.copy() if self._numbers else {}, Counter(map(id, self._owners))
        addressed = {number: copied[number][1] for number in self._numbers & copied.keys()}
        return _Ties(addressed, {id(owner): owner for owner in self._owners if views[id(owner)] > 1})

    def _libraries(self) -> list[str]:
        """Those to import before any call. `import scipy.stats` leaves only `scipy` in a module."""
        parts = (name.split(".") for name in list(sys.modules))
        used = (".".join(each) for each in parts if each[0] in self._modules and self._names >= {*each[1:]})
        return sorted(name for name in used if not is_own(name.partition(".")[0]))

    def _record(self, value: object) -> None:
        self._spares.append(self.spare)
        self.dump(value)

    def persistent_id(self, value: Any) -> object:
        """Equal texts become one object, and sets are sorted, so that the bytes depend on no accident."""
        if type(value) in (str, bytes):
            return self._texts.setdefault((type(value), value), value)
        if type(value) is int and value >= _LEAST_ADDRESS:
            self._numbers.add(value)
            return _Recipe(id, (self._ties.addressed[value],)) if value in self._ties.addressed else None
        if isinstance(value, set | frozenset):
            self._has_sets = True
        if type(value) is set:
            return self._stand_in(value, lambda: (set, (), sorted(value, key=repr), None, None, set.update))
        if type(value) is frozenset:
            return self._stand_in(value, lambda: (frozenset, (sorted(value, key=repr),)))
        return ... if value is LOADER else None

    def reducer_override(self, value: Any) -> Any:
        kind = type(value)
        if kind is _Recipe:
            value.reached()
            return value.reduced
        if id(value) in self._replaced:
            self._names.add(self._replaced[id(value)][1])
            return getattr, self._replaced[id(value)]
        if kind is CodeType:
            return self._reduce_code(value)
        if issubclass(kind, ModuleType):
            return self._reduce_module(value)
        if issubclass(kind, type):
            return self._reduce_class(value)
        if kind is FunctionType or kind is type(cache(id)):
            if not is_own(str(value.__module__)) and is_importable(value):
                return value.__qualname__
            return self._reduce_function(value) if kind is FunctionType else NotImplemented
        if kind in REDUCERS:
            return NotImplemented
        if kind.__name__ == "TypeAliasType":  # only annotations use it
            return loading.same, (object,)
        if kind is getattr(sys.modules.get("numpy"), "ndarray", None) and not value.dtype.hasobject:
            return self._reduce_array(value)
        if self._is_own(kind.__module__):
            return self._reduce_instance(value)
        if callable(value) and self._is_own(getattr(value, "__dict__", {}).get("__module__", "")):
            return reduce_wrapper(value)
        if kind.__module__ == "polars.lazyframe.frame":  # which may only name a file
            return type(frame := value.collect()).lazy, (frame,)
        if name := self._singletons(kind.__module__).get(id(value)):  # such as the generator of `random`
            return getattr, (sys.modules[kind.__module__], name)
        return NotImplemented

    def _reduce_array(self, array: Any) -> Any:
        kind, owner = type(array), array
        while getattr(owner, "base", None) is not None and hasattr(owner.base, "__array_interface__"):
            owner = owner.base
        if type(owner) is not kind or not array.size:
            return NotImplemented
        self._owners.append(owner)
        if id(owner) not in self._ties.shared:
            return NotImplemented
        memory = self._stand_in(owner, lambda: (bytearray, (owner.ravel("K").tobytes(),)))
        offset = array.ctypes.data - owner.ctypes.data
        view = array.shape, array.dtype, memory, offset, array.strides
        return kind, view, array.flags.writeable, None, None, kind.setflags

    def _reduce_instance(self, value: Any) -> Any:
        """One that a set or a dictionary can hold while it is empty may be filled in a later record."""
        reduced = reduce_instance(value, self._is_own)
        hashing: object = type(value).__hash__
        if self._is_deep and hashing in (None, object.__hash__):
            match reduced:
                case (make, arguments, state, None, None, fill):
                    self._later.append(_Recipe(fill, (value, state)))
                    return make, arguments
        return reduced

    def _reduce_code(self, code: CodeType) -> Any:
        self._words.update(each for each in code.co_consts if type(each) is str)
        self._has_sets |= dis.opmap["BUILD_SET"] in code.co_code[::2]
        if code.co_filename not in self._code_files:
            self._code_files.append(code.co_filename)
        nameless = _Recipe(*self.dispatch_table[CodeType](code.replace(co_filename="")))
        return Loader.code, (LOADER, nameless, self._code_files.index(code.co_filename))

    def _reduce_module(self, module: ModuleType) -> Any:
        self._modules.add(name := module.__name__)
        if name == "logging":  # whose functions use the root logger
            self._later.append(_Recipe(loading.same, (module.getLogger(),)))
        if not is_own(name) and sys.modules.get(name) is module:
            return Loader.library, (LOADER, name)
        self._take_whole(vars(module))
        return loading.same, (self._namespace(vars(module)),)

    def _reduce_function(self, function: FunctionType) -> Any:
        code, variables = function.__code__, function.__globals__
        home, used = variables.get("__name__", ""), []
        if is_own(home) or getattr(sys.modules.get(home), "__dict__", None) is not variables:
            module: object = self._namespace(variables)
            steps = (step for each in _codes(code) for step in dis.get_instructions(each))
            loaded = dict.fromkeys(
                step.argval for step in steps if step.opname.endswith(("_GLOBAL", "D_NAME"))
            )
            texts = (text for each in _codes(code) for text in each.co_consts if type(text) is str)
            loaded |= dict.fromkeys(name for text in texts for name in _IN_A_QUERY.findall(text))
            used = [self._variable(variables, name) for name in loaded if name in variables]
            self._names |= (names := {name for each in _codes(code) for name in each.co_names})
            if loaded.keys() & _ANY_VARIABLE or names & _ANY_DEFINITION:
                self._take_whole(variables)
            if len(self.within) > _DEEPEST:
                self._later += used
                used = []
            used += self._import_now(code, variables.get("__package__"))
        else:  # a wrapper from a library's decorator
            module = _Recipe(loading.real_library, (home,))
        cells = {}
        for place, cell in enumerate(function.__closure__ or ()):
            with suppress(ValueError):  # it is empty
                cells[place] = self._named(code.co_freevars[place], cell.cell_contents)
        shared = [self._stand_in(cell, lambda: (loading.new_cell, ())) for cell in function.__closure__ or ()]
        state = {name: getattr(function, name) for name in _ATTRIBUTES}, cells, used
        return (
            loading.new_function,
            (code, module, function.__name__, shared),
            state,
            None,
            None,
            loading.fill,
        )

    def _import_now(self, code: CodeType, package: str | None) -> list[Any]:
        """What the code would import in a call. Returns the user's modules among that."""
        own = []
        for name in () if self.spare else imports_of(code, package):
            with suppress(ImportError):
                module = import_module(name)
                self._modules.add(name)
                own += [module] * is_own(name)
        return own

    def _reduce_class(self, kind: Any) -> Any:
        with _by_value(kind.__module__) if self._is_own(kind.__module__) else nullcontext():
            reduced = super().reducer_override(kind)
        if reduced is NotImplemented or len(reduced) == 2:
            return reduced
        self._modules.add(kind.__module__)
        self._classes.append(kind)
        make, (*arguments, _, extra), (attributes, slots), *rest = reduced
        if isinstance(kind, EnumType):
            members: Any = kind.__members__  # with the aliases, which cloudpickle leaves out
            arguments[3] = {name: member.value for name, member in members.items()}
            attributes = {name: each for name, each in attributes.items() if name not in members}
            self._later += (_Recipe(set_attributes, (each, (vars(each), None))) for each in members.values())
            self._last.append(_Recipe(type.__setattr__, (kind, "__class__", type(kind))))
        else:
            # cloudpickle sorts them, and leaves out those that a base has too.
            plain = {
                name: each for name, each in vars(kind).items() if name in attributes or name[:2] != "__"
            }
            attributes = plain | attributes
            with suppress(NameError):  # from Python 3.14 on, they are worked out only now
                attributes["__annotations__"] = get_annotations(kind)
            attributes.pop("__annotations_cache__", None)
            if self._is_own(type(kind).__module__):
                library = next(each for each in type(kind).__mro__ if not self._is_own(each.__module__))
                make, arguments = loading.new_class, [library, *arguments]
        # It would see each subclass before that has its attributes, and do again what it did at the import.
        if hook := attributes.pop("__init_subclass__", None):
            self._later.append(_Recipe(loading.same, (hook,)))
            self._last.append(_Recipe(type.__setattr__, (kind, "__init_subclass__", hook)))
        own = ((name, each) for name, each in attributes.items() if type(each) is not MemberDescriptorType)
        named = {name: self._named(f"{kind.__name__}.{name}", each) for name, each in own}
        # Without the random identity by which cloudpickle would find and overwrite the class itself.
        return make, (*arguments, None, extra), (named, slots), *rest

    def _take_whole(self, variables: dict[str, Any]) -> None:
        if id(variables) not in self._whole:
            self._whole.add(id(variables))
            self._later.append(_Recipe(Loader.offer, (LOADER, self._namespace(variables))))
            names = [name for name in variables if name not in _PYTHONS_OWN]
            self._last.append(_Recipe(loading.order_variables, (self._namespace(variables), names)))
            for name in names:
                self._unvisited[f"{variables.get('__name__')}.{name}"] = variables, name

    def _namespace(self, variables: dict[str, Any]) -> _Recipe:
        """A module with none of its variables yet."""
        self._modules.add(name := variables.get("__name__", ""))
        return self._stand_in(
            variables, lambda: (Loader.module, (LOADER, name, variables.get("__package__")))
        )

    def _variable(self, variables: dict[str, Any], name: str) -> _Recipe:
        value = self._named(f"{variables.get('__name__')}.{name}", variables[name])
        return _Recipe(setattr, (self._namespace(variables), name, value))

    def _named(self, name: str, value: object) -> _Recipe:
        """So that an error can say where it arose."""
        self._words.update([value] if type(value) is str else ())
        enter = _Recipe(Loader.enter, (LOADER, name), reached=lambda: self.within.append(name))
        return _Recipe(
            loading.between, (enter, value, _Recipe(Loader.leave, (LOADER,), reached=self.within.pop))
        )

    def _stand_in(self, value: object, reduce: Callable[[], tuple[Any, ...]]) -> _Recipe:
        if id(value) not in self._stand_ins:
            self._stand_ins[id(value)] = value, _Recipe(*reduce())
        return self._stand_ins[id(value)][1]


@contextmanager
def _by_value(name: str) -> Iterator[None]:
    with _REGISTRY, ExitStack() as undo:
        if name in sys.modules and name not in cloudpickle.list_registry_pickle_by_value():
            cloudpickle.register_pickle_by_value(module := sys.modules[name])
            undo.callback(cloudpickle.unregister_pickle_by_value, module)
        yield


def _singletons_of(library: str) -> dict[int, str]:
    variables = {} if library == "builtins" else getattr(sys.modules.get(library), "__dict__", {})
    return {id(value): name for name, value in variables.items()}
