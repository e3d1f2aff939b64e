"""Carries out NetQASM's quantum instructions at a site. The classical ones are its own executor's."""

from collections.abc import Iterator
from math import pi
from typing import Any, Final

from netqasm.backend.executor import Executor
from netqasm.backend.network_stack import BaseNetworkStack
from netqasm.backend.qnodeos import QNodeController
from netqasm.qlink_compat import LinkLayerOKTypeK, LinkLayerOKTypeM, RandomBasis, RequestType

from swapchain.client import Qubit
from swapchain.client_protocol.messages import GateName
from swapchain.netqasm_backend.party import Half, Party

_RENAMED: Final[dict[str, GateName]] = {"rot_x": "rx", "rot_y": "ry", "rot_z": "rz", "cphase": "cz"}
_IN_A_BASIS: Final = ("meas_basis", "meas_basis_yzy", "meas_basis_zxz")  # in the order of `AXES`
_USUAL_DEADLINE_MS: Final = 3_600_000


class _Stack(BaseNetworkStack):
    def __init__(self, party: Party, parties: list[str]) -> None:
        self._party, self._parties = party, parties
        self._far_sockets: dict[tuple[int, int], int] = {}

    def setup_epr_socket(self, epr_socket_id: int, remote_node_id: int, remote_epr_socket_id: int) -> None:
        self._far_sockets[remote_node_id, epr_socket_id] = remote_epr_socket_id

    def get_purpose_id(self, remote_node_id: int, epr_socket_id: int) -> int:
        return epr_socket_id

    def put(self, request: Any) -> None:
        near, far = [request.purpose_id], [self._far_sockets[request.remote_node_id, request.purpose_id]]
        if request.type != RequestType.K:
            near += _measurement(request, "local")
        if request.type == RequestType.M:
            far += _measurement(request, "remote")
        deadline_ms = request.max_time * 1000.0 ** (request.time_unit - 1) or _USUAL_DEADLINE_MS
        peer = self._parties[request.remote_node_id]
        self._party.run(self._party.ask(peer, request.number, [near, far], deadline_ms))


def _measurement(request: Any, end: str) -> list[int]:
    fields = request._asdict()
    angles = [fields[f"rotation_{end}_{number}"] for number in (1, 2, 3)]
    return [fields[f"rotation_axes_{end}"], *angles, RandomBasis(fields[f"random_basis_{end}"]).value]


