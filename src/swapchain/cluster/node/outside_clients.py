"""Where outside programs, which live in wall time, meet a site, which lives in simulated time."""

import os
import select
from collections.abc import Callable
from math import inf
from queue import Empty, SimpleQueue
from threading import Thread
from time import monotonic
from typing import Any, Final, Protocol

from mypy_extensions import i64

from swapchain.client_protocol.messages import Refusal
from swapchain.cluster.clock.hold_budgets import FOR_LOCKSTEP, FOR_PAIRS, HoldBudgets
from swapchain.cluster.clock.right_to_serve import RightToServe
from swapchain.cluster.config import RunOptions
from swapchain.cluster.node.runtime import SocketRuntime
from swapchain.files.space import in_trouble
from swapchain.protocol.applications import Pair
from swapchain.protocol.interfaces import NEVER, Timer
from swapchain.protocol.nodes.endpoint import Endpoint

_HOLD: Final = 0.05  # wall seconds from a pair's opening in which no lease ends unused, if no speed is given
# The same for an application that seems to want its pairs. That outlasts a collection of its garbage. One that lets a
# pair go unused seems to again once it has used so many in a row, or has tried too late.
_LONG_HOLD: Final = 0.25
_IN_A_ROW: Final = 4
_MOST_KNOWN: Final = 1 << 14  # applications
_OVERDUE: Final = 0.2  # wall seconds for which a client has waited for simulated time to move
_TICK: Final = 0.1  # wall seconds for which a site that has clients may go without a turn
_RETRY: Final = 0.02  # wall seconds, while the site has no right to serve
_LOOK_AGAIN: Final = 500  # microseconds at least, for a refusal that waits for the other end
_LOOK_SOON: Final = 0.005  # the same in wall seconds, while time stands still
_CHARGE_EVERY: Final = 0.01  # wall seconds, since finding the debtors among a crowd takes a while
_FOR_ANSWERS: Final = 0.5  # wall seconds for which an open pair may wait for a program that waits for answers
# An outside client may ask for anything, for any time, so a drain gives it only so many base timeouts.
_GRACE: Final = 20
_USE_IN_A_DRAIN: Final = 10.0  # and at most so many wall seconds to use a pair
_EARNED: Final = 2 * _HOLD  # of its budget, by an application that uses a pair or, in lockstep, waits
_OUT_OF_TIME: Final = (
    f"the application has used up its {FOR_LOCKSTEP:g} wall seconds for holding the clock, which goes on without it; "
    "give each site its own thread or task, and `sleep` now and then in a long computation"
)


class _Agenda(Protocol):
    """As in gateway/connection.py."""

    busy: dict[Any, None]
    unflushed: dict[Any, None]
    closed: list[Any]
    answered: set[str]
    gathers: bool

    def flush(self) -> None: ...


class ClientServer(Protocol):
    """The gateway. Tests can put its source in the place of its compiled form, so none of its classes is named here."""

    @property
    def agenda(self) -> _Agenda: ...

    def receive(self) -> None:
        """Read what has come, and answer the hellos and pings."""

    def carry_out(self, now: int) -> None:
        """The commands that have been read."""

    def receive_all(self, app: str) -> None:
        """Read all that this application has sent by now."""

    def serve_uses(self, now: int, app: str) -> None:
        """Of what has been read of it, carry out the uses alone."""

    def serve_stalled(self) -> None:
        """Answer what takes no simulated time."""

    def serve_timeless(self) -> None:
        """Keep in touch with the programs in lockstep, while time waits at another site."""

    def is_held(self, now: int) -> bool:
        """Whether time must wait for a program in lockstep."""

    def holders(self, now: int) -> set[str]:
        """The applications of those."""

    def debtors(self, now: int) -> set[str]:
        """Those of them that should pay for the wait."""

    def end_lockstep(self, app: str, refusal: Refusal) -> None: ...

    def refuse_new_requests(self, now: int) -> None: ...


