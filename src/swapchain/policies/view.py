"""What a relay knows of one circuit. Times are microseconds.

The route's nodes have places 0 to `hops`. The left side leads to place 0, which is the end that booked the circuit.
"""

from typing import Final

from mypy_extensions import mypyc_attr

from swapchain.policies.node_view import NodeView

LEFT: Final = 0
RIGHT: Final = 1


@mypyc_attr(acyclic=True)
class Segment:
    """A half that the relay holds, and the links that it is known to be joined to. It may already reach further."""

    def __init__(
        self, key: int, side: int, far: int, links: int, age: int, waited: int, fidelity: float, rounds: int = 0,
        purifiable: bool = False,
    ) -> None:  # fmt: skip
        self.key: Final = key  # tells it from the other halves on its side
        self.side: Final = side
        self.far: Final = far  # the place of its other end
        self.links: Final = links
        self.age: Final = age  # of its oldest link
        self.waited: Final = waited  # since the relay heard that it reaches `far`
        self.fidelity: Final = fidelity  # as expected now
        self.rounds: Final = rounds  # the purifications that it has come through since it last grew
        self.purifiable: Final = (
            purifiable  # not if the scenario forbids it, or if the far half has been measured
        )

    @property
    def level(self) -> int:
        """Its nesting level: 0 for one link, 1 for two, 2 for up to four, and so on."""
        return (self.links - 1).bit_length()


class View(NodeView):
    def __init__(
        self, place: int, hops: int, reach: tuple[int, int], left: list[Segment], right: list[Segment],
        seed: int = 0, now: int = 0,
    ) -> None:  # fmt: skip
        super().__init__(now, seed)
        self.place: Final = place
        self.hops: Final = hops
        self.reach: Final = reach  # the two places that this relay joins in the plan's nesting tree
        self.left: Final = left  # in the order of their loads
        self.right: Final = right
