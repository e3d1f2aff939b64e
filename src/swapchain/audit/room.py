"""Whether a run's disk has room for it: to go on before the audit has caught up, and to get to its end."""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from shutil import disk_usage
from time import monotonic
from typing import Final

from swapchain.audit.schedule import LEAST_BYTES
from swapchain.files.held_folder import with_names
from swapchain.files.presence import matching

_BLOCK: Final = 512  # bytes, in which Linux counts the room that a file takes
_COUNT_EVERY: Final = 2.0  # wall seconds
_NOTABLE: Final = 0.03  # a change in the free room, after which the files are counted at once
_LEAST_SHARE: Final = 0.1  # of the free room. To wait for a smaller backlog would leave no time to run
_TRACES: Final = ("traces/*.trace", "copies/*-traces-*")
_RENEWED: Final = ("checkpoints/*/*", "audit/*/*-waiting/*/*", "copies/*-checkpoints-*", "copies/*-audit-*")
_LASTING: Final = ("disks/*.db", "results/*", "copies/*-writes-*", "copies/*-results-*")
_SAMPLE: Final = 0.02  # of the free room, which must have been used before the rest is foretold


def _taken(folder: Path, patterns: Iterable[str]) -> int:
    total = 0
    with suppress(FileNotFoundError):
        for file in [file for pattern in patterns for file in matching(folder, pattern)]:
            with suppress(FileNotFoundError):
                total += file.stat().st_blocks * _BLOCK
    return total


class Room:
    """The *backlog* is what the audit could free in this folder: its traces, and its copies of any machine's.

    To free it takes a checkpoint, a round's files and the copies of both, so they must fit beside it.
    The folders of all the run's `machines` may be on this disk.
    """

    def __init__(self, folder: Path, most_backlog: float, machines: int = 1) -> None:
        self._folder, self._most_backlog, self._machines = folder, most_backlog, machines
        self._stays = 0  # bytes of traces that the audit has failed to free
        self._backlog = 0
        self._room = 0  # for the backlog and the renewed files, when the backlog last shrank
        self._most_renewed = 0  # bytes of the files that each checkpoint or round replaces
        self._is_short, self._next_count, self._counted_free = False, 0.0, 0

    def is_short(self) -> bool:
        """Whether the run must wait for the audit. It is cheap to ask often."""
        free = disk_usage(self._folder).free
        if monotonic() >= self._next_count or abs(free - self._counted_free) > _NOTABLE * free:
            self._next_count, self._counted_free = monotonic() + _COUNT_EVERY, free
            self._count(free)
        return self._is_short

    def _count(self, free: int) -> None:
        self._stays = min(self._stays, held := _taken(self._folder, _TRACES))
        has_shrunk, self._backlog = held - self._stays < self._backlog, held - self._stays
        self._most_renewed = max(self._most_renewed, renewed := _taken(self._folder, _RENEWED))
        self._room = max(free + renewed + self._backlog, 0 if has_shrunk else self._room)
        of_all = min(self._room - free - renewed, self._machines * self._backlog)
        is_worth_a_wait = of_all >= max(LEAST_BYTES, _LEAST_SHARE * free)
        self._is_short = self._backlog > self._most_backlog or (
            is_worth_a_wait and free + renewed < 2 * of_all + self._most_renewed
        )

    def give_up(self) -> None:
        """The audit has freed all that it can, so to wait longer would not help."""
        self._stays, self._is_short = _taken(self._folder, _TRACES), False


class Forecast:
    """Foretells from their growth whether a run's ledgers and results will fit, and its traces if it keeps them."""

    def __init__(self, folder: Path, end: int, keeps_traces: bool) -> None:
        self.warning = ""
        self._folder, self._end, self._keeps_traces = folder, end, keeps_traces
        self._first: tuple[int, int] | None = None  # a simulated time, and the bytes then
        self._next_count = 0.0

    def look(self, time: int) -> bool:
        """Returns whether it has just made its `warning`, which it does only once."""
        if self.warning or monotonic() < self._next_count:
            return False
        self._next_count = monotonic() + _COUNT_EVERY
        traces, lasting = _taken(self._folder, _TRACES), _taken(self._folder, _LASTING)
        room = disk_usage(self._folder).free + (0 if self._keeps_traces else traces)
        lasting += traces * self._keeps_traces
        then, before = self._first = self._first or (time, lasting)
        if time <= then or lasting - before < _SAMPLE * room:
            return False
        needed = (lasting - before) * (self._end - time) / (time - then)
        needed += (needed + traces) * self._keeps_traces  # for the last audit
        if needed > room:
            what = "traces, ledgers and audit" if self._keeps_traces else "ledgers and results"
            self.warning = (
                f"{with_names(str(self._folder))}: the disk is too small for this run. At their present rate, its "
                f"{what} need another {needed / 1e6:,.0f} MB, and there is room for {room / 1e6:,.0f} MB. "
                "Make room, or the run will stop early."
            )
        return bool(self.warning)
