"""Answers the requests on a host's control port, each caller in a thread of its own."""

import socket
from contextlib import suppress
from threading import RLock, Thread
from time import monotonic, sleep
from typing import Final

from msgspec.structs import replace

from swapchain.cluster import board
from swapchain.cluster.bailiff import Bailiff
from swapchain.cluster.brood import Brood
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.conductor import Conductor
from swapchain.cluster.control import (
    Close,
    FaultBook,
    GetOffer,
    Heal,
    HostOffer,
    Inject,
    Look,
    Request,
    Status,
    Tunnel,
)
from swapchain.cluster.gossip import Gossip
from swapchain.cluster.home import fingerprint
from swapchain.cluster.injector import Injector
from swapchain.cluster.line import Line, ask, serve
from swapchain.cluster.net.bridge import Bridge
from swapchain.cluster.premises import Premises
from swapchain.cluster.tunnel import lead_to_site
from swapchain.scenario.model import micros
from swapchain.storage.space import announced_full

_TAKES_HOLD: Final = 3.0  # wall seconds for which the answer waits for that
_NOTICE: Final = 0.15  # wall seconds, for other machines to hear of a live fault before it fires


class Reception:
    def __init__(
        self, premises: Premises, lock: RLock, brood: Brood, injector: Injector, conductor: Conductor,
        gossip: Gossip, time: Timekeeper, bailiff: Bailiff, bridge: Bridge,
    ) -> None:  # fmt: skip
        self._premises = premises
        self._lock = lock
        self._brood = brood
        self._injector = injector
        self._conductor = conductor
        self._gossip = gossip
        self._time = time
        self._bailiff = bailiff
        self._bridge = bridge
        self._scenario = fingerprint(premises.brief.scenario)
        self._waiting: set[Line] = set()  # for the summary

    def open(self, listener: socket.socket) -> None:
        serve(listener, self._premises.brief.key, self._talk, self._bridge.divert)
        if self._gossip.peers:
            Thread(target=self._keep_faults_in_step, daemon=True).start()

    def swap_faults(self, rank: int, timeout: float) -> None:
        """Afterwards that host and this one both know the live faults that either did."""
        address, key = self._premises.hosts[rank], self._premises.brief.key
        self._change_faults(ask(address, key, self._injector.book, FaultBook, timeout))

    def see_out(self) -> None:
        deadline = monotonic() + 5
        while self._waiting and monotonic() < deadline:
            sleep(0.005)

    def _talk(self, line: Line) -> None:
        request: Request = line.receive(Request)
        if isinstance(request, Tunnel):
            premises = self._premises
            lead_to_site(line, premises.folder.path, premises.planner.network.names[request.site])
        elif isinstance(request, GetOffer):
            line.send(HostOffer(self._scenario, placement=self._premises.placement))
        elif isinstance(request, Look):
            line.send(self._status(request.in_detail))
        elif isinstance(request, FaultBook | Inject | Heal):
            answer = self._change_faults(request)
            if isinstance(answer, int):
                self._await_fault(answer)
            line.send(answer)
        else:
            self._waiting.add(line)
            try:
                line.send(
                    self._close(request) if isinstance(request, Close) else self._bailiff.answer(request)
                )
            finally:
                self._waiting.discard(line)

    def _status(self, in_detail: bool) -> Status:
        brood, places, phase = self._brood, self._premises.places, self._gossip.standing.phase
        up = len(brood.alive) - len(brood.booting)
        counts = brood.total(board.MESSAGES), brood.total(board.LATE), brood.total(board.DELIVERED)
        speed, rate = self._time.speed(), self._conductor.rate()
        status = Status(phase, self._time.reached(), speed, len(places), up, *counts, rate)
        status.waiting_for = self._conductor.waiting_for()
        status.disk_full = announced_full()
        if in_detail:
            with self._lock:
                status.pids = {n: brood.alive[n].pid if n in brood.alive else None for n in places}
                status.paused, status.faults = sorted(brood.paused), self._injector.in_force()
                used = brood.column(board.MEMORIES)
                status.memories = {node: used[place] / 1000 for node, place in places.items()}
        return status

    def _close(self, request: Close) -> bytes:
        standing = self._gossip.standing
        standing.closing = True
        standing.interrupted |= (
            request.at_once and standing.phase != "auditing"
        ) or standing.phase == "gathering"
        return self._bailiff.await_verdict()

    def _change_faults(self, request: FaultBook | Inject | Heal) -> FaultBook | int | None:
        injector, hosts, rank = self._injector, len(self._premises.hosts), self._premises.brief.rank
        with self._lock:
            if not injector.active and not isinstance(request, FaultBook):
                raise ConnectionRefusedError
            answer: FaultBook | int | None = None
            if isinstance(request, FaultBook):
                injector.merge(request)
                answer = injector.book
            elif isinstance(request, Heal):
                injector.merge(FaultBook({}, self._soon()))
            else:
                answer = max(injector.faults, default=-1) + 1
                answer += (rank - answer) % hosts  # so that two hosts never give out the same number
                start = max(self._soon(), injector.book.healed + 1)
                injector.merge(FaultBook({answer: replace(request.fault, at_ms=start / 1000)}))
            self._gossip.standing.faults = injector.book.digest()
        self._gossip.hurry()
        return answer

    def _await_fault(self, number: int) -> None:
        """It takes hold once the nodes have reached its time."""
        deadline, start = monotonic() + _TAKES_HOLD, micros(self._injector.faults[number].at_ms)
        while self._injector.applied_until < start and monotonic() < deadline:
            sleep(0.002)

    def _soon(self) -> int:
        return self._time.unused() + int(_NOTICE * self._time.speed() * 1e6 * bool(self._gossip.peers))

    def _keep_faults_in_step(self) -> None:
        mine = self._gossip.standing
        with self._lock:
            mine.faults = self._injector.book.digest()
        while True:
            sleep(0.03)
            for rank, standing in self._gossip.present().items():
                if self._injector.active and standing.faults != mine.faults:
                    with suppress(OSError):
                        self.swap_faults(rank, 2)
