"""The connection that an application imports from `netqasm.sdk.external`."""

from collections.abc import Callable
from threading import current_thread
from typing import Any, Final

from netqasm.backend.messages import deserialize_host_msg
from netqasm.sdk.builder import Builder
from netqasm.sdk.connection import BaseNetQASMConnection
from netqasm.sdk.futures import Future
from netqasm.sdk.network import NetworkInfo

from swapchain.netqasm_backend.executor import SiteController

# An application names itself to NetQASM's classes, so they find its party here.
NODES: Final[dict[str, str]] = {}  # by party
CONTROLLERS: Final[dict[str, SiteController]] = {}


def controller_of(party: str) -> SiteController:
    """A party's thread has its name."""
    _Parties.get_node_name_for_app(party)
    if (caller := current_thread().name) in NODES and caller != party:
        raise ValueError(f"{caller} cannot act as {party}")
    return CONTROLLERS[party]


class _Parties(NetworkInfo):
    @classmethod
    def get_node_id_for_app(cls, app_name: str) -> int:
        return cls._get_node_id(cls.get_node_name_for_app(app_name))

    @classmethod
    def get_node_name_for_app(cls, app_name: str) -> str:
        if app_name not in NODES:
            raise ValueError(f"the application has no party {app_name!r}")
        return NODES[app_name]

    @classmethod
    def _get_node_id(cls, node_name: str) -> int:
        return list(NODES.values()).index(node_name)

    @classmethod
    def _get_node_name(cls, node_id: int) -> str:
        return list(NODES.values())[int(node_id)]


class _Builder(Builder):
    """For `expect_psi_plus`, NetQASM's own corrects the qubit at address 0, wherever the half is."""

    def _build_cmds_epr_generic(self, instruction: object, operands: list[object], *rest: object) -> None:
        self._addresses = operands[0]  # the array that says where the latest call's halves go
        super()._build_cmds_epr_generic(instruction, operands, *rest)

    def _get_raw_bell_state(self, results: object, index: Any, target: object) -> object:
        self._address = Future(self._connection, self._addresses, index.reg)
        return super()._get_raw_bell_state(results, index, target)

    def _build_cmds_epr_keep_corrections_single_pair(
        self, state: object, qubit: object, params: object
    ) -> None:
        self.subrt_add_pending_commands(self._address.get_load_commands(qubit))
        super()._build_cmds_epr_keep_corrections_single_pair(state, qubit, params)


class NetQASMConnection(BaseNetQASMConnection):
    def __init__(self, app_name: str, node_name: str | None = None, *given: Any, **named: Any) -> None:
        self.controller, self._is_open = controller_of(app_name), True
        if node_name not in (None, app_name, NODES[app_name]):
            raise ValueError(f"{app_name} is at the node {NODES[app_name]!r}, and not at {node_name!r}")
        super().__init__(app_name, None, *given, **named)
        self.builder.__class__ = _Builder

    def block(self) -> None:
        """Every subroutine has already run."""

    def close(self, clear_app: bool = True, stop_backend: bool = False, exception: bool = False) -> None:
        if self._is_open:
            self._is_open = False
            super().close(True, stop_backend, exception)

    def commit_subroutine(
        self, subroutine: Any, block: bool = True, callback: Callable[[], None] | None = None
    ) -> None:
        """It is not turned into bytes, in which flavours share numbers and large operands wrap round."""
        subroutine.app_id = self.app_id
        self.controller.executor.consume_execute_subroutine(subroutine)
        if callback:
            callback()

    def _get_network_info(self) -> type[_Parties]:
        return _Parties

    def _commit_serialized_message(self, raw_msg: bytes, block: bool = True, callback: None = None) -> None:
        list(self.controller.handle_netqasm_message(0, deserialize_host_msg(raw_msg)))
