"""`faults/live.json`, as the auditor and the reports read it: what was given to the live cluster."""

from msgspec import Struct

from swapchain.files.durable import read_json
from swapchain.files.presence import exists
from swapchain.formats.folder import RunFolder
from swapchain.formats.scenario_model import Fault


class LiveFaults(Struct):
    faults: dict[int, Fault] = {}  # by number, which counts on from the scenario's
    healed: int = -1
    earlier_heals: list[int] = []

    @classmethod
    def read(cls, folder: RunFolder) -> "LiveFaults":
        file = folder.path / "faults" / "live.json"
        return read_json(file, cls) if exists(file) else cls()

    def heals(self) -> list[int]:
        """Their times."""
        return sorted({*self.earlier_heals, self.healed} - {-1})
