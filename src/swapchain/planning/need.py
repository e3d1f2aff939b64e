"""What a request asks of the planner."""

from typing import NamedTuple

from swapchain.formats.scenario_model import MIN_FIDELITY, Ask, micros


class Need(NamedTuple):
    """The part of a request that decides its routes."""

    measure: bool
    hold: int
    confirmed: bool = False
    min_fidelity: float = MIN_FIDELITY
    leased: bool = False  # once the planner has `graded` a need to keep, either this or `confirmed` is set
    within: int = 0  # the time until the deadline, if the cheapest plans are too slow for that
    asker: int = -1  # with `within`, the site that takes the request


def need_of(ask: Ask) -> Need:
    """As the site will put it when a built-in client asks. No hold is shorter than a microsecond."""
    return Need(ask.kind == "measure", max(micros(ask.hold_ms), 1), False, ask.min_fidelity)
