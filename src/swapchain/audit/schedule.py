"""When a run audits its traces as it goes, so as to drop them. It loads nothing heavy, since a host asks it."""

from collections.abc import Callable
from contextlib import suppress
from math import inf
from operator import sub
from pathlib import Path
from shutil import disk_usage
from time import monotonic
from typing import Final

from swapchain.files.presence import exists

MOST_BYTES: Final = 2_000_000_000  # of traces that a run keeps unasked
_BETWEEN_ROUNDS: Final = (
    0.25  # of that, once they have begun. What no round has read is left to the last audit
)
_MOST_OF_ONE: Final = 200_000_000  # in one trace: a ledger may take ten times that to check at once
MOST_BACKLOG: Final = 4 * MOST_BYTES  # on one machine, at which a run waits for its audit whatever the room
LEAST_BYTES: Final = 10_000_000  # that are worth dropping, however full the disk
_SHARE: Final = 0.2  # of the room that the traces could have. A round needs as much again.
_ROUND_EVERY: Final = 10.0  # wall seconds, from the end of one to the start of the next
_REST: Final = 4  # or so many times as long as the last took: each round carries all the waiting rows
_LOOK_EVERY: Final = 1.0
LEAST_STEP: Final = (
    1000  # microseconds, for an urgent round. Each checkpoint takes a waiting run a few further
)


class RoundSchedule:
    """`drop` is the user's wish, if there is one. `traces` are those of this one of so many machines.

    No round may pass the newest checkpoint. So while one is held up by that, it calls `ask_for_checkpoint`.
    """

    def __init__(
        self, folder: Path, traces: list[Path], drop: bool | None, machines: int = 1,
        ask_for_checkpoint: Callable[[], None] = lambda: None,
    ) -> None:  # fmt: skip
        self._ask_for_checkpoint = ask_for_checkpoint
        self._folder, self._traces, self._machines, self._keep = folder, traces, machines, drop is False
        self.inherited = 0  # the bytes of their earlier parts, which lie in other folders until a round
        self.urgent = False  # the run waits for room, so rounds and checkpoints follow each other at once
        self._asked, self._began, self._resting_until = bool(drop), monotonic(), 0.0
        # The traces' sizes as the last round began.
        self._audited = self._sizes() if exists(folder / "audit") else [0] * len(traces)
        self._until, self._next_look, self._next_round = 0, 0.0, 0.0
        self._before = self._audited, self._until, self.inherited
        self.round_ended()

    def wait_until_large(self) -> None:
        """Whatever the user's wish, the next round comes only once it is needed."""
        self._next_round = inf

    def due(self, limit: Callable[[], int], needed: Callable[[], bool] = bool) -> bool:
        """Whether to start a round up to that time: when the traces have grown large or, if asked to, after a while.

        One that is `needed` for another reason is tried again and again, since a round may be cut short.
        """
        now, urgent = monotonic(), self.urgent
        if self._keep or now < self._resting_until or (now < self._next_look and not urgent):
            return False
        self._next_look = now + _LOOK_EVERY
        if (held_up := (until := limit()) <= self._until + LEAST_STEP * urgent) and urgent:
            self._ask_for_checkpoint()
            return False
        sizes = self._sizes()
        new = list(map(sub, sizes, self._audited))
        room = max(_SHARE * (disk_usage(self._folder).free + sum(new)), LEAST_BYTES)
        # A checkpoint costs the same however few traces it frees, so it waits for as many as the first round does.
        most = MOST_BYTES * (_BETWEEN_ROUNDS if any(self._audited) and not held_up else 1) / self._machines
        large = self.inherited + sum(new) >= min(most, room) or max(new, default=0) >= _MOST_OF_ONE
        asked = self._asked and now >= self._next_round
        if held_up:
            if large or asked:
                self._ask_for_checkpoint()
            return False
        if not (large or asked or urgent or (now >= self._began + _ROUND_EVERY and needed())):
            return False
        self._before = self._audited, self._until, self.inherited
        self._began, self._audited, self._until, self.inherited = now, sizes, until, 0
        return True

    def round_failed(self) -> None:
        """Its records are still to be audited, so it is tried again after a rest."""
        self._audited, self._until, self.inherited = self._before
        self.round_ended()
        self._resting_until = self._next_round

    def round_ended(self) -> None:
        if self.urgent:  # on many machines, traces are dropped only behind a checkpoint that has the round
            self._ask_for_checkpoint()
        now = monotonic()
        self._next_look = now + _LOOK_EVERY
        self._next_round = now + max(_ROUND_EVERY, _REST * (now - self._began))

    def _sizes(self) -> list[int]:
        sizes = [0] * len(self._traces)
        for number, trace in enumerate(self._traces):
            with suppress(FileNotFoundError):
                sizes[number] = trace.stat().st_size
        return sizes
