"""`swapchain check`: audits a run folder again."""

import typer

from swapchain.cli.options import RunFolderArgument


def check(folder: RunFolderArgument) -> None:
    """Audit a run folder from its files alone."""
    from rich.console import Console

    from swapchain.audit.check import audit
    from swapchain.audit.context import in_use
    from swapchain.cli.summary import finish, show
    from swapchain.formats.folder import RunFolder

    run = RunFolder(folder)
    run.header()
    if not in_use(run):
        raise typer.Exit(finish(run, started=None))
    summary = audit(run)  # the run writes its own summary.json when it ends
    show(summary, Console(highlight=False, markup=False))
    raise typer.Exit(summary.exit_status)
