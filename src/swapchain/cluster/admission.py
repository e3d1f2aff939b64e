"""What state a folder is in, and which commands may use it. Nothing is written in a used one before that is settled."""

import os
from collections.abc import Callable
from contextlib import suppress
from enum import Enum, auto
from pathlib import Path
from threading import Thread
from time import sleep
from typing import Final

from msgspec import UNSET, Struct, json
from msgspec.structs import replace

from swapchain.checkpoints.folder import Checkpoints
from swapchain.cluster.config import Failed, HostConfig, HostEvent
from swapchain.cluster.hosts_file import refuse_aliases
from swapchain.cluster.roster import founders, merged
from swapchain.cluster.run_dir import fingerprint, is_used, make_folder, read_cluster_info
from swapchain.errors import BadInput, RunFailed
from swapchain.failures import describe
from swapchain.files import folder_lock
from swapchain.files.durable import read_json, write_durably
from swapchain.files.held_folder import hold, is_gone, reach
from swapchain.files.presence import exists, matching
from swapchain.formats.folder import RunFolder, new_run_id

MAP: Final = "generation.json"
_LOOK_EVERY: Final = 0.1  # wall seconds


class State(Enum):
    NEW = auto()  # no node has run in it, though a host may have waited there for the others
    SERVED = auto()  # outside clients, so it never goes back
    RESUMABLE = auto()  # an unfinished run that has a checkpoint, or a map that goes back to one
    UNSAVED = auto()  # an unfinished run that has neither
    FINISHED = auto()


class _Map(Struct):
    rewinds: bool = True
    restored: bool = False


def is_restored(path: Path) -> bool:
    """Whether it has a backup's files, from which any machines may yet go on."""
    may_be = exists(path / MAP) and is_used(path) and not read_cluster_info(path).alone
    with suppress(FileNotFoundError):  # the first host may just be taking it
        return may_be and read_json(path / MAP, _Map).restored
    return False


def _has_been_spread(path: Path) -> bool:
    """Whether several machines have taken over from this restored folder, or the first has begun to."""
    return exists(path / "host-0") or any(matching(path, f"host-*/{MAP}"))


def state_of(path: Path) -> State:
    if not is_used(path):
        return State.NEW
    folder, info = RunFolder(path), read_cluster_info(path)
    never_met = info.rank is not None and folder.header().run_id == ""
    if never_met and not any(matching(path, "traces/*")) and not exists(path / MAP):
        return State.NEW
    if info.options.stay_up:
        return State.SERVED
    if folder.has_result():
        return State.FINISHED
    rewinds = exists(path / MAP) and read_json(path / MAP, _Map).rewinds
    return State.RESUMABLE if rewinds or Checkpoints(folder).exist() else State.UNSAVED


def refuse_going_back(path: Path) -> None:
    if state_of(path) is State.SERVED:
        raise BadInput(
            f"{path}: has served outside clients, so it cannot go back; use `swapchain up --out`, or `host --up`"
        )


