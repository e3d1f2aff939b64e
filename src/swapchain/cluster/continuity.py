"""Whether a machine's folder is as its last start left it. If it may not be, clients' numbers jump.

A block-level snapshot looks just like its original. So sites and holders also note their last writes with a `Witness`,
outside the folder. A folder that is behind those notes has been set back. A reboot or a new container leaves no proof.
"""

from collections.abc import Iterable
from contextlib import closing, suppress

from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.cluster.copies.sources import open_to_read, unless_damaged
from swapchain.files.presence import exists, matching
from swapchain.formats.folder import RunFolder
from swapchain.storage.last_write import LastWrite
from swapchain.storage.witness import SIGN, Witness
from swapchain.storage.write_log import LogReader


def is_unproven(folder: RunFolder, sites: list[int], witness: Witness) -> bool:
    """Of a shard's folder with these sites. One that has only lost a ledger's file still notes the write."""
    mark, log = HighWaterMark(folder.path), LogReader(folder.disks)
    behind = (
        site
        for site, time in witness.times(sites).items()
        if LastWrite(folder.disk(site)).read()[1] < time and _last_durable(folder, log, site) < time
    )
    is_missing = not witness.is_there() and any(matching(folder.path / "traces", f"*{SIGN}"))
    return mark.copied or mark.is_of_another_boot or is_missing or next(behind, None) is not None


def last_writes(folder: RunFolder, sites: Iterable[int]) -> list[int]:
    """Ledgers that have been put into the folder may be ahead of all its other files."""
    log = LogReader(folder.disks)
    return [_last_durable(folder, log, site) for site in sites]


def _last_durable(folder: RunFolder, log: LogReader, site: int) -> int:
    """A power cut can take the note. What cannot be read proves nothing."""
    times = [-1]
    with suppress(OSError), unless_damaged():
        times += [write.time for write in log.read_site(site)]
        if exists(disk := folder.disk(site)):
            with closing(open_to_read(disk)) as store:
                times.append(store.last()[1])
    return max(times)
