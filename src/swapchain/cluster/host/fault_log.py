"""A host's own fault log, and the live faults that it knows. On a full disk, new lines wait in memory."""

from msgspec import json

from swapchain.cluster.control.api import FaultSet
from swapchain.files.durable import sync, write_durably
from swapchain.formats.folder import FaultEvent, RunFolder


class FaultLog:
    def __init__(self, folder: RunFolder, rank: int) -> None:
        self.earlier = folder.faults(rank)  # from the folder's earlier uses
        self._folder = folder
        self._rank = rank
        self._unwritten: list[FaultEvent] = []

    def append(self, event: FaultEvent, durably: bool = False) -> bool:
        self._unwritten.append(event)
        return self.flush(durably)

    def flush(self, durably: bool = False) -> bool:
        """False if the disk has not taken it all."""
        try:
            if self._unwritten:
                self._folder.log_faults(self._unwritten, self._rank)
                self._unwritten = []
            if durably:
                sync(path := self._folder.fault_log(self._rank))
                sync(path.parent)
        except OSError:
            return False
        return True


def read_live_faults(folder: RunFolder) -> FaultSet:
    file = folder.path / "faults" / "live.json"
    return json.decode(file.read_bytes(), type=FaultSet) if file.exists() else FaultSet()


def write_live_faults(folder: RunFolder, faults: FaultSet) -> None:
    write_durably(folder.path / "faults" / "live.json", json.encode(faults))
