"""Why hosts that have no leader may have to wait for more machines, or must not start at all.

A cluster that is at work mends an odd folder, so these checks are only for a start.

The machines of the hosts file have the command of the first start. If they lose their folders after others have
joined, they would take themselves for the whole cluster. Three things prevent that.

1. Each keeps a `Note` of the members beside its key, which outlasts its folder.
2. With an empty folder it first listens, since any that have joined and are up keep calling it.
3. If neither has told it, it stops as soon as one of them does call.
"""

from collections.abc import Callable
from typing import Final

from msgspec import Struct

from swapchain.cluster.config import HostConfig
from swapchain.cluster.founding.greeting import PARTED, Greeting
from swapchain.cluster.founding.inventory import Inventory
from swapchain.cluster.founding.roll import Roll
from swapchain.cluster.map import Map
from swapchain.cluster.roster import members
from swapchain.errors import BadInput

_LISTEN: Final = 1.0  # wall seconds, in which a host that waits calls several times


class Note(Struct):
    scenario: str = ""
    map: Map = Map()  # with only the run, its lineage and its members

    def may_follow(self, one: Greeting) -> bool:
        """Whether it is of that host's own future, which no restore has given up."""
        same = self.map.history.startswith(one.known.history)
        return same and self.map.lineage.includes(one.lineage) and not one.known.restored


class Doubts:
    """The `note` is None on a machine that keeps none, and blank if it has nothing to say.

    `unused_folder` gives the path of that rank's folder, if one with ledgers lies unused beside this host's own.
    """

    def __init__(
        self, config: HostConfig, roll: Roll, note: Note | None, unused_folder: Callable[[int], str]
    ) -> None:
        self.follows_note = False  # it waits for machines that only the note names
        self._config, self._roll, self._note, self._unused_folder = config, roll, note, unused_folder

    def allow_a_start(self, waited_s: float) -> bool:
        """False while more hosts must be heard. Raises if the folders are wrong."""
        if not self._are_members_known(waited_s):
            return False
        self._check_ranks()
        return not self._roll.own.inventory.mixed or self._can_be_mended()

    def check_nobody_is_forgotten(self) -> None:
        """Raises once a machine has called that this one should have known of, and that no restore has given up."""
        forgotten = self._roll.forgotten
        if forgotten and self._roll.own.lineage.restored in (0, forgotten.lineage.restored):
            raise BadInput(
                f"machine {forgotten.rank} had joined this cluster, and has ledgers that {self._config.folder} lacks. "
                "To go on from those, move this folder aside, on each machine that says so, and give every machine "
                "its command again. What clients were told since the start without it is only in these folders. "
                "To go on from these instead, stop the hosts that had joined, and give this command again"
            )

    def check_history_is_not_given_up(self) -> None:
        """For a host without a leader. One that has served is turned away like one that has just started."""
        roll = self._roll
        for rank, theirs in () if self._config.rewinds else roll.strangers.items():
            if theirs.in_touch and roll.mismatches[rank] == PARTED:
                raise BadInput(f"turned away from the run: {self._config.name([rank])}, {PARTED}")

    def _are_members_known(self, waited_s: float) -> bool:
        """The roll is given any members that only the note has."""
        roll, note, there = self._roll, self._note, self._roll.there()
        if note is None:
            return True
        if (
            note.map.hosts_file == roll.own.identity["hosts file"]
            and note.scenario in roll.scenarios
            and max(note.map.members) >= len(self._config.machines)
            and all(map(note.may_follow, there))
        ):
            if roll.missing():
                return False
            if not all(one.logged for one in there):  # or else all folders were put back on purpose
                roll.follow(note.map)
                self.follows_note = True
        return bool(roll.own.logged) or waited_s > _LISTEN

    def _check_ranks(self) -> None:
        """Machines that have changed places in the hosts file all find empty folders."""
        own = self._roll.own
        for one in filter(_is_empty, self._roll.heard.values()) if _is_empty(own) else ():
            if path := self._unused_folder(one.rank):
                raise BadInput(
                    f"{path}: has ledgers, but machine {one.rank} has started with an empty folder, and so has this "
                    f"one, as machine {own.rank}. Give each machine the rank that it had, or the folder of its new rank"
                )

    def _can_be_mended(self) -> bool:
        """A folder with parts of two histories needs a sound one that knows as much."""
        own, heard = self._roll.own, self._roll.heard
        if any(one.lineage.includes(own.lineage) and not one.inventory.mixed for one in heard.values()):
            return True
        if {own.rank, *heard} >= {*members(self._config.machines)}:
            raise BadInput(
                f"{self._config.folder}: a copy has been put back over files of a later history, so it has parts of "
                "both. On every machine, move the folder away, and put the copy in its place"
            )
        return False


def _is_empty(one: Greeting) -> bool:
    return one.inventory == Inventory() and not one.known.generation
