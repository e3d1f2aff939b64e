"""A host's own fault log, and the live faults that it knows. On a full disk, new lines wait in memory."""

from collections.abc import Iterable
from contextlib import suppress
from functools import reduce

from msgspec import json

from swapchain.cluster.map import FaultSet
from swapchain.files.durable import sync, write_durably
from swapchain.files.presence import exists
from swapchain.files.space import succeeds
from swapchain.formats.fault_sums import note_fault_files
from swapchain.formats.folder import FaultEvent, RunFolder


class FaultLog:
    def __init__(self, folder: RunFolder, rank: int) -> None:
        self.earlier = folder.faults(rank)  # from the folder's earlier uses
        self._folder = folder
        self._rank = rank
        self._unwritten: list[FaultEvent] = []
        self._live: FaultSet | None = None  # likewise
        self._synced, self._summed = True, False

    def append(self, event: FaultEvent) -> None:
        """The host must `flush` before time goes on, or the fault could fire again after a power cut."""
        self._unwritten.append(event)
        self._synced = self._summed = False
        with suppress(OSError):
            self._write()

    def note_live(self, faults: FaultSet) -> None:
        self._live, self._synced = faults, False

    def flush(self) -> bool:
        """Whether all is durable."""
        with suppress(OSError):
            self._synced = self._synced or succeeds(self._sync)
            if self._synced and not self._summed:
                note_fault_files(self._folder, self._rank)
                self._summed = True
        return self._synced

    def _sync(self) -> None:
        if self._live:
            write_live_faults(self._folder, self._live)
            self._live = None
        self._write()
        if exists(path := self._folder.fault_log(self._rank)):
            sync(path)
            sync(path.parent)

    def _write(self) -> None:
        if self._unwritten:
            self._folder.log_faults(self._unwritten, self._rank)
            self._unwritten = []


def read_live_faults(folder: RunFolder) -> FaultSet:
    file = folder.path / "faults" / "live.json"
    return FaultSet().merged(json.decode(file.read_bytes(), type=FaultSet)) if exists(file) else FaultSet()


def adopt_live_faults(folder: RunFolder, others: Iterable[FaultSet]) -> None:
    write_live_faults(folder, reduce(FaultSet.merged, others, read_live_faults(folder)))


def write_live_faults(folder: RunFolder, faults: FaultSet) -> None:
    (folder.path / "faults").mkdir(exist_ok=True)
    write_durably(folder.path / "faults" / "live.json", json.encode(faults))
