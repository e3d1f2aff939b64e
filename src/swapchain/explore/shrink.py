"""Makes a failing case as small and as plain as it can be while it still fails in the same way."""

from collections.abc import Iterator
from time import process_time
from typing import Any

from msgspec.structs import asdict, replace

from swapchain.errors import BadInput
from swapchain.explore.case import Case
from swapchain.explore.random_networks import round_ms
from swapchain.explore.trial import Failure, judge
from swapchain.formats.scenario_model import Ask, Fault, Scenario
from swapchain.scenario.load import with_overrides


def shrink(case: Case, failure: Failure, cpu_s: float = 180) -> tuple[Case, Failure]:
    """Tries one simplification after another, in rounds, until a whole round has failed or the time is up."""
    give_up_at, place, shrunk = process_time() + cpu_s, 0, False
    while process_time() < give_up_at:
        candidates = list(_simpler_cases(case))
        if place >= len(candidates):
            if not shrunk:
                break
            place, shrunk = 0, False
            continue
        try:
            candidate = Case(with_overrides(candidates[place].scenario), candidates[place].script)
        except BadInput:
            candidate = case
        failures = judge(candidate, cpu_s / 30).failures if candidate != case else ()
        if found := next((each for each in failures if each.kind == failure.kind), None):
            case, failure, shrunk = candidate, found, True
        else:
            place += 1
    return case, failure


def _simpler_cases(case: Case) -> Iterator[Case]:
    scenario, script = case
    for field in ("steps", "full_disks"):
        yield from (Case(scenario, replace(script, **{field: f})) for f in _fewer(getattr(script, field)))
    for simpler in _simpler(scenario):
        if simpler.links and script.sites() <= {node.name for node in simpler.nodes}:
            yield Case(simpler, script)


def _simpler(scenario: Scenario) -> Iterator[Scenario]:
    for field in ("faults", "arrivals", "demand"):
        yield from (replace(scenario, **{field: fewer}) for fewer in _fewer(getattr(scenario, field)))
    for node in range(
        len(scenario.nodes)
    ):  # a change of the map changes all luck, so other seeds are tried too
        for smaller in dict.fromkeys(_without_node(s, node) for s in (scenario, _bypassed(scenario, node))):
            yield from (replace(smaller, seed=seed) for seed in dict.fromkeys((scenario.seed, 1, 2)))
    yield from (replace(scenario, links=fewer) for fewer in _fewer(scenario.links) if fewer)
    if scenario.demand and scenario.duration_ms > 0.01:
        yield replace(scenario, duration_ms=round_ms(scenario.duration_ms * 0.6))
    for section in ("channel", "protocol", "hardware"):
        values = getattr(scenario, section)
        for key, usual in asdict(type(values)()).items():
            yield replace(scenario, **{section: replace(values, **{key: usual})})
    for place, own in enumerate(scenario.nodes):
        for fewer in _fewer(own.hardware):
            yield replace(scenario, nodes=_with(scenario.nodes, place, replace(own, hardware=fewer)))
    for place, row in enumerate(scenario.demand):
        for plainer in (replace(row, clients=1), replace(row, ask=replace(row.ask, pairs=1))):
            yield replace(scenario, demand=_with(scenario.demand, place, plainer))
    for place, fault in enumerate(scenario.faults):
        yield from (replace(scenario, faults=_with(scenario.faults, place, f)) for f in _milder(fault))


def _fewer(items: tuple[Any, ...]) -> Iterator[tuple[Any, ...]]:
    """Without all of them, then without each half, each quarter and so on."""
    size = len(items)
    while size:
        yield from (items[:first] + items[first + size :] for first in range(0, len(items), size))
        size //= 2


def _with(items: tuple[Any, ...], place: int, item: Any) -> tuple[Any, ...]:
    return (*items[:place], item, *items[place + 1 :])


def _milder(fault: Fault) -> Iterator[Fault]:
    yield replace(fault, when=None, nth=1, in_flight=1)
    yield replace(fault, one_way=False, write_survives=False)
    yield from (replace(fault, nodes=fewer) for fewer in _fewer(fault.nodes) if fewer)
    yield from (replace(fault, links=fewer) for fewer in _fewer(fault.links) if fewer)
    if fault.do in ("wipe", "rollback"):
        yield replace(fault, do="kill", to_ms=0)


def _bypassed(scenario: Scenario, node: int) -> Scenario:
    """With a link from the node's first neighbour to each of its others."""
    own = {k.a + k.b - node: k for k in scenario.links if node in (k.a, k.b)}
    joined = {(min(k.a, k.b), max(k.a, k.b)) for k in scenario.links}
    first = min(own, default=node)
    added = [
        replace(k, a=first, b=far) for far, k in own.items() if far != first and (first, far) not in joined
    ]
    return replace(scenario, links=(*scenario.links, *added))


def _without_node(scenario: Scenario, gone: int) -> Scenario:
    def moved(node: int) -> int:
        return node - (node > gone)

    def rows(old: tuple[Any, ...]) -> tuple[Any, ...]:
        asks: list[Ask] = [row.ask for row in old]
        return tuple(
            replace(row, ask=replace(ask, src=moved(ask.src), dst=moved(ask.dst)))
            for row, ask in zip(old, asks, strict=True)
            if gone not in (ask.src, ask.dst)
        )

    links = tuple(replace(k, a=moved(k.a), b=moved(k.b)) for k in scenario.links if gone not in (k.a, k.b))
    faults = [
        replace(
            fault,
            nodes=tuple(moved(node) for node in fault.nodes if node != gone),
            links=tuple((moved(a), moved(b)) for a, b in fault.links if gone not in (a, b)),
        )
        for fault in scenario.faults
    ]
    smaller = replace(
        scenario, nodes=scenario.nodes[:gone] + scenario.nodes[gone + 1 :], links=links,
        demand=rows(scenario.demand), arrivals=rows(scenario.arrivals), pinned=(),
        faults=tuple(fault for fault in faults if fault.nodes or fault.links),
    )  # fmt: skip
    return smaller
