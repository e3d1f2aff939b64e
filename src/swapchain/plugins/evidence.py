"""What the user's functions depend on beside their sources, so that another process can tell whether it has the same.

That is the values that their import left, the files that they have read or may have read, and the variables of
the environment that their calls have read.
"""

import os
from collections.abc import Collection, Iterable
from glob import glob
from itertools import pairwise
from pathlib import Path
from typing import Final

from swapchain.plugins import reads, values

Record = dict[str, str]  # digests, by one of these kinds and a name
_VALUE: Final = "value "  # with a place after its name, it is a text in the value that names a table
_TEXT: Final = "text "  # any other text that looks like a file's name. The value's name and its place follow
_VARIABLE: Final = "variable $"
_SET: Final = "set "  # any variable, value or text of a machine. It only shows whether the machines differ
_UNEVEN: Final = "uneven "  # one in which they have differed, which no longer counts between them
_HOME: Final = "home "  # a module and its folder, which show whether the project was copied or moved
_READ: Final = "read "
_NAMED: Final = "named "
_LOG: Final = "log "  # a named file that the code writes. One node may know that, and another not

_earlier: Final[Record] = {}  # of the files of the run that this process goes on with
_waived: Final[set[str]] = set()  # kinds that do not count in this process


def gather(kept: Collection[Path] = ()) -> Record:
    """For the life of this process. It leaves out the import's reading of the `kept` files."""
    # One that was missing may be the code's own, like a named one.
    record = {(_READ if digest else _NAMED) + name: digest for name, digest in reads.read_in_calls().items()}
    record |= {
        _NAMED + name: digest
        for name, digest in reads.named.copy().items()
        if Path(os.path.abspath(name)) not in kept
    }
    record |= {_LOG + _name(key): "" for key in record if os.path.abspath(_name(key)) in reads.written}
    record |= {_VARIABLE + name: values.variable(name) for name in reads.variables.copy()}
    record |= {f"{_HOME}{module} {folder}": "" for module, folder in values.homes().items()} | _earlier
    tables = _with_folders(os.path.abspath(_name(key)) for key in _counted([record]))
    logs = _with_folders(reads.written.copy()) - tables
    for name, value in values.reached.items():
        record[_VALUE + name], *digests = value.digests
        for place, (text, digest) in enumerate(zip(value.texts, digests, strict=True), 1):
            path = os.path.abspath(text)
            if path in tables or _ends_one_of(text, tables):
                record[f"{_VALUE}{name} {place}"] = digest
            elif path in logs or _ends_one_of(text, reads.written.copy()):
                record[f"{_LOG}{name} {place}"] = ""
            elif not (os.path.isabs(text) or text.endswith(".log")):
                record[f"{_TEXT}{name} {place}"] = digest
    return record


def of_this_machine() -> Record:
    """For one of several. The digests are too short to give a secret away."""
    found = {_name(_VARIABLE + name): digest for name, digest in values.all_variables().items()}
    for name, value in values.reached.items():
        found |= {f"{name} {place}" if place else name: digest for place, digest in enumerate(value.digests)}
    return {_SET + name: digest[:4] for name, digest in found.items()}


def _ends_one_of(text: str, paths: Iterable[str]) -> bool:
    return any(path.endswith(os.sep + text) for path in paths)


def _with_folders(paths: Iterable[str]) -> set[str]:
    return {str(each) for path in paths for each in (path, *Path(path).parents)}


def first_change(records: Collection[Record]) -> str | None:
    """In words. A value on which the records differ is no matter, and nor is one that differs at every import."""
    found = _counted(records)
    homes = values.homes()
    earlier = (_name(key).split(" ", 1) for record in records for key in record if key.startswith(_HOME))
    moves = {(folder, homes[module]) for module, folder in earlier if homes.get(module, folder) != folder}
    changed = (key for key, digests in found.items() if _has_changed(key, digests, moves))
    return next((_describe(key) for key in changed if not _differs_each_time(key)), None)


def without_variables(record: Record) -> Record:
    return {key: digest for key, digest in record.items() if not key.startswith(_VARIABLE)}


def without_labels(record: Record) -> Record:
    """Without the texts that look like files' names, and name no table."""
    return {key: digest for key, digest in record.items() if not key.startswith(_TEXT)}


def repeatable(record: Record) -> Record:
    return {key: digest for key, digest in record.items() if not _differs_each_time(key)}


