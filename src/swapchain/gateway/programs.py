"""The commands that a program runs on: the uses of pairs, its qubits, its messages, and its sleeping and waiting."""

from collections.abc import Callable
from functools import partial
from math import ceil

from swapchain.client_protocol.messages import (
    MOST_WAITING,
    Apply,
    Done,
    Gates,
    Measure,
    Measured,
    NewQubit,
    Peek,
    Peeked,
    ProgramCommand,
    Qubit,
    Receive,
    Refusal,
    Sleep,
    Take,
    Teleport,
    Withdraw,
)
from swapchain.gateway.connection import Connection
from swapchain.gateway.ledgers import Ledgers
from swapchain.gateway.mail import Mail
from swapchain.gateway.pairs import LeaseOver, OpenPairs
from swapchain.gateway.processor import Processor, ServerLink
from swapchain.gateway.shares import Shares
from swapchain.protocol.identities import LAST_TIME
from swapchain.protocol.interfaces import Runtime
from swapchain.protocol.nodes.endpoint import Endpoint
from swapchain.runtime.callback_timer import CallbackTimer


class Programs:
    def __init__(
        self,
        endpoint: Endpoint,
        runtime: Runtime,
        ledgers: Ledgers,
        mail: Mail,
        link: ServerLink,
        shares: Shares,
    ) -> None:
        # A pair was used too late. It is given the pair's application, peer and close, and the call that says so.
        self.on_late_use: Callable[[str, int, int, Callable[[], None]], None] = lambda *given: given[-1]()
        self._processor = Processor(endpoint, link, shares)
        self.pairs = OpenPairs(endpoint, self._processor, shares)
        self._mail = mail
        self._clock_error = endpoint.network.clock_error
        self._runtime, self._ledgers, self._link = runtime, ledgers, link
        self._timers: dict[Connection, dict[int, CallbackTimer]] = {}  # by number
        self._count = 0

    def carry_out(self, now: int, connection: Connection, command: ProgramCommand) -> None:
        try:
            self._carry_out(now, connection, command)
        except LeaseOver as late:
            if (
                connection.lockstep
            ):  # how far the other end is in wall time must not decide when this is answered
                over = late.closes + 2 * self._clock_error + 1
                self._at(
                    max(now, over), connection, partial(self._refuse_late_use, connection, late, command.ref)
                )
            else:
                self._refuse_late_use(connection, late, command.ref, now)

    def forget(self, connection: Connection) -> None:
        self._processor.forget(connection)
        self._mail.forget(connection)
        for timer in self._timers.pop(connection, {}).values():
            self._runtime.cancel(timer)

    def _carry_out(self, now: int, connection: Connection, command: ProgramCommand) -> None:
        at_ms, ref = now / 1000, command.ref
        if isinstance(command, Measure):
            if bool(command.pair) == bool(command.qubit):
                raise Refusal("bad_command", "a measurement names either a `pair` or a `qubit`")
            if command.pair and command.keep:
                raise Refusal("bad_command", "only a `qubit` can be kept, so `take` the pair first")
            if command.pair:
                connection.send(self.pairs.measure(now, connection, command))
            else:
                bit = self._processor.measure(now, connection, command.qubit, command.basis, command.keep)
                connection.send(Measured(bit, at_ms, ref))
        elif isinstance(command, Teleport):
            connection.send(self.pairs.teleport(now, connection, command))
        elif isinstance(command, Take):
            connection.send(self.pairs.take(now, connection, command))
        elif isinstance(command, NewQubit):
            connection.send(Qubit(self._processor.prepare(now, connection), at_ms, ref))
        elif isinstance(command, Apply | Gates):
            if isinstance(command, Gates):
                self._processor.check_fit(connection, command.joins)
            self._processor.apply(now, connection, command.gates if isinstance(command, Gates) else [command])
            connection.send(Done(at_ms, ref))
        elif isinstance(command, Peek):
            peeked = Peeked(self._processor.peek(now, connection, command.qubit), at_ms, ref)
            if command.whole:
                peeked.amplitudes = self._processor.peek_state(now, connection, command.qubit)
            connection.send(peeked)
        elif isinstance(command, Receive | Withdraw):
            self._mail.read(now, connection, self._ledgers.number(command.peer), command)
            if isinstance(command, Withdraw):
                connection.send(Done(at_ms, ref))
        else:
            self._sleep(now, connection, command)

    def _sleep(self, now: int, connection: Connection, command: Sleep) -> None:
        until = ceil(round(1000 * command.ms, 2)) + (0 if command.until else now)
        if until < now:
            raise Refusal("too_late", f"it is already {now / 1000:.3f} ms")
        if until >= LAST_TIME:
            raise Refusal("too_far", "that time lies past the end of this cluster's clock")
        self._at(until, connection, partial(_wake, connection, command.ref))

    def _at(self, time: int, connection: Connection, answer: Callable[[int], None]) -> None:
        """Unless the connection has closed by then."""
        timers = self._timers.setdefault(connection, {})
        if len(timers) >= MOST_WAITING:
            raise Refusal(
                "too_many_requests", f"a connection may have {MOST_WAITING} commands that wait for a time"
            )
        self._count += 1
        timers[self._count] = CallbackTimer(partial(self._fall_due, connection, self._count, answer))
        self._runtime.set_timer(timers[self._count], time)

    def _fall_due(self, connection: Connection, number: int, answer: Callable[[int], None], now: int) -> None:
        del self._timers[connection][number]
        answer(now)

    def _refuse_late_use(self, connection: Connection, late: LeaseOver, ref: int | None, now: int) -> None:
        refuse = partial(_refuse, connection, late, ref)
        if connection.lockstep and self._link.await_turn(late.peer):
            refuse()
        else:
            self.on_late_use(late.app, late.peer, late.closes, refuse)


def _wake(connection: Connection, ref: int | None, now: int) -> None:
    connection.send(Done(now / 1000, ref))
    connection.flush()


def _refuse(connection: Connection, refusal: Refusal, ref: int | None) -> None:
    connection.refuse(refusal, ref)
    connection.flush()
