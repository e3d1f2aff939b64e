"""What an application imports from `netqasm.sdk.external`."""

import json
from collections.abc import Callable
from typing import Any, Final

import numpy as np
from netqasm.backend.messages import deserialize_host_msg
from netqasm.sdk.classical_communication import broadcast_channel, socket
from netqasm.sdk.classical_communication.message import StructuredMessage
from netqasm.sdk.connection import BaseNetQASMConnection
from netqasm.sdk.network import NetworkInfo
from numpy.typing import NDArray

from swapchain.netqasm_backend.executor import SiteController

# An application names itself to each of these classes, so they find its party here.
PARTIES: Final[list[str]] = []
CONTROLLERS: Final[dict[str, SiteController]] = {}
_POLL_MS: Final = 1.0  # that a look for a message takes, or a program that polls would stop time


class _Parties(NetworkInfo):
    @classmethod
    def get_node_id_for_app(cls, app_name: str) -> int:
        if app_name not in PARTIES:
            raise ValueError(f"the application has no party {app_name!r}")
        return PARTIES.index(app_name)

    @classmethod
    def get_node_name_for_app(cls, app_name: str) -> str:
        return app_name

    @classmethod
    def _get_node_id(cls, node_name: str) -> int:
        return cls.get_node_id_for_app(node_name)

    @classmethod
    def _get_node_name(cls, node_id: int) -> str:
        return PARTIES[node_id]


class NetQASMConnection(BaseNetQASMConnection):
    def block(self) -> None:
        """Every subroutine has already run."""

    def _get_network_info(self) -> type[_Parties]:
        return _Parties

    def _commit_serialized_message(
        self, raw_msg: bytes, block: bool = True, callback: Callable[[], None] | None = None
    ) -> None:
        list(CONTROLLERS[self.node_name].handle_netqasm_message(0, deserialize_host_msg(raw_msg)))
        if callback:
            callback()


class BroadcastChannel(broadcast_channel.BroadcastChannel):
    def __init__(
        self, app_name: str, remote_app_names: list[str], socket_id: int = 0, timeout: float | None = None,
        use_callbacks: bool = False, log_config: object = None,
    ) -> None:  # fmt: skip
        if use_callbacks:
            raise NotImplementedError("swapchain's sockets have no callbacks; call `recv`")
        self._party, self._peers, self._number = CONTROLLERS[app_name].party, remote_app_names, socket_id

    def send(self, msg: str) -> None:
        for peer in self._peers:
            self._party.run(self._party.send(peer, self._number, msg))

    def recv(self, block: bool = True, timeout: float | None = None) -> tuple[str, str]:
        """`timeout` is in simulated seconds."""
        party = self._party
        queues = {peer: party.messages[peer, self._number] for peer in self._peers}
        within_ms = _POLL_MS if not block else None if timeout is None else 1000 * timeout
        party.wait(lambda: any(queues.values()) or (block and queues.keys() <= party.finished), within_ms)
        for peer, queue in queues.items():
            if queue:
                return peer, queue.popleft()
        if block and timeout is None:
            raise ConnectionError(f"it waits for a message from {' or '.join(queues)}, who has finished")
        raise (TimeoutError if block else RuntimeError)("no message has come")


class Socket(socket.Socket):
    def __init__(self, app_name: str, remote_app_name: str, *given: Any, **named: Any) -> None:
        self.app_name, self.remote_app_name = app_name, remote_app_name
        self._channel = BroadcastChannel(app_name, [remote_app_name], *given, **named)

    def send(self, msg: str) -> None:
        self._channel.send(msg)

    def recv(self, block: bool = True, timeout: float | None = None, maxsize: int | None = None) -> str:
        return self._channel.recv(block, timeout)[1]

    def send_structured(self, msg: StructuredMessage) -> None:
        self.send(json.dumps([msg.header, msg.payload]))

    def recv_structured(self, *given: Any, **named: Any) -> StructuredMessage:
        return StructuredMessage(*json.loads(self.recv(*given, **named)))

    send_silent = send
    recv_silent = recv


def get_qubit_state(qubit: Any, reduced_dm: bool = True) -> NDArray[np.complex128] | None:
    """The qubit's density matrix in this run. None for the whole of an entangled state, which no site can see."""
    qubit.connection.flush()
    controller = CONTROLLERS[qubit.connection.node_name]
    held = controller.executor.qubit_at(qubit.connection.app_id, int(qubit.qubit_id))
    x, y, z = controller.party.run(controller.party.site.peek(held))
    if not reduced_dm and not np.isclose(x * x + y * y + z * z, 1):
        return None
    return np.array([[1 + z, x - 1j * y], [x + 1j * y, 1 - z]], np.complex128) / 2
