"""Takes a host's folder back to a checkpoint. The checkpoint may be from other machines, with another placement."""

from typing import NamedTuple

from msgspec import json
from msgspec.structs import replace

from swapchain.checkpoints.folder import Checkpoints, Manifest, node_file
from swapchain.cluster.control.api import FaultSet
from swapchain.cluster.host.fault_log import read_live_faults, write_live_faults
from swapchain.cluster.host_context import HostContext
from swapchain.formats.folder import FaultEvent


class Resumed(NamedTuple):
    time: int
    saved: set[int]  # this machine's nodes that were not dead
    earlier: list[Manifest]  # those whose counts and facts this host carries on


def go_back(context: HostContext, time: int) -> Resumed:
    """The folder must hold every host's manifest, and the files of this machine's nodes. At 0 the run starts again.

    The first host takes over what belongs to no node.
    """
    checkpoints, folder = Checkpoints(context.folder), context.folder
    first = context.config.rank == context.ranks[0]
    manifests = checkpoints.manifests(time, context.config.scenario)
    checkpoints.go_back(time, manifests, context.places, map(node_file, context.places))
    folder.log_faults(_own_events(context, manifests, first), context.config.rank)
    live = read_live_faults(folder)
    for manifest in manifests:
        live = live.merged(json.decode(manifest.live_faults, type=FaultSet))
    write_live_faults(folder, live)
    names = {name for manifest in manifests for name in manifest.checksums}
    return Resumed(time, {n for n in context.places if node_file(n) in names}, manifests if first else [])


def _own_events(context: HostContext, manifests: list[Manifest], first: bool) -> list[FaultEvent]:
    """Each host logs every injected fault on links, and other faults only for its own nodes."""
    events: list[FaultEvent] = []
    for manifest in manifests:
        for event in manifest.faults:
            if on_nodes := event.do in ("kill", "wipe", "rollback", "pause"):
                event = replace(event, nodes=tuple(node for node in event.nodes if node in context.places))
            if event.nodes if on_nodes else first if event.fault < 0 else manifest is manifests[0]:
                events.append(event)
    return sorted(events, key=lambda event: event.time)
