"""`swapchain drain`, `restart`, `backup` and `restore`: the commands that look after a cluster over its life."""

import signal
from pathlib import Path
from typing import Annotated

import typer

from swapchain.cli.options import RunFolderArgument
from swapchain.own_process import stop_signals

PatienceOption = Annotated[
    float, typer.Option("--wait", metavar="SECONDS", min=0, help="How long to wait for the cluster.")
]


def drain(
    folder: RunFolderArgument,
    rank: Annotated[int, typer.Argument(metavar="RANK", help="The machine, as in its folder host-RANK.")],
    wait: PatienceOption = 600,
) -> None:
    """Move a machine's nodes, copies and traces to the others, and take it out of the cluster."""
    from swapchain.cluster.control.client import ControlClient
    from swapchain.cluster.control.draining import drain_machine

    map = drain_machine(ControlClient(folder), rank, wait)
    typer.echo(f"Machine {rank} has been drained, and {len(map.members)} are left.")
    if map.needs(rank):
        typer.echo(
            "Warning: it was silent, so the audit lacks its traces. If its host is started again, it hands them over.",
            err=True,
        )


def restart(
    folder: RunFolderArgument,
    without: Annotated[
        list[int] | None,
        typer.Option(metavar="RANK", help="Go ahead although this machine is away.", show_default=False),
    ] = None,
    wait: PatienceOption = 60,
) -> None:
    """Stop every host at one simulated time, and start it on the package that is now installed."""
    from swapchain.cluster.control.client import ControlClient
    from swapchain.cluster.restart.command import restart_cluster

    machines, time, before, version = restart_cluster(ControlClient(folder), without or (), wait)
    hosts = f"{machines} hosts have" if machines > 1 else "The host has"
    was = f", in place of {' and '.join(sorted(others))}" if (others := before - {version}) else ""
    typer.echo(f"{hosts} restarted{f' at {time / 1000:,.3f} ms' * bool(time)} on swapchain {version}{was}.")


def backup(
    folder: RunFolderArgument,
    file: Annotated[Path, typer.Argument(metavar="FILE", help="A new file.")],
    wait: PatienceOption = 60,
) -> None:
    """Save all that a cluster has confirmed in one file, while it goes on serving."""
    from swapchain.cluster.backup.snapshot import back_up

    _clean_up_at_signals()
    time, unheard = back_up(folder, file, wait)
    for rank in sorted(unheard):
        typer.echo(
            f"Warning: machine {rank} is away, so the backup has its ledgers but may lack its traces.",
            err=True,
        )
    typer.echo(
        f"{file} has the cluster as it was at {time / 1000:,.0f} ms, in {file.stat().st_size:,} bytes."
    )


def restore(
    file: Annotated[Path, typer.Argument(metavar="FILE", help="What `swapchain backup` has made.")],
    out: Annotated[Path, typer.Option("--out", metavar="DIR", help="A new folder.")],
) -> None:
    """Make a folder from a backup, for `up` on any number of machines."""
    from swapchain.cluster.backup import archive

    _clean_up_at_signals()
    archive.restore(file, out)
    typer.echo(f"{out} has all that was confirmed before the backup began.")
    typer.echo(f"Start it with: swapchain up --out {out}, and add --hosts FILE for several machines")


def _clean_up_at_signals() -> None:
    """Each raises as Ctrl-C does, so that no part of a file is left behind."""
    for number in stop_signals():
        signal.signal(number, signal.default_int_handler)
