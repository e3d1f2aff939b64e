"""What the user's functions depend on beside their sources, so that another process can tell whether it has the same.

That is the values that their import left, the files that they have read or may have read, and the variables of
the environment that their calls have read.
"""

import os
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import Final

from swapchain.plugins import reads, values

Record = dict[str, str]  # digests, by one of these kinds and a name
_VALUE: Final = "value "
_TEXT: Final = "text "  # in a value, where it looks like a file's name. The value's name and its place follow
_VARIABLE: Final = "variable "
_HOME: Final = "home "  # a module and its folder, which show whether the project was copied or moved
_READ: Final = "read "
_NAMED: Final = "named "
_LOG: Final = "log "  # a named file that the code writes. One node may know that, and another not

_earlier: Final[Record] = {}  # of the files of the run that this process goes on with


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
    tables = _with_folders(os.path.abspath(_name(key)) for key in _without_logs([record]))
    logs = _with_folders(reads.written.copy()) - tables
    for name, value in values.reached.items():
        record[_VALUE + name], *digests = value.digests
        for place, (text, digest) in enumerate(zip(value.texts, digests, strict=True), 1):
            path = os.path.abspath(text)
            if path in logs:
                record[f"{_LOG}{name} {place}"] = ""
            elif path in tables or not (os.path.isabs(text) or text.endswith(".log")):
                record[f"{_TEXT}{name} {place}"] = digest
    return record


def _with_folders(paths: Iterable[str]) -> set[str]:
    return {str(each) for path in paths for each in (path, *Path(path).parents)}


def first_change(records: Collection[Record]) -> str | None:
    """In words. A value on which the records differ is no matter, and nor is one that differs at every import."""
    found = _without_logs(records)
    homes = values.homes()
    earlier = (_name(key).split(" ", 1) for record in records for key in record if key.startswith(_HOME))
    moves = {(folder, homes[module]) for module, folder in earlier if homes.get(module, folder) != folder}
    changed = (key for key, digests in found.items() if _has_changed(key, digests, moves))
    return next((_describe(key) for key in changed if not _differs_each_time(key)), None)


def without_variables(record: Record) -> Record:
    return {key: digest for key, digest in record.items() if not key.startswith(_VARIABLE)}


def repeatable(record: Record) -> Record:
    return {key: digest for key, digest in record.items() if not _differs_each_time(key)}


def go_on_from(records: Collection[Record]) -> str | None:
    """Says what was otherwise for them, if anything was. If not, their files count from now on as this process's."""
    if change := first_change(records):
        return change
    _earlier.update({key: each[key] for each in records for key in each if _is_inherited(key, records)})
    return None


def _is_inherited(key: str, records: Collection[Record]) -> bool:
    if key.startswith(_VARIABLE):
        return len({each[key] for each in records if key in each}) == 1
    return not key.startswith((_VALUE, _TEXT))


def _describe(key: str) -> str:
    name = _name(key)
    if key.startswith((_VALUE, _TEXT)):
        return f"another value of {_place(key)[0]}, which the scenario's own code sets at its import"
    what = f"value of ${name}" if key.startswith(_VARIABLE) else name
    return f"another {what}, which the scenario's own code reads"


def _without_logs(records: Collection[Record]) -> dict[str, set[str]]:
    """All digests of each key, with the files' first."""
    keys = {key for record in records for key in record}
    logs = {os.path.abspath(_name(key)) for key in keys if key.startswith(_LOG)}
    return {
        key: {record[key] for record in records if key in record}
        for key in sorted(keys)
        if key.startswith((_VALUE, _VARIABLE, _READ))
        or not (key.startswith(_HOME) or os.path.abspath(_name(key)) in logs)
    }


def _has_changed(key: str, digests: set[str], moves: set[tuple[str, str]]) -> bool:
    name = _name(key)
    if key.startswith(_VARIABLE):
        return len(digests) == 1 and values.variable(name) not in digests
    if not key.startswith((_VALUE, _TEXT)):
        if places := list(filter(os.path.exists, {name, *(_counterpart(name, *move) for move in moves)})):
            return not all(reads.has_digests(place, digests) for place in places)
        return not (reads.has_digests(name, digests) or _has_moved(name, digests))
    name, place = _place(key)
    value = values.reached.get(name)
    if value is None or len(digests) > 1 or place > len(value.texts):
        return False
    return not (
        value.digests[place] in digests or (moves and place and os.path.isabs(value.texts[place - 1]))
    )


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
    return key.startswith((_VALUE, _TEXT)) and values.differs_each_time(*_place(key))
