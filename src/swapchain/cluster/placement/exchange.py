"""How hosts come to have the same placement, before they start any node. From then on their folders keep it.

Nothing here checks that they have: a host with another placement is rejected when it joins.
"""

import os
import signal
import socket
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from time import monotonic, sleep
from typing import Final

from msgspec import DecodeError, json, msgpack

from swapchain.cluster import _native
from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.config import HostConfig
from swapchain.cluster.control.api import GetOffer, GetSeals, HostOffer, SealOffer
from swapchain.cluster.control.takeovers import Takeovers
from swapchain.cluster.net.rpc import Address, RpcConnection, WrongKey, ask, serve
from swapchain.cluster.placement.heirs import inherit
from swapchain.cluster.placement.machine_speed import WORTH_MEASURING, measure_speed
from swapchain.cluster.run_dir import fingerprint
from swapchain.cores import usable_cores
from swapchain.errors import BadInput, RunFailed
from swapchain.files.durable import read_json, write_durably
from swapchain.files.presence import exists
from swapchain.formats.folder import RunFolder
from swapchain.planning.network import Network

_FILE: Final = "placement.json"
# In wall seconds.
_TIMEOUT: Final = 1.0
_GRACE: Final = 5.0  # for a host that could do without the others, unless their folders hold nodes
_OTHER_SCENARIO: Final = HostOffer(b"")  # a host with another scenario
# No answer yet: the last run's host may still have the port, and make way for this run's.
_OTHER_KEY: Final = HostOffer(b"another key")


def keep_placement(folder: Path, placement: list[int]) -> None:
    """Once the hosts have found each other."""
    if not exists(folder / _FILE):
        write_durably(folder / _FILE, json.encode(placement))


def kept_placement(folder: Path) -> list[int] | None:
    return read_json(folder / _FILE, list[int]) if exists(folder / _FILE) else None


def find_placement(
    network: Network, folder: RunFolder, config: HostConfig, hosts: list[Address], listen: Callable[[], socket.socket],
    stopped: Callable[[], bool],
) -> list[int]:  # fmt: skip
    """Each node's rank. Call it with no other thread running."""
    if (kept := kept_placement(folder.path)) is not None:
        return kept
    from swapchain.cluster.placement.partition import keep_held, place, shares  # with NumPy

    held = [node for node in range(len(network.names)) if exists(folder.trace(node))]
    speed = measure_speed() if len(network.names) >= WORTH_MEASURING * len(hosts) else 0.0
    mine = HostOffer(fingerprint(config.scenario), usable_cores(), speed, held)
    # The placement is the one from before any takeover, so it does not show what this machine has inherited.
    take = partial(_taken, config, [] if Takeovers(folder.path).past else held)
    with listen() as listener:
        offers = _in_a_child(partial(_exchange, config, hosts, listener, mine, take), stopped)
    if taken := take(offers):
        return taken
    known = [offers.get(rank, _OTHER_SCENARIO) for rank in range(len(hosts))]
    if _needs_all(offers) and (missing := _missing(offers, len(hosts))):
        absent = (
            f"machine {rank}, {config.machines[rank]}, {'has another key' if rank in offers else 'did not show up'}"
            for rank in missing
        )
        raise RunFailed(f"after {config.join_timeout:g} s of waiting, {'; '.join(absent)}")
    if held and _OTHER_SCENARIO in known:
        raise BadInput(f"machine {known.index(_OTHER_SCENARIO)} has another scenario")
    placement = place(network, shares([machine.cores for machine in config.machines], known))
    placement = keep_held(placement, [offer.nodes for offer in known])
    _check_held(network, folder, config, placement, known)
    return placement


def _check_held(
    network: Network, folder: RunFolder, config: HostConfig, placement: list[int], offers: list[HostOffer]
) -> None:
    """The takeovers are applied to it again, and that may not end where it did the first time."""
    for takeover in Takeovers(folder.path).past:
        placement = inherit(network, placement, takeover, [machine.cores for machine in config.machines])
    held = [{*offer.nodes} for offer in offers]
    if any(node not in held[placement[node]] for nodes in held for node in nodes):
        raise BadInput(
            f"{config.folder}/{_FILE}: is missing on every machine, and the nodes' files do not show what it was; "
            "put it back from a backup on any machine"
        )


def _taken(config: HostConfig, held: list[int], offers: dict[int, HostOffer]) -> list[int]:
    """A placement that another host has already, if that can be ours."""
    for offer in (offer for offer in offers.values() if offer.placement):
        fits = offer.takeovers or all(offer.placement[node] == config.rank for node in held)
        if fits and max(offer.placement) < len(config.machines):
            return offer.placement
    return []


def _missing(offers: dict[int, HostOffer], count: int) -> list[int]:
    return [rank for rank in range(count) if offers.get(rank, _OTHER_KEY) == _OTHER_KEY]


def _needs_all(offers: dict[int, HostOffer]) -> bool:
    return (
        any(offer.speed or offer.nodes for offer in offers.values())
        and _OTHER_SCENARIO not in offers.values()
    )


def _exchange(
    config: HostConfig, hosts: list[Address], listener: socket.socket, mine: HostOffer,
    take: Callable[[dict[int, HostOffer]], list[int]],
) -> dict[int, HostOffer]:  # fmt: skip
    offers, answered = {config.rank: mine}, {config.rank}
    parent, waited = os.getppid(), AwakeClock(2 * _TIMEOUT)

    def answer(connection: RpcConnection) -> None:
        if isinstance(request := connection.receive(GetOffer | GetSeals), GetSeals):
            connection.send(SealOffer.of(config.scenario))
        else:
            connection.send(mine)
            answered.add(request.rank)

    def fetch(rank: int) -> None:
        with suppress(OSError, DecodeError):
            try:
                offer = ask(hosts[rank], config.key, GetOffer(config.rank), HostOffer, _TIMEOUT)
            except WrongKey:
                offers[rank] = _OTHER_KEY
            else:
                offers[rank] = offer if offer.scenario == mine.scenario else _OTHER_SCENARIO

    serve(listener, config.key, answer)
    with ThreadPoolExecutor(32) as pool:
        while missing := _missing(offers, len(hosts)):
            list(pool.map(fetch, missing))
            timeout = config.join_timeout if _needs_all(offers) else min(config.join_timeout, _GRACE)
            if take(offers) or waited() > timeout or os.getppid() != parent:
                return offers
            sleep(0.02)
    deadline = monotonic() + _TIMEOUT  # whoever asks later has to wait until this host listens again
    while len(answered) < len(hosts) and monotonic() < deadline:
        sleep(0.005)
    return offers


def _in_a_child(
    work: Callable[[], dict[int, HostOffer]], stopped: Callable[[], bool]
) -> dict[int, HostOffer]:
    """The work starts threads, and the host has yet to fork."""
    reading, writing = os.pipe()
    if not (pid := os.fork()):
        try:
            with open(writing, "wb") as pipe:
                pipe.write(msgpack.encode(work()))
        finally:
            os._exit(0)
    os.close(writing)
    with open(reading, "rb") as answer:
        while not _native.await_readable(reading, 0.05):
            if stopped():
                os.kill(pid, signal.SIGKILL)
                raise RunFailed("stopped before the run had begun")
        result = answer.read()
    os.waitpid(pid, 0)
    if not result:
        raise RunFailed("could not ask the other machines for the placement")
    return msgpack.decode(result, type=dict[int, HostOffer])
