"""Folders from which a cluster must not start, though one that is at work can mend them."""

from collections.abc import Collection
from pathlib import Path

from swapchain.cluster.config import HostConfig
from swapchain.cluster.founding.inventory import Inventory
from swapchain.cluster.host.roll_call import Greeting
from swapchain.cluster.roster import members
from swapchain.errors import BadInput
from swapchain.files.folder_lock import in_use
from swapchain.files.presence import matching
from swapchain.formats.hosts_folders import host_folders


class OddFolders:
    def __init__(self, config: HostConfig) -> None:
        self._config = config
        beside = (
            host_folders(Path(config.folder).parent) if config.options.stay_up and config.machines[1:] else {}
        )
        self._beside = {rank: path for rank, path in beside.items() if _has_ledgers(path)}

    def allow_a_start(self, own: Greeting, heard: Collection[Greeting]) -> bool:
        """For a host that finds no leader. False while more hosts must be heard. Raises if the folders are wrong."""
        for one in heard if _is_empty(own) else ():
            path = self._beside.get(one.rank)
            if path and _is_empty(one) and _has_ledgers(path) and not in_use([path]):
                raise BadInput(
                    f"{path}: has ledgers, but machine {one.rank} has started with an empty folder, and so has this "
                    f"one, as machine {own.rank}. Give each machine the rank that it had, or the folder of its new rank"
                )
        if not own.inventory.mixed or any(
            one.lineage.includes(own.lineage) and not one.inventory.mixed for one in heard
        ):
            return True
        if {own.rank, *(one.rank for one in heard)} >= {*members(self._config.machines)}:
            raise BadInput(
                f"{self._config.folder}: a copy has been put back over files of a later history, so it has parts of "
                "both. On every machine, move the folder away, and put the copy in its place"
            )
        return False


def _is_empty(one: Greeting) -> bool:
    return one.inventory == Inventory() and not one.known.generation


def _has_ledgers(path: Path) -> bool:
    return any(matching(path, f"{folder}/*.db") for folder in ("disks", "held", "shards/*/disks"))
