"""How a host comes to be part of a run: it finds the others, agrees on the time, and recovers its folder."""

from hashlib import sha256
from time import monotonic, sleep

from msgspec import json

from swapchain import __version__
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.config import HostConfig
from swapchain.cluster.control.heartbeat import Membership
from swapchain.cluster.host_context import HostContext
from swapchain.cluster.mirror.choice import MirrorChoice
from swapchain.cluster.mirror.restore import Mirrors
from swapchain.cluster.run_dir import fingerprint
from swapchain.errors import BadInput, RunFailed
from swapchain.files.durable import sync
from swapchain.runtime.trace_files import is_sealed, seal
from swapchain.runtime.workload import forget_requests


class RunIsOver(RunFailed):
    def __init__(self) -> None:
        super().__init__("the run that this host was to join is over")


def identity(config: HostConfig, placement: list[int]) -> dict[str, str]:
    ports = [(machine.port, machine.cores) for machine in config.machines]
    return {
        "version of swapchain": __version__,
        "scenario": fingerprint(config.scenario).hex(),
        "hosts file": sha256(json.encode(ports)).hexdigest()[:8],
        "placement of nodes": sha256(json.encode(placement)).hexdigest()[:8],
        "set of options": json.encode(config.options).decode(),
    }


def await_peers(config: HostConfig, membership: Membership) -> None:
    """Wait until every host has been heard, or some that are running without the rest."""
    deadline = monotonic() + config.join_timeout
    while missing := sorted(membership.peers.keys() - membership.present().keys()):
        if membership.hears_a_run():
            break
        peers = {f"machine {rank}, {config.machines[rank]},": membership.peers[rank] for rank in missing}
        for name, peer in peers.items():
            # Of two that disagree, the one that has started is right, or else the first in the list.
            if (
                peer.mismatch
                and (peer.started or peer is membership.peers.get(0))
                and "key" not in peer.mismatch
            ):
                sleep(0.3)  # so that it hears why, too
                raise BadInput(f"turned away from the run: {name} {peer.mismatch}")
        _check_interrupt(membership)
        if monotonic() > deadline:
            absences = (f"{name} {peer.mismatch or 'did not show up'}" for name, peer in peers.items())
            raise RunFailed(f"after {config.join_timeout:g} s of waiting, {'; '.join(absences)}")
        sleep(0.02)
    if any(state.phase == "auditing" for state in membership.present().values()):
        raise RunIsOver


def _check_interrupt(membership: Membership) -> None:
    if membership.state.interrupted:
        raise RunFailed("stopped before the run had begun")


def first_unused(membership: Membership, time: Timekeeper) -> int:
    """The time after every one that these machines may have used."""
    return max(
        [time.origin, *(peer.heartbeat.unused for peer in membership.peers.values() if peer.heartbeat)]
    )


def restore(context: HostContext, membership: Membership, written: int | None) -> bool:
    """Replace each disk of which some mirror is newer. True if there was one.

    `written` is as in a heartbeat, or None for a new folder. If the disks are older than the others remember, a
    machine that is missing is waited for, unless it cannot hold the newest mirror.
    """
    config, mirror_servers = context.config, context.mirror_servers()
    deadline = monotonic() + config.join_timeout
    while True:
        present = {rank: mirror_servers[rank] for rank in membership.present().keys() & mirror_servers.keys()}
        missing = [
            f"machine {rank}, {config.machines[rank]}," for rank in mirror_servers if rank not in present
        ]
        try:
            mirrors = Mirrors(config.rank, context.disks(), present, config.key)
            current = not context.clients or (written is not None and membership.confirms_current(written))
            if not missing or current or mirrors.include_the_newest():
                if latest := mirrors.latest():
                    MirrorChoice(context.folder.path, mirror_servers).adopt(*latest)
                return mirrors.restore()
            why = (
                f"this machine's disks are empty or may be old, and {' or '.join(missing)} may hold their newest "
                "mirror; start its host again, or an empty one in its place if that mirror is gone for good"
            )
        except OSError as error:
            why = f"could not ask the other machines for their mirrors: {error}"
        _check_interrupt(membership)
        if monotonic() > deadline:
            raise RunFailed(f"after {config.join_timeout:g} s of waiting, {why}")
        sleep(0.5)
        await_peers(config, membership)


def recover_folder(context: HostContext, time: Timekeeper, last_end: int, outdated: bool) -> None:
    """Before a folder is used again: close the traces of its last use, and say so if they may lack something.

    A host that ended in order sealed them at `last_end`, but a power cut soon afterwards may have undone that.
    """
    folder, now = context.folder, time.now()
    closed = folder.facts() is not None and not outdated
    traces = [folder.trace(node) for node in context.places]
    unsealed = [trace for trace in traces if not (closed and is_sealed(trace, last_end))]
    lost = outdated or (bool(unsealed) and not time.mark.cache_survived)
    for name in ("engine.json", "summary.json"):
        (folder.path / name).unlink(missing_ok=True)
    sync(folder.path)
    for trace in unsealed:
        seal(trace, now, lost)
    if lost:
        for site, clients in context.clients.items():
            forget_requests(clients, context.notes(site), now)
