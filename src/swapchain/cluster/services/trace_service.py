"""A host's answers for the shards that were taken over from its machine, or from one that has left."""

import shutil
import zlib
from contextlib import closing, suppress
from functools import partial
from threading import Lock, Thread
from time import sleep
from typing import Final, get_args

from msgspec import json
from msgspec.structs import replace

from swapchain.audit.pipeline import checkpoint_file
from swapchain.cluster.audit.left_behind import answer, evidence, left_no_gap, let_go, retire
from swapchain.cluster.control.api import (
    GetEarlierCheckpoint,
    GetEarlierFaults,
    GetEarlierFiles,
    GetEarlierShare,
    GetEarlierSize,
    GetEarlierTrace,
    GetForgotten,
    GetLaterCheckpoint,
)
from swapchain.cluster.control.file_stream import fetch_files, send_files
from swapchain.cluster.copies.own_copy import OwnCopy
from swapchain.cluster.map import Earlier, Map, ServingReport
from swapchain.cluster.net.rpc import RpcConnection, ask
from swapchain.cluster.services.service import Service
from swapchain.errors import BadInput
from swapchain.files.durable import read_json, sync, sync_tree, write_durably
from swapchain.files.presence import exists, matching
from swapchain.files.space import succeeds
from swapchain.formats.folder import RunFolder

_Request = (
    GetEarlierCheckpoint
    | GetEarlierFaults
    | GetEarlierFiles
    | GetEarlierShare
    | GetEarlierSize
    | GetEarlierTrace
)

_KEPT: Final = "kept"
_DRAFT: Final = "fetching"
# In wall seconds.
_TIMEOUT: Final = 60.0
_AGAIN_AFTER: Final = 1.0
_TIDY_EVERY: Final = 5.0


