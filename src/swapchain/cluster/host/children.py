"""Where each child process of a host starts. Its first command says what it is to be."""

from collections.abc import Callable
from functools import partial
from socket import SOCK_STREAM

from swapchain.cluster.bridge.connector import Connector
from swapchain.cluster.bridge.loop import BridgeLoop
from swapchain.cluster.control.child_messages import (
    AppendWrites,
    Audit,
    AuditPast,
    AuditStep,
    CarryLinks,
    ChildPipe,
    Done,
    KeepMirrors,
    MoveWrites,
    StartNode,
)
from swapchain.cluster.host_context import HostContext
from swapchain.cluster.mirror.client import MirrorClient
from swapchain.cluster.mirror.server import MirrorServer
from swapchain.cluster.node.main import run_node
from swapchain.cluster.writes.appender import Appender, await_larger_batch
from swapchain.cluster.writes.mover import move_laps


def run_child(context: HostContext, channel: ChildPipe, inboxes: list[int]) -> None:
    command = channel.receive()
    if isinstance(command, StartNode):
        return run_node(context, command, channel, inboxes)
    if isinstance(command, CarryLinks):
        return _carry_links(context, channel, inboxes)
    if isinstance(command, KeepMirrors):
        listener = context.bind(SOCK_STREAM, context.hosts[context.config.rank][1] + 1)
        MirrorServer(context.folder.path / "mirrors.db", listener, context.config.key)
        channel.send(Done())
        channel.receive()
    elif isinstance(command, AppendWrites):
        channel.send(Done())
        appender = Appender(context.folder.disks, context.slots, command.lap_size, _mirror(context))
        appender.run(partial(await_larger_batch, context.bounds, context.planner.network.disk))
    elif isinstance(command, MoveWrites):
        channel.send(Done())
        move_laps(context.folder, context.slots)
    elif isinstance(command, Audit | AuditStep | AuditPast):
        from swapchain.cluster.audit import final, rounds  # with NumPy, which no node needs

        if isinstance(command, AuditPast) or (isinstance(command, AuditStep) and command.step.until):
            channel.send(Done(rounds.carry_out(context, command)))
        else:
            channel.send(Done(final.carry_out(context, command)))


def _carry_links(context: HostContext, channel: ChildPipe, inboxes: list[int]) -> None:
    config, bounds, state = context.config, context.bounds, context.bridge_state
    connector = Connector(config.rank, context.hosts, config.key, lambda: bounds.wake(bounds.bridge))
    loop = BridgeLoop(
        bounds, inboxes, state, context.placement, context.places, connector, config.options.join_timeout
    )
    connector.listen(state.taking)
    channel.send(Done())
    loop.run()


def _mirror(context: HostContext) -> Callable[[list[bytes]], None] | None:
    config, mirror_servers = context.config, context.mirror_servers()
    if not mirror_servers:
        return None
    return MirrorClient(
        context.folder,
        context.slots.of,
        context.mirror,
        config.rank,
        mirror_servers,
        config.key,
        config.options.join_timeout,
    ).offer
