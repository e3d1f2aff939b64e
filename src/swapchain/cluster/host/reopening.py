"""What a shard does with the traces and notes that its folder's last use has left."""

from swapchain.checkpoints.folder import Checkpoints
from swapchain.cluster.audit.returned import forget_origin_if_empty, note_origin
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.host.armed_faults import forget_armed
from swapchain.cluster.host_context import HostContext
from swapchain.files.durable import sync
from swapchain.formats.folder import RunFolder
from swapchain.formats.trace_ends import falls_short
from swapchain.runtime.trace_files import is_sealed, seal, trace_length
from swapchain.runtime.workload import forget_requests
from swapchain.storage.whole_ledgers import WholeLedgers


def forget_the_end(folder: RunFolder) -> None:
    """Of the folder's last use."""
    for name in ("engine.json", "summary.json"):
        (folder.path / name).unlink(missing_ok=True)
    Checkpoints(folder).remove()  # the run has gone another way
    sync(folder.path)


def recover_folder(context: HostContext, time: Timekeeper, last_end: int, outdated: bool) -> list[int]:
    """Before a folder is used again: close the traces of its last use, and say so if they may lack something.

    A host that ended in order sealed them at `last_end`, but a power cut soon afterwards may have undone that.
    Returns the nodes that are new here, whose earlier traces were lost with another machine.
    """
    folder, now = context.folder, time.now()
    closed = folder.facts() is not None and not outdated
    inherited = [node for node in context.places if context.last_placement[node] != context.config.rank]
    new = [node for node in inherited if not trace_length(folder.trace(node))]
    traces = [folder.trace(node) for node in context.places.keys() - new]
    unsealed = [trace for trace in traces if not (closed and is_sealed(trace, last_end))]
    whole = all(trace_length(trace) and not falls_short(trace) for trace in unsealed)
    kept = time.mark.cache_survived and not closed and whole
    lost = outdated or (bool(unsealed) and not kept)
    if outdated or not (closed or time.mark.cache_survived):
        forget_armed(folder)
    forget_the_end(folder)
    for trace in unsealed:
        forget_origin_if_empty(trace)
        seal(trace, now, lost)
    for site, clients in context.clients.items():
        if lost or site in new:
            forget_requests(clients, context.notes(site), now)
            WholeLedgers(folder, site).forget()
    past, logged = context.takeovers.past, folder.faults(context.config.rank) if new else []
    aside = RunFolder(folder.path / "taken-over" / str(len(past)))
    for node in new:
        ran_here = (
            outdated
            or not time.mark.cache_survived
            or aside.trace(node).exists()
            or any(node in event.nodes for event in logged if event.time == past[-1].time)
        )
        note_origin(folder.trace(node), None if ran_here else (context.last_placement[node], len(past)))
        seal(folder.trace(node), now, lost=True)
    return new
