"""A connection to one site that reconnects by itself, resumes the events and repeats what is safe to."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import ExitStack, suppress
from functools import partial
from itertools import count
from math import isfinite
from numbers import Real
from typing import Final, TypeVar
from uuid import uuid4
from zlib import crc32

from msgspec.structs import asdict, replace

from swapchain.client.cursor import Cursor
from swapchain.client.dialler import Dialler, Link, encode_lines
from swapchain.client.history import HistoryReader
from swapchain.client.inbox import Inbox
from swapchain.client.receipt import RECEIPT
from swapchain.client.receiver import receive
from swapchain.client.routes import Route
from swapchain.client.turns import Turns
from swapchain.client.waiters import Waiters, arrival_of
from swapchain.client_protocol.messages import (
    LONGEST_LINE,
    MOST_WAITING,
    Accepted,
    Answer,
    Apply,
    Ask,
    Command,
    Defer,
    Deferred,
    Delivered,
    Doubt,
    Ended,
    Event,
    Gates,
    History,
    Measure,
    Measured,
    NewQubit,
    Opened,
    Page,
    Peek,
    Ping,
    Pong,
    Receive,
    Refusal,
    Refused,
    Send,
    Sleep,
    Status,
    Submit,
    Take,
    Teleport,
    Void,
    Wait,
)

# All in wall seconds.
_PING_S: Final = 1.0
_EAGER_PING_S: Final = 0.02  # while the history is being sent
_SILENT_S: Final = 5.0  # after which the site is dialled again
_UNUSED_S: Final = (
    5.0  # for which `accept` waits for a silent peer that seems never to have asked for anything
)
_SETTLE_S: Final = 10.0  # for which a program that ends waits for its site to take its last messages
_PING_REF: Final = 0
_USES: Final = (Measure, Take, Teleport)  # the site answers each only once
_KEPT: Final = (Send, *_USES)  # until they are answered, even if the program has given the call up
_EVENTS: Final = (Accepted, Opened, Delivered, Ended, Void)
_MOST_UNASKED: Final = 1000  # settled events with a peer. A longer history is fetched as the program reads it

T = TypeVar("T")
log: Final = logging.getLogger("swapchain.client")


class ReconnectingConnection:
    def __init__(
        self, route: Route, app: str, inbox: Inbox, reconnect_s: float, lockstep: bool = False
    ) -> None:
        self.boot = 0  # of the site
        self.knows_clients = False  # as the site has said
        self._name = uuid4().hex
        self._written = 0  # the last ref that a connection has been given
        self.on_reconnected: Callable[[], None] = lambda: None
        self.turns = Turns(self._say_wait if lockstep else None)
        self.peers: list[str] = []
        self._to_come: set[str] | None = None  # the peers whose history is awaited, once the site has said
        self._route, self._site = route, route.site
        self._dialler = Dialler(route, app, inbox, lockstep)
        self._heard = 0  # lines, on this connection
        self._heard_at_wait = 0
        self._patient_until = 0.0
        self._progressed_at = 0.0  # when the site was last seen to get on with the history
        self._inbox = inbox
        self._reconnect_s = reconnect_s
        self._writer: asyncio.StreamWriter | None = None  # while connected
        self._calls: dict[int, Command] = {}  # by ref, until they are answered
        self._answers: dict[int, asyncio.Future[Answer]] = {}
        self._unclaimed: dict[str, Answer] = {}  # by use, if the program had given the call up
        self._refs = count(1)
        self._waiters, self._lockstep = Waiters(), lockstep
        self.history = HistoryReader(inbox, self._waiters, self._enter, route.pause_s)
        self._loop = asyncio.get_running_loop()
        self._defers = not lockstep  # where reading the history takes no simulated time
        # All of a site's clients ping at the same point of each second, so that one wake-up answers them all.
        self._ping_phase = crc32(route.site.encode()) / 2**32
        self._failure: Exception | None = None
        self._task = asyncio.create_task(self._run())

    async def connected(self) -> None:
        await self.until(lambda: self._writer)

    def caught_up(self, peer: str | None = None) -> bool:
        """Whether the site has sent its history with this peer, or with all."""
        return self._to_come is not None and not (self._to_come if peer is None else peer in self._to_come)

    async def settle_sends(self) -> None:
        """Before a program ends, since only this client could tell the readers of the messages that it has given up."""
        give_up_at = self._loop.time() + min(_SETTLE_S, self._reconnect_s)
        while peers := {each.peer for each in self._calls.values() if isinstance(each, Send | Doubt)}:
            if self._failure or self._loop.time() >= give_up_at:
                log.warning(
                    "%s has not answered, so a message to %s may be lost without its reader being told",
                    self._site, ", ".join(sorted(peers)),
                )  # fmt: skip
                return
            with self.turns:
                await asyncio.sleep(_EAGER_PING_S)

    async def close(self) -> None:
        self._task.cancel()
        await asyncio.wait([self._task])
        self._fail(ConnectionError(f"the connection to {self._site} was closed"))

    async def until(self, look: Callable[[], T | None], request: str | None = None) -> T:
        """Look again after each message, or each message about one request, until something is found."""
        while (found := look()) is None:
            await self.news(request)
        return found

    def news(self, request: str | None = None) -> Awaitable[None]:
        """Wait for the next message, or the next about one request."""
        if self._failure:
            raise self._failure
        arrived = self._waiters.add(request)
        return self._in_turn(arrived) if self._lockstep else arrived

    async def _in_turn(self, awaited: asyncio.Future[T]) -> T:
        with self.turns:
            return await awaited

    async def read_history(self, peer: str, request: str | None = None) -> None:
        """Fetch what the site has deferred, until there is news."""
        await self.history.read_until(peer, self.news(request))

    def put_back(self, event: Event) -> None:
        self._inbox.put_back(event)
        self._waiters.wake(event.request)
        if isinstance(event, Accepted):
            self._waiters.wake(arrival_of(event.key))

    async def call(self, command: Command, expected: type[T]) -> T:
        """A use that was given up may have taken effect. The same call again then has its answer."""
        if self._failure:
            raise self._failure
        ref = self._enter(command)
        answered = self._answers[ref] = asyncio.Future(loop=self._loop)
        if not self._writer:
            self._give_up(ref, command)
        try:
            answer = await (self._in_turn(answered) if self._lockstep else answered)
        except asyncio.CancelledError:
            if not (answered.cancel() or answered.cancelled() or answered.exception()):
                self._keep_unclaimed(command, answered.result())
            if isinstance(command, Send):
                self._doubt(command.peer, ref)
            raise
        finally:
            if not isinstance(command, _KEPT):
                self._calls.pop(ref, None)
            del self._answers[ref]
        if isinstance(command, _USES):
            if isinstance(answer, Refused):
                answer = self._unclaimed.pop(_use_of(command), answer)
            if receipt := RECEIPT.get():
                receipt.undo = partial(self._keep_unclaimed, command, answer)
        if isinstance(answer, Refused):
            raise _refusal(answer)
        if isinstance(answer, Status):
            answer.cursor = Cursor(answer.cursor, self._inbox.run, history=answer.history)
        assert isinstance(answer, expected)
        return answer

    def tell(self, command: Command) -> None:
        """Only while connected. Its answer is ignored."""
        if self._writer:
            command.ref = next(self._refs)
            self._writer.write(encode_lines([command]))

    def post(self, message: Send) -> None:
        """For a call that was given up before it began."""
        self._doubt(message.peer, self._enter(message))

    def _doubt(self, peer: str, number: int) -> None:
        """It is repeated until it is answered, and comes before the program's next message."""
        if self.knows_clients:
            self._enter(Doubt(peer, number))

    def _enter(self, command: Command) -> int:
        """Returns its ref."""
        ref = command.ref = next(self._refs)
        line = self._encode([command]) if isinstance(command, Send) else encode_lines((command,))
        if len(line) > LONGEST_LINE:
            raise Refusal("bad_command", f"a command may have {LONGEST_LINE} bytes")
        if b"null" in line:  # JSON has that for a number that is not finite, and it would ask for the default
            for name, value in asdict(command).items():
                if isinstance(value, Real) and not isinstance(value, int) and not isfinite(value):
                    raise Refusal("bad_command", f"`{name}` must be a finite number")
        self._calls[ref] = command
        if self._writer:
            self._writer.write(line)
            self._written = ref
        return ref

    def _encode(self, commands: list[Command]) -> bytes:
        for command in commands:
            if isinstance(command, Send):
                command.number = (command.ref or 0) if self.knows_clients else 0
        return encode_lines(commands)

    def _ping(self) -> Ping:
        return Ping(self._name, self._heard, ref=_PING_REF) if self.knows_clients else Ping(ref=_PING_REF)

    def _resume(self, link: Link) -> None:
        """Only the incarnation that a message was sent to can tell whether it has had it."""
        if link.welcome.boot != self.boot or not link.welcome.knows_clients:
            for ref, command in list(self._calls.items()):
                if isinstance(command, Send) and ref <= self._written:
                    self._answer(
                        ref, Refused("disconnected", "the site cannot tell whether it sent the message")
                    )
            self._doubt_earlier_sends()
        self.boot, self.knows_clients = link.welcome.boot, link.welcome.knows_clients
        link.writer.write(encode_lines([self._ping()]))
        if self._defers:  # only at first, when the site knows of every request that the inbox does
            self._defers = False
            self.tell(Defer(_MOST_UNASKED))
        self.on_reconnected()
        link.writer.write(self._encode(list(self._calls.values())))
        self._written = max(self._calls, default=0)

    def _doubt_earlier_sends(self) -> None:
        """Before all else, since the site's new incarnation knows none of their numbers."""
        peers = set()
        for ref, command in list(self._calls.items()):
            if isinstance(command, Doubt) and command.number not in self._calls:
                peers.add(command.peer)
                del self._calls[ref]
        first = {ref: Doubt(peer, ref=ref) for peer, ref in zip(sorted(peers), self._refs, strict=False)}
        self._calls = {**first, **self._calls}

    def _keep_unclaimed(self, command: Command, answer: Answer) -> None:
        repeatable = isinstance(command, Measure) and command.keep
        if isinstance(command, _USES) and not repeatable and not isinstance(answer, Refused):
            self._unclaimed[_use_of(command)] = answer
            if len(self._unclaimed) > MOST_WAITING:
                del self._unclaimed[next(iter(self._unclaimed))]

    async def _run(self) -> None:
        try:
            link = None
            while True:
                link = link or await self._dialler.dial(self._reconnect_s)
                if link is None:
                    raise self._out_of_reach()
                link = await self._use(link)
                for ref, command in list(self._calls.items()):
                    self._give_up(ref, command)
        except Exception as error:
            self._fail(error)

    async def _use(self, link: Link) -> Link | None:
        """Until it breaks, or is silent while the site answers on a new link, which is returned."""
        self.peers, self._writer, self._to_come = link.welcome.peers, link.writer, None
        self._progressed_at = self._loop.time()
        self._patient_until = self._progressed_at + _UNUSED_S
        self._inbox.on_connected(link.welcome.run)
        self._inbox.skip_history(link.welcome)
        self._heard, self._heard_at_wait = 1, 0
        self.turns.look_again()
        self._resume(link)
        self._waiters.wake(None)
        reading, silent_s = asyncio.create_task(self._read(link)), 0.0

        def still_silent() -> bool:
            return heard == self._heard and not reading.done()

        try:
            while not reading.done():
                heard, pause_s = self._heard, self._pause_s(silent_s)
                await asyncio.wait([reading], timeout=pause_s)
                silent_s = (
                    silent_s + pause_s if still_silent() else 0.0
                )  # not the time that this program was away
                if silent_s >= min(_SILENT_S, self._reconnect_s or _SILENT_S):
                    if other := await self._dialler.dial(self._reconnect_s - silent_s, still_silent):
                        with ExitStack() as unless_taken:
                            unless_taken.callback(other.writer.transport.abort)
                            if other.address == link.address:  # a site that has woken answers on both
                                await asyncio.wait([reading], timeout=_PING_S)
                            if heard == self._heard:  # or its hello has old cursors
                                unless_taken.pop_all()
                                return other
                    elif still_silent():
                        raise self._out_of_reach()
                    silent_s = 0.0
                if not silent_s and not reading.done():
                    link.writer.write(encode_lines([self._ping()]))
            return reading.result()
        finally:
            self._writer = None
            reading.cancel()
            link.writer.transport.abort()

    def _pause_s(self, silent_s: float) -> float:
        """Until the next ping. A connection with no call and no request under way pings half as often.

        One whose history is still to come pings sooner, but ever less so while the site waits for a peer.
        """
        if not self.caught_up() and (stuck_s := self._loop.time() - self._progressed_at) < 2 * _PING_S:
            return max(_EAGER_PING_S, stuck_s / 2)
        is_idle = not (silent_s or self._calls or self._inbox.has_unfinished())
        period_s = 2 * _PING_S if is_idle and self._reconnect_s >= _SILENT_S else _PING_S
        return _PING_S / 2 + (self._ping_phase * _PING_S - self._loop.time()) % period_s

    async def _read(self, link: Link) -> None:
        with suppress(OSError):
            await receive(link, self._take)

    def _take(self, message: Answer | Event | Deferred) -> None:
        self._heard += 1
        if self._lockstep:
            self.turns.look_again()
        if isinstance(message, _EVENTS):
            self._inbox.add(message)
            self._waiters.wake(message.request)
            if isinstance(message, Accepted) and message.incoming:
                self._waiters.wake(arrival_of(message.key))
        elif isinstance(message, (Measured, Status)) and message.ref:  # the most common answers
            self._answer(message.ref, message)
        elif isinstance(message, Deferred):
            self.history.on_deferred(message)
        else:
            self._take_answer(message)

    def _take_answer(self, message: Answer) -> None:
        if isinstance(message, Page):
            self.history.on_page(message)
        elif isinstance(message, Refused) and isinstance(asked := self._calls.get(message.ref or 0), History):
            if message.retry_ms is None:
                raise _refusal(message)
            self.history.on_refused(asked.peer)
        if message.ref == _PING_REF:  # a site of an earlier release refuses it
            self._note_progress(message if isinstance(message, Pong) else None)
        elif isinstance(message, Refused) and message.ref is None:
            raise _refusal(message)
        elif message.ref is not None:
            self._answer(message.ref, message)

    def _note_progress(self, pong: Pong | None) -> None:
        if pong and (lost := self._inbox.forgotten({*pong.behind, *pong.waiting})):
            message = f"{self._site} no longer has the request {lost.key!r}: both sites have lost their disks"
            raise Refusal("history_lost", message)
        if pong and pong.hosts:
            self._route.learn(pong.hosts)
        before, self._to_come = self._to_come, {*pong.behind, *pong.waiting} if pong else set()
        if pong and self._loop.time() >= self._patient_until:
            self._to_come.difference_update(pong.unused)
        if self._to_come != before:
            self._waiters.wake_arrivals()
        if self._to_come != before or (pong and pong.behind):
            self._progressed_at = self._loop.time()

    def _out_of_reach(self) -> ConnectionError:
        refused = f", and its port last gave {self._dialler.unproved!r}" if self._dialler.unproved else ""
        return ConnectionError(
            f"{self._site} has not answered for {self._reconnect_s:g} s{refused}; {self._route.advice}"
        )

    def _answer(self, ref: int, answer: Answer) -> None:
        if (command := self._calls.pop(ref, None)) is None:
            return
        if (answered := self._answers.get(ref)) is not None and not answered.done():
            answered.set_result(answer)
        else:
            self._keep_unclaimed(command, answer)

    def _say_wait(self) -> None:
        if self._writer and self._heard_at_wait != self._heard:
            self._heard_at_wait = self._heard
            self._writer.write(encode_lines([Wait(self._heard)]))

    def _give_up(self, ref: int, command: Command) -> None:
        """Unless it can be sent again. A use cannot, and its lease would be over anyway."""
        if isinstance(command, Apply | Gates | Peek | Take) or (
            isinstance(command, Measure) and command.qubit
        ):
            self._answer(ref, Refused("qubit_lost", "the connection broke, and its qubits are lost"))
        elif isinstance(command, Receive):
            self._answer(ref, Refused("disconnected", "the connection broke"))
        elif not isinstance(command, Submit | Ask | NewQubit | Sleep | Send | Doubt | History):
            self._answer(ref, Refused("disconnected", "the connection broke, and the pair's result is lost"))

    def _fail(self, error: Exception) -> None:
        self._failure, self._writer = error, None
        self._waiters.wake_all()
        for answered in self._answers.values():
            if not answered.done():
                answered.set_exception(error)


def _use_of(command: Command) -> str:
    return repr(replace(command, ref=None))


def _refusal(answer: Refused) -> Refusal:
    refusal = Refusal(answer.reason, answer.message, answer.retry_ms)
    if isinstance(answer.fidelity_bound, float):
        refusal.fidelity_bound, refusal.ruled_out = answer.fidelity_bound, answer.ruled_out is True
    return refusal
