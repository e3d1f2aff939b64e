"""A node's process, from the fork to its event loop."""

import gc
import os
import signal
from contextlib import suppress
from functools import partial
from threading import Thread
from typing import Final

from swapchain.client_protocol.address import keep_published, listen
from swapchain.cluster import counter_layout
from swapchain.cluster.clock import _dispatch
from swapchain.cluster.control.child_messages import (
    ChildPipe,
    Dying,
    Mistake,
    Ready,
    StartNode,
)
from swapchain.cluster.control.fork_server import share_pages_again
from swapchain.cluster.node.disk import RealDisk
from swapchain.cluster.node.host_link import HostLink
from swapchain.cluster.node.local_faults import LocalFaults
from swapchain.cluster.node.loop import prepare_turns, take_turns
from swapchain.cluster.node.outside_clients import OutsideClients
from swapchain.cluster.node.qubit_link import QubitLink
from swapchain.cluster.node.runtime import Neighbour, SocketRuntime
from swapchain.cluster.node.saved_node import OwnFiles, load_node, save_node
from swapchain.cluster.shard_context import ShardContext
from swapchain.files.mapped_writes import wait_for_room_on_sigbus
from swapchain.files.space import when_it_works
from swapchain.formats.lineage import History
from swapchain.gateway.server import Gateway
from swapchain.gateway.sockets import Sockets
from swapchain.runtime._allocator import keep_together
from swapchain.runtime.applications import SiteApplications
from swapchain.runtime.crash_points import InjectedCrash
from swapchain.runtime.trace_files import MappedTrace
from swapchain.runtime.workload import Workload
from swapchain.storage.witness import SIGN, Witness

_MOST_TREES: Final = 16  # of route searches: a site's own, and those of the peers it has last planned for


def run_node(context: ShardContext, command: StartNode, pipe: ChildPipe, inboxes: list[int]) -> None:
    me, options = command.node, context.config.options
    gc.disable()  # the protocol breaks its own cycles
    keep_together(True)
    with suppress(PermissionError):  # a node that wakes does not interrupt one that is at work
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    _dispatch.enrol(context.places[me])
    context.slots.close_all_but(me)
    _report_mistakes(context, me, pipe)
    context.planner.router.most_trees = _MOST_TREES
    if not command.saved:
        _plan_routes(context, me)  # first, since its disk may have to wait until all nodes are forked
    files, place, neighbours = _own_files(context, me), context.places[me], _neighbours(context, me, inboxes)
    if command.saved:
        runtime, faults = load_node(context, files, me, command.boot)
        runtime.rewire(place, inboxes[0], neighbours)
    else:
        runtime = SocketRuntime(
            context.planner, me, command.boot, files.trace, context.bounds, place, inboxes[0], neighbours
        )
        faults = LocalFaults(runtime)
        faults.plan({number: fault for number, fault in command.faults.items() if fault.when is None})
        _make_endpoint(context, command, runtime, files)

    counters, save = context.counters, partial(save_node, context, files, runtime, faults)
    host = HostLink(runtime, faults, pipe, counters.cells, counters.first + counter_layout.SLOT * place, save)
    bounds = prepare_turns(runtime, host)
    if files.disk is not None and options.stay_up:
        share_pages_again()  # which it cannot do once it has threads
        Thread(target=files.disk.watch, daemon=True).start()
        home, name = context.home.path, context.planner.network.names[me]
        sockets = Sockets(*when_it_works(partial(listen, home, name)))
        gateway = Gateway(
            context.folder.path, runtime, sockets, QubitLink(context, runtime), context.lineage.restores
        )
        keep_published(home, {name: gateway.address})
        host.clients = OutsideClients(
            runtime, gateway, sockets.fileno(), options, context.right_to_serve, context.hold_budgets
        )
        gateway.listener.on_offer = host.clients.on_offer
        gateway.programs.on_late_use = host.clients.on_late_use
        gateway.agenda.may_speak, gateway.agenda.on_turn = host.clients.may_speak, host.clients.on_turn
        gateway.shares.pauses, gateway.shares.hold_budgets = True, context.hold_budgets
        gateway.notes.on_waited = gateway.shares.on_planned = host.clients.on_waited
        gateway.slow_plans.budgets = context.plan_budgets
        if not command.asking:
            host.clients.cancel_soon()
    faults.plan(command.faults)
    pipe.send(Ready())
    share_pages_again()
    try:
        take_turns(runtime, host, host.clients, bounds)
    except InjectedCrash:
        runtime.send_all()  # it was sent before the death, and is on its way
        host.report()
        pipe.send(Dying(faults.armed, runtime.now))
        os.kill(os.getpid(), signal.SIGKILL)


def _report_mistakes(context: ShardContext, me: int, pipe: ChildPipe) -> None:
    mistakes = context.planner.mistakes

    def report() -> None:
        context.slot(me)[counter_layout.POLICY_ERRORS] = mistakes.count
        if mistakes.count == 1:
            pipe.send(Mistake(mistakes.first or ""))

    mistakes.count, mistakes.first, mistakes.on_mistake = 0, None, report


def _plan_routes(context: ShardContext, me: int) -> None:
    for peer, need in context.needs.get(me, ()):
        context.planner.offer(me, peer, need)
        context.planner.offer(peer, me, need)


def _neighbours(context: ShardContext, me: int, inboxes: list[int]) -> list[Neighbour]:
    bounds, network = context.bounds, context.planner.network
    spans = network.spans[me].values()
    return [
        Neighbour(place, inbox, bounds.leaving.index(span) if place == bounds.bridge else -1)
        for span, place, inbox in zip(spans, context.places_near(me), inboxes[1:], strict=True)
    ]


def _own_files(context: ShardContext, me: int) -> OwnFiles:
    trace = MappedTrace(context.folder.trace(me), context.trace_window, context.config.options.stay_up)

    def is_of_the_trace(address: int) -> bool:
        return any(0 <= address - each.address - 8 * each.first < each.size for each in context.trace_window)

    def while_waiting(address: int) -> None:
        """Elsewhere it may be in the midst of SQLite, which serving clients would enter again."""
        if is_of_the_trace(address):
            trace.while_waiting()

    wait_for_room_on_sigbus(context.folder.path, while_waiting, is_of_the_trace)  # the audit notices a hole
    return (
        OwnFiles(trace, _disk(context, me), context.notes(me)) if me in context.clients else OwnFiles(trace)
    )


def _disk(context: ShardContext, me: int) -> RealDisk:
    history = History(context.lineage, context.feed.map().history_of(me).starts)
    slots, hides_errors = context.slots, not context.config.options.stay_up
    was_in_use = context.follows_a_restart and not slots.inode(slots.of[me])  # and has not been opened since
    witness = None
    if context.config.options.stay_up:
        witness = Witness(context.home.run_id(), context.lineage.last_jump, context.config.rank)
        witness.begin(context.folder.trace(me).with_suffix(SIGN))
    return RealDisk(context.folder.disk(me), me, slots, hides_errors, history, was_in_use, witness)


def _make_endpoint(
    context: ShardContext, command: StartNode, runtime: SocketRuntime, files: OwnFiles
) -> None:
    if files.disk is None or files.notes is None:
        return
    me = command.node
    load = Workload(context.clients[me], files.notes, runtime.skew)
    if not command.asking:
        load.stop()
    runtime.disk = files.disk
    runtime.make_endpoint(files.disk, SiteApplications(me, runtime.trace, load))
