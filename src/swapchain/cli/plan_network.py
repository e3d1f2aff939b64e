"""What `swapchain plan` prints for a whole scenario."""

from collections import defaultdict
from typing import Final

from rich.console import Console
from rich.table import Table

from swapchain.cli.plan_text import columns
from swapchain.figure_text import rate_text
from swapchain.planning.capacity.ceiling import Ceiling
from swapchain.planning.capacity.demand import DemandClass
from swapchain.planning.capacity.survey import survey
from swapchain.planning.network import Network, Path
from swapchain.planning.planner import Planner

_SHOWN: Final = 8


def show_network(planner: Planner, whole: bool, console: Console) -> None:
    surveyed = survey(planner, whole, "name two sites: swapchain plan SCENARIO A B")
    scenario, asked, found = planner.network.scenario, surveyed.asked, surveyed.found
    routed = [stream for stream in asked if stream.offer.serves()]
    if surveyed.share < 1:
        console.print(
            f"To answer quickly, only the {_percent(surveyed.share)} of the demand that is nearest to "
            f"{planner.network.names[surveyed.near]} was planned. The table and the bottlenecks are of that part "
            "alone. The share served and the ceiling take the rest to be like it. --whole plans everything.\n"
        )
    crowded = found is not None and found.served < _weight(routed) * (1 - 1e-6)
    served = found.served if found is not None and crowded else _weight(routed)
    shown = f"{'an estimated ' * crowded}{_percent(served / _weight(asked))}"
    console.print(f"{scenario.name}: {shown} of the demand can be served", style="bold")
    if crowded:
        console.print(
            f"{_percent(_weight(routed) / _weight(asked))} has a route, but the memories cannot give all of that "
            "a request within its deadline and the measured time. The estimate takes perfect packing, so a run often "
            "serves less."
        )
    console.print()
    console.print(_verdicts(planner.network, asked))
    refused = sorted((stream for stream in asked if not stream.offer.serves()), key=lambda s: -_weight([s]))
    if refused:
        console.print("\nThe largest refusals:")
    for stream in list({stream.offer.note: stream for stream in refused}.values())[:3]:
        console.print(f"  {stream.note(planner)}", soft_wrap=True)
    if found is not None:
        _show_ceiling(planner.network, found, surveyed.share, console)


def _percent(share: float) -> str:
    return f"{share:.0%}" if share in (0, 1) else f"{min(max(share, 0.001), 0.999):.1%}"


def _weight(group: list[DemandClass]) -> float:
    return sum(stream.weight for stream in group)


def _verdicts(network: Network, asked: list[DemandClass]) -> Table:
    groups: dict[str, list[DemandClass]] = defaultdict(list)
    for stream in asked:
        how = "purified" if stream.offer.purifies() else "by circuit"
        served = f"{stream.verdict}, {how}" if stream.offer.circuits else stream.verdict
        groups[served if stream.offer.serves() else f"refused: {stream.verdict}"].append(stream)
    rates = ["Per second"] * any(stream.rate_per_s for stream in asked)
    table = columns(
        "Pairs", "Share", "Clients", "Trace rows", *rates, "Hops", "Lowest chance", "Mean fidelity"
    )
    for verdict, group in sorted(groups.items()):
        counts = sum(stream.clients for stream in group), sum(stream.arrivals for stream in group)
        cells = [f"{_weight(group) / _weight(asked):.1%}", *(f"{count:,.0f}" for count in counts)]
        cells += [rate_text(sum(stream.rate_per_s for stream in group))] * len(rates)
        if circuits := [route for stream in group for route in stream.offer.circuits[:1]]:
            cells += [_hops([route.nodes for route in circuits]), ""]
        elif plans := [plan for stream in group for plan in stream.offer.plans[:1]]:
            cells += [_hops([plan.table.nodes for plan in plans]), f"{min(p.chance for p in plans):.3g}"]
        if group[0].offer.serves():
            total = sum(_weight([stream]) * stream.offer.fidelity(network) for stream in group)
            cells.append(f"{total / _weight(group):.3f}")
        table.add_row(verdict, *cells)
    return table


def _hops(paths: list[Path]) -> str:
    hops = sorted({len(path) - 1 for path in paths})
    return f"{hops[0]} to {hops[-1]}" if len(hops) > 1 else str(hops[0])


def _show_ceiling(network: Network, found: Ceiling, planned_share: float, console: Console) -> None:
    console.print(
        f"\nCeiling: {rate_text(found.rate / planned_share)} requests per simulated second, by estimate",
        style="bold",
    )
    if not found.settled:
        console.print("The search for better plans ran out of time, so this estimate is somewhat low.")
    full = [int(node) for node in (-found.worth).argsort(kind="stable") if found.worth[node] > 0]
    if busy := [network.names[node] for node, use in enumerate(found.emitter_use) if use > 0.999]:
        more = f" and {len(busy) - _SHOWN:,} more" * (len(busy) > _SHOWN)
        console.print(f"All the emitters are then busy at {', '.join(busy[:_SHOWN])}{more}.")
        if not full:
            return
    if not full:
        busiest = int(found.use.argmax())
        use = f"{network.names[busiest]}, needs {found.use[busiest]:.0%} of its memory time"
        console.print(f"The demand sets it, not the memories: the busiest node, {use}.")
        return
    sites = sum(network.is_endpoint[node] for node in full)
    console.print(
        f"That takes perfect packing, and no fairness. With memories to spare, the same demand would reach "
        f"{rate_text(found.unlimited / planned_share)}. Full relays: {len(full) - sites}. Full sites: {sites}.\n"
    )
    table = columns("Bottleneck", "Role", "Memories", "Requests/s from one more")
    for node in full[:_SHOWN]:
        role = "site" if network.is_endpoint[node] else "relay"
        table.add_row(network.names[node], role, str(network.memories[node]), rate_text(found.worth[node]))
    console.print(table)
