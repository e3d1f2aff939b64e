"""What `swapchain plan` prints for two sites that a circuit serves."""

from rich.console import Console
from rich.table import Table

from swapchain.cli.plan_text import columns, expected, ms, route_facts
from swapchain.formats.records import ABOUT_X, ROTATIONS
from swapchain.planning.circuits.plan import CircuitPlan, is_prescribed
from swapchain.planning.circuits.pooling import asks_to_pool
from swapchain.planning.circuits.table import CircuitTable
from swapchain.planning.circuits.timing import FOREVER
from swapchain.planning.network import Network
from swapchain.planning.offers.estimate import estimate
from swapchain.planning.plan_set import PlanSet

_BUSY = 1024  # pairs wanted


def show_circuit(network: Network, offer: PlanSet, pairs: int, console: Console) -> None:
    console.print(_why(network, offer, pairs))
    for part in (_facts(network, offer), _links(network, offer.circuits[0].plan(_BUSY))):
        console.print()
        console.print(part)


def _why(network: Network, offer: PlanSet, pairs: int) -> str:
    if offer.purifies():
        return "The route reaches min_fidelity only with purification, so it has a circuit."
    if offer.circuits[0].timing.claim_delay:
        return "The route's links make pairs for themselves, so it has a pooled circuit."
    if network.greedy:
        return "Under the greedy scheduler every route has a circuit."
    if is_prescribed(network):
        return "A policy or a cut-off is set, so the route has a circuit."
    wanted = "one pair is" if pairs == 1 else f"{pairs:,} pairs are"
    return f"Where {wanted} wanted at once, a timetable would be slower."


def _facts(network: Network, offer: PlanSet) -> Table:
    route = offer.circuits[0]
    busy, single, protocol = route.plan(_BUSY), route.plan(1), network.scenario.protocol
    facts = route_facts(network, "Route", route.nodes)
    facts.add_row("Policy", protocol.policy or protocol.order)
    if not route.timing.claim_delay and asks_to_pool(network, route.nodes):
        why = "it purifies" if offer.purifies() else "it has no time for a claim"
        facts.add_row("Pooled", f"no, because {why}")
    facts.add_row("Nesting", route.timing.nest.describe())
    for number, (low, high, rounds) in enumerate(
        stage for stage in busy.table.stages if stage[1] > stage[0] + 1
    ):
        ends = " - ".join(network.names[route.nodes[place]] for place in (low, high))
        facts.add_row(
            "" if number else "Purifies", f"{ends}, {high - low} links: {rounds} round{'s' * (rounds > 1)}"
        )
    for number, text in enumerate(_rotations(network, busy.table)):
        facts.add_row("" if number else "Rotations", text)
    cutoff = busy.table.cutoff
    facts.add_row("Cut-off", f"{ms(cutoff)} ms" if cutoff < FOREVER else "none")
    if any(each < network.lifetimes[route.nodes[place]] for place, each in enumerate(busy.table.lifetimes)):
        facts.add_row(
            "Halves kept", f"for {', '.join(ms(each) for each in busy.table.lifetimes)} ms, node by node"
        )
    guess = "under doubling, " if protocol.policy else ""
    facts.add_row("Estimate", guess + expected(estimate(network, offer)))
    facts.add_row("One pair", f"takes about {ms(single.table.lead + single.first_pair)} ms")
    for other in offer.circuits[1:]:
        facts.add_row("Or", " - ".join(network.names[node] for node in other.nodes))
    return facts


def _rotations(network: Network, table: CircuitTable) -> list[str]:
    """A line for each segment that is purified, but only one for all the links if they are alike."""
    if {rotation for each in table.rotations for rotation in each} == {ABOUT_X}:
        return ["about X in every round, as in DEJMPS"]
    names = [network.names[node] for node in table.nodes]
    texts = [", then ".join(ROTATIONS[rotation] for rotation in each) for each in table.rotations]
    lines = [f"{names[low]} - {names[high]}: {texts[i]}" for i, (low, high, _) in enumerate(table.stages)]
    of_links = [texts[i] for i, (low, high, _) in enumerate(table.stages) if high == low + 1]
    if len(of_links) == len(table.links) > 1 and len(set(of_links)) == 1:
        return [f"each link: {of_links[0]}", *lines[len(of_links) :]]
    return lines


def _links(network: Network, plan: CircuitPlan) -> Table:
    timing, rounds = plan.size.timing, {(low, high): rounds for low, high, rounds in plan.table.stages}
    third = "Purified" if rounds else "Starts at"  # links that are purified all start at once
    table = columns("Link", "Out, ms", "Back, ms", third, "Period", "Memories", "Link pairs a pair")
    for i, (hop, link, used) in enumerate(zip(timing.hops, plan.table.links, timing.used, strict=True)):
        name = f"{network.names[hop.span.near]} - {network.names[hop.span.far]}"
        start = f"{rounds.get((i, i + 1), 0)} x" if rounds else ms(link.start)
        times = ms(hop.span.out), ms(hop.span.back), start, ms(link.period)
        table.add_row(name, *times, f"{link.left} + {link.right}", f"{used:,.1f}")
    return table
