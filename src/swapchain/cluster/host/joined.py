"""How the machines of the hosts file come to know that others have joined, when their folders no longer say so.

Their command is that of the first start, so they would take themselves for the whole cluster. Three things prevent it.

1. Each keeps a note of the members beside its key, which outlasts its folder.
2. With an empty folder it first listens, since any that have joined and are up keep calling it.
3. If neither has told it, it stops as soon as one of them does call. That is `Greeting.is_forgotten_by`.
"""

import os
from contextlib import suppress
from pathlib import Path
from typing import Final

from msgspec import Struct, json

from swapchain.cluster.config import HostConfig
from swapchain.cluster.host.roll_call import Greeting, RollCall
from swapchain.cluster.map import Map
from swapchain.errors import BadInput
from swapchain.files.durable import read_json, write_durably
from swapchain.files.presence import exists
from swapchain.files.space import log

_LISTEN: Final = 1.0  # wall seconds, in which a host that waits calls several times


class _Note(Struct):
    scenario: str
    map: Map  # with only the run, its lineage and its members

    def may_follow(self, one: Greeting) -> bool:
        """Whether it is of that host's own future, which no restore has given up."""
        same = self.map.history.startswith(one.known.history)
        return same and self.map.lineage.includes(one.lineage) and not one.known.restored


class Joined:
    def __init__(self, config: HostConfig, roll: RollCall) -> None:
        self.remedy = ""  # once it waits for machines that only its note names
        self._config, self._roll = config, roll
        self._path: Path | None = None
        self._note: _Note | None = None
        self._kept: tuple[int, tuple[int, ...]] | None = None
        several = config.options.stay_up and config.machines[1:]
        if config.key_file and several and not config.machines[config.rank].joined_in:
            self._path = Path(f"{os.fsdecode(config.key_file)}.members-{config.rank}")
            if exists(self._path):
                self._note = read_json(self._path, _Note)

    def are_known(self, listened_s: float) -> bool:
        """For a host without a leader. The roll call is given any members that only the note has."""
        roll, note, there = self._roll, self._note, self._roll.there()
        if (
            note
            and note.scenario in roll.scenarios
            and note.map.hosts_file == roll.own.identity["hosts file"]
            and max(note.map.members) >= len(self._config.machines)
            and all(map(note.may_follow, there))
        ):
            if roll.missing():
                return False
            if not all(one.logged for one in there):  # or else all folders were put back on purpose
                roll.follow(note.map)
                self.remedy = (
                    f"{self._path} says which machines had joined. A new run needs a new --key and --out"
                )
        return not self._path or bool(roll.own.logged) or listened_s > _LISTEN

    def check(self) -> None:
        """Raises once a machine has called that this one should have known of, and that no restore has given up."""
        forgotten = self._roll.forgotten
        if forgotten and self._roll.own.lineage.restored in (0, forgotten.lineage.restored):
            raise BadInput(
                f"machine {forgotten.rank} had joined this cluster, and has ledgers that {self._config.folder} lacks. "
                "To go on from those, move this folder aside, on each machine that says so, and give every machine "
                "its command again. What clients were told since the start without it is only in these folders. "
                "To go on from these instead, stop the hosts that had joined, and give this command again"
            )

    def is_news(self, map: Map) -> bool:
        return bool(self._path and map.council) and self._kept != (map.machines, map.drained)

    def keep(self, map: Map) -> None:
        assert self._path
        self._kept = map.machines, map.drained
        if not map.joined:
            with suppress(OSError):
                self._path.unlink()
            return
        members = Map(
            map.history, hosts_file=map.hosts_file, machines=map.machines, joined=map.joined,
            drained=map.drained, lineage=map.lineage,
        )  # fmt: skip
        try:
            write_durably(self._path, json.encode(_Note(self._roll.own.identity["scenario"], members)))
        except OSError as error:
            log(
                f"{self._path}: {error.strerror}. If this folder is lost, start the machines that joined first"
            )
