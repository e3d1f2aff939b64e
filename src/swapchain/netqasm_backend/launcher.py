"""Loads an application, and runs each of its parties on a thread."""

import inspect
import secrets
import traceback
from collections.abc import Callable
from importlib import import_module
from pathlib import Path
from queue import SimpleQueue
from tempfile import TemporaryDirectory
from threading import Thread
from typing import Any

from msgspec import DecodeError, yaml
from netqasm.runtime.app_config import AppConfig
from netqasm.runtime.application import app_instance_from_path
from netqasm.runtime.env import load_app_files
from netqasm.runtime.settings import set_simulator
from netqasm.sdk.config import LogConfig

from swapchain.client import Refusal
from swapchain.client.routes import UnknownSite
from swapchain.errors import BadInput, RunFailed
from swapchain.files.presence import exists
from swapchain.netqasm_backend import external, sockets, states
from swapchain.netqasm_backend.company import Company
from swapchain.netqasm_backend.executor import SiteController
from swapchain.netqasm_backend.party import Party
from swapchain.netqasm_backend.values import for_json


def run_application(
    folder: Path, path: Path, given_sites: dict[str, str], start_ms: float | None, leased: bool
) -> dict[str, object]:
    """Returns what each party's `main` does, ready for JSON. A process can call this once."""
    external.NODES.update(nodes := _nodes(path))
    company = Company(sites := _place(path, nodes, given_sites), leased)
    application, app = _load(path), f"nq{secrets.token_hex(6)}"
    ended = SimpleQueue[tuple[str, object, BaseException | None]]()

    def play(name: str, main: Callable[..., object], logs: str) -> None:
        try:
            if inspect.isgeneratorfunction(main) or inspect.iscoroutinefunction(main):
                raise NotImplementedError("`main` must be a plain function, with no `yield` or `async`")
            inputs = dict(application.program_inputs[name])
            if "app_config" in inspect.signature(main).parameters:
                inputs["app_config"] = AppConfig(
                    name, nodes[name], main, LogConfig(log_subroutines_dir=logs), dict(inputs)
                )
            party = Party(name, company, folder, app, start_ms)
            external.CONTROLLERS[name] = SiteController(nodes[name], party)
            result = main(**inputs)
            party.leave()
            ended.put((name, for_json(result), None))
        except BaseException as error:
            ended.put((name, None, error))

    results = dict.fromkeys(sites, object())
    with TemporaryDirectory(ignore_cleanup_errors=True) as logs:
        for program in application.app.programs:
            Thread(None, play, program.party, (program.party, program.entry, logs), daemon=True).start()
        for _ in sites:
            name, result, error = ended.get()
            if error:
                raise _failure(f"{path}: {name} at {sites[name]}", error)
            results[name] = result
    return results


def _nodes(path: Path) -> dict[str, str]:
    """By party. One that roles.yaml leaves out is at the node of its own name."""
    try:
        parties = sorted(load_app_files(path))
    except (OSError, ValueError):
        raise BadInput(
            f"{path}: is not an application's folder, which has an app_PARTY.py for each party"
        ) from None
    file = path / "roles.yaml"
    try:
        roles = yaml.decode(file.read_bytes(), type=dict[str, str] | None) if exists(file) else None
    except DecodeError as error:
        raise BadInput(f"{file}: must name each party's node: {error}") from None
    nodes = {party: (roles or {}).get(party, party) for party in parties}
    if len(set(nodes.values())) < len(nodes):
        raise BadInput(f"{file}: each party needs a node of its own")
    return nodes


def _place(path: Path, nodes: dict[str, str], given: dict[str, str]) -> dict[str, str]:
    """A party that is given no site is at the one of its node's name."""
    if unknown := given.keys() - nodes:
        raise BadInput(f"--site: {path} has no party {min(unknown)!r}; its parties are {', '.join(nodes)}")
    sites = nodes | given
    if len(set(sites.values())) < len(sites):
        raise BadInput("--site: each party needs a site of its own")
    return sites


def _load(path: Path) -> Any:
    """NetQASM has a closed list of simulators, so ours replaces the parts of the one that does nothing.

    It then takes NetSquid's name, by which applications tell that they may look at states.
    """
    set_simulator("debug")
    for part in (
        external.NetQASMConnection,
        sockets.Socket,
        sockets.BroadcastChannel,
        states.get_qubit_state,
    ):
        setattr(import_module("netqasm.sdk.external"), part.__name__, part)
    for function in (states.qubit_from, states.to_dm, states.get_fidelity):
        setattr(import_module("netqasm.sdk.toolbox.sim_states"), function.__name__, function)
    set_simulator("netsquid")
    try:
        return app_instance_from_path(str(path.absolute()))
    except Exception as error:
        raise _failure(str(path), error) from None


def _failure(where: str, error: BaseException) -> Exception:
    if isinstance(error, UnknownSite):
        return BadInput(f"{error}; give each party's as --site PARTY=SITE")
    if isinstance(error, BadInput):
        return error
    if isinstance(error, NotImplementedError) and error.args:
        return BadInput(f"{where}: {error}")
    if isinstance(error, Refusal) and "confirmed=false" in str(error):
        return RunFailed(f"{where}: {error}; --leased says that for this application")
    if isinstance(error, Refusal | ConnectionError):
        return RunFailed(f"{where}: {error}")
    return BadInput(f"{where}: raised\n{''.join(traceback.format_exception(error)).rstrip()}")
