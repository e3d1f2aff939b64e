"""`swapchain status`, `fault` and `down`: the commands that act on a cluster that is up."""

from pathlib import Path
from typing import Annotated, Any

import typer

from swapchain import __version__
from swapchain.cli.options import RunFolderArgument
from swapchain.errors import BadInput, RunFailed


def status(
    folder: RunFolderArgument,
    as_json: Annotated[
        bool, typer.Option("--json", help="For programs: every node, with its process.")
    ] = False,
    check: Annotated[
        bool, typer.Option("--check", help="Exit with status 1 unless all is sound and no loss is new.")
    ] = False,
    acknowledge: Annotated[
        bool, typer.Option("--acknowledge", help="Accept the losses that it shows, so that --check can pass.")
    ] = False,
) -> None:
    """Show what is up, the rates, the faults in force and the busiest relays."""
    from msgspec import json

    from swapchain.cluster.control import acknowledging
    from swapchain.cluster.control.client import ControlClient
    from swapchain.formats.folder import RunFolder
    from swapchain.monitor.overview import describe, learnt_by, overview, problems

    remote = ControlClient(folder)
    try:
        statuses = remote.answering(in_detail=True)
    except RunFailed as error:
        _fail_check([str(error)] * check)
        raise
    if acknowledge:
        acknowledging.acknowledge(remote, learnt_by(statuses.values()))
        statuses = remote.answering(in_detail=True)
    view = overview(RunFolder(folder).scenario(), remote.info.machines, statuses)
    typer.echo(json.encode(view) if as_json else "\n".join(describe(view)))
    _fail_check([*problems(view)] * check)


def _fail_check(problems: list[str]) -> None:
    if problems:
        typer.echo("\n".join(f"Not sound: {problem}" for problem in problems), err=True)
        raise typer.Exit(1)


def fault(
    folder: RunFolderArgument,
    do: Annotated[
        str,
        typer.Argument(
            metavar="DO",
            help="kill, pause, wipe, rollback, partition, cut or slow; or heal, which ends them all.",
        ),
    ],
    targets: Annotated[
        list[str] | None,
        typer.Argument(
            metavar="[NODE]...", help="For cut and slow, each two make a link.", show_default=False
        ),
    ] = None,
    for_ms: Annotated[float | None, typer.Option(help="Undo it after this long. Default: at heal.")] = None,
    to_ms: Annotated[float | None, typer.Option(help="rollback: the disk as it was at this time.")] = None,
    by_ms: Annotated[float | None, typer.Option(help="slow: the added delay.")] = None,
    one_way: Annotated[
        bool, typer.Option("--one-way", help="partition, cut, slow: one direction only.")
    ] = False,
    when: Annotated[str | None, typer.Option(help="Wait for a moment, such as after_swap.")] = None,
    in_flight: Annotated[int | None, typer.Option(help="after_swap: die with so many swaps unsent.")] = None,
) -> None:
    """Inject a fault now. Its times are simulated milliseconds, as in a scenario."""
    from swapchain.cluster.control.client import ControlClient
    from swapchain.formats.folder import RunFolder
    from swapchain.scenario.faults import FaultReader
    from swapchain.scenario.rules import Number
    from swapchain.scenario.schema import MAX_MS

    remote, names = ControlClient(folder), targets or []
    given = {"for_ms": for_ms, "to_ms": to_ms, "by_ms": by_ms, "when": when, "in_flight": in_flight}
    table: dict[str, Any] = {k: v for k, v in (given | {"one_way": one_way or None}).items() if v is not None}
    if do == "heal":
        if names or table:
            raise BadInput("heal ends every fault, and takes no nodes or options")
        remote.heal()
        typer.echo("Every fault that had begun is over.")
        return
    if do in ("cut", "slow") and names:
        table["links"] = [names[i : i + 2] for i in range(0, len(names), 2)]
    elif names:
        table["nodes"] = names
    scenario = RunFolder(folder).scenario()
    now = max(status.now for status in remote.answering().values())
    latest = max(MAX_MS, now / 1000)  # a cluster's clock outlives a scenario's limit
    reader = FaultReader(scenario.nodes, scenario.links)
    reader.rules["at_ms"] = reader.rules["to_ms"] = Number(0, latest)
    read = reader.read("fault", {"do": do, "at_ms": now / 1000} | table)
    typer.echo(f"Fault {remote.inject(read)}: {do} {' '.join(names)}")


def down(
    folder: RunFolderArgument,
    at_once: Annotated[bool, typer.Option("--now", help="Do not drain: open requests stay open.")] = False,
) -> None:
    """Stop the load, let open requests end, stop the cluster and audit it."""
    from concurrent.futures import Future
    from threading import Thread

    from swapchain.cli.progress import ProgressLine
    from swapchain.cli.run import conclude
    from swapchain.cluster.control.client import ControlClient

    remote, summary = ControlClient(folder), Future[bytes]()

    def close() -> None:
        try:
            summary.set_result(remote.close(at_once))
        except Exception as error:
            summary.set_exception(error)

    closing = Thread(target=close, daemon=True)
    closing.start()
    with ProgressLine(None) as line:
        while closing.is_alive():
            closing.join(0.25)
            if statuses := remote.cached_status():
                line.show_hosts(statuses)
    _explain_an_upgrade(folder, summary.result())
    conclude(folder, summary.result(), None)


def _explain_an_upgrade(folder: Path, summary: bytes) -> None:
    """The hosts of releases up to 0.5.0 load their auditor at the end, from whatever package is installed by then."""
    from swapchain.formats.folder import RunFolder

    crashed = summary.startswith(b'{"type":"Failed"') and b"Traceback" in summary
    if crashed and (version := RunFolder(folder).header().version) != __version__:
        raise RunFailed(
            f"the hosts of swapchain {version} could not audit, as happens once the package is upgraded under "
            "them. Their nodes have stopped, and the traces and ledgers are kept. Give `swapchain check` the "
            "folder that has every host's files, or go on with `swapchain up`. host.log has the error"
        )
