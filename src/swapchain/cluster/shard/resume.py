"""Takes a host's folder back to a checkpoint. The checkpoint may be from other machines, with another placement."""

from collections.abc import Callable, Collection
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from msgspec import DecodeError, json
from msgspec.structs import replace

from swapchain.checkpoints.folder import Checkpoints, Manifest, node_file
from swapchain.cluster.map import FaultSet
from swapchain.cluster.shard.faults.fault_log import adopt_live_faults, read_live_faults
from swapchain.cluster.shard_context import ShardContext
from swapchain.cluster.writes.crew import crew_size, in_children
from swapchain.errors import BadInput
from swapchain.files.presence import matching
from swapchain.formats.folder import FaultEvent, RunFolder


class Resumed(NamedTuple):
    time: int
    saved: set[int]  # this machine's nodes that were not dead
    earlier: list[Manifest]  # those whose counts and facts this host carries on


def go_back(context: ShardContext, time: int) -> Resumed:
    """The folder must hold every host's manifest, and the files of this machine's nodes. At 0 the run starts again.

    The first host takes over what belongs to no node.
    """
    checkpoints, folder = Checkpoints(context.folder), context.folder
    first = context.config.rank == context.ranks[0]
    manifests = checkpoints.manifests(time, context.config.scenario)
    share_out = partial(_share_out, context.clients if time else ())
    checkpoints.go_back(time, manifests, context.places, map(node_file, context.places), share_out)
    folder.log_faults(_own_events(context, manifests, first), context.config.rank)
    saved = [json.decode(each.live_faults, type=FaultSet) for each in manifests]
    adopt_live_faults(folder, [*saved, *_faults_of_former_machines(context)])
    names = {name for manifest in manifests for name in manifest.checksums}
    return Resumed(time, {n for n in context.places if node_file(n) in names}, manifests if first else [])


def _share_out(sites: Collection[int], nodes: list[int], cut: Callable[[list[int]], None]) -> None:
    """Cutting a ledger means unpacking its last writes, at which threads would only take turns."""
    count, nodes = crew_size(len(sites)), sorted(nodes, key=sites.__contains__)
    done = in_children([nodes[first::count] for first in range(count) if count > 1], cut)
    cut(sorted(set(nodes).difference(*done)))


def _faults_of_former_machines(context: ShardContext) -> list[FaultSet]:
    """From the run's folders beside this one that no host uses now, such as that of a run that began on one machine."""
    known, run, found = context.feed.map(), Path(context.config.folder).parent, []
    if not context.config.rewinds:
        return []
    in_use = {run / f"host-{rank}" for rank in known.ranks}
    for folder in map(RunFolder, {run, *matching(run, "host-*", skip_forbidden=True)} - in_use):
        with suppress(OSError, BadInput, DecodeError):  # a lost machine's folder may be in any state
            if folder.run_id() == known.history:
                found.append(read_live_faults(folder))
    return found


def _own_events(context: ShardContext, manifests: list[Manifest], first: bool) -> list[FaultEvent]:
    """Each host logs every injected fault on links, and other faults only for its own nodes."""
    events: list[FaultEvent] = []
    for manifest in manifests:
        for event in manifest.faults:
            if on_nodes := event.do in ("kill", "wipe", "rollback", "pause"):
                event = replace(event, nodes=tuple(node for node in event.nodes if node in context.places))
            if event.nodes if on_nodes else first if event.fault < 0 else manifest is manifests[0]:
                events.append(event)
    return sorted(events, key=lambda event: event.time)
