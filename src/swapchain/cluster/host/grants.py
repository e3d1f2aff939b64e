"""Keeps this machine's right to serve up to date, from the grants in the others' heartbeats."""

from collections.abc import Callable, Set
from threading import Thread
from time import sleep
from typing import Final

from swapchain.cluster.clock.right_to_serve import RightToServe, uptime
from swapchain.cluster.control.heartbeat import FRESH, STARTING, Membership

_LOOK_EVERY: Final = 0.02  # wall seconds
_AWAY: Final = 700_000_000  # nanoseconds; a host that has not looked for so long may have been left behind
_OWED: Final = (
    1_500_000_000  # nanoseconds from a machine's last heartbeat, after which it has no grant from here
)


class Grants:
    """`patience` is as in `BridgeService`, and 0 for a machine that this one has gone on without.

    `leased_until` is as in `TakeoverService`. The `spares` have no simulated time, and so grant nothing.
    """

    def __init__(
        self,
        rank: int,
        right: RightToServe,
        membership: Membership,
        patience: Callable[[int], float],
        leased_until: Callable[[], int] = lambda: uptime() + FRESH,
        spares: Set[int] = frozenset(),
    ) -> None:
        self.awaited: list[int] = []  # no site answers until these are heard from
        self.untied: Set[int] = frozenset()  # their times bear on no pair here
        self._rank = rank
        self._right = right
        self._membership = membership
        self._patience = patience
        self._leased_until = leased_until
        self._spares = spares
        self._looked = 0
        self._back_since: int | None = None

    def start(self) -> None:
        Thread(target=self._work, daemon=True).start()

    def grant_to(self, rank: int) -> float:
        """In wall seconds from now."""
        owed = (self._right.owed_until(rank) - uptime()) / 1e9
        return max(min(self._patience(rank), owed), 0.0)

    def _work(self) -> None:
        while True:
            self.look(uptime())
            sleep(_LOOK_EVERY)

    def look(self, now: int) -> None:
        right, membership = self._right, self._membership
        granted, refusing = set(), set()
        alive = membership.alive()
        beats = {rank: beat for rank, beat in alive.items() if rank not in self._spares}
        if now > self._looked + _AWAY:
            self._back_since = now
        for rank, beat in beats.items():
            sent = membership.sent_after(beat)
            right.note_heartbeat(rank, beat.reached, sent + _OWED)
            if sent + beat.grant > now:
                if right.until(rank) <= now and rank not in self.untied:
                    if self._back_since is not None and not beat.acted:
                        # Its last host may have gone on without us, up to where this one starts.
                        if beat.state.phase == "gathering":  # it does not know where yet
                            continue
                        right.catch_up(beat.unused)
                    right.catch_up(beat.acted)
                right.set_until(rank, sent + beat.grant)
                granted.add(rank)
            elif beat.state.phase in STARTING:  # it grants nothing yet, and goes on without nobody
                continue
            elif not beat.grant and now < sent + _AWAY and self._patience(rank):
                refusing.add(rank)
        lapsed = membership.peers.keys() - granted - self._spares
        # Silence shows that a machine is gone only to a host that was there to hear it.
        heard = granted | (alive.keys() - beats.keys())
        if self._back_since is not None and (
            not lapsed or (now > self._back_since + FRESH and membership.is_majority(heard))
        ):
            self._back_since = None
        self._looked = now
        leased_until = self._leased_until()
        self.awaited = sorted(refusing if self._back_since is None and now < leased_until else lapsed)
        until = min([now + _AWAY, leased_until, *map(right.until, granted)])
        right.set_until(self._rank, 0 if self.awaited else until)
