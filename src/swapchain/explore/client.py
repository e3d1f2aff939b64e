"""An outside client under `sim`. It speaks the client protocol to the site's real gateway, and records what it gets.

It runs on a timer of the site, so it takes no simulated time. The socket is a Unix one, which delivers at once, so
a case gives the same record every time.
"""

import socket
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from heapq import heappop, heappush
from itertools import count
from pathlib import Path
from random import Random
from secrets import token_hex
from typing import Final, NamedTuple, cast

import msgspec
from msgspec.structs import replace

from swapchain.client_protocol import messages
from swapchain.client_protocol.address import Address
from swapchain.explore.case import ClientStep
from swapchain.formats.scenario_model import micros
from swapchain.gateway.server import Gateway
from swapchain.gateway.sockets import Sockets
from swapchain.protocol.nodes.endpoint import Endpoint
from swapchain.runtime.applications import Listener
from swapchain.runtime.callback_timer import CallbackTimer
from swapchain.runtime.node_runtime import NodeRuntime

_LONGEST_PAUSE: Final = 1 << 50  # so that no time overflows, however often the site wakes the client
_TURNS: Final = 8  # of the gateway in one instant: enough to connect, greet and answer
_UNUSED_KEY: Final = "never submitted"
_decode: Final = msgspec.json.Decoder(messages.Answer | messages.Event).decode

Use = messages.Measure | messages.Teleport


class Received(NamedTuple):
    time: int  # true microseconds
    site: str
    message: messages.Answer | messages.Event
    command: messages.AnyCommand | None = None  # that it answers


