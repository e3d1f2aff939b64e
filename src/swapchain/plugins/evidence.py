"""What the user's functions depend on beside their sources, so that another process can tell whether it has the same.

That is the values that their import left, and the files that they have read or may have read.
"""

import os
from collections.abc import Collection
from pathlib import Path
from typing import Final

from swapchain.plugins import reads, values

Record = dict[str, str]  # digests, by one of these kinds and a name
_VALUE: Final = "value "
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
    record |= _earlier
    tables = {os.path.abspath(_name(key)) for key in _without_logs([record])}
    for name, value in values.reached.items():
        names_a_table = not tables.isdisjoint(map(os.path.abspath, value.files))
        record[_VALUE + name] = _with_files(value) if names_a_table else value.digest
    return record


def first_change(records: Collection[Record]) -> str | None:
    """In words. A value on which the records differ is no matter, and nor is one that differs at every import."""
    changed = (key for key, digests in _without_logs(records).items() if _has_changed(key, digests))
    return next((_describe(key) for key in changed if not _differs_each_time(key)), None)


def repeatable(record: Record) -> Record:
    return {key: digest for key, digest in record.items() if not _differs_each_time(key)}


def go_on_from(records: Collection[Record]) -> str | None:
    """Says what was otherwise for them, if anything was. If not, their files count from now on as this process's."""
    if change := first_change(records):
        return change
    _earlier.update({key: each[key] for each in records for key in each if not key.startswith(_VALUE)})
    return None


def _describe(key: str) -> str:
    name = _name(key)
    if key.startswith(_VALUE):
        return f"another value of {name}, which the scenario's own code sets at its import"
    return f"another {name}, which the scenario's own code reads"


def _without_logs(records: Collection[Record]) -> dict[str, set[str]]:
    """All digests of each key, with the files' first."""
    keys = {key for record in records for key in record}
    logs = {os.path.abspath(_name(key)) for key in keys if key.startswith(_LOG)}
    return {
        key: {record[key] for record in records if key in record}
        for key in sorted(keys)
        if key.startswith((_VALUE, _READ)) or os.path.abspath(_name(key)) not in logs
    }


def _has_changed(key: str, digests: set[str]) -> bool:
    name = _name(key)
    if not key.startswith(_VALUE):
        return not (reads.has_digests(name, digests) or _has_moved(name, digests))
    value = values.reached.get(name)
    if value is None or len({digest.partition(" ")[0] for digest in digests}) > 1:
        return False
    return not digests <= {value.digest, _with_files(value)}


def _has_moved(name: str, digests: set[str]) -> bool:
    """As with the whole project, or on a machine that has it elsewhere."""
    now = reads.named | reads.read_in_calls()
    namesakes = {
        now[other] for other in now if other != name and os.path.basename(other) == os.path.basename(name)
    }
    return os.path.isabs(name) and not os.path.exists(name) and digests <= namesakes


def _name(key: str) -> str:
    return key.partition(" ")[2]


def _with_files(value: values.Value) -> str:
    return " ".join([value.digest, *map(os.path.basename, value.files)])


def _differs_each_time(key: str) -> bool:
    return key.startswith(_VALUE) and values.differs_each_time(_name(key))
