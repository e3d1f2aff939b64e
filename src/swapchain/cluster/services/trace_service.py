"""A host's answers for the shards that were taken over from its machine, or from one that has left."""

import zlib
from contextlib import closing, suppress
from functools import partial
from threading import Lock, Thread
from time import sleep
from typing import Final, get_args

from msgspec.structs import replace

from swapchain.audit.pipeline import checkpoint_file
from swapchain.cluster.audit.left_behind import answer, evidence, let_go, retire
from swapchain.cluster.control.api import (
    GetEarlierCheckpoint,
    GetEarlierFaults,
    GetEarlierFiles,
    GetEarlierShare,
    GetEarlierSize,
    GetEarlierTrace,
    GetLaterCheckpoint,
)
from swapchain.cluster.control.file_stream import fetch_files, send_files
from swapchain.cluster.map import Earlier, Map, ServingReport
from swapchain.cluster.net.rpc import RpcConnection, ask
from swapchain.cluster.services.service import Service
from swapchain.files.durable import sync_tree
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
# In wall seconds.
_TIMEOUT: Final = 60.0
_AGAIN_AFTER: Final = 1.0
_TIDY_EVERY: Final = 5.0


class TraceService(Service):
    requests = get_args(_Request)
    _generation = 0
    _retiring = Lock()
    _kept: tuple[int, ...] = ()
    _fetching = _tidying = Thread()
    _rounds = 0  # of the live audit, after which it has last tidied

    def report(self, report: ServingReport) -> ServingReport:
        return replace(report, kept=tuple(n for n in self.feed.map().next_keepers() if n in self._kept))

    async def match(self, map: Map) -> None:
        if map.generation > self._generation:
            self._generation = map.generation
            for shard in map.taken_over().values():
                if shard.rank == self.config.rank and shard.kept_by is None:
                    Thread(target=self._retired, args=(shard,), daemon=True).start()
        wanted = {n for n, rank in map.next_keepers().items() if rank == self.config.rank} - {*self._kept}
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
        """Free the traces that no audit will ask for again."""
        first, request = min(map.shards, key=lambda shard: shard.number), GetLaterCheckpoint(self._rounds)
        with suppress(OSError):
            if later := ask(
                (*self.hosts[first.rank], first.number), self.config.key, request, bytes, _TIMEOUT
            ):
                checkpoint = zlib.decompress(later)
                for shard in _passed(map, checkpoint_file.until_in(checkpoint)):
                    let_go(RunFolder(self.home.path / _KEPT / str(shard.number)))
                    if shard.rank == self.config.rank:
                        let_go(RunFolder(shard.folder(self.home.path)))
                self._rounds = checkpoint_file.rounds_in(checkpoint)
        sleep(_TIDY_EVERY)

    def _fetch(self, map: Map, numbers: set[int]) -> None:
        for shard in (
            each for n, each in map.taken_over().items() if n in numbers and each.keeper in map.lives
        ):
            try:
                (folder := self.home.path / _KEPT / str(shard.number)).mkdir(parents=True, exist_ok=True)
                with closing(RpcConnection.call(self.hosts[shard.keeper], self.config.key, _TIMEOUT)) as host:
                    fetch_files(host, GetEarlierFiles(shard.number), folder)
                sync_tree(folder)
                self._kept += (shard.number,)
            except OSError:
                sleep(_AGAIN_AFTER)

    def answer(self, connection: RpcConnection, request: object) -> None:
        assert isinstance(request, _Request)
        if (shard := self.feed.map().taken_over().get(request.shard)) is None:
            raise ConnectionAbortedError
        folder = self._retired(shard)
        if isinstance(request, GetEarlierFiles):
            return send_files(connection, folder.path, evidence(folder, request.only_results))
        connection.send(answer(folder, shard, request))

    def _retired(self, shard: Earlier) -> RunFolder:
        if shard.kept_by is not None or shard.rank != self.config.rank:  # the caller may have a later map
            return RunFolder(self.home.path / _KEPT / str(shard.number))
        with self._retiring:
            succeeds(partial(retire, folder := RunFolder(shard.folder(self.home.path)), shard))
        return folder


def _passed(map: Map, until: int) -> list[Earlier]:
    """The shards of the past whose heirs had all started before that time."""
    later = (shard for shard in map.shards if not shard.starts or shard.starts[-1].origin >= until)
    needed = {each.number for shard in later for each in shard.earlier}
    return [shard for number, shard in map.taken_over().items() if number not in needed]
