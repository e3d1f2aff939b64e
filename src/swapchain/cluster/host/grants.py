"""Keeps this machine's right to serve up to date, from the grants in the others' heartbeats."""

from collections.abc import Callable
from threading import Thread
from time import sleep
from typing import Final

from swapchain.cluster.clock.right_to_serve import RightToServe, uptime
from swapchain.cluster.control.heartbeat import FRESH, Membership

_LOOK_EVERY: Final = 0.02  # wall seconds
_AWAY: Final = 700_000_000  # nanoseconds; a host that has not looked for so long may have been left behind


class Grants:
    """`given_up` are the machines that this one has gone on without."""

    def __init__(
        self, rank: int, right: RightToServe, membership: Membership, given_up: Callable[[], list[int]]
    ) -> None:
        self.awaited: list[int] = []  # no site answers until these are heard from
        self._rank = rank
        self._right = right
        self._membership = membership
        self._given_up = given_up
        self._looked = 0
        self._back_since: int | None = None

    def start(self) -> None:
        Thread(target=self._work, daemon=True).start()

    def _work(self) -> None:
        while True:
            self.look(uptime())
            sleep(_LOOK_EVERY)

    def look(self, now: int) -> None:
        right, membership = self._right, self._membership
        granted, refusing = set(), set()
        for rank, beat in membership.alive().items():
            sent = membership.sent_after(beat)
            if sent + beat.grant > now:
                if right.until(rank) <= now:
                    right.catch_up(beat.acted)
                right.set_until(rank, sent + beat.grant)
                granted.add(rank)
            elif not beat.grant and now < sent + _AWAY:
                refusing.add(rank)
        lapsed = membership.peers.keys() - granted
        if now > self._looked + _AWAY:
            self._back_since = now
        # Silence shows that a machine is gone only to a host that was there to hear it.
        if self._back_since is not None and (
            not lapsed or (now > self._back_since + FRESH and membership.is_majority(granted))
        ):
            self._back_since = None
        self._looked = now
        self.awaited = sorted(refusing.difference(self._given_up()) if self._back_since is None else lapsed)
        until = min([now + _AWAY, *map(right.until, granted)])
        right.set_until(self._rank, 0 if self.awaited else until)
