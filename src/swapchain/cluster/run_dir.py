"""A host's run folder: making it, taking it over again, and finding the hosts from it."""

import fcntl
import os
import secrets
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from msgspec import DecodeError, Struct, json
from msgspec.structs import replace

from swapchain.cluster.config import HostConfig, Machine, RunOptions
from swapchain.errors import BadInput
from swapchain.files.durable import sync, write_durably
from swapchain.files.space import overwrite_in_place
from swapchain.formats.folder import RunFolder, new_run_id
from swapchain.formats.scenario_model import Scenario


class ClusterInfo(Struct, rename={"options": "terms"}):
    """`cluster.json`: where the hosts listen. The key that they ask for is in `key`."""

    machines: tuple[Machine, ...]
    options: RunOptions
    rank: int | None  # whose folder this is; None for a launcher's, which holds no node's files
    alone: bool = False  # one machine, whose port the system picked


def is_used(path: Path) -> bool:
    return (path / "cluster.json").exists()


def read_cluster_info(path: Path) -> ClusterInfo:
    if not is_used(path):
        raise BadInput(f"{path}: is not the folder of a cluster: it has no cluster.json")
    return json.decode((path / "cluster.json").read_bytes(), type=ClusterInfo)


def write_cluster_info(path: Path, info: ClusterInfo, key: bytes) -> None:
    write_durably(path / "key", key.hex().encode() + b"\n", 0o600)
    write_durably(path / "cluster.json", json.encode(info))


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


def open_folder(
    path: Path, scenario: Scenario, machines: tuple[Machine, ...], rank: int | None, resuming: bool = False
) -> RunFolder:
    """A new folder, or one that this very host has used before. A `run` may be resumed on other machines."""
    if not is_used(path):
        if _never_started(path, scenario):
            return RunFolder(path)
        folder = RunFolder.create(path, scenario, "run", "" if machines else None)
        for part in (path, *path.glob("*/")):
            overwrite_in_place(part)
        for name in ("scenario.json", "run.json", "."):
            sync(path / name)
        with suppress(PermissionError):  # a folder that cannot be listed cannot be synced either
            sync(path / "..")
        return folder
    folder, before = RunFolder(path), read_cluster_info(path)
    if fingerprint(folder.scenario()) != fingerprint(scenario):
        raise BadInput(f"{path}: was used for another scenario; leave SCENARIO and --set out to resume it")
    shares = [1.0] if before.alone else [machine.cores for machine in before.machines]
    if resuming and before.options.stay_up:
        raise BadInput(f"{path}: has served outside clients, so it cannot go back; use `swapchain up --out`")
    same = shares == ([machine.cores for machine in machines] or [1.0])
    if not (before.rank == rank and (same or resuming)) and not (resuming and before.alone and rank is None):
        raise BadInput(f"{path}: was used with another hosts file or rank, and holds other nodes' files")
    return folder


def _never_started(path: Path, scenario: Scenario) -> bool:
    """Whether a host made the folder for this scenario, and ended while it waited for the other machines."""
    try:
        folder = RunFolder(path)
        same = folder.header().engine == "run" and fingerprint(folder.scenario()) == fingerprint(scenario)
    except (BadInput, OSError, DecodeError):
        return False
    return same and not any(path.glob("*/*"))


def occupy(config: HostConfig) -> RunFolder:
    folder = open_folder(Path(config.folder), config.scenario, config.machines, config.rank)
    lock_folder(folder)
    if folder.header().run_id is None:
        # The hosts of an older swapchain's run may come back one by one, so each must arrive at the same.
        folder.set_run_id(fingerprint(config.scenario).hex() if config.machines else new_run_id())
    return folder


def lock_folder(folder: RunFolder) -> int:
    """Keep every other host out of it for as long as some process has the descriptor that this returns."""
    lock = os.open(folder.path / "scenario.json", os.O_RDWR)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise BadInput(f"{folder.path}: is in use by a cluster that is up") from None
    return lock


def fingerprint(scenario: Scenario) -> bytes:
    """Equal for scenarios that differ only in where they were read from."""
    # Decoding turns a 50 into the 50.0 that it is in a run folder.
    settled = json.decode(json.encode(replace(scenario, name="", pinned=())), type=Scenario)
    return sha256(json.encode(settled)).digest()[:8]


def scratch_of(folder: RunFolder, attempt: str) -> Path:
    """Where the phases of one attempt at the audit, or at a round of the live audit, leave their rows."""
    return folder.path / f".audit-attempt-{attempt}"
