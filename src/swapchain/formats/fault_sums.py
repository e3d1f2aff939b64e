"""`traces/faults.sums`: what a host has put into `faults/`, so that a loss there is noticed, and stays known.

It lies with the traces, since it is their records that the faults explain.
"""

from collections.abc import Iterable
from typing import Final

from msgspec import Struct, json

from swapchain.errors import BadInput
from swapchain.files.durable import read_json, write_durably
from swapchain.formats.folder import InputSums, RunFolder

FILE: Final = "traces/faults.sums"


class _Noted(Struct):
    sums: InputSums = {}
    lost: list[str] = []


def _read(folder: RunFolder) -> _Noted:
    try:
        return read_json(folder.path / FILE, _Noted)
    except FileNotFoundError:
        return _Noted()
    except BadInput:
        return _Noted(lost=[FILE])


def lost_fault_files(folder: RunFolder) -> list[str]:
    """Those that have ever been found missing or damaged, or are so now."""
    noted = _read(folder)
    return sorted({*noted.lost, *folder.changed_since(noted.sums)})


def note_fault_files(folder: RunFolder, rank: int, lost: Iterable[str] = ()) -> None:
    """Once the host's own log is durable. It may know of more that are `lost`."""
    noted = _Noted(folder.input_sums([folder.fault_log(rank)]), sorted({*lost, *lost_fault_files(folder)}))
    if noted != _read(folder):
        write_durably(folder.path / FILE, json.encode(noted))
