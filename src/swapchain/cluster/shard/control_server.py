"""Answers the requests on a shard's port, each caller in a thread of its own."""

import socket
from collections.abc import Callable
from functools import partial
from threading import RLock
from time import monotonic, sleep

from msgspec.structs import replace

from swapchain.cluster import counter_layout
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.control.api import (
    STUCK,
    AwaitSite,
    Close,
    Declined,
    GetLauncher,
    GetStatus,
    Heal,
    Hold,
    HostStatus,
    Inject,
    Request,
    Touch,
    Tunnel,
    UseQubits,
)
from swapchain.cluster.control.membership import Membership
from swapchain.cluster.control.own_hosts import touch
from swapchain.cluster.control.tunnel import connect_to_site
from swapchain.cluster.map import FaultSet
from swapchain.cluster.net.rpc import RpcConnection, serve
from swapchain.cluster.shard.audit_coordinator import AuditCoordinator
from swapchain.cluster.shard.checkpointer import Checkpointer
from swapchain.cluster.shard.children.bridge_service import BridgeService
from swapchain.cluster.shard.children.node_processes import NodeProcesses
from swapchain.cluster.shard.children.write_log_service import failure_of
from swapchain.cluster.shard.faults.fault_injector import FaultInjector
from swapchain.cluster.shard.faults.live_faults import NOTICE, LiveFaults
from swapchain.cluster.shard.learner import Learner
from swapchain.cluster.shard.qubit_service import QubitService
from swapchain.cluster.shard.run_control import RunController
from swapchain.cluster.shard_context import ShardContext
from swapchain.files.space import announced_full
from swapchain.formats.seal import identities
from swapchain.protocol.identities import stamp_of


