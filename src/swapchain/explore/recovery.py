"""Checks recovery: a request that is made well after the last fault must be delivered, if any route fits it.

A probe is excused only if neither the planner's estimate nor a plain chain gives it a fair chance.
"""

from collections.abc import Iterator
from math import pow
from typing import Final

from swapchain.client_protocol import messages
from swapchain.explore.history import History
from swapchain.explore.plain_chain import plain_chance
from swapchain.explore.random_cases import recovery_ms
from swapchain.formats.entries import PERMANENT, REASONS
from swapchain.formats.scenario_model import micros
from swapchain.planning.circuits.route import MOST_PAIRS, CircuitRoute
from swapchain.planning.deadlines import graded_for
from swapchain.planning.need import Need
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.planning.timetables.table import Timetable

_FAIR_CHANCE: Final = 0.03  # of one chain; with less, a probe may expire by bad luck
_FOR_GOOD: Final = [REASONS[reason] for reason in PERMANENT]


def failed_probes(history: History, planner: Planner) -> Iterator[str]:
    scenario = history.scenario
    healed_at = max([micros(scenario.duration_ms), *(outage.end for outage in history.outages)])
    for step in history.script.steps:
        if step.probe and micros(step.at_ms) >= healed_at + micros(recovery_ms(scenario)):
            assert isinstance(step.command, messages.Submit)
            if fate := _wrong_outcome(history, planner, step.site, step.command):
                sites = f"from {step.site} to {step.command.peer}"
                yield f"after all had healed, a request {sites} at {step.at_ms:g} ms was {fate}"


def _wrong_outcome(history: History, planner: Planner, site: str, probe: messages.Submit) -> str:
    """What became of a probe, if that is wrong. Loss can look like a cut, but not for the whole of its deadline."""
    answers = [
        line.message
        for line in history.lines
        if line.site == site and isinstance(line.command, messages.Submit) and line.command.key == probe.key
    ]
    if not answers:
        return "never answered"
    answer = answers[-1 if history.scenario.channel.loss else 0]
    plain = plain_chance(history.scenario, site, probe) >= _FAIR_CHANCE
    if isinstance(answer, messages.Refused):
        if answer.reason in _FOR_GOOD:
            return f"refused as {answer.reason}, although a plain chain would serve it" if plain else ""
        fate, by_chance = f"refused as {answer.reason}", len(answers) > 1 and answer is answers[-1]
    else:
        assert isinstance(answer, messages.Status)
        ending = history.endings[answer.request].get(site)
        fate = (
            ending.message.outcome if ending and isinstance(ending.message, messages.Ended) else "never ended"
        )
        by_chance = fate == "expired"
    if fate == "refused as overloaded" and _behind_an_unlikely_probe(history, planner, site, probe):
        return ""
    if fate == "delivered" or (by_chance and not plain and _chance(planner, site, probe) < _FAIR_CHANCE):
        return ""
    return fate


def _behind_an_unlikely_probe(history: History, planner: Planner, site: str, probe: messages.Submit) -> bool:
    """Whether the same ledger took another probe, which may have kept it busy for most of this one's deadline."""
    keys = {step.command.key for step in history.script.steps if step.probe and step.command}
    return any(
        isinstance(line.message, messages.Status)
        and isinstance(line.command, messages.Submit)
        and line.command.key in keys
        and {line.site, line.command.peer} == {site, probe.peer}
        and _chance(planner, line.site, line.command) < _FAIR_CHANCE
        for line in history.lines
    )


def _chance(planner: Planner, site: str, probe: messages.Submit) -> float:
    """That one chain gives a pair, on the worst route that the planner would use."""
    assert probe.hold_ms is not None and probe.min_fidelity is not None
    network = planner.network
    need = Need(probe.kind == "measure", micros(probe.hold_ms), bool(probe.confirmed), probe.min_fidelity)
    src, dst = network.names.index(site), network.names.index(probe.peer)
    offer = planner.offer(src, dst, graded_for(planner, src, dst, need, micros(probe.deadline_ms)))
    arrives = 1 - network.scenario.channel.loss
    if offer.circuits:
        return min(_circuit_chance(route, micros(probe.deadline_ms), arrives) for route in offer.circuits)
    return min(plan.chance * pow(arrives, _messages(network, plan.table)) for plan in offer.plans)


def _circuit_chance(route: CircuitRoute, deadline: int, arrives: float) -> float:
    """That a circuit gives a pair in a thousandth of the deadline, which is about what one chain takes.

    The planner's own rehearsal may have ended with one lucky pair, or none, so a long one corrects it either way.
    """
    plan = route.plan(1)
    timing = plan.size.timing
    if timing.network.scenario.protocol.cutoff_ms is not None and plan.table.cutoff < timing.oldest:
        return 0.0  # the scenario's own cut-off discards every segment before its last swap
    # Each further link pair that purification takes has two heralds, a step and an answer.
    messages = sum(3 + 4 * (used if timing.stages else 1) for used in timing.used)
    chance = min(deadline / 1000 / max(plan.first_pair, 1), 1) * pow(arrives, messages)
    if chance < _FAIR_CHANCE / 10:
        return chance
    rate = plan.rate * route.estimate().rate / route.plan(MOST_PAIRS).rate
    return min(deadline / 1000 * rate / (1 + timing.opens * rate), 1) * pow(arrives, messages)


def _messages(network: Network, table: Timetable) -> float:
    """How many must all arrive: on each link a booking, two leases, two confirms, and two heralds a round."""
    return sum(
        5 + 2 * min(tries.rounds, 1 / (1 - (1 - span.success) ** tries.width))
        for span, tries in zip(network.along(table.nodes), table.tries, strict=True)
    )
