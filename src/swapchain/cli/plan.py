"""`swapchain plan`: shows a scenario's routes and timetables without running it."""

from typing import Annotated, Literal

import typer

from swapchain.cli.options import ScenarioArgument, SetOption
from swapchain.errors import BadInput, RunFailed


def plan(
    source: ScenarioArgument = None,
    a: Annotated[str | None, typer.Argument(metavar="[A]", help="A site.", show_default=False)] = None,
    b: Annotated[str | None, typer.Argument(metavar="[B]", help="Another site.", show_default=False)] = None,
    overrides: SetOption = None,
    kind: Annotated[
        Literal["keep", "measure"] | None,
        typer.Option(help="Of the request from A to B. Default: load.kind.", show_default=False),
    ] = None,
    min_fidelity: Annotated[
        float | None,
        typer.Option(
            min=0, max=1, help="Of the request from A to B. Default: load.min_fidelity.", show_default=False
        ),
    ] = None,
    whole: Annotated[
        bool,
        typer.Option(
            "--whole",
            help="Plan all the demand, however long it takes. Default: as much as takes under a minute.",
        ),
    ] = False,
) -> None:
    """Show the route and plan from site A to site B or, without them, what the network could deliver."""
    from swapchain.cli.console import plain_console
    from swapchain.formats.scenario_model import micros
    from swapchain.planning.capacity.unused_rules import note_unused_rules
    from swapchain.planning.need import Need
    from swapchain.planning.network import Network
    from swapchain.planning.planner import Planner
    from swapchain.plugins.mistakes import describe_mistakes
    from swapchain.scenario.load import load_scenario
    from swapchain.sealing import with_seals

    if a is not None and b is None:
        raise BadInput("plan takes two sites or none: swapchain plan SCENARIO [A B]")
    if a is None and (kind or min_fidelity is not None):
        raise BadInput("--kind and --min-fidelity describe one request, so they need the sites A and B")
    scenario = with_seals(load_scenario(source, overrides or ()))
    planner, console = Planner(Network(scenario)), plain_console()
    note_unused_rules(planner)
    if a is None or b is None:
        from swapchain.cli.plan_network import show_network

        show_network(planner, whole, console)
    else:
        from swapchain.cli.plan_pair import show_pair

        load = scenario.load
        least = load.min_fidelity if min_fidelity is None else min_fidelity
        need = Need((kind or load.kind) == "measure", max(micros(load.hold_ms), 1), False, least)
        show_pair(planner, a, b, need, console)
    if planner.network.schedule.timelines:
        console.print("The schedule changes some links. These figures take each of their values at its best.")
    if planner.mistakes.count:
        raise RunFailed(describe_mistakes(planner.mistakes.count, planner.mistakes.first))
