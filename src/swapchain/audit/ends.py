"""One end of a pair, as the checks on its ledger see it."""

from math import nan
from typing import Final

from swapchain.audit.rows import NEVER, NONE


class End:
    """An `END` row."""

    def __init__(
        self, row: tuple[int, int, int, int, int, bool, int, int, int, int, int, int, int, float, float]
    ) -> None:
        (
            self.chain, self.node, self.far, self.request, self.grade, self.joined, self.hops, self.loaded,
            self.opened, self.expiry, self.correction, self.basis, self.bit, self.ceiling, self.fidelity,
        ) = row  # fmt: skip


UNSEEN: Final = End((0, 0, 0, 0, 0, False, 0, NONE, NEVER, NONE, 0, 0, 0, nan, nan))
