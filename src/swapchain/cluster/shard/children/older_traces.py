"""Gives a gap to the trace of a node that is not running, if somebody has deleted it or put an older one in its place.

Where a trace must end is in `reached`, and also in its node's counters, which no restored file can set back.
"""

from contextlib import suppress

from swapchain.cluster.shard_context import ShardContext
from swapchain.files.presence import exists
from swapchain.files.space import succeeds
from swapchain.formats.trace_ends import FILE, End, end_of, note_end, noted_end
from swapchain.runtime.trace_files import has_lost_records, seal
from swapchain.runtime.workload import forget_requests


def watch_traces(context: ShardContext) -> None:
    """Before any node starts. From now on, a trace that is missing has been deleted."""
    is_noted, last = exists(context.folder.path / FILE), max(context.places, default=0)
    for node in context.places:
        if not exists(trace := context.folder.trace(node)):
            succeeds(trace.touch)
            if not is_noted and node != last:  # whose entry makes blank ones for the others
                continue
        with suppress(OSError):
            _note(context, node, end_of(trace))


def mark_if_lost(context: ShardContext, node: int, time: int) -> None:
    """When the node has died, and before it starts again."""
    trace = context.folder.trace(node)
    with suppress(OSError):  # the node meets it too, and waits or reports it
        if has_lost_records(trace) or end_of(trace) < max(context.trace_end(node), noted_end(trace)):
            seal(trace, time, lost=True)
            if clients := context.clients.get(node):
                forget_requests(clients, context.notes(node), time)
        _note(context, node, end_of(trace))


def _note(context: ShardContext, node: int, end: End) -> None:
    context.set_trace_end(node, end)
    note_end(context.folder.trace(node), end)
