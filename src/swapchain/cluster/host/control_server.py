"""Answers the requests on a host's control port, each caller in a thread of its own."""

import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import RLock, Thread
from time import monotonic, sleep
from typing import Final

from msgspec.structs import replace

from swapchain.cluster import counter_layout
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.control.api import (
    AcceptTakeover,
    Close,
    Declined,
    FaultSet,
    GetLauncher,
    GetOffer,
    GetPlacement,
    GetRecords,
    GetSeals,
    GetStatus,
    Heal,
    Hold,
    HostOffer,
    HostStatus,
    Inject,
    PromiseBallot,
    Request,
    SealOffer,
    Touch,
    Tunnel,
)
from swapchain.cluster.control.heartbeat import Membership
from swapchain.cluster.control.own_hosts import touch
from swapchain.cluster.control.reservations import Reservations
from swapchain.cluster.control.tunnel import connect_to_site
from swapchain.cluster.host.audit_coordinator import AuditCoordinator
from swapchain.cluster.host.bridge_service import BridgeService
from swapchain.cluster.host.checkpointer import Checkpointer
from swapchain.cluster.host.fault_injector import FaultInjector
from swapchain.cluster.host.lost_copies import LostCopies
from swapchain.cluster.host.node_processes import NodeProcesses
from swapchain.cluster.host.records import records_of
from swapchain.cluster.host.run_control import RunController
from swapchain.cluster.host.takeover import TakeoverService
from swapchain.cluster.host.write_log_service import failure_of
from swapchain.cluster.host_context import HostContext
from swapchain.cluster.net.rpc import RpcConnection, ask, serve
from swapchain.cluster.run_dir import fingerprint
from swapchain.files.space import announced_full
from swapchain.formats.seal import identities

_NOTICE: Final = 0.15  # wall seconds, for other machines to hear of a live fault before it fires
_EXCHANGE_WITHIN: Final = 2.0  # wall seconds
_RESTART_WITHIN: Final = 30.0  # wall seconds for which `down` waits for a majority after a takeover


