"""The process that moves each finished lap of the write log into the sites' own files, to free its space."""

import errno
import sqlite3
from time import sleep
from typing import Final

from swapchain.cluster.writes.slots import Slots
from swapchain.files.space import announced_full, error_number
from swapchain.formats.folder import RunFolder
from swapchain.storage import write_log

_RETRY: Final = 0.05  # wall seconds


def move_laps(folder: RunFolder, slots: Slots) -> None:
    slots.wake_appender()  # the last mover may have died before it could
    while True:
        if not move_lap(folder, slots):
            sleep(_RETRY)


def move_lap(folder: RunFolder, slots: Slots) -> bool:
    """Waits for the next. False if it must be tried again. Moving a write twice does no harm."""
    lap, failure = slots.await_lap(), errno.EIO
    try:
        if announced_full():  # as in `WriteLogService.stop`
            failure = errno.ENOSPC
            return False
        with write_log.lock(folder.disks):
            write_log.move_all(
                write_log.LogReader(folder.disks, range(lap, lap + 1)).read(),
                lambda site, writes: slots.set_moved(
                    slots.of[site], write_log.move(folder.disk(site), writes)
                ),
            )
        failure = 0
    except (OSError, sqlite3.OperationalError) as error:
        failure = error_number(error)
    finally:
        slots.end_move(failure)
    return not failure
