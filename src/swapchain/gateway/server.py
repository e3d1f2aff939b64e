"""The gateway: one site's `Listener`, and the loop over its clients.

The node's loop calls `receive`, which takes no simulated time, and then `carry_out` at a time of its choice. Each call
does a bounded amount of work for each client that has any, and none for the others.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from hmac import compare_digest
from pathlib import Path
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
    Defer,
    Done,
    Doubt,
    Gates,
    Hello,
    History,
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
from swapchain.gateway.connection import MOST_OVERTAKEN, Agenda, Connection, RequestName, encode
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
from swapchain.gateway.sockets import Sockets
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
_LONG_TURN: Final = 0.25  # CPU seconds, after which a turn takes no more submits. A plan can take seconds
_AWAITED: Final = 16  # connections whose hello even a full site waits for, so that its refusal has the proof
_ADMITTED: Final = 16  # new connections in one turn
_WHOLE_TURN: Final = Gates, History  # each can be as much work as all the rounds of other commands
_WHILE_STALLED: Final = Hello, Wait, Defer, History, Submit, Ask, Send, Doubt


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
        self.agenda = Agenda()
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
        self._lockstep = Lockstep(endpoint.identities)
        self._strangers: list[Connection] = []  # these have yet to say hello. The oldest comes first
        self._subscriptions: dict[Connection, Subscription] = {}  # the others
        self._own_clients = 0  # how many of those are no team's
        self._cancelled: set[RequestName] = set()  # since there was last no call waiting to be taken
        self._planned_s = 0.0  # CPU seconds that submits have taken in this turn
        server, self.address = listening or when_it_works(lambda: listen(folder, self._names[self._me]))
        self._sockets = Sockets(server)
        site.listener = self
        if isinstance(runtime.trace, MappedTrace):
            runtime.trace.while_waiting = self.serve_stalled

    def fileno(self) -> int:
        """Readable when there is something to `receive`."""
        return self._sockets.fileno()

    def has_work(self) -> bool:
        """Whether there is something to `receive` or to `carry_out`."""
        return bool(self.agenda.busy or self.agenda.closed) or self._sockets.is_ready()

    def serve(self, now: int) -> None:
        """What is read now is done in the next call, since it may have been sent after the clock was read."""
        self.carry_out(now)
        self.receive()

    def receive(self) -> None:
        """Reads what has come. Hellos, pings and pages of history take no simulated time, and are answered at once."""
        readable = self._sockets.poll()
        if self._sockets.is_called:
            readable += self._admit()
        elif self._cancelled:
            self._cancelled.clear()
        for connection in readable:
            connection.on_input()
            if connection.lines:
                if connection.app:
                    self._answer_if_timeless(connection)
                else:
                    self._greet_or_turn_away(connection, connection.lines.popleft())

    def carry_out(self, now: int) -> None:
        """The commands that have been read. Every event before `now` has been handled."""
        busy = list({**self.agenda.busy, **self._lockstep.subscriptions})
        self.slow_plans.put_in_order(busy)
        self._planned_s, until = 0.0, 0.0
        for connection in busy:
            connection.due = len(connection.lines)
        for _ in range(_ROUNDS):
            busy = [connection for connection in busy if self._turn(now, connection)]
            if not busy or self._planned_s > _LONG_TURN:
                break
            until = until or thread_time() + _LONG_TURN
            if thread_time() > until:
                break
        self._remove_closed()
        if not self._handler.stalled:
            self._mail.review(now)
            self._hold_back(now)

    def serve_uses(self, now: int) -> None:
        """Carry out the uses that have been read, ahead of the commands before them."""
        for connection in [each for each in self._subscriptions if each.lines]:
            self._serve_ahead(now, connection, uses=True)
            connection.flush()

    def receive_all(self) -> None:
        """Reads all that has been sent by now, also by clients that are far ahead."""
        for connection in {*self._sockets.poll(), *[each for each in self._subscriptions if each.lines]}:
            connection.receive_all()

    def serve_stalled(self) -> None:
        """While time stands still for lack of room, even in mid-event: answer what needs nothing of the endpoint."""
        self._handler.stalled = True
        self.receive()
        self.carry_out(self._endpoint.trace.now)
        self.agenda.flush()
        self._handler.stalled = False

    def serve_timeless(self) -> None:
        """While time waits at another site: greet the programs in lockstep, and answer their pings.

        The program that holds the clock may be waiting for one of them to attach.
        """
        self._admit()
        for connection in list(self._strangers):
            connection.receive_all()
            if (
                connection.lines
                and isinstance(hello := parsed(connection.lines[0]), Hello)
                and hello.lockstep
            ):
                self._greet_or_turn_away(connection, connection.lines.popleft())
        for connection in list(self._lockstep.subscriptions):
            connection.receive_all()
            self._serve_ahead(0, connection, uses=False)
            connection.flush()

    def has_lockstep(self) -> bool:
        return bool(self._lockstep.subscriptions)

    def holders(self, now: int) -> set[str]:
        """The applications in lockstep for which time must wait."""
        return {each.app for each in self._lockstep.holders(now)}

    def debtors(self, now: int) -> set[str]:
        """Those of them that should pay for the wait."""
        return {each.app for each in self._lockstep.debtors(now)}

    def end_lockstep(self, app: str, refusal: Refusal) -> None:
        for connection in self._lockstep.subscriptions:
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
        for connection in [*self._strangers, *self._subscriptions]:
            connection.close()
        self._sockets.close()
        self._positions.close()
        self._shown.close()
        self._publisher.index.close()

    # What the site is told

    def refused(self, now: int, peer: int, request: Request, reason: int, retry: int, note: str) -> None:
        self._handler.on_refused(peer, request, Refusal(REASONS[reason], note, retry / 1000 or None))

    def accepted(self, now: int, peer: int, request: Request) -> None:
        topic, status = self._publisher.accepted(request, self._names[peer], self._me, len(self._names))
        for subscription in self._handler.on_accepted(peer, request, topic.app, status):
            self.agenda.answered.add(topic.app)
            self._overtake_others(subscription.connection, (topic.app, topic.peer, False, status.key), False)

    def opened(self, now: int, pair: Pair) -> None:
        app, identity = messages.app_of(pair.job.request.key), self._numbering.name(pair.chain)
        attached = self._attached(app)
        self._shown.add(pair)
        if attached:  # or no program ever hears of this opening
            self._shown.make_durable(pair)
        self.programs.pairs.offer(pair, identity, app)
        self._publisher.opened(now, pair)
        self.on_offer(pair, any([not (each.closed or each.lockstep) for each in attached]))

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
            self._mail.on_peer_restarted(now, peer, self._subscriptions if has_met else ())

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
        for connection in self._subscriptions:
            connection.ask_for_turn()

    # What clients send

    def _attached(self, app: str) -> list[Connection]:
        subscriptions = self._publisher.subscriptions.get(app, ())
        return [each.connection for each in subscriptions if not each.connection.closed]

    def _admit(self) -> list[Connection]:
        newcomers: list[Connection] = []
        while len(newcomers) < _ADMITTED and (wire := self._sockets.accept()):
            wire.connection = connection = Connection(wire, self.agenda)
            newcomers.append(connection)
            if not connection.forwarded:  # the tunnel drops a client that has left before its welcome
                for request in self._cancelled:
                    connection.overtake(request)
            strangers = self._strangers = [each for each in self._strangers if not each.closed] + [connection]
            most = min(messages.MOST_CLIENTS, self._sockets.most)
            if len(strangers) > _AWAITED and len(strangers) + len(self._subscriptions) > most:
                # Those that have not shown the token make room, oldest first, so silence cannot lock others out.
                (oldest := strangers[0]).receive()
                self._turn_away(oldest, oldest.lines[0] if oldest.lines else b"", _too_many_clients(most))
        return newcomers

    def _turn_away(self, connection: Connection, hello: bytes, refusal: Refusal) -> None:
        """With the proof if it has shown the token, since a client believes no refusal without."""
        connection.dismiss(refusal, ref_of(hello), self.address.proof if self._has_token(hello) else UNSET)

    def _has_token(self, hello: bytes) -> bool:
        with suppress(*MALFORMED):
            token = msgspec.json.decode(hello, type=_Token).token
            return compare_digest(token.encode(), self.address.token.encode())
        return False

    def _remove_closed(self) -> None:
        while self.agenda.closed:
            connection = self.agenda.closed.pop()
            if (subscription := self._subscriptions.pop(connection, None)) is None:
                self._strangers = [each for each in self._strangers if each is not connection]
                continue
            # The publisher may be in the midst of the old list.
            if others := [
                each for each in self._publisher.subscriptions.pop(connection.app) if each is not subscription
            ]:
                self._publisher.subscriptions[connection.app] = others
            self._own_clients -= not connection.limits
            self._handler.forget(subscription)
            self.programs.forget(connection)
            self._lockstep.forget(connection)

    def _hold_back(self, now: int) -> None:
        """Commands that wait for another program's turn need not wake the node. Their pings are answered meanwhile."""
        for connection in list(self._lockstep.subscriptions):
            connection.held_back = not self._lockstep.lets(now, connection)
            if connection.held_back:
                self._serve_ahead(now, connection, uses=False)
                if connection.lines:  # or the programs' waits for that would add up
                    connection.await_end()
            connection.flush()

    def _answer_if_timeless(self, connection: Connection) -> None:
        """Its first command, unless the site owes the connection something that should come before the answer."""
        line = connection.lines[0]
        if not (b'"ping"' in line or b'"history"' in line) or connection.lockstep or connection.replaces:
            return
        subscription = self._subscriptions[connection]
        is_next = not (connection.busy or connection.unsent or subscription.is_behind())
        if is_next and isinstance(parsed(line), Ping | History):
            self._handle(0, subscription, connection.take_line())
            connection.flush()

    def _serve_ahead(self, now: int, connection: Connection, uses: bool) -> None:
        """Its pings, and perhaps its uses. A ping says nothing of when the commands before it were sent."""
        lines, subscription = list(connection.lines), self._subscriptions[connection]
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

    def _turn(self, now: int, connection: Connection) -> bool:
        """One round. Returns whether the connection has more commands that are due."""
        if not connection.app and connection.due > 0 and not connection.closed:
            self._greet_or_turn_away(connection, connection.take_line())
        if connection.closed or (subscription := self._subscriptions.get(connection)) is None:
            return False
        retries, was_long = subscription.retries, self._planned_s > _LONG_TURN
        for _ in range(_PER_ROUND):
            if connection.closed or not (retries or (connection.due > 0 and connection.lines)):
                break
            if connection.lockstep and not self._handler.stalled and not self._lockstep.lets(now, connection):
                break
            if was_long and isinstance(
                retries[0].command if retries else parsed(connection.lines[0]), Submit
            ):
                break
            doubtful = (
                connection.may_be_left and not retries and isinstance(parsed(connection.lines[0]), Send)
            )
            if doubtful and not connection.may_send():
                break
            self._handle(now, subscription, retries.popleft() if retries else connection.take_line())
            if not was_long and self._planned_s > _LONG_TURN:
                break
        connection.busy = bool(retries)
        if subscription.is_behind():
            connection.flush()
            connection.busy = subscription.catch_up() or bool(retries)
        connection.flush()
        return not connection.closed and (connection.due > 0 or bool(retries))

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
            connection.replaces = make_room(hello, hello.limits, self._subscriptions)
        # Those that have closed are still among the subscriptions, until the next `carry_out`.
        left = [each for each in self.agenda.closed if each in self._subscriptions]
        if (
            not hello.limits
            and self._own_clients - sum(not each.limits for each in left) >= messages.MOST_CLIENTS
        ):
            raise _too_many_clients(messages.MOST_CLIENTS)
        if len(self._subscriptions) - len(left) >= self._sockets.most:
            raise _too_many_clients(self._sockets.most)
        for peer in hello.after:
            ledgers.number(peer)
        connection.app, proof = hello.app, self.address.proof
        connection.limits, connection.client = hello.limits, hello.client
        connection.lockstep, connection.busy = hello.lockstep, True
        welcome = Welcome(
            self._names[self._me], list(ledgers.peers), messages.VERSION, hello.ref, proof, self._run
        )
        welcome.boot, welcome.knows_clients = self._endpoint.boot, True
        if not hello.history:
            self._skip_history(hello)
            welcome.after, welcome.last = hello.after, hello.last
        subscription = Subscription(connection, self._publisher.index, ledgers, hello)
        self._strangers.remove(connection)
        self._subscriptions[connection] = subscription
        self._publisher.subscriptions.setdefault(hello.app, []).append(subscription)
        self._own_clients += not hello.limits
        if hello.lockstep:
            self._lockstep.subscriptions[connection] = subscription
        connection.send(welcome)
        connection.flush()
        connection.batches = hello.batches

    def _skip_history(self, hello: Hello) -> None:
        """Gives it the latest cursor of each peer that it has none for, if that is known yet."""
        for peer in filter(self._ledgers.reconciled, self._ledgers.peers):
            cursor, history = self._publisher.index.latest(Topic(hello.app, peer))
            if cursor and peer not in hello.after:
                hello.after[peer], hello.last[peer] = cursor, history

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
            return self._ping(subscription, command)
        if not connection.has_spoken:
            self._clients.on_command(connection, self._attached(connection.app))
        if connection.closed:
            return
        if connection.lockstep:
            self._lockstep.on_command(connection, command)
        if self._handler.stalled and type(command) not in _WHILE_STALLED:
            raise self._handler.disk_full()
        if type(command) in _WHOLE_TURN:
            connection.due = 0
        if isinstance(command, Submit | Ask):
            self._request(now, subscription, next_up if isinstance(next_up, Call) else Call(command))
        elif isinstance(command, Wait):
            if not connection.lockstep or not 0 < command.heard <= connection.lines_sent:
                raise Refusal(
                    "bad_command", "a `wait` is for lockstep, and `heard` counts the lines that have come"
                )
            connection.lines_heard = command.heard
        elif isinstance(command, Send):
            self._send(now, connection, command)
        elif isinstance(command, Doubt):
            if not self._clients.has_sent(connection, command.number):
                self._mail.add_gap(connection.app, self._ledgers.number(command.peer))
            connection.send(Done(now / 1000, command.ref))
        elif isinstance(command, Defer):
            subscription.defer(command.most)
            connection.send(Done(now / 1000, command.ref))
        elif isinstance(command, History):
            connection.send(subscription.page(command))
        elif isinstance(command, Hello):
            raise Refusal("bad_command", "a connection says hello once")
        else:
            self.programs.carry_out(now, connection, command)

    def _ping(self, subscription: Subscription, ping: Ping) -> None:
        connection = subscription.connection
        if not connection.has_spoken or (ping.client and not connection.client):
            connection.client = connection.client or ping.client
            self._clients.on_command(connection, self._attached(connection.app))
        connection.has_heard(ping.heard)
        pong = subscription.progress(ping.ref)
        if connection.lockstep:
            pong.unnoted = []
        connection.send(pong)

    def _request(self, now: int, subscription: Subscription, call: Call) -> None:
        connection, command, began = subscription.connection, call.command, thread_time()
        self.agenda.answered.add(connection.app)
        self._overtake_others(connection, name_of(connection.app, command), isinstance(command, Cancel))
        try:
            self._handler.handle(now, subscription, call)
        except Refusal as refusal:  # the endpoint has not seen it, and counts only its own
            if isinstance(command, Submit) and refusal.reason in tally.REFUSALS:
                self._site.tally.add(tally.BY_REFUSAL + tally.REFUSALS.index(refusal.reason))
            raise
        finally:
            seconds = thread_time() - began
            self._planned_s += seconds
            self.slow_plans.note(connection.app, seconds, self._subscriptions)

    def _send(self, now: int, connection: Connection, command: Send) -> None:
        peer = self._ledgers.number(command.peer)

        def send() -> None:
            if self._handler.stalled:
                raise self._handler.disk_full()
            self._mail.send(now, connection, peer, command.data)

        if not connection.has_sent:
            connection.has_sent = True
            for other in self._attached(connection.app):
                other.may_be_left |= other.number < connection.number
        self._clients.send_once(connection, command.number, send)
        self._mail.confirm(now, connection, peer, command.ref)

    def _overtake_others(self, connection: Connection, request: RequestName, cancels: bool) -> None:
        """A cancel counts against every other connection, in whatever order they were opened or are seen here.

        The rest count only against older ones. A program that polls with `ask` would keep out every submit of the key.
        """
        if self._strangers or len(self._publisher.subscriptions.get(connection.app, ())) > 1:
            for other in self._strangers + self._attached(connection.app):
                if other.number < connection.number or (cancels and other is not connection):
                    other.overtake(request)
        if cancels and len(self._cancelled) < MOST_OVERTAKEN:
            self._cancelled.add(request)


def _too_many_clients(most: int) -> Refusal:
    return Refusal("too_many_clients", f"a site takes {most} connections")
