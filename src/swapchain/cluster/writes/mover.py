"""The process that moves each finished lap of the write log into the sites' own files, to free its space."""

import errno
import sqlite3
from threading import Thread
from time import sleep
from typing import Final

from swapchain.cluster.writes.crew import crew_size, move_in_children
from swapchain.cluster.writes.lookout import Lookout
from swapchain.cluster.writes.slots import UNUSABLE, Slots
from swapchain.files.space import announced_full, error_number
from swapchain.formats.folder import RunFolder
from swapchain.storage import write_log
from swapchain.storage.soundness import is_damage
from swapchain.storage.store import NumberedWrite

UNMENDED: Final = -1  # in place of an error's number: the disk is sound, but a site's file is not
_RETRY: Final = 0.05  # wall seconds
SITES_A_THREAD: Final = 16  # of a child


def move_laps(folder: RunFolder, slots: Slots) -> None:
    slots.wake_appender()  # the last mover may have died before it could
    lookout = Lookout(folder, slots)
    Thread(target=lookout.watch, daemon=True).start()
    while True:
        if not move_lap(folder, slots, lookout):
            sleep(_RETRY)


def move_lap(folder: RunFolder, slots: Slots, lookout: Lookout | None = None) -> bool:
    """Waits for the next. False if it must be tried again. Moving a write twice does no harm.

    A lap stays until each site's file has taken its writes, or the host has mended that file and cut them off.
    What the children leave undone is tried here, and so only this process has to deal with errors.
    """
    lap, failure, lookout = slots.await_lap(), errno.EIO, lookout or Lookout(folder, slots)
    unusable: list[int] = []

    def move(site: int, writes: list[NumberedWrite]) -> None:
        lookout.look(site)
        slots.set_moved(slots.of[site], write_log.move(folder.disk(site), writes))
        lookout.note_own_change(site)

    def move_unless_damaged(site: int, writes: list[NumberedWrite]) -> None:
        try:
            move(site, writes)
        except Exception as error:
            if not is_damage(error):
                raise
            unusable.append(site)
            slots.doubt(slots.of[site], UNUSABLE)

    try:
        if announced_full():  # as in `WriteLogService.stop`
            failure = errno.ENOSPC
            return False
        with lookout.looking, write_log.lock(folder.disks):
            left = write_log.LogReader(folder.disks, range(lap, lap + 1)).read()
            if (count := crew_size(len(left))) > 1 and not slots.mover_error():
                left = move_in_children(left, move, count, SITES_A_THREAD)
            write_log.move_all(left, move_unless_damaged)
        failure = UNMENDED if unusable else 0
    except (OSError, sqlite3.OperationalError) as error:
        failure = error_number(error)
    finally:
        slots.end_move(failure)
    return not failure
