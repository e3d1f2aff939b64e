"""Seals, sums and syncs the traces at the end. Processes share hundreds, since threads would only take turns."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Final

from swapchain.cluster.control.child_messages import CloseTraces
from swapchain.cluster.control.fork_server import ForkServer
from swapchain.cluster.shard.children.older_traces import mark_if_lost
from swapchain.cluster.shard.children.sharing_out import share_out
from swapchain.cluster.shard_context import ShardContext
from swapchain.cores import usable_cores
from swapchain.files.durable import sync
from swapchain.formats.trace_sums import add_sums
from swapchain.runtime.trace_files import is_sealed, seal

_TRACES_A_PROCESS: Final = 50


def close_traces(context: ShardContext, fork_server: ForkServer, stops: dict[int, int], end: int) -> None:
    """`stops` has the time of each node that was alive until now. What no child could do is done here, or raises."""
    nodes = list(context.places)
    count = max(min(len(nodes) // _TRACES_A_PROCESS, 2 * usable_cores()), 1)
    shares = [CloseTraces({node: stops.get(node) for node in nodes[at::count]}, end) for at in range(count)]
    for share in share_out(fork_server, shares) if count > 1 else shares:
        close_share(context, share, again=count > 1)


def close_share(context: ShardContext, share: CloseTraces, again: bool = False) -> None:
    for node, stop in share.stops.items():
        if not (again and is_sealed(context.folder.trace(node), share.end)):
            if stop is not None:
                mark_if_lost(context, node, stop)
            seal(context.folder.trace(node), share.end)
    for trace in (traces := [*map(context.folder.trace, share.stops)]):
        add_sums(trace)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(_sync_if_there, traces))


def _sync_if_there(trace: Path) -> None:
    with suppress(FileNotFoundError):
        sync(trace)
