"""A site's quantum processor: which connection has which qubit, and the noise. The states are in the qubit server.

All noise is Pauli errors, which are drawn here. A qubit decays as in the site's memories, but never fades.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from random import Random
from typing import Final, Protocol

from swapchain.client_protocol import messages
from swapchain.client_protocol.messages import MOST_QUBITS, Apply, Basis, GateName, Refusal
from swapchain.gateway.connection import Connection
from swapchain.gateway.shares import Shares
from swapchain.noise import NodeNoise, noise_of
from swapchain.protocol.nodes.endpoint import Endpoint
from swapchain.qubits.steps import (
    MOST_ENTANGLED,
    MOST_SHOWN,
    Abandon,
    Aged,
    Collapse,
    Fit,
    Gate,
    Inspect,
    Prepare,
    Result,
    Step,
    TakeHalf,
)

_FLIPS: Final[dict[int, GateName]] = {1: "z", 2: "x", 3: "y"}  # by the hidden bits that they flip
_TO_Z: Final[dict[Basis, tuple[GateName, ...]]] = {"X": ("h",), "Y": ("z", "s", "h"), "Z": ()}
FROM_Z: Final[dict[Basis, tuple[GateName, ...]]] = {"X": ("h",), "Y": ("h", "s"), "Z": ()}
_REMEMBERED: Final = 4096  # measured qubits, so that a second use is told just what was wrong
_PEER_LAGS: Final = 20  # base timeouts. A peer that is further behind finds its half lost


class ServerLink(Protocol):
    def run(self, steps: list[Step]) -> Result:
        """After an `OSError`, as after `restarted`, the server has none of this site's qubits."""

    def await_turn(self, site: int) -> bool:
        """Wait until that site has done all that comes before the present here. False if that is not known."""


class NoServer:
    """For a gateway outside a cluster."""

    def run(self, steps: list[Step]) -> Result:
        raise ConnectionRefusedError("only a cluster has one")

    def await_turn(self, site: int) -> bool:
        return False


@dataclass(slots=True)
class _Held:
    number: int
    noisy_until: int  # it has had the errors of storage up to then


