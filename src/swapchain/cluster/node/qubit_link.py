"""A site's connection to the qubit server, which is with the shard that has the first site of its network."""

from collections.abc import Callable
from contextlib import suppress
from time import monotonic
from typing import Final

from swapchain.cluster.clock.turns import await_passing
from swapchain.cluster.control.api import AwaitSite, UseQubits
from swapchain.cluster.map import Shard
from swapchain.cluster.net.rpc import Address, RpcConnection, ShardAddress
from swapchain.cluster.node.runtime import SocketRuntime
from swapchain.cluster.qubit_home import home_site
from swapchain.cluster.run_dir import read_cluster_info
from swapchain.cluster.shard_context import ShardContext
from swapchain.qubits.steps import Result, Step

# In wall seconds.
_CALL_TIMEOUT: Final = 5.0
_LOOK_EVERY: Final = 0.1


class QubitLink:
    """Simulated time stands still here during each call."""

    def __init__(self, context: ShardContext, runtime: SocketRuntime) -> None:
        self._context, self._runtime = context, runtime
        self._server: RpcConnection | None = None
        self._shards: dict[int, RpcConnection] = {}  # by the site that is asked about

    def run(self, steps: list[Step]) -> Result:
        began, server, self._server = monotonic(), self._server, None
        try:
            if server is None:
                server = self._call(home_site(self._context.planner.network, self._runtime.me))
                server.send(UseQubits(self._runtime.me))
            elif not _is_open(server):
                return Result("restarted")
            result: Result = server.ask(steps, Result)
            if result.failure != "restarted":
                self._server = server
            return result
        finally:
            self._context.hold_budgets.excused_s += monotonic() - began
            if server and not self._server:
                server.close()

    def await_turn(self, site: int) -> bool:
        """Of two sites that act at one time, that with the lower number is first."""
        context, runtime, began = self._context, self._runtime, monotonic()
        time = runtime.now - (site > runtime.me)
        runtime.stand_still()
        try:
            if site in context.places:
                return await_passing(context.bounds, context.places[site], time)
            with suppress(OSError):
                known = self._shards.pop(site, None)
                shard = known if known and _is_open(known) else self._call(site)
                passed: bool = shard.ask(AwaitSite(site, time), bool)
                self._shards[site] = shard
                return passed
            return False
        finally:
            runtime.go_on()
            self._context.hold_budgets.excused_s += monotonic() - began

    def _call(self, site: int) -> RpcConnection:
        """To the shard that has that site. A wait ends once that one or this one no longer serves."""
        context = self._context
        shard = context.feed.map().shard(context.placement[site])
        if shard is None or not shard.is_live:
            raise ConnectionRefusedError("its machine is away")
        connection = RpcConnection.call(self._address(shard), context.config.key, _CALL_TIMEOUT)
        connection.timeout, connection.keeps_waiting = _LOOK_EVERY, self._both_serve(shard)
        return connection

    def _address(self, shard: Shard) -> Address | ShardAddress:
        if self._context.config.link:
            return self._context.address(shard.number)
        machine = read_cluster_info(self._context.home.path).machines[0]
        return machine.address, machine.port

    def _both_serve(self, called: Shard) -> Callable[[], bool]:
        def both_serve() -> bool:
            shard = self._context.feed.map().shard(called.number)
            is_same = shard is not None and shard.is_live and shard.epoch == called.epoch
            return is_same and self._context.right_to_serve.await_held()

        return both_serve


def _is_open(connection: RpcConnection) -> bool:
    """Between two calls, nothing comes but its end."""
    return connection.keeps_waiting() and not connection.has_message()
