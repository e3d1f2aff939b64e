"""A shard's side of the census."""

from collections.abc import Callable
from contextlib import closing, suppress
from threading import Event, Thread
from time import sleep
from typing import Final

from msgspec import DecodeError

from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.clock.right_to_serve import uptime
from swapchain.cluster.clock.same_pace import horizon
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.control.census import (
    COMING,
    HELD_UP,
    PHASES,
    STARTING,
    Census,
    Extremes,
    Heartbeat,
    Least,
    Most,
    ShardState,
    unheard,
)
from swapchain.cluster.map import Shard
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.net.rpc import Address, RpcConnection
from swapchain.protocol.interfaces import NEVER

# In wall seconds.
_EVERY: Final = 0.1
_TIMEOUT: Final = 2.0


class Membership:
    """`group` gives that of a `Heartbeat`. A shard without a host is never started, and hears of no other."""

    def __init__(self, own: Shard, feed: MapFeed, time: Timekeeper, group: Callable[[], int]) -> None:
        self.state = ShardState()
        self.census = Census(NEVER)
        self._own, self._feed, self._time, self.group = own, feed, time, group
        self._urgent = Event()
        self._silence = AwakeClock(2 * _EVERY)  # since the last census

    def start(self, host: Callable[[int], Address], key: bytes) -> None:
        if self._feed.map().machines > 1:
            self.census = Census(0, unheard(True), unheard(True), {shard.number: 0 for shard in self.peers()})
            Thread(target=self._keep_in_touch, args=(host, key), daemon=True).start()

    @property
    def least(self) -> Least:
        return self.census.all.least

    @property
    def most(self) -> Most:
        return self.census.all.most

    def peers(self) -> list[Shard]:
        """The other shards that are not away."""
        return [s for s in self._feed.map().shards if s.state != "away" and s.number != self._own.number]

    def silent_for(self, seconds: float) -> list[Shard]:
        """Of the live peers. Only time that this shard was there to see counts as their silence."""
        silent, more = self.census.silent, self._silence()
        return [s for s in self.peers() if s.is_live and silent.get(s.number, 0) + more > seconds]

    def send_now(self) -> None:
        self._urgent.set()

    def _keep_in_touch(self, host: Callable[[int], Address], key: bytes) -> None:
        """Each leader gets a thread, so that a call to a lost one holds nothing up."""
        talking: dict[int, Thread] = {}
        while self._feed.map().shard(self._own.number):
            if (leader := self._feed.leader()) not in talking or not talking[leader].is_alive():
                talking[leader] = Thread(target=self._talk, args=(leader, host(leader), key), daemon=True)
                talking[leader].start()
            self._silence()
            sleep(_EVERY / 2)

    def _talk(self, leader: int, address: Address, key: bytes) -> None:
        timeout = _TIMEOUT * self._feed.map().patience
        with suppress(OSError), closing(RpcConnection.call(address, key, timeout)) as connection:
            Thread(target=self._listen, args=(leader, connection), daemon=True).start()
            urgent = True
            while self._feed.leader() == leader:
                self._urgent.clear()
                name = self._own.number, self._own.epoch, self.group()
                connection.send(Heartbeat(*name, uptime(), urgent, self._says(), self.state.busy))
                urgent = self._urgent.wait(_EVERY)

    def _listen(self, leader: int, connection: RpcConnection) -> None:
        with suppress(OSError, DecodeError), closing(connection):
            while (census := connection.receive(Census)) and self._feed.leader() == leader:
                self.census, self._silence = census, AwakeClock(2 * _EVERY)

    def _says(self) -> Extremes:
        time, state = self._time, self.state
        phase, stand, own = state.phase, state.stand, self._feed.map().shard(self._own.number)
        idle, running, auditing = phase in STARTING, phase == "running", phase == "auditing"
        unused, acted, reached = (
            (time.origin, 0, time.origin) if idle else (time.unused(), time.acted(), time.reached())
        )
        joining = (HELD_UP if state.held_up else COMING) * (phase in STARTING[:2])
        least = Least(PHASES.index(phase), reached if own and own.is_live else NEVER)
        if not joining:
            least = least._replace(stand=stand.progress(), settled=stand.settled)
        if not idle and state.usual_speed:
            least = least._replace(
                pace=(horizon(reached, state.usual_speed), state.usual_speed, self.group())
            )
        most = Most(
            auditing, auditing and state.interrupted, state.closing, joining,
            state.faults, state.usual_speed, unused, acted, state.origin * running, state.hurry_to * running,
            stand.at, -1 if stand.answered is None else stand.answered, stand.last_change,
            state.crowded, state.in_round,
        )  # fmt: skip
        return Extremes(least, most)
