"""What the council holds against a machine of a cluster that stays up.

The map has one such record for each machine that has ever been in trouble. Only `decisions/health.py` writes it.
Takeovers, handovers, the choice of holders and voters, and `status` all read it, so they agree on who is fit.
"""

from typing import Final

from msgspec import Struct

_PROBATION: Final = 15.0  # wall seconds, the first time
_MOST_DOUBLINGS: Final = 5


class Health(Struct, frozen=True, omit_defaults=True):
    bad_disk: bool = False  # its host says that its disk is full, fails or hangs
    cut_off: bool = False  # the leader hears it, but it and some other machine cannot call each other
    flapping: bool = False  # it has fallen silent again and again, and its probation is not over
    flaps: int = 0  # how often it has been found flapping
    evictions: int = 0  # how often the leader has ended its shards

    @property
    def is_fit(self) -> bool:
        """Whether it may be given nodes and copies."""
        return not (self.bad_disk or self.cut_off or self.flapping)

    @property
    def probation_s(self) -> float:
        """For how long a flapping machine must be heard steadily. It doubles, so that none goes back and forth."""
        return _PROBATION * (1 << min(max(self.flaps - 1, 0), _MOST_DOUBLINGS))


SOUND: Final = Health()
