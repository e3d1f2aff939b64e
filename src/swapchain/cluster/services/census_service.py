"""A host's side of the census. Any host takes one of the shards that call it, and they all call the leader."""

from collections import defaultdict
from contextlib import suppress
from threading import Event, Thread
from time import monotonic, sleep
from typing import Final

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.config import HostConfig
from swapchain.cluster.control.census import Census, Extremes, Heartbeat, extremes_of, unheard
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.cluster.services.service import Service
from swapchain.formats.folder import RunFolder

# In wall seconds.
_EVERY: Final = 0.1
_SILENT_AFTER: Final = 0.5
_FORGOTTEN_AFTER: Final = 5.0  # with no caller at all


class CensusService(Service):
    requests = (Heartbeat,)

    def __init__(self, config: HostConfig, home: RunFolder, feed: MapFeed, hosts: AddressBook) -> None:
        super().__init__(config, home, feed, hosts)
        # These three are by the shards' numbers and epochs.
        self._beats: dict[tuple[int, int], Heartbeat] = {}
        self._callers: dict[tuple[int, int], RpcConnection] = {}
        self._heard_at: dict[tuple[int, int], float] = {}  # or else when it was first missed
        self._clock, self._called_at = AwakeClock(2 * _EVERY), -_FORGOTTEN_AFTER
        self._urgent = Event()
        Thread(target=self._work, daemon=True).start()

    def answer(self, connection: RpcConnection, request: object) -> None:
        assert isinstance(request, Heartbeat)
        name = request.number, request.epoch
        self._called_at = self._heard_at[name] = self._clock()
        self._beats[name], self._callers[name] = request, connection
        if request.urgent:
            self._urgent.set()

    def _work(self) -> None:
        while True:
            self._urgent.wait(_EVERY)
            self._urgent.clear()
            began = monotonic()
            if self._clock() < self._called_at + _FORGOTTEN_AFTER:
                self._tell_all()
            else:
                self._beats, self._callers, self._heard_at = {}, {}, {}
            sleep(monotonic() - began)  # the council needs its turns too

    def _tell_all(self) -> None:
        now, all_beats = self._clock(), self._beats.copy()
        shards = {(s.number, s.epoch): s for s in self.feed.map().shards if s.state != "away"}
        beats = {name: all_beats[name] for name in shards if name in all_beats}
        unknown = extremes_of(unheard(shard.is_live) for name, shard in shards.items() if name not in beats)
        parts: dict[int, list[Extremes]] = defaultdict(lambda: [unknown])
        for beat in beats.values():
            parts[beat.group].append(beat.says)
        groups = {group: extremes_of(its) for group, its in parts.items()}
        everyone, busy = extremes_of(groups.values()), {beat.number: beat.busy for beat in beats.values()}
        silences = {name: now - self._heard_at.setdefault(name, now) for name in shards}
        silent = {name[0]: s for name, s in silences.items() if s > _SILENT_AFTER or name not in beats}
        for name, beat in beats.items():
            self._tell(name, Census(beat.sent, everyone, groups[beat.group], silent, busy))
            busy = {}

    def _tell(self, name: tuple[int, int], census: Census) -> None:
        """One that is silent may have stopped reading too, and must hold nobody up."""
        if name[0] not in census.silent and (caller := self._callers.get(name)):
            with suppress(OSError):
                caller.send(census)
