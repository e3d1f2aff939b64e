"""`swapchain netqasm`."""

import sys
from contextlib import redirect_stdout
from importlib.util import find_spec
from pathlib import Path
from typing import Annotated

import typer

from swapchain.errors import BadInput


def netqasm(
    folder: Annotated[
        Path,
        typer.Argument(
            metavar="DIR", help="A run folder, or a host's ADDRESS:PORT with a token in SWAPCHAIN_TOKEN."
        ),
    ],
    application: Annotated[
        Path,
        typer.Argument(
            metavar="APP", help="A folder with an app_PARTY.py, and perhaps a PARTY.yaml, for each party."
        ),
    ],
    site: Annotated[
        list[str] | None, typer.Option(metavar="PARTY=SITE", help="Default: the site of the party's name.")
    ] = None,
) -> None:
    """Run a NetQASM application on a cluster that is up, and print its parties' results as JSON."""
    import json

    sites: dict[str, str] = {}
    for each in site or ():
        party, _, name = each.partition("=")
        if not name or party in sites:
            raise BadInput(f"--site {each}: must be PARTY=SITE, once for each party")
        sites[party] = name
    if not find_spec("netqasm"):
        raise BadInput("this command needs the package netqasm: pip install 'swapchain[netqasm]'")

    from swapchain.client.routes import is_remote
    from swapchain.cluster.control.client import ControlClient
    from swapchain.netqasm_backend.launcher import run_application

    if not is_remote(folder):
        ControlClient(folder).answering()
    with redirect_stdout(sys.stderr):
        results = run_application(folder, application, sites)
    typer.echo(json.dumps(_plain(results)))


def _plain(value: object) -> object:
    """NetQASM's results are of a subclass of `int` that JSON would write as 0."""
    if hasattr(value, "tolist"):
        value = value.tolist()
    if isinstance(value, dict):
        return {str(key): _plain(each) for key, each in value.items()}
    if isinstance(value, list | tuple):
        return [_plain(each) for each in value]
    if value is None or isinstance(value, bool | float):
        return value
    return int(value) if isinstance(value, int) else str(value)
