"""Carries out NetQASM's quantum instructions at a site. The classical ones are its own executor's."""

from collections.abc import Iterator
from math import pi
from typing import Any, Final

from netqasm.backend.qnodeos import QNodeController
from netqasm.lang.instr.flavour import VanillaFlavour
from netqasm.sdk.shared_memory import SharedMemoryManager

from swapchain.client import Qubit, aio
from swapchain.client_protocol.messages import GateName
from swapchain.netqasm_backend.bases import turns, undone
from swapchain.netqasm_backend.link_layer import PairExecutor
from swapchain.netqasm_backend.party import Party, rotate

_RENAMED: Final[dict[str, GateName]] = {"rot_x": "rx", "rot_y": "ry", "rot_z": "rz", "cphase": "cz"}
_IN_A_BASIS: Final = ("meas_basis", "meas_basis_yzy", "meas_basis_zxz")  # by NetQASM's number for their axes
_KNOWN: Final = VanillaFlavour().name_map.keys() - {"breakpoint"}


class SiteExecutor(PairExecutor):
    def __init__(self, party: Party, **given: Any) -> None:
        super().__init__(party, **given)
        self._instruction_handlers.update(dict.fromkeys(_IN_A_BASIS, self._instr_meas))

    def execute_subroutine(self, subroutine: Any) -> Iterator[None]:
        if unknown := {each.mnemonic for each in subroutine.instructions} - _KNOWN:
            raise NotImplementedError(
                f"swapchain has no instruction {' or '.join(sorted(unknown))}; "
                "it runs the vanilla flavour, without breakpoints, so leave out any `compiler`"
            )
        yield from super().execute_subroutine(subroutine)

    def qubit_at(self, app_id: int, address: int) -> Qubit:
        place = self._get_position(app_id=app_id, address=address)
        if place not in self._qubits:
            self._qubits[place] = self._party.run(aio.Site.qubit)
        return self._qubits[place]

    def _apply(self, gate: GateName, subroutine_id: int, *addresses: int, angle: float | None = None) -> None:
        qubits = [self.qubit_at(self._get_app_id(subroutine_id), address) for address in addresses]
        self._party.run(lambda site: site.apply(_RENAMED.get(gate, gate), *qubits, angle=angle))

    # An operand may be an earlier outcome, which is 0 to all but `int`.

    def _set_register(self, app_id: int, register: object, value: int) -> None:
        super()._set_register(app_id, register, int(value))

    def _get_rotation_angle_from_operands(self, app_id: int, n: int, d: int) -> float:
        return float(int(n) * pi / 2 ** int(d))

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
            qubits = [self.qubit_at(self._get_app_id(subroutine_id), each) for each in (address2, address1)]
            self._qubits.update(
                zip(self._get_positions(subroutine_id, [address1, address2]), qubits, strict=True)
            )
        else:
            self._apply(instr.mnemonic, subroutine_id, address1, address2)

    def _do_meas(self, subroutine_id: int, q_address: int) -> int:
        """The qubit is left in the state that was found, unless the next instruction frees it."""
        line = self._program_counters[subroutine_id]
        instr, *after = self._subroutines[subroutine_id].instructions[line : line + 2]
        keep = not (after and after[0].mnemonic == "qfree" and after[0].reg == instr.qreg)
        qubit = self.qubit_at(self._get_app_id(subroutine_id), q_address)
        *angles, halvings = [int(each.value) for each in instr.operands[2:]] or [0]
        basis = turns(_IN_A_BASIS.index(instr.mnemonic), angles, halvings) if angles else ()

        async def measure(site: aio.Site) -> int:
            await rotate(site, qubit, basis)
            bit = await site.measure(qubit, keep=keep)
            await rotate(site, qubit, undone(basis) if keep else ())
            return bit

        if not keep:
            del self._qubits[self._get_position(subroutine_id, q_address)]
        return self._party.run(measure)

    def _clear_phys_qubit_in_memory(self, physical_address: int) -> None:
        if qubit := self._qubits.pop(physical_address, None):
            self._party.free(qubit)

    def _clear_shared_memory(self, app_id: int) -> None:
        """The party's next connection has the same number."""
        super()._clear_shared_memory(app_id)
        del SharedMemoryManager._MEMORIES[self.name, app_id]  # noqa: SLF001


class SiteController(QNodeController):
    def __init__(self, node: str, party: Party) -> None:
        super().__init__(node, party=party)
        self.party = party
        self.executor: SiteExecutor = self._executor

    @classmethod
    def _get_executor_class(cls, flavour: object = None) -> type[SiteExecutor]:
        return SiteExecutor

    def stop(self) -> None:
        """The party may open another connection."""

    def _mark_message_finished(self, msg_id: int, msg: object) -> None:
        """Its sender has waited for that."""
