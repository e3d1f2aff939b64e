"""Carries out one command of a client that has said hello."""

from contextlib import suppress
from time import thread_time
from typing import Final

from swapchain.client_protocol.messages import (
    Ask,
    Cancel,
    Defer,
    Done,
    Doubt,
    Gates,
    Hello,
    History,
    Measure,
    Ping,
    Refusal,
    Send,
    Submit,
    Wait,
    ref_of,
)
from swapchain.gateway.clients import Clients
from swapchain.gateway.connection import Agenda, Connection
from swapchain.gateway.ledgers import Ledgers
from swapchain.gateway.lines import parse, parsed
from swapchain.gateway.lockstep import Lockstep
from swapchain.gateway.mail import Mail
from swapchain.gateway.programs import Programs
from swapchain.gateway.reception import Reception
from swapchain.gateway.requests import RequestHandler, name_of
from swapchain.gateway.senders import Senders
from swapchain.gateway.shares import Shares
from swapchain.gateway.slow_plans import SlowPlans
from swapchain.gateway.subscription import Call, Subscription
from swapchain.runtime import tally

_WHILE_STALLED: Final = Hello, Wait, Defer, History, Submit, Ask, Send, Doubt


class Commands:
    def __init__(
        self, agenda: Agenda, counts: tally.Tally, reception: Reception, ledgers: Ledgers, lockstep: Lockstep,
        handler: RequestHandler, mail: Mail, programs: Programs, slow_plans: SlowPlans, shares: Shares,
    ) -> None:  # fmt: skip
        self.planned_s = 0.0  # CPU seconds that submits have taken in this turn
        self._agenda, self._tally, self._reception, self._ledgers = agenda, counts, reception, ledgers
        self._lockstep, self._handler, self._mail, self._programs = lockstep, handler, mail, programs
        self._slow_plans, self._shares = slow_plans, shares
        self._clients, self.senders = Clients(), Senders()

    def handle(self, now: int, subscription: Subscription, next_up: bytes | Call) -> None:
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
            self._clients.on_command(connection, self._reception.attached(connection.app))
        if connection.closed:
            return
        if connection.lockstep:
            self._lockstep.on_command(connection, command)
        if self._handler.stalled and type(command) not in _WHILE_STALLED:
            raise self._handler.disk_full()
        if isinstance(
            command, (Gates, History)
        ):  # each can be as much work as all the rounds of other commands
            connection.due = 0
        if isinstance(command, (Submit, Ask)):
            self._request(now, subscription, next_up if isinstance(next_up, Call) else Call(command))
        elif isinstance(command, Measure):  # the most common of a program's
            self._programs.carry_out(now, connection, command)
        elif isinstance(command, Wait):
            if not connection.lockstep or not 0 < command.heard <= connection.lines_sent:
                raise Refusal(
                    "bad_command", "a `wait` is for lockstep, and `heard` counts the lines that have come"
                )
            connection.lines_heard = command.heard
        elif isinstance(command, Send):
            self._send(now, connection, command)
        elif isinstance(command, Doubt):
            self._doubt(now, connection, command)
        elif isinstance(command, Defer):
            subscription.defer(command.most)
            connection.send(Done(now / 1000, command.ref))
        elif isinstance(command, History):
            connection.send(subscription.page(command))
        elif isinstance(command, Hello):
            raise Refusal("bad_command", "a connection says hello once")
        else:
            self._programs.carry_out(now, connection, command)

    def _ping(self, subscription: Subscription, ping: Ping) -> None:
        connection = subscription.connection
        if not connection.has_spoken or (ping.client and not connection.client):
            connection.client = connection.client or ping.client
            self._clients.on_command(connection, self._reception.attached(connection.app))
        connection.has_heard(ping.heard)
        pong = subscription.progress(ping.ref)
        if connection.lockstep:
            pong.unnoted = []
        connection.send(pong)

    def _request(self, now: int, subscription: Subscription, call: Call) -> None:
        connection, command, began = subscription.connection, call.command, thread_time()
        self._agenda.answered.add(connection.app)
        self._reception.overtake_others(
            connection, name_of(connection.app, command), isinstance(command, Cancel)
        )
        try:
            self._handler.handle(now, subscription, call)
        except Refusal as refusal:  # the endpoint has not seen it, and counts only its own
            if isinstance(command, Submit) and refusal.reason in tally.REFUSALS:
                self._tally.add(tally.BY_REFUSAL + tally.REFUSALS.index(refusal.reason))
            raise
        finally:
            seconds = thread_time() - began
            self.planned_s += seconds
            self._shares.on_submit(connection, seconds)
            self._slow_plans.note(connection.app, seconds, self._reception.subscriptions)

    def _doubt(self, now: int, connection: Connection, command: Doubt) -> None:
        """The client forgets it with the answer. So that waits, as a `send`'s does, until a note is durable."""
        peer = self._ledgers.number(command.peer)
        if self.senders.has_sent(connection, command.number):
            self._mail.confirm(now, connection, peer, command.ref)
        else:
            self._mail.add_gap(connection, peer, command.ref)

    def hear_last_doubts(self, connection: Connection) -> None:
        """Of one that has closed. Its program may have ended, so that nobody says them again."""
        for line in connection.last_lines:
            if b'"doubt"' in line and isinstance(command := parsed(line), Doubt):
                with suppress(Refusal):
                    self._doubt(0, connection, command)

    def _send(self, now: int, connection: Connection, command: Send) -> None:
        peer = self._ledgers.number(command.peer)

        def send() -> None:
            if self._handler.stalled:
                raise self._handler.disk_full()
            self._mail.send(now, connection, peer, command.data)

        if not connection.has_sent:
            connection.has_sent = True
            for other in self._reception.attached(connection.app):
                other.may_be_left |= other.number < connection.number
        self.senders.send_once(connection, command.number, send)
        self._mail.confirm(now, connection, peer, command.ref)
