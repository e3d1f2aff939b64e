"""The client for asyncio. Any number of tasks may share one `Site`."""

from collections.abc import AsyncGenerator, AsyncIterator, Iterable, Mapping
from contextlib import asynccontextmanager
from numbers import Real
from os import PathLike
from secrets import token_hex
from typing import TypedDict, TypeVar, Unpack

from swapchain.client.circuits import GateCall as GateCall
from swapchain.client.circuits import commands_for
from swapchain.client.connection import ReconnectingConnection
from swapchain.client.inbox import Inbox
from swapchain.client.mailbox import Mailbox
from swapchain.client.routes import route_to
from swapchain.client.waiters import arrival_of
from swapchain.client_protocol import messages
from swapchain.client_protocol.messages import (
    DRAWN_KEY,
    LONGEST_MESSAGE,
    Accepted,
    Basis,
    Done,
    Event,
    GateName,
    Kind,
    Opened,
    Pauli,
    Qubit,
    Refusal,
    Request,
    Status,
)

_Use = TypeVar("_Use", messages.Measured, messages.Teleported, Qubit)


class RequestOptions(TypedDict, total=False):
    """What a request may say. Times are simulated milliseconds."""

    kind: Kind  # "keep" (the default) for live pairs, "measure" for bits, "qubit" for pairs to `take`
    pairs: int  # 1
    deadline_ms: float  # 60,000
    hold_ms: float  # keep: how long each pair must stay usable; by default 5, or less if the route needs it
    confirmed: bool  # keep: take no `leased` pairs; true by default, unless protocol.commit is leased
    min_fidelity: float  # every pair's fidelity is above this; by default the scenario's, which is 0.5
    bases: str  # measure: each site draws one of these for each pair; "XYZ"
    priority: float  # twice the priority gets twice the memory time; by default the scenario's, which is 1


def message_to(peer: str, data: bytes) -> messages.Send:
    if not isinstance(data, bytes | bytearray) or len(data) > LONGEST_MESSAGE:
        raise Refusal("bad_command", f"a message is `bytes`, and at most {LONGEST_MESSAGE} of them")
    return messages.Send(peer, bytes(data))


