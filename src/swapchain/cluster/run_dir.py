"""A host's run folder: making it, and finding the hosts from it."""

import os
import secrets
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Final

from msgspec import Struct, json, to_builtins
from msgspec.structs import replace

from swapchain.cluster.config import Machine, RunOptions
from swapchain.errors import BadInput
from swapchain.files.durable import read_json, write_durably
from swapchain.files.place import Place
from swapchain.files.presence import exists, matching
from swapchain.files.space import overwrite_in_place, succeeds
from swapchain.formats.folder import RunFolder
from swapchain.formats.scenario_model import Scenario

_MODES: Final = {"key": 0o600, "cluster.json": 0o644}


class ClusterInfo(Struct, rename={"options": "terms"}):
    """`cluster.json`: where the hosts listen. The key that they ask for is in `key`."""

    machines: tuple[Machine, ...]  # none in a restored folder that has not been started
    options: RunOptions
    rank: int | None  # whose folder this is; None for a launcher's, which holds no node's files
    alone: bool = False  # one machine, whose port the system picked
    place: Place | None = None  # of the folder in which this was written

    def is_of(self, path: Path) -> bool:
        """False for a copy, whose addresses and key lead to the original's hosts."""
        return self.place is None or (self.place.matches(Place.of(path)) and not self._is_put_aside(path))

    def is_written_in(self, path: Path) -> bool:
        """False for any copy, even one that has taken the original's name."""
        return self.place is not None and self.place.is_same_file(Place.of(path))

    def with_folders_of(self, path: Path, machines: tuple[Machine, ...]) -> tuple[Machine, ...]:
        """For a launcher's folder that may have been moved or copied, with those of the machines that joined in it."""
        if self.place is None or (was := Path(os.fsdecode(self.place.path))) == path.resolve():
            return machines

        def followed(machine: Machine) -> Machine:
            folder = Path(machine.joined_in).resolve()
            if not machine.joined_in or machine.drained or folder.is_relative_to(path.resolve()):
                return machine
            if folder.is_relative_to(was):
                return replace(machine, joined_in=str(path.absolute() / folder.relative_to(was)))
            if self.is_written_in(path):
                return machine
            raise BadInput(
                f"{path}: is a copy of {was}, whose machine {machine} has the original's files in {folder}. "
                "Put the copy in the original's place, or start each machine with `swapchain host` and its own copy"
            )

        return tuple(map(followed, machines))

    def _is_put_aside(self, path: Path) -> bool:
        """Whether a host's folder has given its name to another, whose host may have the same address and key."""
        if self.place is None or self.rank is None or self.alone:
            return False
        home = Path(os.fsdecode(self.place.path))
        same_machine = self.place.machine == Place.of(path).machine
        try:
            return same_machine and is_used(home) and not home.samefile(path)
        except PermissionError:
            return False


def is_used(path: Path) -> bool:
    return exists(path / "cluster.json")


def read_cluster_info(path: Path) -> ClusterInfo:
    if not is_used(path):
        raise BadInput(f"{path}: is not the folder of a cluster: it has no cluster.json")
    return read_json(path / "cluster.json", ClusterInfo)


def write_cluster_info(path: Path, info: ClusterInfo, key: bytes) -> None:
    write_durably(path / "key", key.hex().encode() + b"\n", _MODES["key"])
    content = to_builtins(replace(info, place=Place.of(path)))
    if info.options.drop_traces is None:  # the first releases refuse that, and an upgrade may yet be given up
        del content["terms"]["drop_traces"]
    write_durably(path / "cluster.json", json.encode(content))


def note_cluster_info(path: Path) -> Callable[[], None]:
    """Returns what puts it back, with the key, for a host that is not let in. Commands need it while that waits."""
    before = {name: (path / name).read_bytes() for name in _MODES if exists(path / name)}

    def put_back() -> None:
        for name, content in before.items():
            succeeds(partial(write_durably, path / name, content, _MODES[name]))

    return put_back


def read_key(path: Path) -> bytes:
    try:
        key = bytes.fromhex(path.read_text())
    except (OSError, ValueError) as error:
        raise BadInput(f"{path}: is not a key: {error}") from None
    if len(key) < 16:
        raise BadInput(
            f"{path}: a key has at least 32 hexadecimal digits; make one with `openssl rand -hex 32`"
        )
    return key


def new_key() -> bytes:
    return secrets.token_bytes(32)


def make_folder(path: Path, scenario: Scenario, has_peers: bool) -> None:
    """For a folder that is not used."""
    if not _never_started(path, scenario):
        folder = RunFolder.create(path, scenario, "run", "" if has_peers else None)
        for part in (path, *matching(path, "*/")):
            overwrite_in_place(part)
        folder.sync_header()


def _never_started(path: Path, scenario: Scenario) -> bool:
    """Whether a host made the folder for this scenario, and ended while it waited for the other machines."""
    try:
        folder = RunFolder(path)
        same = folder.header().engine == "run" and fingerprint(folder.scenario()) == fingerprint(scenario)
    except (BadInput, OSError):
        return False
    return same and not any(matching(path, "*/*"))


def fingerprint(scenario: Scenario) -> bytes:
    return scenario.digest()[:8]


def scratch_of(folder: RunFolder, attempt: str) -> Path:
    """Where the phases of one attempt at the audit, or at a round of the live audit, leave their rows."""
    return folder.path / f".audit-attempt-{attempt}"
