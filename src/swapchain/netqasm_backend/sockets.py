"""The classical sockets that an application imports from `netqasm.sdk.external`."""

from typing import Any, Final

from netqasm.sdk.classical_communication import broadcast_channel, socket

from swapchain.netqasm_backend.external import controller_of
from swapchain.netqasm_backend.values import snapshot

_POLL_MS: Final = 1.0  # that a look for a message takes, or a program that polls would stop time


class BroadcastChannel(broadcast_channel.BroadcastChannel):
    def __init__(
        self, app_name: str, remote_app_names: list[str], socket_id: int = 0, timeout: float | None = None,
        use_callbacks: bool = False, log_config: object = None,
    ) -> None:  # fmt: skip
        self.use_callbacks = use_callbacks
        self._party, self._peers, self.id = controller_of(app_name).party, list(remote_app_names), socket_id
        if any(self._party.company.desk(peer) is self._party.desk for peer in self._peers):
            raise ValueError(f"{app_name} cannot have a socket to itself")

    @property
    def use_callbacks(self) -> bool:
        return False

    @use_callbacks.setter
    def use_callbacks(self, wanted: bool) -> None:
        if wanted:
            raise NotImplementedError("swapchain's sockets have no callbacks; call `recv`")

    def send(self, msg: object) -> None:
        for peer in self._peers:
            self._party.send(peer, self.id, snapshot(msg))

    def recv(self, block: bool = True, timeout: float | None = None) -> tuple[str, Any]:
        """`timeout` is in simulated seconds."""
        party, peers = self._party, self._peers
        letters = {peer: party.desk.letters[peer, self.id] for peer in peers}

        def senders() -> list[str]:
            return [peer for peer in peers if party.has_letter(peer, self.id)]

        if block and timeout is None:
            if not party.wait(senders, lambda: any(letters.values()), peers):
                left = all(party.company.desk(peer).finished for peer in peers)
                raise ConnectionError(
                    f"it waits for a message from {' or '.join(peers)}, who {'has finished' if left else 'waits too'}"
                )
        elif not party.wait_within(senders, 1000 * (timeout or 0) if block else _POLL_MS):
            raise (TimeoutError if block else RuntimeError)("no message has come")
        return (sender := senders()[0]), letters[sender].popleft().content


class Socket(BroadcastChannel, socket.Socket):
    def __init__(self, app_name: str, remote_app_name: str, *given: Any, **named: Any) -> None:
        super().__init__(app_name, [remote_app_name], *given, **named)
        self.app_name, self.remote_app_name = app_name, remote_app_name

    def recv(self, block: bool = True, timeout: float | None = None, maxsize: int | None = None) -> Any:
        return super().recv(block, timeout)[1]

    send_silent = send_structured = BroadcastChannel.send
    recv_silent = recv_structured = recv
