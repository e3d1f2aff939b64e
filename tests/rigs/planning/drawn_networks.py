"""Small networks with mixed hardware, each with one request, and ways to improve them. The sites are nodes 0 and 1."""

import re
from itertools import combinations, pairwise
from random import Random

from msgspec.structs import replace

from swapchain.formats.scenario_model import Arrival, Ask, Hardware, Link, Node, Protocol, Scenario
from swapchain.planning.capacity.demand import demand_classes
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner


def drawn(seed):
    """The request's fidelity or its deadline is often close to what the network allows."""
    draw = Random(seed)
    relays = list(range(2, 2 + draw.randint(1, 5)))
    ends = set(map(frozenset, pairwise([0, *draw.sample(relays, draw.randint(1, len(relays))), 1])))
    ends |= {frozenset(draw.sample([0, 1, *relays], 2)) for _ in range(draw.randint(0, 4))} - {
        frozenset((0, 1))
    }
    hardware = Hardware(
        fade_ms=draw.choice([20, 50, 200, 2000]), fade_spread_ms=0, swap_success=draw.choice([1, 0.98, 0.9, 0.5]),
        coherence_ms=draw.choice([300, 1000, 10_000]), clock_error_ms=draw.choice([0, 0.01, 0.1]),
        disk_ms=draw.choice([0, 0.5, 2]), attempt_ms=draw.choice([0, 0, 0, 0.1]),
    )  # fmt: skip
    protocol = Protocol(
        order=draw.choice(["auto"] * 4 + ["nested", "parallel", "sequential"]),
        commit="auto",
        scheduler=draw.choice(["auto"] * 3 + ["greedy", "calendar"]),
    )
    ask = Ask(*draw.sample([0, 1], 2), draw.choice(["keep", "measure"]), deadline_ms=60_000)
    scenario = Scenario(
        tuple(_node(draw, number) for number in [0, 1, *relays]),
        tuple(_link(draw, *pair) for pair in sorted(map(sorted, ends))),
        duration_ms=20, warmup_ms=0, hardware=hardware, protocol=protocol, arrivals=(Arrival(ask, 10),),
    )  # fmt: skip
    limit = draw.choice(["none", "fidelity", "fidelity", "deadline"])
    if limit == "fidelity":
        figures = re.findall(
            r"(?:gives fidelity|could ask for) ([\d.]+\d)", answer(asking(scenario, min_fidelity=1)).note
        )
        return asking(
            scenario, min_fidelity=max(1 - (1 - float([0.5, *figures][-1])) * draw.uniform(1.1, 2), 0.5)
        )
    if limit == "deadline" and (
        least := re.search(r"at least ([\d.]+) ms", answer(asking(scenario, deadline_ms=0.001)).note)
    ):
        return asking(scenario, deadline_ms=float(least[1]) * draw.uniform(0.7, 1.5) + 0.01)
    return scenario


def asking(scenario, **terms):
    arrival = scenario.arrivals[0]
    return replace(scenario, arrivals=(replace(arrival, ask=replace(arrival.ask, **terms)),))


def most_fidelity(scenario):
    """That a refusal says could be asked for with purification, or None."""
    most = re.search(r"could ask for (\S+)$", answer(asking(scenario, min_fidelity=1)).note)
    return most and float(most[1])


def least_deadline(scenario):
    """The shortest that is accepted, or None if the request is refused for another reason."""
    least = re.search(r"at least ([\d.]+) ms", answer(asking(scenario, deadline_ms=0.001)).note)
    return least and float(least[1]) + 0.01


def enough_deadline(scenario):
    """That a refusal says should be enough."""
    note = answer(asking(scenario, deadline_ms=0.001)).note
    return float(re.search(r"([\d.,]+) ms should be enough", note)[1].replace(",", ""))


def answer(scenario):
    return demand_classes(Planner(Network(scenario)))[0].offer


def with_more_memories(scenario, draw):
    times = draw.choice([2, 3, 8, 32])
    chosen = draw.sample(scenario.nodes, draw.choice([1, len(scenario.nodes)]))
    nodes = (
        replace(node, memories=node.memories * (times if node in chosen else 1)) for node in scenario.nodes
    )
    return replace(scenario, nodes=tuple(nodes))


def with_a_later_fade(scenario, draw):
    times = draw.choice([2, 5, 50])
    nodes = (
        replace(node, hardware=tuple((key, ms * times) for key, ms in node.hardware))
        for node in scenario.nodes
    )
    hardware = replace(scenario.hardware, fade_ms=scenario.hardware.fade_ms * times)
    return replace(scenario, nodes=tuple(nodes), hardware=hardware)


def with_some_later_fades(scenario, draw):
    times, chosen = draw.choice([1.05, 1.3, 2, 5, 50]), draw.sample(scenario.nodes, 2)
    nodes = (
        replace(node, hardware=(("fade_ms", times * scenario.hardware.at(node).fade_ms),))
        if node in chosen
        else node
        for node in scenario.nodes
    )
    return replace(scenario, nodes=tuple(nodes))


def with_better_links(scenario, draw):
    links = (
        replace(link, fidelity=1 - (1 - link.fidelity) * draw.choice([0.5, 0.9]),
                success=link.success + (1 - link.success) * draw.choice([0, 0.5]))
        for link in scenario.links
    )  # fmt: skip
    return replace(scenario, links=tuple(links))


def with_a_longer_coherence(scenario, draw):
    coherence_ms = scenario.hardware.coherence_ms * draw.choice([2, 10, 1000])
    return replace(scenario, hardware=replace(scenario.hardware, coherence_ms=coherence_ms))


def with_another_link(scenario, draw):
    taken = {(link.a, link.b) for link in scenario.links}
    free = [pair for pair in combinations(range(len(scenario.nodes)), 2) if pair not in taken]
    return replace(scenario, links=(*scenario.links, _link(draw, *draw.choice(free))))


def with_another_relay(scenario, draw):
    new = len(scenario.nodes)
    links = [_link(draw, old, new) for old in draw.choice([[0, 1], draw.sample(range(new), 2)])]
    return replace(scenario, nodes=(*scenario.nodes, _node(draw, new)), links=(*scenario.links, *links))


IMPROVEMENTS = (
    with_more_memories,
    with_a_later_fade,
    with_some_later_fades,
    with_better_links,
    with_a_longer_coherence,
    with_another_link,
    with_another_relay,
)


def _node(draw, number):
    own = (("fade_ms", draw.choice([3, 10, 30])),) if number > 1 and draw.random() < 0.3 else ()
    return Node(f"n{number}", number < 2, draw.choice([2, 4, 6, 16, 32]), hardware=own)


def _link(draw, a, b):
    out = round(10 ** draw.uniform(-1, 1), 2)
    back = draw.choice([out, round(out * draw.uniform(0.3, 3), 2)])
    return Link(a, b, out, back, draw.choice([1, 0.9, 0.5, 0.1]), draw.choice([0.999, 0.99, 0.95, 0.9]))
