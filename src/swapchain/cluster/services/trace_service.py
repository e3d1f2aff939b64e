"""A host's answers for the shards that were taken over from its machine."""

from functools import partial
from threading import Lock, Thread
from typing import get_args

from swapchain.cluster.audit.left_behind import answer, evidence, retire
from swapchain.cluster.control.api import (
    GetEarlierCheckpoint,
    GetEarlierFaults,
    GetEarlierFiles,
    GetEarlierShare,
    GetEarlierTrace,
)
from swapchain.cluster.control.file_stream import send_files
from swapchain.cluster.map import Earlier, Map
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.cluster.services.service import Service
from swapchain.files.space import succeeds
from swapchain.formats.folder import RunFolder

_Request = GetEarlierCheckpoint | GetEarlierFaults | GetEarlierFiles | GetEarlierShare | GetEarlierTrace


class TraceService(Service):
    requests = get_args(_Request)
    _generation = 0
    _retiring = Lock()

    async def match(self, map: Map) -> None:
        if map.generation > self._generation:
            self._generation = map.generation
            for shard in map.taken_over().values():
                if shard.rank == self.config.rank:
                    Thread(target=self._retired, args=(shard,), daemon=True).start()

    def answer(self, connection: RpcConnection, request: object) -> None:
        assert isinstance(request, _Request)
        if (shard := self.feed.map().taken_over().get(request.shard)) is None:
            raise ConnectionAbortedError
        folder = self._retired(shard)
        if isinstance(request, GetEarlierFiles):
            return send_files(connection, folder.path, evidence(folder, request.only_results))
        connection.send(answer(folder, shard, request))

    def _retired(self, shard: Earlier) -> RunFolder:
        with self._retiring:
            succeeds(partial(retire, folder := RunFolder(shard.folder(self.home.path)), shard))
        return folder
