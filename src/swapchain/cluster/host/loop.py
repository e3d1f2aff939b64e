"""A host's main loop: it keeps its machine in step with the map, and reports to the council."""

import asyncio
import secrets
import signal
import socket
from abc import ABC, abstractmethod
from collections.abc import Callable
from time import monotonic
from typing import Final, Union

from msgspec.structs import replace

from swapchain.cluster.admission import check_folder
from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.config import Finished, HostConfig, HostEvent, Listening, RunOptions, Starting
from swapchain.cluster.control.api import (
    Close,
    GetLauncher,
    GetLife,
    GetSeals,
    GetStatus,
    Heal,
    HostStatus,
    Inject,
    Touch,
)
from swapchain.cluster.control.own_hosts import touch
from swapchain.cluster.decisions.placer import Placer, speed_if_it_matters
from swapchain.cluster.founding.greeting import Greeting, identity
from swapchain.cluster.host.commands import Commands
from swapchain.cluster.host.conclusion import await_result, conclude
from swapchain.cluster.host.folders import Folders
from swapchain.cluster.host.offered_options import offered_options, other_options
from swapchain.cluster.host.roll_call import RollCall
from swapchain.cluster.host.seals import Seals
from swapchain.cluster.host.seat import Seat
from swapchain.cluster.host.supervisor import Supervisor
from swapchain.cluster.host.switchboard import Switchboard
from swapchain.cluster.map import Map, Report
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.cluster.run_dir import ClusterInfo, note_cluster_info, write_cluster_info
from swapchain.cluster.services.kinds import kinds_of_service
from swapchain.cores import usable_cores
from swapchain.errors import BadInput, RunFailed
from swapchain.files.descriptors import allow_most_files
from swapchain.formats.seal import identities
from swapchain.own_process import stop_signals

# All in wall seconds.
_TICK: Final = 0.03
_ELECTION: Final = 10.0  # beyond `--wait`, if nobody is missing
_LISTEN: Final = 2.0  # for a run that has begun, if this host cannot seal the user's code
_LAST_ANSWERS: Final = 5.0

_REQUESTS: Final = Greeting, GetSeals, GetStatus, Inject, Heal, Close, Touch, GetLauncher, GetLife


