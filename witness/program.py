"""One outside program at one site. It speaks the JSON-lines protocol, and records every line."""

import asyncio
import itertools
import json
import random
import socket
import time
from collections.abc import Callable
from contextlib import suppress

from witness.network import DISTANT, ISLAND, SITES, peers_of
from witness.record import IDLE_KEY, PROBE_KEY, UNUSED_KEY, Line, Message, What

MOST_OPEN = 6
MANY_PAIRS = 40
STANDING_PAIRS = 1_000_000
PROGRESS_KEY = "pair"  # starts the keys of requests that show progress, and that no program cancels
LONG_HISTORY = 5000  # events; programs that often read more again would swamp the run
DAY_MS = 86_400_000
Finder = Callable[[str], tuple[Message, socket.socket]]  # a site's address, and a socket that can reach it


async def dial(
    address: Message, near: socket.socket
) -> tuple[Message, asyncio.StreamReader, asyncio.StreamWriter]:
    near.setblocking(False)
    try:
        await asyncio.get_running_loop().sock_connect(near, (address["host"], address["port"]))
    except BaseException:
        near.close()
        raise
    near.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    reader, writer = await asyncio.open_connection(sock=near)
    return address, reader, writer


class Recorder:
    def __init__(self) -> None:
        self.lines: list[Line] = []
        self.serials = itertools.count(1)
        self.started = time.monotonic()
        self.cancelled: set[str] = set()  # no program cancels these again, which would hide a lost cancel

    def add(self, site: str, app: str, connection: int, what: What, message: Message) -> None:
        wall_s = round(time.monotonic() - self.started, 4)
        self.lines.append(Line(len(self.lines), wall_s, site, app, connection, what, message))

    def note(self, about: str, **facts: object) -> None:
        self.add("", "", 0, "note", {"about": about} | facts)


