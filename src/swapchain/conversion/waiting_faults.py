"""Which faults with `when` a folder's log alone can answer for. Firing two wipes again would lose a ledger."""

from contextlib import suppress

from msgspec import Struct

from swapchain.errors import BadInput
from swapchain.files.durable import read_json
from swapchain.files.presence import exists
from swapchain.formats import fault_sums
from swapchain.formats.folder import RunFolder


class _Summary(Struct):
    faults_fired: int


def fully_logged(folder: RunFolder, faults: set[int], alone: bool) -> set[int]:
    """Those of which the log would show every firing. Among several machines, one must have waited here all along."""
    with suppress(FileNotFoundError, BadInput):
        if _log_is_whole(folder):
            doubted = read_json(file, set[int]) if exists(file := folder.path / "faults/doubted.json") else ()
            armed = (
                faults if alone else dict(read_json(folder.path / "faults/armed.json", list[tuple[int, int]]))
            )
            return faults.intersection(armed).difference(doubted)
    return set()


def _log_is_whole(folder: RunFolder) -> bool:
    """Without a checksum, it must have all that the last audit counted."""
    if fault_sums.lost_fault_files(folder) or folder.changed_inputs(folder.facts()):
        return False
    logged = {event.fault for event in folder.faults() if event.fault >= 0}
    summed = exists(folder.path / fault_sums.FILE) or exists(folder.path / "faults/armed.json")
    return summed or read_json(folder.path / "summary.json", _Summary).faults_fired <= len(logged)
