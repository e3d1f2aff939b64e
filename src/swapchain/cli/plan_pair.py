"""What `swapchain plan` prints for two sites."""

from rich.console import Console
from rich.table import Table
from rich.text import Text

from swapchain.cli.plan_circuit import show_circuit
from swapchain.cli.plan_text import columns, expected, ms, route_facts
from swapchain.formats.entries import CONFIRMED, GRADES, LEASED, MEASURED, REASONS
from swapchain.formats.scenario_model import micros
from swapchain.planning.capacity.demand import Between, between
from swapchain.planning.circuits.choice import weighed_demands
from swapchain.planning.deadlines import offer_for
from swapchain.planning.need import Need
from swapchain.planning.network import Network
from swapchain.planning.offers.estimate import estimate
from swapchain.planning.plan_set import PlanSet
from swapchain.planning.planner import Planner
from swapchain.planning.refusals import decimals_to_tell_apart
from swapchain.planning.timetables.plan import Plan
from swapchain.planning.timetables.stays import first_width, most_tries
from swapchain.planning.timetables.timing import Timing
from swapchain.planning.tries import link_chance


def show_pair(planner: Planner, a: str, b: str, need: Need, console: Console) -> None:
    network = planner.network
    found = between(planner, a, b, need)
    src, dst, pairs, need, offer = found.src, found.dst, found.pairs, found.need, found.offer
    plan = offer.plans[0] if offer.plans else offer.nearest
    verdict = (GRADES[offer.grade()], "bold green") if offer.serves() else ("refused", "bold red")
    console.print(Text.assemble((f"{network.names[src]} to {network.names[dst]}: ", "bold"), verdict))
    if offer.circuits:
        show_circuit(network, offer, pairs, console)
        return
    console.print(_why(planner, found))
    if plan is None:
        return
    demands = [each for each in weighed_demands() if each >= pairs]
    more = next((more for more in demands if planner.offer(src, dst, need, more, found.size).circuits), 0)
    if more:
        console.print(f"Where {more} pairs or more are wanted at once, a circuit serves them.")
    timing = planner.timetables.search_for(plan.table.nodes, plan.requirements).best()
    for part in (_facts(network, offer, plan), _timetable(network, plan, timing)):
        console.print()
        console.print(part)
    if plan.table.grade != MEASURED:
        console.print()
        console.print(_budget(network, plan, timing))


def _why(planner: Planner, found: Between) -> str:
    src, dst, need, offer, allowed = found.src, found.dst, found.need, found.offer, found.allowed
    if not offer.plans:
        return f"Refused as {REASONS[offer.reason]}: {found.note(planner)}."
    grade = offer.plans[0].table.grade
    if grade == MEASURED:
        return "Each end measures its half once it is heralded, so no memory has to outlast a crossing."
    if grade == CONFIRMED:
        return "The route leaves time for each end to tell the other that it has the commit."
    assert grade == LEASED
    confirmed = offer_for(planner, src, dst, Need(False, need.hold, True, need.min_fidelity), allowed)
    if not confirmed.serves():
        return f"It cannot be confirmed as well: for that, {confirmed.note}."
    if confirmed.purifies():
        return "A confirmed pair would have to be purified, and protocol.commit is leased."
    return "A confirm would fit, but protocol.commit is leased."


def _facts(network: Network, offer: PlanSet, plan: Plan) -> Table:
    nodes, (left, right) = plan.table.nodes, plan.table.commit_points
    names = [network.names[node] for node in nodes]
    facts = route_facts(network, "Route" if offer.plans else "Nearest miss", nodes)
    facts.add_row(
        "Commit", f"at {names[left]}" if left == right else f"on the link {names[left]} - {names[right]}"
    )
    facts.add_row(
        "Opens", f"at {ms(plan.table.opens)} ms; the booking leaves {ms(plan.lead)} ms before the first load"
    )
    if offer.plans:
        swaps = network.swap_chance(nodes[1:-1])
        facts.add_row(
            "Chance", f"{plan.chance:.3g} a chain: {plan.linked:.3g} for the links, {swaps:.3g} for the swaps"
        )
        facts.add_row("Estimate", expected(estimate(network, offer)))
    decimals = decimals_to_tell_apart(plan.fidelity, plan.requirements.min_fidelity, 3)
    links = plan.noise.state.fidelity()
    fresh = (
        "the links alone"
        if all(network.noise[relay].swap.y == 1 for relay in nodes[1:-1])
        else "links and swaps"
    )
    facts.add_row(
        "Fidelity",
        f"{plan.fidelity:.{decimals}f} at the lowest; {fresh} would give {links:.{decimals}f}",
    )
    for other in offer.plans[1:]:
        dearer = other.cost_per_pair / plan.cost_per_pair - 1
        route = " - ".join(network.names[node] for node in other.table.nodes)
        cost = f"{abs(dearer):.0%} {'less' if dearer < 0 else 'more'} memory time"
        facts.add_row("Or", f"{route} ({cost}, fidelity {other.fidelity:.3f} at the lowest)")
    return facts


def _timetable(network: Network, plan: Plan, timing: Timing) -> Table:
    table = columns("Link", "Out, ms", "Back, ms", "Loads at", "Tries", "Late", "Chance", "Swap by")
    for i, hop in enumerate(timing.hops):
        span, swap = hop.span, ms(timing.ready[i + 1]) if i + 1 < len(timing.hops) else ""
        link, tries = f"{network.names[span.near]} - {network.names[span.far]}", plan.table.tries[i]
        planned = f"{tries.rounds} x {first_width(tries) if tries.rounds == 1 else tries.width}"
        late = f"{tries.late} x {tries.width}" if tries.late else ""
        chance = f"{link_chance(span, most_tries(tries)):.3f}"
        table.add_row(link, ms(span.out), ms(span.back), ms(timing.loads[i]), planned, late, chance, swap)
    return table


def _budget(network: Network, plan: Plan, timing: Timing) -> Table:
    """Each end's half, from its first load until it fades."""
    scenario, sites = network.scenario, (plan.table.nodes[0], plan.table.nodes[-1])
    fades = [micros(scenario.hardware.at(scenario.nodes[site]).fade_ms) for site in sites]
    heard = timing.opens - 2 * network.clock_error
    titles = [
        "Trying, until the last load",
        "Until the commit arrives",
        "Until both have confirmed" if plan.table.grade == CONFIRMED else "Until the other end has it",
        "Hold for the application",
        "Clock error, fade spread",
        "Spare",
    ]
    ends = []
    for end in (0, -1):
        load, ready, commit, fade = timing.loads[end], timing.ready[end], timing.commits[end], fades[end]
        uncertainty = 6 * network.clock_error + fade - network.lifetimes[sites[end]]
        spent = [ready - load, commit - ready, heard - commit, plan.table.hold, uncertainty]
        ends.append([*spent, fade - sum(spent) - 1])  # a half is given up just before it fades
    lasting = " and ".join(f"{fade / 1000:g}" for fade in dict.fromkeys(fades))
    table = columns(f"Where the {lasting} ms go", *[network.names[site] for site in sites])
    for title, *times in zip(titles, *ends, strict=True):
        table.add_row(title, *map(ms, times))
    return table
