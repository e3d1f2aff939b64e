"""How a host comes to be part of a run: it finds the others, agrees on the time, and mends its folder."""

from hashlib import sha256
from time import monotonic, sleep

from msgspec import json

from swapchain import __version__
from swapchain.cluster.brief import Brief
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.gossip import Gossip
from swapchain.cluster.home import fingerprint
from swapchain.cluster.mirror_choice import MirrorChoice
from swapchain.cluster.mirror_restore import Mirrors
from swapchain.cluster.premises import Premises
from swapchain.engines.load import forget_requests
from swapchain.errors import BadInput, RunFailed
from swapchain.storage.files import sync
from swapchain.storage.traces import is_sealed, seal


class RunIsOver(RunFailed):
    def __init__(self) -> None:
        super().__init__("the run that this host was to join is over")


def identity(brief: Brief, placement: list[int]) -> dict[str, str]:
    ports = [(machine.port, machine.cores) for machine in brief.machines]
    return {
        "version of swapchain": __version__,
        "scenario": fingerprint(brief.scenario).hex(),
        "hosts file": sha256(json.encode(ports)).hexdigest()[:8],
        "placement of nodes": sha256(json.encode(placement)).hexdigest()[:8],
        "set of options": json.encode(brief.terms).decode(),
    }


def gather(brief: Brief, gossip: Gossip) -> None:
    """Wait until every host has been heard, or some that are running without the rest."""
    deadline = monotonic() + brief.patience
    while missing := sorted(gossip.peers.keys() - gossip.present().keys()):
        if gossip.hears_a_run():
            break
        peers = {f"machine {rank}, {brief.machines[rank]},": gossip.peers[rank] for rank in missing}
        for name, peer in peers.items():
            # Of two that disagree, the one that has started is right, or else the first in the list.
            if (
                peer.objection
                and (peer.started or peer is gossip.peers.get(0))
                and "key" not in peer.objection
            ):
                sleep(0.3)  # so that it hears why, too
                raise BadInput(f"turned away from the run: {name} {peer.objection}")
        _check_interrupt(gossip)
        if monotonic() > deadline:
            absences = (f"{name} {peer.objection or 'did not show up'}" for name, peer in peers.items())
            raise RunFailed(f"after {brief.patience:g} s of waiting, {'; '.join(absences)}")
        sleep(0.02)
    if any(standing.phase == "auditing" for standing in gossip.present().values()):
        raise RunIsOver


def _check_interrupt(gossip: Gossip) -> None:
    if gossip.standing.interrupted:
        raise RunFailed("stopped before the run had begun")


def first_unused(gossip: Gossip, time: Timekeeper) -> int:
    """The time after every one that these machines may have used."""
    return max([time.origin, *(peer.beat.unused for peer in gossip.peers.values() if peer.beat)])


def restore(premises: Premises, gossip: Gossip, written: int | None) -> bool:
    """Replace each disk of which some mirror is newer. True if there was one.

    `written` is as in a heartbeat, or None for a new folder. If the disks are older than the others remember, a
    machine that is missing is waited for, unless it cannot hold the newest mirror.
    """
    brief, vaults = premises.brief, premises.vaults()
    deadline = monotonic() + brief.patience
    while True:
        present = {rank: vaults[rank] for rank in gossip.present().keys() & vaults.keys()}
        missing = [f"machine {rank}, {brief.machines[rank]}," for rank in vaults if rank not in present]
        try:
            mirrors = Mirrors(brief.rank, premises.disks(), present, brief.key)
            current = not premises.clients or (written is not None and gossip.vouches_for(written))
            if not missing or current or mirrors.include_the_newest():
                if latest := mirrors.latest():
                    MirrorChoice(premises.folder.path, vaults).adopt(*latest)
                return mirrors.restore()
            why = (
                f"this machine's disks are empty or may be old, and {' or '.join(missing)} may hold their newest "
                "mirror; start its host again, or an empty one in its place if that mirror is gone for good"
            )
        except OSError as error:
            why = f"could not ask the other machines for their mirrors: {error}"
        _check_interrupt(gossip)
        if monotonic() > deadline:
            raise RunFailed(f"after {brief.patience:g} s of waiting, {why}")
        sleep(0.5)
        gather(brief, gossip)


def mend(premises: Premises, time: Timekeeper, last_end: int, outdated: bool) -> None:
    """Before a folder is used again: close the traces of its last life, and say so if they may lack something.

    A life that has ended sealed them at `last_end`, but a power cut soon afterwards may have undone that.
    """
    folder, now = premises.folder, time.now()
    closed = folder.facts() is not None and not outdated
    traces = [folder.trace(node) for node in premises.places]
    unsealed = [trace for trace in traces if not (closed and is_sealed(trace, last_end))]
    lost = outdated or (bool(unsealed) and not time.mark.cache_survived)
    for name in ("engine.json", "summary.json"):
        (folder.path / name).unlink(missing_ok=True)
    sync(folder.path)
    for trace in unsealed:
        seal(trace, now, lost)
    if lost:
        for site, clients in premises.clients.items():
            forget_requests(clients, premises.notes(site), now)
