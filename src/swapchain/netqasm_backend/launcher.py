"""Loads an application, and runs each of its parties on a thread."""

import inspect
import os
import secrets
import traceback
from collections.abc import Callable
from importlib import import_module
from pathlib import Path
from queue import SimpleQueue
from tempfile import TemporaryDirectory
from threading import Thread
from typing import Any

from netqasm.runtime.app_config import AppConfig
from netqasm.runtime.application import app_instance_from_path
from netqasm.runtime.env import load_app_files
from netqasm.sdk.config import LogConfig

from swapchain.client import Refusal
from swapchain.client.routes import UnknownSite
from swapchain.errors import BadInput, RunFailed
from swapchain.netqasm_backend import external
from swapchain.netqasm_backend.executor import SiteController
from swapchain.netqasm_backend.party import Party


def run_application(folder: Path, path: Path, given_sites: dict[str, str]) -> dict[str, object]:
    """Returns what each party's `main` does. A process can call this once."""
    sites = _place(path, given_sites)
    application, app = _load(path), f"nq{secrets.token_hex(6)}"
    external.PARTIES[:] = sites
    ended = SimpleQueue[tuple[str, object, BaseException | None]]()

    def play(name: str, main: Callable[..., object], logs: str) -> None:
        try:
            party, inputs = Party(name, sites), dict(application.program_inputs[name])
            if "app_config" in inspect.signature(main).parameters:
                inputs["app_config"] = AppConfig(
                    name, name, main, LogConfig(log_subroutines_dir=logs), dict(inputs)
                )
            party.attach(folder, app)
            external.CONTROLLERS[name] = SiteController(party, external.PARTIES)
            party.run(party.meet())
            result = main(**inputs)
            party.leave()
            ended.put((name, result, None))
        except BaseException as error:
            ended.put((name, None, error))

    results = dict.fromkeys(sites, object())
    with TemporaryDirectory(ignore_cleanup_errors=True) as logs:
        for program in application.app.programs:
            Thread(target=play, args=(program.party, program.entry, logs), daemon=True).start()
        for _ in sites:
            name, result, error = ended.get()
            if error:
                raise _failure(f"{path}: {name} at {sites[name]}", error)
            results[name] = result
    return results


def _place(path: Path, given: dict[str, str]) -> dict[str, str]:
    """A party that is given no site is at the one of its own name."""
    try:
        parties = sorted(load_app_files(path))
    except (OSError, ValueError):
        raise BadInput(
            f"{path}: is not an application's folder, which has an app_PARTY.py for each party"
        ) from None
    if unknown := given.keys() - parties:
        raise BadInput(f"--site: {path} has no party {min(unknown)!r}; its parties are {', '.join(parties)}")
    sites = {party: given.get(party, party) for party in parties}
    if len(set(sites.values())) < len(sites):
        raise BadInput("--site: each party needs a site of its own")
    return sites


def _load(path: Path) -> Any:
    """NetQASM has a closed list of simulators, so ours replaces the parts of the one that does nothing."""
    os.environ["NETQASM_SIMULATOR"] = "debug"
    for name in ("NetQASMConnection", "Socket", "BroadcastChannel", "get_qubit_state"):
        setattr(import_module("netqasm.sdk.external"), name, getattr(external, name))
    try:
        return app_instance_from_path(str(path.absolute()))
    except Exception as error:
        raise _failure(str(path), error) from None


def _failure(where: str, error: BaseException) -> Exception:
    if isinstance(error, UnknownSite):
        return BadInput(f"{error}; give each party's as --site PARTY=SITE")
    if isinstance(error, BadInput):
        return error
    if isinstance(error, Refusal | ConnectionError):
        return RunFailed(f"{where}: {error}")
    return BadInput(f"{where}: raised\n{''.join(traceback.format_exception(error)).rstrip()}")
