"""A host's main loop: it keeps its shard in step with the map, and reports to the council."""

import asyncio
import secrets
import signal
import socket
from collections.abc import Callable
from time import monotonic
from typing import Final

from msgspec.structs import replace

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.admission import check_folder
from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.config import HostConfig, HostEvent, Listening, Starting
from swapchain.cluster.control.api import GetSeals, GetStatus, HostStatus, SealOffer
from swapchain.cluster.host.join import identity
from swapchain.cluster.host.leaving import OTHERS_WITHIN
from swapchain.cluster.hosts_file import resolve_all, take_port
from swapchain.cluster.machine.ending import await_result, conclude
from swapchain.cluster.machine.folders import Folders
from swapchain.cluster.machine.local_shard import LocalShard
from swapchain.cluster.machine.placer import Placer, speed_if_it_matters
from swapchain.cluster.machine.roll_call import Greeting, RollCall
from swapchain.cluster.machine.seat import Seat
from swapchain.cluster.map import Map, Record, Report
from swapchain.cluster.net.rpc import RpcConnection, serve
from swapchain.cluster.recovery.copier import Copier
from swapchain.cluster.recovery.messages import GetParcel, Read
from swapchain.cluster.recovery.transfer import Transfer
from swapchain.cluster.run_dir import ClusterInfo, note_cluster_info, write_cluster_info
from swapchain.cores import usable_cores
from swapchain.errors import BadInput, RunFailed

# All in wall seconds.
_TICK: Final = 0.03
_ELECTION: Final = 10.0  # beyond `--wait`, if nobody is missing


class MachineHost:
    """Make and run it in the main thread, before any other thread."""

    def __init__(self, config: HostConfig, announce: Callable[[HostEvent], None]) -> None:
        started = monotonic() - config.elapsed
        self._config, self._announce = config, announce
        announce(Starting())
        self._folders = folders = Folders(config)
        self._report = Report(usable_cores(), speed_if_it_matters(config, folders.known))
        addresses = AddressBook(
            [(ip, port + 1) for ip, port in resolve_all(config.machines, folders.own.path)]
        )
        own = Greeting(
            config.rank, identity(config, []), secrets.randbits(64), replace(folders.known, shards=())
        )
        earlier = config.resume_at is not None and folders.known.phase == "finished"
        self._roll = RollCall(config, addresses, replace(own, earlier=earlier))
        self._seat = Seat(config, folders, self._roll)
        self._transfer = Transfer(addresses, config.key, folders.copies)
        copier = Copier(folders.own, config.rank, folders.copies[0], self._transfer)
        self._shard = LocalShard(config, copier, announce, started)
        self._clock = AwakeClock()
        self._going_at = self._worked_at = 0.0  # when the run was last at work, and when this machine was
        self._waiting_for = ""
        self._signal, self._signalled_at = 0, 0.0

    def interrupt(self, number: int = signal.SIGINT) -> None:
        """For any thread, and for signal handlers."""
        self._signalled_at, self._signal = self._signalled_at or monotonic(), number

    def run(self) -> None:
        for number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(number, lambda number, _: self.interrupt(number))
        asyncio.run(self._run())

    async def _run(self) -> None:
        config, folders, roll, addresses = self._config, self._folders, self._roll, list(self._roll.addresses)
        listener = take_port(addresses, config.rank, socket.SOCK_STREAM, addresses[config.rank][1])
        roll.start()
        serve(listener, config.key, self._answer, self._seat.divert)
        if folders.refusal:
            await await_result(config, folders.refusal, roll, self._check)
        path = folders.own.path
        put_back_info = note_cluster_info(path)
        try:
            write_cluster_info(path, ClusterInfo(config.machines, config.options, config.rank), config.key)
            self._announce(Listening())
            result = roll.result() or await self._take_part()
        except (BadInput, RunFailed):
            if not self._was_let_in():
                put_back_info()
            raise
        finally:
            await self._shard.close()
        self._announce(await conclude(config, folders, roll, self._seat, result, self._check))

    async def _take_part(self) -> Greeting:
        """Until the run has a result."""
        roll, seat, shard, map = self._roll, self._seat, self._shard, Map()
        shard.prepare()
        placer = await asyncio.to_thread(Placer, self._config)
        while True:
            map = await seat.exchange(self._report_on(map), placer.place)
            if result := roll.result(seat.member.life if seat.member else 0):
                return result
            await shard.match(map)
            roll.calling = not shard.gets_on()
            self._check(stays=bool(self._signal) and self._stays_for_the_stop(map))
            self._wait_or_give_up(map)
            await asyncio.sleep(_TICK)

    def _report_on(self, map: Map) -> Report:
        if self._shard.has_work() or not map.lives:
            self._worked_at = self._clock()
        rested = self._clock() >= self._worked_at + map.records.get(self._config.rank, Record()).idle_s
        report = self._shard.report(replace(self._report, generation=map.generation, rested=rested))
        holds = self._transfer.holds(check=self._roll.calling)  # last, so that it has all that was `copied`
        return replace(report, holds=holds, misses=self._roll.missed(), stopping=bool(self._signal))

    def _stays_for_the_stop(self, map: Map) -> bool:
        """A shard that runs knows what a signal means.

        One that seems to be starting may run already, and a host without one may be needed for a vote.
        """
        soon = monotonic() < self._signalled_at + OTHERS_WITHIN
        votes = map.stopping and not self._shard.has_work()
        return self._shard.interrupt(self._signal) or (map.phase == "running" and (soon or votes))

    def _wait_or_give_up(self, map: Map) -> None:
        config, roll, known = self._config, self._roll, self._folders.known
        if map.phase == "running":
            self._going_at = self._clock()
            self._waiting_for = "" if self._shard.has_work() else "the next checkpoint, to be given work"
            return
        self._waiting_for = config.name(roll.missing())
        for rank, stranger in roll.strangers.items():
            # Of two that disagree, the one that is at work is right, or else the first in the list.
            if (stranger.in_touch or rank == 0) and not self._was_let_in():
                raise BadInput(f"turned away from the run: {config.name([rank])}, {roll.mismatches[rank]}")
        why = [map.lacking] * bool(map.lacking) + roll.why_missing()
        if self._clock() > self._going_at + config.join_timeout + _ELECTION * (not why):
            why = why or ["the machines did not agree, as when a disk is full"]
            why += ["`--resume` goes on from the last checkpoint"] * bool(known.generation)
            raise RunFailed(f"after {config.join_timeout:g} s of waiting, {'; '.join(why)}")

    def _was_let_in(self) -> bool:
        return self._seat.member is not None and self._seat.member.current

    def _check(self, stays: bool = False) -> None:
        """Raises if this host cannot go on, or is not to."""
        check_folder(self._config)
        if self._signal and not stays:
            begun = self._folders.known.kept or self._folders.known.summary
            raise RunFailed("stopped; `--resume` goes on" if begun else "stopped before the run had begun")

    def _answer(self, connection: RpcConnection) -> None:
        """Each caller has a thread of its own."""
        request = connection.receive(Greeting | GetParcel | Read | GetStatus | GetSeals)
        if isinstance(request, Greeting):
            self._roll.answer(connection, request)
        elif isinstance(request, GetSeals):
            connection.send(SealOffer.of(self._config.scenario))
        elif isinstance(request, GetStatus):  # while this machine has no shard to answer
            time = self._folders.known.time
            connection.send(HostStatus("gathering", time, 0.0, 0, 0, 0, 0, 0, 0.0, self._waiting_for))
        else:
            self._transfer.answer(connection, request)
