"""What a host's children do. Nearly all are one life of one node: from the fork to the loop."""

import gc
import os
import signal
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from socket import SOCK_STREAM
from typing import Final

from swapchain.cluster import board
from swapchain.cluster.clock import _dispatch
from swapchain.cluster.disk import RealDisk
from swapchain.cluster.mirror import Mirror
from swapchain.cluster.mirrored_disk import MirroredDisk
from swapchain.cluster.net.bridge_loop import BridgeLoop
from swapchain.cluster.net.dialler import Dialler
from swapchain.cluster.node.host_link import HostLink
from swapchain.cluster.node.loop import take_turns
from swapchain.cluster.node.outside_clients import OutsideClients
from swapchain.cluster.node.runtime import Neighbour, SocketRuntime
from swapchain.cluster.orders import (
    AppendWrites,
    Audit,
    AuditPast,
    AuditStep,
    CarryLinks,
    Channel,
    Done,
    Dying,
    KeepMirrors,
    Live,
    MoveWrites,
    Ready,
)
from swapchain.cluster.premises import Premises
from swapchain.cluster.vault import Vault
from swapchain.cluster.writes.appender import Appender, await_larger_batch
from swapchain.cluster.writes.mover import move_laps
from swapchain.engines._allocator import keep_together
from swapchain.engines.load import Load
from swapchain.engines.site import Site
from swapchain.engines.traps import Died
from swapchain.gateway.server import Gateway
from swapchain.storage.traces import MappedTrace

_MOST_TREES: Final = (
    16  # of route searches: a site's own, and those of the peers that it has last planned for
)


def work(premises: Premises, channel: Channel, inboxes: list[int]) -> None:
    order = channel.receive()
    if isinstance(order, Live):
        return live(premises, order, channel, inboxes)
    if isinstance(order, CarryLinks):
        return _carry_links(premises, channel, inboxes)
    if isinstance(order, KeepMirrors):
        listener = premises.bind(SOCK_STREAM, premises.hosts[premises.brief.rank][1] + 1)
        Vault(premises.folder.path / "mirrors.db", listener, premises.brief.key)
        channel.send(Done())
        channel.receive()
    elif isinstance(order, AppendWrites):
        channel.send(Done())
        appender = Appender(premises.folder.disks, premises.slots, order.lap_size, _mirror(premises))
        appender.run(partial(await_larger_batch, premises.bounds, premises.planner.network.disk))
    elif isinstance(order, MoveWrites):
        channel.send(Done())
        move_laps(premises.folder, premises.slots)
    elif isinstance(order, Audit | AuditStep | AuditPast):
        from swapchain.cluster import assize, audit_rounds  # with NumPy, which no node needs

        if isinstance(order, AuditPast) or (isinstance(order, AuditStep) and order.step.until):
            channel.send(Done(audit_rounds.carry_out(premises, order)))
        else:
            channel.send(Done(assize.carry_out(premises, order)))


def live(premises: Premises, order: Live, channel: Channel, inboxes: list[int]) -> None:
    me, terms = order.node, premises.brief.terms
    gc.disable()  # the protocol breaks its own cycles
    keep_together(True)
    with suppress(PermissionError):  # a node that wakes does not interrupt one that is at work
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    _dispatch.enrol(premises.places[me])
    premises.slots.close_all_but(me)
    runtime = _runtime(premises, order, inboxes)
    premises.planner.router.most_trees = _MOST_TREES
    for peer, need in premises.needs.get(me, ()):
        premises.planner.offer(me, peer, need)
        premises.planner.offer(peer, me, need)

    counters = premises.counters
    host = HostLink(runtime, channel, counters.cells, counters.first + board.SLOT * premises.places[me])
    if order.faults:
        host.saboteur.plan({number: fault for number, fault in order.faults.items() if fault.when is None})
    if me in premises.clients:
        _make_endpoint(premises, order, runtime)
        if terms.stay_up:
            gateway = Gateway(premises.folder.path, runtime)
            host.clients = OutsideClients(runtime, gateway, terms)
            gateway.on_offer = host.clients.on_offer
            if not order.asking:
                host.clients.cancel_soon()
    if order.faults:
        host.saboteur.plan(order.faults)
    channel.send(Ready())
    try:
        take_turns(runtime, host, host.clients)
    except Died:
        runtime.send_all()  # it was sent before the death, and is on its way
        host.report()
        channel.send(Dying(host.saboteur.armed, runtime.now))
        os.kill(os.getpid(), signal.SIGKILL)


def _carry_links(premises: Premises, channel: Channel, inboxes: list[int]) -> None:
    brief, bounds, state = premises.brief, premises.bounds, premises.bridge_state
    dialler = Dialler(brief.rank, premises.hosts, brief.key, lambda: bounds.wake(bounds.bridge))
    loop = BridgeLoop(
        bounds, inboxes, state, premises.placement, premises.places, dialler, brief.terms.patience
    )
    dialler.listen(state.taking)
    channel.send(Done())
    loop.run()


def _runtime(premises: Premises, order: Live, inboxes: list[int]) -> SocketRuntime:
    me, bounds, network = order.node, premises.bounds, premises.planner.network
    spans = network.spans[me].values()
    neighbours = [
        Neighbour(
            span.far, list(network.spans[span.far]).index(me), place, inbox,
            bounds.leaving.index(span) if place == bounds.bridge else -1,
        )
        for span, place, inbox in zip(spans, premises.places_near(me), inboxes[1:], strict=True)
    ]  # fmt: skip
    trace = MappedTrace(premises.folder.trace(me), premises.trace_window, premises.brief.terms.stay_up)
    return SocketRuntime(
        premises.planner, me, order.boot, trace, bounds, premises.places[me], inboxes[0], neighbours
    )


def _mirror(premises: Premises) -> Callable[[list[bytes]], None] | None:
    brief, vaults = premises.brief, premises.vaults()
    if not vaults:
        return None
    return Mirror(
        premises.folder,
        premises.slots.of,
        premises.mirror,
        brief.rank,
        vaults,
        brief.key,
        brief.terms.patience,
    ).offer


def _disk(premises: Premises, me: int) -> RealDisk:
    path = premises.folder.disk(me)
    if len(premises.hosts) == 1:
        return RealDisk(path, me, premises.slots)
    return MirroredDisk(path, me, premises.slots, premises.mirror, premises.planner.network.disk)


def _make_endpoint(premises: Premises, order: Live, runtime: SocketRuntime) -> None:
    me = order.node
    load = Load(premises.clients[me], premises.notes(me), runtime.skew)
    if not order.asking:
        load.stop()
    runtime.disk = _disk(premises, me)
    runtime.make_endpoint(runtime.disk, Site(me, runtime.trace, load))
