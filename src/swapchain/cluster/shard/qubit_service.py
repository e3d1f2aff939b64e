"""What a shard does for the processors of sites, on any machine."""

from contextlib import suppress

from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.clock.turns import await_passing
from swapchain.cluster.control.api import AwaitSite, UseQubits
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.cluster.qubit_home import home_site
from swapchain.cluster.shard_context import ShardContext
from swapchain.formats.entries import ID_NODES
from swapchain.protocol.identities import first_stamp
from swapchain.protocol.interfaces import NEVER
from swapchain.qubits.process import ServerProcess
from swapchain.qubits.steps import Abandon, Step


class QubitService:
    def __init__(self, context: ShardContext, time: Timekeeper) -> None:
        self._context, self._time = context, time
        self._server = ServerProcess()

    def answer(self, connection: RpcConnection, request: UseQubits | AwaitSite) -> None:
        context = self._context
        if isinstance(request, AwaitSite):
            return connection.send(await_passing(context.bounds, context.places[request.site], request.time))
        right, site = context.right_to_serve, request.site
        # No site had passed this time while an earlier shard's server could still answer.
        began = max(self._time.origin, right.not_before())
        # A site whose map is behind may call a shard that has lost the home site, and with it the right server.
        if began == NEVER or home_site(context.planner.network, site) not in context.places:
            raise ConnectionRefusedError
        self._server.admit(
            site, connection, ID_NODES * first_stamp(began, context.planner.network.clock_error)
        )
        try:
            while (steps := connection.receive(list[Step])) and right.await_held():
                connection.send(self._server.run(site, connection, steps))
            raise ConnectionAbortedError
        finally:
            with suppress(OSError):
                self._server.run(site, connection, [Abandon()])
