"""The gateway: puts a site's parts for clients together, and gives the clients their turns.

The node's loop calls `receive`, which takes no simulated time, and then `carry_out` at a time of its choice. Each call
does a bounded amount of work, for the clients that have any, and charges it to their `Shares`.
"""

from collections.abc import Sequence
from pathlib import Path
from typing import Final

from swapchain.client_protocol.messages import (
    Hello,
    History,
    Ping,
    Refusal,
    Send,
    Submit,
)
from swapchain.files.space import when_it_works
from swapchain.formats.folder import RunFolder
from swapchain.formats.lineage import Restore
from swapchain.gateway.ahead import Ahead
from swapchain.gateway.commands import Commands
from swapchain.gateway.connection import Agenda, Connection, Port
from swapchain.gateway.durable_notes import DurableNotes
from swapchain.gateway.events import EventPublisher
from swapchain.gateway.ledgers import Ledgers
from swapchain.gateway.lines import parsed
from swapchain.gateway.listener import SiteListener
from swapchain.gateway.lockstep import Lockstep
from swapchain.gateway.mail import Mail
from swapchain.gateway.mail_notes import MailNotes
from swapchain.gateway.numbering import Numbering
from swapchain.gateway.processor import NoServer, ServerLink
from swapchain.gateway.programs import Programs
from swapchain.gateway.reception import Reception
from swapchain.gateway.replay import index_the_past
from swapchain.gateway.request_index import RequestIndex
from swapchain.gateway.requests import RequestHandler
from swapchain.gateway.shares import Shares
from swapchain.gateway.slow_plans import SlowPlans
from swapchain.gateway.subscription import Subscription
from swapchain.gateway.teams import Replacements
from swapchain.protocol.nodes.endpoint import Endpoint
from swapchain.runtime.node_runtime import NodeRuntime
from swapchain.runtime.trace_files import MappedTrace
from swapchain.storage.whole_ledgers import WholeLedgers

_PER_ROUND: Final = 16  # commands of one client, after which the others have theirs
_ROUNDS: Final = 16  # in one turn
_LONG_TURN: Final = 0.25  # CPU seconds, after which a turn ends or, if plans took them, takes no more submits


