"""Options that the commands with real processes share."""

from contextlib import suppress
from pathlib import Path
from typing import Annotated, Final

import typer

from swapchain.errors import BadInput

SPEED_FOR_CLIENTS: Final = 0.1
_SLOWEST, _FASTEST = 1e-4, 1e4
_SOONEST, _LATEST = 2, 1e6  # wall seconds until a takeover. Heartbeats may take a second there and back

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
        help="Spread the nodes over these machines, one a line: ADDRESS[:PORT] [cores=N] [zone=NAME].",
        show_default=False,
    ),
]
MetricsOption = Annotated[
    str | None,
    typer.Option(
        "--metrics",
        metavar="ADDRESS:PORT",
        help="Serve a live page here, and /metrics for Prometheus. Anyone who reaches the address can read both.",
        show_default=False,
    ),
]
ListenOption = Annotated[
    str | None,
    typer.Option(
        "--listen",
        metavar="ADDRESS:PORT",
        help="Serve clients elsewhere that have a team's token, with TLS; or off. 0.0.0.0 is every address of "
        "each machine. Default: off, or under `up` what the folder last had.",
        show_default=False,
    ),
]
JoinOption = Annotated[
    str | None,
    typer.Option(
        "--join", metavar="ADDRESS:PORT", help="In place of --hosts: any host of a cluster that is up."
    ),
]
AddressOption = Annotated[
    str | None,
    typer.Option(
        "--address",
        metavar="ADDRESS:PORT",
        help="With --join: where the others reach this machine. Default: the address from which it reaches them, "
        "and the first free port from 7400 on.",
    ),
]
ZoneOption = Annotated[
    str | None,
    typer.Option(
        "--zone", metavar="NAME", help="With --join: this machine's zone, as zone= names it in a hosts file."
    ),
]
SshOption = Annotated[str, typer.Option("--ssh", metavar="COMMAND", help="How to reach the machines.")]
WaitOption = Annotated[
    float, typer.Option("--wait", metavar="SECONDS", min=0, help="How long to wait for a machine to show up.")
]
TakeOverOption = Annotated[
    str | None,
    typer.Option(
        "--take-over-after",
        metavar="SECONDS",
        help="In a cluster that stays up, how long a machine may be silent before a majority restarts its nodes "
        "on the others, or never. Default: 3, or under `up` what the folder last had.",
        show_default=False,
    ),
]


def read_take_over(text: str) -> float | None:
    with suppress(ValueError):
        if text == "never" or _SOONEST <= float(text) <= _LATEST:
            return None if text == "never" else float(text)
    raise BadInput(
        f"--take-over-after: {text!r} is neither never nor a number from {_SOONEST} to {_LATEST:.0f}"
    )


def read_listen(text: str | None) -> tuple[str, int] | None:
    if text is None or text == "off":
        return None
    from swapchain.monitor.start import read_address

    host, port = read_address("--listen", text)
    if not port:
        raise BadInput("--listen: the address must last, so give a port other than 0")
    return host, port


def read_speed(text: str) -> float | None:
    try:
        if text == "auto" or _SLOWEST <= float(text) <= _FASTEST:
            return None if text == "auto" else float(text)
    except ValueError:
        pass
    raise BadInput(f"--speed: {text!r} is neither auto nor a number from {_SLOWEST:g} to {_FASTEST:g}")
