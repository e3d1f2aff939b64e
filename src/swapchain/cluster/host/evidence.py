"""A finished run that is resumed shows its result again only as far as its machines still have the files behind it."""

import sqlite3
from collections.abc import Collection, Iterable
from contextlib import closing
from pathlib import Path

from msgspec import json

from swapchain.files.presence import exists
from swapchain.formats.folder import RunFolder
from swapchain.formats.scenario_model import Scenario
from swapchain.formats.trace_sums import is_sound
from swapchain.runtime.trace_files import is_sealed
from swapchain.storage.database import connect


def whole_nodes(folders: Iterable[RunFolder], scenario: Scenario) -> list[int]:
    """Those that have a whole trace in one of these folders and, if they are sites, a sound disk."""
    return [
        number
        for folder in folders
        for number, node in enumerate(scenario.nodes)
        if is_sealed(folder.trace(number), 0)
        and is_sound(folder.trace(number), may_be_dropped=exists(folder.path / "audit" / "checkpoint"))
        and (not node.endpoint or _is_sound(folder.disk(number)))
    ]


def as_far_as_whole(summary: bytes, whole: Collection[int], scenario: Scenario) -> bytes:
    lacking = [node.name for number, node in enumerate(scenario.nodes) if number not in whole]
    if not lacking:
        return summary
    fields = json.decode(summary)
    fields["unchecked"][:0] = [
        f"all that {name} recorded: no machine that answers has its trace and ledgers whole"
        for name in lacking
    ]
    return json.format(json.encode(fields)) + b"\n"


def _is_sound(disk: Path) -> bool:
    try:
        with closing(connect(disk, mode="ro", immutable=1)) as database:  # its run is over
            return bool(disk.stat().st_size) and database.execute("PRAGMA quick_check").fetchone() == ("ok",)
    except sqlite3.Error:
        return False
