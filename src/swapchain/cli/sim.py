"""`swapchain sim`: runs a scenario in one process, and audits it."""

from time import monotonic

import typer

from swapchain.cli.options import OutOption, ScenarioArgument, SetOption, out_folder


def sim(source: ScenarioArgument = None, out: OutOption = None, overrides: SetOption = None) -> None:
    """Run a scenario in one process, in exact virtual time, and audit it. Same seed, same traces."""
    started = monotonic()
    from swapchain.cli.progress import ProgressLine
    from swapchain.cli.summary import finish
    from swapchain.scenario.load import load_scenario
    from swapchain.sim.simulation import simulate

    scenario = load_scenario(source, overrides or ())
    with ProgressLine(scenario.duration_ms) as line:
        folder = simulate(
            scenario, out_folder(out, scenario.name), lambda time, n: line.show(time, f"{n:,} delivered")
        )
    raise typer.Exit(finish(folder, started))
