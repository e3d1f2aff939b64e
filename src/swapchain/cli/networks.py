"""`swapchain generate` and `swapchain import`: each writes a scenario folder that is ready to run."""

import csv
import shlex
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from swapchain.cli.options import SetOption
from swapchain.errors import BadInput

if TYPE_CHECKING:
    from swapchain.formats.scenario_model import Scenario

Out = Annotated[
    Path | None, typer.Option(metavar="DIR", help="A new or empty folder. Default: named after the network.")
]
Seed = Annotated[int, typer.Option(help="For the network and its demand; also the scenario's own seed.")]
Physical = Annotated[
    bool,
    typer.Option(
        "--physical",
        help="Let only the hardware limit the rate: delays from the fibre alone, exact clocks, no disk time, "
        "and enough clients to fill every route.",
    ),
]
Lopsided = Annotated[
    float | None,
    typer.Option(
        help="One direction of each link is slower by a factor of up to this; 1 for even. "
        "Default: 3, or 10 for continental, or 1 with --physical."
    ),
]
HopMs = Annotated[
    float | None,
    typer.Option(help="Each link's delay on top of its time in fibre. Default: 1, or 0 with --physical."),
]
Clients = Annotated[int | None, typer.Option(help="Closed-loop clients in all. Default: 4 for each site.")]
Km = Annotated[float, typer.Option(help="The length of each link.")]

generate = typer.Typer(
    no_args_is_help=True, help="Write a scenario for a chain, a grid or a continental mesh."
)


@generate.command()
def chain(
    hops: Annotated[int, typer.Option(help="Links from west to east.")] = 4,
    km: Annotated[float | None, typer.Option(help="The length of each link. Default: 100.")] = None,
    total_km: Annotated[
        float | None, typer.Option(help="The whole chain's length, in place of --km.")
    ] = None,
    physical: Physical = False,
    lopsided: Lopsided = None,
    hop_ms: HopMs = None,
    clients: Clients = None,
    seed: Seed = 1,
    out: Out = None,
    overrides: SetOption = None,
) -> None:
    """Two sites, west and east, with a line of relays between them."""
    from swapchain.networks import shapes

    choices = _choices(physical, lopsided, hop_ms, clients, seed)
    _write(shapes.generate("chain", hops=hops, km=km, total_km=total_km, **choices), choices, out, overrides)


@generate.command()
def grid(
    rows: Annotated[int, typer.Option(help="Rows of relays.")] = 4,
    columns: Annotated[int, typer.Option(help="Relays in each row.")] = 4,
    km: Km = 100,
    physical: Physical = False,
    lopsided: Lopsided = None,
    hop_ms: HopMs = None,
    clients: Clients = None,
    seed: Seed = 1,
    out: Out = None,
    overrides: SetOption = None,
) -> None:
    """A grid of relays, with a site at both ends of each row."""
    from swapchain.networks import shapes

    choices = _choices(physical, lopsided, hop_ms, clients, seed)
    _write(shapes.generate("grid", rows=rows, columns=columns, km=km, **choices), choices, out, overrides)


@generate.command()
def continental(
    scale: Annotated[float, typer.Option(help="1 is 800 relays, 120 sites and 5,000 clients.")] = 1,
    physical: Physical = False,
    lopsided: Lopsided = None,
    hop_ms: HopMs = None,
    clients: Annotated[int | None, typer.Option(help="Closed-loop clients. Default: by scale.")] = None,
    seed: Seed = 1,
    out: Out = None,
    overrides: SetOption = None,
) -> None:
    """An irregular mesh with uneven demand over 2 to 12 hops."""
    from swapchain.networks import shapes

    choices = _choices(physical, lopsided, hop_ms, clients, seed)
    _write(shapes.generate("continental", scale=scale, **choices), choices, out, overrides)


