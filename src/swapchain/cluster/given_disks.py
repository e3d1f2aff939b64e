"""Which run a whole `disks/` is of. It may be all that was backed up, so a new folder may go on from it."""

from contextlib import suppress
from typing import Final

from msgspec import Struct

from swapchain.cluster.run_dir import fingerprint
from swapchain.conversion.run_identity import known_part
from swapchain.errors import BadInput
from swapchain.files.durable import read_json, summed_json, write_durably
from swapchain.files.presence import exists, matching
from swapchain.formats.folder import RunFolder
from swapchain.formats.scenario_model import Scenario
from swapchain.storage.last_write import WriteNote
from swapchain.storage.store import NO_WRITE

_FILE: Final = "run"


class _Run(Struct):
    run_id: str
    scenario: bytes  # its fingerprint


def other_disks(folder: RunFolder) -> BadInput:
    return BadInput(
        f"{folder.disks}: is of another run or history than the rest of its folder. "
        "Put back the right one, or restore the whole folder"
    )


def names_its_run(folder: RunFolder) -> bool:
    return _noted(folder) is not None


def note_run(folder: RunFolder, scenario: Scenario) -> None:
    """Before any site starts."""
    file, run = folder.disks / _FILE, summed_json(_Run(folder.run_id(), fingerprint(scenario)))
    if not exists(file) or file.read_bytes() != run:
        write_durably(file, run)


def may_be_given(folder: RunFolder) -> bool:
    """Whether its `disks/` says what it is, and the folder has never had a ledger of its own."""
    notes = map(WriteNote, matching(folder.path, "traces/*.written"))
    return names_its_run(folder) and all(note.read() == NO_WRITE for note in notes)


def take_their_run(folder: RunFolder, alone: bool) -> None:
    """Raises if they are another run's, unless the folder can become that run. Clients then notice the change."""
    if (run := _noted(folder)) and not ((own := known_part(folder)) and run.run_id.startswith(own)):
        if not (alone and may_be_given(folder)) or run.scenario != fingerprint(folder.scenario()):
            raise other_disks(folder)
        # So it counts as a restored backup, whose traces may tell nothing of its ledgers.
        (folder.path / "scenario.json").touch()
        (folder.path / "engine.json").unlink(missing_ok=True)
        folder.set_run_id(run.run_id)


def _noted(folder: RunFolder) -> _Run | None:
    with suppress(FileNotFoundError, BadInput):
        return read_json(folder.disks / _FILE, _Run)
    return None
