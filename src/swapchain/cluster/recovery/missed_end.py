"""A machine that has missed the end of its run still has a checkpoint, whose build no longer matters."""

import socket
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from time import sleep
from typing import Final

from msgspec import DecodeError

from swapchain.checkpoints.folder import OfOtherCode
from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.config import HostConfig
from swapchain.cluster.hosts_file import take_port
from swapchain.cluster.net.rpc import Address, RpcConnection, ask, serve
from swapchain.cluster.recovery.messages import GetPlan, Plan, Votes
from swapchain.cluster.recovery.peers import LOST_AFTER, keeper_addresses
from swapchain.cluster.recovery.voter import read_votes
from swapchain.errors import BadInput, RunFailed
from swapchain.files.space import log
from swapchain.formats.hosts_folders import host_folders

# In wall seconds.
_ASK_EVERY: Final = 0.1
_LINGER: Final = 3.0  # for the others to ask this machine


@contextmanager
def unless_over(config: HostConfig, folder: Path, stopped: Callable[[], bool]) -> Iterator[None]:
    """The block may refuse the folder's checkpoint as one of other code only if no machine has the run's result."""
    try:
        yield
    except OfOtherCode as refusal:
        if read_votes(folder).plan is None:
            raise
        plans = _gather_plans(config, folder, stopped)
        if any(map(_has_result, plans.values())):
            config.is_over = True
        elif missing := sorted(set(range(len(config.machines))) - plans.keys()):
            raise BadInput(
                f"{refusal.finding}. Delete nothing yet: {config.name(missing)}, did not show up, "
                "and may have the run's result"
            ) from None
        else:
            raise


def _has_result(plan: Plan | None) -> bool:
    return plan is not None and bool(plan.summary) and not plan.was_stopped()


def _latest_plan(config: HostConfig, folder: Path) -> Plan | None:
    """This machine also speaks for the ranks that are gone, if their folders lie beside its own."""
    beside = host_folders(Path(config.folder).parent).items()
    folders = [
        folder,
        *(path for rank, path in beside if rank == config.rank or rank >= len(config.machines)),
    ]
    return max(map(read_votes, folders), key=Votes.age).plan


def _gather_plans(config: HostConfig, folder: Path, stopped: Callable[[], bool]) -> dict[int, Plan | None]:
    """By rank, until one has the result. No vote is cast, so a run that is refused stays as it was."""
    plans = {config.rank: (own := _latest_plan(config, folder))}
    if _has_result(own) or len(config.machines) == 1:
        return plans
    addresses, waited = keeper_addresses(config.machines, folder), AwakeClock(2 * LOST_AFTER)

    def fetch(rank: int) -> None:
        with suppress(OSError, DecodeError):
            plans[rank] = ask(addresses[rank], config.key, GetPlan(), Plan | None, LOST_AFTER)

    log("The checkpoint here is of other code. Asking the other machines whether the run has finished.")
    with _answering(config, addresses, own) as callers, ThreadPoolExecutor(len(addresses)) as pool:
        while len(plans) < len(addresses) and waited() < config.join_timeout:
            list(pool.map(fetch, set(range(len(addresses))) - plans.keys()))
            if any(map(_has_result, plans.values())):
                return plans
            if stopped():
                raise RunFailed("stopped before the run had begun")
            sleep(_ASK_EVERY)
        deadline = min(waited() + _LINGER, config.join_timeout)
        while len(callers) < len(addresses) - 1 and waited() < deadline and not stopped():
            sleep(_ASK_EVERY)
    return plans


@contextmanager
def _answering(
    config: HostConfig, addresses: list[Address], plan: Plan | None
) -> Iterator[set[RpcConnection]]:
    """On the keeper's port, since all the others may be asking too. It gives those that have had their answer."""
    callers: set[RpcConnection] = set()

    def answer(connection: RpcConnection) -> None:
        connection.receive(GetPlan)
        connection.send(plan)
        callers.add(connection)

    with take_port(addresses, config.rank, socket.SOCK_STREAM, addresses[config.rank][1]) as listener:
        serve(listener, config.key, answer)
        yield callers
        listener.shutdown(socket.SHUT_RDWR)  # or the thread that waits for a caller would keep the port
