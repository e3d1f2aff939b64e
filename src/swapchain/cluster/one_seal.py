"""How hosts that are started by hand come to run one copy of the user's code, as a launcher's hosts do.

A host takes the copy of any other that has settled on one. If none has, the first in the list of those that are there
settles on its own. Nothing here has to be sure: a host with another copy is rejected when it joins.
"""

import os
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from threading import Lock
from time import sleep
from typing import Final

from msgspec import DecodeError
from msgspec.structs import replace

from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.config import HostConfig
from swapchain.cluster.control.api import GetSeals, SealOffer
from swapchain.cluster.hosts_file import resolve, take_port
from swapchain.cluster.net.rpc import Address, RpcConnection, WrongKey, ask, serve
from swapchain.cluster.own_code import in_a_child
from swapchain.cluster.run_dir import is_used
from swapchain.errors import BadInput, RunFailed
from swapchain.files.space import log
from swapchain.formats.scenario_model import Scenario
from swapchain.sealing import sealed

# In wall seconds.
_ASK_EVERY: Final = 0.05
_TIMEOUT: Final = 2.0
_LINGER: Final = 3.0  # for those that are waiting to fetch the copy


def with_the_runs_seals(config: HostConfig) -> Scenario:
    """It may wait for the other machines, as the host would next."""
    return in_a_child(lambda: _Agreement(config).reach())


class _Agreement:
    def __init__(self, config: HostConfig) -> None:
        self._config = config
        self._addresses: dict[int, Address] = {}  # where each will answer once it is a host, too
        for rank, machine in enumerate(config.machines):
            with suppress(RunFailed):  # a lost machine's name may have gone with it
                self._addresses[rank] = resolve(machine)
        self._lock = Lock()  # so that no host is told "not yet" by one that then overlooks it
        self._offer = SealOffer()
        self._heard: set[int] = set()  # in this round
        self._served: set[int] = set()
        self._other_keys: set[int] = set()

    def reach(self) -> Scenario:
        """A machine that returns to a run needs none of the user's files."""
        config = self._config
        if len(config.machines) == 1:
            return sealed(config.scenario)
        if offer := self._ask_all():
            return self._take(offer)
        try:
            own = sealed(config.scenario)
        except BadInput as error:
            if is_used(Path(config.folder)) and (offer := self._await_offer(error)):
                return self._take(offer)
            raise
        address = self._addresses.get(config.rank) or resolve(config.machines[config.rank])
        others = [each for rank, each in self._addresses.items() if rank != config.rank]
        serve(take_port([address, *others], 0, socket.SOCK_STREAM, address[1]), config.key, self._answer)
        parent, waited = os.getppid(), AwakeClock(2 * _TIMEOUT)
        while not (offer := self._ask_all()):
            with self._lock:
                if self._may_decide():
                    self._offer = SealOffer.of(own)
                    break
            if waited() > config.join_timeout or os.getppid() != parent:
                raise RunFailed(f"after {config.join_timeout:g} s of waiting, {self._why_not()}")
            sleep(_ASK_EVERY)
        if offer:
            return self._take(offer)
        deadline = waited() + _LINGER
        while self._heard - self._served and waited() < deadline:
            sleep(_ASK_EVERY)
        return own

    def _await_offer(self, error: BadInput) -> SealOffer | None:
        """The others may be silent only because they are starting again, as in this machine's own takeover."""
        log(f"Waiting for a machine that has the run's copy of your code, since {error}")
        parent, waited = os.getppid(), AwakeClock(2 * _TIMEOUT)
        while waited() < self._config.join_timeout and os.getppid() == parent:
            if offer := self._ask_all():
                return offer
            sleep(_ASK_EVERY)
        return None

    def _take(self, offer: SealOffer) -> Scenario:
        """A host of another scenario is turned away later, with the reason."""
        scenario = self._config.scenario
        return sealed(
            replace(scenario, seals=offer.seals) if offer.scenario == scenario.digest() else scenario
        )

    def _may_decide(self) -> bool:
        """A cluster comes up with a majority. A run must hear every machine, since any may have begun it."""
        config, present = self._config, len(self._heard) + 1
        enough = (
            2 * present > len(config.machines) if config.options.stay_up else present == len(config.machines)
        )
        return enough and all(rank > config.rank for rank in self._heard)

    def _why_not(self) -> str:
        config = self._config
        missing = sorted(set(range(len(config.machines))) - self._heard - {config.rank})
        why = {False: "did not show up", True: "has another key"}
        return "; ".join(f"{config.name([rank])}, {why[rank in self._other_keys]}" for rank in missing or [0])

    def _answer(self, connection: RpcConnection) -> None:
        rank = connection.receive(GetSeals).rank
        with self._lock:
            self._heard.add(rank)
            offer = self._offer
        connection.send(offer)
        if offer.scenario:
            self._served.add(rank)

    def _ask_all(self) -> SealOffer | None:
        """The first that has settled."""
        self._heard.clear()
        with ThreadPoolExecutor(32) as pool:
            offers = pool.map(self._ask, sorted(self._addresses.keys() - {self._config.rank}))
            return next((offer for offer in offers if offer.scenario), None)

    def _ask(self, rank: int) -> SealOffer:
        offer = SealOffer()
        try:
            offer = ask(
                self._addresses[rank], self._config.key, GetSeals(self._config.rank), SealOffer, _TIMEOUT
            )
            self._heard.add(rank)
        except WrongKey:
            self._other_keys.add(rank)
        except (OSError, DecodeError):
            pass
        return offer
