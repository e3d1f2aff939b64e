"""An outside client under `sim`. It speaks the client protocol to the site's real gateway, and records what it gets.

It runs on an alarm of the site, so it takes no simulated time. The socket is a Unix one, which delivers at once, so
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
from select import POLLIN, poll
from typing import Final, NamedTuple, cast

import msgspec
from msgspec.structs import replace

from swapchain.engines.site import Listener
from swapchain.engines.station import Station
from swapchain.engines.timer import Timer
from swapchain.explore.case import Step
from swapchain.gateway import wire
from swapchain.gateway.server import Gateway
from swapchain.scenario.model import micros

_TURNS: Final = 8  # of the gateway in one instant: enough to connect, greet and answer
_UNUSED_KEY: Final = "never submitted"
_decode: Final = msgspec.json.Decoder(wire.Answer | wire.Event).decode

Use = wire.Measure | wire.Teleport


class Line(NamedTuple):
    time: int  # true microseconds
    site: str
    message: wire.Answer | wire.Event
    command: wire.AnyCommand | None = None  # that it answers


class Client:
    """It outlives the site's crashes. After each it resumes, or starts over, and sends what has no answer yet."""

    def __init__(self, site: str, steps: list[Step], folder: Path) -> None:
        self.site = site
        self.lines: list[Line] = []
        self.unanswered: dict[int, Step | Use] = {}
        self.busy_until = 0  # the last deadline that it knows of
        self._folder = folder
        self._serials = count(1)
        self._due: list[tuple[int, int, Step | Use]] = []
        self._waiting: list[Step] = []  # for pairs
        self._cursors: dict[str, int] = {}
        self._names: dict[str, tuple[str, str, bool]] = {}  # of each request: peer, key and incoming
        self._pairs: set[str] = set()
        self._seen: Counter[tuple[str, str, bool]] = Counter()  # pairs, by their request's name
        self._lives = 0
        self._life: _Life | None = None
        for step in steps:
            self._plan(micros(step.at_ms), step)

    def last_step(self) -> int:
        """When the last thing that it still has to do is due, or -1."""
        return max((time for time, _, _ in self._due), default=-1)

    def settled(self) -> bool:
        return self._life is not None and self._life.station.settled() and not (self.unanswered or self._due)

    def attach(self, station: Station) -> None:
        self._life = _Life(station, self._folder, self._ring)
        self._lives += 1
        if self._lives % 3 == 0:
            self._cursors.clear()

    def detach(self) -> None:
        """The site has died. What it sent before still arrives."""
        life, self._life = self._life, None
        if life is not None:
            for message in life.receive():
                self._hear(life.station, message)
            life.close()

    def _plan(self, time: int, action: Step | Use) -> None:
        heappush(self._due, (time, next(self._serials), action))

    def _ring(self, now: int) -> None:
        life = self._life
        assert life is not None
        station, heard = life.station, len(self.lines)
        for _ in range(_TURNS):
            while self._due and self._due[0][0] <= station.now:
                self._act(life, heappop(self._due)[2])
            if life.connection is None:
                self._connect(life)
            life.gateway.serve(now)
            for message in life.receive():
                self._hear(station, message)
            if not life.busy() and not (self._due and self._due[0][0] <= station.now):
                break
        # A gateway that waits for the clock stays busy, so it is asked less and less often.
        life.pause = 1 if len(self.lines) > heard or not life.busy() else 2 * life.pause
        if life.busy():
            life.wake_by(now + life.pause)
        if self._due:
            life.wake_by(self._due[0][0] + station.skew)

    def _connect(self, life: "_Life") -> None:
        life.connect(self._cursors)
        again, self.unanswered = self.unanswered.values(), {}
        for action in again:
            if isinstance(action, Step) and action.command and action.command.key != _UNUSED_KEY:
                self._send(life, action)
        network = life.station.node.kit.network
        for peer in network.endpoints:  # the answer shows when that ledger is reconciled
            if peer != life.station.me:
                self._send(life, Step(0, self.site, wire.Ask(network.names[peer], _UNUSED_KEY)))

    def _act(self, life: "_Life", action: Step | Use) -> None:
        if isinstance(action, Step) and action.command is None:
            life.disconnect()
            self._cursors.clear()
        elif isinstance(action, Step) and self._seen[_name(action)] < action.after_pairs:
            self._waiting.append(action)
        else:
            self._send(life, action)

    def _send(self, life: "_Life", action: Step | Use) -> None:
        ref, command = next(self._serials), _command(action)
        self.unanswered[ref] = action
        self._expect(life.station.now, command)
        life.send(replace(command, ref=ref))

    def _expect(self, now: int, command: wire.AnyCommand) -> None:
        patience = micros(command.deadline_ms) if isinstance(command, wire.Submit) else 0
        self.busy_until = max(self.busy_until, now + patience)

    def _hear(self, station: Station, message: wire.Answer | wire.Event) -> None:
        now, action = station.now, self.unanswered.pop(getattr(message, "ref", None) or 0, None)
        self.lines.append(Line(now, self.site, message, _command(action) if action else None))
        if isinstance(message, wire.Accepted):
            self._names[message.request] = message.peer, message.key, message.incoming
        if isinstance(message, wire.Status) and action and message.outcome == "open":
            self._expect(now, _command(action))
        if isinstance(message, wire.Refused):
            self._on_refused(now, message, action)
        if isinstance(message, wire.Verdict):
            self._cursors[message.peer] = message.cursor
        if isinstance(message, wire.Opened):
            self._plan_use(now, message)
        if isinstance(message, wire.Opened | wire.Delivered) and message.pair not in self._pairs:
            self._pairs.add(message.pair)
            self._seen[self._names[message.request]] += 1
            waiting, self._waiting = self._waiting, []
            for step in waiting:
                self._plan(now, step)

    def _on_refused(self, now: int, refused: wire.Refused, action: Step | Use | None) -> None:
        if refused.reason == "history_lost":
            self._cursors.clear()
        elif refused.reason == "unreachable" and isinstance(action, Step) and action.probe:
            assert isinstance(action.command, wire.Submit) and refused.retry_ms
            again = now + micros(refused.retry_ms)
            if again < micros(action.at_ms + action.command.deadline_ms):
                self._plan(again, action)

    def _plan_use(self, now: int, opened: wire.Opened) -> None:
        """Both ends draw the basis from the pair's identity. Each uses its half at once, late or never."""
        basis = cast(wire.Basis, "XYZ"[(int(opened.pair) >> 16) % 3])
        dice = Random(f"{opened.pair} {self.site}")
        use: Use = wire.Measure(opened.pair, basis)
        if self.site < opened.peer and dice.random() < 0.2:
            use = wire.Teleport(opened.pair, basis, dice.randrange(2))
        share = dice.choice((0, 0, 0, 0, dice.random(), 0.999, 1.1))  # of the window
        self._plan(now + int(share * micros(opened.closes_ms - opened.at_ms)), use)


