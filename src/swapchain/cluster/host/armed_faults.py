"""`faults/armed.json`: on several machines, the faults with `when` that have been waiting on this one's nodes.

Such a fault may go on waiting after a restart only if the host's log would show that it has fired. So it must have
waited here all along, and the file is deleted whenever the folder may be an old copy.
"""

from contextlib import suppress
from typing import Final

from msgspec import json

from swapchain.errors import BadInput
from swapchain.files.durable import read_json, sync, write_durably
from swapchain.formats.fault_sums import lost_fault_files
from swapchain.formats.folder import RunFolder

FILE: Final = "faults/armed.json"

Armed = set[tuple[int, int]]  # each a fault and a node


def read_armed(folder: RunFolder) -> Armed:
    with suppress(FileNotFoundError, BadInput):
        if not lost_fault_files(folder):
            return read_json(folder.path / FILE, Armed)
    return set()


def note_armed(folder: RunFolder, armed: Armed) -> None:
    """If the disk takes no write, the next start only drops the new ones."""
    with suppress(OSError):
        write_durably(folder.path / FILE, json.encode(armed))


def forget_armed(folder: RunFolder) -> None:
    if (file := folder.path / FILE).exists():
        file.unlink()
        sync(file.parent)
