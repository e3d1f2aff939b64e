"""One test case: a scenario, what outside clients send during it, and when disks are full."""

from collections.abc import Sequence
from pathlib import Path
from typing import Final, NamedTuple

import msgspec
from msgspec import Struct

from swapchain.client_protocol.messages import Ask, Cancel, Submit
from swapchain.errors import BadInput
from swapchain.formats.scenario_model import Scenario
from swapchain.scenario.load import load_scenario
from swapchain.scenario.write import write_scenario

SCRIPT_FILE: Final = "script.json"


class ClientStep(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """What the client at one site does. With no command, it reconnects and reads its whole history again."""

    at_ms: float
    site: str
    command: Submit | Ask | Cancel | None = None
    after_pairs: int = 0  # from `at_ms` on, wait until this site has seen so many pairs of the request
    probe: bool = False  # tests recovery, and is sent again for as long as it is refused as `unreachable`

    def __post_init__(self) -> None:
        """Like a built-in client, it takes any grade unless it says otherwise. Stored cases rely on that."""
        if isinstance(self.command, Submit) and self.command.confirmed is None:
            self.command.confirmed = False


class FullDisk(Struct, frozen=True, forbid_unknown_fields=True):
    at_ms: float
    site: str
    for_ms: float


class Script(Struct, frozen=True, forbid_unknown_fields=True):
    """The part of a case that a scenario cannot say."""

    steps: tuple[ClientStep, ...] = ()
    full_disks: tuple[FullDisk, ...] = ()
    summaries: bool = (
        False  # Sites write one after some of their clients' events, which few cases reach otherwise.
    )

    def sites(self) -> set[str]:
        peers = {step.command.peer for step in self.steps if step.command}
        return peers | {step.site for step in self.steps} | {full.site for full in self.full_disks}


class Case(NamedTuple):
    scenario: Scenario
    script: Script = Script()


def write_case(case: Case, folder: Path) -> Path:
    """Writes a scenario folder with the script in it, and returns that folder."""
    write_scenario(case.scenario, folder)
    (folder / SCRIPT_FILE).write_bytes(msgspec.json.format(msgspec.json.encode(case.script)) + b"\n")
    return folder


def load_case(folder: Path, overrides: Sequence[str] = ()) -> Case:
    scenario, file = load_scenario(folder, overrides), folder / SCRIPT_FILE
    try:
        script = msgspec.json.decode(file.read_text(encoding="utf-8-sig"), type=Script)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise BadInput(f"{file}: is not a script that `swapchain explore` wrote: {error}") from None
    if unknown := script.sites() - {node.name for node in scenario.nodes if node.endpoint}:
        raise BadInput(f"{file}: {min(unknown)!r} is not one of the scenario's sites")
    return Case(scenario, script)
