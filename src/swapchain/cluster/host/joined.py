"""The file beside `--key` in which a machine of the hosts file notes who has joined. See `founding/doubts.py`."""

import os
from contextlib import suppress
from pathlib import Path

from msgspec import json

from swapchain.cluster.config import HostConfig
from swapchain.cluster.founding.doubts import Note
from swapchain.cluster.map import Map
from swapchain.files.durable import read_json, write_durably
from swapchain.files.presence import exists
from swapchain.files.space import log


class Joined:
    def __init__(self, config: HostConfig) -> None:
        self.path: Path | None = None
        self.found: Note | None = None  # as `Doubts` takes it
        self._kept: tuple[int, tuple[int, ...]] | None = None
        several = config.options.stay_up and config.machines[1:]
        if config.key_file and several and not config.machines[config.rank].joined_in:
            self.path = Path(f"{os.fsdecode(config.key_file)}.members-{config.rank}")
            self.found = read_json(self.path, Note) if exists(self.path) else Note()

    def is_news(self, map: Map) -> bool:
        return bool(self.path and map.council) and self._kept != (map.machines, map.drained)

    def keep(self, map: Map, scenario: str) -> None:
        assert self.path
        self._kept = map.machines, map.drained
        if not map.joined:
            with suppress(OSError):
                self.path.unlink()
            return
        members = Map(
            map.history, hosts_file=map.hosts_file, machines=map.machines, joined=map.joined,
            drained=map.drained, lineage=map.lineage,
        )  # fmt: skip
        try:
            write_durably(self.path, json.encode(Note(scenario, members)))
        except OSError as error:
            log(
                f"{self.path}: {error.strerror}. If this folder is lost, start the machines that joined first"
            )
