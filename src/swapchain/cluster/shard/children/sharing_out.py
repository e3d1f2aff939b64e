"""Shares a piece of work among child processes, where threads would only take turns."""

from contextlib import suppress
from typing import TypeVar

from swapchain.cluster.control.child_messages import Command, Done
from swapchain.cluster.control.fork_server import ForkServer
from swapchain.errors import RunFailed

_Share = TypeVar("_Share", bound=Command)


def share_out(fork_server: ForkServer, shares: list[_Share]) -> list[_Share]:
    """Each is the only command to a child. Returns those that no child has finished, which are left to the caller."""
    children, left = [], shares.copy()
    with suppress(RunFailed):  # No more processes can be started.
        for share in shares:
            children.append((share, fork_server.spawn(share)))
    for share, child in children:
        if isinstance(child.pipe.receive(), Done):
            left.remove(share)
        fork_server.reap(child)
    return left