class Site:
    """One application at one site. A method that the site turns down raises `Refusal`."""

    def __init__(self, link: ReconnectingConnection, inbox: Inbox) -> None:
        self._link = link
        self._inbox = inbox
        self._mailbox = Mailbox(link)

    @property
    def peers(self) -> list[str]:
        """The names of the other sites."""
        return self._link.peers

    async def submit(self, peer: str, key: str | None = None, **options: Unpack[RequestOptions]) -> Status:
        """Ask for pairs, and wait until both sites have accepted. A known key gives its first request."""
        return await self._link.call(
            messages.Submit(peer, DRAWN_KEY + token_hex(16) if key is None else key, **options), Status
        )

    async def accept(self, peer: str | None = None, key: str | None = None) -> Accepted:
        """Take the oldest request that another site has made to this one, or wait for one."""
        link, inbox = self._link, self._inbox
        looked_up: set[str] = set()  # peers whose deferred history has no such request
        while True:
            # An older one may be on its way. One that is named is taken at once, since its pairs may be opening.
            deferred = [
                each for each in self._readable_gaps() if peer in (None, each) and each not in looked_up
            ]
            if (key or (link.caught_up(peer) and not deferred)) and (found := inbox.take_incoming(peer, key)):
                return found
            if not deferred:
                await link.news(arrival_of(key) if key else None)
            elif not key:
                await link.read_history(deferred[0])
            else:
                try:
                    await self._fetch_deferred(await self.ask(deferred[0], key, incoming=True))
                except Refusal as refusal:
                    if refusal.reason != "unknown_request":
                        raise
                looked_up.add(deferred[0])

    def _readable_gaps(self) -> list[str]:
        """The peers whose deferred history the site can give now. After a restart it may wait for some of them."""
        return [peer for peer in self._inbox.gaps if self._link.caught_up(peer)]

    async def _fetch_deferred(self, request: Status) -> None:
        """Until the request has been introduced, if it lies in the history that the site has deferred."""
        while self._inbox.exhausted(request.request) and self._inbox.is_deferred(request):
            await self._link.read_history(request.peer, request.request)

    async def ask(self, peer: str, key: str, incoming: bool = False) -> Status:
        """How a request stands. `incoming` means that it was submitted at `peer`."""
        return await self._link.call(messages.Ask(peer, key, incoming), Status)

    async def cancel(self, request: Request) -> None:
        """The request ends at both sites as failed, unless it ends otherwise first. Either site may cancel."""
        await self._link.call(messages.Cancel(request.peer, request.key, request.incoming), Status)

    async def follow(self, request: Request) -> AsyncGenerator[Event, None]:
        """Take one request's events, up to its `Ended`."""
        inbox, identity = self._inbox, request.request
        if inbox.exhausted(identity):  # or not heard of yet: the site introduces it before it answers
            known = await self.ask(request.peer, request.key, request.incoming)
            if known.request != identity:
                raise Refusal("unknown_request", f"the key {request.key!r} names another request here")
            await self._fetch_deferred(known)
        while not inbox.exhausted(identity):
            if (event := inbox.take_of(identity)) is not None:
                if inbox.gaps and inbox.spans_gap(request):
                    self._link.history.keep_up(request.peer)
                yield event
            elif inbox.spans_gap(request):
                await self._link.read_history(request.peer, identity)
            else:
                await self._link.news(identity)

    async def events(self) -> AsyncGenerator[Event, None]:
        """Take the events of all requests, without end."""
        inbox = self._inbox
        while True:
            if (event := inbox.take()) is not None:
                if inbox.gaps and (peer := next(filter(self._link.caught_up, inbox.gaps), None)):
                    self._link.history.keep_up(peer)
                yield event
            elif inbox.gaps and (deferred := self._readable_gaps()):
                await self._link.read_history(deferred[0])
            else:
                await self._link.news()

    async def measure(self, pair: Opened | Qubit, basis: Basis = "Z", *, keep: bool = False) -> int:
        """Use a pair or a qubit up. Noise aside, a pair's bits are equal in X and in Z, and opposite in Y.

        With `keep`, a qubit stays, in the state of its bit.
        """
        if isinstance(pair, Qubit):
            command = messages.Measure(basis, qubit=pair.qubit, keep=keep)
            return (await self._link.call(command, messages.Measured)).bit
        return (await self._use(pair, messages.Measure(basis, pair.pair, keep=keep), messages.Measured)).bit

    async def teleport(self, pair: Opened, basis: Basis, bit: int) -> Pauli:
        """Use a pair to send the state that gives `bit` in `basis`. The receiver needs the gate returned."""
        return (await self._use(pair, messages.Teleport(pair.pair, basis, bit), messages.Teleported)).pauli

    async def take(self, pair: Opened) -> Qubit:
        """Use a pair of a `qubit` request: move this site's half into its processor."""
        return await self._use(pair, messages.Take(pair.pair), Qubit)

    async def qubit(self) -> Qubit:
        """A new qubit in the state |0>."""
        return await self._link.call(messages.NewQubit(), Qubit)

    async def apply(self, gate: GateName, *qubits: Qubit, angle: float | None = None) -> None:
        """`rx`, `ry` and `rz` take an angle in radians. `cnot` and `cz` take two qubits, the control first."""
        if not all(isinstance(each, Qubit) for each in qubits):
            raise Refusal(
                "bad_command", "a gate takes qubits from `take` or `qubit`, and an angle as `angle=`"
            )
        await self._link.call(messages.Apply(gate, [each.qubit for each in qubits], angle), Done)

    async def apply_all(self, gates: Iterable[GateCall]) -> None:
        """Many gates, such as `[("h", a), ("cnot", a, b), ("rz", b, 0.5)]`. If it is refused, none is applied."""
        for command in commands_for(gates):
            try:
                await self._link.call(command, Done)
            except Refusal as refusal:
                if not (command.joins and refusal.reason == "bad_command"):  # an older site cannot check
                    raise

    async def peek(self, qubit: Qubit) -> tuple[float, float, float]:
        """For debugging: the means of X, Y and Z, given the errors and bits drawn so far. It disturbs nothing."""
        return (await self._link.call(messages.Peek(qubit.qubit), messages.Peeked)).bloch

    async def peek_state(self, qubit: Qubit) -> list[complex]:
        """For debugging: the amplitudes of the joint state that the qubit is part of."""
        answer = await self._link.call(messages.Peek(qubit.qubit, whole=True), messages.Peeked)
        return [complex(*each) for each in answer.amplitudes or ()]

    async def send(self, peer: str, data: bytes) -> None:
        """To this application's program at the peer. It does not wait for it. Messages arrive once, in order."""
        await self._link.call(message_to(peer, data), Done)

    async def receive(self, peer: str) -> bytes:
        """Take the next message from the peer's program, or wait for one."""
        return await self._mailbox.take(peer)

    async def sleep(self, ms: float) -> float:
        """Let so many simulated milliseconds pass. Returns the time on the site's clock."""
        if isinstance(ms, Real) and float(ms) > 0:  # its end is fixed first, or a reconnection would move it
            end = messages.Sleep(await self.sleep(0) + float(ms), until=True)
            try:
                return (await self._link.call(end, Done)).at_ms
            except Refusal as refusal:
                if refusal.reason != "too_late":
                    raise
            return await self.sleep(0)
        return (await self._link.call(messages.Sleep(ms), Done)).at_ms

    async def sleep_until(self, ms: float) -> None:
        """Wait for this time on the site's clock. One that has passed is refused as `too_late`."""
        await self._link.call(messages.Sleep(ms, until=True), Done)

    async def _use(self, pair: Opened, command: messages.Command, expected: type[_Use]) -> _Use:
        answer = await self._link.call(command, expected)
        pair.fidelity_at_use = answer.fidelity
        return answer


@asynccontextmanager
async def connect(
    folder: str | PathLike[str],
    site: str,
    app: str = "default",
    *,
    after: Mapping[str, int] | None = None,
    reconnect_s: float = 60,
    lockstep: bool = False,
    history: bool = True,
    token: str | None = None,
) -> AsyncIterator[Site]:
    """Attach to a site of the cluster in a run folder. Programs at two sites meet by using the same `app`.

    From elsewhere, `folder` is a host's ADDRESS:PORT, and the team's `token` is by default in SWAPCHAIN_TOKEN.
    Events begin with the application's first or, for each peer in `after`, after that cursor. A site that is
    out of reach for `reconnect_s` seconds of wall time makes every call raise `ConnectionError`.
    Without `history`, the other peers' events begin at the present.
    In `lockstep`, simulated time passes only while some call of this `Site` waits.
    """
    route = route_to(folder, site, token)
    inbox = Inbox(dict(after or {}), history)
    link = ReconnectingConnection(route, app, inbox, reconnect_s, lockstep)
    try:
        await link.connected()
        yield Site(link, inbox)
    finally:
        try:
            await link.settle_sends()
        finally:
            await link.close()
