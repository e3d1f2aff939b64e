"""A node in a checkpoint: all of its runtime, but for the files and the shared memory that it is wired to."""

from typing import Final, NamedTuple

from swapchain.checkpoints import objects
from swapchain.checkpoints.folder import Checkpoints, node_file
from swapchain.cluster.control.child_messages import Saved
from swapchain.cluster.control.fork_server import share_pages_again
from swapchain.cluster.node.disk import RealDisk
from swapchain.cluster.node.local_faults import LocalFaults
from swapchain.cluster.node.runtime import SocketRuntime
from swapchain.cluster.shard_context import ShardContext
from swapchain.failures import describe
from swapchain.runtime._allocator import give_back
from swapchain.runtime.trace_files import MappedTrace

_FEW_NODES: Final = 100


class OwnFiles(NamedTuple):
    """A relay has only the first."""

    trace: MappedTrace
    disk: RealDisk | None = None
    notes: memoryview | None = None


def shares_pages_later(context: ShardContext) -> bool:
    """Saving makes a node copy pages that it shared. Only a few nodes can share them again while the run is held."""
    return len(context.places) > _FEW_NODES


def save_node(
    context: ShardContext, files: OwnFiles, runtime: SocketRuntime, faults: LocalFaults, time: int
) -> Saved:
    """Between two events, once all that was sent to it before this time is in its inbox."""
    runtime.receive_all()
    held = files.disk.held if files.disk else None
    try:
        saved = objects.save((runtime, faults, held), _names(context, files))
        checksum = Checkpoints(context.folder).write(time, node_file(runtime.me), saved)
    except Exception as error:  # it costs the checkpoint, and not the node
        return Saved(time, failure=describe(error))
    finally:
        if not shares_pages_later(context):
            give_back()
            share_pages_again()
    writes = files.disk.count - (held is not None) if files.disk else None
    trace = files.trace
    return Saved(time, checksum, trace.length(), writes, trace_time=trace.last_time)


def load_node(
    context: ShardContext, files: OwnFiles, me: int, time: int
) -> tuple[SocketRuntime, LocalFaults]:
    """It has yet to be wired to its neighbours. The host has its counts so far."""
    saved = Checkpoints(context.folder).saved(time, node_file(me)).read_bytes()
    runtime, faults, held = objects.load(saved, _names(context, files))
    if files.disk is not None and held is not None:
        files.disk.holds_back = True
        files.disk.write(*held)
    files.trace.now, files.trace.observer = runtime.now, runtime.crash_point
    runtime.messages = runtime.late_messages = 0
    if runtime.site is not None:
        runtime.site.delivered_requests = 0
    return runtime, faults


def _names(context: ShardContext, files: OwnFiles) -> objects.Names:
    return context.shared | files._asdict() | {"bounds": context.bounds}