class ControlServer:
    def __init__(
        self, context: ShardContext, lock: RLock, processes: NodeProcesses, injector: FaultInjector,
        controller: RunController, membership: Membership, time: Timekeeper, audit_coordinator: AuditCoordinator,
        bridge: BridgeService, checkpointer: Checkpointer, learner: Learner, live_faults: LiveFaults,
    ) -> None:  # fmt: skip
        self._checkpointer = checkpointer
        self._learner = learner
        self._live_faults = live_faults
        self._context = context
        self._lock = lock
        self._processes = processes
        self._injector = injector
        self._controller = controller
        self._membership = membership
        self._time = time
        self._audit_coordinator = audit_coordinator
        self._bridge = bridge
        self._qubits = QubitService(context, time)
        self._last_command = -1  # the time that it was given
        self._waiting: set[RpcConnection] = set()  # for the summary

    def open(self, listener: socket.socket) -> None:
        serve(listener, self._context.config.key, self._handle, self._bridge.divert)

    def close(self, request: Close) -> None:
        state = self._membership.state
        state.closing = True
        state.interrupted |= request.at_once and state.phase != "auditing"

    def wait_for_clients(self) -> None:
        deadline = monotonic() + 5
        while self._waiting and monotonic() < deadline:
            sleep(0.005)

    def _handle(self, connection: RpcConnection) -> None:
        request: Request = connection.receive(Request)
        context = self._context
        if isinstance(request, Hold):
            self._checkpointer.serve(connection)
        elif isinstance(request, Tunnel):
            connect_to_site(connection, context.home.path, context.planner.network.names[request.site])
        elif isinstance(request, UseQubits | AwaitSite):
            self._qubits.answer(connection, request)
        elif isinstance(request, GetStatus):
            connection.send(self._status(request.in_detail))
        elif isinstance(request, Touch):
            touch(context.folder.path)
            connection.send(None)
        elif isinstance(request, GetLauncher):
            connection.send(context.config.launcher)
        elif isinstance(request, Inject | Heal):
            connection.send(self._take_command(request))
        else:
            self._waiting.add(connection)
            try:
                connection.send(
                    self._close(request)
                    if isinstance(request, Close)
                    else self._audit_coordinator.answer(request)
                )
            finally:
                self._waiting.discard(connection)

    def _status(self, in_detail: bool) -> HostStatus:
        processes, places, phase = self._processes, self._context.places, self._membership.state.phase
        up = len(processes.alive) - len(processes.booting)
        counts = (
            processes.total(counter_layout.MESSAGES),
            processes.total(counter_layout.LATE),
            processes.total(counter_layout.DELIVERED),
        )
        speed, rate = self._time.speed(), self._controller.rate()
        status = HostStatus(phase, now := self._time.reached(), speed, len(places), up, *counts, rate)
        status.seals = identities(self._context.config.scenario.seals or ())
        status.waiting_for = self._controller.waiting_for()
        if self._context.has_holders and self._context.report.whole < 0 and not status.waiting_for:
            name = self._context.config.name([self._context.config.rank])
            status.waiting_for = f"the copies of the ledgers on {name}, to be made" * (
                status.phase == "running"
            )
        status.client_warnings = [*self._context.hold_budgets.warnings()]
        status.disk_full, status.room_warning = announced_full(), self._membership.state.room_warning
        status.disk_error = failure_of(self._context.folder, self._context.slots)
        sites = places.keys() & self._context.planner.network.endpoints
        status.ever_delivered = {
            site: self._context.slot(site)[counter_layout.EVER_DELIVERED] for site in sites
        }
        if self._context.report.stuck:  # the main loop may have the lock
            status.stuck, status.waiting_for = True, STUCK
        elif in_detail:
            with self._lock:
                status.pids = {n: processes.alive[n].pid if n in processes.alive else None for n in places}
                status.paused = sorted(processes.paused | self._injector.paused())
                status.faults, status.healed = self._injector.in_force(), self._injector.healed
                status.held, status.armed = self._injector.held(), self._injector.armed()
                runs = phase in ("running", "draining")
                status.taken_hold = self._injector.taken_hold() + self._live_faults.elsewhere() * (not runs)
                status.missed = self._live_faults.over_by(self._membership.state.origin)
                status.memories = {node: self._memories_in_use(node, now) for node in places}
                status.tallies = {
                    site: self._context.slot(site)[counter_layout.TALLY :].tolist() for site in sites
                }
                status.open_for = {site: self._open_for(site, now) for site in sites}
                self._learner.look()
                status.learnt = self._learner.known()
        return status

    def _open_for(self, site: int, now: int) -> int:
        oldest = self._context.slot(site)[counter_layout.OLDEST_REQUEST]
        return max(now - stamp_of(oldest), 0) if oldest else 0

    def _memories_in_use(self, node: int, now: int) -> float:
        slot = self._context.slot(node)
        mean, count = slot[counter_layout.MEAN_MEMORIES], slot[counter_layout.MEMORIES]
        elapsed = now - slot[counter_layout.MEMORIES_SINCE]
        return round(counter_layout.running_mean(mean, count, elapsed) / counter_layout.PARTS, 3)

    def _close(self, request: Close) -> bytes:
        self.close(request)
        return self._audit_coordinator.await_summary()

    def _take_command(self, request: Inject | Heal) -> int | Declined:
        """It is answered once the map has it."""
        injector, pause = self._injector, partial(sleep, 0.005)
        with self._lock:
            if not injector.active:
                return Declined()
            notice = int(NOTICE * self._time.speed() * 1e6) if self._context.config.link else 0
            after = max(injector.healed, self._last_command)
            time = self._last_command = max(self._controller.first_open() + notice, after + 1)
            first_free = injector.first_free()
            if not self._context.config.link:  # with the lock, so that time stands still until it is planned
                answer = self._enter(request, time, first_free, pause)
                injector.follow_map()
                return answer
        return self._enter(request, time, first_free, pause)

    def _enter(self, request: Inject | Heal, time: int, first_free: int, pause: Callable[[], None]) -> int:
        if isinstance(request, Inject):
            return self._live_faults.inject(replace(request.fault, at_ms=time / 1000), first_free, pause)
        self._live_faults.enter(FaultSet(healed=time), pause)
        return time