class MachineHost(ABC):
    """Make and run it in the main thread, before any other thread."""

    requests: tuple[type, ...] = ()  # for `_answer_own`

    def __init__(self, config: HostConfig, announce: Callable[[HostEvent], None]) -> None:
        started = monotonic() - config.elapsed
        self._config, self._announce = config, announce
        announce(Starting())
        allow_most_files()
        self._seals = Seals(config)
        self._folders = folders = Folders(config)
        self._switchboard = switchboard = Switchboard(config, folders.own)
        zone = config.machines[config.rank].zone
        self._offer = usable_cores(), *speed_if_it_matters(config, folders.known), zone  # as in `Report`
        own = Greeting(
            config.rank,
            identity(config),
            secrets.randbits(64),
            folders.known,
            logged=folders.logged,
            inventory=folders.inventory,
        )
        earlier = config.resume_at is not None and folders.known.phase == "finished"
        self._roll = RollCall(config, switchboard.hosts, replace(own, earlier=earlier))
        self._seat = Seat(config, folders, self._roll, self._is_stuck)
        self._feed = feed = MapFeed()
        self._supervisor = Supervisor(config, feed, switchboard, started)
        self._commands = Commands(config, switchboard.hosts, self._supervisor.answering)
        self._services = [
            kind(config, folders.own, feed, switchboard.hosts) for kind in kinds_of_service(config)
        ]
        kinds = (*_REQUESTS, *self.requests, *(kind for each in self._services for kind in each.requests))
        self._request_type = Union[kinds]  # noqa: UP007
        self._clock = AwakeClock()
        self._turn_began: float | None = None  # of the main loop, while that runs
        self._going_at = 0.0  # when it last had no reason to give up
        self._waiting_for = ""
        self._signal, self._signalled_at = 0, 0.0

    def interrupt(self, number: int = signal.SIGINT) -> None:
        """For any thread, and for signal handlers."""
        self._signalled_at, self._signal = self._signalled_at or monotonic(), number

    def run(self) -> None:
        for number in stop_signals():
            signal.signal(number, lambda number, _: self.interrupt(number))
        asyncio.run(self._run())

    @abstractmethod
    def _report_on(self, map: Map) -> Report: ...

    @abstractmethod
    async def _match(self, map: Map) -> Greeting | None:
        """Bring the machine a step nearer to the map. Returns the run's result, if there is one by now."""

    @abstractmethod
    def _is_stuck(self) -> bool:
        """Whether the others should go on without this machine. It is asked many times a second."""

    def _turn_s(self) -> float:
        """For how long the main loop has made no new report."""
        return 0.0 if self._turn_began is None else self._clock() - self._turn_began

    async def _end_shards(self) -> None:
        await self._supervisor.end_all()

    def _answer_own(self, connection: RpcConnection, request: object) -> None:
        next(each for each in self._services if isinstance(request, each.requests)).answer(
            connection, request
        )

    async def _run(self) -> None:
        config, folders, roll = self._config, self._folders, self._roll
        roll.start()
        self._switchboard.open(self._answer, self._divert)
        if folders.refusal:
            await await_result(config, folders.refusal, roll, self._check)
        put_back_info = note_cluster_info(folders.own.path)
        try:
            try:
                self._write_info()
                self._announce(Listening())
                result = roll.result() or await self._take_part()
            except (BadInput, RunFailed):
                if not self._was_let_in():
                    put_back_info()
                raise
            finally:
                self._turn_began = None
                await asyncio.gather(self._supervisor.end_spare(), self._end_shards())
        finally:
            await asyncio.gather(*(service.close() for service in self._services))
        ending = await self._conclude(result)
        self._commands.finish(bytes(ending.summary))
        deadline = monotonic() + _LAST_ANSWERS
        while self._commands.waiting and monotonic() < deadline:
            await asyncio.sleep(0.005)
        self._announce(ending)

    def _write_info(self) -> None:
        config = self._config
        info = ClusterInfo(config.machines, config.options, config.rank, config.alone)
        write_cluster_info(self._folders.own.path, info, config.key)

    async def _conclude(self, result: Greeting) -> Finished:
        return await conclude(self._config, self._folders, self._roll, self._seat, result, self._check)

    async def _take_part(self) -> Greeting:
        """Until the run has a result."""
        self._supervisor.prepare()
        placer, map = await asyncio.to_thread(Placer, self._config), Map()
        while True:
            is_open = self._config.takes_options and not self._was_let_in()
            if is_open and (options := offered_options(self._roll)):
                await self._take_options(options)
                placer = await asyncio.to_thread(Placer, self._config)
            self._turn_began = self._clock()
            map = await self._seat.exchange(self._seals.report(self._report_on(map)), placer)
            if not await self._seals.follow(map, self._switchboard.hosts, self._folders.own):
                map = Map()
            self._name_leader()
            if result := await self._match(map):
                return result
            for service in self._services:
                await service.match(map)
            await self._seat.await_news(self._seals.report(self._report_on(map)), _TICK)

    async def _take_options(self, options: RunOptions) -> None:
        """As if it had been started again with them."""
        config, roll = self._config, self._roll
        await self._seat.leave()
        config.options = options
        roll.own = replace(roll.own, identity=identity(config))
        for of_others in (roll.reached, roll.strangers, roll.mismatches):
            of_others.clear()
        self._seat = Seat(config, self._folders, roll, self._is_stuck)
        self._write_info()

    def _name_leader(self) -> None:
        """Machines without a quorum take the first of them, so that they can still stop and audit together."""
        if self._seat.member and self._seat.member.leader is not None:
            self._feed.set_leader(self._seat.member.leader)
        elif not self._roll.own.in_touch:
            self._feed.set_leader(min([self._config.rank, *self._roll.reached]))

    def _life(self) -> int:
        return self._seat.member.life if self._seat.member else 0

    def _wait_or_give_up(self, lacking: str, remedy: str = "") -> None:
        """While the run is not at work. Raises once this host has waited for too long, or has been turned away."""
        config, roll = self._config, self._roll
        self._waiting_for = config.name(roll.missing())
        for rank, theirs in roll.strangers.items():
            adapts = config.takes_options and other_options(roll.own, theirs)
            if roll.gives_way_to(rank) and not (adapts or self._was_let_in()):
                raise BadInput(f"turned away from the run: {config.name([rank])}, {roll.mismatches[rank]}")
        lacking = lacking or roll.dispute()
        begun = self._folders.known.generation or any(one.known.generation for one in roll.heard.values())
        if self._seals.error and self._clock() > (config.join_timeout if begun else _LISTEN):
            raise self._seals.error
        why = [lacking, *roll.why_missing()] if lacking else roll.why_missing()
        if self._seals.lacking:
            why.append("no machine gave it the run's copy of your code")
        if self._clock() > self._going_at + config.join_timeout + (0 if why else _ELECTION):
            why = why or ["the machines did not agree, as when a disk is full"]
            why += filter(None, (remedy, self._seat.remedy))
            raise RunFailed(f"after {config.join_timeout:g} s of waiting, {'; '.join(why)}")

    def _was_let_in(self) -> bool:
        return self._seat.member is not None and self._seat.member.current

    def _check(self, stays: bool = False) -> None:
        """Raises if this host cannot go on, or is not to. A signal may come while this runs."""
        check_folder(self._config)
        if self._signal and not stays:
            raise RunFailed(self._farewell())

    def _farewell(self) -> str:
        return "stopped before the run had begun"

    def _status(self) -> HostStatus:
        """But for what its shards have to say. For any thread."""
        status = HostStatus("gathering", self._folders.known.time, 0.0, 0, 0, 0, 0, 0, 0.0, self._waiting_for)
        status.seals = identities(self._config.scenario.seals or ())
        return status

    def _divert(self, call: socket.socket) -> bool:
        return self._seat.divert(call) or any(service.divert(call) for service in self._services)

    def _answer(self, connection: RpcConnection) -> None:
        """Each caller has a thread of its own."""
        request = connection.receive(self._request_type)
        if isinstance(request, Greeting):
            self._roll.answer(connection, request)
        elif isinstance(request, GetSeals):
            connection.send(self._config.scenario.seals or ())
        elif isinstance(request, GetStatus):
            status = self._commands.status(request, self._status())
            status.stake = self._seat.stake()
            for service in self._services:
                service.status(status)
            connection.send(status)
        elif isinstance(request, Inject | Heal):
            connection.send(self._commands.pass_on(request))
        elif isinstance(request, Close):
            self._commands.send_summary(connection, lambda: self._supervisor.close(request))
        elif isinstance(request, Touch):
            touch(self._folders.own.path)
            connection.send(None)
        elif isinstance(request, GetLauncher):
            connection.send(self._config.launcher)
        elif isinstance(request, GetLife):
            connection.send(self._feed.map().last_lives.get(request.rank))
        else:
            self._answer_own(connection, request)