class ScriptedClient:
    """It outlives the site's crashes. After each it resumes, or starts over, and sends what has no answer yet."""

    def __init__(self, site: str, steps: list[ClientStep], folder: Path, summaries: bool = False) -> None:
        self.site = site
        self._summaries = summaries
        self.lines: list[Received] = []
        self.unanswered: dict[int, ClientStep | Use] = {}
        self.busy_until = 0  # the last deadline that it knows of
        self._folder = folder
        self._serials = count(1)
        self._due: list[tuple[int, int, ClientStep | Use]] = []
        self._waiting: list[ClientStep] = []  # for pairs
        self._cursors: dict[str, int] = {}
        self._names: dict[str, tuple[str, str, bool]] = {}  # of each request: peer, key and incoming
        self._pairs: set[str] = set()
        self._seen: Counter[tuple[str, str, bool]] = Counter()  # pairs, by their request's name
        self._boots = 0
        self._connection: _ClientConnection | None = None
        for step in steps:
            self._plan(micros(step.at_ms), step)

    def last_step(self) -> int:
        """When the last thing that it still has to do is due, or -1."""
        return max((time for time, _, _ in self._due), default=-1)

    def settled(self) -> bool:
        return (
            self._connection is not None
            and self._connection.runtime.settled()
            and not (self.unanswered or self._due)
        )

    def attach(self, runtime: NodeRuntime) -> None:
        self._connection = _ClientConnection(runtime, self._folder, self._on_timer)
        self._boots += 1
        if self._boots % 3 == 0:
            self._cursors.clear()

    def detach(self) -> None:
        """The site has died. What it sent before still arrives."""
        connection, self._connection = self._connection, None
        if connection is not None:
            for message in connection.receive():
                self._hear(connection.runtime, message)
            connection.close()

    def _plan(self, time: int, action: ClientStep | Use) -> None:
        heappush(self._due, (time, next(self._serials), action))

    def _on_timer(self, now: int) -> None:
        connection = self._connection
        assert connection is not None
        runtime, heard = connection.runtime, len(self.lines)
        for _ in range(_TURNS):
            while self._due and self._due[0][0] <= runtime.now:
                self._act(connection, heappop(self._due)[2])
            if connection.sock is None:
                self._connect(connection)
            self._exchange(connection)
            if not connection.busy() and not (self._due and self._due[0][0] <= runtime.now):
                break
        if self._summaries:
            _ask_for_summaries(runtime, self.lines[heard:])
        # A gateway that waits for the clock stays busy, so it is asked less and less often, and when its wait is over.
        longer = min(2 * connection.pause, _LONGEST_PAUSE)
        connection.pause = 1 if len(self.lines) > heard or not connection.busy() else longer
        if connection.busy():
            connection.set_timer_by(now + connection.pause)
            if isinstance(runtime.node, Endpoint) and now < runtime.node.identities.available_at():
                connection.set_timer_by(runtime.node.identities.available_at())
        if self._due:
            connection.set_timer_by(self._due[0][0] + runtime.skew)

    def _exchange(self, connection: "_ClientConnection") -> None:
        connection.gateway.serve(connection.runtime.clock())
        for message in connection.receive():
            self._hear(connection.runtime, message)

    def _connect(self, connection: "_ClientConnection") -> None:
        connection.connect(self._cursors)
        again, self.unanswered = self.unanswered.values(), {}
        for action in again:
            if isinstance(action, ClientStep) and action.command and action.command.key != _UNUSED_KEY:
                self._send(connection, action)
        network = connection.runtime.node.network
        for peer in network.endpoints:  # the answer shows when that ledger is reconciled
            if peer != connection.runtime.me:
                self._send(
                    connection, ClientStep(0, self.site, messages.Ask(network.names[peer], _UNUSED_KEY))
                )

    def _act(self, connection: "_ClientConnection", action: ClientStep | Use) -> None:
        if isinstance(action, ClientStep) and action.command is None:
            self._exchange(connection)  # a pair may have opened in this instant, and is never offered again
            connection.disconnect()
            self._cursors.clear()
        elif isinstance(action, ClientStep) and self._seen[_name(action)] < action.after_pairs:
            self._waiting.append(action)
        else:
            self._send(connection, action)

    def _send(self, connection: "_ClientConnection", action: ClientStep | Use) -> None:
        ref, command = next(self._serials), _command(action)
        self.unanswered[ref] = action
        self._expect(connection.runtime.now, command)
        connection.send(replace(command, ref=ref))

    def _expect(self, now: int, command: messages.AnyCommand) -> None:
        timeout = micros(command.deadline_ms) if isinstance(command, messages.Submit) else 0
        self.busy_until = max(self.busy_until, now + timeout)

    def _hear(self, runtime: NodeRuntime, message: messages.Answer | messages.Event) -> None:
        now, action = runtime.now, self.unanswered.pop(getattr(message, "ref", None) or 0, None)
        self.lines.append(Received(now, self.site, message, _command(action) if action else None))
        if isinstance(message, messages.Accepted):
            self._names[message.request] = message.peer, message.key, message.incoming
        if isinstance(message, messages.Status) and action and message.outcome == "open":
            self._expect(now, _command(action))
        if isinstance(message, messages.Refused):
            self._on_refused(now, message, action)
        if isinstance(message, messages.Verdict):
            self._cursors[message.peer] = message.cursor
        if isinstance(message, messages.Opened):
            self._plan_use(now, message)
        if isinstance(message, messages.Opened | messages.Delivered) and message.pair not in self._pairs:
            self._pairs.add(message.pair)
            self._seen[self._names[message.request]] += 1
            waiting, self._waiting = self._waiting, []
            for step in waiting:
                self._plan(now, step)

    def _on_refused(self, now: int, refused: messages.Refused, action: ClientStep | Use | None) -> None:
        if refused.reason == "history_lost":
            self._cursors.clear()
        elif refused.reason == "unreachable" and isinstance(action, ClientStep) and action.probe:
            assert isinstance(action.command, messages.Submit) and refused.retry_ms
            again = now + micros(refused.retry_ms)
            if again < micros(action.at_ms + action.command.deadline_ms):
                self._plan(again, action)

    def _plan_use(self, now: int, opened: messages.Opened) -> None:
        """Both ends draw the basis from the pair's identity. Each uses its half at once, late or never."""
        basis = cast(messages.Basis, "XYZ"[(int(opened.pair) >> 16) % 3])
        rng = Random(f"{opened.pair} {self.site}")
        use: Use = messages.Measure(basis, opened.pair)
        if self.site < opened.peer and rng.random() < 0.2:
            use = messages.Teleport(opened.pair, basis, rng.randrange(2))
        share = rng.choice((0, 0, 0, 0, rng.random(), 0.999, 1.1))  # of the window
        self._plan(now + int(share * micros(opened.closes_ms - opened.at_ms)), use)


