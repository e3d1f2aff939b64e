"""`faults/doubted.json`: the faults that may have fired although the log does not say so.

The log's checksum shows most losses. It cannot in a restored backup, where it may have gone back with the log, or in a
folder that has none. Only the first start can recognise such a folder, so it notes the faults for the later ones.
"""

from collections.abc import Collection
from contextlib import suppress
from typing import Final

from msgspec import Struct, json

from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.cluster.host_context import HostContext
from swapchain.errors import BadInput
from swapchain.files.durable import read_json, write_durably
from swapchain.formats import fault_sums
from swapchain.formats.folder import RunFolder
from swapchain.formats.scenario_model import micros

_FILE: Final = "faults/doubted.json"


class _Summary(Struct):
    faults_fired: int


class DoubtedFaults:
    def __init__(self, context: HostContext, mark: HighWaterMark, live: Collection[int]) -> None:
        self._folder = folder = context.folder
        self._alone = len(context.hosts) == 1  # among several, `armed_faults` does without a checksum
        self._noted: set[int] = set()
        in_doubt = mark.copied or (self._alone and not _can_check_log(folder))
        try:
            with suppress(FileNotFoundError):
                self._noted = read_json(folder.path / _FILE, set[int])
        except BadInput:
            in_doubt = True
        self.numbers = set(self._noted)
        if in_doubt and context.config.options.stay_up:
            planned = enumerate(context.config.scenario.faults)
            self.numbers |= {*live, *(n for n, fault in planned if micros(fault.at_ms) < mark.time)}

    def note(self) -> None:
        """Before the mark is written, or the last summary is deleted."""
        if self.numbers != self._noted:
            write_durably(self._folder.path / _FILE, json.encode(self.numbers))
        if self._alone:
            with suppress(OSError):
                fault_sums.begin(self._folder)


def _can_check_log(folder: RunFolder) -> bool:
    """Without a checksum, as in an earlier release's folder, it must have all that the last audit counted."""
    if (folder.path / fault_sums.FILE).exists():
        return True
    with suppress(FileNotFoundError, BadInput):
        counted = read_json(folder.path / "summary.json", _Summary).faults_fired
        return counted <= len({event.fault for event in folder.faults() if event.fault >= 0})
    return False
