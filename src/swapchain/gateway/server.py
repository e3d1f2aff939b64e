"""The gateway: puts a site's parts for clients together, and gives the clients their turns.

The node's loop calls `receive`, which takes no simulated time, and then `carry_out` at a time of its choice. Each call
does a bounded amount of work for each client that has any, and none for the others.
"""

from collections.abc import Sequence
from pathlib import Path
from time import thread_time
from typing import Final

from msgspec.structs import replace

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
from swapchain.gateway.commands import Commands
from swapchain.gateway.connection import Agenda, Connection, Port, encode
from swapchain.gateway.durable_notes import DurableNotes
from swapchain.gateway.events import EventPublisher
from swapchain.gateway.ledgers import Ledgers
from swapchain.gateway.lines import is_use, parsed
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
from swapchain.gateway.slow_plans import SlowPlans
from swapchain.protocol.nodes.endpoint import Endpoint
from swapchain.runtime.node_runtime import NodeRuntime
from swapchain.runtime.trace_files import MappedTrace
from swapchain.storage.whole_ledgers import WholeLedgers

_PER_ROUND: Final = 16  # commands of one client, after which the others have theirs
_ROUNDS: Final = 16  # in one turn
_LONG_TURN: Final = 0.25  # CPU seconds, after which a turn takes no more submits. A plan can take seconds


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
        self.programs = Programs(endpoint, runtime, ledgers, self._mail, qubit_server or NoServer())
        self._lockstep = Lockstep(endpoint.identities)
        self._reception = Reception(port, self.agenda, endpoint, run, publisher, ledgers, self._lockstep)
        self.subscriptions = self._reception.subscriptions  # of the connections that have said hello
        self._commands = Commands(
            self.agenda, site.tally, self._reception, ledgers, self._lockstep, self._handler, self._mail,
            self.programs, self.slow_plans,
        )  # fmt: skip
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
        for connection in self._reception.poll():
            connection.on_input()
            if connection.lines:
                if connection.app:
                    self._answer_if_timeless(connection)
                else:
                    self._reception.greet_or_turn_away(connection, connection.lines.popleft())

    def carry_out(self, now: int) -> None:
        """The commands that have been read. Every event before `now` has been handled."""
        in_lockstep = self._lockstep.subscriptions
        busy = list({**self.agenda.busy, **in_lockstep} if in_lockstep else self.agenda.busy)
        self.slow_plans.put_in_order(busy)
        self._commands.planned_s, until = 0.0, 0.0
        for connection in busy:
            connection.due = len(connection.lines)
        for _ in range(_ROUNDS):
            busy = [connection for connection in busy if self._turn(now, connection)]
            if not busy or self._commands.planned_s > _LONG_TURN:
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
        for connection in [each for each in self.subscriptions if each.lines]:
            self._serve_ahead(now, connection, uses=True)
            connection.flush()

    def receive_all(self) -> None:
        """Reads all that has been sent by now, also by clients that are far ahead."""
        for connection in {*self._port.poll(), *[each for each in self.subscriptions if each.lines]}:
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
                self._reception.greet_or_turn_away(connection, connection.lines.popleft())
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
        for connection in [*self._reception.strangers, *self.subscriptions]:
            connection.close()
        self._port.close()
        self.listener.close()
        self._index.close()

    def _remove_closed(self) -> None:
        while self.agenda.closed:
            connection = self.agenda.closed.pop()
            if (subscription := self._reception.forget(connection)) is not None:
                self._handler.forget(subscription)
                self.programs.forget(connection)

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
        subscription = self.subscriptions[connection]
        is_next = not (connection.busy or connection.unsent or subscription.is_behind())
        if is_next and isinstance(parsed(line), (Ping, History)):
            self._commands.handle(0, subscription, connection.take_line())
            connection.flush()

    def _serve_ahead(self, now: int, connection: Connection, uses: bool) -> None:
        """Its pings, and perhaps its uses. A ping says nothing of when the commands before it were sent."""
        lines, subscription = list(connection.lines), self.subscriptions[connection]
        connection.lines.clear()
        for line in lines:
            if connection.closed:
                return
            if b'"ping"' in line and isinstance(ping := parsed(line), Ping):
                self._commands.handle(now, subscription, encode(replace(ping, heard=0)))
            elif uses and is_use(line):
                self._commands.handle(now, subscription, line)
            else:
                connection.lines.append(line)

    def _turn(self, now: int, connection: Connection) -> bool:
        """One round. Returns whether the connection has more commands that are due."""
        if not connection.app and connection.due > 0 and not connection.closed:
            self._reception.greet_or_turn_away(connection, connection.take_line())
        if connection.closed or (subscription := self.subscriptions.get(connection)) is None:
            return False
        retries, was_long = subscription.retries, self._commands.planned_s > _LONG_TURN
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
            self._commands.handle(now, subscription, retries.popleft() if retries else connection.take_line())
            if not was_long and self._commands.planned_s > _LONG_TURN:
                break
        connection.busy = bool(retries)
        if subscription.is_behind():
            connection.flush()
            connection.busy = subscription.catch_up() or bool(retries)
        connection.flush()
        return not connection.closed and (connection.due > 0 or bool(retries))