def _ask_for_summaries(runtime: NodeRuntime, lines: list[Received]) -> None:
    """After about half of the verdicts, so that restarts also have something to replay."""
    assert isinstance(runtime.node, Endpoint)
    for line in lines:
        if isinstance(line.message, messages.Verdict) and Random(line.time).random() < 0.5:
            peer_state = runtime.node.peer_state(runtime.node.network.names.index(line.message.peer))
            peer_state.owe_summary()
            peer_state.mark_dirty()


def _command(action: ClientStep | Use) -> messages.AnyCommand:
    command = action.command if isinstance(action, ClientStep) else action
    assert command is not None
    return command


def _name(step: ClientStep) -> tuple[str, str, bool]:
    assert step.command is not None
    return (
        step.command.peer,
        step.command.key,
        isinstance(step.command, messages.Ask) and step.command.incoming,
    )


class _ClientConnection:
    """The gateway of one incarnation of the site, and the client's connection to it."""

    def __init__(self, runtime: NodeRuntime, folder: Path, on_timer: Callable[[int], None]) -> None:
        assert runtime.site is not None
        server = socket.socket(socket.AF_UNIX)
        server.bind("")  # the kernel picks a name
        server.listen()
        self.runtime = runtime
        self.sock: socket.socket | None = None
        self.pause = 1
        self._address, self._token = server.getsockname(), token_hex()
        self.gateway = Gateway(folder, runtime, Sockets(server, Address("", 0, self._token)))
        self._timer = CallbackTimer(on_timer)
        self._unsent = bytearray()
        self._unread = b""
        runtime.site.listener = cast(Listener, _ForwardingListener(self))
        self.set_timer_by(runtime.clock())

    def set_timer_by(self, at: int) -> None:
        self.runtime.set_timer_by(self._timer, at)

    def busy(self) -> bool:
        return self.sock is None or bool(self._unsent) or self.gateway.has_work()

    def connect(self, cursors: dict[str, int]) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.connect(self._address)
        self.sock.setblocking(False)
        self.send(messages.Hello(self._token, after=cursors))

    def disconnect(self) -> None:
        if self.sock is not None:
            self.sock.close()
        self.sock, self._unsent, self._unread = None, bytearray(), b""

    def send(self, command: messages.AnyCommand) -> None:
        if self.sock is not None:
            self._unsent += msgspec.json.encode(command) + b"\n"

    def receive(self) -> list[messages.Answer | messages.Event]:
        """Also sends what the socket takes."""
        if self.sock is None:
            return []
        with suppress(BlockingIOError, ConnectionError):
            if self._unsent:
                del self._unsent[: self.sock.send(self._unsent)]
        closed = True
        try:
            while data := self.sock.recv(1 << 16):
                self._unread += data
        except OSError as error:
            closed = not isinstance(error, BlockingIOError)
        *lines, self._unread = self._unread.split(b"\n")
        if closed:
            self.disconnect()
        return [_decode(line) for line in lines]

    def close(self) -> None:
        self.disconnect()
        self.gateway.close()


class _ForwardingListener:
    """Passes all that the site tells on to the gateway, and has the client look at its socket afterwards."""

    def __init__(self, connection: _ClientConnection) -> None:
        self._connection = connection

    def __getattr__(self, name: str) -> object:
        self._connection.set_timer_by(self._connection.runtime.clock())
        return getattr(self._connection.gateway.listener, name)
