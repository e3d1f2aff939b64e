"""Carries out NetQASM's instructions that ask for pairs, and waits for each pair where it is first needed."""

from collections import deque
from collections.abc import Callable, Iterator
from typing import Any, Final, NamedTuple

from netqasm.backend.executor import Executor
from netqasm.backend.network_stack import BaseNetworkStack
from netqasm.qlink_compat import LinkLayerOKTypeK, LinkLayerOKTypeM, RandomBasis, RequestType

from swapchain.client import Qubit
from swapchain.netqasm_backend.bases import RANDOM_BASES, Turns, number_of, turns
from swapchain.netqasm_backend.company import Half
from swapchain.netqasm_backend.party import End, Party

_USUAL_DEADLINE_MS: Final = 3_600_000
# Only a subroutine that is written by hand can set these fields of a request.
_UNSUPPORTED: Final = ("minimum_fidelity", "priority", "atomic", "consecutive", "probability_dist")


class _Stack(BaseNetworkStack):
    def __init__(self, party: Party) -> None:
        self._party = party
        self._far_sockets: dict[tuple[int, int], int] = {}

    def setup_epr_socket(self, epr_socket_id: int, remote_node_id: int, remote_epr_socket_id: int) -> None:
        self._far_sockets[remote_node_id, epr_socket_id] = remote_epr_socket_id

    def get_purpose_id(self, remote_node_id: int, epr_socket_id: int) -> int:
        return epr_socket_id

    def put(self, request: Any) -> None:
        fields = request._asdict()
        if unsupported := [name for name, value in fields.items() if value and name.startswith(_UNSUPPORTED)]:
            raise NotImplementedError(f"swapchain's requests for pairs have no {' or '.join(unsupported)}")
        near = End(request.purpose_id, _bases(fields, "local") if request.type != RequestType.K else [])
        far_socket = self._far_sockets[request.remote_node_id, request.purpose_id]
        far = End(far_socket, _bases(fields, "remote") if request.type == RequestType.M else [])
        deadline_ms = request.max_time * 1000.0 ** (request.time_unit - 1) or _USUAL_DEADLINE_MS
        self._party.ask(
            self._party.company.names[request.remote_node_id], request.number, near, far, deadline_ms
        )


def _bases(fields: dict[str, Any], end: str) -> list[Turns]:
    if drawn := RandomBasis(fields[f"random_basis_{end}"]).value:
        return RANDOM_BASES[drawn]
    return [turns(fields[f"rotation_axes_{end}"], [fields[f"rotation_{end}_{n}"] for n in (1, 2, 3)])]


class _Call(NamedTuple):
    """The oldest on its socket that still lacks a pair."""

    peer: str
    socket: int
    incoming: bool
    halves: deque[Half]
    app_id: int
    address: int | None  # of its next half, if that is kept


class PairExecutor(Executor):
    """A node's number is its party's place in the company."""

    def __init__(self, party: Party, **given: Any) -> None:
        super().__init__(**given)
        self.network_stack = _Stack(party)
        self._party, self._names = party, party.company.names
        self._qubits: dict[int, Qubit] = {}  # by physical address

    @property
    def node_id(self) -> int:
        return self._names.index(self._party.name)

    # For a node of one qubit NetQASM writes no instruction to wait, so whatever needs a pair waits for it.

    def _execute_commands(self, subroutine_id: int, commands: object) -> Iterator[None]:
        yield from super()._execute_commands(subroutine_id, commands)
        self._wait_while(lambda: True)

    def _instr_load(self, subroutine_id: int, instr: Any) -> Iterator[None]:
        self._wait_while(lambda: self._get_array_entry(self._get_app_id(subroutine_id), instr.entry) is None)
        yield from super()._instr_load(subroutine_id, instr)

    def _get_position_in_unit_module(self, app_id: int, address: int) -> Any:
        self._wait_while(lambda: not self._has_virtual_address(app_id, address))
        return super()._get_position_in_unit_module(app_id, address)

    def _free_physical_qubit(self, subroutine_id: int, address: int) -> Iterator[None]:
        self._get_position(subroutine_id, address)
        yield from super()._free_physical_qubit(subroutine_id, address)

    def _wait_while(self, is_missing: Callable[[], bool]) -> None:
        while is_missing() and self._calls():
            self._do_wait()

    # In a loop, a call's array still has the results of the last round, which would end its wait.

    def _do_create_epr(self, **call: int) -> None:
        self._forget_results(call)
        super()._do_create_epr(**call)

    def _do_recv_epr(self, **call: int) -> None:
        self._forget_results(call)
        super()._do_recv_epr(**call)

    def _forget_results(self, call: dict[str, int]) -> None:
        arrays, address = (
            self._app_arrays[self._get_app_id(call["subroutine_id"])],
            call["ent_results_array_address"],
        )
        arrays[address, :] = [None] * len(arrays[address, :])

    def _calls(self) -> list[_Call]:
        calls = []
        for incoming, requests in ((False, self._epr_create_requests), (True, self._epr_recv_requests)):
            for (node, socket), waiting in requests.items():
                for data in waiting[:1]:
                    peer, app_id, address = self._names[node], self._get_app_id(data.subroutine_id), None
                    if data.q_array_address is not None and (incoming or data.request.type == RequestType.K):
                        address = self._app_arrays[app_id][
                            data.q_array_address, data.tot_pairs - data.pairs_left
                        ]
                    halves = self._party.desk.halves[peer, socket, incoming]
                    calls.append(_Call(peer, socket, incoming, halves, app_id, address))
        return calls

    def _do_wait(self) -> None:
        """Hands over one half. Those that nobody has asked for yet stay with the party."""
        calls = [
            call
            for call in self._calls()
            if call.address is None or not self._has_virtual_address(call.app_id, call.address)
        ]
        if not calls:
            raise RuntimeError(
                "it waits for a pair that it has not asked for, or whose qubit is still in use"
            )

        def served() -> list[_Call]:
            return [call for call in calls if call.halves and call.halves[0].held is not None]

        if not self._party.wait(
            served, lambda: any(call.halves for call in calls), [call.peer for call in calls]
        ):
            raise ConnectionError("it waits for a pair that no party is left to ask for")
        self._handle_epr_response(self._response(served()[0]))

    def _handle_command_exception(self, exc: Exception, prog_counter: int, traceback_str: str) -> None:
        raise exc

    def _response(self, call: _Call) -> object:
        half = call.halves.popleft()
        if isinstance(half.held, Qubit) == (call.address is None):
            needed = "recv_measure" if half.basis is not None else "recv_keep or recv_rsp"
            raise TypeError(f"{call.peer} has created a pair that needs {needed}")
        pair = half.pair
        common = {
            "create_id": pair.order, "directionality_flag": int(call.incoming),
            "sequence_number": pair.position % 2**31,  # NetQASM has 32 bits, and a restore makes positions larger
            "purpose_id": call.socket, "remote_node_id": self._names.index(call.peer),
            "goodness": max(0, round(1000 * (pair.made_ms - pair.asked_ms))),
        }  # fmt: skip
        if not isinstance(half.held, Qubit):
            basis = number_of(half.basis or ())
            return LinkLayerOKTypeM(measurement_outcome=half.held, measurement_basis=basis, **common)
        self._qubits[place := self._get_unused_physical_qubit()] = half.held
        made = round(1000 * (pair.made_ms - self._party.start_ms))
        return LinkLayerOKTypeK(logical_qubit_id=place, goodness_time=made, **common)
