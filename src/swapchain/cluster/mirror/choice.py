"""Which machines may hold this machine's next mirror: `DIR/mirror.json`.

Only the present mirror, and the *successors* that it has been told of, may. So a machine that has lost its disk can
tell from any mirror whether a machine that is missing could hold a newer one.
"""

from collections.abc import Callable, Iterable
from pathlib import Path

from msgspec import json

from swapchain.cluster.mirror.server import Successors
from swapchain.files.durable import write_durably


class MirrorChoice:
    def __init__(self, folder: Path, others: Iterable[int]) -> None:
        self._file = folder / "mirror.json"
        self._allowed = Successors(0, sorted(others))
        if self._file.exists():
            self._allowed = json.decode(self._file.read_bytes(), type=Successors)

    def allows(self, rank: int) -> bool:
        return rank in self._allowed.ranks

    def adopt(self, mirror: int, announcement: Successors) -> None:
        """What an earlier incarnation told that mirror holds for this one too."""
        if announcement.epoch > self._allowed.epoch:
            self._save(announcement.epoch, {mirror, *announcement.ranks})

    def change(self, mirror: int, successors: list[int], tell: Callable[[Successors], None]) -> None:
        """Until the mirror has answered, either announcement may be its latest, so both must be kept."""
        epoch, allowed = self._allowed.epoch + 1, {mirror, *successors}
        self._save(epoch, allowed.intersection(self._allowed.ranks))
        tell(Successors(epoch, successors))
        self._save(epoch, allowed)

    def _save(self, epoch: int, ranks: set[int]) -> None:
        if (allowed := Successors(epoch, sorted(ranks))) != self._allowed:
            write_durably(self._file, json.encode(allowed))
            self._allowed = allowed
