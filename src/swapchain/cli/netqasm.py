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
        list[str] | None,
        typer.Option(metavar="PARTY=SITE", help="Default: as in roles.yaml, or the party's name."),
    ] = None,
    start_ms: Annotated[
        float | None,
        typer.Option(
            min=1, help="The simulated time to begin at, which the bits depend on. Default: at once."
        ),
    ] = None,
    leased: Annotated[
        bool, typer.Option("--leased", help="Accept leased pairs, which give up the first promise.")
    ] = False,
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
        results = run_application(folder, application, sites, start_ms, leased)
    typer.echo(json.dumps(results))
