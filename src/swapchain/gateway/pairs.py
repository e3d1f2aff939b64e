"""The pairs that have opened for outside clients, and their use.

The endpoint gives raw results. Here the follower, the end with the higher number, folds in the swaps'
correction, so that two applications always share the state |00> + |11>. Every use of a `qubit` pair begins
by moving the half into the processor.
"""

from collections import OrderedDict
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Final

from mypy_extensions import mypyc_attr

from swapchain.client_protocol.messages import (
    Apply,
    Measure,
    Measured,
    Pauli,
    Qubit,
    Refusal,
    Take,
    Teleport,
    Teleported,
)
from swapchain.formats.entries import BASES
from swapchain.gateway.connection import Connection
from swapchain.gateway.processor import FROM_Z, Processor
from swapchain.gateway.shares import Shares
from swapchain.hardware.device import parity
from swapchain.protocol.applications import Pair
from swapchain.protocol.nodes.endpoint import Endpoint

# A correction's bits say which results it flips: 1 for X's and 2 for Z's. The gate that flips X's is Z.
PAULI_CORRECTIONS: Final[tuple[Pauli, ...]] = ("I", "Z", "X", "Y")
_REMEMBERED: Final = (
    16_384  # pairs, so that a late use is told just what was wrong. None is forgotten while open.
)


class _Offered:
    """It is remembered for long, so it must not lead to the request and its plans."""

    def __init__(self, pair: Pair, app: str, correction: int, for_processor: bool) -> None:
        self.chain, self.peer, self.closes = pair.chain, pair.peer, pair.closes
        self.app = app
        self.correction = correction  # what this end must apply
        self.for_processor = for_processor
        self.used = False
        self.lost = ""  # why its use gave no result


@mypyc_attr(native_class=False)
class LeaseOver(Refusal):
    def __init__(self, now: int, offered: _Offered) -> None:
        late = (now - offered.closes) / 1000
        super().__init__("lease_over", f"the lease ended {late:.3f} ms ago; raise hold_ms or lower --speed")
        self.app, self.peer, self.closes = offered.app, offered.peer, offered.closes


class OpenPairs:
    def __init__(self, endpoint: Endpoint, processor: Processor, shares: Shares) -> None:
        self._shares = shares
        self._endpoint = endpoint
        self._processor = processor
        self._offered: OrderedDict[str, _Offered] = OrderedDict()

    def offer(self, pair: Pair, identity: str, app: str, for_processor: bool) -> None:
        correction = pair.correction if self._endpoint.me > pair.peer else 0
        self._offered[identity] = _Offered(pair, app, correction, for_processor)
        if len(self._offered) > _REMEMBERED:
            for oldest, offered in self._offered.items():
                if offered.used or offered.closes <= pair.opens:
                    del self._offered[oldest]
                    return

    def is_open(self, now: int, app: str, identity: str) -> bool:
        offered = self._offered.get(identity)
        if offered is None or offered.app != app or offered.used:
            return False
        return self._endpoint.usable(now, offered.chain)

    def measure(self, now: int, connection: Connection, command: Measure) -> Measured:
        offered, basis = self._find(now, connection.app, command.pair), BASES[command.basis]
        fidelity = self._use(now, connection, offered, 1)
        if offered.for_processor:
            with self._moved(now, connection, offered) as half:
                bit = self._processor.measure(now, connection, half, command.basis)
        else:
            bit = self._endpoint.measure(now, offered.chain, basis) ^ parity(offered.correction & basis)
        return Measured(bit, now / 1000, command.ref, fidelity)

    def teleport(self, now: int, connection: Connection, command: Teleport) -> Teleported:
        offered = self._find(now, connection.app, command.pair)
        fidelity = self._use(now, connection, offered, 2)
        if offered.for_processor:
            with self._moved(now, connection, offered) as half:
                outcome = self._teleport_by_gates(now, connection, half, command)
        else:
            outcome = self._endpoint.teleport(now, offered.chain, BASES[command.basis], command.bit)
            outcome ^= offered.correction ^ self._processor.gate_error()
        return Teleported(PAULI_CORRECTIONS[outcome], now / 1000, command.ref, fidelity)

    def take(self, now: int, connection: Connection, command: Take) -> Qubit:
        offered = self._find(now, connection.app, command.pair)
        if not offered.for_processor:
            raise Refusal("wrong_kind", "only the pairs of a request of the kind `qubit` can be taken")
        fidelity = self._use(now, connection, offered, 1)
        with self._moved(now, connection, offered) as half:
            return Qubit(half, now / 1000, command.ref, fidelity)

    def _teleport_by_gates(self, now: int, connection: Connection, half: str, command: Teleport) -> int:
        processor = self._processor
        sent = processor.prepare(now, connection)
        gates = [Apply("x", [sent])] * command.bit + [Apply(name, [sent]) for name in FROM_Z[command.basis]]
        processor.apply(now, connection, [*gates, Apply("cnot", [sent, half])], briefly=True)
        return (
            processor.measure(now, connection, sent, "X") | processor.measure(now, connection, half, "Z") << 1
        )

    def _use(self, now: int, connection: Connection, offered: _Offered, qubits: int) -> float:
        """Returns the pair's fidelity. A use in the processor needs room for so many qubits."""
        if offered.for_processor:
            self._processor.check_room(connection, qubits)
        offered.used = True
        self._shares.on_use(connection)
        return self._endpoint.fidelity(now, offered.chain)

    @contextmanager
    def _moved(self, now: int, connection: Connection, offered: _Offered) -> Iterator[str]:
        """The half, in the processor."""
        flips = self._endpoint.take(now, offered.chain) ^ offered.correction
        try:
            yield self._processor.take(now, connection, offered.chain, offered.peer, offered.closes, flips)
        except Refusal as refusal:
            offered.lost = refusal.message if refusal.reason == "qubit_lost" else ""
            raise

    def _find(self, now: int, app: str, identity: str) -> _Offered:
        offered = self._offered.get(identity)
        if offered is None:
            raise Refusal(
                "unknown_pair", "no such pair has lately opened here, or the site has restarted since"
            )
        if offered.app != app:
            raise Refusal("not_yours", "the pair belongs to another application")
        if offered.lost:
            raise Refusal("qubit_lost", offered.lost)
        if offered.used:
            raise Refusal("used", "the pair has been used")
        if not self._endpoint.usable(now, offered.chain):
            raise LeaseOver(now, offered)
        return offered
