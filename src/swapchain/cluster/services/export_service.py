"""Lets a backup read the folders of a machine's shards while they serve."""

import fcntl
from typing import Final

from swapchain.cluster.audit import left_behind
from swapchain.cluster.control import api
from swapchain.cluster.control.file_stream import send_files
from swapchain.cluster.copies.messages import GetWrites
from swapchain.cluster.copies.own_copy import OwnCopy
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.cluster.recovery import audit_share
from swapchain.cluster.services.service import Service
from swapchain.files.presence import exists, matching
from swapchain.formats.fault_sums import lost_fault_files
from swapchain.formats.folder import RunFolder
from swapchain.storage.last_write import LastWrite
from swapchain.storage.store import NO_WRITE, Position

_Request = api.GetEarlierTrace | api.GetLastWrite | GetWrites | api.GetFiles | api.GetLostInputs | None
_PATIENCE: Final = 60.0  # wall seconds. A backup that is at work sends None more often


class ExportService(Service):
    requests = api.GetMap, api.OpenFolder

    def answer(self, connection: RpcConnection, request: object) -> None:
        if not isinstance(request, api.OpenFolder):
            return connection.send(self.feed.map())
        if (shard := self.feed.map().shard(request.shard)) is None:
            raise ConnectionAbortedError
        folder = RunFolder(shard.folder(self.home.path))
        with (folder.path / "run.json").open("rb") as lock:
            fcntl.flock(lock, fcntl.LOCK_SH)  # as in `checkpoint_of`
            connection.timeout = _PATIENCE
            connection.send(None)
            _export(connection, folder)


def _export(connection: RpcConnection, folder: RunFolder) -> None:
    own = OwnCopy(folder.path)
    while True:
        match request := connection.receive(_Request):
            case api.GetEarlierTrace():
                connection.send(left_behind.read_trace(folder, request, whole=True))
            case api.GetLastWrite():
                connection.send(_last_write(folder, own, request.site))
            case GetWrites():
                connection.send(own.read(request))
            case api.GetFiles():
                set_aside = matching(folder.disks, "*.until-*[0-9]")
                send_files(connection, folder.path, [*set_aside, *audit_share.files(folder, request.rounds)])
            case api.GetLostInputs():
                connection.send(lost_fault_files(folder))


def _last_write(folder: RunFolder, own: OwnCopy, site: int) -> Position | None:
    if not exists(disk := folder.disk(site)) and LastWrite(disk).read() == NO_WRITE:
        return NO_WRITE
    return next((write[1:3] for write in own.last_writes([site], [site])), None)
