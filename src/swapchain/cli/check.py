"""`swapchain check`: audits a run folder again."""

import os

import typer

from swapchain.cli.options import RunFolderArgument


def check(folder: RunFolderArgument) -> None:
    """Audit a run folder from its files alone."""
    from swapchain.audit.check import audit
    from swapchain.audit.summary import is_of_another_use, write_summary
    from swapchain.cli.console import plain_console
    from swapchain.cli.summary import finish, show
    from swapchain.cluster.run_dir import is_used, read_cluster_info
    from swapchain.files.folder_lock import reading
    from swapchain.formats.folder import RunFolder
    from swapchain.formats.hosts_folders import host_folders, open_run

    info = read_cluster_info(folder) if is_used(folder) else None
    of_launcher = info is not None and info.rank is None
    run = open_run(folder) if of_launcher or host_folders(folder) else RunFolder(folder)
    run.scenario()  # refuses a folder that lacks it or run.json, before its file is used as the lock
    of_one_host = info is not None and info.machines[1:] and folder.resolve().name == f"host-{info.rank}"
    # A run writes its own summary.json when it ends, and no audit of a part of its files may replace that.
    with reading(run.homes) as at_rest:
        if run.path == folder and at_rest and not of_one_host:
            raise typer.Exit(finish(run, started=None))
        summary = audit(run)
        show(summary, plain_console())
        whole = all(until is not None for gaps in summary.trace_gaps.values() for _, until in gaps)
        replaces = whole and not is_of_another_use(RunFolder(folder), summary)
        if of_launcher and replaces and at_rest and os.access(folder, os.W_OK):
            write_summary(RunFolder(folder), summary)
    raise typer.Exit(summary.exit_status)