def stay_in_the_job() -> None:
    """The run was never stopped here, so only the clock can have changed a variable or an output's name."""
    _waived.update((_VARIABLE, _TEXT))


def go_on_from(records: Collection[Record]) -> str | None:
    """Says what was otherwise for them, if anything was. If not, their files count from now on as this process's."""
    if change := first_change(records):
        return change
    uneven = _uneven(records)
    for record in (*records, uneven):
        _earlier.update({key: record[key] for key in record if not key.startswith((_VALUE, _TEXT, _SET))})
    for key in _earlier:
        if key.startswith(_VARIABLE) and _UNEVEN + _name(key) in uneven:
            _earlier[key] = values.variable(key.removeprefix(_VARIABLE))  # this machine's own
    return None


def _uneven(records: Collection[Record]) -> Record:
    """Nothing if they are all one machine's, since that machine must still have what it had."""
    machines = [{item for item in record.items() if item[0].startswith(_SET)} for record in records]
    uneven = (item for one, other in pairwise(filter(None, machines)) for item in one ^ other)
    now = {_UNEVEN + _name(key): "" for key, _ in uneven}
    once = {key: "" for record in records for key in record if key.startswith(_UNEVEN)}
    return now | once if now else {}


def _describe(key: str) -> str:
    name = _name(key)
    if key.startswith((_VALUE, _TEXT)):
        return f"another value of {_place(key)[0]}, which the scenario's own code sets at its import"
    if key == _VARIABLE + reads.ALL_NAMES:
        return "another set of environment variables, which the scenario's own code lists"
    what = f"value of {name}" if key.startswith(_VARIABLE) else name
    return f"another {what}, which the scenario's own code reads"


def _counted(records: Collection[Record]) -> dict[str, set[str]]:
    """All digests of each key, with the files' first."""
    keys, uneven = {key for record in records for key in record}, _uneven(records)
    logs = {os.path.abspath(_name(key)) for key in keys if key.startswith(_LOG)}
    return {
        key: {record[key] for record in records if key in record}
        for key in sorted(keys)
        if not key.startswith((_HOME, _SET, _UNEVEN, *_waived))
        and (key.startswith((_READ, _NAMED)) or _UNEVEN + _name(key) not in uneven)
        and (key.startswith((_VALUE, _VARIABLE, _READ)) or os.path.abspath(_name(key)) not in logs)
    }


def _has_changed(key: str, digests: set[str], moves: set[tuple[str, str]]) -> bool:
    name = _name(key)
    if key.startswith(_VARIABLE):
        return values.variable(key.removeprefix(_VARIABLE)) not in digests
    if not key.startswith((_VALUE, _TEXT)):
        if places := list(filter(_is_there, {name, *(_counterpart(name, *move) for move in moves)})):
            return not all(reads.has_digests(place, digests) for place in places)
        return not (reads.has_digests(name, digests) or _has_moved(name, digests))
    name, place = _place(key)
    value = values.reached.get(name)
    if value is None or len(digests) > 1 or place > len(value.texts):
        return False
    before = (_counterpart(value.texts[place - 1], new, old) for old, new in moves if place)
    return digests.isdisjoint([value.digests[place], *map(values.digest_of_text, before)])


def _is_there(name: str) -> bool:
    return os.path.exists(name) or bool(glob(name, recursive=True))


def _counterpart(name: str, old: str, new: str) -> str:
    """Where it would be found from a module that was in the folder `old`, and is now in `new`."""
    return os.path.normpath(os.path.join(new, os.path.relpath(name, old))) if os.path.isabs(name) else name


def _has_moved(name: str, digests: set[str]) -> bool:
    """As with the whole project, or on a machine that has it elsewhere."""
    now = reads.named | reads.read_in_calls()
    namesakes = {
        now[other] for other in now if other != name and os.path.basename(other) == os.path.basename(name)
    }
    return os.path.isabs(name) and not os.path.exists(name) and digests <= namesakes


def _name(key: str) -> str:
    return key.partition(" ")[2]


def _place(key: str) -> tuple[str, int]:
    """A value's name, and which of its digests is meant."""
    name, _, place = _name(key).partition(" ")
    return name, int(place or 0)


def _differs_each_time(key: str) -> bool:
    if key.startswith(_VARIABLE):
        return values.variable_differs_each_time(key.removeprefix(_VARIABLE))
    return key.startswith((_VALUE, _TEXT)) and values.differs_each_time(*_place(key))
