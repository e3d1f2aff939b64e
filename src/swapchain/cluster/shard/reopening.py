"""What a shard does with the traces and notes that its folder's last use has left."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Final

from swapchain.checkpoints.folder import Checkpoints
from swapchain.cluster.audit.left_behind import note_epoch
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.shard_context import ShardContext
from swapchain.files.durable import sync
from swapchain.files.presence import exists
from swapchain.formats.folder import RunFolder
from swapchain.formats.trace_ends import end_of, falls_short
from swapchain.runtime.trace_files import is_sealed, seal, trace_length
from swapchain.runtime.workload import forget_requests
from swapchain.storage.store import Store
from swapchain.storage.whole_ledgers import WholeLedgers

_UNRECORDED: Final = 3  # of a ledger's last writes, at most
_THREADS: Final = 16  # a seal mostly waits for the file system to free the trace's unused end


def forget_the_end(folder: RunFolder) -> None:
    """Of the folder's last use."""
    for name in ("engine.json", "summary.json"):
        (folder.path / name).unlink(missing_ok=True)
    Checkpoints(folder).remove()  # the run has gone another way
    sync(folder.path)


def recover_folder(context: ShardContext, time: Timekeeper, last_end: int, outdated: bool) -> list[int]:
    """Before a folder is used again: close the traces of its last use, and say so if they may lack something.

    A host that ended in order sealed them at `last_end`, but a power cut soon afterwards may have undone that.
    Returns the nodes that are new here, whose earlier traces were lost with another machine.
    """
    folder, shard, now = context.folder, context.shard, time.now()
    closed = folder.facts() is not None and not outdated
    is_heir = bool(shard.earlier) and not shard.served  # so its nodes have done nothing here
    new = [node for node in context.places if is_heir and not trace_length(folder.trace(node))]
    traces = [folder.trace(node) for node in context.places.keys() - new]
    unsealed = [trace for trace in traces if not (closed and is_sealed(trace, last_end))]
    may_be_empty = last_end == 0  # the shard was ended in its first start, before every node had booted
    for trace in unsealed if may_be_empty else ():
        trace.touch()
    whole = all((may_be_empty or trace_length(trace)) and not falls_short(trace) for trace in unsealed)
    whole = whole and (closed or not any(_lags_its_ledger(folder, site) for site in context.clients))
    kept = time.mark.cache_survived and not closed and whole
    lost = (outdated or (bool(unsealed) and not kept)) and not is_heir
    forget_the_end(folder)
    note_epoch(folder, shard.epoch)
    with ThreadPoolExecutor(_THREADS) as pool:
        list(pool.map(lambda trace: seal(trace, now, lost, goes_on=context.follows_a_restart), unsealed))
    for site, clients in context.clients.items():
        if lost or is_heir:
            forget_requests(clients, context.notes(site), now)
            WholeLedgers(folder, site).forget()
    for node in new:
        seal(folder.trace(node), now, True, max((e.number for e in shard.earlier if e.served), default=-1))
    return new


def _lags_its_ledger(folder: RunFolder, site: int) -> bool:
    """Then it is an older trace, even if `reached` has come back with it.

    A site records the end of each write before it begins the next. Its host may have added two, as in a rollback.
    """
    if not exists(folder.disk(site)):
        return False
    with closing(Store(folder.disk(site))) as store:
        return store.time_of(max(store.last()[0] - _UNRECORDED, 0)) > end_of(folder.trace(site)).time


def close_late(context: ShardContext, time: Timekeeper, last_end: int) -> int:
    """For a shard that finds the others auditing, and gives them its files as they are. Returns when those end."""
    folder = context.folder
    note_epoch(folder, context.shard.epoch)
    ran_here = all(trace_length(folder.trace(node)) for node in context.places)
    if not (ran_here and time.mark.cache_survived and folder.facts() is None):
        return last_end
    time.start_at(last_end + 1)  # it had crashed, and after this the folder counts as closed
    recover_folder(context, time, last_end, outdated=False)
    return time.origin
