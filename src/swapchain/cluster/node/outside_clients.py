"""Where outside programs, which live in wall time, meet a site, which lives in simulated time."""

import select
from collections.abc import Callable
from threading import Event, Thread
from time import monotonic
from typing import Final, Protocol

from swapchain.cluster.clock.right_to_serve import RightToServe
from swapchain.cluster.config import RunOptions
from swapchain.cluster.node.runtime import SocketRuntime
from swapchain.files.space import announced_full
from swapchain.protocol.applications import Pair
from swapchain.protocol.interfaces import NEVER, Timer
from swapchain.protocol.nodes.endpoint import Endpoint

_HOLD: Final = 0.05  # wall seconds from a pair's opening in which no lease ends unused, if no speed is given
_OVERDUE: Final = 0.2  # wall seconds for which a client has waited for simulated time to move
_RETRY: Final = 0.02  # wall seconds, while the site has no right to serve
_LOOK_AGAIN: Final = 500  # microseconds at least, for a refusal that waits for the other end
# An outside client may ask for anything, for any time, so a drain gives it only so many base timeouts.
_GRACE: Final = 20


class ClientServer(Protocol):
    def fileno(self) -> int:
        """Readable when a client needs attention."""

    def serve(self, now: int) -> None: ...

    def serve_stalled(self) -> None:
        """Answer what takes no simulated time."""

    def refuse_new_requests(self, now: int) -> None: ...


class OutsideClients(Timer):
    """It fires to serve them. A lease lasts as long in wall time as the speed says, even while time catches up."""

    def __init__(
        self, runtime: SocketRuntime, gateway: ClientServer, options: RunOptions, right: RightToServe
    ) -> None:
        super().__init__()
        assert isinstance(runtime.node, Endpoint)
        self._runtime = runtime
        self._endpoint = runtime.node
        self._gateway = gateway
        self._right = right
        self._held_back = False
        self._speed = options.speed or options.fastest
        self._hold = 0.0 if options.speed else _HOLD
        self._last_chances: dict[LastChance, None] = {}
        self._waiting = False
        self._overdue = False
        self._served = Event()
        Thread(target=self._watch, daemon=True).start()

    def notice(self) -> None:
        """At the start of a turn. A command takes effect at the present, but in time for a pair that is still open."""
        if self._waiting and self.due == NEVER:
            present = int(self._runtime.bounds.highest()) + self._runtime.skew
            self._runtime.set_timer(self, min([present, *[chance.due for chance in self._last_chances]]))
        if self._waiting and self._overdue and announced_full():  # some node waits for room, and holds up all
            self._gateway.serve_stalled()
            self._have_served()

    def on_timer(self, now: int) -> None:
        self._held_back = not self._may_serve(now, [])
        if self._held_back:
            return
        self._gateway.serve(now)
        self._overdue = False
        self._have_served()

    def on_offer(self, pair: Pair, attached: bool) -> None:
        """A pair has opened. Time waits for its use only if a program is attached."""
        seconds = float(pair.closes - self._runtime.clock()) / 1e6 / self._speed
        chance = LastChance(
            self, pair.chain, pair.peer, monotonic() + max(seconds, self._hold) if attached else 0.0
        )
        self._last_chances[chance] = None
        self._runtime.set_timer(chance, pair.closes - 1)

    def on_late_use(self, pair: Pair, refuse: Callable[[], None]) -> None:
        """Only a pair that was under way when the machines' times came apart may be far behind at its other end."""
        network, untied = self._endpoint.network, self._right.untied()
        if untied and pair.closes < untied + network.longest_fade + network.base_timeout:
            _Refusal(self._runtime, self._right, pair, refuse).on_timer(self._runtime.clock())
        else:
            refuse()

    def wait_for_use(self, now: int, chance: "LastChance") -> None:
        """Time stands still here until the pair is used, or the program has had its share of wall time."""
        del self._last_chances[chance]
        while chance.until and self._endpoint.usable(now, chance.chain):
            self._runtime.stand_still()
            readable = self._poll(max(chance.until - monotonic(), 0.0))
            self._runtime.go_on()
            if not readable or monotonic() > chance.until + _HOLD:  # a flood must not prolong it
                return
            if not self._may_serve(now, [chance.peer]):
                return
            self._gateway.serve(now)
            self._endpoint.flush(now)

    def cancel_soon(self) -> None:
        runtime = self._runtime
        grace = _GRACE * self._endpoint.network.base_timeout
        runtime.set_timer(
            _Cancel(runtime, self._endpoint, self._gateway), int(runtime.bounds.highest()) + grace
        )

    def _may_serve(self, now: int, peers: list[int]) -> bool:
        """The gateway carries out only commands that it had read before this was asked."""
        usable = [chance.peer for chance in self._last_chances if self._endpoint.usable(now, chance.chain)]
        return self._right.allows(self._runtime.now, peers + usable)

    def _have_served(self) -> None:
        self._waiting = False
        self._served.set()

    def _poll(self, seconds: float | None) -> bool:
        poll = select.poll()
        poll.register(self._gateway.fileno(), select.POLLIN)
        return bool(poll.poll(None if seconds is None else 1000 * seconds))

    def _watch(self) -> None:
        while True:
            self._poll(None)
            self._served.clear()
            self._waiting = True
            self._runtime.bounds.wake(self._runtime.place)
            overdue_at = monotonic() + _OVERDUE
            while not self._served.wait(_RETRY):
                self._overdue = monotonic() > overdue_at and announced_full()
                if self._overdue or self._held_back:
                    self._runtime.bounds.wake(self._runtime.place)


class LastChance(Timer):
    """It fires in the last microsecond of a pair's lease."""

    def __init__(self, clients: OutsideClients, chain: int, peer: int, until: float) -> None:
        super().__init__()
        self.chain = chain
        self.peer = peer
        self.until = until  # wall time
        self._clients = clients

    def on_timer(self, now: int) -> None:
        self._clients.wait_for_use(now, self)


class _Refusal(Timer):
    """Says that a lease is over once it is over at the other end too, whose time may be behind."""

    def __init__(
        self, runtime: SocketRuntime, right: RightToServe, pair: Pair, refuse: Callable[[], None]
    ) -> None:
        super().__init__()
        self._runtime = runtime
        self._right = right
        self._peer = pair.peer
        self._over = pair.closes + runtime.node.network.clock_error
        self._refuse = refuse

    def on_timer(self, now: int) -> None:
        runtime = self._runtime
        late = int(runtime.now) - self._over
        if late >= 0 and self._right.is_past(self._peer, self._over):
            self._refuse()
        else:
            runtime.set_timer(self, now + max(late // 4, _LOOK_AGAIN))


class _Cancel(Timer):
    """Cancels outside clients' requests, and then those that were on their way. New ones are refused."""

    def __init__(self, runtime: SocketRuntime, endpoint: Endpoint, gateway: ClientServer) -> None:
        super().__init__()
        self._gateway = gateway
        self._runtime = runtime
        self._endpoint = endpoint
        self._cancelled: set[int] = set()

    def on_timer(self, now: int) -> None:
        self._gateway.refuse_new_requests(now)
        for peer_state in self._endpoint.peer_states.values():
            for job in peer_state.jobs.values() if peer_state.ready else []:
                if not job.serial and job.id not in self._cancelled:
                    self._cancelled.add(job.id)
                    self._endpoint.cancel(now, job)
        self._runtime.set_timer(self, now + self._endpoint.network.base_timeout)
