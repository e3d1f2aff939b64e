"""What the two ends of a pair agree on."""

from typing import Final

from mypy_extensions import i64, mypyc_attr


@mypyc_attr(acyclic=True, free_list_len=1)
class Terms:
    """The grade comes from the plan. A chain's expiry comes from its booking, and a circuit's from the swap results."""

    def __init__(self, grade: i64, expiry: i64, correction: i64, stored: i64) -> None:
        self.grade: Final = grade
        self.expiry: Final = expiry
        self.correction: Final = correction
        # Weighed storage, for the fidelity. A kept half counts as minus its load time, so opening adds the present.
        self.stored: Final = stored
