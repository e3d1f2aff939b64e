"""How a host comes to be part of a run: it finds the others, agrees on the time, and mends its folder."""

from collections.abc import Callable
from hashlib import sha256
from time import monotonic, sleep

from msgspec import json

from swapchain import __version__
from swapchain.cluster.brief import Brief
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.gossip import Gossip
from swapchain.cluster.home import fingerprint
from swapchain.cluster.premises import Premises
from swapchain.engines.load import forget_requests
from swapchain.errors import BadInput, RunFailed
from swapchain.storage.files import sync
from swapchain.storage.traces import seal


def identity(brief: Brief, placement: list[int]) -> dict[str, str]:
    ports = [(machine.port, machine.cores) for machine in brief.machines]
    return {
        "version of swapchain": __version__,
        "scenario": fingerprint(brief.scenario).hex(),
        "hosts file": sha256(json.encode(ports)).hexdigest()[:8],
        "placement of nodes": sha256(json.encode(placement)).hexdigest()[:8],
        "set of options": json.encode(brief.terms).decode(),
    }


def gather(brief: Brief, gossip: Gossip, stopped: Callable[[], bool]) -> None:
    """Wait until every host has been heard. Any of them may hold the newest copy of one of our ledgers."""
    deadline = monotonic() + brief.patience
    while missing := sorted(gossip.peers.keys() - gossip.present().keys()):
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
        if stopped():
            raise RunFailed("stopped before the run had begun")
        if monotonic() > deadline:
            absences = (f"{name} {peer.objection or 'did not show up'}" for name, peer in peers.items())
            raise RunFailed(f"after {brief.patience:g} s of waiting, {'; '.join(absences)}")
        sleep(0.02)
    if any(standing.phase == "auditing" for standing in gossip.present().values()):
        raise RunFailed("the run that this host was to join is over")


def align(gossip: Gossip, time: Timekeeper) -> bool:
    """Start after every time that any machine may have used. True if none has used any."""
    origin = max([time.origin, *(peer.beat.unused for peer in gossip.peers.values() if peer.beat)])
    time.start_at(origin)
    return origin == 0


def mend(premises: Premises, time: Timekeeper, outdated: bool) -> None:
    """Before a folder is used again: close the traces of its last life, and say so if they may lack something."""
    folder, now = premises.folder, time.now()
    closed = folder.facts() is not None
    lost = outdated or not (closed or time.mark.cache_survived)
    for name in ("engine.json", "summary.json"):
        (folder.path / name).unlink(missing_ok=True)
    sync(folder.path)
    if lost or not closed:
        for node in premises.places:
            seal(folder.trace(node), now, lost)
    if lost:
        for site, clients in premises.clients.items():
            forget_requests(clients, premises.notes(site), now)