class Program:
    def __init__(
        self,
        site: str,
        app: str,
        address: Finder,
        recorder: Recorder,
        seed: int,
        peers: list[str] | None = None,
    ):
        self.site, self.app, self.address, self.recorder = site, app, address, recorder
        self.rng = random.Random(f"{seed} {site} {app}")
        self.peers = peers or peers_of(site)
        self.neighbour = self  # another application at this site, which tries to use our pairs
        self.writer: asyncio.StreamWriter | None = None
        self.connection = 0
        self.joined: Message = {}  # the address of the latest connection
        self.priorities: list[float] = []  # to draw from, for new requests
        self.cursors = dict.fromkeys(self.peers, 0)
        self.furthest = dict(self.cursors)
        self.unanswered: dict[int, Message] = {}
        self.submitted: dict[str, Message] = {}  # by request: the command that made it
        self.requests: dict[str, Message] = {}
        self.unfinished: dict[str, Message] = {}
        self.keys = itertools.count()  # alike in all programs, so that keys clash unless they are scoped
        self.working = False
        self.submits = True  # new requests, while it works
        self.stays = False  # it does not hang up, so a new connection means that the site has restarted
        self.keeps: Callable[[Line], bool] = lambda _: False  # whether to leave this opened pair unused
        self.calls: dict[int, tuple[Message, asyncio.Future[Message]]] = {}  # by the command's `id`

    @property
    def settled(self) -> bool:
        caught_up = self.writer is not None and self.cursors == self.furthest
        return caught_up and not self.unanswered and not self.unfinished

    @property
    def awaited(self) -> list[Message]:
        """A few of the commands that have no answer, and of the requests that have not ended."""
        return [*self.unanswered.values(), *self.unfinished.values()][:2]

    def send(self, command: Message) -> None:
        ref = next(self.recorder.serials)
        self.unanswered[ref] = command
        if self.writer:
            self._note("sent", command | {"ref": ref})
            if not self.writer.is_closing():
                self.writer.write(json.dumps(command | {"ref": ref}).encode() + b"\n")

    def call(self, command: Message) -> asyncio.Future[Message]:
        """The answer. That to a use never comes if the connection breaks first."""
        answer: asyncio.Future[Message] = asyncio.get_running_loop().create_future()
        self.calls[id(command)] = command, answer
        self.send(command)
        return answer

    def hang_up(self, rewind: float = 0, what: What = "closed") -> None:
        """Drops the connection, and forgets this share of what it has heard from each peer."""
        if self.writer:
            self._note(what, {})
            self.writer.transport.abort()
            self.writer = None
        self.cursors = {peer: int(cursor * (1 - rewind)) for peer, cursor in self.cursors.items()}

    async def stay_connected(self) -> None:
        while True:
            with suppress(OSError):
                await self._run_connection()
            self.hang_up()
            await asyncio.sleep(self.rng.uniform(0.01, 0.15))

    async def dial(self) -> tuple[Message, asyncio.StreamReader, asyncio.StreamWriter]:
        return await dial(*self.address(self.site))

    async def _run_connection(self) -> None:
        self.joined, reader, writer = await self.dial()
        self.writer, self.connection = writer, next(self.recorder.serials)
        hello = {"type": "hello", "app": self.app, "after": dict(self.cursors)}
        self._note("sent", hello)
        writer.write(json.dumps(hello | {"token": self.joined["token"]}).encode() + b"\n")
        commands, self.unanswered = self.unanswered.values(), {}
        for command in commands:
            if "pair" not in command:
                self.send(command)
        if self.working:  # the site may have restarted, with an empty or an old disk
            for command in list(self.submitted.values())[-2:]:
                self.send(command)
        while (text := await reader.readline()).endswith(b"\n") and self.writer:
            self._note("got", json.loads(text))
            self._hear(self.recorder.lines[-1])

    def _note(self, what: What, message: Message) -> None:
        self.recorder.add(self.site, self.app, self.connection, what, message)

    def _hear(self, line: Line) -> None:
        message = line.message
        command = self.unanswered.pop(message.get("ref") or 0, {})
        type_, request = message["type"], message.get("request", "")
        if (call := self.calls.pop(id(command), None)) and not call[1].done():
            call[1].set_result(message)
        if type_ == "status" and command.get("type") == "cancel":
            self.recorder.cancelled.add(request)
        if type_ in ("accepted", "status") and request not in self.requests:
            self.requests[request] = self.unfinished[request] = message
            if not self.working and message["pairs"] == STANDING_PAIRS:
                self.name("cancel", message)
        if type_ in ("opened", "delivered") and request in self.unfinished:
            self._maybe_cancel(self.unfinished[request])
        if type_ == "status" and command.get("type") == "submit":
            self.submitted.setdefault(request, command)
        elif type_ == "refused" and command.get("key") == PROBE_KEY and message["retry_ms"] is not None:
            self._retry(command)
        elif type_ == "opened" and not self.keeps(line):
            self._use(message)
        elif type_ in ("delivered", "void", "ended"):
            peer = message["peer"]
            self.cursors[peer] = message["cursor"]
            self.furthest[peer] = max(self.furthest[peer], message["cursor"])
            if type_ == "ended":
                self.unfinished.pop(request, None)

    def _maybe_cancel(self, request: Message) -> None:
        """A pair has just come, so others are under way. Either site may be the one that cancels."""
        if self.working and request["pairs"] == MANY_PAIRS and self.rng.random() < 0.03:
            self.name("cancel", request)

    def _retry(self, command: Message) -> None:
        ref = next(self.recorder.serials)
        self.unanswered[ref] = command  # so that the program is not settled meanwhile

        def again() -> None:
            if self.unanswered.pop(ref, None):
                self.send(command)

        asyncio.get_running_loop().call_later(0.3, again)

    def _use(self, opened: Message) -> None:
        # Both ends draw from the pair's identity, so they mostly choose the same basis without talking.
        shared = random.Random(opened["pair"])
        use = {"type": "measure", "pair": opened["pair"], "basis": shared.choice("XYZ")}
        if shared.random() < 0.3 and self.site < opened["peer"]:
            use |= {"type": "teleport", "bit": self.rng.randrange(2)}
        elif self.rng.random() < 0.1:
            use["basis"] = self.rng.choice("XYZ")
        draw = self.rng.random()
        if draw < 0.05:
            self.neighbour.send(use)
        if draw > 0.9 or shared.random() < 0.1:  # near the end of the lease, or after it
            asyncio.get_running_loop().call_later(self.rng.uniform(0, 0.2), self.send, use)
        else:
            self.send(use)
        if 0.05 < draw < 0.1:
            self.send(use)

    async def work(self) -> None:
        self.working = True
        while True:
            await asyncio.sleep(self.rng.expovariate(8))
            draw = self.rng.random()
            if draw < 0.03 and not self.stays:
                most = LONG_HISTORY / max(LONG_HISTORY, sum(self.cursors.values()))
                self.hang_up(rewind=self.rng.choice([0, 0, 0, 0.1, 1]) * most**2)
            elif len(self.unanswered) > 4 * MOST_OPEN:
                continue
            elif draw < 0.13 and self.submitted:
                command = self.rng.choice(list(self.submitted.values())[-self.rng.choice([3, 1000]) :])
                self.send(command if draw < 0.1 else command | {"pairs": command["pairs"] % 7 + 1})
            elif draw < 0.2 and self.requests:
                self.name("ask", self.rng.choice(list(self.requests.values())))
            elif draw < 0.25 and self.unfinished:
                self.name("cancel", self.rng.choice(list(self.unfinished.values())))
            elif self.submits and sum(not each["incoming"] for each in self.unfinished.values()) < MOST_OPEN:
                self._submit()

    def name(self, type_: str, request: Message) -> None:
        spared = request["request"] in self.recorder.cancelled or request["key"].startswith(PROGRESS_KEY)
        if type_ == "cancel" and spared:
            return
        self.send({"type": type_} | {name: request[name] for name in ("peer", "key", "incoming")})

    def _submit(self) -> None:
        rng = self.rng
        command: Message = {
            "type": "submit",
            "peer": ISLAND if rng.random() < 0.02 and self.site in SITES else rng.choice(self.peers),
            "key": f"k{next(self.keys)}",
            "kind": rng.choice(["keep", "keep", "measure"]),
            "pairs": STANDING_PAIRS if rng.random() < 0.01 else rng.choice([1, 1, 2, 3, 8, MANY_PAIRS]),
            "deadline_ms": rng.choice([60, rng.randint(60, 200), 300, 2000, 2000]),
            "min_fidelity": rng.choice([0, 0, 0, 0.8, 0.99]),
        }
        if command["pairs"] == STANDING_PAIRS:
            command["deadline_ms"] = DAY_MS  # only a cancel can end it
        if self.priorities:
            command["priority"] = rng.choice(self.priorities)
        if command["kind"] == "measure":
            command["bases"] = rng.choice(["XYZ", "XZ", "X", "Y", "Z"])
        else:
            command |= {"confirmed": rng.random() < 0.2, "hold_ms": rng.choice([2, 5, 10])}
        for _ in range(rng.choice([1, 1, 1, 2])):
            self.send(command)
        if rng.random() < 0.02 and not self.stays:
            self.hang_up()

    def stop_working(self) -> None:
        """Cancels the requests that would otherwise never end."""
        self.working = False
        for request in self.unfinished.values():
            if request["pairs"] == STANDING_PAIRS:
                self.name("cancel", request)
        for command in list(self.unanswered.values()):
            if command.get("pairs") == STANDING_PAIRS and command not in self.submitted.values():
                # It may wait for admission for most of its day.
                self.send({"type": "cancel", "peer": command["peer"], "key": command["key"]})

    def probe(self) -> None:
        for peer in self.peers:
            kind = "measure" if DISTANT in (self.site, peer) or self.site < peer else "keep"
            terms = {"kind": kind, "pairs": 1, "deadline_ms": 10_000}
            self.send({"type": "submit", "peer": peer, "key": PROBE_KEY} | terms)

    def fresh(self, peer: str, prefix: str, **terms: object) -> Message:
        return {"type": "submit", "peer": peer, "key": f"{prefix}{next(self.keys)}"} | terms

    async def accepted(self, command: Message) -> Message:
        """Sends a key until it is accepted, or refused for good."""
        while (answer := await self.call(command)).get("retry_ms") is not None:
            await asyncio.sleep(0.2)
        return answer

    async def finished(self, answer: Message) -> None:
        while answer.get("request") in self.unfinished:
            await asyncio.sleep(0.02)

    async def get_a_pair(self, peer: str) -> None:
        """Returns once a new request has been delivered."""
        while True:
            command = self.fresh(
                peer, PROGRESS_KEY, kind="measure", pairs=1, deadline_ms=5000, min_fidelity=0
            )
            await self.finished(await self.accepted(command))
            if (await self.call(dict(command))).get("outcome") == "delivered":
                return
            await asyncio.sleep(0.2)

    async def ask_and_cancel(self, peer: str) -> None:
        """Returns as the cancel of an endless request is answered."""
        terms = {"kind": "keep", "pairs": STANDING_PAIRS, "deadline_ms": DAY_MS, "min_fidelity": 0}
        command = self.fresh(peer, "long", hold_ms=2, **terms)
        if (await self.accepted(command))["type"] == "status":
            await asyncio.sleep(0.2)
            await self.call({"type": "cancel", "peer": peer, "key": command["key"]})

    async def try_an_idle_route(self, peer: str) -> None:
        """Asks for far too much again and again, and then for little. Each request waits for the last to end."""
        for pairs in [2000] * 8 + [20] * 4:
            command = self.fresh(peer, IDLE_KEY, kind="measure", pairs=pairs, deadline_ms=100, min_fidelity=0)
            await self.finished(await self.call(command))

    def reread_history(self) -> None:
        self.hang_up(rewind=1, what="recall")
        for command in self.submitted.values():
            self.send(command)

    async def reconnected(self, connection: int) -> None:
        while self.connection == connection or self.writer is None:
            await asyncio.sleep(0.005)

    async def reconciled(self) -> None:
        """Returns once the site has answered about every peer, which it does only from a reconciled ledger."""
        probes = [{"type": "ask", "peer": peer, "key": UNUSED_KEY} for peer in self.peers]
        for probe in probes:
            self.send(probe)
        while any(probe in self.unanswered.values() for probe in probes):
            await asyncio.sleep(0.05)
