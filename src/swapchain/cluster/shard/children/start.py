"""Where each child process of a host starts. Its first command says what it is to be."""

from functools import partial

from swapchain.cluster.bridge.connector import Connector
from swapchain.cluster.bridge.loop import BridgeLoop
from swapchain.cluster.control.child_messages import (
    AppendWrites,
    CarryLinks,
    ChildPipe,
    CloseTraces,
    Done,
    LoadAudit,
    MoveLastWrites,
    MoveWrites,
    RunAuditPhase,
    RunFinalAudit,
    RunLiveAuditRound,
    StartNode,
)
from swapchain.cluster.copies.owner import HOLDERS
from swapchain.cluster.copies.sender import Sender
from swapchain.cluster.node.main import run_node
from swapchain.cluster.shard.children.closing_traces import close_share
from swapchain.cluster.shard.children.emptying_log import move_share
from swapchain.cluster.shard.children.output import forgive_printing, redirect_output
from swapchain.cluster.shard_context import ShardContext
from swapchain.cluster.writes.appender import Appender, await_larger_batch
from swapchain.cluster.writes.mover import move_laps
from swapchain.plugins.mistakes import make_expendable


def prepare_children() -> None:
    forgive_printing()
    make_expendable()


def run_child(context: ShardContext, pipe: ChildPipe, inboxes: list[int]) -> None:
    redirect_output(context)
    command = pipe.receive()
    if isinstance(command, StartNode):
        return run_node(context, command, pipe, inboxes)
    if isinstance(command, CarryLinks):
        return _carry_links(context, pipe, inboxes)
    if isinstance(command, AppendWrites):
        pipe.send(Done())
        context.bounds.leave([])  # The last appender may have died as it was about to wake a node.
        appender = Appender(context.folder.disks, context.slots, command.lap_size, _sender(context, pipe))
        appender.run(
            partial(
                await_larger_batch,
                context.bounds,
                context.slots,
                min(context.planner.network.disks),
                syncs=1 + HOLDERS * context.has_holders,
            )
        )
    elif isinstance(command, MoveWrites):
        pipe.send(Done())
        move_laps(context.folder, context.slots)
    elif isinstance(command, MoveLastWrites):
        move_share(context.folder, command)
        pipe.send(Done())
    elif isinstance(command, CloseTraces):
        close_share(context, command)
        pipe.send(Done())
    elif isinstance(command, LoadAudit | RunFinalAudit | RunAuditPhase | RunLiveAuditRound):
        from swapchain.cluster.audit import final, rounds  # with NumPy, which no node needs

        if isinstance(command, LoadAudit):
            command = pipe.receive()
        if isinstance(command, RunLiveAuditRound) or (
            isinstance(command, RunAuditPhase) and command.request.until
        ):
            pipe.send(Done(rounds.run_command(context, command)))
        elif isinstance(command, RunFinalAudit | RunAuditPhase):
            pipe.send(Done(final.run_command(context, command)))


def _carry_links(context: ShardContext, pipe: ChildPipe, inboxes: list[int]) -> None:
    bounds, state = context.bounds, context.bridge_state
    wake = partial(bounds.wake, bounds.bridge)
    connector = Connector(context.shard, context.feed.map, context.address, context.config.key, wake)
    loop = BridgeLoop(bounds, inboxes, state, context.places, connector)
    connector.listen(state.taking)
    pipe.send(Done())
    loop.run()


def _sender(context: ShardContext, pipe: ChildPipe) -> Sender | None:
    if not context.has_holders:
        return None
    key = context.config.key
    return Sender(context.shard, context.folder, context.slots, context.feed, context.hosts, key, pipe.send)
