"""How a trace describes a route that its site has booked. ROUTE records hold this as MessagePack."""

from typing import Final

from msgspec import Struct

ROUTES_FROM_FORMAT: Final = 5  # of the run folder


class CircuitTerms(Struct, array_like=True, frozen=True):
    policy: str  # a built-in one's name, or the scenario's "module:name"
    nesting: str  # as `swapchain plan` writes it
    cutoff: int | None  # microseconds
    stages: tuple[tuple[int, int, int], ...]  # two places that are to purify, and their rounds


class BookedRoute(Struct, array_like=True, frozen=True):
    nodes: tuple[int, ...]  # from the end that booked it
    circuit: CircuitTerms | None = None  # None for chains
