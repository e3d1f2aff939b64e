"""When a request's first pair should open, so that a fault can be aimed at it."""

from swapchain.formats.scenario_model import Ask, micros
from swapchain.planning.deadlines import graded_for
from swapchain.planning.need import need_of
from swapchain.planning.planner import Planner


def first_pair(planner: Planner, ask: Ask) -> tuple[int, int] | None:
    """Microseconds from the booking to the start, and from then until the pair opens. None if no route fits."""
    need = graded_for(planner, ask.src, ask.dst, need_of(ask), micros(ask.deadline_ms))
    offer = planner.offer(ask.src, ask.dst, need, ask.pairs, ask.pairs)
    if offer.circuits:
        circuit = offer.circuits[0].plan(ask.pairs)
        return circuit.table.lead, min(circuit.first_pair, micros(ask.deadline_ms))
    return (offer.plans[0].lead, offer.plans[0].table.opens) if offer.plans else None