def _command(action: Step | Use) -> wire.AnyCommand:
    command = action.command if isinstance(action, Step) else action
    assert command is not None
    return command


def _name(step: Step) -> tuple[str, str, bool]:
    assert step.command is not None
    return step.command.peer, step.command.key, isinstance(step.command, wire.Ask) and step.command.incoming


class _Life:
    """The gateway of one life of the site, and the client's connection to it."""

    def __init__(self, station: Station, folder: Path, ring: Callable[[int], None]) -> None:
        assert station.site is not None
        server = socket.socket(socket.AF_UNIX)
        server.bind("")  # the kernel picks a name
        server.listen()
        self.station = station
        self.connection: socket.socket | None = None
        self.pause = 1
        self._address, self._token = server.getsockname(), token_hex()
        self.gateway = Gateway(folder, station, (server, self._token))
        self._timer = Timer(ring)
        self._poll = poll()
        self._poll.register(self.gateway, POLLIN)
        self._unsent = bytearray()
        self._unread = b""
        station.site.listener = cast(Listener, _Waker(self))
        self.wake_by(station.clock())

    def wake_by(self, at: int) -> None:
        self.station.wake_by(self._timer, at)

    def busy(self) -> bool:
        return self.connection is None or bool(self._unsent or self._poll.poll(0))

    def connect(self, cursors: dict[str, int]) -> None:
        self.connection = socket.socket(socket.AF_UNIX)
        self.connection.connect(self._address)
        self.connection.setblocking(False)
        self.send(wire.Hello(self._token, after=cursors))

    def disconnect(self) -> None:
        if self.connection is not None:
            self.connection.close()
        self.connection, self._unsent, self._unread = None, bytearray(), b""

    def send(self, command: wire.AnyCommand) -> None:
        if self.connection is not None:
            self._unsent += msgspec.json.encode(command) + b"\n"

    def receive(self) -> list[wire.Answer | wire.Event]:
        """Also sends what the socket takes."""
        if self.connection is None:
            return []
        with suppress(BlockingIOError, ConnectionError):
            if self._unsent:
                del self._unsent[: self.connection.send(self._unsent)]
        closed = True
        try:
            while data := self.connection.recv(1 << 16):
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


class _Waker:
    """Passes all that the site tells on to the gateway, and has the client look at its socket afterwards."""

    def __init__(self, life: _Life) -> None:
        self._life = life

    def __getattr__(self, name: str) -> object:
        self._life.wake_by(self._life.station.clock())
        return getattr(self._life.gateway, name)
