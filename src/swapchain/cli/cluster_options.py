"""Options that the commands with real processes share."""

from pathlib import Path
from typing import Annotated, Final

import typer

from swapchain.errors import BadInput

SPEED_FOR_CLIENTS: Final = 0.1
_SLOWEST, _FASTEST = 1e-4, 1e4

SpeedOption = Annotated[
    str,
    typer.Option(
        "--speed",
        metavar="X",
        help="Simulated seconds per wall second. auto: the fastest that the machines hold.",
    ),
]
HostsOption = Annotated[
    Path | None,
    typer.Option(
        "--hosts",
        metavar="FILE",
        help="Spread the nodes over these machines, one a line: ADDRESS[:PORT] [cores=N].",
        show_default=False,
    ),
]
SshOption = Annotated[str, typer.Option("--ssh", metavar="COMMAND", help="How to reach the machines.")]
WaitOption = Annotated[
    float, typer.Option("--wait", metavar="SECONDS", min=0, help="How long to wait for a machine to show up.")
]


def read_speed(text: str) -> float | None:
    try:
        if text == "auto" or _SLOWEST <= float(text) <= _FASTEST:
            return None if text == "auto" else float(text)
    except ValueError:
        pass
    raise BadInput(f"--speed: {text!r} is neither auto nor a number from {_SLOWEST:g} to {_FASTEST:g}")
