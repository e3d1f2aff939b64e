"""How all hosts come to run one copy of the user's code. Each offers one, and the map names the one that counts."""

import asyncio
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.admission import State, state_of
from swapchain.cluster.config import HostConfig
from swapchain.cluster.control.api import GetSeals
from swapchain.cluster.host.folders import read_map
from swapchain.cluster.map import Map, Report
from swapchain.cluster.net.rpc import ask
from swapchain.cluster.own_code import sealed_for_a_host
from swapchain.errors import BadInput
from swapchain.files.space import log, succeeds
from swapchain.formats.folder import RunFolder
from swapchain.formats.seal import Seal, shared_digest
from swapchain.plugins.names import named_functions
from swapchain.sealing import unsealed

_TIMEOUT = 2.0  # wall seconds


class Seals:
    """Make it before any thread. It changes the `config`'s scenario."""

    def __init__(self, config: HostConfig) -> None:
        self.error: BadInput | None = None  # why it has none to offer. Another machine may have the run's
        self.lacking = False
        self._config = config
        self._is_the_runs = False
        self._taken: str | None = None
        if named_functions(config.scenario) and not config.is_successor:  # which has its predecessor's
            self._make_offer(Path(config.folder))

    def _make_offer(self, path: Path) -> None:
        """A `run` that has begun has its folders' copy. A launched host is given its offer."""
        config, scenario = self._config, self._config.scenario
        kept = RunFolder(path).seals() if state_of(path) is not State.NEW else ()
        self._is_the_runs = bool(kept) and not config.options.stay_up
        if config.launched:
            return
        if self._is_the_runs:
            scenario = replace(scenario, seals=kept)
        elif kept:  # another machine may have the files, unless all that was left is a backup
            scenario = unsealed(scenario, bool(config.machines[1:]) and not read_map(path).lineage.restored)
        try:
            config.scenario = sealed_for_a_host(scenario)
        except BadInput as error:
            if self._is_the_runs or not config.machines[1:]:
                raise
            self.error = error
            if kept:
                log(f"Waiting for a machine that has the run's copy of your code, since {error}")

    def report(self, report: Report) -> Report:
        return replace(report, seals=None if self.error else self._digest(), runs_them=self._is_the_runs)

    async def follow(self, map: Map, hosts: AddressBook, folder: RunFolder) -> bool:
        """Returns whether this host has the map's."""
        config = self._config
        if not map.lives or map.seals == self._taken:
            return True
        for rank in map.lives.keys() - {config.rank}:
            if self.error or self._digest() != map.seals:
                with suppress(OSError):
                    seals = await asyncio.to_thread(
                        ask, hosts[rank], config.key, GetSeals(), tuple[Seal, ...], _TIMEOUT
                    )
                    if shared_digest(seals) == map.seals:
                        config.scenario, self.error = replace(config.scenario, seals=seals), None
        self.lacking = bool(self.error) or self._digest() != map.seals
        if self.lacking:
            return False
        self._taken, self._is_the_runs = map.seals, True
        await asyncio.to_thread(succeeds, lambda: folder.keep_seals(config.scenario))
        return True

    def _digest(self) -> str:
        return shared_digest(seals) if (seals := self._config.scenario.seals) else ""
