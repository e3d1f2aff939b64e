"""The one owner of a node's emitters, if it has fewer than memories. Each try keeps one until its result is due.

A chain has booked those that it takes. The rest go round the sides of circuits, which make no try without one.
A link makes pairs only while both its nodes give it an emitter, and no message arranges that. Instead all nodes
put the circuits in the same order, which is drawn anew for each turn, and a circuit's odd and even links alternate.
journal/emitters.md compares other orders.
"""

from math import log
from typing import Final

from mypy_extensions import i64

from swapchain.hardware.rng import RANGE, hash_wide
from swapchain.planning.network import Network
from swapchain.planning.timetables.stays import Stay
from swapchain.protocol.interfaces import NEVER, Runtime, Timer


class EmitterTerms:
    """What a circuit's table says of its tries on the `link` of that number. Each takes so much `time`."""

    def __init__(self, link: int, period: int, time: int, turn: int, weight: float) -> None:
        self.link: Final = link
        self.period: Final = period
        self.time: Final = time
        self.turn: Final = turn
        self.weight: Final = weight


class EmitterUser:
    """One side of a circuit that begins at `start`. Most of its tries fail, and take no event."""

    def __init__(self, terms: EmitterTerms, circuit: int, start: int, first_tick: int) -> None:
        self.terms: Final = terms
        self.wanted = 0
        self.ahead = False  # it has halves that wait for another link's
        self.last_try = -NEVER  # the last tick at which it had a memory to try with
        self._circuit: Final = circuit
        self._start: Final = start
        self._first_tick: Final = first_tick
        self._ready_since = NEVER

    def catch_up(self, soonest: int) -> None:
        """The ticks from `soonest` on are still to come, and that may be one of this very instant."""
        tick = soonest - 1 - (soonest - 1 - self._first_tick) % self.terms.period
        if tick >= self._ready_since:
            self.last_try = tick

    def set_ready(self, soonest: int, ready: bool) -> None:
        self.catch_up(soonest)
        self._ready_since = soonest if ready else NEVER

    def rank(self, now: int) -> tuple[bool, float, int]:
        """The least comes first. A circuit does so for a share of the time that goes by its weight."""
        turn = self._turn(now)
        draw = (float(hash_wide(hash_wide(0, self._circuit), turn)) + 0.5) / RANGE
        return self.ahead, -log(draw) / self.terms.weight, (self.terms.link + turn) % 2

    def next_turn(self, now: int) -> int:
        return self._start + (self._turn(now) + 1) * self.terms.turn

    def _turn(self, now: int) -> int:
        return max(now - self._start, 0) // self.terms.turn


class _Emitter:
    def __init__(self) -> None:
        self.user: EmitterUser | None = None
        self.free_at = -NEVER  # of all tries but its user's


class Emitters(Timer):
    def __init__(self, network: Network, me: int, runtime: Runtime) -> None:
        super().__init__()
        self._runtime: Final = runtime
        self._notice: Final = network.emitter_notice(me)
        self._emitters: Final = [_Emitter() for _ in range(network.emitters[me])]
        self._users: Final[list[EmitterUser]] = []
        self._booked: Final[dict[int, list[Stay]]] = {}  # by chain

    def book(self, chain: int, start: int, stays: list[Stay]) -> None:
        self._booked[chain] = [(start + since, start + until, count) for since, until, count in stays]
        if self._users:
            self._share(self._runtime.clock())

    def give_back(self, now: int, chain: int) -> None:
        if self._booked.pop(chain, None) and self._users:
            self._share(now)

    def take(self, now: int, until: int) -> bool:
        """One for a chain's try, if any is free."""
        for emitter in self._emitters:
            if emitter.user is None and emitter.free_at <= now:
                emitter.free_at = until
                return True
        return False

    def ask(self, now: int, user: EmitterUser, wanted: int, ahead: bool) -> None:
        if wanted != user.wanted or (wanted and ahead != user.ahead):
            if not user.wanted:
                self._users.append(user)
            elif not wanted:
                self._users.remove(user)
            user.wanted, user.ahead = wanted, ahead
            self._share(now)

    def ready_for(self, now: int, user: EmitterUser) -> int:
        return len([each for each in self._emitters if each.user is user and each.free_at <= now])

    def on_timer(self, now: i64) -> None:
        self._share(now)

    def _share(self, now: int) -> None:
        kept, due = self._for_chains(now) if self._users else (0, NEVER)
        shares = self._shares(now, len(self._emitters) - kept)
        if len(shares) > 1 and any([shares[user] < user.wanted for user in shares]):
            due = min(due, min([user.next_turn(now) for user in shares]))
        for emitter in self._emitters:
            if (old := emitter.user) is not None and shares.get(old):
                shares[old] -= 1
            elif old is not None:
                old.catch_up(self._runtime.soonest_try())
                if old.last_try >= emitter.free_at:
                    emitter.free_at = old.last_try + old.terms.time
                emitter.user = None
        idle = sorted([each for each in self._emitters if each.user is None], key=lambda each: each.free_at)
        for user, share in shares.items():
            for _ in range(share):
                emitter = idle.pop(kept)
                emitter.user, emitter.free_at = user, max(emitter.free_at, now)
        if due == NEVER:
            self._runtime.cancel(self)
        elif due != self.due:
            self._runtime.set_timer(self, due)

    def _shares(self, now: int, count: int) -> dict[EmitterUser, int]:
        """One for each in turn, until none is left or wanted."""
        shares = dict.fromkeys(self._users, 0)
        hungry = sorted(self._users, key=lambda user: user.rank(now))
        while hungry and count > 0:
            for user in hungry[:count]:
                shares[user] += 1
            count -= len(hungry)
            hungry = [user for user in hungry if shares[user] < user.wanted]
        return shares

    def _for_chains(self, now: int) -> tuple[int, int]:
        """The most that they need before a try that began now would be over, and when that changes next."""
        near, due = list[Stay](), NEVER
        for stays in self._booked.values():
            for since, until, count in stays:
                if now < since - self._notice:
                    due = min(due, since - self._notice)
                elif now <= until:
                    near.append((since, until, count))
                    due = min(due, until + 1)
        at_once = [
            sum([int(count) for since, until, count in near if since <= time <= until]) for time, _, _ in near
        ]
        return max(at_once or [0]), due