class SiteExecutor(Executor):
    """A node's number is its party's place among `parties`."""

    def __init__(self, party: Party, parties: list[str], **given: Any) -> None:
        super().__init__(**given)
        self.network_stack = _Stack(party, parties)
        self._party, self._parties, self._site = party, parties, party.site
        self._qubits: dict[
            int, Qubit | int
        ] = {}  # by physical address. A bit stands for that state, until it is used
        self._instruction_handlers.update(dict.fromkeys(_IN_A_BASIS, self._measure_in_a_basis))

    @property
    def node_id(self) -> int:
        return self._parties.index(self._party.name)

    def qubit_at(self, app_id: int, address: int) -> Qubit:
        place = self._get_position(app_id=app_id, address=address)
        if isinstance(held := self._qubits.get(place, 0), Qubit):
            return held
        qubit = self._qubits[place] = self._party.run(self._site.qubit())
        if held:
            self._party.run(self._site.apply("x", qubit))
        return qubit

    def _apply(self, gate: GateName, subroutine_id: int, *addresses: int, angle: float | None = None) -> None:
        qubits = [self.qubit_at(self._get_app_id(subroutine_id), address) for address in addresses]
        self._party.run(self._site.apply(_RENAMED.get(gate, gate), *qubits, angle=angle))

    def _measure_in_a_basis(self, subroutine_id: int, instr: Any) -> Iterator[None]:
        app_id = self._get_app_id(subroutine_id)
        qubit = self.qubit_at(app_id, self._get_register(app_id, instr.qreg))
        *angles, halvings = (each.value for each in instr.operands[2:])
        self._party.run(self._party.rotate(qubit, _IN_A_BASIS.index(instr.mnemonic), angles, halvings))
        yield from self._instr_meas(subroutine_id, instr)

    # What NetQASM's executor leaves to a backend

    def _do_single_qubit_instr(self, instr: Any, subroutine_id: int, address: int) -> None:
        if instr.mnemonic == "init":
            self._clear_phys_qubit_in_memory(self._get_position(subroutine_id, address))
            self.qubit_at(self._get_app_id(subroutine_id), address)
        elif instr.mnemonic == "k":  # (Y + Z) / sqrt 2
            self._apply("rx", subroutine_id, address, angle=pi / 2)
            self._apply("z", subroutine_id, address)
        else:
            self._apply(instr.mnemonic, subroutine_id, address)

    def _do_single_qubit_rotation(self, instr: Any, subroutine_id: int, address: int, angle: float) -> None:
        self._apply(instr.mnemonic, subroutine_id, address, angle=angle)

    def _do_two_qubit_instr(self, instr: Any, subroutine_id: int, address1: int, address2: int) -> None:
        if instr.mnemonic in ("mov", "swp"):
            a, b = self._get_positions(subroutine_id, [address1, address2])
            self._qubits[a], self._qubits[b] = self._qubits.get(b, 0), self._qubits.get(a, 0)
        else:
            self._apply(instr.mnemonic, subroutine_id, address1, address2)

    def _do_meas(self, subroutine_id: int, q_address: int) -> int:
        bit = self._party.run(self._site.measure(self.qubit_at(self._get_app_id(subroutine_id), q_address)))
        self._qubits[self._get_position(subroutine_id, q_address)] = bit
        return bit

    def _clear_phys_qubit_in_memory(self, physical_address: int) -> None:
        if isinstance(held := self._qubits.pop(physical_address, 0), Qubit):
            self._party.run(self._site.measure(held))

    def _do_wait(self) -> None:
        party, pending = self._party, len(self._pending_epr_responses)
        self._handle_pending_epr_responses()
        if len(self._pending_epr_responses) < pending:
            return
        awaited = {self._parties[node] for (node, _), left in self._epr_recv_requests.items() if left}
        asking = any(self._epr_create_requests.values())
        party.wait(lambda: party.halves or not (asking or party.requests or awaited - party.finished))
        if not party.halves:
            raise ConnectionError("it waits for a pair that no party is left to ask for")
        self._handle_epr_response(self._response(party.halves.popleft()))

    def _wait_to_handle_epr_responses(self) -> None:
        """The next `_do_wait` tries them again."""

    def _handle_command_exception(self, exc: Exception, prog_counter: int, traceback_str: str) -> None:
        raise exc

    def _response(self, half: Half) -> object:
        common = {
            "directionality_flag": int(half.incoming), "sequence_number": half.position % 2**31,
            "purpose_id": half.socket, "remote_node_id": self._parties.index(half.peer),
            "goodness": min(round(1000 * half.took_ms), 2**31 - 1),
        }  # fmt: skip
        if not isinstance(half.qubit, Qubit):
            return LinkLayerOKTypeM(measurement_outcome=half.qubit, measurement_basis=half.basis, **common)
        self._qubits[place := self._get_unused_physical_qubit()] = half.qubit
        return LinkLayerOKTypeK(logical_qubit_id=place, **common)


class SiteController(QNodeController):
    def __init__(self, party: Party, parties: list[str]) -> None:
        super().__init__(party.name, party=party, parties=parties)
        self.party = party
        self.executor: SiteExecutor = self._executor

    @classmethod
    def _get_executor_class(cls, flavour: object = None) -> type[SiteExecutor]:
        return SiteExecutor

    def stop(self) -> None:
        """The party may open another connection."""

    def _mark_message_finished(self, msg_id: int, msg: object) -> None:
        """Its sender has waited for that."""
