"""Where each child process of a host starts. Its first command says what it is to be."""

from collections.abc import Callable
from functools import partial
from socket import SOCK_STREAM

from swapchain.cluster.bridge.connector import Connector
from swapchain.cluster.bridge.loop import BridgeLoop
from swapchain.cluster.control.child_messages import (
    AppendWrites,
    CarryLinks,
    ChildPipe,
    CloseTraces,
    Done,
    ForwardClients,
    KeepMirrors,
    LoadAudit,
    MoveWrites,
    RunAuditPhase,
    RunFinalAudit,
    RunLiveAuditRound,
    StartNode,
)
from swapchain.cluster.control.tunnel import forward_from_host
from swapchain.cluster.host.closing_traces import close_share
from swapchain.cluster.host.output import forgive_printing, redirect_output
from swapchain.cluster.host_context import HostContext
from swapchain.cluster.mirror.client import MirrorClient
from swapchain.cluster.mirror.server import MirrorServer
from swapchain.cluster.node.main import run_node
from swapchain.cluster.writes.appender import Appender, await_larger_batch
from swapchain.cluster.writes.mover import move_laps
from swapchain.cluster.writes.slots import UNUSABLE
from swapchain.plugins.mistakes import make_expendable


def prepare_children() -> None:
    forgive_printing()
    make_expendable()


def run_child(context: HostContext, pipe: ChildPipe, inboxes: list[int]) -> None:
    redirect_output(context)
    command = pipe.receive()
    if isinstance(command, StartNode):
        return run_node(context, command, pipe, inboxes)
    if isinstance(command, CarryLinks):
        return _carry_links(context, pipe, inboxes)
    if isinstance(command, KeepMirrors):
        listener = context.bind(SOCK_STREAM, context.hosts[context.config.rank][1] + 1)
        MirrorServer(context.folder.path / "mirrors.db", listener, context.config.key, context.copies)
        pipe.send(Done())
        pipe.receive()
    elif isinstance(command, ForwardClients):
        pipe.send(Done())
        _forward_clients(context)
        pipe.receive()
    elif isinstance(command, AppendWrites):
        pipe.send(Done())
        appender = Appender(context.folder.disks, context.slots, command.lap_size, _mirror(context))
        appender.run(partial(await_larger_batch, context.bounds, min(context.planner.network.disks)))
    elif isinstance(command, MoveWrites):
        pipe.send(Done())
        move_laps(context.folder, context.slots)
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


def _carry_links(context: HostContext, pipe: ChildPipe, inboxes: list[int]) -> None:
    config, bounds, bridge_state = context.config, context.bounds, context.bridge_state
    connector = Connector(config.rank, context.hosts, config.key, lambda: bounds.wake(bounds.bridge))
    loop = BridgeLoop(
        bounds,
        inboxes,
        bridge_state,
        context.placement,
        context.places,
        connector,
        config.options.stall_timeout,
    )
    connector.listen(bridge_state.taking)
    pipe.send(Done())
    loop.run()


def _forward_clients(context: HostContext) -> None:
    names = context.planner.network.names
    sites = {site: names[site] for site in context.sites if site not in context.places}
    moved = [site for site in sites if context.first_placement[site] == context.config.rank]
    forward_from_host(context.folder.path, sites, context.placement, moved)


def _mirror(context: HostContext) -> Callable[[list[bytes]], None] | None:
    config, mirror_servers = context.config, context.mirror_servers()
    if not context.mirrored:
        return None
    return MirrorClient(
        context.folder,
        context.slots.of,
        context.mirror,
        config.rank,
        mirror_servers,
        config.key,
        config.options.stall_timeout,
        lambda site: context.slots.doubt(context.slots.of[site], UNUSABLE),
    ).offer