class ControlServer:
    def __init__(
        self, context: HostContext, lock: RLock, processes: NodeProcesses, injector: FaultInjector,
        controller: RunController, reservations: Reservations,
        membership: Membership, time: Timekeeper, audit_coordinator: AuditCoordinator, bridge: BridgeService,
        checkpointer: Checkpointer, takeover: TakeoverService, lost_copies: LostCopies,
    ) -> None:  # fmt: skip
        self._checkpointer = checkpointer
        self._takeover = takeover
        self._lost_copies = lost_copies
        self._context = context
        self._lock = lock
        self._processes = processes
        self._injector = injector
        self._controller = controller
        self._reservations = reservations
        self._membership = membership
        self._time = time
        self._audit_coordinator = audit_coordinator
        self._bridge = bridge
        self._scenario = fingerprint(context.config.scenario)
        self._waiting: set[RpcConnection] = set()  # for the summary

    def open(self, listener: socket.socket) -> None:
        serve(listener, self._context.config.key, self._handle, self._bridge.divert)
        if self._membership.peers:
            Thread(target=self._keep_faults_in_step, daemon=True).start()

    def exchange_faults(self, rank: int, timeout: float) -> None:
        """Afterwards that host and this one both know the live faults that either did."""
        address, key = self._context.hosts[rank], self._context.config.key
        self._merge(ask(address, key, self._injector.fault_set, FaultSet, timeout))

    def learn_faults(self) -> None:
        """Before the nodes start from a checkpoint. Any machine may be the only one that knows of a later fault."""
        left = list(self._membership.peers)
        while (left := self._exchange_with(left)) and not self._membership.state.interrupted:
            sleep(0.03)

    def wait_for_clients(self) -> None:
        deadline = monotonic() + 5
        while self._waiting and monotonic() < deadline:
            sleep(0.005)

    def _handle(self, connection: RpcConnection) -> None:
        request: Request = connection.receive(Request)
        context = self._context
        if isinstance(request, Tunnel):
            connect_to_site(connection, context.folder.path, context.planner.network.names[request.site])
        elif isinstance(request, GetOffer):
            takeovers = len(context.takeovers.past)
            connection.send(HostOffer(self._scenario, placement=context.first_placement, takeovers=takeovers))
        elif isinstance(request, GetSeals):
            connection.send(SealOffer.of(context.config.scenario))
        elif isinstance(request, GetPlacement):
            connection.send((len(context.takeovers.past), context.placement))
        elif isinstance(request, GetRecords):
            connection.send(records_of(context, self._membership, self._reservations))
        elif isinstance(request, PromiseBallot | AcceptTakeover):
            connection.send(self._takeover.vote(request))
        elif isinstance(request, Hold):
            self._checkpointer.serve(connection)
        elif isinstance(request, GetStatus):
            connection.send(self._status(request.in_detail))
        elif isinstance(request, Touch):
            touch(context.folder.path)
            connection.send(None)
        elif isinstance(request, GetLauncher):
            connection.send(context.config.launcher)
        elif isinstance(request, FaultSet):
            connection.send(self._merge(request))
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
        now = 0 if self._context.config.rank in self._context.spares else self._time.reached()
        status = HostStatus(phase, now, speed, len(places), up, *counts, rate)
        status.takeovers = len(self._context.takeovers.past)
        status.seals = identities(self._context.config.scenario.seals or ())
        status.waiting_for = self._controller.waiting_for()
        status.warnings = self._lost_copies.warnings()
        if phase == "running" and (ranks := self._lost_copies.being_filled()):
            status.filling, name = True, self._context.config.name(ranks)
            status.waiting_for = status.waiting_for or f"the mirror of {name}, to be filled again"
        status.disk_full = announced_full()
        status.disk_error = failure_of(self._context.folder, self._context.slots)
        if not self._membership.working.is_set():  # the main loop has the lock
            status.stuck, status.waiting_for = (
                True,
                "a host that is stuck, as on a disk that hangs, fails or is full",
            )
        elif in_detail:
            with self._lock:
                status.pids = {n: processes.alive[n].pid if n in processes.alive else None for n in places}
                status.paused, status.faults = sorted(processes.paused), self._injector.in_force()
                status.taken_hold, status.healed = self._injector.taken_hold(), self._injector.healed
                status.memories = {node: self._memories_in_use(node, now) for node in places}
        return status

    def _memories_in_use(self, node: int, now: int) -> float:
        slot = self._context.slot(node)
        mean, count = slot[counter_layout.MEAN_MEMORIES], slot[counter_layout.MEMORIES]
        elapsed = now - slot[counter_layout.MEMORIES_SINCE]
        return round(counter_layout.running_mean(mean, count, elapsed) / counter_layout.PARTS, 3)

    def _close(self, request: Close) -> bytes:
        state = self._membership.state
        state.closing = True
        if self._context.config.handover and not request.at_once:  # it drains once it has started again
            deadline = monotonic() + _RESTART_WITHIN
            while state.phase in ("gathering", "starting") and not state.interrupted:
                sleep(0.05)
                state.interrupted |= monotonic() > deadline and bool(self._controller.waiting_for())
        state.interrupted |= (request.at_once and state.phase != "auditing") or state.phase == "gathering"
        return self._audit_coordinator.await_summary()

    def _take_command(self, request: Inject | Heal) -> int | Declined:
        """It is answered once the other machines that can be reached have it on their disks too."""
        injector, hosts, rank = self._injector, len(self._context.hosts), self._context.config.rank
        with self._lock:
            if not injector.active:
                return Declined()
            if isinstance(request, Heal):
                answer = max(self._soon(), injector.healed + 1)
                self._merge(FaultSet({}, answer))
            else:
                answer = max(max(injector.faults, default=-1) + 1, injector.fault_set.used_until)
                answer += (rank - answer) % hosts  # so that two hosts never give out the same number
                start = max(self._soon(), injector.healed + 1)
                self._merge(FaultSet({answer: replace(request.fault, at_ms=start / 1000)}))
        self._exchange_with([other for other in self._membership.present() if other != rank])
        return answer

    def _merge(self, fault_set: FaultSet) -> FaultSet:
        with self._lock:
            self._injector.merge(fault_set)
            self._membership.state.faults = self._injector.fault_set.digest()
            self._membership.send_now()
            return self._injector.fault_set

    def _exchange_with(self, ranks: list[int]) -> list[int]:
        """Returns those that did not answer."""

        def fails(rank: int) -> bool:
            with suppress(OSError):
                self.exchange_faults(rank, _EXCHANGE_WITHIN)
                return False
            return True

        with ThreadPoolExecutor(16) as pool:
            return [rank for rank, failed in zip(ranks, pool.map(fails, ranks), strict=True) if failed]

    def _soon(self) -> int:
        notice = int(_NOTICE * self._time.speed() * 1e6 * bool(self._membership.peers))
        return self._controller.first_open() + notice

    def _keep_faults_in_step(self) -> None:
        mine = self._membership.state
        with self._lock:
            mine.faults = self._injector.fault_set.digest()
        while True:
            sleep(0.03)
            others = [r for r, state in self._membership.present().items() if state.faults != mine.faults]
            if others and self._injector.active:
                self._exchange_with(others)
