"""The entry point: the list of commands, and the exit status for each kind of failure.

A command's module imports what is heavy inside the command, so that `--help` stays quick.
"""

import gc
import os
import sys
import traceback
from typing import Annotated

import typer

from swapchain import __version__
from swapchain.cli import (
    buy,
    check,
    explore,
    live,
    netqasm,
    networks,
    operate,
    plan,
    report,
    run,
    sim,
    sweep,
    tokens,
)
from swapchain.cli.start_up import started_up
from swapchain.cli.streams import outlast_readers
from swapchain.compiled import HOW_TO_COMPILE, is_compiled
from swapchain.failures import explain, is_bad_input
from swapchain.own_process import flush_output
from swapchain.plugins.mistakes import make_expendable

app = typer.Typer(
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
    rich_markup_mode=None,
    context_settings={"help_option_names": ["-h", "--help"]},
)


def _print_version(asked: bool) -> None:
    if asked:
        build = "compiled" if is_compiled() else f"not compiled, and slow: {HOW_TO_COMPILE}"
        typer.echo(f"swapchain {__version__} ({build})")
        raise typer.Exit


@app.callback()
def swapchain(
    version: Annotated[
        bool, typer.Option("--version", help="Show the version and build.", callback=_print_version)
    ] = False,
) -> None:
    """A simulated quantum repeater network whose two ends always agree on when a pair is usable.

    Exit status: 0 all promises held, 1 a promise was broken or could not be checked, 2 bad input,
    3 the run could not be carried out.
    """


# One line for each command, in the order of --help: app.command("name")(module.function)
app.command("run")(run.run)
app.command("sim")(sim.sim)
app.command("up")(run.up)
app.command("status")(live.status)
app.command("fault")(live.fault)
app.command("down")(live.down)
app.command("netqasm")(netqasm.netqasm)
app.command("host")(run.host)
app.command("drain")(operate.drain)
app.command("restart")(operate.restart)
app.command("backup")(operate.backup)
app.command("restore")(operate.restore)
app.add_typer(tokens.token, name="token")
app.command("check")(check.check)
app.command("explore")(explore.explore)
app.command("report")(report.report)
app.command("explain")(report.explain)
app.command("plan")(plan.plan)
app.command("buy")(buy.buy)
app.command("sweep")(sweep.sweep)
app.add_typer(networks.generate, name="generate")
app.command("import")(networks.import_network)


def main() -> None:
    try:
        _run_command()
    except SystemExit as leaving:
        if sys.argv[1:2] != ["host"]:
            raise
        # Its threads still call other machines, and an orderly exit would free OpenSSL under them.
        flush_output()
        os._exit(int(leaving.code or 0))


def _run_command() -> None:
    make_expendable()
    outlast_readers()
    try:
        with started_up():
            app(prog_name="swapchain")
    except Exception as error:
        message = explain(error)
        if message is None:
            traceback.print_exc()
        else:
            typer.echo(f"swapchain: {message}", err=True)
        # Python's own status for a crash, 1, would read as a broken promise.
        sys.exit(2 if is_bad_input(error) else 3)
    finally:
        gc.freeze()  # or Python would search every module for garbage on its way out