class Gateway:
    """Clients come in through the `port`, which need not have sockets."""

    def __init__(
        self,
        folder: Path,
        runtime: NodeRuntime,
        port: Port,
        qubit_server: ServerLink | None = None,
        restores: Sequence[Restore] = (),
    ) -> None:
        endpoint, site = runtime.node, runtime.site
        assert isinstance(endpoint, Endpoint) and site is not None
        me, restarted = endpoint.me, bool(endpoint.boot)
        trace, run = RunFolder(folder).trace(me), RunFolder(folder).run_id()
        self.address, self.agenda, self.slow_plans = port.address, Agenda(), SlowPlans()
        self.shares = Shares(runtime)
        self._endpoint, self._port = endpoint, port
        self._index = when_it_works(
            lambda: RequestIndex(trace.with_suffix(".history"), restarted, f"{run}/{me}")
        )
        numbering = Numbering(restores, endpoint.network.clock_error)
        publisher = EventPublisher(self._index, run, numbering)
        if restarted:
            index_the_past(runtime, publisher, me, endpoint.network.names)
        self.notes = DurableNotes(runtime, restarted)
        ledgers = Ledgers(endpoint, runtime, WholeLedgers(RunFolder(folder), me))
        self._handler = RequestHandler(endpoint, self._index, ledgers, self.slow_plans)
        self._mail = Mail(
            endpoint, runtime, MailNotes(trace.with_suffix(".mailing"), endpoint, runtime, self.notes)
        )
        self.programs = Programs(
            endpoint, runtime, ledgers, self._mail, qubit_server or NoServer(), self.shares
        )
        self._lockstep = Lockstep(endpoint.identities, self.agenda)
        self._replacements = Replacements(runtime)
        self._reception = Reception(
            port, self.agenda, endpoint, run, publisher, ledgers, self._lockstep, self._replacements
        )
        self.subscriptions = self._reception.subscriptions  # of the connections that have said hello
        self._commands = Commands(
            self.agenda, site.tally, self._reception, ledgers, self._lockstep, self._handler, self._mail,
            self.programs, self.slow_plans, self.shares,
        )  # fmt: skip
        self._ahead = Ahead(self._commands, self.programs.pairs)
        site.listener = self.listener = SiteListener(
            trace, runtime, self.agenda, self.notes, numbering, publisher, ledgers, self._handler, self._mail,
            self.programs.pairs, self._reception,
        )  # fmt: skip
        if isinstance(runtime.trace, MappedTrace):
            runtime.trace.while_waiting = self.serve_stalled

    def has_work(self) -> bool:
        """Whether there is something to `receive` or to `carry_out`."""
        return bool(self.agenda.busy or self.agenda.closed) or self._port.is_ready()

    def serve(self, now: int) -> None:
        """What is read now is done in the next call, since it may have been sent after the clock was read."""
        self.carry_out(now)
        self.receive()

    def receive(self) -> None:
        """Reads what has come. Hellos, pings and pages of history take no simulated time, and are answered at once."""
        readable = self._reception.poll()
        for connection in readable:  # first, so that those that have closed make room for the new ones
            connection.on_input()
        for connection in readable:
            if connection.lines:
                if connection.app:
                    self._answer_if_timeless(connection)
                else:
                    self._reception.greet_or_turn_away(connection, connection.take_line())

    def carry_out(self, now: int) -> None:
        """The commands that have been read. Every event before `now` has been handled."""
        self.shares.begin_turn(now)
        is_stalled = self._handler.stalled
        busy = list({**self.agenda.busy, **self._lockstep.subscriptions} if is_stalled else self.agenda.busy)
        self.slow_plans.put_in_order(busy)
        self._commands.planned_s = 0.0
        for connection in busy:
            connection.due = len(connection.lines)
        for _ in range(_ROUNDS):
            busy = self._round(now, busy)
            if not busy or self._commands.planned_s > _LONG_TURN:
                break
        self._remove_closed()
        if not is_stalled:
            self._mail.review(now)
            self._lockstep.review(now)
            self._replacements.review(now)

    def serve_uses(self, now: int, app: str) -> None:
        """Carry out this application's uses that have been read, ahead of the commands before them."""
        for connection in self._reception.attached(app):
            if connection.lines:
                self._ahead.serve(now, self.subscriptions[connection])

    def receive_all(self, app: str) -> None:
        """Reads all that this application has sent by now, also on connections that are far ahead."""
        readable = set(self._port.poll())
        for connection in self._reception.attached(app):
            if connection.lines or connection in readable:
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
        self._reception.admit()
        for connection in list(self._reception.strangers):
            connection.receive_all()
            if (
                connection.lines
                and isinstance(hello := parsed(connection.lines[0]), Hello)
                and hello.lockstep
            ):
                self._reception.greet_or_turn_away(connection, connection.take_line())
        for connection, subscription in list(self._lockstep.subscriptions.items()):
            connection.receive_all()
            self._ahead.serve(0, subscription)
            connection.flush()

    def is_held(self, now: int) -> bool:
        """Whether time must wait for a program in lockstep."""
        return self._lockstep.is_held(now)

    def holders(self, now: int) -> set[str]:
        """The applications of those."""
        return {each.app for each in self._lockstep.holders(now)}

    def debtors(self, now: int) -> set[str]:
        """Those of them that should pay for the wait."""
        return {each.app for each in self._lockstep.debtors(now)}

    def end_lockstep(self, app: str, refusal: Refusal) -> None:
        for connection in self._reception.attached(app):
            if connection.has_turn():
                connection.receive_all()  # or the close would be a reset, which can overtake the refusal
                connection.dismiss(refusal)
        self._remove_closed()

    def refuse_new_requests(self, now: int) -> None:
        self._handler.close(now)
        self._mail.close(now)

    def close(self) -> None:
        for connection in [*self._reception.strangers, *self.subscriptions]:
            connection.close()
        self._port.close()
        self.listener.close()
        self._index.close()
        self._commands.senders.close()

    def _remove_closed(self) -> None:
        while self.agenda.closed:
            connection = self.agenda.closed.pop()
            if (subscription := self._reception.forget(connection)) is not None:
                self._handler.forget(subscription)
                self._commands.hear_last_doubts(connection)
                self.programs.forget(connection)

    def _answer_if_timeless(self, connection: Connection) -> None:
        """Its first command, unless the site owes the connection something that should come before the answer."""
        line = connection.lines[0]
        if not (b'"ping"' in line or b'"history"' in line) or connection.lockstep or connection.replaces:
            return
        subscription = self.subscriptions[connection]
        is_next = not (connection.busy or connection.unsent or subscription.is_behind())
        if is_next and isinstance(parsed(line), (Ping, History)) and not self.shares.is_owing(connection):
            self.shares.begin_work()
            self._commands.handle(0, subscription, connection.take_line())
            connection.flush()
            self.shares.charge(connection)

    def _round(self, now: int, busy: list[Connection]) -> list[Connection]:
        """Returns those that have more commands due. If it is cut short, the next turn begins where it ended."""
        unfinished: list[Connection] = []
        for place, connection in enumerate(busy):
            if self.shares.spent_s > _LONG_TURN:
                self.agenda.put_last(busy[:place])
                return []
            if self._turn(now, connection):
                unfinished.append(connection)
            self.shares.charge(connection)
        return unfinished

    def _turn(self, now: int, connection: Connection) -> bool:
        """Its part of one round. Returns whether it has more commands that are due."""
        if not connection.app and connection.due > 0 and not connection.closed:
            self._reception.greet_or_turn_away(connection, connection.take_line())
        if connection.closed or (subscription := self.subscriptions.get(connection)) is None:
            return False
        retries = subscription.retries
        if self._handler.stalled:
            self._take_commands(now, subscription)
        elif self.shares.admits(now, connection):
            while connection.awaiting_room and connection.has_room():
                connection.awaiting_room.popitem()[0](now)
            self._take_commands(now, subscription)
        else:
            self._ahead.serve(now, subscription)
            return False
        connection.busy = bool(retries or connection.awaiting_room)
        if subscription.is_behind():
            connection.flush()
            connection.busy = subscription.catch_up() or connection.busy
        connection.flush()
        return not connection.held_back and connection.has_room() and (connection.due > 0 or bool(retries))

    def _take_commands(self, now: int, subscription: Subscription) -> None:
        connection, retries = subscription.connection, subscription.retries
        was_long = self._commands.planned_s > _LONG_TURN
        for _ in range(_PER_ROUND):
            if not (retries or (connection.due > 0 and connection.lines)) or not connection.has_room():
                break
            if connection.lockstep and not self._handler.stalled and not self._may_go(now, subscription):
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
            self._commands.handle(now, subscription, retries.popleft() if retries else connection.take_line())
            if not was_long and self._commands.planned_s > _LONG_TURN:
                break

    def _may_go(self, now: int, subscription: Subscription) -> bool:
        """Otherwise it rests until `Lockstep` gives it the turn, and only has its pings answered."""
        connection = subscription.connection
        connection.held_back = not self._lockstep.lets(now, connection)
        if connection.held_back:
            self._ahead.serve(now, subscription)
            if connection.lines:  # or the programs' waits for that would add up
                connection.await_end()
            return False
        return True