class OutsideClients(Timer):
    """It fires to serve them. A lease lasts as long in wall time as the speed says, even while time catches up.

    A site that has events within the limit will soon have a turn, and looks for commands then. Only one that has none
    asks a thread to watch its sockets, since handing over between threads costs more than a command.
    """

    def __init__(
        self,
        runtime: SocketRuntime,
        gateway: ClientServer,
        descriptor: int,
        options: RunOptions,
        right: RightToServe,
        budgets: HoldBudgets,
    ) -> None:
        super().__init__()
        assert isinstance(runtime.node, Endpoint)
        self._runtime = runtime
        self._endpoint = runtime.node
        self._gateway = gateway
        self._descriptor = descriptor  # readable when the gateway has something to `receive`
        # Most turns have nothing to do for clients. These show that without a call of the gateway.
        self._agenda = agenda = gateway.agenda
        self._busy, self._closed, self._unflushed = agenda.busy, agenda.closed, agenda.unflushed
        self._answered = agenda.answered
        agenda.gathers = True
        self._right = right
        self._budgets = budgets
        self._turn = _Turn(self)
        self._between_events = False  # so its own time may lie behind the others'
        self._held_back = False
        self._overdue_at = 0.0  # in wall time, while the timer is set
        self._speed = options.speed or options.fastest
        self._hold = 0.0 if options.speed else _HOLD
        self._longest_wait = inf  # wall seconds, for a use
        self._last_chances: dict[LastChance, None] = {}
        self._awaited: list[LastChance] = []  # those of them that have an `until`
        self._doubted: dict[str, int] = {}  # applications, with the uses that they need for the long hold
        self._refusals: dict[_Refusal, None] = {}  # that wait
        self._is_called = False  # by any client so far
        self._is_dozing = True  # the thread waits for its sockets with no time limit
        self._nudge = os.eventfd(0, os.EFD_CLOEXEC)  # ends that
        self._is_watched = True
        self._asked_to_watch: SimpleQueue[None] = SimpleQueue()
        sockets = select.poll()
        sockets.register(descriptor, select.POLLIN)
        self._poll = sockets.poll
        Thread(target=self._watch, daemon=True).start()

    def notice(self) -> None:
        """At the start of a turn."""
        if self.due != NEVER:
            if monotonic() > self._overdue_at:
                self._serve_without_time()
        elif self._held_back or not self._is_watched:
            self._held_back = False
            is_called = bool(self._poll(0))
            if is_called and self._may_serve():
                is_called, self._between_events = False, True
                self._gateway.receive()
                self._between_events = False
            if is_called or self._has_commands():
                self._await_present()

    def _has_commands(self) -> bool:
        return len(self._busy) > 0 or len(self._closed) > 0

    def _flush(self) -> None:
        if len(self._unflushed) > 0:
            self._agenda.flush()

    def _await_present(self) -> None:
        """A command takes effect at the present, but in time for a pair that is still open."""
        present = int(self._runtime.bounds.highest()) + self._runtime.skew
        for chance in self._last_chances:
            present = min(present, int(chance.due))
        self._runtime.set_timer(self, present)
        self._overdue_at = monotonic() + _OVERDUE

    def _serve_without_time(self) -> None:
        self._between_events = True
        if in_trouble():  # something waits for the disk, and holds up all
            self._gateway.serve_stalled()
        else:
            self._gateway.serve_timeless()
        self._between_events = False
        self._overdue_at = monotonic() + _OVERDUE

    def on_timer(self, now: i64) -> None:
        self._held_back = not (self._may_serve() and self._serve(now))

    def flush(self) -> None:
        """At the end of a turn."""
        if self._is_watched and not self._is_called:
            return
        self._flush()
        self._note_answers()
        if not self._held_back and self.due == NEVER and self._has_commands():
            self._await_present()
        if self._held_back or self.due != NEVER:
            if self._is_dozing:
                self._is_dozing = False
                os.eventfd_write(self._nudge, 1)
        elif not self._is_watched and self._runtime.next_due() > self._runtime.bounds.limit():
            self._is_watched = True
            self._asked_to_watch.put(None)

    def on_turn(self) -> None:
        if self._turn.due == NEVER and not self._between_events:
            self._runtime.set_timer(self._turn, self._runtime.clock())

    def wait_for_programs(self, now: int) -> None:
        """Time stands still here until every program in lockstep waits, or has used up its budget."""
        self._flush()
        had_turns = self._gateway.holders(now)
        while self._gateway.is_held(now) and self._await_right(now) and self._is_present():
            debtors = self._gateway.debtors(now)
            began, excused = monotonic(), self._budgets.excused_s
            self._serve_holders(now, began + _CHARGE_EVERY)
            began += self._budgets.excused_s - excused
            for app in debtors:
                account = self._budgets.account(app)
                account.charge(began)
                if account.debt > FOR_LOCKSTEP:
                    account.use_up()
                    self._gateway.end_lockstep(app, Refusal("out_of_time", _OUT_OF_TIME))
        self._runtime.cancel(self._turn)
        for app in had_turns if now > self._turn.last else ():
            self._budgets.pay(app, _EARNED)
        self._turn.last = now

    def _serve_holders(self, now: int, until: float) -> None:
        while monotonic() < until and self._gateway.is_held(now):
            self._runtime.stand_still()
            has_work = self._await_work(_RETRY)
            self._runtime.go_on()
            if not (has_work and self._may_serve() and self._serve(now)):
                return

    def _await_right(self, now: int) -> bool:
        """If it does not come back, time must go on. Their connections are then broken, as by a crash."""
        if self._right.is_held():
            return True
        self._runtime.stand_still()
        is_back = self._right.await_held()
        self._runtime.go_on()
        for app in () if is_back else self._gateway.holders(now):
            self._gateway.end_lockstep(app, Refusal("unreachable", "this machine has no majority"))
        return is_back

    def on_offer(self, pair: Pair, app: str, attached: bool) -> None:
        """A pair has opened. Time waits for its use only if a program is attached."""
        seconds = min(float(pair.closes - self._runtime.clock()) / 1e6 / self._speed, self._longest_wait)
        wall, hold = monotonic(), _LONG_HOLD if self._hold and app not in self._doubted else self._hold
        chance = LastChance(self, pair, app, wall + seconds, wall + max(seconds, hold) if attached else 0.0)
        self._last_chances[chance] = None
        if attached:
            self._awaited.append(chance)
        self._runtime.set_timer(chance, pair.closes - 1)

    def on_waited(self, seconds: float) -> None:
        """The site has stood still for its disk or a plan, so its programs could use no pair meanwhile."""
        self._budgets.excused_s += seconds
        for chance in self._last_chances:
            chance.postpone(seconds)

    def on_late_use(self, app: str, peer: int, closes: int, refuse: Callable[[], None]) -> None:
        refusal = _Refusal(self, app, peer, closes + self._endpoint.network.clock_error, refuse)
        self._refusals[refusal] = None
        self._doubted.pop(app, None)
        self.refuse_if_over(refusal)

    def refuse_if_over(self, refusal: "_Refusal") -> None:
        """A lease is called over once it is over at the other end too, whose time may be behind."""
        runtime = self._runtime
        late = int(runtime.now) - refusal.over
        if late >= 0 and self._right.is_past(refusal.peer, refusal.over, int(runtime.bounds.floor())):
            runtime.cancel(refusal)
            del self._refusals[refusal]
            refusal.refuse()
            if refusal.has_waited or self._hold:
                self._give_time(refusal.app, not refusal.has_waited)
        else:
            refusal.has_waited = True
            runtime.set_timer(refusal, int(runtime.clock()) + max(late // 4, _LOOK_AGAIN))

    def wait_for_use(self, now: int, chance: "LastChance") -> None:
        """Time stands still here until the pair is used, or the program has had its share of wall time.

        A program that waits for an answer is not charged for that. One late use would make all its next ones late.
        """
        is_awaited = chance.until > 0 and self._endpoint.usable(now, chance.chain)
        if is_awaited:
            self._flush()
            self._note_answers()
            if self._hold and self._may_serve() and self._serve(now):
                self._endpoint.flush(now)
        began = charged = monotonic()
        while chance.until and self._endpoint.usable(now, chance.chain):
            owed = [
                each for each in self._refusals if each.app == chance.app and each.over < self._runtime.now
            ]
            if owed and monotonic() < began + _FOR_ANSWERS:
                chance.until = max(chance.until, monotonic() + _HOLD)
            has_work = self._stand_still_for(chance, _LOOK_SOON if owed else inf)
            charged = self._charge(chance.app, charged)
            for refusal in owed:
                self.refuse_if_over(refusal)
            if self._time_left(chance) <= 0:
                # A use may have come in time while the site was busy. A flood must not prolong the wait.
                self._gateway.receive_all(chance.app)
                if self._may_serve():
                    self._gateway.serve_uses(now, chance.app)
                    self._note_uses(now)
                if self._time_left(chance) <= 0:
                    break
            elif has_work:
                if not (self._may_serve() and self._serve(now)):
                    break
                self._endpoint.flush(now)
        del self._last_chances[chance]
        if chance.until:
            self._awaited.remove(chance)
            if len(self._doubted) >= _MOST_KNOWN:
                self._doubted.clear()
            self._doubted[chance.app] = _IN_A_ROW

    def _stand_still_for(self, chance: "LastChance", most_s: float) -> bool:
        """Returns whether a client needs attention. What the speed itself gives a lease is free of charge."""
        began, seconds = monotonic(), min(self._time_left(chance), most_s)
        if seconds <= 0:
            return False
        self._flush()
        self._runtime.stand_still()
        has_work = self._await_work(seconds)
        self._runtime.go_on()
        if (wall := monotonic()) > chance.promised:
            self._budgets.account(chance.app).charge(max(began, chance.promised, wall - seconds))
        return has_work

    def _time_left(self, chance: "LastChance") -> float:
        """A budget gives a whole `_HOLD` or nothing, or a program that is in debt could never use a pair again."""
        wall = monotonic()
        if chance.granted <= wall < chance.until:
            account = self._budgets.account(chance.app)
            if account.owed(wall) < FOR_PAIRS:
                chance.granted = wall + _HOLD
            else:
                account.use_up()
        return min(chance.until, chance.granted) - wall

    def _serve(self, now: int) -> bool:
        """False if the site may not. That is asked after the reading, which a whole pause may have come before."""
        gateway = self._gateway
        if self._poll(0):
            gateway.receive()
        if not self._may_serve():
            return False
        if self._has_commands():
            gateway.carry_out(now)
            if gateway.is_held(now):
                self.on_turn()
            self._note_uses(now)
            self._note_answers()
        return True

    def _note_answers(self) -> None:
        if len(self._answered) > 0:
            if self._hold:
                for app in self._answered:
                    self._give_time(app, True)
            self._answered.clear()

    def _note_uses(self, now: int) -> None:
        """A program that has just had an answer may have waited long for it, and could use no other pair meanwhile."""
        if not self._hold:
            return
        for chance in [each for each in self._awaited if not self._endpoint.usable(now, each.chain)]:
            chance.until, app = 0.0, chance.app
            self._awaited.remove(chance)
            if (needed := self._doubted.pop(app, 0)) > 1:
                self._doubted[app] = needed - 1
            self._budgets.pay(app, _EARNED)
            self._give_time(app, False)

    def _give_time(self, app: str, limited: bool) -> None:
        """A pair can be used only once, but other answers can be had without end."""
        for chance in self._awaited:
            if chance.app == app:
                if not limited:
                    chance.waited = 0.0
                if chance.waited < _FOR_ANSWERS:
                    chance.until = max(chance.until, monotonic() + _HOLD)

    def _charge(self, app: str, since: float) -> float:
        """While time stands still for one pair, the program can use any of them. Returns the wall time."""
        now = monotonic()
        for chance in self._awaited:
            if chance.app == app:
                chance.waited += now - since
        return now

    def may_speak(self) -> bool:
        return self._right.allows(self._runtime.now)

    def cancel_soon(self) -> None:
        """New requests are refused at once, so none is taken after the site has said that it is settled."""
        runtime, self._longest_wait = self._runtime, _USE_IN_A_DRAIN
        for chance in self._last_chances:
            chance.until = min(chance.until, monotonic() + _USE_IN_A_DRAIN)
        now = int(runtime.bounds.highest()) + runtime.skew
        grace_ends = now + _GRACE * self._endpoint.network.base_timeout
        runtime.set_timer(_Cancel(runtime, self._endpoint, self._gateway, grace_ends), now)

    def _may_serve(self) -> bool:
        """The gateway carries out only commands that it had read before this was asked."""
        return self._is_present() and self._right.allows(self._runtime.now)

    def _is_present(self) -> bool:
        """It is not if it was stopped in this turn and left behind, or while its shard catches up."""
        runtime = self._runtime
        return runtime.now >= max(runtime.bounds.present_from(runtime.place), self._right.not_before())

    def _await_work(self, seconds: float) -> bool:
        return self._has_commands() or bool(self._poll(1000 * seconds))

    def _watch(self) -> None:
        """The thread. A site that waits for simulated time, or for its right to serve, is woken now and then."""
        sockets = select.poll()
        sockets.register(self._descriptor, select.POLLIN)
        sockets.register(self._nudge, select.POLLIN)
        while True:
            seconds = _RETRY if self._held_back else _TICK
            if not self._is_watched:
                try:
                    self._asked_to_watch.get(timeout=seconds)
                    continue
                except Empty:
                    pass
            elif ready := dict(sockets.poll(None if self._is_dozing else 1000 * seconds)):
                self._is_dozing = False
                if self._nudge in ready:
                    os.eventfd_read(self._nudge)
                    continue
                self._is_called, self._is_watched = True, False
            else:
                self._is_dozing = True  # before it looks, since `flush` looks here after it has set these
                if self.due == NEVER and not self._held_back:
                    continue
                self._is_dozing = False
            self._runtime.bounds.wake(self._runtime.place)


class LastChance(Timer):
    """It fires in the last microsecond of a pair's lease."""

    def __init__(self, clients: OutsideClients, pair: Pair, app: str, promised: float, until: float) -> None:
        super().__init__()
        self.chain = pair.chain
        self.peer = pair.peer
        self.app = app
        self.promised = promised  # the wall time until which the speed says that the lease lasts
        self.granted = promised  # with what the budget has added
        self.until = until  # if the budget lasts
        self.waited = (
            0.0  # wall seconds for which time has stood still for its program, since that used a pair
        )
        self._clients = clients

    def postpone(self, seconds: float) -> None:
        self.promised += seconds
        self.granted += seconds
        if self.until:
            self.until += seconds

    def on_timer(self, now: i64) -> None:
        self._clients.wait_for_use(now, self)


class _Turn(Timer):
    """It fires at the time at which a program in lockstep has been told something."""

    def __init__(self, clients: OutsideClients) -> None:
        super().__init__()
        self.last = 0  # when it last fired. A program earns nothing by a wait in which no time passes
        self._clients = clients

    def on_timer(self, now: i64) -> None:
        self._clients.wait_for_programs(now)


class _Refusal(Timer):
    """Of a late use. No end can use the pair from the time `over` on."""

    def __init__(
        self, clients: OutsideClients, app: str, peer: int, over: int, refuse: Callable[[], None]
    ) -> None:
        super().__init__()
        self.peer = peer
        self.app = app
        self.over = over
        self.refuse = refuse
        self.has_waited = False
        self._clients = clients

    def on_timer(self, now: i64) -> None:
        self._clients.refuse_if_over(self)


class _Cancel(Timer):
    """Refuses new requests. From `since` on it cancels outside clients' open ones, and those that were on their way."""

    def __init__(self, runtime: SocketRuntime, endpoint: Endpoint, gateway: ClientServer, since: int) -> None:
        super().__init__()
        self._since = since
        self._gateway = gateway
        self._runtime = runtime
        self._endpoint = endpoint
        self._cancelled: set[int] = set()

    def on_timer(self, now: i64) -> None:
        self._gateway.refuse_new_requests(now)
        if now < self._since:
            self._runtime.set_timer(self, self._since)
            return
        for peer_state in self._endpoint.peer_states.values():
            for job in peer_state.jobs.values() if peer_state.ready else []:
                if not job.serial and job.id not in self._cancelled:
                    self._cancelled.add(job.id)
                    self._endpoint.cancel(now, job)
        self._runtime.set_timer(self, now + self._endpoint.network.base_timeout)
