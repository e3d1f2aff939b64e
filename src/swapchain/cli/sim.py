"""`swapchain sim`: runs a scenario in one process, and audits it."""

from time import monotonic
from typing import Annotated

import typer

from swapchain.cli.options import (
    CheckpointOption,
    DropTracesOption,
    OutOption,
    ResumeOption,
    ScenarioArgument,
    SetOption,
    only_resume,
    out_folder,
)


def sim(
    source: ScenarioArgument = None,
    out: OutOption = None,
    overrides: SetOption = None,
    resume: ResumeOption = None,
    checkpoint_s: CheckpointOption = None,
    drop_traces: DropTracesOption = None,
    jobs: Annotated[
        int | None,
        typer.Option(min=1, metavar="N", help="Processes that share the nodes. Default: as many as help."),
    ] = None,
) -> None:
    """Run a scenario in exact virtual time, and audit it. Same seed, same traces."""
    started: float | None = monotonic()
    from swapchain.checkpoints.folder import is_finished, open_to_resume
    from swapchain.cli.progress import ProgressLine
    from swapchain.cli.summary import finish, say_how_to_resume, say_where_from
    from swapchain.plugins.names import named_functions
    from swapchain.scenario.load import load_scenario
    from swapchain.sim import simulation

    if resume is not None:
        only_resume(source, out, overrides)
        folder = open_to_resume(resume, "sim")
        say_where_from(folder)
        started = None if is_finished(folder) else started
    scenario = load_scenario(source, overrides or ()) if resume is None else folder.scenario()
    if resume is None and named_functions(scenario).keys() - {each.function for each in scenario.seals or ()}:
        from swapchain.cluster.own_code import sealed_for_a_host

        scenario = sealed_for_a_host(scenario)  # so that this process too has nothing but the copies
    path = resume or out_folder(out, scenario.name)
    with ProgressLine(scenario.duration_ms, path) as line:

        def show(time: int, delivered: int) -> None:
            line.show(time, f"{delivered:,} delivered")

        if resume is None:
            folder = simulation.simulate(scenario, path, show, checkpoint_s, drop_traces, jobs=jobs)
        else:
            simulation.resume(folder, show, checkpoint_s, drop_traces, jobs=jobs)
    status = finish(folder, started)
    say_how_to_resume(folder)
    raise typer.Exit(status)
