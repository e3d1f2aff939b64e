"""Tells the operator of slow machines: in `status`, and in the log of the machine itself."""

from swapchain.cluster.control.api import HostStatus
from swapchain.cluster.health import Health
from swapchain.cluster.lag_record import SLOW
from swapchain.cluster.map import Map
from swapchain.cluster.services.service import Service
from swapchain.files.space import log


class SlownessService(Service):
    _slow = False  # as last logged

    async def match(self, map: Map) -> None:
        health = map.health_of(self.config.rank)
        if map.lives and health.slow != self._slow:
            self._slow = health.slow
            log(f"This machine is slow: {_how(health)}." if health.slow else "This machine keeps up again.")

    def status(self, status: HostStatus) -> None:
        map = self.feed.map()
        if self.config.rank == min(map.fit(), default=None):  # one that is not fit may have an old map
            status.slow = {r: _how(its) for r, its in map.health.items() if its.slow and r in map.lives}


def _how(health: Health) -> str:
    assert health.slowness is not None
    waits = zip(("a sync", "a wait for a core"), health.slowness.own, health.slowness.usual, strict=True)
    causes = " and ".join(
        f"{what} took {1000 * own:,.0f} ms (on most machines {1000 * usual:,.0f} ms or less)"
        for what, own, usual in waits
        if own > SLOW * usual
    )
    if health.needed:
        return (
            f"{causes}. It stays in service, and holds up all sites, since too few others could keep copies"
        )
    return (
        f"{causes}. It gets no nodes or copies until it has kept up for {health.probation_s:g} wall seconds"
    )
