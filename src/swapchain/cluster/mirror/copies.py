"""What a machine knows of its copies of each machine's ledgers, its own among them.

A copy is *held* while this host has seen it whole without a break, and only then may it be relied on by itself. A copy
is *in doubt* from the moment that the folder is found to be old or empty until it has been filled again. Each doubt is
a file in `DIR/in-doubt`, named after the rank, so it outlasts the host.
"""

from collections.abc import Collection
from pathlib import Path

from swapchain.cluster.clock.shared import SharedCells
from swapchain.files.durable import sync
from swapchain.files.space import with_reserve
from swapchain.storage.last_write import WriteNote


class Copies:
    """Make it before forking. `mirrored` are the ranks whose ledgers would be in `mirrors.db`."""

    def __init__(self, folder: Path, machines: int, mirrored: Collection[int]) -> None:
        self._doubts = folder / "in-doubt"
        self._machines = machines
        self._mirrored = mirrored
        self._shared = SharedCells(machines + 2)
        cells = self._shared.view()
        self._held, self._last = cells[:machines], cells[machines : machines + 2]
        self._note = WriteNote(folder / "last-mirrored")
        self._last[0], self._last[1] = self._note.read()

    @property
    def last_write(self) -> tuple[int, int]:
        """The site and the time of the write that last went into `mirrors.db`. An older file lacks it."""
        return self._last[0], self._last[1]

    @last_write.setter
    def last_write(self, write: tuple[int, int]) -> None:
        self._last[1] = -1  # in case a kill comes between the two
        self._last[0], self._last[1] = write
        self._note.note(write)  # for the next host

    def held(self) -> list[int]:
        return [rank for rank in range(self._machines) if self._held[rank]]

    def in_doubt(self) -> list[int]:
        return [r for r in range(self._machines) if not self._held[r] and (self._doubts / str(r)).exists()]

    def hold(self, rank: int) -> None:
        self._held[rank] = 1
        self.trust(rank)

    def trust(self, rank: int) -> None:
        if (doubt := self._doubts / str(rank)).exists():
            doubt.unlink(missing_ok=True)
            sync(self._doubts)

    def doubt(self, ranks: Collection[int]) -> None:
        """But for those that have been filled since this host started."""

        def note() -> None:
            self._doubts.mkdir(exist_ok=True)
            for rank in ranks:
                (self._doubts / str(rank)).touch()

        if ranks:
            with_reserve(note)
            sync(self._doubts)
            sync(self._doubts.parent)
            for rank in self.held():
                self.trust(rank)

    def lose_mirrors(self) -> None:
        """`mirrors.db` is missing, damaged or older than it was."""
        for rank in range(self._machines):
            self._held[rank] = 0
        self.doubt(self._mirrored)
        self.last_write = 0, -1
