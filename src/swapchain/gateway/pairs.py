"""The pairs that have opened for outside clients, and their use.

The endpoint gives raw results. Here the follower, the end with the higher number, folds in the swaps'
correction, so that two applications always share the state |00> + |11>.
"""

from collections import OrderedDict
from dataclasses import dataclass
from typing import Final

from swapchain.client_protocol.messages import Measure, Measured, Pauli, Refusal, Teleport, Teleported
from swapchain.formats.entries import BASES
from swapchain.hardware.device import parity
from swapchain.protocol.applications import Pair
from swapchain.protocol.nodes.endpoint import Endpoint

# A correction's bits say which results it flips: 1 for X's and 2 for Z's. The gate that flips X's is Z.
PAULI_CORRECTIONS: Final[tuple[Pauli, ...]] = ("I", "Z", "X", "Y")
_REMEMBERED: Final = (
    16_384  # pairs, so that a late use is told just what was wrong. None is forgotten while open.
)


@dataclass(slots=True)
class _Offered:
    """It is remembered for long, so it must not lead to the request and its plans."""

    chain: int
    peer: int
    closes: int
    app: str
    correction: int  # what this end must apply
    used: bool = False


class LeaseOver(Refusal):
    def __init__(self, now: int, offered: _Offered) -> None:
        late = (now - offered.closes) / 1000
        super().__init__("lease_over", f"the lease ended {late:.3f} ms ago; raise hold_ms or lower --speed")
        self.app, self.peer, self.closes = offered.app, offered.peer, offered.closes


class OpenPairs:
    def __init__(self, endpoint: Endpoint) -> None:
        self._endpoint = endpoint
        self._offered: OrderedDict[str, _Offered] = OrderedDict()

    def offer(self, pair: Pair, app: str) -> None:
        correction = pair.correction if self._endpoint.me > pair.peer else 0
        self._offered[str(pair.chain)] = _Offered(pair.chain, pair.peer, pair.closes, app, correction)
        if len(self._offered) > _REMEMBERED:
            for identity, offered in self._offered.items():
                if offered.used or offered.closes <= pair.opens:
                    del self._offered[identity]
                    return

    def measure(self, now: int, app: str, command: Measure) -> Measured:
        offered, basis = self._take(now, app, command.pair), BASES[command.basis]
        bit = self._endpoint.measure(now, offered.chain, basis)
        return Measured(bit ^ parity(offered.correction & basis), now / 1000, command.ref)

    def teleport(self, now: int, app: str, command: Teleport) -> Teleported:
        offered = self._take(now, app, command.pair)
        outcome = self._endpoint.teleport(now, offered.chain, BASES[command.basis], command.bit)
        return Teleported(PAULI_CORRECTIONS[outcome ^ offered.correction], now / 1000, command.ref)

    def _take(self, now: int, app: str, identity: str) -> _Offered:
        offered = self._offered.get(identity)
        if offered is None:
            raise Refusal(
                "unknown_pair", "no such pair has lately opened here, or the site has restarted since"
            )
        if offered.app != app:
            raise Refusal("not_yours", "the pair belongs to another application")
        if offered.used:
            raise Refusal("used", "the pair has been used")
        if not self._endpoint.usable(now, offered.chain):
            raise LeaseOver(now, offered)
        offered.used = True
        return offered
