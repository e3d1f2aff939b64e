"""Keeps a restarted end from its memories until no other end can rely on a half that it leased before.

Its disk may be old, so it cannot know its leases. Each peer that hears of the restart leases no older chain, and says
until when it holds the leases that it has. Without an answer from every peer, it waits until all halves have faded.
"""

from typing import Final

from swapchain.protocol.context import NodeContext


class RestartWait:
    def __init__(self, context: NodeContext, peers: list[int]) -> None:
        self._context: Final = context
        self._silent: Final = set(peers)
        self._latest = 0

    def on_answer(self, peer: int, leases_end: int) -> None:
        if peer in self._silent:
            self._silent.remove(peer)
            self._latest = max(self._latest, leases_end + 2 * self._context.network.clock_error)
            if not self._silent:
                self._context.usable_from = min(self._context.usable_from, self._latest)