class Processor:
    def __init__(self, endpoint: Endpoint, link: ServerLink, shares: Shares) -> None:
        scenario = self._scenario = endpoint.network.scenario
        self._me, self._link, self._shares = endpoint.me, link, shares
        self._noise = self._noise_at(endpoint.me)
        self._random = Random(f"{scenario.seed}/{endpoint.me}/{endpoint.boot}")
        self._lag = _PEER_LAGS * endpoint.network.base_timeout
        self._prefix = f"{endpoint.me}.{endpoint.boot}."
        self._count = 0
        self._held: dict[Connection, dict[str, _Held]] = {}  # by name
        self._by_number: dict[int, _Held] = {}
        self._measured: dict[str, None] = {}
        self._abandoned: list[int] = []  # the server hears of these with the next steps

    def check_room(self, owner: Connection, qubits: int) -> None:
        if len(self._held.get(owner, ())) + qubits > MOST_QUBITS:
            raise Refusal(
                "too_many_qubits", f"a connection may hold {MOST_QUBITS} qubits; measuring one frees it"
            )

    def prepare(self, now: int, owner: Connection) -> str:
        self.check_room(owner, 1)
        return self._add(now, owner, [Prepare(self._count)])

    def take(self, now: int, owner: Connection, pair: int, peer: int, closes: int, flips: int) -> str:
        """`flips` are the half's hidden bits. Those that both ends have cancel, and the pair's true error is left."""
        half = TakeHalf(self._count, pair, peer, closes, now - self._lag)
        return self._add(now, owner, [half, *_pauli(flips, self._count)])

    def apply(
        self, now: int, owner: Connection, gates: Sequence[Apply | messages.Gate], briefly: bool = False
    ) -> None:
        """All of them or none. A qubit that is joined only `briefly`, to be measured next, needs no room."""
        checked = [(gate, self._qubits_of(owner, gate)) for gate in gates]
        joins = [[each.number for each in qubits] for _, qubits in checked if len(qubits) == 2]
        steps: list[Step] = [Fit(joins)] if joins and not briefly else []
        before = [(qubit, qubit.noisy_until) for _, qubits in checked for qubit in qubits]
        for gate, qubits in checked:
            steps += [error for qubit in qubits for error in self._stored(now, qubit)]
            steps.append(Gate(gate.gate, [qubit.number for qubit in qubits], gate.angle or 0.0))
            if len(qubits) == 2 and self._random.random() >= self._noise.gate:
                steps += [
                    error for each in qubits for error in _pauli(self._random.randrange(4), each.number)
                ]
        if steps and (result := self._run(steps)).failure:
            for qubit, noisy_until in before:
                qubit.noisy_until = noisy_until
            _check(result)

    def check_fit(self, owner: Connection, groups: list[list[str]]) -> None:
        """Refuses what gates would be refused for that join the qubits of each group."""
        if numbers := [[self._find(owner, name).number for name in group] for group in groups if group]:
            _check(self._run([Fit(numbers)]))

    def _qubits_of(self, owner: Connection, command: Apply | messages.Gate) -> list[_Held]:
        if fault := messages.fault_of(command):
            raise Refusal("bad_command", fault)
        return [self._find(owner, each) for each in command.qubits]

    def measure(self, now: int, owner: Connection, name: str, basis: Basis, keep: bool = False) -> int:
        """A qubit that is kept has the state of its true bit, even if that is misread."""
        qubit = self._find(owner, name)
        steps = [*self._stored(now, qubit), *(Gate(each, [qubit.number]) for each in _TO_Z[basis])]
        result = self._observe(owner, steps, Collapse(qubit.number, self._random.random(), keep=keep))
        if keep:
            _check(
                self._run([Aged(qubit.number, now), *(Gate(each, [qubit.number]) for each in FROM_Z[basis])])
            )
        else:
            del self._held[owner][name], self._by_number[qubit.number]
            self._measured[name] = None
        if len(self._measured) > _REMEMBERED:
            del self._measured[next(iter(self._measured))]
        return result.bit ^ (2 * self._random.random() < 1 - self._noise.readout)

    def peek_state(self, now: int, owner: Connection, name: str) -> list[tuple[float, float]]:
        """The site's own qubits in the state get their errors. Those of the others are drawn only for this answer."""
        look = Inspect(self._find(owner, name).number, whole=True)
        result = self._observe(owner, [], look)
        own = [self._by_number.get(each.qubit) for each in result.joined if each.site == self._me]
        if steps := [
            step for each in own if each and each.noisy_until < now for step in self._stored(now, each)
        ]:
            result = self._observe(owner, steps, look)
        if not (amplitudes := result.amplitudes):
            raise Refusal("too_many_qubits", f"a joint state is shown for {MOST_SHOWN} qubits at most")
        for place, each in enumerate(reversed(result.joined)):
            if each.aged_until is not None and each.aged_until < now:
                flips = self._storage_error(self._noise_at(each.site), now - each.aged_until)
                amplitudes = _with_error(amplitudes, flips, 1 << place)
        return amplitudes

    def peek(self, now: int, owner: Connection, name: str) -> tuple[float, float, float]:
        qubit = self._find(owner, name)
        return self._observe(owner, self._stored(now, qubit), Inspect(qubit.number)).bloch

    def gate_error(self) -> int:
        """The bits of a Bell measurement that its two-qubit gate has flipped."""
        fails = self._noise.gate < 1 and self._random.random() >= self._noise.gate
        return self._random.randrange(4) if fails else 0

    def forget(self, owner: Connection) -> None:
        for qubit in self._held.pop(owner, {}).values():
            self._abandoned.append(qubit.number)
            del self._by_number[qubit.number]

    def _observe(self, owner: Connection, steps: list[Step], last: Collapse | Inspect) -> Result:
        """In lockstep, it comes after the other sites' earlier measurements, whoever is first in wall time."""
        past: list[int] = []
        last.past = past if owner.lockstep else None
        result = self._run([*steps, last])
        while result.awaited:
            for site in result.awaited:
                self._link.await_turn(site)
            past += result.awaited
            result = self._run([last])
        _check(result)
        return result

    def _add(self, now: int, owner: Connection, steps: list[Step]) -> str:
        steps.append(Aged(self._count, now))
        result = self._run(steps)
        _check(self._run(steps) if result.failure == "restarted" else result)
        name = f"{self._prefix}{self._count}"
        self._held.setdefault(owner, {})[name] = self._by_number[self._count] = _Held(self._count, now)
        self._count += 1
        return name

    def _find(self, owner: Connection, name: str) -> _Held:
        if qubit := self._held.get(owner, {}).get(name):
            return qubit
        if name in self._measured:
            raise Refusal("used", "the qubit has been measured")
        if name.partition(".")[0] != self._prefix.partition(".")[0]:
            raise Refusal("not_yours", "no qubit of this site has that name")
        if any(name in held and other.app != owner.app for other, held in self._held.items()):
            raise Refusal("not_yours", "the qubit belongs to another application")
        raise _lost()

    def _stored(self, now: int, qubit: _Held) -> list[Step]:
        time, qubit.noisy_until = now - qubit.noisy_until, now
        errors = _pauli(self._storage_error(self._noise, time), qubit.number)
        return [*errors, Aged(qubit.number, now)] if time else errors

    def _storage_error(self, noise: NodeNoise, time: int) -> int:
        left = noise.storage(float(time))
        weights = 1 + 2 * left.x + left.z, 1 - 2 * left.x + left.z, 1 - left.z, 1 - left.z
        return self._random.choices(range(4), weights)[0]

    def _noise_at(self, site: int) -> NodeNoise:
        return noise_of(self._scenario.hardware.at(self._scenario.nodes[site]))

    def _run(self, steps: list[Step]) -> Result:
        if self._abandoned:
            steps, self._abandoned = [Abandon(self._abandoned), *steps], []
        try:
            result = self._link.run(steps)
        except OSError as error:
            self._lose_all()
            raise Refusal(
                "qubit_lost", f"the qubit server is out of reach, with all qubits: {error}"
            ) from None
        self._shares.on_computed(result.cost_s)
        if result.failure == "restarted":
            self._lose_all()
        return result

    def _lose_all(self) -> None:
        self._held.clear()
        self._by_number.clear()


def _with_error(amplitudes: list[tuple[float, float]], flips: int, bit: int) -> list[tuple[float, float]]:
    """After a Pauli error on the qubit that has this bit of their places, but for a global phase."""
    moved = [amplitudes[place ^ bit] for place in range(len(amplitudes))] if flips & 2 else amplitudes
    return [(-a, -b) if flips & 1 and place & bit else (a, b) for place, (a, b) in enumerate(moved)]


def _pauli(flips: int, qubit: int) -> list[Step]:
    return [Gate(_FLIPS[flips], [qubit])] if flips else []


def _check(result: Result) -> None:
    if result.failure == "too_large":
        raise Refusal("too_many_qubits", f"gates and pairs may join {MOST_ENTANGLED} qubits into one state")
    if result.failure:
        raise _lost()


def _lost() -> Refusal:
    return Refusal(
        "qubit_lost", "a qubit lasts only as long as its connection, its site and the qubit server"
    )
