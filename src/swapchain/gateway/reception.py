"""Admits connections, answers their hellos, and knows which are attached."""

from hmac import compare_digest
from typing import Final

from msgspec import UNSET

from swapchain.client_protocol import messages
from swapchain.client_protocol.messages import (
    Hello,
    Refusal,
    Welcome,
    ref_of,
)
from swapchain.gateway.connection import MOST_OVERTAKEN, Agenda, Connection, Port, RequestName
from swapchain.gateway.events import EventPublisher
from swapchain.gateway.ledgers import Ledgers
from swapchain.gateway.lines import parse
from swapchain.gateway.lockstep import Lockstep
from swapchain.gateway.request_index import Topic
from swapchain.gateway.subscription import Subscription
from swapchain.gateway.teams import Replacements, make_room
from swapchain.protocol.nodes.endpoint import Endpoint

_AWAITED: Final = 16  # connections whose hello even a full site waits for, so that its refusal has the proof
_ADMITTED: Final = 16  # new connections in one turn


class Reception:
    def __init__(
        self, port: Port, agenda: Agenda, endpoint: Endpoint, run: str, publisher: EventPublisher, ledgers: Ledgers,
        lockstep: Lockstep, replacements: Replacements,
    ) -> None:  # fmt: skip
        self.strangers: list[Connection] = []  # these have yet to say hello. The oldest comes first
        self.subscriptions: dict[Connection, Subscription] = {}  # the others
        self._own_clients = 0  # how many of those are no team's
        self._cancelled: set[RequestName] = set()  # since there was last no call waiting to be taken
        self._port, self._agenda, self._endpoint, self._run = port, agenda, endpoint, run
        self._publisher, self._ledgers, self._lockstep = publisher, ledgers, lockstep
        self._replacements = replacements
        self._longest_hello = messages.LONGEST_LINE + messages.room_for_cursors(ledgers.peers)

    def attached(self, app: str) -> list[Connection]:
        subscriptions = self._publisher.subscriptions.get(app) or []
        return [each.connection for each in subscriptions if not each.connection.closed]

    def poll(self) -> list[Connection]:
        """The connections that have input, and the new ones."""
        readable = self._port.poll()
        if self._port.is_called:
            readable += self.admit()
        elif self._cancelled:
            self._cancelled.clear()
        return readable

    def admit(self) -> list[Connection]:
        newcomers: list[Connection] = []
        while len(newcomers) < _ADMITTED and (wire := self._port.accept()):
            wire.connection = connection = Connection(wire, self._agenda, self._longest_hello)
            newcomers.append(connection)
            if not connection.forwarded:  # the tunnel drops a client that has left before its welcome
                for request in self._cancelled:
                    connection.overtake(request)
            strangers = self.strangers = [each for each in self.strangers if not each.closed] + [connection]
            most = min(messages.MOST_CLIENTS, self._port.most)
            if len(strangers) > _AWAITED and len(strangers) + len(self.subscriptions) > most:
                self._make_room(most)
        return newcomers

    def _make_room(self, most: int) -> None:
        """The oldest stranger that has not shown the token goes, so silence cannot lock others out.

        One that has may be a team's, or take the place of a connection that has closed. Its hello decides.
        """
        for stranger in self.strangers[:-_AWAITED]:
            if not stranger.lines:
                stranger.receive()
            if not (stranger.lines and self._has_token(stranger.lines[0])):
                return self._turn_away(
                    stranger, stranger.lines[0] if stranger.lines else b"", _too_many_clients(most)
                )

    def greet_or_turn_away(self, connection: Connection, line: bytes) -> None:
        try:
            self._greet(connection, line)
        except Refusal as refusal:
            self._turn_away(connection, line, refusal)

    def forget(self, connection: Connection) -> Subscription | None:
        """Of one that has closed. Returns its subscription, if it had said hello."""
        if (subscription := self.subscriptions.pop(connection, None)) is None:
            self.strangers = [each for each in self.strangers if each is not connection]
            return None
        # The publisher may be in the midst of the old list.
        by_app = self._publisher.subscriptions
        if others := [each for each in by_app.pop(connection.app) if each is not subscription]:
            by_app[connection.app] = others
        self._own_clients -= not connection.limits
        self._lockstep.forget(connection)
        return subscription

    def overtake_others(self, connection: Connection, request: RequestName, cancels: bool) -> None:
        """A cancel counts against every other connection, in whatever order they were opened or are seen here.

        The rest count only against older ones. A program that polls with `ask` would keep out every submit of the key.
        """
        if self.strangers or len(self._publisher.subscriptions.get(connection.app, ())) > 1:
            for other in self.strangers + self.attached(connection.app):
                if other.number < connection.number or (cancels and other is not connection):
                    other.overtake(request)
        if cancels and len(self._cancelled) < MOST_OVERTAKEN:
            self._cancelled.add(request)

    def _greet(self, connection: Connection, line: bytes) -> None:
        hello, ledgers = parse(line), self._ledgers
        if not isinstance(hello, Hello) or not self._has_token(line):
            raise Refusal("bad_token", "the first line must be a hello with this site's token")
        if hello.version != messages.VERSION:
            raise Refusal("bad_version", f"this site speaks version {messages.VERSION}")
        if hello.limits:
            connection.replaces = make_room(hello, hello.limits, self.subscriptions)
            if connection.replaces:
                self._replacements.add(connection)
        # Those that have closed are still among the subscriptions, until the next `carry_out`.
        left = [each for each in self._agenda.closed if each in self.subscriptions]
        if not hello.limits and self._own_clients >= messages.MOST_CLIENTS:
            # So are those that have left commands behind, until their turn.
            leaving = [each for each in self._agenda.busy if each.app and each.wire.has_hung_up()]
            if self._own_clients - sum(not each.limits for each in left + leaving) >= messages.MOST_CLIENTS:
                raise _too_many_clients(messages.MOST_CLIENTS)
        if len(self.subscriptions) - len(left) >= self._port.most:
            raise _too_many_clients(self._port.most)
        for peer in hello.after:
            ledgers.number(peer)
        connection.app, proof = hello.app, self._port.address.proof
        connection.owner = messages.owner_of(hello.app)
        connection.limits, connection.client = hello.limits, hello.client
        connection.lockstep, connection.busy = hello.lockstep, True
        welcome = Welcome(
            self._endpoint.network.names[self._endpoint.me],
            list(ledgers.peers),
            messages.VERSION,
            hello.ref,
            proof,
            self._run,
        )
        welcome.boot, welcome.knows_clients = self._endpoint.boot, True
        if not hello.history:
            self._skip_history(hello)
            welcome.after, welcome.last = hello.after, hello.last
        subscription = Subscription(connection, self._publisher.index, ledgers, hello)
        self.strangers.remove(connection)
        self.subscriptions[connection] = subscription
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

    def _turn_away(self, connection: Connection, hello: bytes, refusal: Refusal) -> None:
        """With the proof if it has shown the token, since a client believes no refusal without."""
        connection.dismiss(
            refusal, ref_of(hello), self._port.address.proof if self._has_token(hello) else UNSET
        )

    def _has_token(self, hello: bytes) -> bool:
        token = messages.token_of(hello)
        return token is not None and compare_digest(token.encode(), self._port.address.token.encode())


def _too_many_clients(most: int) -> Refusal:
    return Refusal("too_many_clients", f"a site takes {most} connections")