def import_network(
    source: Annotated[
        str,
        typer.Argument(
            help="A graph (.graphml, .gml, .json), a list of fibres (.csv, .xlsx, .ods), a map of them (.geojson), "
            "or a topohub name such as topozoo/Surfnet."
        ),
    ],
    sites: Annotated[
        str | None,
        typer.Option(
            help="The nodes that get a site: a count (the best connected), all, leaves, or names with commas "
            "between. Default: the nodes whose role is endpoint, or else 10."
        ),
    ] = None,
    physical: Physical = False,
    lopsided: Lopsided = None,
    hop_ms: HopMs = None,
    length: Annotated[
        str | None,
        typer.Option(help="The attribute with links' lengths, if not km, dist, distance or length."),
    ] = None,
    unit: Annotated[str, typer.Option(help="The unit of lengths that state none: km, m or mi.")] = "km",
    delay_unit: Annotated[
        str | None, typer.Option(help="The unit of delays that state none: ms, us, ns, ps or s. Default: ms.")
    ] = None,
    positions: Annotated[
        str | None,
        typer.Option(help="The unit of pos, or of x and y: degrees, km or m. Default: they are only drawn."),
    ] = None,
    km: Annotated[
        float | None, typer.Option(help="The length of links for which the file gives none.")
    ] = None,
    clients: Clients = None,
    seed: Seed = 1,
    out: Out = None,
    overrides: SetOption = None,
) -> None:
    """Write a scenario from a graph, a list or map of fibres, or a topohub network."""
    from swapchain.networks.files import read_graph

    graph = read_graph(source)
    choices = _choices(physical, lopsided, hop_ms, clients, seed)
    reading = {"length": length, "unit": unit, "delay_unit": delay_unit, "positions": positions, "km": km}
    notes: list[str] = []
    try:
        scenario = _convert(graph, choices | reading | {"sites": _sites(sites), "log": notes.append})
    except BadInput as error:
        raise BadInput(f"{source}: {error}") from None
    _write(scenario, choices, out, overrides, notes)


def _choices(
    physical: bool, lopsided: float | None, hop_ms: float | None, clients: int | None, seed: int
) -> dict[str, Any]:
    """The options that all these commands have."""
    return {"physical": physical, "lopsided": lopsided, "hop_ms": hop_ms, "clients": clients, "seed": seed}


def _sites(text: str | None) -> Any:
    if text is None or text in ("all", "leaves"):
        return text
    return (
        int(text) if text.isdecimal() else next(csv.reader([" ".join(text.split())], skipinitialspace=True))
    )


def _convert(graph: Any, choices: dict[str, Any]) -> "Scenario":
    from swapchain.networks.graphs import from_networkx

    return from_networkx(graph, **choices)


def _write(
    scenario: "Scenario",
    choices: dict[str, Any],
    out: Path | None,
    overrides: list[str] | None,
    notes: Sequence[str] = (),
) -> None:
    from msgspec.structs import replace

    from swapchain.networks.physical import keeps_filling, refilled
    from swapchain.scenario.load import with_overrides
    from swapchain.scenario.write import write_scenario

    out = out or Path(scenario.name.lower())
    scenario = replace(scenario, name=out.resolve().name)
    scenario = with_overrides(scenario, overrides) if overrides else scenario
    if overrides and choices["physical"] and choices["clients"] is None and keeps_filling(overrides):
        scenario = refilled(scenario)  # it may have more memories now
    write_scenario(scenario, out)
    sites = [node.name for node in scenario.nodes if node.endpoint]
    delays = [delay for link in scenario.links for delay in (link.delay_ab_ms, link.delay_ba_ms)]
    typer.echo(
        f"Wrote {out}: {len(scenario.nodes) - len(sites):,} relays, {len(sites):,} sites, "
        f"{len(scenario.links):,} links of {min(delays):g} to {max(delays):g} ms, "
        f"{sum(row.clients for row in scenario.demand):,} clients."
    )
    for lines in notes:
        typer.echo(lines)
    typer.echo(
        f"Sites: {', '.join(sites[:12])}{', ...' if len(sites) > 12 else ''}\n"
        f"Try: swapchain sim {shlex.quote(str(out))}"
    )
