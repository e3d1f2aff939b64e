"""What the council holds against a machine of a cluster that stays up.

The map has one such record for each machine that has ever been in trouble. `decisions/health.py` writes it, with the
help of `decisions/slowness.py`. Takeovers, handovers, the choice of holders and voters, and `status` all read it, so
they agree on who is fit.
"""

from typing import Final, NamedTuple

from msgspec import Struct

_PROBATION: Final = 15.0  # wall seconds, the first time
_MOST_DOUBLINGS: Final = 5


class Lag(NamedTuple):
    """For how many wall seconds a machine keeps a program waiting."""

    sync_s: float  # until a small write is on its disk
    core_s: float  # until a program that is ready to run has a core

    def exceeds(self, other: "Lag", times: float) -> bool:
        """Whether either wait is over so many times as long as the other's."""
        return self.sync_s > times * other.sync_s or self.core_s > times * other.core_s


class Slowness(Struct, frozen=True, omit_defaults=True):
    """What the leader saw when it last found a machine slow."""

    own: Lag
    usual: Lag  # of most machines
    nodes: int = 0  # that it had
    even_idle: bool = (
        False  # it has since been slow with no nodes and no copies, so its load was not the cause
    )


class Health(Struct, frozen=True, omit_defaults=True):
    bad_disk: bool = False  # its host says that its disk is full, fails or hangs
    cut_off: bool = False  # the leader hears it, but it and some other machine cannot call each other
    flapping: bool = False  # it has fallen silent again and again, and its probation is not over
    flaps: int = 0  # how often it has been found flapping
    evictions: int = 0  # how often the leader has ended its shards
    slow: bool = False  # it has been far slower than most machines, and its probation is not over
    needed: bool = False  # although it is slow, because too few others are left for three copies of a write
    slowdowns: int = 0  # how often it has been found slow. An hour of good service clears this
    slowness: Slowness | None = None  # for as long as it has any slowdowns

    @property
    def is_relieved(self) -> bool:
        """Whether it is to give up its duties because it is slow."""
        return self.slow and not self.needed

    @property
    def is_fit(self) -> bool:
        """Whether it may be given nodes and copies."""
        return not (self.bad_disk or self.cut_off or self.flapping or self.is_relieved)

    @property
    def troubles(self) -> int:
        """How often it has been in trouble. Heirs with fewer come first, so no two pass nodes back and forth."""
        return self.evictions + self.flaps + self.slowdowns

    @property
    def probation_s(self) -> float:
        """For how long a machine that flaps or is slow must do well. It doubles, so that none goes back and forth."""
        return _PROBATION * (1 << min(max(self.flaps + self.slowdowns - 1, 0), _MOST_DOUBLINGS))


SOUND: Final = Health()