class TraceService(Service):
    requests = *get_args(_Request), GetForgotten
    _generation = 0
    _retiring = Lock()
    _fetched: frozenset[tuple[int, int]] = frozenset()  # shards, each with the keeper that gave its traces
    _fetching = _tidying = Thread()
    _forgettable: tuple[int, ...] = ()
    _rounds = _until = 0  # of the live audit, when it last tidied

    def report(self, report: ServingReport) -> ServingReport:
        kept = tuple(number for number, has in self._owed(self.feed.map()).items() if has)
        return replace(report, kept=kept, forgettable=self._forgettable)

    def _owed(self, map: Map) -> dict[int, bool]:
        """The shards whose next keeper it is, and whether it has their traces. Only the present keeper's count."""
        numbers = [number for number, rank in map.next_keepers().items() if rank == self.config.rank]
        return {number: (number, map.taken_over()[number].keeper) in self._fetched for number in numbers}

    async def match(self, map: Map) -> None:
        if map.generation > self._generation:
            self._generation = map.generation
            for shard in map.taken_over().values():
                if shard.rank == self.config.rank and shard.kept_by is None:
                    Thread(target=self._retired, args=(shard,), daemon=True).start()
        wanted = {number for number, has in self._owed(map).items() if not has}
        if not map.leaving:  # a keeper that has come back may have had its traces from elsewhere since
            self._fetched = frozenset()
        if wanted and not self._fetching.is_alive():
            self._fetching = Thread(target=self._fetch, args=(map, wanted), daemon=True)
            self._fetching.start()
        if (
            map.taken_over()
            and not (map.leaving or self._tidying.is_alive())
            and all(s.is_live for s in map.shards)
        ):
            self._tidying = Thread(target=self._tidy, args=(map,), daemon=True)
            self._tidying.start()

    def _tidy(self, map: Map) -> None:
        """Free the traces that no audit will ask for again, and find the shards that the map may forget."""
        first, request = min(map.shards, key=lambda shard: shard.number), GetLaterCheckpoint(self._rounds)
        with suppress(OSError):
            if later := ask(
                (*self.hosts[first.rank], first.number), self.config.key, request, bytes, _TIMEOUT
            ):
                checkpoint = zlib.decompress(later)
                self._until = checkpoint_file.until_in(checkpoint)
                for shard in (each for each in _passed(map, self._until) if each.served):
                    let_go(RunFolder(self.home.path / _KEPT / str(shard.number)))
                    if shard.rank == self.config.rank:
                        let_go(RunFolder(shard.folder(self.home.path)))
                self._rounds = checkpoint_file.rounds_in(checkpoint)
            self._forgettable = tuple(
                sorted(each.number for each in _passed(map, self._until) if self._is_done(each))
            )
        sleep(_TIDY_EVERY)

    def _is_done(self, shard: Earlier) -> bool:
        """Whether this machine has a part in a shard that a round has passed, and needs the map for it no more."""
        rank = self.config.rank
        if shard.rank == rank and OwnCopy(shard.folder(self.home.path)).files():
            return False
        if shard.keeper == rank and shard.served and not self._forgotten(shard.number):
            if not left_no_gap(self._retired(shard)):
                return False
            self._note(shard)
        return rank in (shard.rank, shard.keeper)

    def _note(self, shard: Earlier) -> None:
        """From now on this host answers for it, whether or not the map lists it."""
        (self.home.path / _KEPT).mkdir(exist_ok=True)
        sync(self.home.path)
        write_durably(self.home.path / _KEPT / f"{shard.number}.json", json.encode(shard))

    def _forgotten(self, number: object = "*") -> list[Earlier]:
        """Those that it has noted, or just the one of that number."""
        found = []
        for file in matching(self.home.path, f"{_KEPT}/{number}.json"):
            with suppress(BadInput):  # as if its folder were lost
                found.append(read_json(file, Earlier))
        return found

    def _fetch(self, map: Map, numbers: set[int]) -> None:
        """These shards, and all the forgotten ones that their keepers have."""
        wanted = [each for n, each in map.taken_over().items() if n in numbers and each.keeper in map.lives]
        for keeper in {shard.keeper for shard in wanted}:
            try:
                for shard in ask(
                    self.hosts[keeper], self.config.key, GetForgotten(), list[Earlier], _TIMEOUT
                ):
                    if not self._forgotten(shard.number):
                        self._fetch_one(shard)
                        self._note(replace(shard, kept_by=self.config.rank))
                for shard in (each for each in wanted if each.keeper == keeper):
                    self._fetch_one(shard)
                    self._fetched |= {(shard.number, keeper)}
            except OSError:
                sleep(_AGAIN_AFTER)

    def _fetch_one(self, shard: Earlier) -> None:
        """A fetch that is cut short leaves an earlier one as it was."""
        shutil.rmtree(draft := self.home.path / _KEPT / _DRAFT / str(shard.number), ignore_errors=True)
        draft.mkdir(parents=True)
        with closing(RpcConnection.call(self.hosts[shard.keeper], self.config.key, _TIMEOUT)) as host:
            fetch_files(host, GetEarlierFiles(shard.number), draft)
        sync_tree(draft)
        shutil.rmtree(folder := self.home.path / _KEPT / str(shard.number), ignore_errors=True)
        draft.rename(folder)
        sync(folder.parent)
        sync(self.home.path)

    def answer(self, connection: RpcConnection, request: object) -> None:
        if isinstance(request, GetForgotten):
            return connection.send(self._forgotten())
        assert isinstance(request, _Request)
        shard = next(iter(self._forgotten(request.shard)), self.feed.map().taken_over().get(request.shard))
        if shard is None:
            raise ConnectionAbortedError
        folder = self._retired(shard)
        if isinstance(request, GetEarlierFiles):
            return send_files(connection, folder.path, evidence(folder, request.only_results))
        connection.send(answer(folder, shard, request))

    def _retired(self, shard: Earlier) -> RunFolder:
        """Wherever its traces lie here. The caller's map may name another keeper than this host's does."""
        kept = self.home.path / _KEPT / str(shard.number)
        if shard.rank != self.config.rank or exists(kept):
            return RunFolder(kept)
        with self._retiring:
            succeeds(partial(retire, folder := RunFolder(shard.folder(self.home.path)), shard))
        return folder


def _passed(map: Map, until: int) -> list[Earlier]:
    """The shards of the past whose heirs had all started before that time."""
    later = (shard for shard in map.shards if not shard.starts or shard.starts[-1].origin >= until)
    needed = {each.number for shard in later for each in shard.earlier}
    return [*{each for shard in map.shards for each in shard.earlier if each.number not in needed}]
