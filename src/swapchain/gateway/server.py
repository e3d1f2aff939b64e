"""The gateway: one site's `Listener`, and the loop over its clients' sockets.

The node's loop watches `fileno()` and calls `serve`. Each turn does a bounded amount of work for each client,
and leaves the descriptor readable if there is more.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from hmac import compare_digest
from pathlib import Path
from selectors import EVENT_READ, DefaultSelector
from socket import socket
from time import thread_time
from typing import Final

import msgspec
from msgspec import UNSET, Struct
from msgspec.structs import replace

from swapchain.client_protocol import messages
from swapchain.client_protocol.address import Address, listen
from swapchain.client_protocol.messages import (
    MALFORMED,
    Ask,
    Cancel,
    Done,
    Doubt,
    Hello,
    Ping,
    Refusal,
    Send,
    Submit,
    Wait,
    Welcome,
    ref_of,
)
from swapchain.files.space import when_it_works
from swapchain.formats.entries import REASONS, Delivered, Request, Summary
from swapchain.formats.folder import RunFolder
from swapchain.formats.lineage import Restore
from swapchain.gateway.clients import Clients
from swapchain.gateway.connection import MOST_OVERTAKEN, Connection, RequestName, encode
from swapchain.gateway.durable_notes import DurableNotes
from swapchain.gateway.events import EventPublisher
from swapchain.gateway.ledgers import Ledgers
from swapchain.gateway.lines import is_use, parse, parsed
from swapchain.gateway.lockstep import Lockstep
from swapchain.gateway.mail import Mail
from swapchain.gateway.mail_notes import MailNotes
from swapchain.gateway.numbering import Numbering
from swapchain.gateway.processor import NoServer, ServerLink
from swapchain.gateway.programs import Programs
from swapchain.gateway.replay import ReplayPositions, index_the_past, replay_ledger
from swapchain.gateway.request_index import Mark, RequestIndex, Topic
from swapchain.gateway.requests import RequestHandler, name_of
from swapchain.gateway.shown_pairs import ShownPairs
from swapchain.gateway.slow_plans import SlowPlans
from swapchain.gateway.subscription import Call, Subscription
from swapchain.gateway.teams import make_room
from swapchain.protocol.applications import Pair
from swapchain.protocol.ledger.replay import fits
from swapchain.protocol.nodes.endpoint import Endpoint
from swapchain.runtime import tally
from swapchain.runtime.node_runtime import NodeRuntime
from swapchain.runtime.trace_files import MappedTrace
from swapchain.storage.whole_ledgers import WholeLedgers

_PER_ROUND: Final = 16  # commands of one client, after which the others have theirs
_ROUNDS: Final = 16  # in one turn
_LONG_TURN: Final = (
    0.25  # CPU seconds, after which a turn takes no more submits. One request's plan can take seconds
)
_AWAITED: Final = (
    16  # connections whose hello even a full site waits for, so that its refusal can have the proof
)


class _Token(Struct):
    token: str


class Gateway:
    """`listening` is a server socket and its address, for a site that should have no TCP port."""

    def __init__(
        self,
        folder: Path,
        runtime: NodeRuntime,
        listening: tuple[socket, Address] | None = None,
        qubit_server: ServerLink | None = None,
        restores: Sequence[Restore] = (),
    ) -> None:
        endpoint, site = runtime.node, runtime.site
        assert isinstance(endpoint, Endpoint) and site is not None
        # A pair has opened, and whether a program of its application is attached outside lockstep.
        self.on_offer: Callable[[Pair, bool], None] = lambda pair, attached: None
        # `holders` may have gained an application.
        self.on_turn: Callable[[], None] = lambda: None
        # Whether the site may say anything now. Another may have taken its place.
        self.may_speak: Callable[[], bool] = lambda: True
        self._endpoint = endpoint
        self._site = site
        self._me = endpoint.me
        self._names = endpoint.network.names
        trace = RunFolder(folder).trace(self._me)
        self._run = RunFolder(folder).run_id()
        history, owner = trace.with_suffix(".history"), f"{self._run}/{self._me}"
        self._numbering = Numbering(restores, endpoint.network.clock_error)
        self._publisher = EventPublisher(
            when_it_works(lambda: RequestIndex(history, bool(endpoint.boot), owner)),
            self._run,
            self._numbering,
        )
        if endpoint.boot:
            index_the_past(runtime, self._publisher, self._me, self._names)
        self._positions = when_it_works(lambda: ReplayPositions(trace.with_suffix(".told"), len(self._names)))
        self.notes = DurableNotes(runtime, bool(endpoint.boot))
        self._shown = when_it_works(lambda: ShownPairs(trace.with_suffix(".shown"), endpoint, self.notes))
        self.notes.riders = lambda: self._shown.early_notes() if self._publisher.index.unfinished else None
        self._ledgers = Ledgers(endpoint, runtime, WholeLedgers(RunFolder(folder), self._me))
        self.slow_plans = SlowPlans()
        self._handler = RequestHandler(endpoint, self._publisher.index, self._ledgers, self.slow_plans)
        self._mail = Mail(
            endpoint, runtime, MailNotes(trace.with_suffix(".mailing"), endpoint, runtime, self.notes)
        )
        self.programs = Programs(endpoint, runtime, self._ledgers, self._mail, qubit_server or NoServer())
        self._clients = Clients()
        self._lockstep = Lockstep(self._publisher.subscriptions, endpoint.identities)
        self._connections: list[Connection] = []  # oldest first
        self._unflushed: dict[Connection, None] | None = None
        self._cancelled: set[RequestName] = set()  # since there was last no call waiting to be taken
        self._served: set[str] = set()  # for `serve` to return
        self._server, self.address = listening or when_it_works(lambda: listen(folder, self._names[self._me]))
        self._server.setblocking(False)
        self._selector = DefaultSelector()
        self._selector.register(self._server, EVENT_READ)
        site.listener = self
        if isinstance(runtime.trace, MappedTrace):
            runtime.trace.while_waiting = self.serve_stalled

    def fileno(self) -> int:
        return self._selector.fileno()

    def gather_output(self) -> None:
        """From now on the node calls `flush` before it waits for `fileno`."""
        self._unflushed = {}

    def flush(self) -> None:
        while self._unflushed:
            self._unflushed.popitem()[0].flush()

    def serve(self, now: int) -> set[str]:
        """`now` is the node's reading of the live clock, and every event before it has been handled.

        Returns the applications that have had a command about a request carried out.
        """
        self.flush()
        self._served = set()
        for connection in self._connections:
            connection.due = len(connection.lines)
        ready, until = self._selector.select(0), thread_time() + _LONG_TURN
        if all(key.fileobj is not self._server for key, _ in ready):
            self._cancelled.clear()
        for key, events in sorted(ready, key=lambda each: self.slow_plans.place(each[0].data)):
            connection = key.data
            if connection is None:
                if newcomer := self._admit():
                    self._receive(newcomer)
                    newcomer.flush_soon()
            elif not connection.closed:
                self._turn(now, connection, until)
                # What is read now is done in the next turn. It may have been sent after the clock was read,
                # by a whole pause, and a use must never be stamped before it was asked for.
                if events & EVENT_READ and not connection.closed:
                    self._receive(connection)
                connection.flush_soon()
        for _ in range(_ROUNDS - 1):
            behind = [
                c
                for c, its in self._publisher.subscriptions.items()
                if (c.due or its.retries) and not c.closed
            ]
            if not behind or thread_time() > until:
                break
            for connection in behind:
                self._turn(now, connection, until)
                connection.flush_soon()
        self.flush()
        self._remove_closed()
        if not self._handler.stalled:
            self._mail.review(now)
            self._hold_back(now)
        return self._served

    def receive_all(self) -> None:
        for connection in self._connections:
            connection.receive_all()
            connection.flush()

    def serve_uses(self, now: int) -> None:
        """Carry out the uses that have been read, ahead of the commands before them."""
        for connection in list(self._publisher.subscriptions):
            self._serve_ahead(now, connection, uses=True)
            connection.flush()

    def serve_stalled(self) -> None:
        """While time stands still for lack of room, even in mid-event: answer what needs nothing of the endpoint."""
        self._handler.stalled = True
        self.serve(self._endpoint.trace.now)
        self._handler.stalled = False

    def serve_timeless(self) -> None:
        """While time waits at another site: greet the programs in lockstep, and answer their pings.

        The program that holds the clock may be waiting for one of them to attach.
        """
        if any(key.data is None for key, _ in self._selector.select(0)):
            self._admit()
        for connection in self._connections:
            if not connection.app and not connection.closed:
                connection.receive_all()
                if (
                    connection.lines
                    and isinstance(hello := parsed(connection.lines[0]), Hello)
                    and hello.lockstep
                ):
                    self._greet_or_turn_away(connection, connection.lines.popleft())
            if connection.lockstep:
                connection.receive_all()
                self._serve_ahead(0, connection, uses=False)
            connection.flush()

    def holders(self, now: int) -> set[str]:
        """The applications in lockstep for which time must wait."""
        return {each.app for each in self._lockstep.holders(now)}

    def debtors(self, now: int) -> set[str]:
        """Those of them that should pay for the wait."""
        return {each.app for each in self._lockstep.debtors(now)}

    def end_lockstep(self, app: str, refusal: Refusal) -> None:
        for connection in self._connections:
            if connection.app == app and connection.has_turn():
                connection.receive_all()  # or the close would be a reset, which can overtake the refusal
                connection.dismiss(refusal)
            elif connection.held_back:
                connection.held_back = False
                connection.flush()
        self._remove_closed()

    def refuse_new_requests(self, now: int) -> None:
        self._handler.close(now)
        self._mail.close(now)

    def close(self) -> None:
        for connection in self._connections:
            connection.close()
        self._server.close()
        self._selector.close()
        self._positions.close()
        self._shown.close()
        self._publisher.index.close()

    # What the site is told

    def refused(self, now: int, peer: int, request: Request, reason: int, retry: int, note: str) -> None:
        self._handler.on_refused(peer, request, Refusal(REASONS[reason], note, retry / 1000 or None))

    def accepted(self, now: int, peer: int, request: Request) -> None:
        self._publisher.accepted(request, self._names[peer], self._me, len(self._names))
        topic, status = self._publisher.unfinished(request.id)
        self._handler.on_accepted(peer, request, topic.app, status.incoming)

    def opened(self, now: int, pair: Pair) -> None:
        app, identity = messages.app_of(pair.job.request.key), self._numbering.name(pair.chain)
        attached = [each for each in self._connections if each.app == app and not each.closed]
        self._shown.add(pair)
        if attached:  # or no program ever hears of this opening
            self._shown.make_durable(pair)
        self.programs.pairs.offer(pair, identity, app)
        self._publisher.opened(now, pair)
        self.on_offer(pair, any(not (each.closed or each.lockstep) for each in attached))

    def delivered(self, now: int, peer: int, request: Request, pair: Delivered, position: int) -> None:
        self._positions.set(peer, pair.chain)
        self._shown.on_verdict(peer, request.id, pair.chain)
        self._publisher.delivered(pair, position, self._me > peer)

    def voided(self, now: int, peer: int, request: int, chain: int) -> None:
        self._shown.on_verdict(peer, request, chain)
        self._publisher.voided(request, chain)

    def cancelled(self, now: int, peer: int, request: int) -> None:
        self._handler.on_cancelled(peer, request)

    def ended(self, now: int, peer: int, request: Request, outcome: int, reason: int) -> None:
        self._shown.on_ended(peer, request.id)
        self._publisher.ended(request.id, outcome, reason)
        self._handler.on_ended(peer, request)

    def message(self, now: int, peer: int, data: bytes) -> None:
        self._mail.on_packet(now, peer, data)

    def peer_restarted(self, now: int, peer: int, boot: int) -> None:
        if boot > self._endpoint.boot:  # or its last incarnation never met this one
            has_met = peer not in self._ledgers.not_replayed
            self._mail.on_peer_restarted(now, peer, self._publisher.subscriptions if has_met else ())

    def may_be_used(self, peer: int) -> None:
        self._ledgers.may_be_used(peer)

    def summarised(self, peer: int, summary: Summary) -> None:
        if summary.outside:
            self._publisher.index.save(self._names[peer], summary)

    def caught_up(self, now: int, peer: int, start: Summary) -> None:
        peer_state = self._endpoint.peer_states[peer]
        ledger = peer_state.ledger
        mark = self._publisher.index.resume(
            self._names[peer], lambda each: fits(each, ledger.own, ledger.copy)
        )
        if peer_state.notifier.outside:
            mark = mark or Mark(Summary() if start.outside else start, {})
            replay_ledger(
                now,
                self._me,
                ledger.own,
                ledger.copy,
                self._site,
                self._publisher,
                mark,
                self._positions.get(peer),
                len(self._names),
            )
            if mark.summary.lengths < start.lengths:  # the index was behind, and need not be built again
                peer_state.owe_summary()
        self._ledgers.on_replayed(peer)
        self._shown.on_replayed(peer)
        self._mail.on_reconciled(now)
        for connection in self._publisher.subscriptions:
            connection.ask_for_turn()

    # What clients send

    def _receive(self, connection: Connection) -> None:
        """A hello takes no simulated time, so it need not wait for the next turn."""
        connection.receive()
        if connection.lines and not connection.app:
            self._greet_or_turn_away(connection, connection.lines.popleft())

    def _admit(self) -> Connection | None:
        try:
            connection = Connection(
                self._server.accept()[0], self._selector, lambda: self.may_speak(), self._unflushed
            )
        except OSError:  # the client has gone already
            return None
        if not connection.forwarded:  # the tunnel drops a client that has left before its welcome
            for request in self._cancelled:
                connection.overtake(request)
        self._remove_closed()
        self._connections.append(connection)
        strangers = [other for other in self._connections if not other.app]
        if len(self._connections) > messages.MOST_CLIENTS and len(strangers) > _AWAITED:
            # Those that have not shown the token make room, oldest first, so silence cannot lock others out.
            (oldest := strangers[0]).receive()
            self._turn_away(oldest, oldest.lines[0] if oldest.lines else b"", _too_many_clients())
        return connection

    def _turn_away(self, connection: Connection, hello: bytes, refusal: Refusal) -> None:
        """With the proof if it has shown the token, since a client believes no refusal without."""
        connection.dismiss(refusal, ref_of(hello), self.address.proof if self._has_token(hello) else UNSET)

    def _has_token(self, hello: bytes) -> bool:
        with suppress(*MALFORMED):
            token = msgspec.json.decode(hello, type=_Token).token
            return compare_digest(token.encode(), self.address.token.encode())
        return False

    def _remove_closed(self) -> None:
        for connection in [connection for connection in self._connections if connection.closed]:
            self._connections.remove(connection)
            if subscription := self._publisher.subscriptions.pop(connection, None):
                self._handler.forget(subscription)
                self.programs.forget(connection)
                self._lockstep.forget(connection)

    def _hold_back(self, now: int) -> None:
        """Commands that wait for another program's turn need not wake the node. Their pings are answered meanwhile."""
        for connection in [each for each in self._publisher.subscriptions if each.lockstep]:
            connection.held_back = not self._lockstep.lets(now, connection)
            if connection.held_back:
                self._serve_ahead(now, connection, uses=False)
                if connection.lines:  # or the programs' waits for that would add up
                    connection.await_end()
            connection.flush()

    def _serve_ahead(self, now: int, connection: Connection, uses: bool) -> None:
        """Its pings, and perhaps its uses. A ping says nothing of when the commands before it were sent."""
        lines, subscription = list(connection.lines), self._publisher.subscriptions[connection]
        connection.lines.clear()
        for line in lines:
            if connection.closed:
                return
            if b'"ping"' in line and isinstance(ping := parsed(line), Ping):
                self._handle(now, subscription, encode(replace(ping, heard=0)))
            elif uses and is_use(line):
                self._handle(now, subscription, line)
            else:
                connection.lines.append(line)

    def _turn(self, now: int, connection: Connection, until: float) -> None:
        if not connection.app and connection.due:
            self._greet_or_turn_away(connection, connection.take_line())
        if subscription := self._publisher.subscriptions.get(connection):
            began = thread_time()
            for _ in range(_PER_ROUND):
                if connection.closed or not (subscription.retries or connection.due):
                    break
                if not self._handler.stalled and not self._lockstep.lets(now, connection):
                    break
                retries = subscription.retries
                if began > until and isinstance(
                    retries[0].command if retries else parsed(connection.lines[0]), Submit
                ):
                    break
                doubtful = (
                    connection.may_be_left and not retries and isinstance(parsed(connection.lines[0]), Send)
                )
                if doubtful and not connection.may_send():
                    break
                self._handle(now, subscription, retries.popleft() if retries else connection.take_line())
                before, began = began, thread_time()
                self.slow_plans.note(connection.app, began - before, self._connections)
                if before <= until < began:
                    break
            connection.flush()
            connection.busy = subscription.catch_up() or bool(subscription.retries)

    def _greet_or_turn_away(self, connection: Connection, line: bytes) -> None:
        try:
            self._greet(connection, line)
        except Refusal as refusal:
            self._turn_away(connection, line, refusal)

    def _greet(self, connection: Connection, line: bytes) -> None:
        hello, ledgers = parse(line), self._ledgers
        if not isinstance(hello, Hello) or not self._has_token(line):
            raise Refusal("bad_token", "the first line must be a hello with this site's token")
        if hello.version != messages.VERSION:
            raise Refusal("bad_version", f"this site speaks version {messages.VERSION}")
        if hello.limits:
            connection.replaces = make_room(hello, hello.limits, self._publisher.subscriptions)
        elif (
            sum(not (other.closed or other.limits) for other in self._publisher.subscriptions)
            >= messages.MOST_CLIENTS
        ):
            raise _too_many_clients()
        for peer in hello.after:
            ledgers.number(peer)
        connection.app, proof = hello.app, self.address.proof
        connection.limits, connection.client = hello.limits, hello.client
        connection.lockstep, connection.on_turn, connection.busy = hello.lockstep, self.on_turn, True
        welcome = Welcome(
            self._names[self._me], list(ledgers.peers), messages.VERSION, hello.ref, proof, self._run
        )
        welcome.boot, welcome.knows_clients = self._endpoint.boot, True
        if not hello.history:
            self._skip_history(hello)
            welcome.after, welcome.last = hello.after, hello.last
        self._publisher.subscriptions[connection] = Subscription(
            connection, self._publisher.index, ledgers, hello
        )
        connection.send(welcome)

    def _skip_history(self, hello: Hello) -> None:
        """Gives it the latest cursor of each peer that it has none for, if that is known yet."""
        for peer in filter(self._ledgers.reconciled, self._ledgers.peers):
            if peer not in hello.after and (
                last := self._publisher.index.last_verdict(Topic(hello.app, peer))
            ):
                hello.after[peer], hello.last[peer] = last.cursor, last.history

    def _handle(self, now: int, subscription: Subscription, next_up: bytes | Call) -> None:
        connection = subscription.connection
        try:
            self._carry_out(now, subscription, next_up)
        except Refusal as refusal:
            connection.refuse(refusal, ref_of(next_up) if isinstance(next_up, bytes) else next_up.command.ref)

    def _carry_out(self, now: int, subscription: Subscription, next_up: bytes | Call) -> None:
        connection = subscription.connection
        command = parse(next_up) if isinstance(next_up, bytes) else next_up.command
        if isinstance(command, Ping):
            connection.client = connection.client or command.client
        self._clients.on_command(connection, self._connections)
        if connection.closed:
            return
        self._lockstep.on_command(connection, command)
        if self._handler.stalled and type(command) not in (Hello, Ping, Wait, Submit, Ask, Send, Doubt):
            raise self._handler.disk_full()
        if isinstance(command, Wait):
            if not connection.lockstep or not 0 < command.heard <= connection.lines_sent:
                raise Refusal(
                    "bad_command", "a `wait` is for lockstep, and `heard` counts the lines that have come"
                )
            connection.lines_heard = command.heard
        elif isinstance(command, Ping):
            connection.has_heard(command.heard)
            pong = subscription.progress(command.ref)
            if connection.lockstep:
                pong.unnoted = []
            connection.send(pong)
        elif isinstance(command, Send):
            self._send(now, connection, command)
        elif isinstance(command, Doubt):
            if not self._clients.has_sent(connection, command.number):
                self._mail.add_gap(connection.app, self._ledgers.number(command.peer))
            connection.send(Done(now / 1000, command.ref))
        elif isinstance(command, Hello):
            raise Refusal("bad_command", "a connection says hello once")
        elif not isinstance(command, Submit | Ask):
            self.programs.carry_out(now, connection, command)
        else:
            self._served.add(connection.app)
            self._overtake_others(connection, name_of(connection.app, command), isinstance(command, Cancel))
            self._request(now, subscription, next_up if isinstance(next_up, Call) else Call(command))

    def _request(self, now: int, subscription: Subscription, call: Call) -> None:
        try:
            self._handler.handle(now, subscription, call)
        except Refusal as refusal:  # the endpoint has not seen it, and counts only its own
            if isinstance(call.command, Submit) and refusal.reason in tally.REFUSALS:
                self._site.tally.add(tally.BY_REFUSAL + tally.REFUSALS.index(refusal.reason))
            raise

    def _send(self, now: int, connection: Connection, command: Send) -> None:
        peer = self._ledgers.number(command.peer)

        def send() -> None:
            if self._handler.stalled:
                raise self._handler.disk_full()
            self._mail.send(now, connection, peer, command.data)

        if not connection.has_sent:
            connection.has_sent = True
            for other in self._connections:
                other.may_be_left |= other.app == connection.app and other.number < connection.number
        self._clients.send_once(connection, command.number, send)
        self._mail.confirm(now, connection, peer, command.ref)

    def _overtake_others(self, connection: Connection, request: RequestName, cancels: bool) -> None:
        """A cancel counts against every other connection, in whatever order they were opened or are seen here.

        The rest count only against older ones. A program that polls with `ask` would keep out every submit of the key.
        """
        place = self._connections.index(connection)
        for other in self._connections[:place] + (self._connections[place + 1 :] if cancels else []):
            other.overtake(request)
        if cancels and len(self._cancelled) < MOST_OVERTAKEN:
            self._cancelled.add(request)


def _too_many_clients() -> Refusal:
    return Refusal("too_many_clients", f"a site takes {messages.MOST_CLIENTS} connections")