def admit(config: HostConfig, rank: int | None) -> None:
    """Raises unless this command may go on in the used folder. A launcher has no rank."""
    path, machines, resuming = Path(config.folder), config.machines, config.resume_at is not None
    folder, before, state = RunFolder(path), read_cluster_info(path), state_of(path)
    if not config.options.stay_up:
        refuse_going_back(path)
    if state is not State.NEW and config.is_new:
        again = f", or bring it up again with `swapchain up --out {path.parent}`" * (state is State.SERVED)
        raise BadInput(f"{path}: holds another run, and is never overwritten; choose another --out{again}")
    if state is not State.NEW and fingerprint(folder.scenario()) != fingerprint(config.scenario):
        raise BadInput(f"{path}: was used for another scenario; leave SCENARIO and --set out to resume it")
    if state is not State.NEW and config.run_id and folder.run_id() not in ("", config.run_id):
        raise BadInput(f"{path}: holds another run than the launcher's folder does")
    shares = [1.0] if before.alone else [machine.cores for machine in founders(before.machines)]
    same = shares == ([machine.cores for machine in founders(machines)] or [1.0])
    if not (machines or before.machines) and _has_been_spread(path):
        raise BadInput(f"{path}: its restored cluster has been given to several machines, so give --hosts")
    unstarted = is_restored(path) or is_restored(path / "host-0")
    fits = not before.machines or (before.rank == rank and (same or resuming or unstarted))
    if not fits and not (resuming and before.alone and rank is None):
        raise BadInput(f"{path}: was used with another hosts file or rank, and holds other nodes' files")
    if config.options.stay_up:
        if state is State.RESUMABLE:
            raise BadInput(
                f"{path}: holds an unfinished run, which `--resume` goes on with; choose another --out"
            )
    elif not resuming and state is State.FINISHED:
        raise BadInput(f"{path}: holds a finished run, and is never overwritten; choose another --out")
    elif not resuming and exists(path / "summary.json"):
        raise BadInput(f"{path}: holds a run that was stopped; give --resume, or choose another --out")
    elif not resuming and state is State.UNSAVED and machines[1:] and config.options.saves_checkpoints:
        raise BadInput(f"{path}: holds a run with no checkpoints; give --checkpoint-s 0 again, or --resume")
    elif state is State.RESUMABLE:
        Checkpoints(folder).admit(config.scenario)


def occupy(config: HostConfig) -> RunFolder:
    """A host's folder, which it holds from now on. So do the processes that are given its config."""
    path = Path(config.folder)
    if config.held is None:
        if not is_used(path):
            _check_parent(config)
            if config.machines:
                refuse_aliases(config.machines, config.rank)
            make_folder(path, config.scenario, bool(config.machines))
        config.held = hold(path), lock_folder(path)
        if is_used(path):
            admit(config, config.rank)
            config.machines = merged(config.machines, read_cluster_info(path).machines)
            _take_scenario(path, config, config.held[1])
    folder = RunFolder(reach(config.held[0], path))
    if config.options.stay_up and not config.machines and folder.header().run_id is None:
        folder.set_run_id(new_run_id())
    return folder


def _take_scenario(path: Path, config: HostConfig, lock: int) -> None:
    """Only a new folder is admitted with another one. The file bears the lock, so the new one is locked in turn."""
    if fingerprint(RunFolder(path).scenario()) != fingerprint(config.scenario):
        write_durably(path / "scenario.json", json.encode(replace(config.scenario, seals=UNSET)))
        os.dup2(new_lock := lock_folder(path), lock)
        os.close(new_lock)
        RunFolder(path).sync_header()


def _check_parent(config: HostConfig) -> None:
    """A host's folder may go into that of a run on one machine only to go on with that run."""
    parent = Path(config.folder).parent
    if config.machines and exists(parent / "run.json"):
        alone = is_used(parent) and read_cluster_info(parent).alone
        if RunFolder(parent).header().engine == "sim" or (alone and config.resume_at is None):
            raise BadInput(f"{parent}: holds another run, and is never overwritten; choose another --out")


def lock_folder(path: Path) -> int:
    """Keep every other host out of it for as long as some process has the descriptor that this returns."""
    lock = os.open(path / "scenario.json", os.O_RDWR)
    try:
        if not folder_lock.take(path, lock) or is_gone(lock, path / "scenario.json"):
            raise BadInput(f"{path}: is in use by a cluster that is up")
    except BadInput:
        os.close(lock)
        raise
    return lock


def check_folder(config: HostConfig) -> None:
    """Raises if the folder that was occupied is no longer there."""
    if config.held and is_gone(config.held[1], Path(config.folder, "scenario.json")):
        raise RunFailed(f"{config.folder}: was moved, deleted or replaced, so its host has stopped")


def stop_without_folder(config: HostConfig, announce: Callable[[HostEvent], None]) -> None:
    """From now on this process ends as in a crash once its folder is gone, since no command could reach it."""

    def watch() -> None:
        try:
            while True:
                check_folder(config)
                sleep(_LOOK_EVERY)
        except RunFailed as error:
            announce(Failed(describe(error), bad_input=False))
            os._exit(3)

    Thread(target=watch, daemon=True).start()
