"""Attaches a program to one site of a running cluster. `swapchain.client.aio` is the same for asyncio.

with connect("lab", "west") as site:
    request = site.submit("east", kind="measure", pairs=100)
    pairs = [event for event in site.follow(request) if isinstance(event, Delivered)]
"""

from swapchain.client.blocking import Site, connect
from swapchain.client.cursor import Cursor
from swapchain.client_protocol.messages import (
    Accepted,
    Basis,
    Delivered,
    Ended,
    Event,
    Opened,
    Pauli,
    Qubit,
    Refusal,
    Request,
    Status,
    Void,
)

__all__ = [
    "Accepted", "Basis", "Cursor", "Delivered", "Ended", "Event", "Opened", "Pauli", "Qubit", "Refusal",
    "Request", "Site", "Status", "Void", "connect", "correct",
]  # fmt: skip


def correct(bit: int, basis: Basis, pauli: Pauli) -> int:
    """The bit that a measurement would have given, had the Pauli gate been applied first.

    So the receiver of a teleported state can measure within its lease, and correct when the outcome comes.
    """
    return bit ^ (pauli not in ("I", basis))
