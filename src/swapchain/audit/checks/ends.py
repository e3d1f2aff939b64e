"""One end of a pair, as the checks on its ledger see it."""

from math import nan
from typing import Final

from swapchain.audit.rows import JOINED, NEVER, NONE, UNKNOWN_THERE


class End:
    """An `END` row."""

    def __init__(
        self, row: tuple[int, int, int, int, int, int, int, int, int, int, int, int, int, float, float]
    ) -> None:
        (
            self.chain, self.node, self.far, self.request, self.grade, flags, self.hops, self.loaded,
            self.opened, self.expiry, self.correction, self.basis, self.bit, self.ceiling, self.fidelity,
        ) = row  # fmt: skip
        self.joined, self.unknown_there = flags & JOINED > 0, flags & UNKNOWN_THERE > 0


UNSEEN: Final = End((0, 0, 0, 0, 0, 0, 0, NONE, NEVER, NONE, 0, 0, 0, nan, nan))
