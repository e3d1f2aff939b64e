"""Shows what the cluster has learnt, and puts `status --acknowledge` to the council."""

from msgspec.structs import replace

from swapchain.cluster.control.api import HostStatus
from swapchain.cluster.learnt import Acknowledge, Learnt
from swapchain.cluster.map import ServingReport
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.cluster.services.service import Service


class LearntService(Service):
    requests = (Acknowledge,)
    _asked = Learnt()

    def report(self, report: ServingReport) -> ServingReport:
        return replace(report, learnt=report.learnt.merged(self._asked))

    def status(self, status: HostStatus) -> None:
        status.learnt = self.feed.map().learnt.merged(status.learnt)

    def answer(self, connection: RpcConnection, request: object) -> None:
        assert isinstance(request, Acknowledge)
        self._asked = self._asked.merged(Learnt(request.losses, request.losses))
        connection.send(self.feed.map().learnt)
